//! Takes one batch of edits through planning, coding and the decision of its version.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::oneshot;
use tokio::time::Instant;
use truckee_format::{MAX_CHANGE_COUNT, SegmentRange, SignedRoot, compute_changes};
use truckee_protocol::{ClientId, MAX_INLINE_BYTES, get_max_range_segments, get_root_version};
use truckee_quorum::{TreeSource, Unavailable};
use truckee_transport::Lane;

use super::Lineage;
use super::plan::{Layout, Plan};
use super::proposer::{Candidate, Proposer, Session, find_root};
use super::takeover::LeasePolicy;
use super::upload::Upload;
use crate::read::decode_range;
use crate::{Edit, Error, PendingWrite, Result};

/// The old segments that are read at once for edits that replace only a part of them.
const MAX_CONCURRENT_READS: usize = 128;

/// An edit's version has a root, which may not be on a write quorum yet.
pub(super) struct Decision {
    pub(super) root: Arc<SignedRoot>,
    pub(super) size: u64,
}

pub(super) struct QueuedEdit {
    pub(super) edit: Edit,
    pub(super) lineage: Option<Lineage>,
    pub(super) sender: oneshot::Sender<Result<Decision>>,
    pub(super) arrival_time: Instant,
}

impl QueuedEdit {
    pub(super) fn send_error(self, error: Error) {
        // The caller may have stopped waiting.
        let _ = self.sender.send(Err(error));
    }
}

#[derive(Default)]
pub(super) struct BatchResult {
    /// A root that this writer has signed and not yet sent.
    pub(super) uncommitted_root: Option<Arc<SignedRoot>>,
    /// Edits that have no outcome yet and go back to the head of the queue.
    pub(super) unfinished_edits: Vec<QueuedEdit>,
    /// Whether those edits have too many changes for one proposal.
    pub(super) is_too_large: bool,
    /// Why the batch failed, if too few servers answered.
    pub(super) outage: Option<Unavailable>,
}

pub(super) struct Batch<'a> {
    proposer: &'a mut Proposer,
    edits: Vec<QueuedEdit>,
    result: BatchResult,
    /// Whether the session's head was learned after the batch began.
    ///
    /// Losing on an older head only shows that the writer was out of date, so it is no conflict.
    is_head_fresh: bool,
}

impl<'a> Batch<'a> {
    pub(super) fn new(
        proposer: &'a mut Proposer,
        edits: Vec<QueuedEdit>,
        uncommitted_root: Option<Arc<SignedRoot>>,
    ) -> Self {
        Self {
            proposer,
            edits,
            result: BatchResult { uncommitted_root, ..BatchResult::default() },
            is_head_fresh: false,
        }
    }

    pub(super) async fn run(mut self) -> BatchResult {
        self.proposer.contention = Default::default();
        while !self.edits.is_empty() {
            if let Err(error) = self.attempt_version().await {
                if let Error::Unavailable(cause) | Error::Indeterminate { cause, .. } = &error {
                    self.result.outage = Some(cause.clone());
                }
                self.edits.drain(..).for_each(|queued| queued.send_error(error.clone()));
            }
        }
        self.result
    }

    /// Sends the previous root by itself, because this batch's proposal will not leave at once.
    fn commit_previous_root(&mut self) {
        if let Some(root) = self.result.uncommitted_root.take() {
            let (remote, deadline) =
                (self.proposer.remote.clone(), Instant::now() + self.proposer.timeout);
            tokio::spawn(async move { remote.commit_root(&root, None, deadline).await });
        }
    }

    async fn get_session(&mut self) -> Result<Session> {
        let remote = &self.proposer.remote;
        let (placement, ignores_leases) =
            (remote.get_placement(), self.edits[0].edit.is_lease_exempt());
        // A writer that knows that it lacks a quorum asks for promises, which commit it to nothing.
        let session = self.proposer.session.take().filter(|session| {
            get_root_version(session.head.as_ref()) >= remote.get_highest_version()
                && self.proposer.highest_counter == session.ballot.counter
                && (ignores_leases
                    || ClientId::from_ballot(&session.ballot)
                        == self.proposer.identity.get_client_id())
                && (self.is_head_fresh
                    || placement.quorums.is_write_quorum(remote.get_reachable_shares(&placement)))
        });
        if let Some(session) = session {
            return Ok(session);
        }
        self.commit_previous_root();
        self.is_head_fresh = true;
        let mut deadline = Instant::now() + self.proposer.timeout;
        let policy = if ignores_leases { LeasePolicy::Override } else { LeasePolicy::Respect };
        Box::pin(self.proposer.take_over(None, &policy, &mut deadline)).await
    }

    /// Reports `error`, which `root` proves, once no later reader can see an older version.
    async fn refuse_after_confirming(
        &mut self,
        root: Option<&Arc<SignedRoot>>,
        error: Error,
    ) -> Result<()> {
        self.commit_previous_root();
        if let Some(root) = root {
            Box::pin(self.proposer.remote.wait_until_confirmed(
                root,
                None,
                Instant::now() + self.proposer.timeout,
            ))
            .await?;
        }
        Err(error)
    }

    /// Tries to make the edits the next version. The edits that remain afterwards try again.
    async fn attempt_version(&mut self) -> Result<()> {
        let session = self.get_session().await?;
        // The ballot has signed nothing for the next version yet, so a failure here keeps it.
        self.proposer.session = Some(session.clone());
        let head = session.head.as_ref();
        let current = get_root_version(head);
        if head.is_some_and(|root| root.deleted) {
            return self.refuse_after_confirming(head, Error::Deleted).await;
        }
        let (first, lineage) = (&self.edits[0], self.edits[0].lineage.clone());
        if let Some(lineage) = &lineage
            && let Some(version) = lineage.find_unchecked_version(current)
        {
            let root = Box::pin(find_root(&self.proposer.remote, version, self.proposer.timeout));
            lineage.follow_head(Some(&root.await?));
        }
        let bases =
            [first.edit.base_version, lineage.as_ref().map(|lineage| lineage.follow_head(head))];
        if let Some(base) = bases.into_iter().flatten().find(|base| *base != current) {
            if base > current && !self.is_head_fresh {
                self.proposer.session = None;
                return Ok(());
            }
            return self.refuse_after_confirming(head, Error::Conflict { base, current }).await;
        }

        let Some((plan, sizes, metadata)) = self.plan_edits(head) else {
            self.proposer.session = None;
            return Ok(());
        };
        let candidate = match self.build_candidate(&session, &plan, metadata).await {
            Ok(Some(candidate)) => candidate,
            Ok(None) => return Ok(()),
            // The head was replaced while its old bytes were being read.
            Err(Error::Unavailable(_)) if self.proposer.remote.get_highest_version() > current => {
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        self.proposer.session = None;
        if let Err(error) = self.proposer.check_admission(&session, &candidate) {
            return if self.is_head_fresh { Err(error) } else { Ok(()) };
        }

        let pending = PendingWrite::new(
            candidate.body.file_id,
            candidate.body.version,
            candidate.body.write_id,
        );
        self.result.uncommitted_root = None;
        let decision = self.proposer.decide_version(session, &candidate, lineage.as_ref()).await;
        let root = decision.map_err(|cause| Error::Indeterminate { pending, cause })?;
        if let Some(lineage) = &lineage {
            lineage.follow_head(Some(&root));
        }
        self.result.uncommitted_root = Some(root.clone());
        if root.write_id == pending.write_id {
            for (queued, size) in self.edits.drain(..).zip(sizes) {
                let _ = queued.sender.send(Ok(Decision { root: root.clone(), size }));
            }
            return Ok(());
        }
        Box::pin(self.handle_loss(&root, &candidate, pending)).await
    }

    /// Fails the edits that may not be applied again, now that `root` has taken their version.
    async fn handle_loss(
        &mut self,
        root: &Arc<SignedRoot>,
        candidate: &Candidate,
        pending: PendingWrite,
    ) -> Result<()> {
        self.result.uncommitted_root = None;
        let mut deadline = Instant::now() + self.proposer.timeout;
        self.proposer
            .remote
            .commit_root(root, None, deadline)
            .await
            .map_err(|cause| Error::Indeterminate { pending, cause })?;
        if let Some(session) = &self.proposer.session {
            self.proposer.check_admission(session, candidate)?;
        }
        let conflict = Error::Conflict {
            base: truckee_format::Version(root.version.0 - 1),
            current: root.version,
        };
        let was_head_fresh =
            std::mem::replace(&mut self.is_head_fresh, self.proposer.session.is_some());
        // A conditional or exclusive edit that stays meets its condition on the next attempt.
        let is_final = |queued: &mut QueuedEdit| {
            queued.edit.base_version.is_some()
                || (was_head_fresh && queued.lineage.is_none() && !queued.edit.retries_conflicts)
        };
        self.edits.extract_if(.., is_final).for_each(|queued| queued.send_error(conflict.clone()));
        if was_head_fresh && !self.edits.is_empty() {
            self.proposer.check_contention()?;
            self.proposer.back_off(&mut deadline).await;
        }
        Ok(())
    }

    /// Combines the edits, and returns the size after each and the new metadata, if any. An edit
    /// that is too large or is rejected fails alone. Returns `None` if that may be due to an old head.
    fn plan_edits(
        &mut self,
        head: Option<&Arc<SignedRoot>>,
    ) -> Option<(Plan, Vec<u64>, Option<Vec<u8>>)> {
        let mut plan =
            Plan::new(self.proposer.remote.get_encoding(), head.map_or(0, |root| root.size));
        let mut sizes = Vec::with_capacity(self.edits.len());
        let (key, mut metadata) = (self.proposer.key.get_read_key(), None);
        let mut remaining = std::mem::take(&mut self.edits).into_iter();
        while let Some(queued) = remaining.next() {
            let update_metadata = |size| {
                if let Some(update) = &queued.edit.metadata {
                    let previous = match (&metadata, head) {
                        (None, Some(root)) => key.decrypt_metadata(&root.metadata)?,
                        _ => metadata.clone().unwrap_or_default(),
                    };
                    metadata = Some(update.compute_metadata(&previous)?);
                }
                Ok(size)
            };
            match queued.edit.compute_size(plan.get_size()).and_then(update_metadata) {
                Ok(size) => {
                    plan.apply_edit(&queued.edit);
                    sizes.push(size);
                    self.edits.push(queued);
                }
                Err(error) if self.is_head_fresh => queued.send_error(error),
                Err(_) => {
                    self.edits.extend([queued].into_iter().chain(remaining));
                    return None;
                }
            }
        }
        Some((plan, sizes, metadata))
    }

    /// Encrypts and codes `plan`. Returns `None` if no edit is left in the batch.
    async fn build_candidate(
        &mut self,
        session: &Session,
        plan: &Plan,
        metadata: Option<Vec<u8>>,
    ) -> Result<Option<Candidate>> {
        let Layout { data_runs, partial_segments, ready_changes: mut changes } =
            plan.compute_layout();
        let change_count = changes.len()
            + data_runs.iter().map(|run| run.list_covering_nodes().len()).sum::<usize>();
        if self.edits.is_empty() || (change_count > MAX_CHANGE_COUNT && self.edits.len() > 1) {
            self.result.is_too_large = !self.edits.is_empty();
            self.result.unfinished_edits = std::mem::take(&mut self.edits);
            return Ok(None);
        }
        Error::check_limit(
            "the edit's number of aligned segment runs",
            change_count as u64,
            MAX_CHANGE_COUNT as u64,
        )?;
        let encoding = self.proposer.remote.get_encoding();
        let record_count: u64 = data_runs.iter().map(SegmentRange::count_segments).sum();
        if !partial_segments.is_empty()
            || record_count as usize * encoding.record_bytes() > MAX_INLINE_BYTES
        {
            self.commit_previous_root();
        }
        let Proposer { remote, key, timeout, .. } = &*self.proposer;
        let mut old_segments = BTreeMap::new();
        if !partial_segments.is_empty() {
            let source = &TreeSource::from_root(session.head.as_ref(), Lane::Interactive, *timeout);
            let read_segment = |segment: u64| async move {
                let range = SegmentRange::new(segment, segment + 1);
                let runs = remote.fetch_range(source, range).await?;
                Ok::<_, Error>((
                    segment,
                    decode_range(remote.get_codec(), key.get_read_key(), range, &runs)?,
                ))
            };
            old_segments = stream::iter(partial_segments)
                .map(read_segment)
                .buffered(MAX_CONCURRENT_READS)
                .try_collect()
                .await?;
        }
        let mut upload = Upload::new(remote, key, *timeout, self.edits[0].edit.staged.clone());
        for run in data_runs {
            let mut leaves = Vec::with_capacity(run.count_segments() as usize);
            for chunk in run.split_into_chunks(get_max_range_segments(&encoding)) {
                let plaintext = plan.build_plaintext(chunk, &old_segments);
                let encoded = remote.get_codec().encode_segments(
                    key.get_read_key(),
                    remote.get_entropy(),
                    chunk.start,
                    &plaintext,
                );
                leaves.extend(&encoded.leaves);
                upload.add_segments(chunk.start, encoded).await?;
            }
            changes.extend(compute_changes(run.start, &leaves));
        }
        changes.sort_by_key(|change| change.node.get_segments().start);
        let mut body = self.proposer.build_empty_body(session.head.as_ref());
        (body.size, body.changes, body.deleted) =
            (plan.get_size(), changes, self.edits[0].edit.deletes_file);
        if let Some(metadata) = &metadata {
            body.metadata = self.proposer.encrypt_metadata(metadata);
        }
        let ignores_leases = self.edits[0].edit.is_lease_exempt();
        Ok(Some(Candidate { body, records: upload.finish().await?, ignores_leases }))
    }
}
