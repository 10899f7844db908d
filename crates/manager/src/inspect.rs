//! Asks the members of one file for their state, and helps those that lag.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::{ShareIndex, Version};
use truckee_protocol::{
    Epoch, FileRequest, MembershipState, Placement, Quorums, Refusal, Reply, ServerId, ShareReport,
    ShareSet, SignedPlacement, SignedTombstone, Takeover,
};
use truckee_quorum::{Event, Failure, RemoteFile, Round};
use truckee_transport::Lane;

use crate::file::{FileKind, FileState, ShareCondition};
use crate::{Manager, MoveError};

pub(crate) const INSPECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a repair waits for members to join or to catch up before it goes on without them.
const LAGGING_MEMBER_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_POLL_DELAY: Duration = Duration::from_millis(20);

/// The answers of the members of the highest placement. Only their latest roots are authenticated.
pub(crate) struct Inspection {
    pub(crate) placement: Arc<SignedPlacement>,
    pub(crate) reports: Vec<(ShareIndex, ShareReport)>,
    absent_shares: ShareSet,
    /// The authority's verified deletion of the file.
    pub(crate) tombstone: Option<Arc<SignedTombstone>>,
    /// The awaited members that did not answer in time.
    pub(crate) silent_shares: ShareSet,
}

impl Inspection {
    /// Classifies the share `index`. `version` must have existed before the inspection began.
    pub(crate) fn get_condition(&self, index: ShareIndex, version: Version) -> ShareCondition {
        let Some((_, report)) = self.reports.iter().find(|(other, _)| *other == index) else {
            let is_absent = self.absent_shares.contains(index);
            return if is_absent { ShareCondition::Missing } else { ShareCondition::Unreachable };
        };
        if report.incarnation != self.placement.get_member(index).incarnation {
            ShareCondition::Missing
        } else if report.placement.epoch != self.placement.epoch
            || report.membership_state != MembershipState::Voting
        {
            ShareCondition::Joining
        } else if report.get_intact_version() < version {
            ShareCondition::Behind
        } else {
            ShareCondition::Sound
        }
    }

    /// Returns the members that claim to store the retained `version`.
    pub(crate) fn select_version_holders(&self, version: Version) -> ShareSet {
        let holders =
            self.reports.iter().filter(|it| it.1.retention.stored_versions.contains(&version));
        holders.map(|(index, _)| *index).collect()
    }

    /// Replaces the placement, the conditions and the retained versions of `file`.
    pub(crate) fn update_file(&self, remote: &RemoteFile, file: &mut FileState) {
        let indexes = self.placement.encoding.list_share_indexes();
        file.conditions = indexes.map(|index| self.get_condition(index, file.version)).collect();
        file.placement = self.placement.clone();
        if self.tombstone.is_some() {
            (file.kind, file.version) = (FileKind::Deleted, Version(0));
        } else if let Some(root) = remote.get_highest_root().filter(|root| root.deleted) {
            (file.kind, file.version) = (FileKind::Deleted, root.version);
        }
        let version = file.version;
        let current = self.reports.iter().filter(|it| it.1.get_intact_version() >= version);
        file.update_retained_versions(current.map(|(index, report)| (*index, &report.retention)));
    }

    /// Returns whether the file has a root, or a first proposal that may be acknowledged.
    pub(crate) fn may_have_version(&self, remote: &RemoteFile) -> bool {
        remote.get_highest_root().is_some()
            || self.has_pending_proposal(remote)
            // Only such a file moves, and joining members have not adopted its proposal yet.
            || (self.placement.epoch > Epoch(0)
                && !self.placement.quorums.is_read_quorum(self.build_takeover(remote).get_reporters()))
    }

    /// Returns whether a proposal after the highest root may be acknowledged.
    pub(crate) fn has_pending_proposal(&self, remote: &RemoteFile) -> bool {
        self.build_takeover(remote).get_evidence().find_pending().is_some()
    }

    /// Feeds the authentic reports to the takeover rule.
    pub(crate) fn build_takeover(&self, remote: &RemoteFile) -> Takeover {
        let placement = &self.placement;
        let live = placement.get_live_shares(&remote.get_pool().get_roster());
        let (mut takeover, mut non_voters) = (Takeover::new(placement, live), ShareSet::default());
        for (index, report) in &self.reports {
            if report.is_non_voter_in(placement, *index) {
                non_voters.insert(*index);
            } else if report.has_voted_in(placement, *index) {
                let mut acceptor = report.acceptor.clone();
                // The rule ignores the promise.
                acceptor.promised = None;
                if remote.authenticate_report(&acceptor, None) {
                    takeover.add_report(*index, acceptor);
                }
            }
        }
        takeover.set_abstainers(non_voters, non_voters);
        takeover
    }
}

impl Manager {
    /// Inspects the highest placement. It does not wait for a server that is down or in `ignored`.
    pub(crate) async fn inspect_file(
        &self,
        remote: &RemoteFile,
        ignored: &[ServerId],
    ) -> Inspection {
        'placement: loop {
            let placement = remote.get_placement();
            let deadline = Instant::now() + INSPECTION_TIMEOUT;
            let mut round =
                Round::new(remote, Lane::Interactive, deadline).with_single_attempt(&placement);
            let roster = self.pool.get_roster();
            let live = placement.get_live_shares(&roster);
            round.send_to_shares(live, &FileRequest::Inspect);
            let is_awaited = |index: &ShareIndex| {
                let server = placement.get_member(*index).server;
                !ignored.contains(&server) && self.state.lock().servers.get_record(&server).is_up()
            };
            let mut awaited: ShareSet = live.iter().filter(is_awaited).collect();
            let (mut reports, mut absent_shares) = (Vec::new(), ShareSet::default());
            let mut tombstone = None;
            while !awaited.is_empty() {
                match round.receive_event(None).await {
                    Event::Reply(index, Reply::Share(report)) => {
                        if remote.adopt_placement(&report.placement) {
                            continue 'placement;
                        }
                        let root = report.acceptor.latest_root.as_ref();
                        if root.is_none_or(|root| remote.authenticate_root(root)) {
                            reports.push((index, *report));
                        }
                    }
                    Event::Failed(index, Failure::Refused(Refusal::NoSuchShare)) => {
                        absent_shares.insert(index)
                    }
                    Event::Failed(_, Failure::Refused(Refusal::Tombstoned(signed)))
                        if roster.is_valid_tombstone(&placement.file_id, &signed) =>
                    {
                        tombstone = Some(signed)
                    }
                    Event::Ended => break,
                    _ => {}
                }
                awaited = awaited.intersection(round.get_outstanding_shares());
            }
            return Inspection {
                placement,
                reports,
                absent_shares,
                tombstone,
                silent_shares: awaited,
            };
        }
    }

    /// Sends lagging members the placement and the latest root, waits a while for them, and updates
    /// `file`. This also finishes a move whose manager died after the decision.
    pub(crate) async fn update_lagging_members(
        &self,
        remote: &RemoteFile,
        file: &mut FileState,
    ) -> Inspection {
        let (deadline, mut delay) = (Instant::now() + LAGGING_MEMBER_TIMEOUT, FIRST_POLL_DELAY);
        // The scan's version is only the servers' word. A signed one is known after one inspection.
        file.version = remote.get_highest_version();
        let mut inspection = self.inspect_file(remote, &[]).await;
        if file.version == Version(0) {
            file.version = remote.get_highest_version();
        }
        loop {
            inspection.update_file(remote, file);
            let (placement, lagging) = (&inspection.placement, file.select_lagging());
            if let Some(tombstone) = inspection.tombstone.clone() {
                let request = FileRequest::InstallTombstone(tombstone);
                remote.notify_shares(placement, placement.get_all_shares(), &request);
                return inspection;
            }
            if lagging.is_empty() || Instant::now() >= deadline {
                return inspection;
            }
            let joining = file.select_shares(&[ShareCondition::Joining]);
            if !joining.is_empty() {
                let (placement, previous) = (placement.clone(), self.find_previous(&inspection));
                let request = FileRequest::InstallPlacement { placement, previous };
                remote.notify_shares(&inspection.placement, joining, &request);
            }
            if let Some(root) = remote.get_highest_root() {
                let request = FileRequest::Commit { epoch: placement.epoch, root };
                remote.notify_shares(placement, lagging, &request);
            }
            sleep(delay).await;
            delay *= 2;
            inspection = self.inspect_file(remote, &[]).await;
        }
    }

    /// Names the servers that keep `file` from a recovery quorum: the members without an intact
    /// share and, while members are joining, such members of the previous placement.
    pub(crate) async fn describe_missing_quorum(
        &self,
        remote: &RemoteFile,
        file: &FileState,
        inspection: &Inspection,
    ) -> MoveError {
        let (roster, voters) = (self.pool.get_roster(), file.select_voters());
        let list_absent = |placement: &Placement, intact: ShareSet| -> Vec<_> {
            let absent = placement.get_live_shares(&roster).difference(intact).iter();
            absent
                .map(|index| roster.get_server_name(&placement.get_member(index).server))
                .collect()
        };
        let joining = file.select_shares(&[ShareCondition::Joining]);
        let mut absent_servers = list_absent(&file.placement, voters.union(joining));
        if let Some(previous) = self.find_previous(inspection).filter(|_| !joining.is_empty()) {
            let deadline = Instant::now() + INSPECTION_TIMEOUT;
            let mut round =
                Round::new(remote, Lane::Interactive, deadline).with_single_attempt(&previous);
            round.send_to_shares(previous.get_all_shares(), &FileRequest::Inspect);
            let mut intact = ShareSet::default();
            loop {
                match round.receive_event(None).await {
                    Event::Reply(index, Reply::Share(report))
                        if report.has_voted_in(&previous, index) =>
                    {
                        intact.insert(index)
                    }
                    Event::Ended => break,
                    _ => {}
                }
            }
            absent_servers.extend(list_absent(&previous, intact));
        }
        absent_servers.sort_unstable();
        absent_servers.dedup();
        let Quorums { write, read, .. } = file.placement.quorums;
        MoveError::NoQuorum { voter_count: voters.count_shares(), write, read, absent_servers }
    }

    /// Returns the valid placement of the epoch before the inspected one, if a member knows it.
    fn find_previous(&self, inspection: &Inspection) -> Option<Arc<SignedPlacement>> {
        let (roster, current) = (self.pool.get_roster(), &inspection.placement);
        let known = inspection
            .reports
            .iter()
            .flat_map(|(_, report)| report.previous_placement.iter().chain([&report.placement]));
        known
            .filter(|previous| previous.epoch.get_next() == current.epoch)
            .find(|previous| roster.check_placement(&current.file_id, previous).is_ok())
            .cloned()
    }
}
