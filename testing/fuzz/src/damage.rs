//! Mutates the files of one store. It recomputes the checksums that `docs/storage.md` specifies,
//! so that the parsers behind them are reached.

use std::sync::LazyLock;

use borsh::BorshDeserialize;
use truckee_format::{Hash, encode_to_vec, hash_record};
use truckee_store::{BlockKind, Disk, MemoryDisk};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::choices::Choices;
use crate::fixture::{FILES, FileFixture, Image};
use crate::history::HISTORY;
use crate::mutation::mutate_in_place;

const CATALOG_PATH: &str = "snapshots";
const CATALOG_SLOT_BYTES: usize = 40 << 10;
const SECTOR_BYTES: usize = 512;
/// A frame's checksum, length and format version.
const FRAME_HEADER_BYTES: usize = 13;
/// The offsets of a log batch's fields.
const ENTRY_BYTES_OFFSET: usize = FRAME_HEADER_BYTES + 20;
const ENTRY_CHECKSUM_OFFSET: usize = FRAME_HEADER_BYTES + 28;
/// How much of each file is searched for frames.
const SCANNED_BYTES: u64 = 1 << 20;

/// A checksummed structure on the disk.
struct Frame {
    path: String,
    offset: u64,
    seed: u64,
    frame_bytes: usize,
    /// The frame, and after a log batch's header its entries.
    bytes: Vec<u8>,
}

fn read_u32(bytes: &[u8], offset: usize) -> usize {
    u32::from_le_bytes(*bytes[offset..].first_chunk().expect("the field is in range")) as usize
}

fn find_frames(disk: &MemoryDisk, path: &str) -> Vec<Frame> {
    let file = disk.open_file(path).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap().clamp(64, SCANNED_BYTES) as usize];
    file.read_at(0, &mut bytes).unwrap();
    let salt = u64::from_le_bytes(*bytes[FRAME_HEADER_BYTES..].first_chunk().unwrap());
    let find_frame = |offset: usize| {
        let bytes = bytes.get(offset..).filter(|bytes| bytes.len() > FRAME_HEADER_BYTES)?;
        let (frame_bytes, offset) = (read_u32(bytes, 8), offset as u64);
        let covered = bytes.get(8..frame_bytes)?;
        let seed = [0, salt, offset]
            .into_iter()
            .find(|seed| bytes.starts_with(&xxh3_64_with_seed(covered, *seed).to_le_bytes()))?;
        let entry_bytes = if seed == salt { read_u32(bytes, ENTRY_BYTES_OFFSET) } else { 0 };
        let bytes = bytes[..frame_bytes + entry_bytes].to_vec();
        Some(Frame { path: path.into(), offset, seed, frame_bytes, bytes })
    };
    (0..bytes.len()).step_by(SECTOR_BYTES).filter_map(find_frame).collect()
}

/// Superblocks, log batches, headers and history, checkpoint blocks, tiles and index pages.
type FrameKinds = [Vec<Frame>; 6];

/// A fixture's images, with the frames on its holder's disk.
pub(crate) struct DamageSource {
    images: [(&'static Image, FrameKinds); 2],
    holder: usize,
}

pub(crate) static FILE_DISKS: LazyLock<DamageSource> = LazyLock::new(|| DamageSource::new(&FILES));
pub(crate) static HISTORY_DISKS: LazyLock<DamageSource> =
    LazyLock::new(|| DamageSource::new(&HISTORY));

impl DamageSource {
    fn new(fixture: &'static FileFixture) -> Self {
        let (images, holder) = ([&fixture.image, &fixture.checkpointed_image], fixture.holder);
        Self { images: images.map(|image| (image, classify_frames(image, holder))), holder }
    }
}

fn classify_frames(image: &Image, holder: usize) -> FrameKinds {
    let disk = MemoryDisk::new(0);
    disk.restore_snapshot(image.get_snapshot(holder));
    let mut kinds: FrameKinds = Default::default();
    for frame in disk.list_paths().iter().flat_map(|path| find_frames(&disk, path)) {
        let has_kind = |kind: BlockKind| frame.bytes[FRAME_HEADER_BYTES] == kind as u8;
        let index = match frame.path == "log" {
            true => usize::from(frame.seed != 0),
            false if has_kind(BlockKind::Header) || has_kind(BlockKind::History) => 2,
            false if has_kind(BlockKind::Checkpoint) => 3,
            false if has_kind(BlockKind::IndexPage) => 5,
            false => 4,
        };
        kinds[index].push(frame);
    }
    assert!(kinds.iter().all(|frames| !frames.is_empty()), "the stored format has changed");
    // Replay skips the batches before the last checkpoint.
    let start_offset = read_u32(&kinds[0][0].bytes, FRAME_HEADER_BYTES + 16);
    kinds[1].retain(|batch| read_u32(&batch.bytes, FRAME_HEADER_BYTES) >= start_offset);
    kinds
}

fn mutate_frame(disk: &MemoryDisk, kinds: &FrameKinds, choices: &mut Choices) {
    let frames = &kinds[choices.choose_item(&[0, 1, 1, 1, 2, 2, 2, 3, 4, 4, 5])];
    let frame = &frames[choices.choose_index(frames.len())];
    let (mut bytes, has_valid_checksum) = (frame.bytes.clone(), !choices.choose_one_in(8));
    let (header, entries) = bytes.split_at_mut(frame.frame_bytes);
    if entries.is_empty() || choices.choose_one_in(3) {
        let start = if has_valid_checksum { FRAME_HEADER_BYTES } else { 0 };
        // A header's own fields surround its control record and its roots.
        let (first_end, last_start) = (header.len().min(96), header.len().saturating_sub(128));
        let ranges = [start..header.len(), start..first_end, last_start.max(start)..header.len()];
        mutate_in_place(&mut header[choices.choose_item(&ranges)], choices);
    } else {
        mutate_in_place(entries, choices);
        let checksum = xxh3_64_with_seed(entries, frame.seed);
        header[ENTRY_CHECKSUM_OFFSET..][..8].copy_from_slice(&checksum.to_le_bytes());
    }
    if has_valid_checksum {
        let checksum = xxh3_64_with_seed(&header[8..], frame.seed);
        header[..8].copy_from_slice(&checksum.to_le_bytes());
    }
    // A mutation of an earlier step may have removed the file.
    if let Ok(file) = disk.open_file(&frame.path) {
        file.write_at(frame.offset, &bytes).unwrap();
    }
}

/// Removes or truncates a file.
fn mutate_length(disk: &MemoryDisk, choices: &mut Choices) {
    let path = choices.choose_item(&disk.list_paths());
    let mut prefix = vec![0; choices.choose_item(&[0, 1, 12, 100, 4096, 9000])];
    disk.open_file(&path).unwrap().read_at(0, &mut prefix).unwrap();
    match prefix.is_empty() {
        true => disk.remove_file(&path).unwrap(),
        false => disk.create_file(&path).unwrap().write_at(0, &prefix).unwrap(),
    }
}

/// Mutates the first slot of the snapshot catalog's file, and writes it to both with a valid checksum.
pub(crate) fn mutate_catalog_file(disk: &MemoryDisk, choices: &mut Choices) {
    let Ok(file) = disk.open_file(CATALOG_PATH) else { return };
    let mut slot = vec![0; CATALOG_SLOT_BYTES];
    file.read_at(0, &mut slot).unwrap();
    let Ok((_, mut content)) = <(Hash, Vec<u8>)>::deserialize(&mut &slot[..]) else { return };
    mutate_in_place(&mut content, choices);
    let slot = encode_to_vec(&(hash_record(CATALOG_PATH, &content), content));
    for offset in [0, CATALOG_SLOT_BYTES as u64] {
        file.write_at(offset, &slot).unwrap();
    }
}

/// Returns an image, and a mutated copy of the holder's disk in it.
pub(crate) fn build_damaged_disk(
    DamageSource { images, holder }: &DamageSource,
    choices: &mut Choices,
) -> (&'static Image, MemoryDisk) {
    let ((image, kinds), disk) = (&images[choices.choose_index(images.len())], MemoryDisk::new(0));
    disk.restore_snapshot(image.get_snapshot(*holder));
    for _ in 0..if choices.0.is_empty() { 0 } else { choices.choose_item(&[1, 1, 2, 3]) } {
        match choices.choose_one_in(16) {
            true => mutate_length(&disk, choices),
            false => mutate_frame(&disk, kinds, choices),
        }
    }
    (image, disk)
}
