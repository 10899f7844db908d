//! Decides whether the servers that did not list their shares may hold a file that no other lists.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use truckee_format::FileId;
use truckee_protocol::{
    MIN_UNREPORTED_READ_QUORUM, Reply, Request, ServerEntry, ServerId, WitnessedQuorum,
    count_rack_sizes,
};
use truckee_transport::Lane;

use crate::Manager;
use crate::file::{FileKind, FileState, ShareCondition};
use crate::inventory::MAX_COLLUDING_SERVERS;
use crate::probe::PROBE_TIMEOUT;

/// A scan that finds more files on unreachable servers leaves no baseline.
const MAX_BASELINE_FILES: usize = 1 << 18;

/// What the last scan that missed no file has found.
#[derive(Default)]
pub(crate) struct Baseline {
    /// The servers that have answered no probe since before that scan. No later file is on them.
    pub(crate) stopped_servers: BTreeSet<ServerId>,
    /// The files with a share on them.
    file_ids: BTreeSet<FileId>,
}

/// Compares one scan with the baseline, and builds the next.
pub(crate) struct BaselineCheck {
    /// Only such a scan becomes the baseline.
    is_full_scan: bool,
    /// The files of the baseline that the scan has not listed yet.
    missing_file_ids: BTreeSet<FileId>,
    next_file_ids: BTreeSet<FileId>,
    /// The servers that hold a listed file's share, or may.
    needed_servers: BTreeSet<ServerId>,
}

impl BaselineCheck {
    pub(crate) fn add_file(&mut self, file: &FileState) {
        let file_id = file.placement.file_id;
        self.missing_file_ids.remove(&file_id);
        let unreachable = file.select_shares(&[ShareCondition::Unreachable]);
        if file.kind == FileKind::Live || file.has_final_root() {
            self.needed_servers.extend(unreachable.iter().map(|index| file.get_server(index)));
            if !unreachable.is_empty() && self.next_file_ids.len() <= MAX_BASELINE_FILES {
                self.next_file_ids.insert(file_id);
            }
        }
    }
}

/// Whether a scan may have missed a file.
pub(crate) struct ListingGap {
    /// Whether the unlisted servers could be a read quorum.
    pub(crate) is_possible: bool,
    /// Whether they still could without those whose files earlier scans have accounted for. That
    /// evidence can be seconds old, so it allows no irreversible command.
    pub(crate) is_unexplained: bool,
}

impl Manager {
    /// Call it before a scan's first listing.
    pub(crate) fn start_baseline_check(&self, is_full_scan: bool) -> BaselineCheck {
        let (roster, state) = (self.pool.get_roster(), &mut *self.state.lock());
        let is_down = |server: &ServerId| !state.servers.get_record(server).is_up();
        if is_full_scan {
            state.stopped_in_scan = roster.servers.iter().map(|it| it.id).filter(is_down).collect();
        }
        let (next_file_ids, needed_servers) = Default::default();
        BaselineCheck {
            is_full_scan,
            missing_file_ids: state.baseline.file_ids.clone(),
            next_file_ids,
            needed_servers,
        }
    }

    /// Judges the scan that has read the listings of `listed_servers`. If it has missed no file, it
    /// becomes the baseline, and the stopped servers that no file needs are marked at their witnesses.
    pub(crate) async fn assess_listing_gap(
        &self,
        listed_servers: &BTreeSet<ServerId>,
        check: BaselineCheck,
    ) -> ListingGap {
        let roster = self.pool.get_roster();
        let live = roster.servers.iter().filter_map(|entry| roster.get_live_server(&entry.id));
        let mut unlisted: Vec<_> =
            live.filter(|entry| !listed_servers.contains(&entry.id)).collect();
        let is_complete = listed_servers.len() > unlisted.len();
        let is_possible = self.may_hold_file(&unlisted, listed_servers).await;
        if is_possible {
            let mut explained = self.mark_empty_servers(listed_servers, Vec::new()).await;
            if check.missing_file_ids.is_empty() {
                explained.extend(&self.state.lock().baseline.stopped_servers);
            }
            unlisted.retain(|entry| !explained.contains(&entry.id));
        }
        let is_unexplained = is_possible && self.may_hold_file(&unlisted, listed_servers).await;
        if check.is_full_scan && is_complete && !is_unexplained {
            let stopped_servers = self.state.lock().stopped_in_scan.clone();
            let empty = stopped_servers.difference(&check.needed_servers).copied();
            let empty: Vec<_> =
                empty.filter(|server| roster.get_live_server(server).is_some()).collect();
            self.state.lock().baseline = match check.next_file_ids.len() {
                ..=MAX_BASELINE_FILES => {
                    Baseline { stopped_servers, file_ids: check.next_file_ids }
                }
                _ => Baseline::default(),
            };
            if !empty.is_empty() {
                self.mark_empty_servers(listed_servers, empty).await;
            }
        }
        ListingGap { is_possible, is_unexplained }
    }

    /// Sends `request` to all `servers`. The witnesses of a stopped server change with the roster.
    async fn call_servers(
        &self,
        servers: &BTreeSet<ServerId>,
        request: Request,
    ) -> Vec<Option<Reply>> {
        let call_server = |server: &ServerId| {
            self.call_server(*server, Lane::Interactive, request.clone(), PROBE_TIMEOUT)
        };
        join_all(servers.iter().map(call_server)).await
    }

    /// Marks `servers` at `witnesses`. Returns the marked servers that an honest witness confirms, and
    /// that none has heard from since.
    async fn mark_empty_servers(
        &self,
        witnesses: &BTreeSet<ServerId>,
        servers: Vec<ServerId>,
    ) -> BTreeSet<ServerId> {
        let (roster, mut answers) = (self.pool.get_roster(), BTreeMap::<_, Vec<bool>>::new());
        for reply in self.call_servers(witnesses, Request::MarkEmptyServers(servers)).await {
            let Some(Reply::EmptyServers(marks)) = reply else { continue };
            let marks = marks.into_iter().filter(|(server, _)| roster.get_server(server).is_some());
            for (server, is_unchanged) in BTreeMap::from_iter(marks) {
                answers.entry(server).or_default().push(is_unchanged);
            }
        }
        answers.retain(|_, it| it.len() > MAX_COLLUDING_SERVERS && !it.contains(&false));
        answers.into_keys().collect()
    }

    /// Returns whether `unlisted` could be a read quorum of a file.
    async fn may_hold_file(
        &self,
        unlisted: &[&ServerEntry],
        listed_servers: &BTreeSet<ServerId>,
    ) -> bool {
        // A file has shares outside any two racks.
        if count_rack_sizes(unlisted.iter().map(|entry| entry.rack.as_str())).len() <= 2 {
            return false;
        }
        if unlisted.len() >= MIN_UNREPORTED_READ_QUORUM.into() {
            return true;
        }
        let request = Request::GetReadQuorums(unlisted.iter().map(|entry| entry.id).collect());
        let (mut quorums, mut silent_count) = (vec![WitnessedQuorum::Unknown; unlisted.len()], 0);
        for reply in self.call_servers(listed_servers, request).await {
            match reply {
                Some(Reply::ReadQuorums(witnessed)) => (quorums.iter_mut().zip(witnessed))
                    .for_each(|(lowest, quorum)| *lowest = quorum.min(*lowest)),
                _ => silent_count += 1,
            }
        }
        let absent_count = unlisted.len() + silent_count;
        WitnessedQuorum::may_form_read_quorum(&quorums)
            || WitnessedQuorum::is_report_spread(
                absent_count,
                unlisted.len() + listed_servers.len(),
            )
    }
}
