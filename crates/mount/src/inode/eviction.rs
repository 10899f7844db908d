//! Chooses the inodes that the kernel should forget.
//!
//! Linux keeps each inode until the machine lacks memory, and the mount keeps a file handle for each.

use std::sync::Arc;

use fuser::INodeNo;
use lru::LruCache;
use tokio::sync::Notify;

/// The inodes above which the least recently looked up are evicted, unless they are in use.
const MAX_NODE_COUNT: usize = 16_384;
/// The new inodes between two evictions.
const EVICTION_INTERVAL: usize = 256;
/// The most candidates for each new inode, which bounds the work while all of them are in use.
const CANDIDATES_PER_NEW_NODE: usize = 4;

pub(crate) struct EvictionOrder {
    numbers: LruCache<INodeNo, ()>,
    /// The inodes that were added above the limit since the last eviction.
    new_node_count: usize,
    /// Signals that [`Self::take_candidates`] has work.
    pub(crate) eviction_signal: Arc<Notify>,
}

impl Default for EvictionOrder {
    fn default() -> Self {
        Self { numbers: LruCache::unbounded(), new_node_count: 0, eviction_signal: Arc::default() }
    }
}

impl EvictionOrder {
    pub(crate) fn record_lookup(&mut self, number: INodeNo) {
        if self.numbers.put(number, ()).is_none() && self.numbers.len() > MAX_NODE_COUNT {
            self.new_node_count += 1;
            if self.new_node_count == EVICTION_INTERVAL {
                self.eviction_signal.notify_one();
            }
        }
    }

    pub(crate) fn remove_node(&mut self, number: INodeNo) {
        self.numbers.pop(&number);
    }

    /// Returns the oldest inodes above the limit. They move to the end, because any may be in use.
    pub(crate) fn take_candidates(&mut self) -> Vec<INodeNo> {
        let max_count = CANDIDATES_PER_NEW_NODE * std::mem::take(&mut self.new_node_count);
        let count = self.numbers.len().saturating_sub(MAX_NODE_COUNT).min(max_count);
        let candidates: Vec<_> = self.numbers.iter().rev().take(count).map(|it| *it.0).collect();
        candidates.iter().for_each(|number| _ = self.numbers.promote(number));
        candidates
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn inodes_in_use_do_not_block_the_eviction_of_newer_ones() {
        let (mut order, open_count) = (EvictionOrder::default(), MAX_NODE_COUNT as u64 / 2);
        for number in 0..10 * MAX_NODE_COUNT as u64 {
            order.record_lookup(INodeNo(number));
            if order.eviction_signal.notified().now_or_never().is_some() {
                let unused = order.take_candidates().into_iter().filter(|it| it.0 >= open_count);
                unused.for_each(|number| order.remove_node(number));
            }
            assert!(order.numbers.len() < MAX_NODE_COUNT * 5 / 4, "after inode {number}");
        }
        assert!(order.numbers.len() >= MAX_NODE_COUNT);
    }
}
