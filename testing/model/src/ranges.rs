//! The segments that each write changes and each read returns.
//!
//! The machines receive them as tree nodes and ranges. The invariant compares the bit masks, so it
//! shares no code with the rule that it checks.

use truckee_format::{Change, Hash, NodeId, SegmentRange, WriteId};

/// Returns a bit for each of the file's four segments that the write changes.
fn get_changed_mask(write_id: WriteId) -> u8 {
    let (writer, number) = (write_id.0 as u8 >> 4, write_id.0 as u8 & 15);
    [0b0100, 0b0011, 0b1001, 0b0010][usize::from(writer + number / 2) % 4]
}

pub(crate) fn list_changes(write_id: WriteId) -> Vec<Change> {
    let nodes = match get_changed_mask(write_id) {
        0b0011 => vec![NodeId { level: 1, index: 0 }],
        mask => {
            (0..4).filter(|segment| mask >> segment & 1 == 1).map(NodeId::from_segment).collect()
        }
    };
    nodes.into_iter().map(|node| Change { node, hash: Hash::HOLE }).collect()
}

/// What a read must return from the latest version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ReadScope {
    /// Its number, and so everything.
    Version,
    /// Its size, and the bytes of any range.
    Bytes(Option<SegmentRange>),
}

impl ReadScope {
    /// Every change overlaps one of these ranges, and lies outside another.
    pub(crate) const BYTE_SCOPES: [Self; 4] = [
        Self::Bytes(Some(SegmentRange { start: 1, end: 3 })),
        Self::Bytes(Some(SegmentRange { start: 3, end: 4 })),
        Self::Bytes(Some(SegmentRange { start: 0, end: 2 })),
        Self::Bytes(None),
    ];

    pub(crate) fn is_affected_by(self, write_id: WriteId) -> bool {
        match self {
            Self::Version => true,
            Self::Bytes(range) => {
                let mut segments = range.into_iter().flat_map(|range| range.start..range.end);
                segments.any(|segment| get_changed_mask(write_id) >> segment & 1 == 1)
            }
        }
    }
}
