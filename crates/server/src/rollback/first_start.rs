//! Asks the witnesses whether a server that has no local record of a store has run before.
//!
//! A reinstalled host whose disk is not mounted has the same files as a new server. Until the witnesses
//! have answered, its store is *provisional*: it takes no share and signs no position.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use truckee_protocol::{Reply, Request, ServerId, SignedPosition, select_witnesses};
use truckee_transport::{Lane, Pool};

use crate::Server;

const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Whether the open store is the one that the grid knows as this server's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StoreStatus {
    /// The store is new, and too few witnesses have answered.
    Provisional,
    /// The server has recorded the store, or no witness knows of another.
    Established,
    /// The server has signed a position on another store, and must exit.
    Rejected,
}

/// Returns the witnesses that answer, each with the position that it holds for the pool's server.
async fn fetch_positions(
    pool: &Pool,
    witnesses: impl IntoIterator<Item = ServerId>,
) -> Vec<(ServerId, Option<Arc<SignedPosition>>)> {
    let fetch_position = async |witness| {
        let request = Request::KeepPosition { position: None, checked: None };
        match timeout(WITNESS_TIMEOUT, pool.send(witness, Lane::Interactive, request, None)).await {
            Ok(Ok(Ok(Reply::Position(position)))) => Some((witness, position)),
            _ => None,
        }
    };
    join_all(witnesses.into_iter().map(fetch_position)).await.into_iter().flatten().collect()
}

/// Returns whether a witness that answers now holds a position that the server `id` has signed.
pub(crate) async fn has_signed_position(pool: &Pool, id: ServerId) -> bool {
    let answers = fetch_positions(pool, select_witnesses(&pool.get_roster(), &id)).await;
    answers.into_iter().filter_map(|(_, position)| position).any(|it| it.is_signed_by(&id.0))
}

/// Returns once the store is not provisional. Two thirds of the witnesses establish it, so a new grid
/// serves while two of its racks have never started.
pub(super) async fn verify_first_start(server: &Server) {
    let (detector, mut answered_witnesses) = (&server.rollback_detector, BTreeSet::new());
    let mut warning_time = Instant::now() + WARNING_INTERVAL;
    while detector.get_store_status() == StoreStatus::Provisional {
        let roster = server.pool.get_roster();
        let witnesses = BTreeSet::from_iter(select_witnesses(&roster, &server.id));
        for (witness, position) in
            fetch_positions(&server.pool, &witnesses - &answered_witnesses).await
        {
            position.inspect(|position| detector.check_position(position));
            answered_witnesses.insert(witness);
        }
        let silent_witnesses = &witnesses - &answered_witnesses;
        if silent_witnesses.len() <= witnesses.len().div_ceil(3) {
            return detector.resolve_provisional_store(StoreStatus::Established);
        }
        if Instant::now() >= warning_time {
            warning_time += WARNING_INTERVAL;
            let names: Vec<_> =
                silent_witnesses.iter().map(|id| roster.get_server_name(id)).collect();
            tracing::warn!(
                silent_witnesses = names.join(", "),
                "this new server takes no shares until two thirds of its witnesses have answered"
            );
        }
        sleep(RETRY_DELAY).await;
    }
}
