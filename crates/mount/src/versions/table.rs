//! The inodes in `.versions` that the kernel knows.

use std::collections::HashMap;
use std::sync::Arc;

use fuser::INodeNo;

use super::node::VersionNode;
use crate::inode::compute_hash;

/// It is above the number of every stored entry.
const FIRST_NUMBER: u64 = 3 << 61;

struct TableEntry {
    node: Arc<VersionNode>,
    parent: INodeNo,
    name: Vec<u8>,
    lookup_count: u64,
}

#[derive(Default)]
pub(crate) struct VersionNodeTable(HashMap<INodeNo, TableEntry>);

pub(crate) fn is_version_number(number: INodeNo) -> bool {
    number.0 >= FIRST_NUMBER
}

/// Returns the number that the entry `name` of `parent` gets unless it is in use.
pub(crate) fn compute_version_number(parent: INodeNo, name: &[u8]) -> INodeNo {
    INodeNo(FIRST_NUMBER + (compute_hash((parent, name)) >> 4))
}

impl VersionNodeTable {
    pub(crate) fn find_node(&self, number: INodeNo) -> Option<Arc<VersionNode>> {
        Some(self.0.get(&number)?.node.clone())
    }

    pub(crate) fn find_parent(&self, number: INodeNo) -> Option<INodeNo> {
        Some(self.0.get(&number)?.parent)
    }

    /// Counts one lookup of `name` in `parent`, which has found `node`, and returns its number.
    pub(crate) fn register_lookup(
        &mut self,
        parent: INodeNo,
        name: &[u8],
        node: VersionNode,
    ) -> INodeNo {
        let is_match = |it: &TableEntry| {
            it.parent == parent
                && it.name == name
                && it.node.get_file_id() == node.get_file_id()
                && it.node.get_snapshot() == node.get_snapshot()
        };
        let mut numbers = (compute_version_number(parent, name).0..).map(INodeNo);
        let number =
            numbers.find(|it| self.0.get(it).is_none_or(is_match)).expect("a number is free");
        // The new node has the current restrictions of a snapshot's directory.
        let lookup_count = self.0.get(&number).map_or(0, |entry| entry.lookup_count) + 1;
        self.0.insert(
            number,
            TableEntry { node: node.into(), parent, name: name.into(), lookup_count },
        );
        number
    }

    pub(crate) fn forget_lookups(&mut self, number: INodeNo, count: u64) {
        let Some(entry) = self.0.get_mut(&number) else { return };
        entry.lookup_count = entry.lookup_count.saturating_sub(count);
        if entry.lookup_count == 0 {
            self.0.remove(&number);
        }
    }
}
