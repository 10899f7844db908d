//! Sends the server's position to its witnesses, and checks the positions that they hold.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until, timeout};
use truckee_protocol::{DurablePosition, Reply, Request, ServerId, select_witnesses};
use truckee_transport::Lane;

use super::first_start::verify_first_start;
use crate::Server;

/// After its start, a server contacts one running witness in this time, whatever the size of the grid.
const PUBLISH_INTERVAL: Duration = Duration::from_secs(1);

/// Stores the current position on `witness`, which was last seen to hold `checked`.
async fn publish_position(
    server: &Server,
    witness: ServerId,
    checked: &mut Option<DurablePosition>,
) {
    let detector = &server.rollback_detector;
    let exchange = async {
        // If the witness holds another position, the second request replaces that one.
        for _ in 0..2 {
            let position = detector.sign_position();
            let request = Request::KeepPosition { position: position.clone(), checked: *checked };
            let response = server.pool.send(witness, Lane::Interactive, request, None).await;
            let Ok(Ok(Reply::Position(held))) = response else { return };
            held.iter().for_each(|held| detector.check_position(held));
            detector.record_witness_answer(witness);
            *checked = held.as_ref().map(|held| held.content);
            if position == held {
                return;
            }
        }
    };
    let _ = timeout(PUBLISH_INTERVAL, exchange).await;
}

pub(super) async fn run_publisher(server: &Server) {
    verify_first_start(server).await;
    let mut roster = server.pool.get_roster();
    let mut witnesses: BTreeMap<_, _> =
        select_witnesses(&roster, &server.id).into_iter().map(|id| (id, None)).collect();
    join_all(witnesses.iter_mut().map(|(id, checked)| publish_position(server, *id, checked)))
        .await;
    server.rollback_detector.mark_witnesses_asked();
    let mut next_time = Instant::now() + PUBLISH_INTERVAL;
    for turn in 0_usize.. {
        sleep_until(next_time).await;
        next_time = Instant::now() + PUBLISH_INTERVAL;
        if roster.serial != server.pool.get_roster().serial {
            roster = server.pool.get_roster();
            let selected = select_witnesses(&roster, &server.id).into_iter();
            witnesses = selected.map(|id| (id, witnesses.remove(&id).flatten())).collect();
        }
        let index = turn % witnesses.len().max(1);
        // Restarted shares may be waiting for a witness that has not answered yet.
        let due_witnesses = witnesses.iter_mut().enumerate().filter(|(witness_index, (id, _))| {
            *witness_index == index || !server.rollback_detector.has_witness_answered(id)
        });
        join_all(due_witnesses.map(|(_, (id, checked))| publish_position(server, *id, checked)))
            .await;
    }
}
