//! Gives an administrator's tools the files that a scan finds.

use std::collections::BTreeSet;
use std::sync::Arc;

use truckee_format::Version;
use truckee_protocol::{Epoch, Quorums, ServerId, ShareSet, SignedPlacement};

use crate::file::{FileKind, FileState, ShareCondition};
use crate::{GridStatus, Manager};

/// Why a client may need a [`ListedFile`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListedKind {
    /// It has a version and is not deleted.
    Live,
    /// Its writer has deleted it, and a snapshot still has its data.
    DeletedWithData,
    /// Like `Live` or `Deleted`, but a revoked manager signed its placement.
    Unopenable,
    /// It has no version, and a connected client is uploading the first.
    FirstUpload,
    /// Its writer has deleted it. Its last version may be the decision of a rename.
    Deleted,
    /// Like `Deleted`, with more shares than the roster's active servers can hold.
    OversizedDeleted,
    /// Like `Deleted`, with too few shares for any move or recovery.
    UnrepairableDeleted,
    /// The authority has deleted it.
    Tombstoned,
}

/// A file that a client may need.
#[derive(Clone, Debug)]
pub struct ListedFile {
    /// Its state.
    pub kind: ListedKind,
    /// The highest placement.
    pub placement: Arc<SignedPlacement>,
    /// The highest version that more members claim than the file tolerates liars.
    pub version: Version,
    /// The disk space of one share.
    pub stored_bytes: u64,
    /// The placement's quorums, with the racks of the roster.
    pub quorums: Quorums,
    /// The members that answered and vote.
    pub voting_shares: ShareSet,
    /// The members that still need the state of the previous placement's members.
    pub joining_shares: ShareSet,
    /// The voting members that have applied `version`.
    pub current_shares: ShareSet,
    /// For each recoverable retained version, the current members that store it.
    pub version_holders: Vec<ShareSet>,
    /// The other servers that were members, and have not freed their data.
    pub former_holders: Vec<ServerId>,
    /// Those that a reader of a pinned version still needs.
    pub pin_holders: Vec<ServerId>,
    /// The servers that list the authority's tombstone.
    pub tombstone_holders: Vec<ServerId>,
    /// Whether its latest root may be certified, which one share cannot prove.
    pub needs_write_back: bool,
}

impl ListedFile {
    /// Returns whether an unfinished move may still need one of `servers` as a former member.
    pub fn may_need_former_members(&self, servers: &BTreeSet<ServerId>) -> bool {
        let (placement, quorums) = (&self.placement, self.placement.quorums);
        let is_joining =
            !self.joining_shares.is_empty() && !quorums.is_write_quorum(self.voting_shares);
        let is_catching_up = placement.epoch > Epoch(0)
            && self.current_shares != self.voting_shares.union(self.joining_shares)
            && !quorums.is_write_quorum(self.current_shares);
        // A former member that is down is not listed, so without k + f copies any server may be one.
        let may_hold_version = |holders: ShareSet| {
            self.former_holders.iter().any(|server| servers.contains(server))
                || holders.count_shares() < Quorums::get_block_quorum(&placement.encoding)
        };
        let is_fetching = placement.epoch > Epoch(0)
            && (self.version_holders.iter())
                .any(|holders| !quorums.is_write_quorum(*holders) && may_hold_version(*holders));
        is_joining || is_fetching || (is_catching_up && may_hold_version(self.current_shares))
    }

    /// Returns whether the loss of `servers` leaves a retained version with fewer than k shares on members.
    /// One that does not answer may hold it.
    pub fn loses_retained_version(&self, servers: &BTreeSet<ServerId>) -> bool {
        let lost = self.select_shares(servers);
        let is_lost = |holders: &ShareSet| {
            holders.difference(lost).count_shares() < self.placement.encoding.needed_shares()
        };
        !lost.is_empty() && self.version_holders.iter().any(is_lost)
    }

    /// Returns whether fewer than k shares of the latest version remain without `servers`. A read
    /// quorum can be below k, and a member that votes can lack the version.
    pub fn loses_latest_version(&self, servers: &BTreeSet<ServerId>) -> bool {
        let member_count =
            self.current_shares.difference(self.select_shares(servers)).count_shares();
        let former_count = self.former_holders.iter().filter(|it| !servers.contains(it)).count();
        member_count + former_count < self.placement.encoding.needed_shares()
    }

    /// Returns the shares that the placement assigns to `servers`.
    pub fn select_shares(&self, servers: &BTreeSet<ServerId>) -> ShareSet {
        servers.iter().filter_map(|id| self.placement.find_share_index(id)).collect()
    }
}

impl Manager {
    /// Probes and scans the grid once, passes each file to `visit_file`, and returns the status.
    pub async fn visit_files(&self, mut visit_file: impl FnMut(ListedFile)) -> GridStatus {
        self.probe_grid(false).await;
        let visit_state = |file: FileState| {
            let roster = self.pool.get_roster();
            let kind = match file.kind {
                _ if file.is_unopenable(&roster) => ListedKind::Unopenable,
                FileKind::Unfinished if file.has_data_or_upload => ListedKind::FirstUpload,
                // An unconfirmed file may be real, with all but two of its shares destroyed.
                FileKind::Live | FileKind::Unconfirmed => ListedKind::Live,
                _ if file.has_data() => ListedKind::DeletedWithData,
                _ if file.is_repairable_deletion(&roster) => ListedKind::Deleted,
                _ if file.is_deletion_with_quorum(&roster) => ListedKind::OversizedDeleted,
                _ if file.has_final_root() => ListedKind::UnrepairableDeleted,
                _ if file.has_tombstone() => ListedKind::Tombstoned,
                FileKind::Deleted | FileKind::Unfinished => return,
            };
            let current_shares = file.select_shares(&[ShareCondition::Sound]);
            visit_file(ListedFile {
                kind,
                quorums: file.get_current_quorums(&roster),
                voting_shares: file.select_voters(),
                joining_shares: file.select_shares(&[ShareCondition::Joining]),
                current_shares,
                version_holders: file.list_version_holders(current_shares).collect(),
                former_holders: file.former_holders,
                pin_holders: file.pin_holders,
                tombstone_holders: file.tombstone_holders,
                needs_write_back: file.needs_write_back,
                version: file.version,
                stored_bytes: file.stored_bytes,
                placement: file.placement,
            });
        };
        self.scan_grid(false, visit_state).await;
        self.get_status()
    }
}
