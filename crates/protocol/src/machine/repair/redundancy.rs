//! The check that authorizes freeing a share of a file that has a version.
//!
//! The share may hold an acknowledged version only as its accepted proposal. Each honest voter of the
//! current placement has that version's root, or has adopted the proposal with its blocks. So the first
//! round learns every root that matters, and the second lets the members of a busy file apply it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use truckee_format::{ShareIndex, SignedRoot, Version};

use crate::{
    MembershipState, Quorums, ShareReport, ShareSet, SignedPlacement, SyncState, get_root_version,
};

/// Why a server would free a share that does not vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FreeingReason {
    /// The share with this index has moved. Nothing waits for its release, so it also awaits its
    /// successor and the members' handovers, and lost members do not count toward W.
    Moved(ShareIndex),
    /// A move's target must replace the share, or it has lost its state, or its move was abandoned.
    Unusable,
}

/// The result of one round of a [`RedundancyCheck`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RedundancyVerdict {
    /// The reports do not prove that the file can do without the share.
    Needed,
    /// The first round is complete. Ask the members again.
    Repeat,
    /// The share may be freed.
    Redundant,
}

/// Verifies that the other members store the latest version, and each version that it retains, as durably
/// as an acknowledged write.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RedundancyCheck {
    placement: Arc<SignedPlacement>,
    live_shares: ShareSet,
    reason: FreeingReason,
    /// The latest version after the first round.
    required_version: Option<Version>,
}

impl RedundancyCheck {
    /// Starts a check. `live_shares` has the members that the roster does not mark lost. A newer
    /// placement than `placement` needs a new check.
    pub fn new(
        placement: Arc<SignedPlacement>,
        live_shares: ShareSet,
        reason: FreeingReason,
    ) -> Self {
        Self { placement, live_shares, reason, required_version: None }
    }

    /// Judges the other members' authenticated `reports` of the current round. `latest_root` is the
    /// highest root of the share and of all reports so far.
    pub fn judge_round(
        &mut self,
        latest_root: Option<&Arc<SignedRoot>>,
        reports: &BTreeMap<ShareIndex, (ShareReport, SyncState)>,
    ) -> RedundancyVerdict {
        if self.reason == FreeingReason::Unusable
            && latest_root.is_some_and(|root| root.deleted && root.retained_digest.is_hole())
        {
            return RedundancyVerdict::Redundant;
        }
        let select_voters = |predicate: &dyn Fn(&ShareReport) -> bool| -> ShareSet {
            let voters = reports.iter().filter(|(index, (report, sync_state))| {
                report.has_voted_in(&self.placement, **index)
                    && *sync_state != SyncState::RolledBack
                    && predicate(report)
            });
            voters.map(|(index, _)| *index).collect()
        };
        let Some(version) = self.required_version else {
            if !self.is_quorum(select_voters(&|_| true)) {
                return RedundancyVerdict::Needed;
            }
            self.required_version = Some(get_root_version(latest_root));
            return RedundancyVerdict::Repeat;
        };
        let holders = select_voters(&|report| report.get_intact_version() >= version);
        let states = reports.values().map(|(report, _)| report.membership_state);
        let joiner_count = states.filter(|state| *state == MembershipState::Joining).count();
        let awaits_handover = self.reason != FreeingReason::Unusable
            && joiner_count > self.placement.encoding.tolerated_liars();
        // An honest holder reports each version that it lacks, unless a root or its expiry has ended it.
        let missing_versions: BTreeSet<_> =
            reports.values().flat_map(|(report, _)| &report.retention.missing_versions).collect();
        let awaits_retained_version =
            missing_versions.range::<&Version, _>(..=&version).any(|missing| {
                let non_holders =
                    select_voters(&|it| it.retention.missing_versions.contains(missing));
                let witnesses =
                    select_voters(&|it| it.retention.unrecoverable_versions.contains(missing));
                // Each witness has copied the ranges that remain of an unrecoverable version.
                let is_unrecoverable =
                    witnesses.count_shares() > self.placement.encoding.tolerated_liars();
                let non_holders =
                    if is_unrecoverable { non_holders.difference(witnesses) } else { non_holders };
                !self.can_supply_blocks(holders.difference(non_holders))
            });
        let has_blocks = latest_root.is_some_and(|root| {
            !root.retained_digest.is_hole() || !(root.deleted || root.tree_root.is_hole())
        });
        let is_stored =
            if has_blocks { self.can_supply_blocks(holders) } else { self.is_stored_by(holders) };
        match is_stored && !awaits_handover && !awaits_retained_version {
            true => RedundancyVerdict::Redundant,
            false => RedundancyVerdict::Needed,
        }
    }

    fn is_quorum(&self, shares: ShareSet) -> bool {
        let (quorums, encoding) = (&self.placement.quorums, &self.placement.encoding);
        match self.reason {
            FreeingReason::Moved(_) => quorums.is_write_quorum(shares),
            FreeingReason::Unusable => {
                quorums.is_recovery_quorum(encoding, shares, self.live_shares)
            }
        }
    }

    fn can_supply_blocks(&self, holders: ShareSet) -> bool {
        self.is_stored_by(holders)
            && Quorums::can_decode_version(&self.placement.encoding, holders, self.live_shares)
    }

    fn is_stored_by(&self, holders: ShareSet) -> bool {
        self.is_quorum(holders)
            && !matches!(self.reason, FreeingReason::Moved(index) if !holders.contains(index))
    }
}
