//! Answers lease requests, and refuses the writes that a lease excludes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use truckee_format::{Ballot, FileId, SignedBallot};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    Acceptor, BootTime, ClientId, Epoch, LeaseCaller, LeaseClaim, LeaseRequest, LeaseTable,
    MAX_HOST_NAME_BYTES, MAX_LOCKED_RANGES, Notice, Refusal, Reply, get_root_version,
};
use truckee_transport::{Caller, NoticeSender, Pool};

use super::Answered;
use super::cache_leases::CacheLeases;
use crate::hosted_share::LockedShare;

/// The longest credential name in a claim. The hello frame that admitted the caller is no longer.
const MAX_CREDENTIAL_NAME_BYTES: usize = 4096;

/// A server's lease table and its clock.
pub(crate) struct Leases {
    table: Mutex<LeaseTable>,
    pub(crate) cache: CacheLeases,
    pub(super) notices: NoticeSender,
    pool: Pool,
    start_time: BootTime,
}

impl Leases {
    pub(crate) fn new(pool: Pool, is_restart: bool) -> Self {
        let notices = NoticeSender::default();
        Self {
            table: Mutex::new(LeaseTable::new(is_restart)),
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
        self.table.lock().has_exclusive_rival(file_id, client_id, self.get_uptime())
    }

    /// Returns whether a lease excludes the writer of `ballot`. Unlike an admission, it revokes none.
    pub(super) fn excludes_ballot(&self, file_id: FileId, ballot: &Ballot) -> bool {
        let client_id = ClientId::from_ballot(ballot);
        let claims = self.table.lock().list_leases(file_id, self.get_uptime());
        client_id != ClientId::LEASE_EXEMPT && claims.iter().any(|it| it.client_id != client_id)
    }

    pub(crate) fn start_grace_period(&self, file_id: FileId) {
        self.table.lock().start_grace_period(file_id, self.get_uptime());
    }

    /// Exempts a new share from the delays after a restart, since it has never granted a lease.
    pub(super) fn record_creation(&self, file_id: FileId) {
        self.table.lock().record_creation(file_id, self.get_uptime());
        self.cache.record_creation(file_id);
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
    let (host_bytes, name_bytes) = (claim.host.len(), claim.credential.name.len());
    if host_bytes > MAX_HOST_NAME_BYTES || name_bytes > MAX_CREDENTIAL_NAME_BYTES {
        return Err(Refusal::Invalid(format!(
            "the lease's host and credential names have {host_bytes} and {name_bytes} bytes; the \
             limits are {MAX_HOST_NAME_BYTES} and {MAX_CREDENTIAL_NAME_BYTES}"
        )));
    }
    let range_count = claim.ranges.count_ranges();
    if range_count > MAX_LOCKED_RANGES {
        return Err(Refusal::Invalid(format!(
            "the lease has {range_count} locked ranges; the limit is {MAX_LOCKED_RANGES}"
        )));
    }
    Ok(())
}

impl LockedShare<'_> {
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

    pub(super) fn answer_lease_request(
        &mut self,
        caller: &Caller,
        epoch: Epoch,
        request: LeaseRequest,
    ) -> Answered {
        let vote = self.get_machine().check_vote(epoch);
        let (file_id, now) = (self.hosted.get_file_id(), self.server.leases.get_uptime());
        let holder = LeaseCaller { key: caller.key, is_writer: caller.is_writer };
        let mut table = self.server.leases.table.lock();
        let notify_waiters = |table: &LeaseTable| {
            for connection_id in table.list_unblocked_waiters(file_id, now) {
                self.server.leases.notices.send_notice(
                    connection_id,
                    file_id,
                    Notice::LeaseAvailable,
                );
            }
        };
        match &request {
            // These three take effect on a share that may not vote, too.
            LeaseRequest::Release { client_id, generation } => {
                table.release_lease(file_id, holder, *client_id, *generation);
                notify_waiters(&table);
                vote?;
            }
            LeaseRequest::EndWait(claim) => {
                table.end_wait(file_id, holder, claim);
                notify_waiters(&table);
                vote?;
            }
            LeaseRequest::Break(claim) => {
                check_claim(caller, claim)?;
                table.break_leases(file_id, claim, now);
                notify_waiters(&table);
                vote?;
            }
            LeaseRequest::Wait { claim, is_upgrade } => {
                vote.and(check_claim(caller, claim))?;
                let (waiter, is_upgrade) =
                    ((holder, caller.connection_id), *is_upgrade && caller.is_writer);
                return Ok(table.record_wait(file_id, waiter, claim, is_upgrade, now).into());
            }
            LeaseRequest::Acquire(claim) => {
                vote.and(check_claim(caller, claim))?;
                table.acquire_lease(file_id, holder, claim, now)?;
            }
            // So does a renewal, so that the lease is in place when the share starts to vote.
            LeaseRequest::Renew(claim) => {
                check_claim(caller, claim)?;
                vote.and(table.renew_lease(file_id, holder, claim, now))?;
            }
            LeaseRequest::Extend { claim, grant_count } => {
                check_claim(caller, claim)?;
                vote.and(table.extend_lease(file_id, holder, (claim, *grant_count), now))?;
            }
            LeaseRequest::RecallCached(client_id) => {
                return vote.and_then(|()| self.answer_recall_request(*client_id));
            }
            LeaseRequest::List => {
                return vote.map(|()| Reply::Leases(table.list_leases(file_id, now)).into());
            }
        }
        Ok(self.build_lease_reply(&request).into())
    }

    fn build_lease_reply(&self, request: &LeaseRequest) -> Reply {
        let Acceptor { promised, accepted, latest_root, .. } = self.get_acceptor();
        let latest_version = get_root_version(latest_root);
        let rival_ballot = match request {
            LeaseRequest::Acquire(claim)
            | LeaseRequest::Renew(claim)
            | LeaseRequest::Extend { claim, .. } => {
                self.get_control().trailer.displaced_ballots.find_rival(promised, claim.client_id)
            }
            _ => None,
        };
        let is_acquisition = matches!(request, LeaseRequest::Acquire(_));
        let open_proposal =
            accepted.filter(|held| is_acquisition && held.body.version > latest_version).cloned();
        Reply::LeaseUpdated { latest_version, rival_ballot, open_proposal }
    }
}
