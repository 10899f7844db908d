//! A writer dies while it proposes a staged write that is too large to copy within a timeout.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, StreamPosition};
use truckee_format::View;
use truckee_protocol::{FileRequest, Refusal, Request};
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler, Outcome};

use crate::old_disks::kill_servers;
use crate::support::{
    KIB, MIB, assert_contents, create_filled_file, drop_request, reopen_file, start_grid,
    wait_until_current,
};

/// Neither end of the write is aligned, so two segments travel with the proposal.
const OFFSET: usize = 100;
const LENGTH: usize = 6 * MIB as usize;

/// Fails the servers of `failed_indexes` `delay` after the proposal has reached `holder_count` shares.
/// Only the first `staging_count` shares receive the upload.
async fn run_case(
    holder_count: usize,
    failed_indexes: &[usize],
    delay: Duration,
    staging_count: usize,
) {
    let grid = start_grid(10, holder_count as u64);
    let (file, old_contents) = create_filled_file(&grid, 12 * KIB).await;
    wait_until_current(&file).await;
    let (servers, writer) = (grid.list_holders(&file), grid.create_client());
    let writer_key = writer.key.get_public_key();
    for (index, server) in servers.iter().enumerate() {
        let filter = move |handler: &dyn Handler, caller: &Caller, request: Request| match &request
        {
            Request::File(_, FileRequest::Propose { .. })
                if index >= holder_count && caller.key == writer_key =>
            {
                drop_request()
            }
            Request::File(_, FileRequest::Stage { .. }) if index >= staging_count => {
                Outcome::Ready(Err(Refusal::Forbidden))
            }
            // This stands for a link on which no copy of the proposal ends in time.
            Request::File(_, FileRequest::ReadRange { view: View::Accepted(_), range, .. })
                if range.count_segments() > 2 =>
            {
                drop_request()
            }
            _ => handler.handle_request(caller, request),
        };
        grid.set_interceptor(*server, Some(Arc::new(filter)));
    }
    let data = grid.fork_generator().generate_bytes(LENGTH);
    let new_contents = [&old_contents[..OFFSET], &data].concat();
    let handle = writer.open_file(file.get_capability()).await.unwrap();
    writer.process.spawn_task(async move {
        handle.write_stream(StreamPosition::Offset(OFFSET as u64), &data[..], Edit::new()).await
    });
    sleep(Duration::from_millis(500)).await;
    writer.process.kill_process();
    sleep(delay).await;
    kill_servers(&grid, &Vec::from_iter(failed_indexes.iter().map(|index| servers[*index])));
    let reader = reopen_file(&grid, &file).await;
    let is_applied = reader.get_status().await.expect("first read").version.0 == 2;
    let mut contents = if is_applied { new_contents } else { old_contents };
    assert_contents(&reader, &contents).await;
    reader.append("next").await.unwrap();
    contents.extend(b"next");
    assert_contents(&file, &contents).await;
}

#[test]
fn read_does_not_wait_for_a_copy_of_the_proposal() {
    for holder_count in 1..=7 {
        for failed_indexes in [&[][..], &[8, 9], &[0, 9], &[0, 1]] {
            run_simulation(run_case(holder_count, failed_indexes, Duration::ZERO, 10));
        }
    }
}

#[test]
fn read_succeeds_if_racks_fail_after_the_stagings_have_expired() {
    for holder_count in 3..=6 {
        run_simulation(run_case(holder_count, &[8, 9], Duration::from_secs(900), 10));
    }
}

#[test]
#[should_panic(
    expected = "first read: Unavailable(Unavailable { operation: \"deciding an unfinished"
)]
fn read_succeeds_if_the_needed_shares_have_missed_the_upload() {
    run_simulation(run_case(5, &[5, 6], Duration::ZERO, 7));
}

#[test]
fn upload_without_two_racks_stays_readable_on_a_read_quorum() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 12 * KIB).await;
        wait_until_current(&file).await;
        let (servers, data) = (grid.list_holders(&file), vec![1; LENGTH]);
        kill_servers(&grid, &servers[8..]);
        file.write_stream(StreamPosition::Replace, &data[..], Edit::new()).await.unwrap();
        grid.start_stopped_servers();
        wait_until_current(&file).await;
        kill_servers(&grid, &servers[..4]);
        assert_contents(&reopen_file(&grid, &file).await, &data).await;
    });
}
