//! Derives `st_ino` from a file's identifier, so that a command can recognize the file in any mount.

use truckee_client::FileId;

use crate::inode::compute_hash;

/// The low bits, which distinguish the paths of one directory through directory links.
const PATH_BIT_COUNT: u32 = 18;
/// FUSE reserves 0 and 1.
const MIN_INODE_NUMBER: u64 = 2;

pub(crate) fn compute_inode_number(file_id: FileId, path_hash: Option<u64>) -> u64 {
    let path_bits = path_hash.map_or(0, |hash| hash >> (u64::BITS - PATH_BIT_COUNT) | 1);
    // Some programs keep inode numbers in signed integers.
    (compute_hash(file_id) >> 2 ^ path_bits) + MIN_INODE_NUMBER
}

/// Returns whether a mount shows the live file `file_id` with `inode_number`. The probability of a false
/// match is 2^-44.
pub fn has_inode_number(file_id: FileId, inode_number: u64) -> bool {
    extract_file_bits(inode_number) == extract_file_bits(compute_file_inode_number(file_id))
}

/// Returns the part of `inode_number` that identifies its file.
pub fn extract_file_bits(inode_number: u64) -> u64 {
    inode_number.wrapping_sub(MIN_INODE_NUMBER) >> PATH_BIT_COUNT
}

/// Returns the inode number of the live file `file_id`. Only a directory has others, through directory links.
pub fn compute_file_inode_number(file_id: FileId) -> u64 {
    compute_inode_number(file_id, None)
}
