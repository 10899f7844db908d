//! Requests to all servers of the grid, and the read of the snapshot catalog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout_at};
use truckee_protocol::{
    Catalog, CatalogQuorums, CatalogReply, CatalogRequest, RackLayout, Refusal, Reply, Request,
    ServerId, ServerState, VerifiedRoster,
};
use truckee_transport::{Lane, Pool};

use crate::{Failure, Unavailable};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a read waits for a read quorum before it accepts fewer servers in enough racks.
const READ_QUORUM_TIMEOUT: Duration = Duration::from_secs(2);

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
            let is_store = request == Request::Catalog(CatalogRequest::Store);
            let result = match pool.send(server, Lane::Interactive, request, None).await {
                // Release 0.3.0 takes this request only from managers. Its catalog precedes the refusal.
                Ok(Err(Refusal::Forbidden)) if is_store => {
                    Ok(Ok(Reply::Catalog(CatalogReply::default())))
                }
                result => result,
            };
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

    /// Returns the reason of each server without a usable reply.
    pub fn get_failures(&self) -> &BTreeMap<ServerId, Failure> {
        &self.failures
    }

    /// Iterates over the rack of each server that has a usable reply, or each other one if not `has_replied`.
    pub fn list_racks(&self, has_replied: bool) -> impl Iterator<Item = &str> {
        let servers = self.roster.servers.iter().filter(move |entry| {
            entry.state != ServerState::Lost && self.failures.contains_key(&entry.id) != has_replied
        });
        servers.map(|entry| entry.rack.as_str())
    }

    /// Returns whether the servers without a usable reply are too few to complete a write, or to tell a
    /// client that no newer catalog exists.
    pub fn has_tolerable_absence(&self) -> bool {
        self.quorums.is_tolerable_absence(self.list_racks(false))
            && !RackLayout::from_roster(&self.roster).can_hold_read_quorum(self.list_racks(false))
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
        match self.count_replies() < needed_count {
            true => Err(self.build_error(operation, needed_count)),
            false => Ok(()),
        }
    }

    /// Returns the error of `operation`, which names each server without a usable reply.
    pub fn build_error(&self, operation: &'static str, needed_count: usize) -> Unavailable {
        let (usable_count, failures) = (self.count_replies(), self.list_failures());
        Unavailable { operation, needed_count, usable_count, failures }
    }
}

/// Exchanges catalogs with enough synced servers to learn every acknowledged change.
async fn exchange_catalogs(pool: &Pool, deadline: Instant) -> Result<(), Unavailable> {
    'roster: loop {
        // A server's catalog precedes any reply.
        let mut round = GridRound::start(pool, Request::Catalog(CatalogRequest::Store));
        let (needed_count, mut revoked_serials) = (round.quorums.read, Vec::new());
        let quorum_deadline = deadline.min(Instant::now() + READ_QUORUM_TIMEOUT);
        while round.count_replies() < needed_count {
            // Servers that were added to the roster and have never run must not block the read.
            let has_enough_racks = round.quorums.exceeds_absence(round.list_racks(true));
            let deadline = if has_enough_racks { quorum_deadline } else { deadline };
            match round.receive_reply(needed_count, deadline).await {
                _ if round.has_old_roster() => continue 'roster,
                Some((_, Reply::Catalog(reply))) => {
                    revoked_serials.extend(reply.revoked_catalog.map(|it| it.catalog.serial));
                }
                Some((server, _)) => round.record_failure(server, Failure::InvalidReply),
                None if has_enough_racks => break,
                None => return Err(round.build_error("reading the snapshot catalog", needed_count)),
            }
        }
        revoked_serials.retain(|serial| *serial > pool.get_catalog_cell().get_serial());
        if revoked_serials.len() > CatalogQuorums::LIAR_COUNT {
            let operation = "reading the snapshot catalog, whose signer is revoked until a manager \
                             runs or `admin credential revoke` is repeated,";
            return Err(round.build_error(operation, 0));
        }
        return Ok(());
    }
}

/// Returns a catalog with every change that had returned before the call.
pub async fn fetch_catalog(pool: &Pool, deadline: Instant) -> Result<Arc<Catalog>, Unavailable> {
    let cell = pool.get_catalog_cell();
    let known_serial = cell.get_serial();
    exchange_catalogs(pool, deadline).await?;
    let catalog = cell.get_catalog();
    // Its manager may have died after sending it to one server. The others store it before it is shown.
    if catalog.serial > known_serial {
        exchange_catalogs(pool, deadline).await?;
    }
    Ok(catalog)
}
