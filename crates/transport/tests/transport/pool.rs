//! Ordering, proofs, timeouts and reconnection, on a paused clock.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::future::{join_all, pending};
use tokio::time::{Instant, sleep};
use truckee_format::{FileId, SigningKey};
use truckee_protocol::ServerEntry;
use truckee_protocol::{FileRequest, MAX_MESSAGE_BYTES, Refusal, Reply, Request, ServerId};
use truckee_transport::*;

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn requests_are_sent_in_order_after_their_futures_and_pool_are_dropped() {
    let grid = Grid::new(echo_request);
    let requests: Vec<_> = (0..2000).map(|index| create_upload(index * 7 % 5000)).collect();
    let pool = grid.create_pool();
    for request in &requests {
        drop(pool.send(get_server_id(), Lane::Interactive, request.clone(), None));
    }
    drop(pool);
    sleep(SECOND).await;
    assert!(grid.handler.calls.lock().iter().map(|(_, request)| request).eq(&requests));
    assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 0);
}

#[tokio::test(start_paused = true)]
async fn replies_arrive_in_completion_order_and_a_slow_one_outlives_the_stall_timeout() {
    let grid = Grid::new(|request| match request {
        Request::GetStatus => Outcome::Ready(Err(Refusal::Syncing)),
        _ => reply_after(60 * SECOND, Ok(Reply::Done)),
    });
    let (pool, start_time) = (grid.create_pool(), Instant::now());
    let slow = pool.send(get_server_id(), Lane::Bulk, create_read(1), None);
    let fast = pool.send(get_server_id(), Lane::Bulk, Request::GetStatus, None);
    assert_eq!((fast.await, start_time.elapsed()), (Ok(Err(Refusal::Syncing)), Duration::ZERO));
    assert_eq!(slow.await, Ok(Ok(Reply::Done)));
    let traffic = pool.get_traffic();
    assert!(traffic.request_count == 2 && traffic.bytes_sent > 0 && traffic.bytes_received > 0);
}

#[tokio::test(start_paused = true)]
async fn only_the_key_of_the_requested_file_makes_a_writer() {
    let grid = Grid::new(echo_request);
    let pool = grid.create_pool();
    // Twice over more files than the caches hold.
    for index in (0..600_u16).chain(0..600) {
        let mut seed = [0; 32];
        seed[..2].copy_from_slice(&index.to_le_bytes());
        let key = std::sync::Arc::new(SigningKey::from_seed(seed));
        let request = Request::File(FileId(key.get_public_key()), FileRequest::Locate);
        for (writer_key, expected) in
            [(Some(&key), true), (None, false), (Some(&create_key(OTHER)), false)]
        {
            pool.send(get_server_id(), Lane::Interactive, request.clone(), writer_key)
                .await
                .unwrap()
                .unwrap();
            assert_eq!(grid.handler.calls.lock().pop().unwrap().0.is_writer, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unanswered_request_raises_the_estimate_and_expires_alone() {
    let grid = Grid::new(|request| match request {
        Request::GetStatus => echo_request(request),
        _ => Outcome::Pending(pending().boxed()),
    });
    let (pool, server) = (grid.create_pool(), get_server_id());
    assert_eq!(pool.estimate_latency(server), Some(Duration::ZERO));
    let unanswered = pool.send(server, Lane::Interactive, create_read(1), None);
    sleep(7 * SECOND).await;
    assert_eq!(pool.estimate_latency(server), Some(7 * SECOND));
    assert_eq!(unanswered.await, Err(CallError::TimedOut));
    assert!(pool.estimate_latency(server).is_some());
    assert_eq!(pool.probe(server).await, Ok(Ok(Reply::Done)));
}

#[tokio::test(start_paused = true)]
async fn estimate_follows_the_round_trip() {
    let round_trip = Duration::from_millis(20);
    let grid = Grid::new(move |_| reply_after(round_trip, Ok(Reply::Done)));
    let pool = grid.create_pool();
    for _ in 0..50 {
        pool.probe(get_server_id()).await.unwrap().unwrap();
    }
    let estimate = pool.estimate_latency(get_server_id()).unwrap();
    assert!(estimate.abs_diff(round_trip) < Duration::from_millis(1), "{estimate:?}");
}

#[tokio::test(start_paused = true)]
async fn restarted_server_is_used_again_without_traffic() {
    let grid = Grid::new(echo_request);
    let (pool, server) = (grid.create_pool(), get_server_id());
    pool.probe(server).await.unwrap().unwrap();
    grid.network.remove_server(server);
    for _ in 0..1000 {
        sleep(Duration::from_millis(10)).await;
        assert_eq!(pool.estimate_latency(server), None);
    }
    let error = pool.probe(server).await.unwrap_err();
    assert_eq!(error.to_string(), "is unreachable: connection refused");
    grid.start_server();
    sleep(Duration::from_millis(250)).await;
    assert_eq!(pool.estimate_latency(server), None);
    sleep(Duration::from_millis(1)).await;
    assert_eq!(pool.estimate_latency(server), Some(Duration::ZERO));
    assert_eq!(pool.probe(server).await, Ok(Ok(Reply::Done)));
}

#[tokio::test(start_paused = true)]
async fn idle_connection_closes_without_marking_the_server_unreachable() {
    let grid = Grid::new(echo_request);
    let pool = grid.create_pool();
    pool.probe(get_server_id()).await.unwrap().unwrap();
    sleep(200 * SECOND).await;
    assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 0);
    assert_eq!(pool.estimate_latency(get_server_id()), Some(Duration::ZERO));
    assert_eq!(pool.probe(get_server_id()).await, Ok(Ok(Reply::Done)));
}

#[tokio::test(start_paused = true)]
async fn requests_past_a_limit_fail_at_once() {
    let grid = Grid::new(|_| Outcome::Ready(Ok(Reply::Done)));
    let (pool, server) = (grid.create_pool(), get_server_id());
    let send = |lane, request| pool.send(server, lane, request, None);
    let error = send(Lane::Bulk, create_upload(MAX_MESSAGE_BYTES)).now_or_never();
    assert_eq!(error, Some(Err(CallError::TooLarge)));
    let mut accepted: Vec<_> = (0..15).map(|_| send(Lane::Bulk, create_upload(1 << 20))).collect();
    accepted.extend((0..16384).map(|_| pool.probe(server)));
    for refused in [send(Lane::Bulk, create_upload(1 << 20)), pool.probe(server)] {
        assert_eq!(refused.now_or_never(), Some(Err(CallError::QueueFull)));
    }
    assert!(join_all(accepted).await.iter().all(|response| *response == Ok(Ok(Reply::Done))));
    let unknown = ServerId(create_key(OTHER).get_public_key());
    assert_eq!(pool.probe(unknown).await, Err(CallError::RevokedServer));
    assert_eq!(pool.estimate_latency(unknown), None);
}

/// Its lookups take as long as two failovers between name servers, and its connections are refused.
struct SlowResolver;

impl Network for SlowResolver {
    fn resolve_address(&self, _: &str) -> BoxFuture<'static, std::io::Result<()>> {
        Box::pin(async {
            tokio::time::sleep(Duration::from_secs(10)).await;
            Ok(())
        })
    }

    fn connect(&self, _: &ServerEntry) -> BoxFuture<'static, std::io::Result<Link>> {
        Box::pin(async { Err(std::io::Error::other("refused")) })
    }
}

#[tokio::test(start_paused = true)]
async fn lookup_does_not_count_toward_the_connect_timeout() {
    let roster = create_cell(sign_roster(1, |_| {}));
    let pool = Pool::new(std::sync::Arc::new(SlowResolver), None, roster, PoolOptions::default());
    assert_eq!(pool.probe(get_server_id()).await, Err(CallError::Unreachable("refused".into())));
}
