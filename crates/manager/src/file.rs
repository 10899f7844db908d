//! One file's state, as a scan or an inspection finds it.

use std::sync::Arc;

use truckee_format::{PublicKey, ShareIndex, Version};
use truckee_protocol::{
    Quorums, RackLayout, ServerId, ServerState, ShareSet, SignedPlacement, VerifiedRoster,
    count_rack_sizes,
};

use crate::retained::RetainedVersion;
use crate::servers::ServerTable;

/// A smaller share's move costs more in its decision and handover than in its copy.
pub(crate) const LARGE_SHARE_BYTES: u64 = 2 << 20;

/// What one member of a placement says of its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ShareCondition {
    /// It votes, and its data is current.
    Sound,
    /// It votes, and its data is older than a version that existed before it was asked.
    Behind,
    /// It is intact, but has not installed the placement or not collected the previous one's state.
    Joining,
    /// It is gone, or it is not the copy that the placement names. It will never vote.
    Missing,
    /// The server gave no usable answer.
    Unreachable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileKind {
    /// It has a version, or a first proposal that may be acknowledged, and is not deleted.
    Live,
    /// Its writer has deleted it, or the authority has, in which case its version is 0.
    Deleted,
    /// It has no version yet. Its servers remove it if none follows.
    Unfinished,
    /// So few servers list it, and so many members deny it, that a liar may have invented it.
    Unconfirmed,
}

/// What a file's versions allow, whatever the number of its voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Availability {
    Writable,
    /// The voters cannot tell whether an unfinished write is complete.
    ReadOnly,
    /// Its handover lacks a quorum, and the joining members have answered a read.
    ReadOnlyInHandover,
    /// The file is forked, or a proposal that may be acknowledged gets no root.
    Blocked,
}

#[derive(Clone, Debug)]
pub(crate) struct FileState {
    /// The highest placement. It is valid unless `has_revoked_signer`.
    pub(crate) placement: Arc<SignedPlacement>,
    /// Whether the placement's signer is revoked, so that no client or repair can use it.
    pub(crate) has_revoked_signer: bool,
    pub(crate) kind: FileKind,
    pub(crate) version: Version,
    /// The disk space of one share.
    pub(crate) stored_bytes: u64,
    /// The part of it that only retained versions use.
    pub(crate) retained_bytes: u64,
    pub(crate) retained_versions: Vec<RetainedVersion>,
    /// Whether its shares store records, or a connected client is uploading some.
    pub(crate) has_data_or_upload: bool,
    pub(crate) conditions: Vec<ShareCondition>,
    /// The other servers that hold data under an older placement.
    pub(crate) stale_holders: Vec<ServerId>,
    /// The other servers that were members, and have not freed their data.
    pub(crate) former_holders: Vec<ServerId>,
    /// Those that a reader of a pinned version still needs.
    pub(crate) pin_holders: Vec<ServerId>,
    /// The servers that list the authority's tombstone, whether or not they are members.
    pub(crate) tombstone_holders: Vec<ServerId>,
    /// Whether another server holds the copy for a move, which may have been decided.
    pub(crate) has_target: bool,
    /// The members that list a proposal without a root, or a first version that too few confirm.
    pub(crate) unconfirmed_holders: ShareSet,
    /// Whether any member lists a deletion. A signed root can prove one that too few confirm.
    pub(crate) has_deletion_claim: bool,
    /// The same for any version.
    pub(crate) has_version_claim: bool,
    /// Whether any member lists a share that has no deletion.
    pub(crate) has_undeleted_claim: bool,
    /// Whether a client's first read of the latest root needs W voters instead of R.
    pub(crate) needs_write_back: bool,
    /// Whether over f members have evidence that its root is final, which replaces the write-back.
    pub(crate) has_finality: bool,
    pub(crate) availability: Availability,
}

impl FileState {
    pub(crate) fn select_shares(&self, conditions: &[ShareCondition]) -> ShareSet {
        let indexes = self.placement.encoding.list_share_indexes();
        indexes.filter(|index| conditions.contains(&self.conditions[index.as_usize()])).collect()
    }

    pub(crate) fn select_voters(&self) -> ShareSet {
        self.select_shares(&[ShareCondition::Sound, ShareCondition::Behind])
    }

    /// Returns the shares that are intact and should soon be sound.
    pub(crate) fn select_lagging(&self) -> ShareSet {
        self.select_shares(&[ShareCondition::Behind, ShareCondition::Joining])
    }

    /// Returns whether W shares are intact and reachable, as every move needs.
    pub(crate) fn has_intact_quorum(&self) -> bool {
        self.placement.quorums.is_write_quorum(self.select_voters().union(self.select_lagging()))
    }

    /// Returns whether the manager with `key` has signed the placement.
    pub(crate) fn is_signed_by(&self, key: PublicKey) -> bool {
        self.placement.manager.as_ref().is_some_and(|credential| credential.key == key)
    }

    pub(crate) fn has_tombstone(&self) -> bool {
        self.kind == FileKind::Deleted
            && !self.has_final_root()
            && !self.tombstone_holders.is_empty()
    }

    /// Returns whether the file has a deleting root, which may be a transaction's decision.
    pub(crate) fn has_final_root(&self) -> bool {
        self.kind == FileKind::Deleted && self.version > Version(0)
    }

    /// Returns whether the file is live, or is deleted and retains a version for a snapshot.
    pub(crate) fn has_data(&self) -> bool {
        let has_retained_version = self.retained_bytes > 0 || !self.retained_versions.is_empty();
        self.kind == FileKind::Live || (self.has_final_root() && has_retained_version)
    }

    /// Returns whether the file has a deleting root, and a quorum for a move once its live servers answer.
    pub(crate) fn is_deletion_with_quorum(&self, roster: &VerifiedRoster) -> bool {
        let (placement, live) = (&self.placement, self.placement.get_live_shares(roster));
        let intact = live.difference(self.select_shares(&[ShareCondition::Missing]));
        self.has_final_root()
            && placement.quorums.is_recovery_quorum(&placement.encoding, intact, live)
    }

    /// Returns whether the roster's active servers cannot hold all N shares, and no share can be
    /// repaired in place.
    pub(crate) fn is_oversized(&self, roster: &VerifiedRoster) -> bool {
        let is_active = |index: &ShareIndex| {
            let entry = roster.get_server(&self.get_server(*index));
            entry.is_some_and(|entry| entry.state == ServerState::Active)
        };
        let active: ShareSet = self.placement.get_all_shares().iter().filter(is_active).collect();
        let refillable =
            self.select_shares(&[ShareCondition::Missing]).union(self.select_lagging());
        active != self.placement.get_all_shares()
            && active.intersection(refillable).is_empty()
            && RackLayout::from_roster(roster).compute_quorums(&self.placement.encoding).is_err()
    }

    /// Returns whether the file has a deleting root, and a manager or a recovery can restore its shares.
    /// Nobody can copy or delete any other deleted file, so it raises no alarm.
    pub(crate) fn is_repairable_deletion(&self, roster: &VerifiedRoster) -> bool {
        self.is_deletion_with_quorum(roster)
            && !self.has_revoked_signer
            && !self.is_oversized(roster)
    }

    /// Returns whether only a revoked signer keeps clients from a file with data or a deletion with a quorum.
    pub(crate) fn is_unopenable(&self, roster: &VerifiedRoster) -> bool {
        self.has_revoked_signer && (self.has_data() || self.is_deletion_with_quorum(roster))
    }

    /// Returns the sound shares on servers that are not quarantined.
    pub(crate) fn select_trusted(&self, servers: &ServerTable) -> ShareSet {
        let is_trusted = |index: &ShareIndex| {
            servers.get_record(&self.get_server(*index)).get_evidence().is_none()
        };
        self.select_shares(&[ShareCondition::Sound]).iter().filter(is_trusted).collect()
    }

    /// Returns the voters whose servers can log a vote and are not quarantined.
    pub(crate) fn select_responsive(&self, servers: &ServerTable) -> ShareSet {
        let is_responsive = |index: &ShareIndex| {
            let record = servers.get_record(&self.get_server(*index));
            !record.health.is_log_full && record.get_evidence().is_none()
        };
        self.select_voters().iter().filter(is_responsive).collect()
    }

    /// Returns the responsive voters that have room, and are current or can become so.
    pub(crate) fn select_writable(&self, servers: &ServerTable) -> ShareSet {
        let is_writable = |index: &ShareIndex| {
            let record = servers.get_record(&self.get_server(*index));
            let is_behind = self.conditions[index.as_usize()] == ShareCondition::Behind;
            record.status.is_some_and(|status| status.accepts_new_shares)
                && !(is_behind && record.health.stalled_share_count > 0)
        };
        self.select_responsive(servers).iter().filter(is_writable).collect()
    }

    pub(crate) fn has_large_shares(&self) -> bool {
        self.stored_bytes >= LARGE_SHARE_BYTES
    }

    /// Returns the voters that the file needs until an edit no longer waits for the slowest of them.
    pub(crate) fn count_missing_fast_voters(&self) -> usize {
        let fast_quorum = self.placement.quorums.get_fast_quorum(&self.placement.encoding);
        (fast_quorum + 1)
            .min(self.conditions.len())
            .saturating_sub(self.select_voters().count_shares())
    }

    /// Returns how many more shares the data can lose. It is negative if fewer than k are trusted.
    pub(crate) fn count_spare_shares(&self, servers: &ServerTable) -> i32 {
        self.select_trusted(servers).count_shares() as i32
            - self.placement.encoding.needed_shares() as i32
    }

    /// Returns how many of `shares` are left after the loss of the two racks that have most of them.
    pub(crate) fn count_after_two_racks(&self, roster: &VerifiedRoster, shares: ShareSet) -> usize {
        count_rack_sizes(shares.iter().map(|index| self.get_rack(roster, index)))
            .iter()
            .skip(2)
            .sum()
    }

    pub(crate) fn get_server(&self, index: ShareIndex) -> ServerId {
        self.placement.get_member(index).server
    }

    /// Returns the rack of a member according to `roster`, which may differ from the placement's.
    fn get_rack<'a>(&'a self, roster: &'a VerifiedRoster, index: ShareIndex) -> &'a str {
        let member = self.placement.get_member(index);
        roster.get_server(&member.server).map_or(&member.rack, |entry| &entry.rack)
    }

    pub(crate) fn has_stale_racks(&self, roster: &VerifiedRoster) -> bool {
        let mut indexes = self.placement.get_all_shares().iter();
        indexes.any(|index| self.placement.get_member(index).rack != self.get_rack(roster, index))
    }

    /// Returns the placement's quorums, with the shares that two racks of `roster` hold.
    pub(crate) fn get_current_quorums(&self, roster: &VerifiedRoster) -> Quorums {
        let shares = self.placement.get_all_shares();
        let two_rack_shares = shares.count_shares() - self.count_after_two_racks(roster, shares);
        Quorums { two_rack_shares: two_rack_shares as u8, ..self.placement.quorums }
    }

    /// Returns the rack of each member according to `roster`.
    pub(crate) fn list_racks<'a>(&'a self, roster: &'a VerifiedRoster) -> Vec<&'a str> {
        self.placement.get_all_shares().iter().map(|index| self.get_rack(roster, index)).collect()
    }
}
