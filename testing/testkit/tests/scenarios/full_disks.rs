//! Catch-up on a server that has no room for two versions of a share.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, Error, File};
use truckee_protocol::{FileRequest, Reply, ServerStatus};
use truckee_testkit::{
    FIRST_REMOVAL_RESERVE_SEED, GridOptions, PowerLoss, SimulatedGrid, run_seeds, run_simulation,
};
use truckee_transport::{Caller, Handler};

use crate::support::{
    KIB, MIB, assert_contents, assert_shares_sound, create_filled_file, drop_requests,
    map_response, reopen_file, start_grid, write_random_bytes,
};

/// Each share has 12 MiB.
const FILE_BYTES: u64 = 32 * MIB;
const FREE_BYTES: u64 = 5 * MIB;

/// Stores a file, then stops server 0 and leaves it [`FREE_BYTES`].
async fn prepare_stopped_server() -> (SimulatedGrid, File, Vec<u8>) {
    let grid = start_grid(10, 0);
    let (file, model) = create_filled_file(&grid, FILE_BYTES).await;
    sleep(Duration::from_secs(20)).await;
    grid.kill_server(0);
    grid.get_disk(0).set_capacity(grid.get_disk(0).get_allocated_bytes() + FREE_BYTES);
    (grid, file, model)
}

fn count_written_bytes(grid: &SimulatedGrid) -> u64 {
    grid.get_disk(0).get_counters().written_bytes
}

#[test]
fn share_catches_up_without_room_for_two_versions() {
    // The small edits touch every group of records.
    for (stride, length) in [(2 * MIB, 2 * MIB), (128 * KIB, 68 * KIB)] {
        run_simulation(async {
            let (grid, file, mut model) = prepare_stopped_server().await;
            for offset in (0..FILE_BYTES).step_by(stride as usize) {
                write_random_bytes(&grid, &file, &mut model, offset, length).await;
            }
            let initial_bytes = count_written_bytes(&grid);
            grid.start_server(0);
            assert_shares_sound(&file).await;
            let written_bytes = count_written_bytes(&grid) - initial_bytes;
            assert!(written_bytes < 24 * MIB, "the catch-up wrote {written_bytes} bytes");
            assert_contents(&file, &model).await;
        });
    }
}

#[test]
fn catch_up_survives_a_power_loss_after_freeing_old_records() {
    run_simulation(async {
        let (grid, file, mut model) = prepare_stopped_server().await;
        write_random_bytes(&grid, &file, &mut model, 4 * KIB, FILE_BYTES - MIB).await;
        let initial_bytes = count_written_bytes(&grid);
        grid.start_server(0);
        while count_written_bytes(&grid) < initial_bytes + FREE_BYTES + MIB {
            sleep(Duration::from_millis(1)).await;
        }
        grid.cut_power(0, PowerLoss::TearUnsynced);
        grid.start_server(0);
        // The interrupted copy keeps its space for a minute.
        sleep(Duration::from_secs(120)).await;
        assert_shares_sound(&file).await;
        assert_contents(&file, &model).await;
    });
}

#[test]
fn share_that_cannot_fit_waits_for_space_without_rewriting() {
    run_simulation(async {
        let (grid, file, _) = prepare_stopped_server().await;
        file.write(FILE_BYTES, vec![1; FILE_BYTES as usize]).await.unwrap();
        let initial_bytes = count_written_bytes(&grid);
        grid.start_server(0);
        sleep(Duration::from_secs(600)).await;
        let written_bytes = count_written_bytes(&grid) - initial_bytes;
        assert!((MIB..2 * FREE_BYTES).contains(&written_bytes), "it wrote {written_bytes} bytes");
        assert!(!file.check().await.unwrap().is_healthy());
        grid.get_disk(0).set_capacity(1 << 30);
        sleep(Duration::from_secs(400)).await;
        assert_shares_sound(&file).await;
    });
}

#[test]
fn trims_on_a_full_grid_are_applied_and_caught_up() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, mut model) = create_filled_file(&grid, 8 * MIB).await;
        sleep(Duration::from_secs(20)).await;
        for disk in (0..10).map(|server| grid.get_disk(server)) {
            disk.set_capacity(disk.get_allocated_bytes() + 128 * KIB);
        }
        // Each hole makes a checkpoint copy the rest of its group, 2.8 MiB in all.
        for offset in (20 * KIB..8 * MIB).step_by(64 * KIB as usize) {
            if offset > 6 * MIB && offset < 6 * MIB + 64 * KIB {
                grid.kill_server(0);
            }
            file.commit(Edit::new().zero(offset, 4 * KIB)).await.unwrap();
            model[offset as usize..][..4 * KIB as usize].fill(0);
        }
        grid.start_server(0);
        assert_shares_sound(&file).await;
        assert_contents(&file, &model).await;
        file.delete().await.unwrap();
        sleep(Duration::from_secs(20)).await;
        let (file, model) = create_filled_file(&grid, MIB).await;
        assert_contents(&file, &model).await;
    });
}

#[test]
fn catch_up_is_repeated_once_there_is_just_enough_space() {
    run_simulation(async {
        let (grid, file, _) = prepare_stopped_server().await;
        let allocated_bytes = grid.get_disk(0).get_allocated_bytes();
        grid.get_disk(0).set_capacity(allocated_bytes + 12 * MIB);
        file.write(FILE_BYTES, vec![1; FILE_BYTES as usize]).await.unwrap();
        grid.start_server(0);
        sleep(Duration::from_secs(100)).await;
        assert!(!file.check().await.unwrap().is_healthy());
        grid.get_disk(0).set_capacity(allocated_bytes + 17 * MIB);
        sleep(Duration::from_secs(400)).await;
        assert!(file.check().await.unwrap().is_healthy());
    });
}

/// Starts a grid whose first `small_count` servers have room for about 4 MiB above their reserve.
fn start_uneven_grid(small_count: usize) -> SimulatedGrid {
    let options = GridOptions { server: Default::default(), ..GridOptions::default() };
    let store = options.server.store.clone();
    let grid = SimulatedGrid::start(options);
    for server in 0..small_count {
        grid.get_disk(server).set_capacity(store.log_bytes + store.headroom_bytes + 12 * MIB);
    }
    grid
}

async fn fill_disks(file: &File) {
    while file.append(vec![1; 1 << 18]).await.is_ok() {}
    sleep(Duration::from_secs(60)).await;
    while file.append(vec![1; 1 << 18]).await.is_ok() {}
}

/// Makes the replies of the first three servers miss the first write quorum.
fn delay_three_servers(grid: &SimulatedGrid, delay: Duration) {
    for server in 0..3 {
        grid.get_network().set_extra_delay(grid.get_node(server), delay);
    }
}

#[test]
fn writes_are_refused_while_four_servers_are_full() {
    run_simulation(async {
        let grid = start_uneven_grid(4);
        let (file, _) = create_filled_file(&grid, KIB).await;
        fill_disks(&file).await;
        delay_three_servers(&grid, Duration::from_millis(3));
        let mut refusal_count = 0;
        for _ in 0..150 {
            let result = reopen_file(&grid, &file).await.append(vec![1; 1 << 18]).await;
            if matches!(result, Err(Error::DiskFull { .. })) {
                refusal_count += 1;
                continue;
            }
            // A checkpoint can free space at any time. One of the four servers has then accepted the
            // append, which takes 125 KiB, with half of its reserve still free.
            let had_space = (0..4).map(|server| grid.get_store_usage(server)).any(|usage| {
                usage.free_bytes + 128 * KIB
                    >= ServerStatus::compute_reserve(usage.capacity_bytes) / 2
            });
            assert!(result.is_ok() && had_space, "{result:?}");
        }
        assert!(refusal_count >= 50, "{refusal_count} of 150 appends were refused");
        assert!(grid.get_store_usage(0).free_bytes > 2 * MIB, "the writes used the reserve");
        file.set_size(0).await.unwrap();
    });
}

#[test]
fn writes_to_other_files_leave_the_reserve_of_a_full_server() {
    run_simulation(async {
        let grid = start_uneven_grid(1);
        let (file, _) = create_filled_file(&grid, KIB).await;
        for _ in 0..200 {
            file.append(vec![1; 1 << 18]).await.unwrap();
        }
        sleep(Duration::from_secs(60)).await;
        assert!(grid.get_store_usage(0).free_bytes > MIB, "the writes used the reserve");
    });
}

#[test]
fn running_writer_leaves_the_reserve_of_slow_full_servers() {
    run_simulation(async {
        let grid = start_uneven_grid(4);
        let (file, _) = create_filled_file(&grid, KIB).await;
        delay_three_servers(&grid, Duration::from_millis(20));
        fill_disks(&file).await;
        assert!(grid.get_store_usage(0).free_bytes > 2 * MIB, "the writes used the reserve");
    });
}

#[test]
fn files_can_be_removed_after_other_files_have_filled_all_servers() {
    run_simulation(async {
        let grid = start_uneven_grid(10);
        let (directory, mut model) = create_filled_file(&grid, 64 * KIB).await;
        let mut files = Vec::new();
        for _ in 0..6 {
            files.push(create_filled_file(&grid, KIB).await.0);
        }
        // The writers are told of free space, so only the servers can stop them.
        let hide_shortage = |handler: &dyn Handler, caller: &Caller, request| {
            map_response(handler.handle_request(caller, request), |mut response| {
                if let Ok(Reply::Promised { has_space, .. } | Reply::Accepted { has_space, .. }) =
                    &mut response
                {
                    *has_space = true;
                }
                response
            })
        };
        for server in 0..10 {
            grid.set_interceptor(server, Some(Arc::new(hide_shortage)));
        }
        for file in &files {
            let file = reopen_file(&grid, file).await;
            fill_disks(&file).await;
            let result = file.append(vec![1; 1 << 20]).await;
            assert!(matches!(result, Err(Error::DiskFull { .. })), "{result:?}");
        }
        assert!(grid.get_store_usage(0).free_bytes > 2 * MIB, "the writes used the reserve");

        // Each server misses a change, and catches up from the reserve.
        for server in 0..10 {
            grid.kill_server(server);
            for _ in 0..2 {
                model.extend([server as u8; 256 << 10]);
                let edit = Edit::new().append(vec![server as u8; 256 << 10]);
                directory.commit(edit.use_reserve()).await.unwrap();
                grid.start_stopped_servers();
                sleep(Duration::from_secs(10)).await;
            }
        }
        assert_shares_sound(&directory).await;
        assert_contents(&directory, &model).await;
        files[0].delete().await.unwrap();
        sleep(Duration::from_secs(60)).await;
        files[1].append(vec![1; 1 << 18]).await.unwrap();
    });
}

#[test]
fn directory_stays_writable_while_full_servers_restart_in_turn() {
    run_simulation(async {
        let grid = start_uneven_grid(10);
        let (directory, _) = create_filled_file(&grid, 64 * KIB).await;
        sleep(Duration::from_secs(60)).await;
        for server in 0..10 {
            let (usage, disk) = (grid.get_store_usage(server), grid.get_disk(server));
            disk.set_capacity(usage.capacity_bytes - usage.free_bytes + 2 * MIB);
        }
        for servers in [0..3, 3..6, 6..9] {
            servers.for_each(|server| grid.kill_server(server));
            directory.commit(Edit::new().append(vec![1; 4096]).use_reserve()).await.unwrap();
            // The writer stops repeating its proposal meanwhile.
            sleep(Duration::from_secs(30)).await;
            grid.start_stopped_servers();
            sleep(Duration::from_secs(15)).await;
        }
        assert_shares_sound(&directory).await;
    });
}

/// Starts a grid with 8 MiB of headroom, a directory and `file_count` other files, and leaves
/// `full_count` servers 512 KiB free.
async fn start_grid_with_full_servers(
    full_count: usize,
    file_count: usize,
) -> (SimulatedGrid, File, Vec<File>) {
    let mut options = GridOptions { server: Default::default(), ..GridOptions::default() };
    options.server.store.headroom_bytes = 8 * MIB;
    let grid = SimulatedGrid::start(options);
    let (directory, mut files) = (create_filled_file(&grid, 64 * KIB).await.0, Vec::new());
    for _ in 0..file_count {
        files.push(create_filled_file(&grid, KIB).await.0);
    }
    sleep(Duration::from_secs(60)).await;
    for server in 0..full_count {
        let (usage, disk) = (grid.get_store_usage(server), grid.get_disk(server));
        disk.set_capacity(usage.capacity_bytes - usage.free_bytes + MIB / 2);
    }
    (grid, directory, files)
}

async fn change_directory(directory: &File) {
    let result = directory.commit(Edit::new().append(vec![1; 1 << 18]).use_reserve()).await;
    result.expect("the change to the directory has failed");
}

#[test]
fn directory_stays_writable_after_catch_ups_have_used_up_the_reserve() {
    for has_session in [true, false] {
        run_simulation(async {
            let (grid, directory, files) = start_grid_with_full_servers(3, 12).await;
            let restart_servers = async || {
                // The writers stop repeating their proposals meanwhile.
                sleep(Duration::from_secs(30)).await;
                grid.start_stopped_servers();
                sleep(Duration::from_secs(120)).await;
            };
            (0..3).for_each(|server| grid.kill_server(server));
            for file in &files {
                file.append(vec![1; 1 << 17]).await.unwrap();
            }
            restart_servers().await;
            (0..3).for_each(|server| grid.kill_server(server));
            change_directory(&directory).await;
            restart_servers().await;
            let free_bytes = grid.get_store_usage(0).free_bytes;
            assert!(free_bytes < 128 * KIB, "{free_bytes} bytes of the reserve are left");

            (3..6).for_each(|server| grid.kill_server(server));
            match has_session {
                true => change_directory(&directory).await,
                false => change_directory(&reopen_file(&grid, &directory).await).await,
            }
        });
    }
}

#[test]
fn directory_stays_writable_after_writes_that_needed_full_servers() {
    run_simulation(async {
        let (grid, directory, files) = start_grid_with_full_servers(2, 1).await;
        let (file, mut append_count) = (&files[0], 0);
        (8..10).for_each(|server| grid.kill_server(server));
        let append_block = async || match file.append(vec![1; 1 << 18]).await {
            Err(Error::Indeterminate { pending, .. }) => file.resolve_write(pending).await,
            result => result.map(|_| true),
        };
        while let Ok(true) = append_block().await {
            append_count += 1;
            assert!(append_count < 128, "the full servers have refused no write");
            // A checkpoint returns the unused part of each reservation.
            sleep(Duration::from_secs(40)).await;
        }
        sleep(Duration::from_secs(60)).await;
        for _ in 0..8 {
            change_directory(&directory).await;
        }
        let data = file.read(KIB, append_count << 18).await.unwrap().data;
        assert!(append_count > 0 && data == vec![1; (append_count << 18) as usize]);
        file.delete().await.unwrap();
    });
}

/// Three full servers miss `missed_count` changes of 256 KiB to a directory. Three others then stop.
async fn change_directory_after_missed_changes(missed_count: usize) -> Result<(), Error> {
    let (grid, directory, _) = start_grid_with_full_servers(3, 0).await;
    (0..3).for_each(|server| grid.kill_server(server));
    for _ in 0..missed_count {
        change_directory(&directory).await;
    }
    sleep(Duration::from_secs(30)).await;
    grid.start_stopped_servers();
    sleep(Duration::from_secs(120)).await;
    (3..6).for_each(|server| grid.kill_server(server));
    let edit = Edit::new().write(0, vec![2; 4096]).use_reserve();
    reopen_file(&grid, &directory).await.commit(edit).await.map(drop)
}

#[test]
fn directory_stays_writable_after_full_servers_have_missed_under_1_mib() {
    run_simulation(change_directory_after_missed_changes(8)).unwrap();
}

#[test]
#[should_panic(expected = "the full servers have not caught up")]
fn directory_stays_writable_after_full_servers_have_missed_over_1_mib() {
    if let Err(error) = run_simulation(change_directory_after_missed_changes(12)) {
        assert!(!error.to_string().contains("catching up"), "the full servers have not caught up");
        panic!("{error}");
    }
}

/// Kills the writer of a classic proposal that `holder_count` shares have accepted, and fills the
/// other disks. Returns a new handle of the file, and the full servers.
async fn leave_classic_proposal(grid: &SimulatedGrid, holder_count: usize) -> (File, Vec<usize>) {
    leave_classic_proposal_on(grid, create_filled_file(grid, 256 * KIB).await, holder_count).await
}

async fn leave_classic_proposal_on(
    grid: &SimulatedGrid,
    (file, old_contents): (File, Vec<u8>),
    holder_count: usize,
) -> (File, Vec<usize>) {
    sleep(Duration::from_secs(20)).await;
    let (servers, writer) = (grid.list_holders(&file), grid.create_client());
    let (holders, full_servers) = servers.split_at(holder_count);
    let handle = writer.open_file(file.get_capability()).await.unwrap();
    handle.force_classic_proposals(true);
    drop_requests(grid, holders, |it| {
        matches!(it, FileRequest::Commit { .. } | FileRequest::Confirm(_))
    });
    drop_requests(grid, full_servers, |it| {
        matches!(
            it,
            FileRequest::Propose { .. } | FileRequest::Commit { .. } | FileRequest::Confirm(_)
        )
    });
    writer.process.spawn_task(async move { handle.write(0, vec![2; 256 << 10]).await });
    sleep(Duration::from_millis(100)).await;
    writer.process.kill_process();
    servers.iter().for_each(|server| grid.set_interceptor(*server, None));
    for disk in full_servers.iter().map(|server| grid.get_disk(*server)) {
        disk.set_capacity(disk.get_allocated_bytes());
    }
    sleep(Duration::from_secs(60)).await;
    let file = reopen_file(grid, &file).await;
    assert_contents(&file, &old_contents).await;
    (file, full_servers.to_vec())
}

#[test]
fn file_can_be_emptied_after_a_classic_proposal_has_missed_full_disks() {
    for (rack_count, holder_count) in (1..10).flat_map(|count| [(5, count), (10, count)]) {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, _) = leave_classic_proposal(&grid, holder_count).await;
            file.set_size(0).await.unwrap();
            assert_contents(&reopen_file(&grid, &file).await, &[]).await;
            file.delete().await.unwrap();
        });
    }
}

#[test]
fn truncation_keeps_extended_attributes_or_is_refused_after_a_proposal_has_missed_full_disks() {
    let is_refused = |holder_count: &usize| {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let filled = create_filled_file(&grid, 256 * KIB).await;
            let edit = Edit::new().update_extended_attributes(|attributes| {
                attributes.insert("user.tag".into(), "red".into());
                Ok(())
            });
            filled.0.commit(edit).await.unwrap();
            let (file, _) = leave_classic_proposal_on(&grid, filled, *holder_count).await;
            let expected_size = match file.set_size(0).await {
                Err(Error::DiskFull { .. }) => 256 * KIB,
                result => result.map(|_| 0).unwrap(),
            };
            let reader = reopen_file(&grid, &file).await;
            assert_eq!(reader.read(0, MIB).await.unwrap().data.len() as u64, expected_size);
            assert_eq!(reader.read_extended_attributes().await.unwrap()[&b"user.tag"[..]], b"red");
            file.delete().await.unwrap();
            expected_size > 0
        })
    };
    assert_eq!(Vec::from_iter((1..10).filter(is_refused)), [6]);
}

#[test]
fn next_writer_decides_a_classic_proposal_that_has_missed_full_disks() {
    for (rack_count, holder_count) in (1..10).flat_map(|count| [(5, count), (10, count)]) {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, full_servers) = leave_classic_proposal(&grid, holder_count).await;
            let old_contents = file.read(0, MIB).await.unwrap().data;
            let suffix: &[u8] = match file.append("next").await {
                Err(Error::DiskFull { .. }) => b"",
                result => result.map(|_| b"next").unwrap(),
            };
            let contents = reopen_file(&grid, &file).await.read(0, MIB).await.unwrap().data;
            let prefix = contents.strip_suffix(suffix).unwrap();
            assert!(prefix == old_contents || prefix == vec![2; 256 << 10]);
            full_servers.iter().for_each(|server| grid.get_disk(*server).set_capacity(1 << 30));
            sleep(Duration::from_secs(10)).await;
            file.append("last").await.unwrap();
            assert_shares_sound(&file).await;
            assert_contents(&file, &[&contents[..], b"last"].concat()).await;
        });
    }
}

#[test]
#[should_panic(expected = "the version that full disks lack blocks the truncation")]
fn file_can_be_shortened_after_four_disks_have_filled_during_a_write() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = leave_classic_proposal(&grid, 6).await;
        let result = file.set_size(128 * KIB).await;
        let is_full = matches!(result, Err(Error::DiskFull { .. }));
        assert!(!is_full, "the version that full disks lack blocks the truncation");
        result.unwrap();
    });
}

#[test]
fn seeds_with_a_removal_reserve_keep_the_promises() {
    let seeds = FIRST_REMOVAL_RESERVE_SEED..FIRST_REMOVAL_RESERVE_SEED + 2000;
    let summary = run_seeds(seeds, std::thread::available_parallelism().unwrap(), |_, _| {});
    assert_eq!(summary.failures, []);
    assert_eq!(summary.seed_count, 2000);
}

#[test]
fn trims_under_a_retained_version_leave_the_reserve_for_removals() {
    const IMAGE_BYTES: u64 = 32 * MIB;
    run_simulation(async {
        let mut options = GridOptions { server: Default::default(), ..GridOptions::default() };
        let capacity_bytes = options.server.store.log_bytes + 24 * MIB;
        options.server.store.capacity_bytes = Some(capacity_bytes);
        let grid = SimulatedGrid::start(options);
        let (file, _) = create_filled_file(&grid, IMAGE_BYTES).await;
        file.keep_version("original").await.unwrap();
        let mut result = Ok(());
        for offset in (0..IMAGE_BYTES).step_by(64 << 10) {
            result = result.and(file.commit(Edit::new().zero(offset, 4 * KIB)).await.map(drop));
        }
        sleep(Duration::from_secs(120)).await;
        let reserve_bytes = truckee_protocol::ServerStatus::compute_reserve(capacity_bytes);
        for usage in grid.list_servers().into_iter().map(|server| grid.get_store_usage(server)) {
            assert!(usage.used_bytes < capacity_bytes, "{usage:?}");
            assert!(
                usage.free_bytes >= reserve_bytes / 4,
                "trims have used the reserve: {usage:?}"
            );
        }
        assert!(matches!(result, Err(Error::DiskFull { .. })), "{result:?}");
        file.delete_all_versions().await.unwrap();
    });
}

#[test]
fn shrinking_saves_leave_the_reserve_for_removals() {
    run_simulation(async {
        let mut options = GridOptions { server: Default::default(), ..GridOptions::default() };
        let capacity_bytes = options.server.store.log_bytes + 24 * MIB;
        options.server.store.capacity_bytes = Some(capacity_bytes);
        let grid = SimulatedGrid::start(options);
        let (file, _) = create_filled_file(&grid, MIB).await;
        for size in (MIB - 120..MIB).rev() {
            let edit = Edit::new().set_size(0).write(0, vec![size as u8; size as usize]);
            if file.commit(edit.retain_parent(truckee_client::Retention::Always)).await.is_err() {
                break;
            }
        }
        sleep(Duration::from_secs(120)).await;
        let reserve_bytes = truckee_protocol::ServerStatus::compute_reserve(capacity_bytes);
        let free_bytes = grid.get_store_usage(grid.list_holders(&file)[0]).free_bytes;
        assert!(free_bytes >= reserve_bytes / 4, "shrinking saves have used the reserve");
        let truncation = Edit::new().set_size(1000);
        file.commit(truncation.retain_parent(truckee_client::Retention::Always)).await.unwrap();
        file.delete_all_versions().await.unwrap();
    });
}
