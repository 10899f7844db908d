//! Loads what the replay of an entry will read, so that a start can make those reads concurrently.

use truckee_format::SegmentRange;

use super::{Entry, Share};
use crate::error::check_node;
use crate::reader::{Reader, run_inline};
use crate::tree::TreeReader;

impl Share {
    /// Caches the applied tree's tiles above both ends of the changes of `entry`. Replay reports any
    /// error. Blocks.
    pub(crate) fn prefetch_entry(&self, entry: &Entry, reader: Reader) {
        let changes = match entry {
            Entry::Accept { proposal, .. } => &proposal.body.changes,
            Entry::Install { changes, .. } => changes,
            _ => return,
        };
        let (reader, tree) =
            (TreeReader { reader, geometry: self.geometry }, self.core.lock().state.tree.clone());
        let nodes = changes.first().into_iter().chain(changes.last()).map(|change| change.node);
        for node in nodes.filter(|node| check_node(*node).is_ok()) {
            let start = node.get_segments().start;
            drop(run_inline(reader.find_groups(&tree, SegmentRange::new(start, start + 1), false)));
        }
    }
}
