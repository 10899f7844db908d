//! The properties that must hold in every state.

use arrayvec::ArrayVec;

use crate::state::{MAX_SERVERS, PlacementId};
use crate::transition::Transition;

/// A property of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    /// Promise 1: W - L shares of an acknowledged version remain after any two racks fail. Servers
    /// that lie, were wiped or rolled back, or are lost count against that margin.
    Durability,
    /// Promise 1: no read quorum of any epoch misses an acknowledged version.
    Freshness,
    /// No read quorum misses a version that a reader returned after a full write-back.
    Linearizability,
    /// Promises 2 and 3: a version has one root.
    SingleWinner,
    /// Promises 3 and 4: a write that was reported as a conflict or as refused has no root.
    RejectionIsFinal,
    /// No version follows a deletion.
    DeletionIsFinal,
    /// An epoch has one placement.
    SinglePlacement,
    /// A decided move can finish once faults stop. Only the last state of a random run is checked.
    Progress,
}

impl Property {
    /// Checks a read of `version` against the versions acknowledged and returned before it began.
    pub(crate) fn check_read(version: u8, (acknowledged, returned): (u8, u8)) -> Option<Self> {
        if version < acknowledged {
            Some(Self::Freshness)
        } else {
            (version < returned).then_some(Self::Linearizability)
        }
    }
}

impl Transition<'_> {
    pub(crate) fn find_violation(&self) -> Option<Property> {
        let (mut versions, mut epochs) = (0u32, 0u32);
        for record in self.state.writes.iter().filter(|record| record.has_root) {
            if versions & 1 << record.version != 0 {
                return Some(Property::SingleWinner);
            } else if record.is_rejected {
                return Some(Property::RejectionIsFinal);
            } else if self.state.get_write(record.parent).is_deletion {
                return Some(Property::DeletionIsFinal);
            }
            versions |= 1 << record.version;
        }
        for id in self.state.list_decided_placements() {
            if epochs & 1 << self.get_epoch(id) != 0 {
                return Some(Property::SinglePlacement);
            }
            epochs |= 1 << self.get_epoch(id);
        }
        self.violation
            .or_else(|| {
                self.state.list_decided_placements().find_map(|id| self.check_read_quorums(id))
            })
            .or_else(|| (!self.is_durable()).then_some(Property::Durability))
    }

    /// Checks the oldest version that a read in the placement `id` could find now.
    fn check_read_quorums(&self, id: PlacementId) -> Option<Property> {
        let min_versions = (self.state.acknowledged_version, self.state.returned_version);
        (0..min_versions.0.max(min_versions.1)).find_map(|version| {
            let stale_shares = self.select_members(id, |server| {
                self.model.servers[server].is_liar
                    || (self.state.get_version(self.state.nodes[server].share.latest_root)
                        <= version
                        && self.state.is_voting(self.model, server, id))
            });
            Property::check_read(version, min_versions)
                .filter(|_| self.get_quorums(id).is_read_quorum(stale_shares))
        })
    }

    /// Returns whether the acknowledged version, or a later one with a root, has enough holders.
    fn is_durable(&self) -> bool {
        let version = self.state.acknowledged_version;
        let counts = self
            .state
            .list_decided_placements()
            .map(|id| self.model.get_placement(id).durable_share_count);
        let required_count = counts.min().unwrap_or(0);
        let mut roots =
            self.state.list_roots().filter(|root| self.state.get_version(*root) >= version);
        version == 0
            || roots.any(|root| {
                self.state.get_write(root).is_deletion
                    || self.count_durable_shares(root) >= required_count
            })
    }

    /// Counts the share indexes of `root` that outlive the worst pair of racks.
    fn count_durable_shares(&self, root: u8) -> usize {
        let mut index_racks = [0u64; MAX_SERVERS];
        for (node, server) in self.state.nodes.iter().zip(&self.model.servers) {
            if server.is_liar
                || node.was_wiped
                || node.was_rolled_back
                || node.is_lost
                || self.state.holds_blocks(&node.share, root)
            {
                index_racks[server.index.as_usize()] |= 1 << server.rack;
            }
        }
        let held: ArrayVec<u64, MAX_SERVERS> =
            index_racks.into_iter().filter(|racks| *racks != 0).collect();
        let pairs = held
            .iter()
            .enumerate()
            .flat_map(|(index, first)| held[index..].iter().map(move |second| first | second));
        let count_survivors =
            |failed: u64| held.iter().filter(|racks| *racks & !failed != 0).count();
        pairs
            .filter(|failed| failed.count_ones() <= 2)
            .map(count_survivors)
            .min()
            .unwrap_or(held.len())
    }
}
