//! The file names and the frames of format 1.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use truckee_format::FileId;

use crate::checksum::decode_versioned_frame;
use crate::error::is_data_loss;
use crate::{Disk, DiskFile, Result};

pub(super) const SHARES_DIRECTORY: &str = "shares";

pub(super) fn decode_old_frame<T: BorshDeserialize>(
    bytes: &[u8],
    seed: u64,
    structure: impl Display,
) -> Result<Option<T>> {
    decode_versioned_frame::<1, T>(bytes, seed, structure)
}

/// Returns the directory of the shares whose file id starts with the byte `shard`.
pub(super) fn build_shard_path(shard: u8) -> String {
    format!("{SHARES_DIRECTORY}/{shard:02x}")
}

pub(super) fn build_share_path(file_id: FileId, suffix: impl Display) -> String {
    format!("{}/{file_id}.{suffix}", build_shard_path(file_id.0.0[0]))
}

pub(super) fn list_shards(disk: &dyn Disk) -> Result<BTreeSet<u8>> {
    let entries = disk.list_directory(SHARES_DIRECTORY)?;
    Ok(entries.iter().filter_map(|entry| u8::from_str_radix(&entry.name, 16).ok()).collect())
}

/// Returns the paths of each share's files in `shard`.
pub(super) fn list_shard_files(
    disk: &dyn Disk,
    shard: u8,
) -> Result<BTreeMap<FileId, Vec<String>>> {
    let (directory, mut shares) = (build_shard_path(shard), BTreeMap::<_, Vec<_>>::new());
    for entry in disk.list_directory(&directory)? {
        let file_id = entry.name.split_once('.').and_then(|(id, _)| id.parse::<FileId>().ok());
        if let Some(file_id) = file_id.filter(|file_id| file_id.0.0[0] == shard) {
            shares.entry(file_id).or_default().push(format!("{directory}/{}", entry.name));
        }
    }
    Ok(shares)
}

pub(super) fn open_existing(disk: &dyn Disk, path: &str) -> Result<Option<Arc<dyn DiskFile>>> {
    match disk.open_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Fills `buffer` from `offset`. Each part of `unit_bytes` that the disk has lost reads as zeros.
pub(super) fn read_surviving_bytes(
    file: &dyn DiskFile,
    offset: u64,
    buffer: &mut [u8],
    unit_bytes: usize,
) -> Result<()> {
    match file.read_at(offset, buffer) {
        Err(error) if is_data_loss(&error) && buffer.len() <= unit_bytes => buffer.fill(0),
        Err(error) if is_data_loss(&error) => {
            for (unit, offset) in buffer.chunks_mut(unit_bytes).zip((offset..).step_by(unit_bytes))
            {
                read_surviving_bytes(file, offset, unit, unit_bytes)?;
            }
        }
        result => result?,
    }
    Ok(())
}
