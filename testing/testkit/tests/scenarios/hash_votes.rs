//! Four disks fill while a write is in flight, so it can be neither excluded nor stored on W shares.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use truckee_client::{Edit, Error, StreamPosition};
use truckee_format::{SegmentRange, Version, View};
use truckee_protocol::{
    FileRequest, HeadRequest, RecoveryRequest, RecoveryStep, Refusal, Reply, Request, Response,
};
use truckee_testkit::{GridOptions, PowerLoss, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler};

use crate::raw_writer::RawWriter;
use crate::support::{
    KIB, MIB, assert_contents, assert_shares_sound, create_filled_file, drop_requests,
    map_response, reopen_file, start_grid, wait_until_current,
};

/// The store's reserve file still has space for metadata.
const FULL_DISK_FREE_BYTES: u64 = 0;
const EMPTY_DISK_FREE_BYTES: u64 = 1024 * MIB;
/// Each share of such an edit exceeds the 32 KiB that a small store keeps for removals.
pub const OVERSIZED_EDIT_BYTES: usize = 128 << 10;

/// Whether the full stores still have their space for removals, and the length of an edit that they refuse.
const FULL_DISK_CASES: [(bool, usize); 2] = [(true, OVERSIZED_EDIT_BYTES), (false, 4096)];

async fn start_writer(has_reserve: bool) -> RawWriter {
    let mut options = GridOptions::from_rack_count(16);
    if !has_reserve {
        options.server.store.removal_reserve_bytes = 0;
    }
    RawWriter::from_grid(SimulatedGrid::start(options)).await
}

fn set_free_bytes(grid: &SimulatedGrid, servers: &[usize], free_bytes: u64) {
    for disk in servers.iter().map(|server| grid.get_disk(*server)) {
        disk.set_capacity(disk.get_allocated_bytes() + free_bytes);
    }
}

/// Returns an edit that its writer does not withdraw from full disks.
fn build_reserve_edit() -> Edit {
    Edit::new().write(0, vec![7; 64 << 10]).use_reserve()
}

/// Returns a writer whose shares 6 to 9 are on full disks.
async fn start_with_full_disks(has_reserve: bool) -> RawWriter {
    let writer = start_writer(has_reserve).await;
    set_free_bytes(&writer.grid, &writer.holders[6..], FULL_DISK_FREE_BYTES);
    writer
}

async fn read_first_version(writer: &RawWriter, index: usize) -> Response {
    let (view, range) = (View::Version(Version(1)), SegmentRange::new(0, 1));
    writer
        .send_request(
            index,
            FileRequest::ReadRange { view, root: None, range, omissions: Default::default() },
        )
        .await
}

#[test]
fn live_writer_withdraws_a_write_that_a_write_quorum_cannot_store() {
    for (rack_count, failed_count) in [(5, 0), (10, 0), (10, 2)] {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, contents) = create_filled_file(&grid, 64 * KIB).await;
            wait_until_current(&file).await;
            let servers = grid.list_holders(&file);
            set_free_bytes(&grid, &servers[..4], FULL_DISK_FREE_BYTES);
            servers[4..][..failed_count].iter().for_each(|server| grid.kill_server(*server));
            let result = file.write(0, vec![7; 64 << 10]).await;
            assert!(matches!(result, Err(Error::DiskFull { .. })), "{result:?}");
            sleep(Duration::from_secs(10)).await;
            assert_contents(&reopen_file(&grid, &file).await, &contents).await;
            file.commit(Edit::new().set_size(0)).await.unwrap();
            assert_contents(&file, &[]).await;
        });
    }
}

#[test]
fn write_fails_with_no_space_if_three_servers_are_full_and_one_is_down() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 64 * KIB).await;
        wait_until_current(&file).await;
        let servers = grid.list_holders(&file);
        set_free_bytes(&grid, &servers[..3], FULL_DISK_FREE_BYTES);
        grid.kill_server(servers[3]);
        for _ in 0..3 {
            let result = file.write(0, vec![7; 64 << 10]).await;
            assert!(matches!(result, Err(Error::DiskFull { .. })), "{result:?}");
        }
        sleep(Duration::from_secs(10)).await;
        assert_contents(&reopen_file(&grid, &file).await, &contents).await;
        grid.start_server(servers[3]);
        wait_until_current(&file).await;
        file.write(0, vec![7; 64 << 10]).await.unwrap();
    });
}

/// The servers report space in each reply, as if another program kept freeing and filling their disks.
#[test]
fn withdrawal_that_takes_two_ballots_is_no_conflict() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 64 * KIB).await;
        wait_until_current(&file).await;
        for server in &grid.list_holders(&file)[..4] {
            let is_first_withdrawal = AtomicBool::new(true);
            let refuse_proposal = move |handler: &dyn Handler, caller: &Caller, request| {
                if matches!(&request, Request::File(_, FileRequest::Propose { payload, .. })
                    if !payload.runs.is_empty() || is_first_withdrawal.swap(false, Ordering::Relaxed))
                {
                    return truckee_transport::Outcome::Ready(Err(Refusal::DiskFull));
                }
                handler.handle_request(caller, request)
            };
            grid.set_interceptor(*server, Some(Arc::new(refuse_proposal)));
        }
        let result = reopen_file(&grid, &file).await.write(0, vec![7; 64 << 10]).await;
        assert!(matches!(result, Err(Error::DiskFull { .. })), "{result:?}");
        assert_contents(&file, &contents).await;
    });
}

#[test]
fn liars_cannot_report_a_withdrawal_as_a_fork() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 64 * KIB).await;
        wait_until_current(&file).await;
        let servers = grid.list_holders(&file);
        set_free_bytes(&grid, &servers[..2], FULL_DISK_FREE_BYTES);
        // These two complete F acceptances, and tell the writer that they are full.
        let deny_acceptance = |handler: &dyn Handler, caller: &Caller, request| {
            let has_blocks = matches!(&request, Request::File(_, FileRequest::Propose { payload, .. })
                if !payload.runs.is_empty());
            map_response(handler.handle_request(caller, request), move |response| {
                if has_blocks { Err(Refusal::DiskFull) } else { response }
            })
        };
        for server in &servers[2..4] {
            grid.set_interceptor(*server, Some(Arc::new(deny_acceptance)));
        }
        file.write(0, vec![7; 64 << 10]).await.unwrap_err();
        sleep(Duration::from_secs(60)).await;
        assert_contents(&reopen_file(&grid, &file).await, &contents).await;
    });
}

/// Two liars complete F acceptances of the withdrawn proposal. One shows the withdrawal only to the next writer.
#[test]
fn liars_cannot_report_an_unfinished_withdrawal_as_a_fork() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (grid, edit, mut withdrawal) =
            (&writer.grid, writer.build_edit(1), writer.build_edit(2));
        withdrawal.body.withdrawn_digest = Some(edit.body.compute_digest());
        withdrawal.body.changes.clear();
        let withdrawal = writer.sign_proposal(&withdrawal, 2);
        writer.propose_edit(0..8, &edit, 1).await;
        for index in 0..10 {
            writer.send_promise(index, 2).await.unwrap();
        }
        let show_withdrawal = move |handler: &dyn Handler, caller: &Caller, request| {
            let withdrawal = withdrawal.clone();
            map_response(handler.handle_request(caller, request), move |mut response| {
                if let Ok(Reply::Promised { report, .. }) = &mut response
                    && report.accepted.as_ref().is_some_and(|held| held.ballot.counter == 1)
                {
                    (report.accepted, report.fast_votes) = (Some(withdrawal), Default::default());
                }
                response
            })
        };
        grid.set_interceptor(writer.holders[0], Some(Arc::new(show_withdrawal)));
        drop_requests(grid, &writer.holders[7..], |it| matches!(it, FileRequest::Promise { .. }));
        reopen_file(grid, &writer.file).await.append("next").await.unwrap();
        sleep(Duration::from_secs(60)).await;
        let contents = [&writer.old_contents[..], b"next"].concat();
        assert_contents(&reopen_file(grid, &writer.file).await, &contents).await;
    });
}

#[test]
fn write_is_readable_at_once_and_acknowledged_only_on_a_write_quorum() {
    for rack_count in [5, 10] {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, _) = create_filled_file(&grid, 64 * KIB).await;
            wait_until_current(&file).await;
            let full_servers = &grid.list_holders(&file)[..4];
            set_free_bytes(&grid, full_servers, FULL_DISK_FREE_BYTES);
            let contents = vec![7; 64 << 10];
            let result = file.commit(build_reserve_edit()).await;
            let Err(Error::Indeterminate { pending, cause }) = result else { panic!("{result:?}") };
            assert!(cause.count_full_disks() >= 3, "{cause}");
            assert_contents(&reopen_file(&grid, &file).await, &contents).await;
            let result = file.resolve_write(pending).await;
            assert!(matches!(result, Err(Error::Indeterminate { .. })), "{result:?}");
            let result = file.write(0, vec![8; 4096]).await;
            assert!(matches!(result, Err(Error::DiskFull { .. })), "{result:?}");

            set_free_bytes(&grid, full_servers, EMPTY_DISK_FREE_BYTES);
            assert!(file.resolve_write(pending).await.unwrap());
            file.write(0, vec![7; 4096]).await.unwrap();
            assert_shares_sound(&file).await;
            assert_contents(&file, &contents).await;
        });
    }
}

#[test]
fn servers_finish_a_dead_writers_proposal_and_retain_its_parent() {
    for (has_reserve, edit_bytes) in FULL_DISK_CASES {
        run_simulation(async {
            let writer = start_with_full_disks(has_reserve).await;
            let (grid, edit) = (&writer.grid, writer.build_long_edit(1, edit_bytes));
            writer.propose_edit(0..6, &edit, 1).await;
            assert_contents(&reopen_file(grid, &writer.file).await, &edit.contents).await;
            writer.send_request(0, FileRequest::Unpin { pin_id: u128::MAX }).await.unwrap();
            sleep(Duration::from_secs(100)).await;
            writer
                .holders
                .iter()
                .for_each(|server| grid.cut_power(*server, PowerLoss::DropUnsynced));
            grid.start_stopped_servers();
            sleep(Duration::from_secs(100)).await;
            assert_contents(&reopen_file(grid, &writer.file).await, &edit.contents).await;
            for index in 0..10 {
                read_first_version(&writer, index).await.unwrap();
            }

            set_free_bytes(grid, &writer.holders[6..], EMPTY_DISK_FREE_BYTES);
            sleep(Duration::from_secs(400)).await;
            for index in 0..10 {
                let response = read_first_version(&writer, index).await;
                assert!(matches!(response, Err(Refusal::ViewUnavailable(_))), "share {index}");
            }
            writer.assert_readable_and_writable(&edit.contents).await;
        });
    }
}

#[test]
fn deletion_finishes_an_inline_or_staged_proposal_without_recovery() {
    for (has_reserve, edit_bytes) in FULL_DISK_CASES {
        for is_staged in [false, true] {
            run_simulation(async {
                let writer = start_with_full_disks(has_reserve).await;
                drop_requests(&writer.grid, &writer.holders, |it| {
                    matches!(it, FileRequest::Recover(_))
                });
                let mut edit =
                    writer.build_long_edit(1, if is_staged { 9 << 20 } else { edit_bytes });
                if is_staged {
                    writer.stage_edit(0..6, &mut edit).await;
                }
                writer.propose_edit(0..6, &edit, 1).await;
                let file = reopen_file(&writer.grid, &writer.file).await;
                assert_eq!(file.delete().await.unwrap().version, Version(3));
                sleep(Duration::from_secs(1)).await;
                for report in writer.collect_reports(0..10).await.values() {
                    assert_eq!(report.applied_version, Version(3));
                }
            });
        }
    }
}

#[test]
fn file_can_be_emptied_after_a_dead_writers_proposal_has_filled_four_disks() {
    for (has_reserve, edit_bytes) in FULL_DISK_CASES {
        for (is_staged, delay) in [(false, 0), (false, 60), (true, 0), (true, 60)] {
            run_simulation(async {
                let writer = start_with_full_disks(has_reserve).await;
                let mut edit =
                    writer.build_long_edit(1, if is_staged { 9 << 20 } else { edit_bytes });
                if is_staged {
                    writer.stage_edit(0..6, &mut edit).await;
                }
                writer.propose_edit(0..6, &edit, 1).await;
                sleep(Duration::from_secs(delay)).await;
                let file = reopen_file(&writer.grid, &writer.file).await;
                let receipt = match is_staged {
                    true => file.set_size(0).await,
                    false => file.write_stream(StreamPosition::Replace, &[][..], Edit::new()).await,
                };
                assert_eq!(receipt.unwrap().version, Version(3));
                assert_contents(&reopen_file(&writer.grid, &writer.file).await, &[]).await;
                file.commit(Edit::new().set_metadata([1])).await.unwrap();
                wait_until_current(&file).await;
                set_free_bytes(&writer.grid, &writer.holders[6..], EMPTY_DISK_FREE_BYTES);
                sleep(Duration::from_secs(10)).await;
                file.append("next").await.unwrap();
                assert_shares_sound(&file).await;
                assert_contents(&file, b"next").await;
            });
        }
    }
}

#[test]
fn full_share_votes_with_hashes_only_after_five_acceptances() {
    for (has_reserve, edit_bytes) in FULL_DISK_CASES {
        run_simulation(async {
            let writer = start_with_full_disks(has_reserve).await;
            let edit = writer.build_long_edit(1, edit_bytes);
            drop_requests(&writer.grid, &writer.holders, |it| matches!(it, FileRequest::Inspect));
            writer.propose_edit(0..6, &edit, 1).await;
            sleep(Duration::from_millis(600)).await;
            let request = writer.build_recovery(&edit, 1, 1);
            let promises = writer.collect_votes(0..7, &request).await;
            let accept =
                RecoveryRequest { step: RecoveryStep::Accept(promises.clone()), ..request };
            let response = writer.send_as_member(9, FileRequest::Recover(accept.clone())).await;
            assert_eq!(response, Err(Refusal::DiskFull));
            for acceptance_count in [4, 5] {
                let acceptances = writer.collect_votes(0..acceptance_count, &accept).await;
                let step = RecoveryStep::AcceptHashes { promises: promises.clone(), acceptances };
                let request = FileRequest::Recover(RecoveryRequest { step, ..accept.clone() });
                let response = writer.send_as_member(9, request).await;
                assert_eq!(response.is_ok(), acceptance_count == 5, "{response:?}");
            }
            let report = writer.read_head(9, None).await.report;
            assert!(report.holds_body(&edit.body) && report.lacks_blocks);
            let (view, range) =
                (View::Accepted(edit.body.compute_digest()), SegmentRange::new(0, 1));
            let response = writer.send_request(
                9,
                FileRequest::ReadRange { view, root: None, range, omissions: Default::default() },
            );
            assert_eq!(response.await, Err(Refusal::DiskFull));
        });
    }
}

#[test]
fn full_shares_sync_after_a_power_loss_during_an_unfinished_write() {
    for (has_reserve, edit_bytes) in FULL_DISK_CASES {
        run_simulation(async {
            let writer = start_with_full_disks(has_reserve).await;
            let (grid, edit) = (&writer.grid, writer.build_long_edit(1, edit_bytes));
            writer.propose_edit(0..6, &edit, 1).await;
            // The second start loads the control records that hold the adopted hashes.
            for _ in 0..2 {
                writer.holders.iter().for_each(|it| grid.cut_power(*it, PowerLoss::DropUnsynced));
                grid.start_stopped_servers();
                sleep(Duration::from_millis(200)).await;
                let request = FileRequest::ReadHead(HeadRequest::default());
                assert_eq!(writer.send_request(9, request).await, Err(Refusal::Syncing));
                sleep(Duration::from_millis(600)).await;
                assert!(writer.read_head(9, None).await.report.lacks_blocks);
            }
            assert_contents(&reopen_file(grid, &writer.file).await, &edit.contents).await;
        });
    }
}

#[test]
fn resolution_that_finishes_the_write_does_not_report_it_as_refused() {
    run_simulation(async {
        let grid = start_grid(5, 0);
        let (file, _) = create_filled_file(&grid, 64 * KIB).await;
        wait_until_current(&file).await;
        let holders = grid.list_holders(&file);
        set_free_bytes(&grid, &holders[..4], FULL_DISK_FREE_BYTES);
        drop_requests(&grid, &holders, |it| matches!(it, FileRequest::ProposeHashes { .. }));
        let result = file.commit(build_reserve_edit()).await;
        let Err(Error::Indeterminate { pending, .. }) = result else { panic!("{result:?}") };
        holders.iter().for_each(|server| grid.set_interceptor(*server, None));
        let result = file.resolve_write(pending).await;
        assert!(matches!(result, Err(Error::Indeterminate { .. })), "{result:?}");
        assert_contents(&file, &[7; 64 << 10]).await;
    });
}

#[test]
fn write_returns_if_its_write_back_fails_before_its_blocks_are_stored() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 64 * KIB).await;
        wait_until_current(&file).await;
        file.force_classic_proposals(true);
        let holders = grid.list_holders(&file);
        set_free_bytes(&grid, &holders[..4], FULL_DISK_FREE_BYTES);
        for server in holders {
            let (disk, has_refused) = (grid.get_disk(server), AtomicBool::new(false));
            let refuse_first_commit = move |handler: &dyn Handler, caller: &Caller, request| {
                let is_commit = matches!(request, Request::File(_, FileRequest::Commit { .. }));
                if !is_commit || has_refused.swap(true, Ordering::Relaxed) {
                    return handler.handle_request(caller, request);
                }
                disk.set_capacity(disk.get_allocated_bytes() + EMPTY_DISK_FREE_BYTES);
                map_response(handler.handle_request(caller, request), |_| Err(Refusal::DiskFull))
            };
            grid.set_interceptor(server, Some(Arc::new(refuse_first_commit)));
        }
        let write = timeout(Duration::from_secs(60), file.commit(build_reserve_edit()));
        write.await.expect("the write did not return within 60 s").unwrap();
        assert_contents(&reopen_file(&grid, &file).await, &[7; 64 << 10]).await;
    });
}

#[test]
fn recovery_fetches_a_refused_proposal_again_once_space_is_freed() {
    for (has_reserve, edit_bytes) in FULL_DISK_CASES {
        run_simulation(async {
            let writer = start_writer(has_reserve).await;
            let (grid, edit) = (&writer.grid, writer.build_long_edit(1, edit_bytes));
            set_free_bytes(grid, &writer.holders[4..], FULL_DISK_FREE_BYTES);
            writer.propose_edit(0..4, &edit, 1).await;
            for index in 4..10 {
                let (epoch, proposal) = (writer.placement.epoch, writer.sign_proposal(&edit, 1));
                writer
                    .send_request(index, FileRequest::ProposeHashes { epoch, proposal })
                    .await
                    .unwrap();
            }
            let file = reopen_file(grid, &writer.file).await;
            assert!(matches!(file.read(0, 1).await, Err(Error::Unavailable(_))));
            set_free_bytes(grid, &writer.holders[4..], EMPTY_DISK_FREE_BYTES);
            assert_contents(&file, &edit.contents).await;
        });
    }
}
