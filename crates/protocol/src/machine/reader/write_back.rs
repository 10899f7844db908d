//! Makes a root durable on a write quorum, or learns that it has been, so that no later reader finds an
//! older one.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{ShareIndex, Version};

use crate::{Finality, ShareSet, SignedPlacement};

/// The write-back of one root in one epoch. After a move, start another.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct WriteBack {
    placement: Arc<SignedPlacement>,
    version: Version,
    holders: ShareSet,
    finality_records: BTreeMap<ShareIndex, Finality>,
}

impl WriteBack {
    /// Creates a write-back of the root of `version`, which `holders` have durably in the epoch of `placement`.
    pub fn new(placement: Arc<SignedPlacement>, version: Version, holders: ShareSet) -> Self {
        Self { placement, version, holders, finality_records: BTreeMap::new() }
    }

    /// Returns the shares that have the root durably.
    pub fn get_holders(&self) -> ShareSet {
        self.holders
    }

    /// Returns the shares to which to send `Commit`. Where shares keep evidence, the holders get it too.
    pub fn select_recipients(&self) -> ShareSet {
        match self.placement.can_two_racks_block_writes() {
            _ if self.is_final() => ShareSet::default(),
            true => self.placement.get_all_shares(),
            false => self.placement.get_all_shares().difference(self.holders),
        }
    }

    /// Records that the share `index` has granted the commit, with its valid `finality` if it sent any.
    ///
    /// A share with evidence counts as a holder even if it cannot vote: it lies, or the root is final.
    pub fn add_reply(&mut self, index: ShareIndex, finality: Option<Finality>) {
        self.holders.insert(index);
        self.finality_records.extend(finality.map(|finality| (index, finality)));
    }

    /// Returns whether anyone may return the root, or report an outcome from it.
    pub fn is_final(&self) -> bool {
        let (encoding, records) = (&self.placement.encoding, self.finality_records.values());
        self.placement.quorums.is_write_quorum(self.holders)
            || Finality::from_records(encoding, self.version, records).is_some()
    }
}
