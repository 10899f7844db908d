//! An upload reports full disks only if they are why it lacks a quorum.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::sleep;
use truckee_client::{Edit, Error, StreamPosition};
use truckee_protocol::{FileRequest, Refusal, Request};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::{KIB, create_filled_file, reopen_file, start_grid};

const UPLOAD_BYTES: usize = 8 << 20;

fn refuse_stagings(grid: &SimulatedGrid, servers: &[usize]) {
    let refuse_staging = |handler: &dyn Handler, caller: &Caller, request| match request {
        Request::File(_, FileRequest::Stage { .. }) => Outcome::Ready(Err(Refusal::DiskFull)),
        _ => handler.handle_request(caller, request),
    };
    servers.iter().for_each(|server| grid.set_interceptor(*server, Some(Arc::new(refuse_staging))));
}

#[test]
fn outage_beside_a_full_disk_is_no_lack_of_space() {
    for (full_count, killed_count, expects_disk_full) in
        [(1, 5, false), (1, 4, false), (4, 0, true)]
    {
        run_simulation(async move {
            let grid = start_grid(10, 0);
            let (file, _) = create_filled_file(&grid, 64 * KIB).await;
            let holders = grid.list_holders(&file);
            refuse_stagings(&grid, &holders[..full_count]);
            holders[full_count..][..killed_count]
                .iter()
                .for_each(|server| grid.kill_server(*server));
            let data = vec![7; UPLOAD_BYTES];
            match file.write_stream(StreamPosition::Offset(0), &data[..], Edit::new()).await {
                Err(Error::DiskFull { .. }) if expects_disk_full => {}
                Err(Error::Unavailable(_)) if !expects_disk_full => {}
                result => panic!("{full_count} full, {killed_count} killed: {result:?}"),
            }
        });
    }
}

#[test]
fn deletion_beside_two_full_disks_is_no_lack_of_space() {
    for is_same_client in [true, false] {
        run_simulation(async move {
            let grid = start_grid(10, 0);
            let (file, _) = create_filled_file(&grid, 64 * KIB).await;
            let deleter =
                if is_same_client { file.clone() } else { reopen_file(&grid, &file).await };
            refuse_stagings(&grid, &grid.list_holders(&file)[..2]);
            let (mut input, source) = tokio::io::duplex(2 * UPLOAD_BYTES);
            let delete_file = async move {
                input.write_all(&vec![7; UPLOAD_BYTES]).await.unwrap();
                sleep(Duration::from_secs(1)).await;
                deleter.delete().await.unwrap();
                input.write_all(&vec![7; UPLOAD_BYTES]).await.unwrap();
            };
            let upload = file.write_stream(StreamPosition::Offset(0), source, Edit::new());
            let (result, ()) = tokio::join!(biased; upload, delete_file);
            assert!(matches!(result, Err(Error::Deleted)), "{result:?}");
        });
    }
}
