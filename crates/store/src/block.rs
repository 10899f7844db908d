//! Blocks: the checksummed, copy-on-write structures of the metadata volume.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::FileId;

use crate::Result;
use crate::checksum::{
    FRAME_OVERHEAD_BYTES, FrameVersion, decode_frame, encode_frame, verify_frame,
};
use crate::disk::{PAGE_BYTES, SECTOR_BYTES};
use crate::space::Extent;
use crate::tree::StoredTile;

/// The bytes of a block's frame, kind and stamp.
const BLOCK_OVERHEAD_BYTES: usize = FRAME_OVERHEAD_BYTES + 9;
/// The distance between two copies of a block, so that no page holds parts of both.
pub(crate) const MIRROR_GAP_BYTES: u64 = (PAGE_BYTES - SECTOR_BYTES) as u64;
/// The longest block. It holds a header with two certified roots and the largest proposal.
pub(crate) const MAX_BLOCK_BYTES: usize = 8 << 20;

/// What a block holds. The order of the variants is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BlockKind {
    /// The roots of all tables, and the allocators. It is stored twice.
    Checkpoint,
    /// A page of a B-tree. It is stored twice.
    IndexPage,
    /// The state of one share.
    Header,
    /// Consecutive roots of one share.
    History,
    /// Six levels of a hash tree, in its lowest two tiers.
    Tile,
    /// A tile of a higher tier. It is stored twice.
    UpperTile,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockPointer {
    pub address: u64,
    /// The length of one copy.
    pub sector_count: u16,
    /// The log position of the checkpoint that wrote the block, which detects a lost write. It is 0
    /// for a tile, whose hash does that.
    pub stamp: u64,
}

impl BlockPointer {
    /// Returns the length of one copy of a block whose content has `content_bytes`.
    pub fn compute_copy_bytes(content_bytes: usize) -> usize {
        (BLOCK_OVERHEAD_BYTES + content_bytes).next_multiple_of(SECTOR_BYTES)
    }

    pub fn get_copy_bytes(self) -> usize {
        usize::from(self.sector_count) * SECTOR_BYTES
    }

    pub fn list_copies(self, kind: BlockKind) -> impl Iterator<Item = Extent> {
        let copy_count = match kind {
            BlockKind::Checkpoint | BlockKind::IndexPage | BlockKind::UpperTile => 2,
            BlockKind::Header | BlockKind::History | BlockKind::Tile => 1,
        };
        let length = self.get_copy_bytes() as u64;
        let offsets = (0..copy_count).map(move |index| index * (length + MIRROR_GAP_BYTES));
        offsets.map(move |offset| Extent { address: self.address.saturating_add(offset), length })
    }

    /// Returns the addresses of all copies.
    pub fn get_extent(self, kind: BlockKind) -> Extent {
        let last = self.list_copies(kind).last().expect("a block has a copy");
        Extent { address: self.address, length: last.get_end() - self.address }
    }

    /// Returns the address and bytes of each copy. Each checksum is seeded with that address.
    ///
    /// A long first copy is padded up to the second, so that their writes merge.
    pub fn encode_copies(
        self,
        kind: BlockKind,
        content: &impl BorshSerialize,
    ) -> impl Iterator<Item = (u64, Vec<u8>)> {
        self.list_copies(kind).map(move |copy| {
            let mut bytes = encode_frame(&(kind, self.stamp, content), copy.address);
            assert!(bytes.len() as u64 <= copy.length, "the content exceeds sector_count");
            let is_padded = copy.get_end() < self.get_extent(kind).get_end()
                && 2 * copy.length > MIRROR_GAP_BYTES;
            bytes.resize((copy.length + if is_padded { MIRROR_GAP_BYTES } else { 0 }) as usize, 0);
            (copy.address, bytes)
        })
    }

    /// Decodes the copy at `address`. Returns `None` if it is corrupt, or another block.
    pub fn decode_copy<T: BorshDeserialize>(
        self,
        kind: BlockKind,
        address: u64,
        bytes: &[u8],
    ) -> Result<Option<T>> {
        let label = verify_frame(bytes, address).and_then(parse_label);
        if label.is_some_and(|(found_kind, stamp, _)| (found_kind, stamp) != (kind, self.stamp)) {
            return Ok(None);
        }
        let structure = format_args!("the {kind:?} block at metadata address {address}");
        let decoded = decode_frame::<(BlockKind, u64, T)>(bytes, address, structure)?;
        Ok(decoded.map(|(_, _, content)| content))
    }
}

/// Splits a verified frame of the current version into kind, stamp and content.
fn parse_label(mut frame: &[u8]) -> Option<(BlockKind, u64, &[u8])> {
    let (_, kind, stamp) = <(FrameVersion, BlockKind, u64)>::deserialize(&mut frame).ok()?;
    Some((kind, stamp, frame))
}

/// An intact copy of a block, which may or may not be in use.
#[derive(Clone, Copy, Debug)]
pub struct FoundBlock {
    /// What the block holds.
    pub kind: BlockKind,
    /// The offset of its frame in the file.
    pub offset: u64,
    /// The length of its frame.
    pub length: u64,
    /// Higher in a block of a later checkpoint. It is 0 in a tile.
    pub stamp: u64,
    /// The file of a header.
    pub file_id: Option<FileId>,
}

/// Scans `bytes`, the content of the file `metadata.0`, for diagnosis and fault injection.
pub fn find_blocks(bytes: &[u8]) -> Vec<FoundBlock> {
    let find_block = |offset: usize| {
        let frame = verify_frame(&bytes[offset..], offset as u64)?;
        let (kind, stamp, mut content) = parse_label(frame)?;
        let length = (BLOCK_OVERHEAD_BYTES + content.len()) as u64;
        let file_id = FileId::deserialize(&mut content).ok().filter(|_| kind == BlockKind::Header);
        Some(FoundBlock { kind, offset: offset as u64, length, stamp, file_id })
    };
    (0..bytes.len()).step_by(SECTOR_BYTES).filter_map(find_block).collect()
}

/// Returns the file of `block`, a header or a tile that [`find_blocks`] has found in `bytes`.
///
/// A tile names no file, so this follows its top hash through its ancestors to a header. It returns
/// `None` if one of those is damaged or not written yet.
pub fn find_block_owner(bytes: &[u8], block: FoundBlock) -> Option<FileId> {
    let blocks = find_blocks(bytes);
    let get_content = |block: &FoundBlock| {
        &bytes[block.offset as usize..][BLOCK_OVERHEAD_BYTES..block.length as usize]
    };
    let is_tile = |block: &FoundBlock| matches!(block.kind, BlockKind::Tile | BlockKind::UpperTile);
    let find_parent = |child: &FoundBlock| {
        // A block does not record the height of its tile.
        (1..=6).rev().filter(|_| is_tile(child)).find_map(|height| {
            let stored = StoredTile::try_from_slice(get_content(child)).ok()?;
            let hash = stored.compute_upper_hashes(height)[1];
            blocks.iter().copied().find(|parent| {
                (is_tile(parent) || parent.kind == BlockKind::Header)
                    && !hash.is_hole()
                    && get_content(parent).windows(hash.0.len()).any(|window| window == hash.0)
            })
        })
    };
    let ancestors = std::iter::successors(Some(block), find_parent);
    ancestors.take(blocks.len()).find_map(|ancestor| ancestor.file_id)
}
