//! When a write reports an outage that begins during its upload.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, Error, ShareState, StreamPosition};
use truckee_protocol::{FileRequest, Request, StagingStep};
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::{MIB, create_filled_file, drop_request, reopen_file, start_grid};

const REPORT_LIMIT: Duration = Duration::from_secs(10);
const REPLY_DELAY: Duration = Duration::from_secs(3);

/// Uploads with two servers paused, and two others that answer each staging step late and no promise.
/// Returns the time to the error from the upload's start, and from the last step that a quorum took.
async fn measure_outage_report() -> (Duration, Duration) {
    let grid = start_grid(10, 1);
    let file = reopen_file(&grid, &create_filled_file(&grid, 1).await.0).await;
    let (start_time, holders) = (Instant::now(), grid.list_holders(&file));
    let progress_time = Arc::new(Mutex::new(start_time));
    let reply_time = progress_time.clone();
    let delay_reply = move |handler: &dyn Handler, caller: &Caller, request: Request| {
        if !matches!(
            request,
            Request::File(_, FileRequest::Stage { .. } | FileRequest::GetNodes { .. })
        ) {
            return drop_request();
        }
        let (outcome, reply_time) = (handler.handle_request(caller, request), reply_time.clone());
        Outcome::Pending(Box::pin(async move {
            let response = match outcome {
                Outcome::Ready(response) => response,
                Outcome::Pending(response) => response.await,
            };
            sleep(REPLY_DELAY).await;
            *reply_time.lock() = Instant::now();
            response
        }))
    };
    for (paused, liar) in holders[..2].iter().zip(&holders[2..]) {
        grid.get_network().set_paused(grid.get_node(*paused), true);
        grid.set_interceptor(*liar, Some(Arc::new(delay_reply.clone())));
    }
    let data = vec![1; 5 * MIB as usize];
    let result = file.write_stream(StreamPosition::Replace, &data[..], Edit::new()).await;
    let Err(Error::Unavailable(cause)) = result else { panic!("expected an outage: {result:?}") };
    assert_eq!(cause.operation, "preparing the write");
    (start_time.elapsed(), progress_time.lock().elapsed())
}

#[test]
fn outage_is_reported_within_ten_seconds_of_the_last_progress() {
    run_simulation(async {
        let (_, duration) = measure_outage_report().await;
        assert!(duration < REPORT_LIMIT, "{duration:?}");
    });
}

/// Until the promise, these liars are indistinguishable from slow servers, with which the write succeeds.
#[test]
#[should_panic(expected = "the outage was reported after")]
fn outage_is_reported_within_ten_seconds_of_the_start() {
    run_simulation(async {
        let (duration, _) = measure_outage_report().await;
        assert!(duration < REPORT_LIMIT, "the outage was reported after {duration:?}");
    });
}

#[test]
fn shares_that_lag_at_an_outage_add_no_timeout() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let file = reopen_file(&grid, &create_filled_file(&grid, 1).await.0).await;
        for (rank, server) in grid.list_holders(&file).into_iter().enumerate() {
            // Three servers stop one, two and three appends before the others.
            let (max_count, append_count) = (4 + rank.min(3), AtomicUsize::new(0));
            let stop_serving = move |handler: &dyn Handler, caller: &Caller, request: Request| {
                let is_append = matches!(
                    request,
                    Request::File(_, FileRequest::Stage { step: StagingStep::Append(_), .. })
                );
                match append_count.fetch_add(is_append.into(), Ordering::Relaxed) < max_count {
                    true => handler.handle_request(caller, request),
                    false => drop_request(),
                }
            };
            grid.set_interceptor(server, Some(Arc::new(stop_serving)));
        }
        let (start_time, data) = (Instant::now(), vec![1; 64 * MIB as usize]);
        let result = file.write_stream(StreamPosition::Replace, &data[..], Edit::new()).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        assert!(start_time.elapsed() < REPORT_LIMIT, "{:?}", start_time.elapsed());
    });
}

#[test]
fn verification_reports_an_outage_within_ten_seconds() {
    run_simulation(async {
        let grid = &start_grid(10, 1);
        let client = grid.create_client();
        let (file, _) = create_filled_file(grid, 64 * MIB).await;
        let file = client.open_file(file.get_capability()).await.unwrap();
        let mut outage_time = None;
        let result = file.verify(|_, _| {
            grid.get_network().isolate_nodes(&[client.process.get_node()]);
            outage_time.get_or_insert_with(Instant::now);
        });
        let (result, duration) = (result.await, outage_time.unwrap().elapsed());
        let shares = result.unwrap().shares;
        assert!(
            shares.iter().all(|it| matches!(it.state, ShareState::Unreachable(_))),
            "{shares:?}"
        );
        assert!(duration < REPORT_LIMIT, "{duration:?}");
    });
}

#[test]
fn upload_from_a_slow_source_reports_an_outage_within_ten_seconds() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (client, (file, _)) = (grid.create_client(), create_filled_file(&grid, 1).await);
        let file = client.open_file(file.get_capability()).await.unwrap();
        let (mut input, source) = tokio::io::duplex(MIB as usize);
        tokio::spawn(async move {
            while input.write_all(&vec![1; MIB as usize / 4]).await.is_ok() {
                sleep(Duration::from_millis(500)).await;
            }
        });
        let start_outage = async {
            sleep(Duration::from_secs(20)).await;
            grid.get_network().isolate_nodes(&[client.process.get_node()]);
            Instant::now()
        };
        let upload = file.write_stream(StreamPosition::Replace, source, Edit::new());
        let (result, outage_time) = tokio::join!(upload, start_outage);
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        let duration = outage_time.elapsed();
        assert!(duration < REPORT_LIMIT, "the outage was reported after {duration:?}");
    });
}

/// Uploads for 40 s to servers whose seal takes 30 s. Isolates the client `outage_delay` into the seal.
/// Returns the upload's error, if any, and the time from the outage to the result.
fn interrupt_slow_seal(outage_delay: Duration) -> (Option<Error>, Duration) {
    const UPLOAD_DURATION: Duration = Duration::from_secs(40);
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (client, (file, _)) = (grid.create_client(), create_filled_file(&grid, 1).await);
        let file = client.open_file(file.get_capability()).await.unwrap();
        let delay_seal = |handler: &dyn Handler, caller: &Caller, request: Request| {
            let is_seal = matches!(
                request,
                Request::File(_, FileRequest::Stage { step: StagingStep::Seal, .. })
            );
            let outcome = handler.handle_request(caller, request);
            if !is_seal {
                return outcome;
            }
            Outcome::Pending(Box::pin(async move {
                let response = match outcome {
                    Outcome::Ready(response) => response,
                    Outcome::Pending(response) => response.await,
                };
                sleep(Duration::from_secs(30)).await;
                response
            }))
        };
        (0..10).for_each(|server| grid.set_interceptor(server, Some(Arc::new(delay_seal))));
        let (mut input, source) = tokio::io::duplex(MIB as usize);
        let outage_time = Instant::now() + UPLOAD_DURATION + outage_delay;
        let start_outage = async {
            input.write_all(&vec![1; 16 * MIB as usize]).await.unwrap();
            sleep(UPLOAD_DURATION).await;
            drop(input);
            sleep(outage_delay).await;
            grid.get_network().isolate_nodes(&[client.process.get_node()]);
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            result = file.write_stream(StreamPosition::Replace, source, Edit::new()) => result,
            result = start_outage => result,
        };
        (result.err(), outage_time.elapsed())
    })
}

#[test]
fn outage_during_a_seal_is_reported_within_ten_seconds() {
    for outage_delay in [1, 20].map(Duration::from_secs) {
        let (error, duration) = interrupt_slow_seal(outage_delay);
        assert!(matches!(error, Some(Error::Unavailable(_))), "{error:?}");
        assert!((6..10).contains(&duration.as_secs()), "{duration:?}");
    }
}

#[test]
fn seal_waits_for_the_slow_syncs_of_reachable_servers() {
    let (error, _) = interrupt_slow_seal(Duration::from_secs(100));
    assert!(error.is_none(), "{error:?}");
}

/// Each reachable server refuses the proposal as expired, and no new round has a quorum.
#[test]
fn write_after_a_stop_of_the_clock_reports_an_outage_within_its_timeout() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let client = grid.create_client();
        let file = client.create_file(Default::default(), 0).await.unwrap();
        for _ in 0..3 {
            file.write(0, "old").await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        let (network, node) = (grid.get_network(), client.process.get_node());
        let unreachable_nodes = Vec::from_iter((4..10).map(|server| grid.get_node(server)));
        network.block_direction(&[node], &unreachable_nodes);
        network.block_direction(&unreachable_nodes, &[node]);
        sleep(Duration::from_secs(10)).await;
        network.rewind_boot_clock(node, Duration::from_secs(10));
        let start_time = Instant::now();
        let result = file.write(0, "new").await;
        assert!(
            matches!(result, Err(Error::Unavailable(_) | Error::Indeterminate { .. })),
            "{result:?}"
        );
        assert!(start_time.elapsed() < REPORT_LIMIT, "{:?}", start_time.elapsed());
    });
}
