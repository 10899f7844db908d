//! `admin mark-lost` and `admin remove`. Both revoke servers' keys, so both first check what needs them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use truckee_manager::{ListedFile, ListedKind};
use truckee_protocol::{Roster, ServerId, ServerState, VerifiedRoster};

use super::files::describe_listing_gap;
use super::racks::print_rack_change;
use super::servers::Selection;
use super::session::AdminSession;
use crate::output::print_message;

#[derive(clap::Args)]
pub struct RetireArguments {
    #[command(flatten)]
    selection: Selection,
    /// Proceeds although files still need these servers
    #[arg(long)]
    force: bool,
}

/// What revoking servers does to one file, from the mildest to the worst.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Risk {
    TombstoneDegraded,
    PinnedReadFails,
    UploadFails,
    DeletionDegraded,
    DeletionLost,
    Moving,
    Degraded,
    NeedsRecovery,
    Unopenable,
    VersionLost,
    NeedsSalvage,
    Unreadable,
}

impl Risk {
    /// Returns `None` if `file` needs none of `servers`. `active_count` other servers are active.
    fn assess_file(
        file: &ListedFile,
        servers: &BTreeSet<ServerId>,
        active_count: usize,
    ) -> Option<Self> {
        let version_risk = file.loses_retained_version(servers).then_some(Self::VersionLost);
        Self::assess_latest_version(file, servers, active_count).max(version_risk)
    }

    fn assess_latest_version(
        file: &ListedFile,
        servers: &BTreeSet<ServerId>,
        active_count: usize,
    ) -> Option<Self> {
        let placement = &file.placement;
        let revoked = file.select_shares(servers);
        let is_handing_over = file.may_need_former_members(servers);
        let remaining = file.voting_shares.union(file.joining_shares).difference(revoked);
        let is_oversized = file.kind == ListedKind::OversizedDeleted;
        if is_oversized && is_handing_over {
            Some(Self::DeletionDegraded)
        } else if is_oversized || file.kind == ListedKind::UnrepairableDeleted {
            // Nothing can move it, so only the shares that a reader needs are a reason to refuse. One
            // that is still intact keeps a share beyond f liars.
            let held_count = file.voting_shares.union(file.joining_shares).count_shares();
            let liar_count = placement.encoding.tolerated_liars();
            let needed_count =
                if is_oversized || file.needs_write_back { liar_count + 1 } else { 1 };
            (remaining.count_shares() < needed_count.min(held_count)).then_some(Self::DeletionLost)
        } else if file.kind == ListedKind::Deleted {
            (is_handing_over || !revoked.is_empty()).then_some(Self::DeletionDegraded)
        } else if file.kind == ListedKind::Tombstoned {
            let holders = &file.tombstone_holders;
            let kept_count = holders.iter().filter(|server| !servers.contains(server)).count();
            (kept_count < holders.len()
                && kept_count < active_count.min(placement.quorums.read.into()))
            .then_some(Self::TombstoneDegraded)
        } else if file.kind == ListedKind::FirstUpload {
            (!revoked.is_empty()).then_some(Self::UploadFails)
        } else if file.kind == ListedKind::Unopenable {
            let is_former_holder = file.former_holders.iter().any(|it| servers.contains(it));
            (!revoked.is_empty() || is_former_holder).then_some(Self::Unopenable)
        } else if is_handing_over && placement.quorums.is_write_quorum(remaining) {
            Some(Self::Moving)
        } else if revoked.is_empty() && !is_handing_over {
            file.pin_holders.iter().any(|it| servers.contains(it)).then_some(Self::PinnedReadFails)
        } else if file.loses_latest_version(servers) {
            Some(Self::Unreadable)
        } else if placement.quorums.is_write_quorum(remaining) {
            Some(Self::Degraded)
        } else if placement.quorums.is_read_quorum(remaining) {
            Some(Self::NeedsRecovery)
        } else {
            Some(Self::NeedsSalvage)
        }
    }

    fn describe(&self) -> &'static str {
        match self {
            Self::TombstoneDegraded => {
                "tombstones would have few copies until a manager makes more"
            }
            Self::PinnedReadFails => {
                "files have a reader of an earlier version that no move copies; wait until it has \
                 finished, or has closed the file"
            }
            Self::UploadFails => "new files are being uploaded to them, and those uploads may fail",
            Self::Unopenable => {
                "files have a revoked signer, and no manager moves them; salvage them, or run \
                 `truckee admin credential revoke` for that manager again"
            }
            Self::DeletionDegraded => {
                "deleted files would lose shares of their last version, which an interrupted rename \
                 may need; a manager moves them, or `truckee admin recover` below a write quorum"
            }
            Self::DeletionLost => {
                "deleted files would lose their last version, which an interrupted rename may \
                 need; no manager can move them"
            }
            Self::Moving => "files are being moved, and may need their former servers to finish",
            Self::Degraded => {
                "files would survive fewer failures until a manager has rebuilt their shares"
            }
            Self::NeedsRecovery => {
                "files would lack a write quorum until `truckee admin recover` has run"
            }
            Self::VersionLost => {
                "files would have fewer than k shares of a retained version, and could lose it"
            }
            Self::NeedsSalvage => {
                "files would lack a read quorum; only `truckee salvage` could copy them out, and it may \
                 miss acknowledged writes"
            }
            Self::Unreadable => {
                "files would have fewer than k reachable shares, and could not be read at all"
            }
        }
    }
}

/// Returns one line for each risk of revoking `servers`.
async fn list_risks(session: &AdminSession, servers: &BTreeSet<ServerId>) -> Vec<String> {
    let mut file_counts = BTreeMap::<Risk, usize>::new();
    let roster = session.pool.get_roster();
    let kept = roster.servers.iter().filter(|entry| !servers.contains(&entry.id));
    let active_count = kept.filter(|entry| entry.state == ServerState::Active).count();
    let count_file = |file| {
        if let Some(risk) = Risk::assess_file(&file, servers, active_count) {
            *file_counts.entry(risk).or_default() += 1;
        }
    };
    let status = session.manager.visit_files(count_file).await;
    let lines = file_counts.iter().map(|(risk, count)| format!("{count} {}", risk.describe()));
    lines.chain(describe_listing_gap(&status)).collect()
}

impl RetireArguments {
    pub async fn mark_servers_lost(&self, session: &AdminSession) -> Result<()> {
        self.retire_servers(session, |roster, ids| {
            let selected = roster.servers.iter_mut().filter(|entry| ids.contains(&entry.id));
            selected.for_each(|entry| entry.state = ServerState::Lost);
        })
        .await
    }

    pub async fn remove_servers(&self, session: &AdminSession) -> Result<()> {
        self.retire_servers(session, |roster, ids| {
            roster.servers.retain(|entry| !ids.contains(&entry.id));
            // A merge of two rosters could not otherwise tell a removal from an addition.
            roster.revoked_keys.extend(ids.iter().map(|id| id.0));
        })
        .await
    }

    async fn retire_servers(
        &self,
        session: &AdminSession,
        change_roster: impl FnOnce(&mut Roster, &BTreeSet<ServerId>),
    ) -> Result<()> {
        let base = session.fetch_roster().await?;
        let (ids, mut changed) = (self.selection.resolve_servers(&base)?, Roster::clone(&base));
        self.check_risks(session, &base, &ids).await?;
        change_roster(&mut changed, &ids);
        print_rack_change(&base, &*session.commit_roster(&base, changed)?);
        session.publish_roster().await
    }

    async fn check_risks(
        &self,
        session: &AdminSession,
        roster: &VerifiedRoster,
        ids: &BTreeSet<ServerId>,
    ) -> Result<()> {
        let live_ids: BTreeSet<_> =
            ids.iter().copied().filter(|id| roster.get_live_server(id).is_some()).collect();
        if live_ids.is_empty() {
            return Ok(());
        }
        let risks = list_risks(session, &live_ids).await;
        if !risks.is_empty() {
            let summary = format!("these servers are still needed:\n  {}", risks.join("\n  "));
            ensure!(
                self.force,
                "{summary}\nNothing was changed. Drain the servers and wait for a manager to move \
                 their shares, or pass --force if they will never return."
            );
            print_message(format_args!("warning: {summary}"));
        }
        Ok(())
    }
}
