//! Catch-ups whose files change faster than they can be copied.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::{Encoding, File};
use truckee_protocol::{FileRequest, Refusal, Reply, Request};
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler, Lane, Outcome};

use crate::support::*;

/// A share of this size needs a permit for a large copy.
const FILE_BYTES: usize = 2700 << 10;

#[test]
fn endless_catch_ups_do_not_block_that_of_an_idle_file() {
    run_simulation(async {
        let grid = start_grid(5, 5, 0);
        let (client, mut files) = (grid.create_client(), Vec::new());
        for _ in 0..4 {
            let encoding = Encoding::new(1, 5, 0, 4 * KIB).unwrap();
            files.push(client.create_file(encoding, 0).await.unwrap());
        }
        let refuse_uploads = |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(_, FileRequest::Stage { .. }) => Outcome::Ready(Err(Refusal::DiskFull)),
            _ => handler.handle_request(caller, request),
        };
        grid.set_interceptor(0, Some(Arc::new(refuse_uploads)));
        grid.get_network().set_extra_delay(grid.get_node(0), Duration::from_millis(100));
        let rewrite_file = async |file: &File| {
            let file = grid.create_client().open_file(file.get_capability()).await.unwrap();
            loop {
                file.write(0, vec![1; FILE_BYTES]).await.unwrap();
                sleep(Duration::from_millis(700)).await;
            }
        };
        let wait_for_catch_up = async {
            sleep(Duration::from_secs(3)).await;
            let file = grid.create_client().open_file(files[3].get_capability()).await.unwrap();
            file.write(0, vec![1; FILE_BYTES]).await.unwrap();
            let request = Request::File(file.get_capability().get_file_id(), FileRequest::Inspect);
            let (server, start_time) = (grid.get_server_id(0), Instant::now());
            loop {
                sleep(Duration::from_secs(1)).await;
                let response =
                    client.get_pool().send(server, Lane::Interactive, request.clone(), None);
                let Ok(Ok(Reply::Share(report))) = response.await else { continue };
                if report.acceptor.applied_version.0 >= 2 {
                    return;
                }
                assert!(
                    start_time.elapsed().as_secs() < 40,
                    "the idle file's share is still behind"
                );
            }
        };
        tokio::select! {
            biased;
            _ = join_all(files[..3].iter().map(rewrite_file)) => unreachable!(),
            () = wait_for_catch_up => {}
        }
    });
}
