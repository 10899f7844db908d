//! Has the grid's servers decide the next catalog, and delivers it to all of them.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::Ballot;
use truckee_protocol::{
    Catalog, CatalogBallot, CatalogCertificate, CatalogError, CatalogProposal, CatalogQuorums,
    CatalogRegister, CatalogReply, CatalogRequest, Refusal, Reply, Request, SignedCatalogBallot,
    TimeBounds,
};
use truckee_quorum::{Failure, GridRound, Unavailable};

use super::absence::check_absence;
use super::{SnapshotError, UnconfirmedServers};
use crate::Manager;

/// The time for all ballots of one change.
const DECISION_TIMEOUT: Duration = Duration::from_secs(7);
/// A promise round's wait for the servers beyond its quorum. They tolerate more lost disks.
const PROMISE_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(200);
/// The delivery's wait for the servers beyond its quorum.
const STORE_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(2);
/// The upper limit of the random pause after a preempted ballot.
const MAX_BACKOFF_MS: u64 = 600;

/// What a promise round has shown.
pub(super) struct GridState {
    /// The last decided catalog.
    pub(super) catalog: Arc<Catalog>,
    pub(super) time: TimeBounds,
    pub(super) full_count: usize,
    reply_count: usize,
    /// The servers that have not promised, if they are no tolerable absence.
    pub(super) outage: Option<Unavailable>,
}

impl GridState {
    fn from_replies(
        known_catalog: Arc<Catalog>,
        replies: &[CatalogReply],
        round: &GridRound,
        outage: Option<Unavailable>,
    ) -> Self {
        let server_count = replies.len() + round.get_failures().len();
        // The key of a revoked manager can sign anything, so an honest server must vouch for its catalog.
        let revoked_catalogs =
            replies.iter().filter_map(|it| Some(&it.revoked_catalog.as_ref()?.catalog));
        let vouched_catalogs = revoked_catalogs.clone().filter(|catalog| {
            revoked_catalogs
                .clone()
                .filter(|other| other == catalog)
                .nth(CatalogQuorums::LIAR_COUNT)
                .is_some()
        });
        let catalog = vouched_catalogs
            .fold(&known_catalog, |a, b| std::cmp::max_by_key(a, b, |it| it.serial));
        let times_ms = replies.iter().map(|reply| reply.unix_ms).collect();
        let liar_count = CatalogQuorums::LIAR_COUNT.min(replies.len() / 2);
        Self {
            catalog: catalog.clone(),
            time: TimeBounds::from_clocks(times_ms, server_count, liar_count)
                .expect("a quorum has replied"),
            full_count: replies.iter().filter(|reply| reply.is_full).count(),
            reply_count: replies.len(),
            outage,
        }
    }

    /// Returns whether over a quarter of the servers are full, and more than may lie.
    pub(super) fn is_full(&self) -> bool {
        self.full_count > CatalogQuorums::LIAR_COUNT.max(self.reply_count / 4)
    }
}

/// The ballots of one change.
struct CatalogProposer<'a> {
    manager: &'a Manager,
    deadline: Instant,
    highest_counter: u64,
    /// Whether a proposal has left. One that repeats an earlier command's may be the caller's change too.
    has_proposed: bool,
}

impl CatalogProposer<'_> {
    /// Sends `request` to all servers, and returns the replies of a quorum or more that have granted it.
    async fn collect_votes(
        &mut self,
        request: CatalogRequest,
        straggler_timeout: Duration,
    ) -> Result<(Vec<CatalogReply>, GridRound), Unavailable> {
        let pool = &self.manager.pool;
        'roster: loop {
            let mut round = GridRound::start(pool, Request::Catalog(request.clone()));
            let (needed_count, mut deadline, mut replies) =
                (round.quorums.write, self.deadline, Vec::new());
            while let Some((server, reply)) = round.receive_reply(needed_count, deadline).await {
                if round.has_old_roster() {
                    continue 'roster;
                }
                let Reply::Catalog(mut reply) = reply else {
                    round.record_failure(server, Failure::InvalidReply);
                    continue;
                };
                if replies.last().is_none_or(|last: &CatalogReply| last.register != reply.register)
                {
                    pool.get_roster().remove_invalid_catalog_votes(&mut reply.register);
                }
                if reply.register.has_granted(&request) {
                    replies.push(reply);
                } else if let Some(rival) = reply.register.find_higher_ballot(&request) {
                    self.highest_counter = self.highest_counter.max(rival.counter);
                    let refusal =
                        Refusal::Overloaded("one change of the snapshot catalog at a time".into());
                    round.record_failure(server, Failure::Refused(refusal));
                    break;
                } else {
                    round.record_failure(server, Failure::InvalidReply);
                }
                if replies.len() == needed_count {
                    deadline = deadline.min(Instant::now() + straggler_timeout);
                }
            }
            round.check_quorum("changing the snapshot catalog", needed_count)?;
            return Ok((replies, round));
        }
    }

    /// Proposes `catalog`, and signs it once it is decided.
    async fn decide_catalog(
        &mut self,
        ballot: &Arc<SignedCatalogBallot>,
        catalog: Arc<Catalog>,
    ) -> Result<(), SnapshotError> {
        let Manager { key, credential, pool, .. } = self.manager;
        let proposal =
            key.sign_record(CatalogProposal { ballot: ballot.clone(), catalog: catalog.clone() });
        self.has_proposed = true;
        let votes = self.collect_votes(CatalogRequest::Propose(Arc::new(proposal)), Duration::ZERO);
        votes.await.map_err(SnapshotError::Unavailable)?;
        let signed = key.sign_record(CatalogCertificate { catalog, manager: credential.clone() });
        pool.get_catalog_cell().adopt_catalog(Arc::new(signed));
        Ok(())
    }

    /// Finishes any earlier manager's proposal, and then decides the result of `change`.
    async fn run_ballot(
        &mut self,
        change: &mut impl FnMut(&GridState) -> Result<Option<Catalog>, SnapshotError>,
    ) -> Result<(), SnapshotError> {
        let Manager { key, credential, pool, entropy, .. } = self.manager;
        self.highest_counter = self.highest_counter.saturating_add(1);
        let ballot = Ballot { counter: self.highest_counter, writer_id: entropy.generate_u128() };
        let ballot =
            Arc::new(key.sign_record(CatalogBallot { ballot, manager: credential.clone() }));
        let promises =
            self.collect_votes(CatalogRequest::Promise(ballot.clone()), PROMISE_STRAGGLER_TIMEOUT);
        let (replies, mut round) = promises.await.map_err(SnapshotError::Unavailable)?;
        let outage = check_absence(pool, &mut round).await.err();
        let mut grid = GridState::from_replies(
            pool.get_catalog_cell().get_catalog(),
            &replies,
            &round,
            outage,
        );
        let registers = replies.iter().map(|reply| &reply.register);
        if let Some(required) =
            CatalogRegister::find_required_catalog(registers, grid.catalog.serial)
        {
            self.decide_catalog(&ballot, required.clone()).await?;
            grid.catalog = required.clone();
        }
        let has_revoked_signer = grid.catalog.serial > pool.get_catalog_cell().get_serial()
            || self.manager.has_revoked_catalog();
        if has_revoked_signer {
            grid.catalog = Arc::new(grid.catalog.build_successor());
            self.decide_catalog(&ballot, grid.catalog.clone()).await?;
        }
        let Some(next) = change(&grid)? else { return Ok(()) };
        self.decide_catalog(&ballot, Arc::new(next)).await
    }
}

impl Manager {
    /// Returns whether the roster has revoked the signer of this process's catalog.
    pub(super) fn has_revoked_catalog(&self) -> bool {
        let signed = self.pool.get_catalog_cell().get_signed_catalog();
        signed.is_some_and(|signed| self.pool.get_roster().is_revoked(&signed.manager.key))
    }

    /// Makes the result of `change` the next catalog. A rival may decide that result, so `change` may run
    /// again on it, and must then return `None`.
    ///
    /// An error of `change` is returned only once the servers store the catalog that has caused it.
    pub(super) async fn change_catalog(
        &self,
        mut change: impl FnMut(&GridState) -> Result<Option<Catalog>, SnapshotError>,
    ) -> Result<UnconfirmedServers, SnapshotError> {
        let deadline = Instant::now() + DECISION_TIMEOUT;
        let mut proposer =
            CatalogProposer { manager: self, deadline, highest_counter: 0, has_proposed: false };
        // The first ballot only learns the counter.
        let mut backoff = Duration::ZERO;
        let result = loop {
            match proposer.run_ballot(&mut change).await {
                Err(SnapshotError::Unavailable(_)) if Instant::now() + backoff < deadline => {
                    sleep(backoff).await
                }
                Err(SnapshotError::Unavailable(cause)) if proposer.has_proposed => {
                    return Err(SnapshotError::Indeterminate(cause));
                }
                Err(error @ SnapshotError::Unavailable(_)) => return Err(error),
                result => break result,
            }
            backoff = Duration::from_millis(self.entropy.generate_below(MAX_BACKOFF_MS));
        };
        proposer.deadline = deadline.max(Instant::now() + STORE_STRAGGLER_TIMEOUT);
        let delivery = proposer.collect_votes(CatalogRequest::Store, STORE_STRAGGLER_TIMEOUT);
        let (_, mut round) = delivery.await.map_err(SnapshotError::Indeterminate)?;
        // Only these errors state the outcome of an earlier command.
        let reports_outcome = matches!(
            result,
            Ok(())
                | Err(SnapshotError::NotFound(_)
                    | SnapshotError::Invalid(CatalogError::DuplicateName(_)))
        );
        if reports_outcome {
            check_absence(&self.pool, &mut round).await.map_err(SnapshotError::Unconfirmed)?;
        }
        result.map(|()| round.list_failures())
    }

    /// Like [`Self::change_catalog`], for a change whose outcome no caller relies on.
    pub(super) async fn maintain_catalog(
        &self,
        change: impl FnMut(&GridState) -> Result<Option<Catalog>, SnapshotError>,
    ) -> Result<(), SnapshotError> {
        match self.change_catalog(change).await {
            Err(error @ SnapshotError::Unconfirmed(_)) => {
                tracing::warn!(%error, "many servers lack the new snapshot catalog");
                Ok(())
            }
            result => result.map(drop),
        }
    }
}
