//! Decides whether the servers that lack a catalog can be a quorum of some file.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use truckee_protocol::{CatalogQuorums, Reply, Request, count_rack_sizes};
use truckee_quorum::{Failure, GridRound, Unavailable};
use truckee_transport::Pool;

/// The wait for the servers' searches of their shares.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The smallest read quorum of a file that tolerates two liars, since W is below N.
const MIN_READ_QUORUM: usize = CatalogQuorums::LIAR_COUNT + 2;
const OPERATION: &str = "reaching every file's servers";

/// Fails if the servers without a reply in `round` may be a quorum of some file.
pub(super) async fn check_absence(pool: &Pool, round: &mut GridRound) -> Result<(), Unavailable> {
    if !round.has_tolerable_absence() {
        return Err(round.build_error(OPERATION, 0));
    }
    // No default encoding of any grid has a read quorum in one rack.
    if round.get_failures().len() < MIN_READ_QUORUM
        || count_rack_sizes(round.list_racks(false)).len() < 2
        || pool.get_roster().feature_level < Request::FIND_READ_QUORUM_FEATURE_LEVEL
    {
        return Ok(());
    }
    search_placements(pool, round).await
}

/// Fails if a server has a placement with R members that are absent from `round`. A file keeps the
/// encoding and the placement that it got from an earlier roster.
async fn search_placements(pool: &Pool, round: &mut GridRound) -> Result<(), Unavailable> {
    let absent_servers = BTreeSet::from_iter(round.get_failures().keys().copied());
    let mut search = GridRound::start(pool, Request::FindReadQuorum(absent_servers.clone()));
    let deadline = Instant::now() + SEARCH_TIMEOUT;
    while search.get_failures().keys().any(|server| !absent_servers.contains(server))
        && let Some((server, reply)) = search.receive_reply(usize::MAX, deadline).await
    {
        match reply {
            Reply::Done => {}
            Reply::Placement(placement)
                if placement.has_read_quorum_in(&absent_servers)
                    && pool
                        .get_roster()
                        .check_placement(&placement.file_id, &placement)
                        .is_ok() =>
            {
                return Err(round.build_error(OPERATION, 0));
            }
            _ => search.record_failure(server, Failure::InvalidReply),
        }
    }
    // Every file then has an honest member among the servers that have searched.
    match search.quorums.is_tolerable_absence(search.list_racks(false)) {
        true => Ok(()),
        false => Err(search.build_error(OPERATION, 0)),
    }
}
