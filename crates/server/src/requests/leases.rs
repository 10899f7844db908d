//! Answers lease requests, and refuses the writes that a lease excludes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use truckee_format::{Ballot, FileId, SignedBallot, SignedProposal};
use truckee_protocol::machine::share::{Control, ShareHost};
use truckee_protocol::{
    BootTime, ClientId, Epoch, LeaseCaller, LeaseClaim, LeaseRecord, LeaseRequest, LeaseTable,
    Notice, RecordedLease, Refusal, Reply,
};
use truckee_store::StoreError;
use truckee_transport::{Caller, NoticeSender, Pool};

use super::cache_leases::CacheLeases;
use super::{Answer, Answered};
use crate::Server;
use crate::hosted_share::LockedShare;

/// How often expired leases are removed from the disk, so that no restart revives them.
const EXPIRY_SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// A server's lease table and its clock.
pub(crate) struct Leases {
    table: Mutex<LeaseTable>,
    /// The files whose control record has leases, each with the uptime at which that may change.
    change_times: Mutex<BTreeMap<FileId, Duration>>,
    pub(crate) cache: CacheLeases,
    pub(super) notices: NoticeSender,
    pool: Pool,
    start_time: BootTime,
}

impl Leases {
    pub(crate) fn new(pool: Pool, is_restart: bool) -> Self {
        let notices = NoticeSender::default();
        Self {
            table: Mutex::default(),
            change_times: Mutex::default(),
            cache: CacheLeases::new(pool.clone(), notices.clone(), is_restart),
            notices,
            start_time: pool.get_boot_time(),
            pool,
        }
    }

    fn get_uptime(&self) -> Duration {
        self.pool.get_boot_time().get_duration_since(self.start_time)
    }

    pub(super) fn has_exclusive_rival(&self, file_id: FileId, client_id: ClientId) -> bool {
        self.table.lock().find_exclusive_rival(file_id, client_id, self.get_uptime()).is_some()
    }

    /// Returns whether a lease excludes the writer of `ballot`. Unlike an admission, it revokes none.
    pub(super) fn excludes_ballot(&self, file_id: FileId, ballot: &Ballot) -> bool {
        let client_id = ClientId::from_ballot(ballot);
        let claims = self.table.lock().list_leases(file_id, self.get_uptime());
        client_id != ClientId::LEASE_EXEMPT && claims.iter().any(|it| it.client_id != client_id)
    }

    pub(crate) fn build_record(&self, file_id: FileId) -> LeaseRecord {
        self.table.lock().build_record(file_id, self.get_uptime())
    }

    pub(crate) fn demote_denied_leases(
        &self,
        file_id: FileId,
        records: &[&LeaseRecord],
        read_quorum: usize,
    ) {
        self.table.lock().demote_denied_leases(file_id, records, read_quorum);
    }

    pub(super) fn record_proposal(&self, proposal: &SignedProposal) {
        self.table.lock().record_proposal(proposal);
    }

    pub(crate) fn check_fences(&self, proposal: &SignedProposal) -> Result<(), Refusal> {
        self.table.lock().check_fences(proposal, self.get_uptime())
    }

    /// Fails if another client's lease excludes the writer of `ballot`.
    pub(crate) fn admit_writer(&self, file_id: FileId, ballot: &Ballot) -> Result<(), Refusal> {
        self.table.lock().admit_writer(file_id, ClientId::from_ballot(ballot), self.get_uptime())
    }
}

/// Checks the claim's key and size. The clients that are shown the credential verify its signature.
fn check_claim(caller: &Caller, claim: &LeaseClaim) -> Result<(), Refusal> {
    if claim.credential.key != caller.key {
        return Err(Refusal::Forbidden);
    }
    claim.check_size()
}

impl Server {
    /// Keeps the lease records on disk equal to the table.
    pub(crate) async fn run_lease_expiry(&self) {
        loop {
            sleep(EXPIRY_SCAN_INTERVAL).await;
            let now = self.leases.get_uptime();
            let file_ids: Vec<_> = (self.leases.change_times.lock().iter())
                .filter_map(|(file_id, time)| (*time <= now).then_some(*file_id))
                .collect();
            for file_id in file_ids {
                // The next scan repeats a failed attempt.
                match self.load_share(file_id).await {
                    Ok(Some(hosted)) if self.store.has_log_space() => {
                        _ = hosted.lock(self).log_leases()
                    }
                    Ok(None) => _ = self.leases.change_times.lock().remove(&file_id),
                    Ok(Some(_)) | Err(_) => {}
                }
            }
        }
    }
}

impl LockedShare<'_> {
    /// Honours the leases that the share had recorded before its server started.
    pub(crate) fn restore_leases(&self) {
        let (leases, file_id) = (&self.server.leases, self.hosted.get_file_id());
        let record = &self.get_control().lease_control.leases;
        if record.has_entries() && !leases.change_times.lock().contains_key(&file_id) {
            let mut record = record.clone();
            record.take_marker();
            leases.table.lock().inherit_record(file_id, record, Duration::ZERO);
            leases.change_times.lock().insert(file_id, Duration::ZERO);
        }
    }

    /// Logs the file's leases if they differ from those in the control record.
    pub(crate) fn log_leases(&mut self) -> Result<(), StoreError> {
        self.update_lease_record((None, None), |_| Ok(()), |_, error| error)
    }

    /// Honours and logs the leases in the peers' `record`, and keeps its marker of unreleased ones.
    pub(crate) fn log_inherited_leases(
        &mut self,
        mut record: LeaseRecord,
    ) -> Result<(), StoreError> {
        let (leases, marker) = (&self.server.leases, record.take_marker());
        leases.table.lock().inherit_record(self.hosted.get_file_id(), record, leases.get_uptime());
        self.update_lease_record((None, marker.as_ref()), |_| Ok(()), |_, error| error)
    }

    /// Like [`Self::log_leases`], for a request that must not wait for the log, since reads follow it.
    fn log_requested_leases(&mut self, request: &LeaseRequest) -> Result<(), Refusal> {
        let released = match request {
            LeaseRequest::Release { client_id, generation } => Some((*client_id, *generation)),
            _ => None,
        };
        self.update_lease_record((released, None), Self::check_log_space, Self::handle_store_error)
    }

    pub(super) fn check_log_space(&self) -> Result<(), Refusal> {
        match self.server.store.has_log_space() {
            true => Ok(()),
            false => Err(Refusal::Overloaded("the log's capacity".into())),
        }
    }

    fn update_lease_record<E>(
        &mut self,
        (released, inherited_marker): (Option<(ClientId, u64)>, Option<&RecordedLease>),
        check_space: fn(&Self) -> Result<(), E>,
        convert_error: fn(&mut Self, StoreError) -> E,
    ) -> Result<(), E> {
        let (leases, file_id) = (&self.server.leases, self.hosted.get_file_id());
        let record = leases.build_record(file_id);
        let change_time = record.get_next_change().map(|delay| leases.get_uptime() + delay);
        let logged = &self.get_control().lease_control.leases;
        let record = record.into_durable().into_successor(logged, released, inherited_marker);
        if record != *logged {
            leases.change_times.lock().insert(file_id, Duration::ZERO);
            check_space(self)?;
            let mut control = self.get_control().clone();
            control.lease_control.leases = record;
            self.log_control(control).map_err(|error| convert_error(self, error))?;
            self.state.lease_position = Some(self.store.get_log_position());
        }
        match change_time {
            Some(time) => leases.change_times.lock().insert(file_id, time),
            None => leases.change_times.lock().remove(&file_id),
        };
        Ok(())
    }

    /// The lease stays granted if the ballot is preempted, since the writer follows with a higher one.
    pub(super) fn promise_with_lease(
        &mut self,
        caller: &Caller,
        epoch: Epoch,
        ballot: &SignedBallot,
        claim: Arc<LeaseClaim>,
    ) -> Answered {
        self.answer_lease_request(caller, epoch, LeaseRequest::Acquire(claim))?;
        self.promise_ballot(epoch, ballot)
    }

    /// Answers once the resulting leases are durable.
    pub(super) fn answer_lease_request(
        &mut self,
        caller: &Caller,
        epoch: Epoch,
        request: LeaseRequest,
    ) -> Answered {
        let vote = self.get_machine().check_vote(epoch);
        let (file_id, now) = (self.hosted.get_file_id(), self.server.leases.get_uptime());
        let holder = LeaseCaller { key: caller.key, is_writer: caller.is_writer };
        let bounds = self.get_machine().build_fence_bounds();
        let leases = &self.server.leases;
        let mut table = leases.table.lock();
        let notify_waiters = |table: &LeaseTable| {
            for connection_id in table.list_unblocked_waiters(file_id, now) {
                leases.notices.send_notice(connection_id, file_id, Notice::LeaseAvailable);
            }
        };
        let grant = match &request {
            // These three take effect on a share that may not vote, too.
            LeaseRequest::Release { client_id, generation } => {
                table.release_lease(file_id, holder, *client_id, *generation);
                notify_waiters(&table);
                Ok(None)
            }
            LeaseRequest::EndWait(claim) => {
                table.end_wait(file_id, holder, claim);
                notify_waiters(&table);
                Ok(None)
            }
            LeaseRequest::Break(claim) => {
                check_claim(caller, claim)?;
                table.break_leases(file_id, claim, now);
                notify_waiters(&table);
                Ok(None)
            }
            LeaseRequest::Wait { claim, is_upgrade } => {
                vote.and(check_claim(caller, claim))?;
                let (waiter, is_upgrade) =
                    ((holder, caller.connection_id), *is_upgrade && caller.is_writer);
                return Ok(table.record_wait(file_id, waiter, claim, is_upgrade, now).into());
            }
            LeaseRequest::Acquire(claim)
            | LeaseRequest::Renew(claim)
            | LeaseRequest::Extend { claim, .. } => {
                // So does a renewal, so that the lease is in place when the share starts to vote.
                if let LeaseRequest::Acquire(_) = request {
                    vote.clone()?;
                }
                check_claim(caller, claim)?;
                let result = bounds.grant_lease(&mut table, file_id, holder, &request, now);
                result.map(|version| Some((claim.client_id, version)))
            }
            LeaseRequest::RecordSharedUse { client_id, ballot } => {
                vote?;
                if let Some(rival) = table.find_exclusive_rival(file_id, *client_id, now) {
                    return Err(Refusal::Leased(rival));
                }
                drop(table);
                return self.record_shared_use(ballot);
            }
            LeaseRequest::RecallCached(client_id) => {
                return vote.and_then(|()| self.answer_recall_request(*client_id));
            }
            LeaseRequest::List => {
                return vote.and_then(|()| table.answer_listing(file_id, now)).map(Answer::from);
            }
        };
        drop(table);
        let logged = self.log_requested_leases(&request);
        let reply = match vote.and(grant)? {
            Some((client_id, version)) => {
                let Control { promised, lease_control, .. } = self.get_control();
                bounds.build_reply(client_id, version, promised.as_ref(), lease_control)
            }
            None => Reply::Done,
        };
        logged.map(|()| Answer { position: self.state.lease_position, ..reply.into() })
    }

    fn record_shared_use(&mut self, ballot: &SignedBallot) -> Answered {
        let is_promised = self.get_control().promised.as_ref() == Some(ballot);
        if !is_promised && !ballot.is_signed_by(&self.hosted.get_file_id().0) {
            return Err(Refusal::Invalid("the ballot is not signed for this file".into()));
        }
        self.check_log_space()?;
        self.get_machine().record_shared_use(ballot)?;
        // A later grant reports the ballot.
        self.state.lease_position = Some(self.store.get_root_log_position());
        Ok(self.answer_after_root_sync(Reply::Done))
    }
}
