//! Streams records to the staging of every share that keeps up.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{
    Blob, EncodedSegments, RecordRun, ShareIndex, SigningKey, StagingId, WriteKey,
};
use truckee_protocol::{FileRequest, Refusal, Request, ShareSet, SignedPlacement, StagingStep};
use truckee_quorum::{Event, Failure, RemoteFile, Round};
use truckee_transport::{CallError, Lane};

use crate::{Error, Result};

/// The most record bytes in flight to one share.
const WINDOW_BYTES: usize = 4 << 20;
const MAX_WINDOW_REQUESTS: usize = 256;
/// How long a server may take to sync a staging.
const SEAL_TIMEOUT: Duration = Duration::from_secs(60);
/// What each separate run of segments adds to that sync: a seek of a hard disk.
const SEAL_TIME_PER_RUN: Duration = Duration::from_millis(15);
/// The time that each slow share may add to an upload, plus as much as the upload has taken otherwise.
/// A share that is dropped must rebuild the whole write from k others, so it is worth a wait.
const BASE_STRAGGLER_ALLOWANCE: Duration = Duration::from_secs(1);
/// The longest wait for a slow share in one step.
const MAX_STRAGGLER_WAIT: Duration = Duration::from_secs(3);

/// How long a failed upload may take to learn whether the file was deleted meanwhile.
const DELETION_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before a step is sent again on a new connection.
const RESEND_DELAY: Duration = Duration::from_millis(10);

/// A staging on a file's servers. Dropping it frees whatever no proposal uses.
pub(crate) struct StagedBlocks {
    remote: RemoteFile,
    placement: Arc<SignedPlacement>,
    key: Arc<SigningKey>,
    pub(super) staging_id: StagingId,
}

impl fmt::Debug for StagedBlocks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.staging_id.fmt(formatter)
    }
}

impl StagedBlocks {
    fn build_request(&self, step: StagingStep) -> FileRequest {
        FileRequest::Stage { staging_id: self.staging_id, step }
    }
}

impl Drop for StagedBlocks {
    fn drop(&mut self) {
        // The lane of proposals, so that a slow share sees the proposal first.
        for member in &self.placement.members {
            let request =
                Request::File(self.placement.file_id, self.build_request(StagingStep::Discard));
            drop(self.remote.get_pool().send(
                member.server,
                Lane::Interactive,
                request,
                Some(&self.key),
            ));
        }
    }
}

/// One step that is on its way to every live share.
struct PendingStep {
    round: Round,
    /// The request for each share index.
    requests: Vec<FileRequest>,
    /// The size for one share.
    byte_count: usize,
}

/// The shares that count toward the W that each step needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StagingQuorum {
    /// Those that have taken the step.
    Stored,
    /// Also those without space, which can vote for an unfinished proposal with its hashes alone.
    IncludingFullDisks,
}

pub(crate) struct Stager {
    quorum: StagingQuorum,
    staged: StagedBlocks,
    timeout: Duration,
    /// The shares that have taken every step so far.
    live_shares: ShareSet,
    window: VecDeque<PendingStep>,
    dropped_shares: Vec<(ShareIndex, Failure)>,
    start_time: Instant,
    /// The time spent waiting for shares after a write quorum had answered.
    straggler_time: Duration,
    /// The part of it for which each share was late. One slow share must not use up another's wait.
    late_times: Vec<Duration>,
    max_straggler_wait: Duration,
    /// The segment after the last one sent, and the gaps before it.
    next_segment: u64,
    gap_count: u32,
}

impl Stager {
    pub(crate) async fn begin(
        remote: &RemoteFile,
        key: &WriteKey,
        timeout: Duration,
    ) -> Result<Self> {
        Self::begin_with_quorum(remote, key, timeout, StagingQuorum::Stored).await
    }

    pub(super) async fn begin_with_quorum(
        remote: &RemoteFile,
        key: &WriteKey,
        timeout: Duration,
        quorum: StagingQuorum,
    ) -> Result<Self> {
        let deadline = Instant::now() + timeout;
        loop {
            // A vote finds the current placement, and waits out servers that are restarting.
            remote.refresh_highest_root(deadline).await?;
            if remote.get_highest_root().is_some_and(|root| root.deleted)
                && remote.read_latest(None, deadline).await?.root.is_some_and(|root| root.deleted)
            {
                return Err(Error::Deleted);
            }
            let placement = remote.get_placement();
            let (key, staging_id) =
                (key.get_signing_key().clone(), StagingId(remote.get_entropy().generate_u128()));
            let mut stager = Self {
                quorum,
                live_shares: placement.get_all_shares(),
                staged: StagedBlocks { remote: remote.clone(), placement, key, staging_id },
                timeout: deadline.saturating_duration_since(Instant::now()),
                window: VecDeque::new(),
                dropped_shares: Vec::new(),
                start_time: Instant::now(),
                straggler_time: Duration::ZERO,
                late_times: vec![Duration::ZERO; remote.get_encoding().total_shares()],
                max_straggler_wait: MAX_STRAGGLER_WAIT,
                next_segment: 0,
                gap_count: 0,
            };
            stager.send_step(0, |_| StagingStep::Begin);
            let retry_time = Instant::now() + BASE_STRAGGLER_ALLOWANCE / 4;
            match stager.wait_for_oldest_step().await {
                Err(Error::Unavailable(cause))
                    if cause.may_be_transient()
                        && retry_time + BASE_STRAGGLER_ALLOWANCE < deadline =>
                {
                    tokio::time::sleep_until(retry_time).await;
                }
                result => return result.map(|()| Self { timeout, ..stager }),
            }
        }
    }

    /// Sends segments that follow all earlier ones and fit one request.
    pub(crate) async fn append_segments(
        &mut self,
        first_segment: u64,
        encoded: &EncodedSegments,
    ) -> Result<()> {
        self.gap_count += u32::from(first_segment > self.next_segment);
        let record_bytes = self.staged.placement.encoding.record_bytes();
        self.next_segment = first_segment + (encoded.shares[0].len() / record_bytes) as u64;
        self.send_step(encoded.shares[0].len(), |index| {
            StagingStep::Append(RecordRun {
                first_segment,
                records: Blob(encoded.shares[index.as_usize()].clone()),
            })
        });
        while self.window.len() > MAX_WINDOW_REQUESTS
            || self.window.iter().map(|step| step.byte_count).sum::<usize>() > WINDOW_BYTES
        {
            self.wait_for_oldest_step().await?;
        }
        Ok(())
    }

    /// Restarts the staging's idle timeout.
    pub(crate) async fn renew_staging(&mut self) -> Result<()> {
        self.send_step(0, |_| {
            StagingStep::Append(RecordRun { first_segment: 0, records: Blob::default() })
        });
        self.wait_for_all_steps().await
    }

    /// Waits until a write quorum has all records durably.
    pub(crate) async fn seal_staging(mut self) -> Result<StagedBlocks> {
        self.wait_for_all_steps().await?;
        let sync_time = self.start_time.elapsed() + self.gap_count * SEAL_TIME_PER_RUN;
        self.timeout = self.timeout.max(SEAL_TIMEOUT.min(sync_time));
        // A share that has every record is worth the whole allowance, however slow its sync.
        self.max_straggler_wait = self.timeout;
        self.send_step(0, |_| StagingStep::Seal);
        self.wait_for_all_steps().await?;
        Ok(self.staged)
    }

    fn send_step(&mut self, byte_count: usize, build_step: impl Fn(ShareIndex) -> StagingStep) {
        let round = Round::new(&self.staged.remote, Lane::Bulk, Instant::now() + self.timeout);
        let mut round =
            round.with_writer_key(&self.staged.key).with_single_attempt(&self.staged.placement);
        let indexes = self.staged.placement.encoding.list_share_indexes();
        let requests: Vec<_> =
            indexes.map(|index| self.staged.build_request(build_step(index))).collect();
        for index in self.live_shares.iter() {
            round.send_request(index, requests[index.as_usize()].clone());
        }
        self.window.push_back(PendingStep { round, requests, byte_count });
    }

    fn has_quorum(&self, done: ShareSet) -> bool {
        let full_shares = self.dropped_shares.iter().filter(|(_, failure)| {
            self.quorum == StagingQuorum::IncludingFullDisks
                && matches!(failure, Failure::Refused(Refusal::DiskFull))
        });
        let shares = done.union(full_shares.map(|(index, _)| *index).collect());
        self.staged.placement.quorums.is_write_quorum(shares)
    }

    async fn wait_for_all_steps(&mut self) -> Result<()> {
        while !self.window.is_empty() {
            self.wait_for_oldest_step().await?;
        }
        Ok(())
    }

    async fn wait_for_oldest_step(&mut self) -> Result<()> {
        let PendingStep { mut round, requests, .. } =
            self.window.pop_front().expect("a step is in flight");
        let quorums = self.staged.placement.quorums;
        round.set_deadline(Instant::now() + self.timeout);
        let (mut done, mut quorum_time) = (ShareSet::default(), None::<Instant>);
        while !self.live_shares.difference(done).is_empty() {
            match round.receive_event(None).await {
                Event::Reply(index, _) if self.live_shares.contains(index) => {
                    done.insert(index);
                    self.late_times[index.as_usize()] +=
                        quorum_time.map_or(Duration::ZERO, |time| time.elapsed());
                }
                // A staging outlives a connection, and takes its appends twice and in any order.
                Event::Failed(index, Failure::Call(CallError::ConnectionLost))
                    if self.live_shares.contains(index) =>
                {
                    round.schedule_request(index, requests[index.as_usize()].clone(), RESEND_DELAY);
                }
                Event::Failed(index, failure) if self.live_shares.contains(index) => {
                    self.live_shares.remove(index);
                    self.dropped_shares.push((index, failure));
                }
                Event::Ended => break,
                _ => {}
            }
            if self.has_quorum(done) {
                let quorum_time = *quorum_time.get_or_insert_with(Instant::now);
                let late_times = self
                    .live_shares
                    .difference(done)
                    .iter()
                    .map(|index| self.late_times[index.as_usize()]);
                let allowance = (BASE_STRAGGLER_ALLOWANCE + (quorum_time - self.start_time))
                    .saturating_sub(self.straggler_time + late_times.min().unwrap_or_default());
                round.set_deadline(quorum_time + allowance.min(self.max_straggler_wait));
            }
        }
        self.straggler_time += quorum_time.map_or(Duration::ZERO, |time| time.elapsed());
        self.dropped_shares
            .extend(self.live_shares.difference(done).iter().map(|index| (index, Failure::Silent)));
        self.live_shares = done;
        if self.has_quorum(done) {
            return Ok(());
        }
        for (index, failure) in self.dropped_shares.drain(..) {
            round.record_failure(index, failure);
        }
        let cause = round.build_error("uploading the blocks", quorums.write.into(), done);
        // A share that has applied a deletion refuses stagings as if it were gone.
        let may_be_deleted = cause
            .failures
            .iter()
            .any(|(_, failure)| matches!(failure, Failure::Refused(Refusal::NoSuchShare)));
        if may_be_deleted
            && let Ok(latest) = Box::pin(
                self.staged.remote.read_latest(None, Instant::now() + DELETION_CHECK_TIMEOUT),
            )
            .await
            && latest.root.is_some_and(|root| root.deleted)
        {
            return Err(Error::Deleted);
        }
        Err(match cause.count_full_disks() {
            0 => cause.into(),
            full_count => Error::DiskFull { full_count },
        })
    }
}
