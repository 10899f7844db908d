//! Asks the witnesses whether a server that has no local record of a store has run before, and has
//! them save its first position. [`FirstStart`] has the rule.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use truckee_protocol::machine::first_start::{FirstStart, HeldPosition};
use truckee_protocol::{Reply, Request, ServerId, SignedPosition, select_witnesses};
use truckee_transport::{Lane, Pool};

use crate::Server;

const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Sends `position` to `witnesses`. Returns those that answer, each with the position that it has saved for
/// the pool's server.
async fn fetch_positions(
    pool: &Pool,
    witnesses: impl IntoIterator<Item = ServerId>,
    position: Option<Arc<SignedPosition>>,
) -> Vec<(ServerId, Option<Arc<SignedPosition>>)> {
    let fetch_position = async |witness| {
        let request = Request::KeepPosition { position: position.clone(), checked: None };
        match timeout(WITNESS_TIMEOUT, pool.send(witness, Lane::Interactive, request, None)).await {
            Ok(Ok(Ok(Reply::Position(position)))) => Some((witness, position)),
            _ => None,
        }
    };
    join_all(witnesses.into_iter().map(fetch_position)).await.into_iter().flatten().collect()
}

/// Returns whether a witness that answers now holds a position that the server `id` has signed.
pub(crate) async fn has_signed_position(pool: &Pool, id: ServerId) -> bool {
    let answers = fetch_positions(pool, select_witnesses(&pool.get_roster(), &id), None).await;
    answers.into_iter().filter_map(|(_, position)| position).any(|it| it.is_signed_by(&id.0))
}

/// Returns once the store is established or rejected.
pub(super) async fn verify_first_start(server: &Server) {
    let (detector, mut first_start) = (&server.rollback_detector, FirstStart::default());
    let mut warning_time = Instant::now() + WARNING_INTERVAL;
    while !detector.get_store_status().is_final() {
        let roster = server.pool.get_roster();
        let witnesses = select_witnesses(&roster, &server.id);
        let awaited_witnesses = first_start.list_awaited_witnesses(&witnesses);
        for (witness, position) in
            fetch_positions(&server.pool, awaited_witnesses, detector.sign_position()).await
        {
            let held = match position {
                None => HeldPosition::Absent,
                Some(position) if detector.is_position_lost(&position) => {
                    HeldPosition::OfAnotherStore
                }
                Some(_) => HeldPosition::OfThisStore,
            };
            first_start.handle_reply(witness, held);
        }
        // A manager's probe may have rejected the store during the round.
        if detector.get_store_status().is_final() {
            return;
        }
        let get_rack = |id: &ServerId| roster.get_server(id).map(|entry| &entry.rack);
        let has_advanced = first_start.finish_round(&witnesses, get_rack);
        detector.set_store_status(first_start.get_status());
        if has_advanced {
            continue;
        }
        let silent_witnesses = first_start.list_awaited_witnesses(&witnesses);
        if Instant::now() >= warning_time {
            warning_time += WARNING_INTERVAL;
            let names: Vec<_> =
                silent_witnesses.iter().map(|id| roster.get_server_name(id)).collect();
            tracing::warn!(
                silent_witnesses = names.join(", "),
                "this new server takes no shares until two thirds of its witnesses, and all outside two racks, have answered"
            );
        }
        sleep(RETRY_DELAY).await;
    }
}
