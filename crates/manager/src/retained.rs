//! Which members store a file's retained versions. A member votes before it has fetched them.

use std::collections::BTreeMap;

use truckee_format::{ShareIndex, Version};
use truckee_protocol::{Quorums, RetentionReport, ShareSet, count_clock_majority};

use crate::file::{FileState, ShareCondition};

/// A version that more members list than the file tolerates liars, and that has not expired.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RetainedVersion {
    pub(crate) version: Version,
    /// The members that have yet to fetch or heal it, or its intact ranges if it is unrecoverable.
    pub(crate) missing_shares: ShareSet,
    /// Whether an honest member has found fewer than k copies of a range in the grid.
    pub(crate) is_unrecoverable: bool,
}

#[derive(Default)]
struct Claims {
    stored: ShareSet,
    missing: ShareSet,
    expired: ShareSet,
    unrecoverable: ShareSet,
}

impl FileState {
    /// Derives the retained versions from the `reports` of the members whose data is current.
    pub(crate) fn update_retained_versions<'a>(
        &mut self,
        reports: impl Iterator<Item = (ShareIndex, &'a RetentionReport)>,
    ) {
        let mut claims = BTreeMap::<Version, Claims>::new();
        for (index, report) in reports.filter(|(_, report)| report.is_well_formed()) {
            let mut add_claims =
                |versions: &[Version], select: fn(&mut Claims) -> &mut ShareSet| {
                    versions
                        .iter()
                        .for_each(|it| select(claims.entry(*it).or_default()).insert(index));
                };
            add_claims(&report.stored_versions, |claims| &mut claims.stored);
            add_claims(&report.missing_versions, |claims| &mut claims.missing);
            add_claims(&report.expired_versions, |claims| &mut claims.expired);
            add_claims(&report.unrecoverable_versions, |claims| &mut claims.unrecoverable);
        }
        let liar_count = self.placement.encoding.tolerated_liars();
        let is_credible = |shares: ShareSet| shares.count_shares() > liar_count;
        let majority_count = count_clock_majority(self.placement.members.len());
        let is_expired = |shares: ShareSet| shares.count_shares() >= majority_count;
        claims.retain(|_, it| is_credible(it.stored.union(it.missing)) && !is_expired(it.expired));
        let build_version = |(version, claims): (Version, Claims)| RetainedVersion {
            version,
            missing_shares: match is_credible(claims.unrecoverable) {
                true => claims.missing.difference(claims.unrecoverable),
                false => claims.missing,
            },
            is_unrecoverable: is_credible(claims.unrecoverable),
        };
        self.retained_versions = claims.into_iter().map(build_version).collect();
    }

    /// Iterates over the retained versions, and returns those of the sound `shares` that store each.
    pub(crate) fn list_version_holders(&self, shares: ShareSet) -> impl Iterator<Item = ShareSet> {
        self.retained_versions.iter().map(move |version| shares.difference(version.missing_shares))
    }

    /// Returns the sound shares that lack a retained version of which `min_holder_count` have a copy.
    fn select_lacking(&self, min_holder_count: usize) -> ShareSet {
        let sound = self.select_shares(&[ShareCondition::Sound]);
        let holders = self.list_version_holders(sound);
        let holders = holders.filter(|holders| holders.count_shares() >= min_holder_count);
        sound.difference(holders.fold(sound, ShareSet::intersection))
    }

    /// Returns the sound shares that lack a retained version.
    pub(crate) fn select_incomplete(&self) -> ShareSet {
        self.select_lacking(0)
    }

    /// Returns the sound shares that lack a version which they can fetch in spite of f liars.
    pub(crate) fn select_fetching(&self) -> ShareSet {
        self.select_lacking(Quorums::get_block_quorum(&self.placement.encoding))
    }

    /// Returns whether fewer than W members store a retained version.
    pub(crate) fn needs_former_holders(&self) -> bool {
        let mut holders = self.list_version_holders(self.select_shares(&[ShareCondition::Sound]));
        holders.any(|holders| !self.placement.quorums.is_write_quorum(holders))
    }

    /// Returns whether W of `shares` would store each version that the share `index` stores, without it.
    pub(crate) fn keeps_versions_without(&self, shares: ShareSet, index: ShareIndex) -> bool {
        let (quorums, moved) = (self.placement.quorums, ShareSet::from_iter([index]));
        let mut affected = self.list_version_holders(shares).filter(|it| it.contains(index));
        affected.all(|holders| quorums.is_write_quorum(holders.difference(moved)))
    }
}
