//! Reports the state of each share of a file.

use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use truckee_format::{SegmentRange, ShareIndex, Version, View};
use truckee_protocol::{
    FileRequest, MembershipState, Omissions, Refusal, Reply, Request, RetentionReport, ShareSet,
    get_max_range_segments,
};
use truckee_quorum::{Event, Failure, RangeCollector, Round, TreeSource, TreeWalk, group_leaves};
use truckee_transport::{CallError, Direction, Lane, repeat_if_paused};

use crate::versions::Listing;
use crate::{Error, File, PinnedReader, Result, ShareLocation};

/// How long a share that is absent, or cannot catch up, is asked again.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// How long a share on a live connection may take to answer, catch up or join, unless the client's
/// timeout is longer.
const LIVE_SHARE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a check goes on while the server of a lagging share copies records. That server may lie.
const MAX_CATCH_UP_WAIT: Duration = Duration::from_secs(600);
const INSPECTION_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The ranges that a verification reads from all shares at once.
const VERIFY_WINDOW: usize = 8;

/// What a check found for one share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShareState {
    /// It votes and has the checked version or a newer one.
    Current,
    /// Its data is at an older version.
    Stale(Version),
    /// It is current, but has yet to fetch this retained version.
    LacksRetained(Version),
    /// It has been moved here and does not vote yet.
    Joining,
    /// Its server answers, but has no intact share of the file.
    Missing,
    /// It returned blocks or hashes that do not match the signed root, or reports unhealed damage.
    Corrupt,
    /// Its server gave no usable answer, for this reason.
    Unreachable(String),
}

/// One share's location and state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShareHealth {
    /// Where the share is.
    pub location: ShareLocation,
    /// What the check found.
    pub state: ShareState,
}

/// The result of [`File::check`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckReport {
    /// The version that was checked.
    pub version: Version,
    /// Its size in bytes.
    pub size: u64,
    /// The retained versions that were checked with it, oldest first.
    pub retained_versions: Vec<Version>,
    /// Whether [`File::verify`] skipped their blocks, because this client may not read history.
    pub skips_retained_blocks: bool,
    /// All N shares, by index.
    pub shares: Vec<ShareHealth>,
}

impl CheckReport {
    /// Returns whether all N shares are current and sound.
    pub fn is_healthy(&self) -> bool {
        self.shares.iter().all(|share| share.state == ShareState::Current)
    }
}

fn classify_failure(failure: &Failure) -> ShareState {
    match failure {
        Failure::Refused(Refusal::NoSuchShare) => ShareState::Missing,
        Failure::Refused(Refusal::Damaged) | Failure::InvalidReply => ShareState::Corrupt,
        failure => ShareState::Unreachable(failure.to_string()),
    }
}

fn is_lagging(state: &ShareState) -> bool {
    matches!(state, ShareState::Stale(_) | ShareState::LacksRetained(_) | ShareState::Joining)
}

/// Returns the state of a voting share whose `applied_version` is at least that of `listing`.
fn classify_retention(
    listing: &Listing,
    applied_version: Version,
    report: &RetentionReport,
) -> ShareState {
    let is_lacking = |version: &Version| match applied_version == listing.latest_root.version {
        true => {
            !report.stored_versions.contains(version) && !report.expired_versions.contains(version)
        }
        // A later list may have dropped it.
        false => report.missing_versions.contains(version),
    };
    let mut versions = listing.entries.iter().map(|entry| entry.version);
    versions.find(is_lacking).map_or(ShareState::Current, ShareState::LacksRetained)
}

/// A corrupt share is read to the end, so that it is told of all its damage.
fn select_answering_shares(states: &[ShareState], is_retained: bool) -> ShareSet {
    let is_answering = |state: &ShareState| {
        matches!(state, ShareState::Current | ShareState::Corrupt)
            || matches!(state, ShareState::LacksRetained(_) if !is_retained)
    };
    (0..)
        .zip(states)
        .filter(|(_, state)| is_answering(state))
        .map(|(index, _)| ShareIndex(index))
        .collect()
}

impl File {
    /// Asks every share for its state. It needs only a verify capability.
    ///
    /// A write is acknowledged before all shares have it. So this waits for a silent server up to the
    /// client's timeout, and for a share that is slow or catching up for at least 30 s, and up to 10
    /// minutes while its server keeps copying.
    pub async fn check(&self) -> Result<CheckReport> {
        let listing = self.fetch_listing().await?;
        let states = repeat_if_paused(|| self.inspect_shares(&listing)).await?;
        Ok(self.build_report(&listing, states))
    }

    /// Like [`File::check`], and also reads every block of every share and verifies it. That includes
    /// the retained versions, if this client may read them.
    ///
    /// `report_progress` receives the offset reached and the file's size. A share that is found
    /// corrupt is asked to repair itself.
    pub async fn verify(&self, mut report_progress: impl FnMut(u64, u64)) -> Result<CheckReport> {
        let reader = self.pin_latest().await?;
        let latest_root = reader.get_root().clone();
        let mut listing = Listing { latest_root, entries: Vec::new() };
        if !listing.latest_root.retained_digest.is_hole() {
            listing.entries = self.fetch_listing().await?.entries;
            listing.entries.retain(|entry| entry.version < listing.latest_root.version);
        }
        let mut states = repeat_if_paused(|| self.inspect_shares(&listing)).await?;
        self.verify_tree(&reader, &mut states, &mut report_progress).await?;
        drop(reader);
        for entry in listing.entries.iter().rev() {
            let mut new_states = states.clone();
            let verify_version = async {
                let reader = self.open_version(entry.version).await?;
                let result = self.verify_tree(&reader, &mut new_states, &mut report_progress).await;
                if result.is_err() || new_states != states {
                    // The version may have ended during its verification.
                    self.open_version(entry.version).await?;
                }
                result
            };
            match Box::pin(verify_version).await {
                Ok(()) => states = new_states,
                Err(Error::VersionNotRetained { .. }) => {}
                Err(Error::HistoryForbidden) => {
                    let report = self.build_report(&listing, states);
                    return Ok(CheckReport { skips_retained_blocks: true, ..report });
                }
                // The states already report why the version is unreadable.
                Err(_) if select_answering_shares(&states, true).is_empty() => break,
                Err(error) => return Err(error),
            }
        }
        Ok(self.build_report(&listing, states))
    }

    /// Verifies all blocks of the version of `reader`, and records each share's problem in `states`.
    async fn verify_tree(
        &self,
        reader: &PinnedReader,
        states: &mut [ShareState],
        report_progress: &mut impl FnMut(u64, u64),
    ) -> Result<()> {
        let (root, encoding) = (reader.get_root(), self.get_encoding());
        let source = reader.view.build_source(Lane::Bulk);
        let is_retained = matches!(source.view, View::Retained(_));
        let mut walk = TreeWalk::from_root(&self.shared.remote, &source);
        loop {
            let batch = walk
                .fetch_next_batch(|subtrees| subtrees.retain(|subtree| !subtree.hash.is_hole()))
                .await?;
            if batch.is_empty() {
                return Ok(());
            }
            let shares = Mutex::new(select_answering_shares(states, is_retained));
            let runs = group_leaves(&batch, get_max_range_segments(&encoding))
                .into_iter()
                .filter(|group| group.1.is_none());
            let ranges: Vec<_> = runs.map(|(range, _)| range).collect();
            let mut results = stream::iter(ranges)
                .map(|range| {
                    let (reader, source, shares) = (&reader, &source, *shares.lock());
                    repeat_if_paused(move || self.verify_range(reader, source, shares, range))
                })
                .buffered(VERIFY_WINDOW);
            while let Some((range, problems)) = results.next().await {
                problems.into_iter().for_each(|(index, state)| states[index.as_usize()] = state);
                let answering_shares = select_answering_shares(states, is_retained);
                if answering_shares.is_empty() {
                    return Ok(());
                }
                *shares.lock() = answering_shares;
                report_progress(
                    root.size.min(range.end * encoding.segment_bytes() as u64),
                    root.size,
                );
            }
        }
    }

    fn build_report(&self, listing: &Listing, states: Vec<ShareState>) -> CheckReport {
        let shares = self
            .list_shares()
            .into_iter()
            .zip(states)
            .map(|(location, state)| ShareHealth { location, state });
        CheckReport {
            version: listing.latest_root.version,
            size: listing.latest_root.size,
            retained_versions: listing.entries.iter().map(|entry| entry.version).collect(),
            skips_retained_blocks: false,
            shares: shares.collect(),
        }
    }

    /// Returns the bytes that each share's server has copied from its peers, if it answers.
    async fn fetch_rebuilt_bytes(&self) -> Vec<Option<u64>> {
        let (pool, placement) = (self.shared.remote.get_pool(), self.shared.remote.get_placement());
        let probe_server = async |server| {
            // A root that waits for log space blocks the interactive lane.
            let response = pool.send(server, Lane::Bulk, Request::GetRebuiltBytes, None);
            match timeout(GRACE_PERIOD, response).await {
                Ok(Ok(Ok(Reply::RebuiltBytes(byte_count)))) => Some(byte_count),
                _ => None,
            }
        };
        join_all(placement.members.iter().map(|member| member.server).map(probe_server)).await
    }

    /// Repeats [`Self::run_inspection`] while a share that lags at its end makes progress.
    async fn inspect_shares(&self, listing: &Listing) -> Result<Vec<ShareState>> {
        let max_deadline = Instant::now() + MAX_CATCH_UP_WAIT;
        loop {
            let mut earlier_counts = Vec::new();
            let sample_counts = async {
                sleep(LIVE_SHARE_TIMEOUT / 2).await;
                earlier_counts = self.fetch_rebuilt_bytes().await;
                std::future::pending().await
            };
            let states = tokio::select! {
                biased;
                states = self.run_inspection(listing) => states?,
                states = sample_counts => states,
            };
            if earlier_counts.is_empty()
                || !states.iter().any(is_lagging)
                || Instant::now() >= max_deadline
            {
                return Ok(states);
            }
            let counts = earlier_counts.into_iter().zip(self.fetch_rebuilt_bytes().await);
            let mut shares = states.iter().zip(counts);
            if !shares.any(|(state, (earlier, later))| is_lagging(state) && later > earlier) {
                return Ok(states);
            }
        }
    }

    async fn run_inspection(&self, listing: &Listing) -> Result<Vec<ShareState>> {
        let remote = &self.shared.remote;
        remote.publish_root();
        'placement: loop {
            let (start_time, timeout) = (Instant::now(), self.shared.timeout);
            let live_deadline = start_time + LIVE_SHARE_TIMEOUT.max(timeout);
            let mut round = Round::new(remote, Lane::Interactive, live_deadline);
            let placement = round.get_placement();
            let mut states = vec![classify_failure(&Failure::Silent); placement.members.len()];
            let mut deadlines = vec![live_deadline; states.len()];
            round.send_to_shares(placement.get_all_shares(), &FileRequest::Inspect);
            loop {
                let event = round.receive_event(None).await;
                let deadline = match &event {
                    Event::Reply(_, Reply::Share(report))
                        if !report.acceptor.is_catch_up_blocked =>
                    {
                        live_deadline
                    }
                    Event::Failed(_, Failure::Refused(Refusal::Overloaded(_))) => live_deadline,
                    Event::Failed(_, Failure::Call(CallError::TimedOut)) => start_time + timeout,
                    _ => start_time + GRACE_PERIOD,
                };
                let (index, state) = match event {
                    Event::Reply(_, Reply::Share(report))
                        if remote.adopt_placement(&report.placement) =>
                    {
                        continue 'placement;
                    }
                    Event::Reply(index, Reply::Share(report)) => {
                        let is_intact =
                            report.get_intact_version() == report.acceptor.applied_version;
                        // This compares the root with those of the other shares.
                        report
                            .acceptor
                            .latest_root
                            .inspect(|root| _ = remote.authenticate_root(root));
                        let applied_version = report.acceptor.applied_version;
                        let state = if report.incarnation != placement.get_member(index).incarnation
                        {
                            ShareState::Missing
                        } else if report.membership_state != MembershipState::Voting
                            || report.placement.epoch != placement.epoch
                        {
                            ShareState::Joining
                        } else if applied_version < listing.latest_root.version {
                            ShareState::Stale(applied_version)
                        } else if !is_intact {
                            ShareState::Corrupt
                        } else {
                            classify_retention(listing, applied_version, &report.retention)
                        };
                        if is_lagging(&state) {
                            if let Some(root) = remote.get_highest_root() {
                                let request = FileRequest::Commit { epoch: placement.epoch, root };
                                remote.notify_shares(
                                    &placement,
                                    ShareSet::from_iter([index]),
                                    &request,
                                );
                            }
                            round.schedule_request(
                                index,
                                FileRequest::Inspect,
                                INSPECTION_RETRY_DELAY,
                            );
                        }
                        (index, state)
                    }
                    Event::Reply(index, _) => (index, ShareState::Corrupt),
                    // The request that creates the share may still wait for its turn.
                    Event::Failed(index, Failure::Refused(Refusal::NoSuchShare)) => {
                        round.schedule_request(index, FileRequest::Inspect, INSPECTION_RETRY_DELAY);
                        (index, ShareState::Missing)
                    }
                    Event::Failed(index, failure) => (index, classify_failure(&failure)),
                    Event::Moved => continue 'placement,
                    Event::Timer | Event::Ended => {
                        return Ok(remote.check_fork().map(|()| states)?);
                    }
                };
                (states[index.as_usize()], deadlines[index.as_usize()]) = (state, deadline);
                let outstanding_shares = round.get_outstanding_shares().iter();
                let last_deadline = outstanding_shares.map(|it| deadlines[it.as_usize()]).max();
                round.set_deadline(last_deadline.unwrap_or(start_time));
            }
        }
    }

    /// Reads `range` from each of `shares`, and returns those that did not prove all of it.
    async fn verify_range(
        &self,
        reader: &PinnedReader,
        source: &TreeSource,
        shares: ShareSet,
        range: SegmentRange,
    ) -> (SegmentRange, Vec<(ShareIndex, ShareState)>) {
        let remote = &self.shared.remote;
        let range_bytes = range.count_segments() * self.get_encoding().record_bytes() as u64;
        let byte_count = range_bytes * shares.count_shares() as u64;
        let permit = remote.get_pool().acquire_permit(Direction::Download, byte_count).await;
        let placement = remote.get_placement();
        let (retry_deadline, grace_deadline) = (self.get_deadline(), Instant::now() + GRACE_PERIOD);
        let live_deadline = retry_deadline.max(Instant::now() + LIVE_SHARE_TIMEOUT);
        let mut round =
            Round::new(remote, Lane::Bulk, live_deadline).with_single_attempt(&placement);
        if let Some(key) = &source.writer_key {
            round = round.with_writer_key(key);
        }
        let scrub_request = match source.view {
            View::Retained(version) => FileRequest::ScrubRetained(version, range),
            _ => FileRequest::Scrub(range),
        };
        let request = FileRequest::ReadRange {
            view: source.view,
            root: source.root.clone(),
            range,
            omissions: Omissions { skips_server_cache: true, ..Omissions::default() },
        };
        round.send_to_shares(shares, &request);
        let (mut problems, mut silent_shares) = (Vec::new(), ShareSet::default());
        loop {
            if round.get_outstanding_shares().difference(silent_shares).is_empty() {
                round.shorten_deadline(retry_deadline);
            }
            match round.receive_event(None).await {
                Event::Reply(index, reply) => {
                    let mut collector =
                        RangeCollector::new(placement.encoding, range, reader.get_root().tree_root);
                    if let Reply::Range(data) = reply {
                        collector.add_answer(index, data);
                    }
                    if !collector.get_complete_shares().contains(index) {
                        remote.notify_shares(
                            &placement,
                            ShareSet::from_iter([index]),
                            &scrub_request,
                        );
                        problems.push((index, ShareState::Corrupt));
                    }
                }
                Event::Failed(
                    index,
                    Failure::Call(error @ (CallError::TimedOut | CallError::ConnectionLost)),
                ) if Instant::now() < retry_deadline => {
                    if error == CallError::TimedOut {
                        silent_shares.insert(index);
                    }
                    round.schedule_request(index, request.clone(), INSPECTION_RETRY_DELAY)
                }
                // A server ends a handshake during which this process was paused.
                Event::Failed(index, Failure::Call(CallError::Unreachable(_)))
                    if Instant::now() < grace_deadline =>
                {
                    round.schedule_request(index, request.clone(), INSPECTION_RETRY_DELAY)
                }
                Event::Failed(index, Failure::Refused(Refusal::Overloaded(_)))
                    if Instant::now() + INSPECTION_RETRY_DELAY < live_deadline =>
                {
                    round.schedule_request(index, request.clone(), INSPECTION_RETRY_DELAY)
                }
                Event::Failed(index, failure) => problems.push((index, classify_failure(&failure))),
                Event::Moved | Event::Timer | Event::Ended => break,
            }
        }
        permit.record_completion();
        problems.extend(
            round
                .get_outstanding_shares()
                .iter()
                .map(|index| (index, classify_failure(&Failure::Silent))),
        );
        (range, problems)
    }
}
