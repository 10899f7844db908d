//! Keeps a few slow servers from delaying a creation.

use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use truckee_protocol::{FileRequest, ServerId, ShareSet};
use truckee_quorum::{Event, Round};
use truckee_transport::Pool;

use crate::Client;
use crate::server_status::start_probe_transfer;

/// TCP, TLS, admission and the request take four.
const FIRST_PROBE_ROUND_TRIPS: u32 = 6;
const MIN_STRAGGLER_WAIT: Duration = Duration::from_millis(10);

/// Returns how long a step that began at `start_time` waits for its last servers, now that the others
/// have answered. They may double its duration.
pub(super) fn compute_straggler_deadline(start_time: Instant) -> Instant {
    Instant::now() + MIN_STRAGGLER_WAIT.max(start_time.elapsed())
}

/// Waits for the outstanding requests of `creation`, and repeats those that fail transiently in `retries`.
/// It adds the new shares to `created_shares`.
pub(super) async fn finish_creation(
    pool: Pool,
    mut creation: Round,
    mut retries: Round,
    created_shares: &Mutex<ShareSet>,
) {
    let placement = creation.get_placement();
    let request = FileRequest::Create { placement, uses_reserve: false, needs_sync: true };
    let deadline = creation.get_deadline();
    loop {
        let [is_creating, is_retrying] =
            [&creation, &retries].map(|round| !round.get_outstanding_shares().is_empty());
        tokio::select! {
            biased;
            event = creation.receive_event(None), if is_creating => match event {
                Event::Failed(index, failure) if failure.is_transient() => {
                    retries.send_to_shares(ShareSet::from_iter([index]), &request)
                }
                Event::Ended => match pool.postpone_deadline(deadline) {
                    time if time > creation.get_deadline() => creation.set_deadline(time),
                    _ => return,
                },
                Event::Reply(index, _) => created_shares.lock().insert(index),
                _ => {}
            },
            event = retries.receive_event(None), if is_retrying => match event {
                Event::Ended | Event::Moved => return,
                Event::Reply(index, _) => created_shares.lock().insert(index),
                _ => {}
            },
            else => return,
        }
    }
}

impl Client {
    /// Probes `servers`. Returns early with the late ones, if they are few and `may_skip` allows each.
    /// While it waits for those, it already probes as many spares.
    pub(super) async fn probe_candidates(
        &self,
        servers: &[ServerId],
        may_skip: impl Fn(&ServerId) -> bool,
        list_spares: impl Fn(usize) -> Vec<ServerId>,
        deadline: &mut Instant,
    ) -> Vec<ServerId> {
        let (start_time, mut late_servers) = (Instant::now(), servers.to_vec());
        let (transfer, probe_deadline) = (start_probe_transfer(), *deadline);
        let start_probe = |&server: &ServerId| {
            let (client, transfer) = (self.clone(), transfer.clone());
            async move { client.probe_server(server, &transfer, probe_deadline).map(|()| server).await }
        };
        let mut probes: FuturesUnordered<_> = servers.iter().map(start_probe).collect();
        while let Some(server) = probes.next().await {
            late_servers.retain(|late| *late != server);
            if late_servers.len() <= servers.len() / 4 && late_servers.iter().all(&may_skip) {
                break;
            }
        }
        // The other results may be cached, so a late server also gets the time to connect.
        let latencies = servers.iter().filter_map(|server| self.0.pool.estimate_latency(*server));
        let mut latencies: Vec<_> = latencies.collect();
        latencies.sort_unstable();
        let median_latency = latencies.get(latencies.len() / 2).copied().unwrap_or_default();
        let straggler_deadline = compute_straggler_deadline(start_time)
            .max(start_time + FIRST_PROBE_ROUND_TRIPS * median_latency);
        let hedge_time = Instant::now() + (straggler_deadline - Instant::now()) / 3;
        for time in [hedge_time, straggler_deadline] {
            while let Ok(Some(server)) = timeout_at(time, probes.next()).await {
                late_servers.retain(|late| *late != server);
            }
            if time == hedge_time && !late_servers.is_empty() {
                let spares = list_spares(late_servers.len());
                tokio::spawn(join_all(spares.iter().map(start_probe)));
            }
        }
        if !probes.is_empty() {
            // Their results spare later creations the wait.
            tokio::spawn(probes.count());
        }
        *deadline += transfer.get_link_wait();
        late_servers
    }
}
