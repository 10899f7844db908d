//! Takes one batch of edits through planning, coding and the decision of its version.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use tokio::sync::oneshot;
use tokio::time::Instant;
use truckee_format::{MAX_CHANGE_COUNT, SignedRoot, Stamp, Version};
use truckee_protocol::machine::writer::{AdmissionError, Event, LeasePolicy, Write};
use truckee_protocol::{BootTime, ClientId, get_root_version};
use truckee_quorum::Unavailable;
use truckee_transport::Direction;

use super::contention::Contention;
use super::driver::Driver;
use super::encoder::{EncodedPlan, encode_plan};
use super::extended_attributes::{check_attribute_overlap, plan_extended_attributes};
use super::host::WriteContext;
use super::plan::Plan;
use super::upload::Records;
use super::{VersionPrecondition, Writer, find_root};
use crate::edit::Step;
use crate::lease::ProtectingLease;
use crate::replacement_mark::check_not_replaced;
use crate::{ContentId, Edit, Error, Expiry, PendingWrite, Result, Retention, WriteReceipt};

pub(super) struct QueuedEdit {
    pub(super) edit: Edit,
    pub(super) precondition: Option<VersionPrecondition>,
    pub(super) sender: oneshot::Sender<Result<WriteReceipt>>,
    pub(super) arrival_time: Instant,
}

impl QueuedEdit {
    pub(super) fn send_error(self, error: Error) {
        // The caller may have stopped waiting.
        let _ = self.sender.send(Err(error));
    }
}

/// Edits that have won the version of `root`.
pub(super) struct DecidedBatch {
    pub(super) root: Arc<SignedRoot>,
    retained_version: Option<Version>,
    has_full_servers: bool,
    /// The leases that protect the edits.
    leases: Vec<ProtectingLease>,
    /// Each edit's caller, and the file's size after that edit.
    callers: Vec<(oneshot::Sender<Result<WriteReceipt>>, u64)>,
}

impl DecidedBatch {
    /// Tells each caller the `result` of committing the version.
    pub(super) fn send_outcomes(self, result: Result<(), &Unavailable>) {
        let (version, content_id) = (self.root.version, ContentId::from_root(&self.root));
        let pending = PendingWrite::new(self.root.file_id, version, self.root.write_id);
        if result.is_err() {
            self.leases.iter().for_each(|lease| lease.record_failure(self.root.file_id));
        }
        for (sender, size) in self.callers {
            let _ = sender.send(match result {
                Ok(()) => Ok(WriteReceipt {
                    version,
                    size,
                    content_id,
                    retained_version: self.retained_version,
                    has_full_servers: self.has_full_servers,
                }),
                Err(cause) => Err(Error::Indeterminate { pending, cause: cause.clone() }),
            });
        }
    }
}

#[derive(Default)]
pub(super) struct BatchResult {
    /// Edits that together have too many changes for one proposal. They go back to the queue.
    pub(super) oversized_edits: Vec<QueuedEdit>,
    /// Why the batch failed, if too few servers answered.
    pub(super) outage: Option<Unavailable>,
}

/// What a batch knows of the session's head.
#[derive(Clone, Copy, PartialEq, Eq)]
enum HeadState {
    /// It is older than the batch. Losing on it only shows that the writer was out of date.
    Assumed,
    /// It is older than the batch, and the batch would fail on it. A takeover must check it.
    Suspect,
    /// It was learned after the batch began.
    Fresh,
}

/// A write and its data.
struct Candidate {
    write: Arc<Write>,
    records: Records,
    /// The file's size after each edit.
    sizes: Vec<u64>,
}

pub(super) struct Batch<'a> {
    writer: &'a Arc<Writer>,
    driver: &'a mut Driver,
    context: Arc<WriteContext>,
    edits: Vec<QueuedEdit>,
    result: BatchResult,
    head_state: HeadState,
    start_time: BootTime,
}

impl<'a> Batch<'a> {
    pub(super) fn new(
        writer: &'a Arc<Writer>,
        driver: &'a mut Driver,
        edits: Vec<QueuedEdit>,
    ) -> Self {
        let priority = edits.iter().map(|queued| queued.edit.priority).max();
        driver.host.contention = Contention::from_priority(priority.unwrap_or_default());
        driver.host.uses_reserve = edits.iter().all(|queued| queued.edit.uses_reserve);
        let (context, result) = (driver.host.context.clone(), BatchResult::default());
        driver.host.is_lease_exempt = edits.iter().all(|queued| queued.edit.is_lease_exempt())
            && !context.lease_slot.has_session();
        let start_time = context.get_boot_time();
        Self { writer, driver, context, edits, result, head_state: HeadState::Assumed, start_time }
    }

    pub(super) async fn run(mut self) -> BatchResult {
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

    /// Returns the head of the session, after replacing a session that is known to be useless. Without a
    /// session, it returns a root that has replaced the base version of a conditional edit.
    async fn prepare_head(&mut self) -> Result<Option<Arc<SignedRoot>>> {
        let (WriteContext { remote, identity, .. }, machine) =
            (&*self.context, &self.driver.machine);
        let (placement, ignores_leases) =
            (remote.get_placement(), self.edits[0].edit.is_lease_exempt());
        let may_skip_takeover = match self.head_state {
            // A writer that knows that it lacks a quorum asks for promises, which commit it to nothing.
            HeadState::Assumed => {
                placement.quorums.is_write_quorum(remote.get_reachable_shares(&placement))
            }
            HeadState::Suspect => false,
            HeadState::Fresh => true,
        };
        let now = self.context.get_boot_time();
        let needs_clocks = self.edits.iter().any(|queued| queued.edit.expiry.is_some())
            && !self.driver.host.expiry.has_recent_offsets(now);
        if let Some(session) = machine.get_session()
            && may_skip_takeover
            && !needs_clocks
            && !machine.is_preempted()
            && session.get_open_version() > remote.get_highest_version()
            && (ignores_leases
                || ClientId::from_ballot(&session.ballot) == identity.get_client_id())
        {
            return Ok(session.head.clone());
        }
        self.head_state = HeadState::Fresh;
        self.driver.host.expiry.remove_old_offsets(now);
        let get_policy =
            || if ignores_leases { LeasePolicy::Override } else { LeasePolicy::Respect };
        let is_deletion = self.edits[0].edit.deletes_file;
        let event = if is_deletion {
            Event::PrepareDeletion(get_policy())
        } else {
            Event::Prepare(get_policy())
        };
        let is_truncation = self.edits.last().is_some_and(|queued| queued.edit.ends_at_size_zero());
        self.driver.host.contention.required_version = self.edits[0].edit.base_version;
        let result = Box::pin(self.driver.prepare_session(event)).await;
        self.driver.host.contention.required_version = None;
        match result {
            Err(Error::Conflict { .. }) => Ok(remote.get_highest_root()),
            Err(Error::DiskFull { .. }) if is_truncation && !is_deletion => {
                Box::pin(self.driver.prepare_session(Event::PrepareDeletion(get_policy()))).await
            }
            result => result,
        }
    }

    /// Returns the base version that the edits require, if that is not `head`.
    async fn find_unmet_base(&mut self, head: Option<&Arc<SignedRoot>>) -> Result<Option<Version>> {
        let (first, current) = (&self.edits[0], get_root_version(head));
        let precondition = first.precondition.as_ref();
        if let Some(precondition) = precondition
            && let Some(version) = precondition.find_unchecked_version(current)
        {
            let root = Box::pin(find_root(&self.context.remote, version, self.context.timeout));
            precondition.follow_head(Some(&self.driver.run_alongside(root).await?));
        }
        let bases = [
            first.edit.base_version,
            precondition.map(|precondition| precondition.follow_head(head)),
        ];
        Ok(bases.into_iter().flatten().find(|base| *base != current))
    }

    /// Tries to make the edits the next version. The edits that remain afterwards try again.
    async fn attempt_version(&mut self) -> Result<()> {
        let head = self.prepare_head().await?;
        if self.edits.iter().any(|queued| queued.edit.get_retention() != Retention::Never) {
            self.context.history.prefetch_time();
        } else if self.context.history.clock.estimate_time().is_none() {
            // A file's creator takes no ballot, and its later edits need the clocks for their change times.
            let remote = &self.context.remote;
            self.driver
                .host
                .round_expiry
                .offsets
                .request_readings(remote.get_pool(), &remote.get_placement());
        }
        let (head, current) = (head.as_ref(), get_root_version(head.as_ref()));
        let refusal = if head.is_some_and(|root| root.deleted) {
            Error::Deleted
        } else if head.is_none() && self.edits[0].edit.list_change.is_some() && !self.has_steps() {
            self.suspect_head();
            Error::NoVersion
        } else if let Some(base) = self.find_unmet_base(head).await? {
            if base > current {
                self.suspect_head();
            }
            Error::Conflict { base, current }
        } else {
            return match self.build_candidate(head).await {
                Ok(Some(candidate)) => self.propose_candidate(head, candidate).await,
                // The head was replaced while its old bytes were being read.
                Err(Error::Unavailable(_))
                    if self.context.remote.get_highest_version() > current =>
                {
                    Ok(())
                }
                result => result.map(drop),
            };
        };
        if self.head_state == HeadState::Suspect {
            return Ok(());
        }
        Box::pin(self.driver.wait_until_committed(head)).await?;
        Err(refusal)
    }

    /// Makes the next attempt take a new ballot unless the head is fresh, and returns whether it will.
    fn suspect_head(&mut self) -> bool {
        if self.head_state == HeadState::Assumed {
            self.head_state = HeadState::Suspect;
        }
        self.head_state == HeadState::Suspect
    }

    /// Fails if the session, if any, does not admit `write`.
    fn check_admission(&self, write: &Write) -> Result<()> {
        let Some(session) = self.driver.machine.get_session() else { return Ok(()) };
        session.check_admission(&self.context.remote.get_placement(), write).map_err(|error| {
            match error {
                AdmissionError::Leased(claim) => self.context.identity.build_lease_error(&claim),
                AdmissionError::DiskFull { full_count } => Error::DiskFull { full_count },
            }
        })
    }

    fn has_steps(&self) -> bool {
        self.edits.iter().any(|queued| !queued.edit.steps.is_empty())
    }

    async fn propose_candidate(
        &mut self,
        head: Option<&Arc<SignedRoot>>,
        candidate: Candidate,
    ) -> Result<()> {
        let Candidate { write, records, sizes } = candidate;
        if let Err(error) = self.check_admission(&write) {
            return if self.suspect_head() { Ok(()) } else { Err(error) };
        }
        // The next holder's fence decides this version only if the renewal begins once `head` is known.
        let expiries = self.edits.iter().filter_map(|queued| queued.edit.expiry.as_ref());
        let leases: Vec<_> = expiries.flat_map(Expiry::get_leases).cloned().collect();
        if !leases.is_empty() {
            let renewals =
                join_all(leases.iter().cloned().map(ProtectingLease::verify_with_renewal));
            if Box::pin(self.driver.run_alongside(renewals)).await.contains(&false) {
                self.reject_expiring_edits();
                return Ok(());
            }
        }
        let (pool, inline_bytes) = (self.context.remote.get_pool(), records.count_inline_bytes());
        let permit =
            self.driver.run_alongside(pool.acquire_permit(Direction::Upload, inline_bytes)).await;
        self.driver.refresh_old_head().await?;
        if self.driver.host.round_expiry.needs_own_round(inline_bytes)
            && self.find_earlier_round().is_some()
        {
            let deadline = Instant::now() + self.context.timeout;
            let round = Box::pin(self.context.remote.refresh_highest_root(deadline));
            self.driver.run_alongside(round).await?;
        }
        let WriteContext { history, clock_lag, .. } = &*self.context;
        if self.driver.host.clock_lag_ms.is_some() && clock_lag.has_stopped_since_reading() {
            Box::pin(self.driver.run_alongside(history.fetch_time())).await?;
        }
        if self.driver.host.has_old_metadata() {
            return Ok(());
        }
        let (body, precondition) = (&write.body, self.edits[0].precondition.clone());
        let highest_root = self.context.remote.get_highest_root();
        if get_root_version(highest_root.as_ref()) >= body.version {
            Box::pin(self.driver.wait_until_committed(highest_root.as_ref())).await?;
            return Box::pin(self.handle_loss(body.version, &write)).await;
        }
        let expiry_time = self.edits.iter().filter_map(|it| it.edit.compute_expiry_time()).min();
        if expiry_time.is_some_and(|time| time <= self.context.get_boot_time()) {
            self.reject_expiring_edits();
            return Ok(());
        }
        leases.iter().for_each(|lease| {
            lease.record_proposal(&self.context.remote, self.writer, body.version)
        });
        self.driver.host.expiry.start_write(expiry_time, body.retains_parent());
        let pending = PendingWrite::new(body.file_id, body.version, body.write_id);
        let to_indeterminate = |cause| {
            leases.iter().for_each(|lease| lease.record_failure(body.file_id));
            Error::Indeterminate { pending, cause }
        };
        if let Some(head) = highest_root.filter(|_| !write.ignores_leases) {
            self.context.identity.record_own_write(&head);
        }
        let (round_time, proposal_time) = (self.find_earlier_round(), Instant::now());
        self.driver.host.round_expiry.set_round_time(round_time);
        let decision = self.driver.decide_version(write.clone(), records, precondition).await;
        let has_won = decision.as_ref().is_ok_and(|root| root.write_id == pending.write_id);
        self.context.identity.finish_own_write(has_won);
        self.driver.host.round_expiry.finish_write(inline_bytes, proposal_time.elapsed());
        let (expiry, placement) = (&self.driver.host.expiry, self.context.remote.get_placement());
        let is_late = decision.as_ref().is_ok_and(|root| root.write_id != pending.write_id)
            && expiry.is_expired(&placement, self.context.get_boot_time());
        let needs_new_body =
            expiry.has_met_version_fence(&placement) || self.driver.host.has_old_metadata();
        self.driver.host.clock_lag_ms = None;
        self.driver.host.expiry.finish_write(is_late);
        let root = decision.map_err(to_indeterminate)?;
        permit.record_completion();
        if root.write_id != pending.write_id {
            let commit = Box::pin(self.driver.wait_until_committed(Some(&root)));
            commit.await.map_err(to_indeterminate)?;
            let is_own_empty_version =
                self.driver.host.empty_bodies.iter().any(|body| body.write_id == root.write_id);
            if is_late {
                self.reject_expiring_edits();
            }
            if is_own_empty_version && (is_late || needs_new_body) && head.is_some() {
                self.advance_base_version(root.version);
            }
            if is_late || self.edits.is_empty() {
                return Ok(());
            }
            if is_own_empty_version {
                return Box::pin(self.handle_own_empty_version(&write)).await;
            }
            return Box::pin(self.handle_loss(root.version, &write)).await;
        }
        if self.has_steps() {
            self.driver.host.authorship.record_commit(head, body, &root);
        }
        if head.is_some_and(|head| head.retained_digest != root.retained_digest) {
            self.context.history.remember_list(&root, &self.driver.host.last_list);
        }
        let retained_version = head.filter(|_| body.retains_parent()).map(|head| head.version);
        let callers = self.edits.drain(..).map(|queued| queued.sender).zip(sizes).collect();
        let has_full_servers = self.driver.has_full_servers();
        self.driver.acknowledge_batch(DecidedBatch {
            root,
            retained_version,
            has_full_servers,
            leases,
            callers,
        });
        Ok(())
    }

    /// Returns the start of the latest round, if that preceded the batch.
    fn find_earlier_round(&self) -> Option<BootTime> {
        Some(self.context.remote.get_round_start_time()).filter(|time| *time < self.start_time)
    }

    /// Fails the edits that have an expiry. The others try again.
    fn reject_expiring_edits(&mut self) {
        let expiring = self.edits.extract_if(.., |queued| queued.edit.expiry.is_some());
        expiring.for_each(|queued| queued.send_error(Expiry::ERROR));
    }

    /// Makes the conditional edits follow `version`, with which this writer has only replaced their proposal.
    fn advance_base_version(&mut self, version: Version) {
        let refused = self.edits.extract_if(.., |queued| queued.edit.requires_direct_successor);
        refused.for_each(|queued| {
            queued.send_error(Error::Rejected { reason: Edit::EMPTY_VERSION_REASON })
        });
        for queued in &mut self.edits {
            queued.edit.base_version = queued.edit.base_version.and(Some(version));
        }
    }

    /// Follows the empty version with which this writer has replaced `write`. The full disks that caused
    /// it may have reported space since.
    async fn handle_own_empty_version(&mut self, write: &Write) -> Result<()> {
        self.check_admission(write)?;
        let body = self.driver.host.own_proposal.as_ref().map_or(&write.body, |own| &own.body);
        let (digest, placement) = (body.compute_digest(), self.context.remote.get_placement());
        if self.driver.host.empty_bodies.iter().any(|body| body.is_withdrawal_of(&digest)) {
            let full_count = placement.members.len() - usize::from(placement.quorums.write) + 1;
            return Err(Error::DiskFull { full_count });
        }
        if self.driver.machine.get_session().is_none() {
            return self.handle_loss(write.body.version, write).await;
        }
        self.head_state = HeadState::Suspect;
        self.driver.back_off().await
    }

    /// Fails the edits that may not be applied again, now that another body has won `version`.
    async fn handle_loss(&mut self, version: Version, write: &Write) -> Result<()> {
        self.check_admission(write)?;
        let conflict = Error::Conflict { base: Version(version.0 - 1), current: version };
        let was_head_fresh = self.head_state == HeadState::Fresh;
        self.head_state = match self.driver.machine.get_session() {
            Some(_) => HeadState::Fresh,
            None => HeadState::Assumed,
        };
        // A conditional or exclusive edit that stays meets its condition on the next attempt.
        let is_final = |queued: &mut QueuedEdit| {
            queued.edit.base_version.is_some()
                || (was_head_fresh
                    && queued.precondition.is_none()
                    && !queued.edit.retries_conflicts)
        };
        self.edits.extract_if(.., is_final).for_each(|queued| queued.send_error(conflict.clone()));
        if was_head_fresh && !self.edits.is_empty() {
            self.driver.back_off().await?;
        }
        Ok(())
    }

    /// Combines the edits, and returns the size after each and the new metadata, if any. An edit
    /// that is too large or is rejected fails alone. Returns `None` if that may be due to an old head.
    fn plan_edits(
        &mut self,
        head: Option<&Arc<SignedRoot>>,
    ) -> Option<(Plan, Vec<u64>, Option<Vec<u8>>)> {
        let mut plan = Plan::from_head(self.context.remote.get_encoding(), head.map(Arc::as_ref));
        let mut sizes = Vec::with_capacity(self.edits.len());
        let (key, mut metadata) = (self.context.key.get_read_key(), None);
        let check_size = |size| {
            check_attribute_overlap(size, head.map_or(0, |root| root.extended_attribute_bytes))
        };
        let mut remaining = std::mem::take(&mut self.edits).into_iter();
        while let Some(queued) = remaining.next() {
            let update_metadata = |size| {
                if queued.edit.needs_live_file() {
                    let decrypt_head = || key.decrypt_metadata(&head?.metadata).ok();
                    check_not_replaced(
                        &metadata.clone().or_else(decrypt_head).unwrap_or_default(),
                    )?;
                }
                if let Some(update) = &queued.edit.metadata {
                    let previous = match (&metadata, head) {
                        (None, Some(root)) => key.decrypt_metadata(&root.metadata)?,
                        _ => metadata.clone().unwrap_or_default(),
                    };
                    metadata = Some(update.compute_metadata(&previous)?);
                }
                Ok(size)
            };
            match queued
                .edit
                .compute_size(plan.get_size())
                .and_then(check_size)
                .and_then(update_metadata)
            {
                Ok(size) => {
                    plan.apply_edit(&queued.edit);
                    sizes.push(size);
                    self.edits.push(queued);
                }
                Err(error) if self.head_state == HeadState::Fresh => queued.send_error(error),
                Err(_) => {
                    self.edits.extend([queued].into_iter().chain(remaining));
                    self.head_state = HeadState::Suspect;
                    return None;
                }
            }
        }
        Some((plan, sizes, metadata))
    }

    /// Plans, encrypts and codes the edits. Returns `None` if there is nothing to propose on `head`.
    async fn build_candidate(
        &mut self,
        head: Option<&Arc<SignedRoot>>,
    ) -> Result<Option<Candidate>> {
        let clock_lag_ms = self.context.clock_lag.estimate_lag();
        let Some((mut plan, sizes, metadata)) = self.plan_edits(head) else { return Ok(None) };
        self.driver.host.clock_lag_ms =
            clock_lag_ms.filter(|_| head.is_some() && metadata.is_some() && self.has_steps());
        let Some(first) = self.edits.first() else { return Ok(None) };
        let planning = plan_extended_attributes(&self.context, head, &first.edit, &mut plan);
        let new_attribute_bytes = match planning.await {
            Err(_) if self.head_state != HeadState::Fresh => {
                self.head_state = HeadState::Suspect;
                return Ok(None);
            }
            result => result?,
        };
        let layout = plan.compute_layout();
        let change_count = layout.count_changes();
        if change_count > MAX_CHANGE_COUNT && self.edits.len() > 1 {
            self.result.oversized_edits = std::mem::take(&mut self.edits);
            return Ok(None);
        }
        Error::check_limit(
            "the edit's number of aligned segment runs",
            change_count as u64,
            MAX_CHANGE_COUNT as u64,
        )?;
        let first = &self.edits[0].edit;
        let forces_staging =
            self.driver.host.expiry.was_last_write_late && !self.driver.host.uses_reserve;
        let encoding =
            encode_plan(&self.context, head, &plan, layout, first.staged.clone(), forces_staging);
        let EncodedPlan { changes, records } = self.driver.run_alongside(encoding).await?;
        let mut body = self.context.build_empty_body(head);
        (body.size, body.changes, body.deleted) = (plan.get_size(), changes, first.deletes_file);
        body.written_size = plan.get_written_size();
        body.withdrawn_digest = first.withdrawn_digest;
        if head.is_none() && self.context.creates_scratch_file.load(Ordering::Relaxed) {
            body.stamp = Stamp::SCRATCH;
        }
        if let Some(metadata) = &metadata {
            body.metadata = self.context.encrypt_metadata(metadata);
        }
        if self.has_steps() {
            body.writer_name = Some(self.context.writer_name.clone());
        }
        if let Some(byte_count) = new_attribute_bytes {
            body.extended_attribute_bytes = byte_count;
            let unchanged_head = head.filter(|_| !self.has_steps());
            body.content_root = unchanged_head.map(|root| ContentId::from_root(root).tree_root);
        } else if !body.changes.is_empty() {
            body.content_root = None;
        }
        if let [Step::Restore(root)] = &first.steps[..] {
            body.extended_attribute_bytes = root.extended_attribute_bytes;
            body.content_root = root.content_root;
        }
        if let Some(head) = head
            && (first.list_change.is_some()
                || (head.size == 0 && plan.get_size() > 0 && !head.retained_digest.is_hole())
                || self.edits.iter().any(|it| self.driver.should_retain(head, &plan, &it.edit)))
        {
            let update = self.driver.build_retained_update(head, &plan, first);
            body.retained = match Box::pin(update).await {
                Err(Error::VersionNotRetained { .. } | Error::TooLarge { .. })
                    if self.head_state != HeadState::Fresh =>
                {
                    self.head_state = HeadState::Suspect;
                    return Ok(None);
                }
                result => result?,
            };
        }
        let (needs_space, ignores_leases) =
            (records.needs_space() && !self.driver.host.uses_reserve, first.is_lease_exempt());
        let is_trim = records.is_empty()
            && !(body.changes.is_empty() || body.deleted || self.driver.host.uses_reserve);
        let is_retaining_overwrite = body.retains_parent() && plan.writes_data();
        let write =
            Arc::new(Write { body, needs_space, is_trim, is_retaining_overwrite, ignores_leases });
        Ok(Some(Candidate { write, records, sizes }))
    }
}
