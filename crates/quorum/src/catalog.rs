//! Requests to all servers of the grid, and the read of the snapshot catalog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout_at};
use truckee_protocol::{
    Catalog, CatalogQuorums, Reply, Request, ServerId, ServerState, VerifiedRoster,
};
use truckee_transport::{Lane, Pool};

use crate::{Failure, Unavailable};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A server, the delay before its request, and the result.
type CallResult = (ServerId, Duration, Result<Reply, Failure>);

/// One idempotent request to each server that the roster does not mark lost.
pub struct GridRound {
    pool: Pool,
    roster: Arc<VerifiedRoster>,
    request: Request,
    calls: FuturesUnordered<BoxFuture<'static, CallResult>>,
    /// The servers without a usable reply.
    failures: BTreeMap<ServerId, Failure>,
    server_count: usize,
    /// The quorums of the round's roster.
    pub quorums: CatalogQuorums,
}

impl GridRound {
    /// Sends `request`.
    pub fn start(pool: &Pool, request: Request) -> Self {
        let roster = pool.get_roster();
        let servers = roster.servers.iter().filter(|entry| entry.state != ServerState::Lost);
        let round = Self {
            pool: pool.clone(),
            roster: roster.clone(),
            request,
            calls: FuturesUnordered::new(),
            failures: servers.clone().map(|entry| (entry.id, Failure::Silent)).collect(),
            server_count: servers.clone().count(),
            quorums: CatalogQuorums::compute(servers.map(|entry| entry.rack.as_str())),
        };
        round.failures.keys().for_each(|server| round.schedule_call(*server, Duration::ZERO));
        round
    }

    fn schedule_call(&self, server: ServerId, delay: Duration) {
        let (pool, request) = (self.pool.clone(), self.request.clone());
        let call = async move {
            sleep(delay).await;
            let result = pool.send(server, Lane::Interactive, request, None).await;
            (
                server,
                delay,
                result.map_err(Failure::Call).and_then(|it| it.map_err(Failure::Refused)),
            )
        };
        self.calls.push(call.boxed());
    }

    /// Returns the next reply, or `None` at `deadline`. Once `needed_count` servers have replied, it
    /// waits for none that has failed.
    pub async fn receive_reply(
        &mut self,
        needed_count: usize,
        deadline: Instant,
    ) -> Option<(ServerId, Reply)> {
        while self.count_replies() < needed_count
            || self.failures.values().any(|failure| matches!(failure, Failure::Silent))
        {
            let (server, delay, result) = timeout_at(deadline, self.calls.next()).await.ok()??;
            match result {
                Ok(reply) => return self.failures.remove(&server).map(|_| (server, reply)),
                Err(failure) => {
                    if failure.is_transient() {
                        self.schedule_call(
                            server,
                            (2 * delay).clamp(FIRST_RETRY_DELAY, MAX_RETRY_DELAY),
                        );
                    }
                    self.record_failure(server, failure);
                }
            }
        }
        None
    }

    /// Records that the reply of `server` does not count.
    pub fn record_failure(&mut self, server: ServerId, failure: Failure) {
        self.failures.insert(server, failure);
    }

    /// Returns the number of replies that count.
    pub fn count_replies(&self) -> usize {
        self.server_count - self.failures.len()
    }

    /// Returns whether a server has delivered a newer roster, which needs a new round.
    pub fn has_old_roster(&self) -> bool {
        self.pool.get_roster().serial > self.roster.serial
    }

    /// Lists the name of each server without a usable reply, and the reason.
    pub fn list_failures(&self) -> Vec<(String, Failure)> {
        let failures = self.failures.iter();
        failures.map(|(server, it)| (self.roster.get_server_name(server), it.clone())).collect()
    }

    /// Fails unless `needed_count` replies count.
    pub fn check_quorum(
        &self,
        operation: &'static str,
        needed_count: usize,
    ) -> Result<(), Unavailable> {
        match self.count_replies() {
            usable_count if usable_count < needed_count => Err(Unavailable {
                operation,
                needed_count,
                usable_count,
                failures: self.list_failures(),
            }),
            _ => Ok(()),
        }
    }
}

/// Returns a catalog with every change that had returned before the call.
pub async fn fetch_catalog(pool: &Pool, deadline: Instant) -> Result<Arc<Catalog>, Unavailable> {
    loop {
        // A server's catalog precedes any reply.
        let mut round = GridRound::start(pool, Request::GetStatus);
        let needed_count = round.quorums.read;
        while round.count_replies() < needed_count
            && !round.has_old_roster()
            && round.receive_reply(needed_count, deadline).await.is_some()
        {}
        if !round.has_old_roster() {
            round.check_quorum("reading the snapshot catalog", needed_count)?;
            return Ok(pool.get_catalog_cell().get_catalog());
        }
    }
}
