//! The reference counts of groups and tiles, as one checkpoint changes them.
//!
//! A count is the number of tiles, index entries and garbage entries that point to the node. So one
//! more reference to a whole tree changes one count. Only counts above one are stored.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::Transaction;
use crate::Result;
use crate::btree::BTree;
use crate::reader::{Reader, run_inline};

/// A node's key in the table: its address, plus one if it is a tile.
pub(super) fn build_key(address: u64, is_tile: bool) -> u64 {
    address + u64::from(is_tile)
}

pub(super) fn is_tile_key(key: u64) -> bool {
    key % 2 == 1
}

/// All additions must precede all releases.
pub(super) struct References {
    reader: Reader,
    table: BTree<u64, u32>,
    /// The change to each count. It is iterated only in sorted order.
    differences: HashMap<u64, i64>,
    /// The final count of each node that is new or dead.
    final_counts: BTreeMap<u64, u32>,
}

impl References {
    pub fn new(reader: Reader, table: BTree<u64, u32>) -> Self {
        Self { reader, table, differences: HashMap::default(), final_counts: BTreeMap::new() }
    }

    fn read_stored_count(&self, key: u64) -> Result<i64> {
        Ok(run_inline(self.table.get_value(&self.reader, key))?.unwrap_or(1).into())
    }

    pub fn add_reference(&mut self, key: u64) {
        *self.differences.entry(key).or_default() += 1;
    }

    /// Releases a reference if that only undoes an addition, and returns whether it did. That is the
    /// usual case for the unchanged children of a rewritten tile, and it reads nothing.
    pub fn cancel_addition(&mut self, key: u64) -> bool {
        let difference = self.differences.get_mut(&key).filter(|difference| **difference > 0);
        difference.map(|difference| *difference -= 1).is_some()
    }

    /// Returns whether that was the node's last reference. Blocks.
    pub fn release_reference(&mut self, key: u64) -> Result<bool> {
        if self.cancel_addition(key) {
            return Ok(false);
        }
        let (stored_count, difference) =
            (self.read_stored_count(key)?, self.differences.remove(&key).unwrap_or(0) - 1);
        if stored_count + difference > 0 {
            self.differences.insert(key, difference);
        } else if stored_count > 1 {
            self.final_counts.insert(key, 0);
        }
        Ok(stored_count + difference <= 0)
    }

    /// Forgets the count of a node that is unreachable.
    pub fn remove_count(&mut self, key: u64) {
        self.final_counts.insert(key, 0);
    }

    pub fn set_new_count(&mut self, key: u64, reference_count: u32) {
        if reference_count > 1 {
            self.final_counts.insert(key, reference_count);
        }
    }

    /// Returns the updated table. Blocks.
    pub fn write_table(mut self, transaction: &mut Transaction) -> Result<BTree<u64, u32>> {
        let differences = std::mem::take(&mut self.differences).into_iter();
        for (key, difference) in BTreeMap::from_iter(differences.filter(|entry| entry.1 != 0)) {
            self.final_counts.insert(key, (self.read_stored_count(key)? + difference) as u32);
        }
        let counts = self.final_counts.into_iter();
        let changes: Vec<_> =
            counts.map(|(key, count)| (key, (count > 1).then_some(count))).collect();
        self.table.apply_changes(transaction, &changes)?;
        Ok(self.table)
    }
}
