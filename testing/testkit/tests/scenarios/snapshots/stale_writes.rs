//! Writes that are in flight when a snapshot is created.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_client::{Encoding, Error, Version};
use truckee_format::{ProposalKind, Stamp};
use truckee_protocol::{FileRequest, Refusal, Reply};
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler};

use super::support::*;
use crate::raw_writer::RawWriter;
use crate::support::*;

/// Starts to create a snapshot, and returns once all servers have it.
async fn start_creation(grid: &SimulatedGrid, name: &'static str) {
    let (manager, _) = create_manager(grid);
    tokio::spawn(async move { manager.create_snapshot(name).await.unwrap() });
    sleep(Duration::from_millis(200)).await;
}

#[test]
fn busy_writer_is_cut_between_the_start_and_the_end_of_the_creation() {
    for (seed, rack_count) in (0..12).zip(RACK_COUNTS.into_iter().cycle()) {
        run_simulation(async {
            let grid = start_grid(rack_count, seed);
            let client = grid.create_client();
            let create_file = async || client.create_file(Default::default(), 0).await.unwrap();
            let files = Arc::new([create_file().await, create_file().await]);
            let written_files = files.clone();
            let writer = tokio::spawn(async move {
                for (file, version) in written_files.iter().cycle().zip(4..) {
                    assert_eq!(file.append("x").await.unwrap().version, Version(version / 2));
                }
            });
            sleep(Duration::from_millis(300)).await;
            let min_size = files[1].get_status().await.unwrap().size;
            create_snapshot(&grid, "cut").await;
            let max_size = files[0].get_status().await.unwrap().size;
            sleep(Duration::from_millis(100)).await;
            let get_size = async |file| {
                open_in_snapshot(&grid, file, "cut").await.unwrap().get_status().await.unwrap().size
            };
            let (first_size, second_size) = (get_size(&files[0]).await, get_size(&files[1]).await);
            assert!([min_size, second_size, first_size, max_size].is_sorted());
            assert!(
                first_size <= second_size + 1,
                "the snapshot has a write without its predecessor"
            );
            writer.abort();
        });
    }
}

#[test]
fn refused_write_is_restamped_without_a_backoff() {
    for length in [4 * KIB, 12 * MIB] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, old_contents) = create_filled_file(&grid, length).await;
            start_creation(&grid, "before").await;
            let (mut contents, start_time) = (old_contents.clone(), Instant::now());
            write_random_bytes(&grid, &file, &mut contents, 0, length).await;
            let restamped_duration = start_time.elapsed();
            write_random_bytes(&grid, &file, &mut contents, 0, length).await;
            assert!(restamped_duration < 4 * (start_time.elapsed() - restamped_duration));
            assert_eq!(file.get_status().await.unwrap().version, Version(3));
            assert_snapshot_contents(&grid, &file, "before", &old_contents).await;
            assert_shares_sound(&file).await;
        });
    }
}

#[test]
fn share_refuses_a_stale_body_and_accepts_its_staging_with_a_new_stamp() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let mut edit = writer.build_edit(1);
        writer.stage_edit(0..10, &mut edit).await;
        writer.send_proposal(0, &edit, 1).await.unwrap();
        start_creation(&writer.grid, "before").await;
        assert_eq!(writer.send_proposal(1, &edit, 1).await, Err(Refusal::StaleStamp));
        edit.body.stamp = Stamp(1);
        for index in 0..2 {
            writer.send_proposal(index, &edit, 2).await.unwrap();
        }
    });
}

#[test]
fn unfinished_write_does_not_change_a_snapshot_that_has_been_read() {
    for kind in [ProposalKind::Fast, ProposalKind::Classic] {
        for holder_count in 1..=10 {
            run_simulation(async {
                let writer = RawWriter::start().await;
                let RawWriter { grid, file, holders, .. } = &writer;
                let mut edit = writer.build_edit(1);
                edit.body.kind = kind;
                for index in 0..holder_count {
                    writer.send_proposal(index, &edit, 1).await.unwrap();
                }
                create_snapshot(grid, "cut").await;
                let expected = if holder_count > 2 { &edit.contents } else { &writer.old_contents };
                assert_snapshot_contents(grid, file, "cut", expected).await;
                // The takeover now meets every holder, and the fewest other members.
                holders[7..].iter().for_each(|server| grid.kill_server(*server));
                reopen_file(grid, file).await.write(0, "after").await.unwrap();
                assert_snapshot_contents(grid, file, "cut", expected).await;
            });
        }
    }
}

#[test]
fn unfinished_write_on_stopped_servers_does_not_change_a_snapshot_that_has_been_read() {
    for kind in [ProposalKind::Fast, ProposalKind::Classic] {
        for (holder_count, stopped_count) in [(3, 1), (3, 2), (4, 2)] {
            run_simulation(async {
                let writer = RawWriter::start().await;
                let RawWriter { grid, file, holders, old_contents, .. } = &writer;
                let mut edit = writer.build_edit(1);
                edit.body.kind = kind;
                for index in 0..holder_count {
                    writer.send_proposal(index, &edit, 1).await.unwrap();
                }
                holders[..stopped_count].iter().for_each(|server| grid.kill_server(*server));
                create_snapshot(grid, "cut").await;
                let read_capability = file.get_capability().to_read().unwrap();
                let open_without_write_key = async || {
                    let client = grid.create_client().open_snapshot("cut").await.unwrap();
                    client.open_file(&read_capability).await.map(drop)
                };
                let result = open_without_write_key().await;
                assert!(
                    matches!(&result, Err(Error::Unavailable(it)) if it.has_undecided_snapshot_write()),
                    "{result:?}"
                );
                assert_snapshot_contents(grid, file, "cut", old_contents).await;
                open_without_write_key().await.unwrap();
                grid.start_stopped_servers();
                sleep(Duration::from_secs(30)).await;
                assert_snapshot_contents(grid, file, "cut", old_contents).await;
                assert_contents(&reopen_file(grid, file).await, old_contents).await;
            });
        }
    }
}

#[test]
fn snapshot_does_not_change_if_all_holders_of_a_write_were_stopped() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let RawWriter { grid, file, holders, .. } = &writer;
        let edit = writer.build_edit(1);
        for index in 0..3 {
            writer.send_proposal(index, &edit, 1).await.unwrap();
        }
        holders[..3].iter().for_each(|server| grid.kill_server(*server));
        create_snapshot(grid, "cut").await;
        let fetch_version = async || {
            open_in_snapshot(grid, file, "cut").await.unwrap().get_status().await.unwrap().version
        };
        let first_version = fetch_version().await;
        grid.start_stopped_servers();
        sleep(Duration::from_secs(30)).await;
        assert_eq!(fetch_version().await, first_version, "the snapshot has changed");
    });
}

#[test]
fn snapshot_does_not_change_if_a_liar_hides_a_write() {
    assert_hidden_write_changes_no_snapshot(GridOptions::from_rack_count(16));
}

/// Bug 121: a fence needs feature level 1.
#[test]
#[should_panic(expected = "the snapshot has changed")]
fn snapshot_at_feature_level_zero_does_not_change_if_a_liar_hides_a_write() {
    let options = GridOptions { feature_level: 0, ..GridOptions::from_rack_count(16) };
    assert_hidden_write_changes_no_snapshot(options);
}

/// One liar and two stopped servers hold the write, and the first read sees no holder.
fn assert_hidden_write_changes_no_snapshot(options: GridOptions) {
    run_simulation(async {
        let grid = SimulatedGrid::start(GridOptions { seed: 0, ..options });
        let writer = RawWriter::from_grid(grid).await;
        let RawWriter { grid, file, holders, .. } = &writer;
        let edit = writer.build_edit(1);
        for index in 0..3 {
            writer.send_proposal(index, &edit, 1).await.unwrap();
        }
        holders[..2].iter().for_each(|server| grid.kill_server(*server));
        let hide_proposal = |handler: &dyn Handler, caller: &Caller, request| {
            map_response(handler.handle_request(caller, request), |mut response| {
                if let Ok(Reply::Head(head)) = &mut response {
                    (head.report.accepted, head.report.fast_votes) = Default::default();
                }
                response
            })
        };
        grid.set_interceptor(holders[2], Some(Arc::new(hide_proposal)));
        create_snapshot(grid, "cut").await;
        let fetch_version = async || {
            open_in_snapshot(grid, file, "cut").await.unwrap().get_status().await.unwrap().version
        };
        let first_version = fetch_version().await;
        grid.set_interceptor(holders[2], None);
        grid.start_stopped_servers();
        sleep(Duration::from_secs(30)).await;
        assert_eq!(fetch_version().await, first_version, "the snapshot has changed");
    });
}

#[test]
#[should_panic(expected = "the idle file is unreadable")]
fn idle_file_of_a_snapshot_is_readable_without_two_of_five_racks() {
    run_simulation(async {
        let grid = start_grid(5, 0);
        let file = grid.create_client().create_file(Default::default(), 8 * KIB).await.unwrap();
        wait_until_current(&file).await;
        create_snapshot(&grid, "cut").await;
        sleep(Duration::from_mins(10)).await;
        [0, 1, 5, 6].into_iter().for_each(|server| grid.kill_server(server));
        reopen_file(&grid, &file).await.get_status().await.unwrap();
        let result = open_in_snapshot(&grid, &file, "cut").await.map(drop);
        assert!(result.is_ok(), "the idle file is unreadable: {result:?}");
    });
}

#[test]
fn members_without_a_share_block_no_snapshot_read_beside_two_stopped_racks() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        (0..2).for_each(|server| grid.kill_server(server));
        let client = grid.create_client();
        let file = client.create_file(Default::default(), 8 * KIB).await.unwrap();
        wait_for_publication().await;
        client.process.kill_process();
        grid.start_stopped_servers();
        create_snapshot(&grid, "cut").await;
        (2..4).for_each(|server| grid.kill_server(server));
        assert_snapshot_contents(&grid, &file, "cut", &[0; 8 << 10]).await;
    });
}

/// The four holders are enough to start a recovery, and too few to supply the blocks.
#[test]
fn archive_with_an_unfinished_write_is_readable_with_a_read_capability() {
    run_simulation(async {
        let grid = start_grid(12, 0);
        let client = grid.create_client();
        let file = client.allocate_file(Encoding::new(6, 12, 2, 4096).unwrap()).await.unwrap();
        file.write(0, vec![1; 4096]).await.unwrap();
        wait_until_current(&file).await;
        let (holders, written_file) = (grid.list_holders(&file), file.clone());
        drop_requests(&grid, &holders[4..], |it| matches!(it, FileRequest::Propose { .. }));
        client.process.spawn_task(async move { written_file.write(0, vec![2; 4096]).await });
        sleep(Duration::from_millis(100)).await;
        client.process.kill_process();
        holders.iter().for_each(|server| grid.set_interceptor(*server, None));
        create_snapshot(&grid, "cut").await;
        let reader = grid.create_client().open_snapshot("cut").await.unwrap();
        let result = reader.open_file(&file.get_capability().to_read().unwrap()).await.map(drop);
        assert!(result.is_ok(), "the archive is unreadable: {result:?}");
    });
}

/// A known bug: only the writer's body retains its parent for a snapshot, and no server requires that.
#[test]
#[should_panic(expected = "the snapshot has lost its version")]
fn snapshot_outlasts_a_write_that_does_not_retain_its_parent() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let RawWriter { grid, file, old_contents, .. } = &writer;
        create_snapshot(grid, "before").await;
        assert_snapshot_contents(grid, file, "before", old_contents).await;
        let mut edit = writer.build_edit(1);
        edit.body.stamp = Stamp(1);
        for index in 0..10 {
            // A refusal would be a fix.
            _ = writer.send_proposal(index, &edit, 1).await;
        }
        sleep(Duration::from_mins(10)).await;
        let result = open_in_snapshot(grid, file, "before").await;
        assert_contents(&result.expect("the snapshot has lost its version"), old_contents).await;
    });
}
