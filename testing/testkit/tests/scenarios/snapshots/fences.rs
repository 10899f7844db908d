//! The fences that a snapshot read sets, when members are silent or hold a stale proposal.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Result, Version};
use truckee_format::{ProposalKind, Stamp};
use truckee_protocol::{FileRequest, HeadRequest, Reply, SnapshotAccess};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler};

use super::support::*;
use crate::raw_writer::{FastEdit, RawWriter};
use crate::support::*;

/// Returns the version that the snapshot shows to a new client with only the read capability.
async fn fetch_snapshot_version(writer: &RawWriter) -> Result<Version> {
    let client = writer.grid.create_client().open_snapshot("cut").await?;
    let file = client.open_file(&writer.capability.to_read().unwrap()).await?;
    Ok(file.get_status().await?.version)
}

/// Leaves a classic proposal, which no server recovers unasked, on the shares in `indexes`.
async fn leave_stale_proposal(writer: &RawWriter, indexes: Range<usize>) -> FastEdit {
    let mut edit = writer.build_edit(1);
    edit.body.kind = ProposalKind::Classic;
    writer.propose_edit(indexes, &edit, 1).await;
    create_snapshot(&writer.grid, "cut").await;
    edit
}

fn hide_proposals(grid: &SimulatedGrid, server: usize) {
    let hide_proposal = |handler: &dyn Handler, caller: &Caller, request| {
        map_response(handler.handle_request(caller, request), |mut response| {
            if let Ok(Reply::Head(head)) = &mut response {
                (head.report.accepted, head.report.fast_votes) = Default::default();
            }
            response
        })
    };
    grid.set_interceptor(server, Some(Arc::new(hide_proposal)));
}

/// Two stopped servers and two liars hold the write. A takeover that misses two other members then has
/// the reports of an acknowledged write.
#[test]
fn takeover_adds_no_hidden_write_to_a_snapshot() {
    for restarts_servers in [false, true] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let RawWriter { grid, file, holders, old_contents, .. } = &writer;
            leave_stale_proposal(&writer, 0..4).await;
            holders[..2].iter().for_each(|server| grid.kill_server(*server));
            holders[2..4].iter().for_each(|server| hide_proposals(grid, *server));
            assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
            holders[2..4].iter().for_each(|server| grid.set_interceptor(*server, None));
            if restarts_servers {
                holders[4..].iter().for_each(|server| grid.kill_server(*server));
            }
            grid.start_stopped_servers();
            sleep(Duration::from_secs(30)).await;
            holders[8..].iter().for_each(|server| grid.kill_server(*server));
            let result = reopen_file(grid, file).await.write(0, "after").await;
            assert!(result.is_err(), "the takeover has repeated the write: {result:?}");
            grid.start_stopped_servers();
            sleep(Duration::from_secs(30)).await;
            writer.assert_readable_and_writable(old_contents).await;
            assert_snapshot_contents(grid, file, "cut", old_contents).await;
        });
    }
}

#[test]
fn fences_of_a_failed_read_block_no_write_that_may_be_decided() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = leave_stale_proposal(&writer, 0..6).await;
        for index in 6..10 {
            let snapshot_access = SnapshotAccess::Fence(Stamp(u64::MAX));
            let request = HeadRequest { snapshot_access, ..HeadRequest::default() };
            writer.send_request(index, FileRequest::ReadHead(request)).await.unwrap();
        }
        let file = reopen_file(&writer.grid, &writer.file).await;
        file.commit(truckee_client::Edit::new().retry_on_conflict()).await.unwrap();
        writer.assert_readable_and_writable(&edit.contents).await;
    });
}

#[test]
fn fenced_file_is_writable_without_two_racks() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        leave_stale_proposal(&writer, 0..2).await;
        assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
        writer.holders[8..].iter().for_each(|server| writer.grid.kill_server(*server));
        writer.assert_readable_and_writable(&writer.old_contents).await;
    });
}

#[test]
fn read_capability_reads_an_idle_file_during_an_outage() {
    for (rack_count, stopped_rack_count) in [(4, 1), (5, 1), (8, 1), (9, 2), (10, 2)] {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let file = grid.create_client().create_file(Default::default(), 8 * KIB).await.unwrap();
            wait_until_current(&file).await;
            create_snapshot(&grid, "cut").await;
            let servers = grid.list_servers().into_iter();
            servers
                .filter(|it| it % rack_count < stopped_rack_count)
                .for_each(|it| grid.kill_server(it));
            let client = grid.create_client().open_snapshot("cut").await.unwrap();
            let shown = client.open_file(&file.get_capability().to_read().unwrap()).await.unwrap();
            assert_contents(&shown, &[0; 8 << 10]).await;
        });
    }
}

/// Two liars acknowledge their fences and later claim the write, and two other members are then stopped.
#[test]
#[should_panic(expected = "the fences block the file")]
fn fenced_file_is_writable_beside_two_liars_and_two_stopped_racks() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let RawWriter { grid, file, holders, .. } = &writer;
        leave_stale_proposal(&writer, 0..4).await;
        holders[2..4].iter().for_each(|server| hide_proposals(grid, *server));
        assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
        holders[8..].iter().for_each(|server| grid.kill_server(*server));
        let result = reopen_file(grid, file).await.write(0, "after").await;
        assert!(result.is_ok(), "the fences block the file: {result:?}");
    });
}
