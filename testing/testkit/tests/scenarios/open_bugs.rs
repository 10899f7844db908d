//! Known faults. Each test asserts the promised behaviour, and fails for the stated reason.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Client, ClientOptions, Edit, Error, File, LeaseMode, Retention};
use truckee_format::Entropy;
use truckee_protocol::{FileRequest, Role};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler};

use crate::old_disks::kill_servers;
use crate::support::{
    KIB, create_filled_file, drop_requests, reopen_file, start_grid, wait_until_current,
};

/// Runs a writer that dies after the requests that `predicate` selects have missed `unreached`.
pub async fn run_dying_writer(
    grid: &SimulatedGrid,
    file: &File,
    unreached: &[usize],
    predicate: fn(&FileRequest) -> bool,
) {
    wait_until_current(file).await;
    let writer = grid.create_client();
    let handle = writer.open_file(file.get_capability()).await.unwrap();
    drop_requests(grid, unreached, predicate);
    writer.process.spawn_task(async move { handle.write(0, vec![2; 4096]).await });
    sleep(Duration::from_millis(100)).await;
    writer.process.kill_process();
    drop_requests(grid, unreached, |_| false);
}

#[test]
#[should_panic(expected = "deciding an unfinished write")]
fn file_stays_readable_with_four_full_disks_and_two_racks_down() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 4 * KIB).await;
        let servers = grid.list_holders(&file);
        wait_until_current(&file).await;
        run_dying_writer(&grid, &file, &servers[6..], |it| {
            matches!(it, FileRequest::Propose { .. })
        })
        .await;
        for disk in servers[6..].iter().map(|server| grid.get_disk(*server)) {
            disk.set_capacity(disk.get_allocated_bytes());
        }
        kill_servers(&grid, &servers[..2]);
        reopen_file(&grid, &file).await.get_status().await.unwrap();
    });
}

#[test]
#[should_panic(expected = "settling an earlier write")]
fn legacy_proposal_does_not_block_a_write_quorum() {
    run_simulation(async {
        let writer = crate::raw_writer::RawWriter::start().await;
        let mut edit = writer.build_edit(1);
        edit.body.kind = truckee_format::ProposalKind::Legacy;
        writer.propose_edit(0..2, &edit, 1).await;
        kill_servers(&writer.grid, &writer.holders[7..]);
        reopen_file(&writer.grid, &writer.file).await.write(0, "next").await.unwrap();
    });
}

#[test]
#[should_panic(expected = "the file is readable: Unavailable")]
fn file_stays_readable_if_its_writer_and_two_of_five_racks_fail_between_confirmation_and_root() {
    run_simulation(async {
        let grid = start_grid(5, 0);
        let (file, _) = create_filled_file(&grid, 4 * KIB).await;
        let failed = ["rack-0", "rack-1"].map(|rack| grid.list_rack_servers(rack)).concat();
        run_dying_writer(&grid, &file, &grid.list_servers(), crate::finality::is_second_commit)
            .await;
        kill_servers(&grid, &failed);
        reopen_file(&grid, &file).await.get_status().await.expect("the file is readable");
    });
}

#[test]
#[should_panic(expected = "Unavailable")]
fn file_is_repaired_with_two_racks_down_and_two_silent_liars() {
    run_simulation(async {
        let grid = start_grid(16, 0);
        let (file, _) = create_filled_file(&grid, 4 * KIB).await;
        wait_until_current(&file).await;
        let holders = grid.list_holders(&file);
        kill_servers(&grid, &holders[..2]);
        drop_requests(&grid, &holders[2..4], |_| true);
        let (manager, client) = grid.create_manager();
        client.process.spawn_task(async move { manager.run().await });
        sleep(Duration::from_secs(1200)).await;
        reopen_file(&grid, &file).await.write(0, "next").await.unwrap();
    });
}

#[test]
#[should_panic(expected = "Unavailable")]
fn seven_restarted_servers_serve_a_file_with_an_unfinished_write() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 4 * KIB).await;
        let holders = grid.list_holders(&file);
        run_dying_writer(&grid, &file, &holders[2..], |it| {
            matches!(it, FileRequest::Propose { .. })
        })
        .await;
        kill_servers(&grid, &holders);
        crate::old_disks::start_servers(&grid, &holders[..7]);
        sleep(Duration::from_secs(600)).await;
        reopen_file(&grid, &file).await.get_status().await.unwrap();
    });
}

#[test]
#[should_panic(expected = "deleted files keep")]
fn deleted_files_keep_no_space() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let initial_bytes = grid.get_store_usage(0).used_bytes;
        for _ in 0..100 {
            create_filled_file(&grid, 4 * KIB).await.0.delete().await.unwrap();
        }
        sleep(Duration::from_secs(1200)).await;
        let kept_bytes = grid.get_store_usage(0).used_bytes - initial_bytes;
        assert!(kept_bytes < 64 * KIB, "deleted files keep {kept_bytes} bytes");
    });
}

#[test]
fn archive_with_an_unfinished_write_is_readable_after_a_restart_without_two_racks() {
    [1, 2, 3, 6, 10].into_iter().for_each(read_restarted_archive);
}

#[test]
#[should_panic(expected = "the file is readable: Unavailable")]
fn archive_is_readable_after_a_restart_if_only_two_silent_racks_could_complete_its_write() {
    read_restarted_archive(4);
}

/// Ten of twelve servers restart. The first `holder_count` have a dead writer's proposal.
fn read_restarted_archive(holder_count: usize) {
    run_simulation(async {
        let grid = start_grid(12, 0);
        let encoding = truckee_client::Encoding::new(6, 12, 2, 4096).unwrap();
        let file = grid.create_client().allocate_file(encoding).await.unwrap();
        file.write(0, vec![1; 4096]).await.unwrap();
        let holders = grid.list_holders(&file);
        run_dying_writer(&grid, &file, &holders[holder_count..], |it| {
            matches!(it, FileRequest::Propose { .. })
        })
        .await;
        kill_servers(&grid, &holders);
        crate::old_disks::start_servers(&grid, &holders[..10]);
        sleep(Duration::from_secs(600)).await;
        reopen_file(&grid, &file).await.get_status().await.expect("the file is readable");
    });
}

/// Two clients with one credential and one seed have one identifier, as two copies of a virtual machine do.
#[test]
#[should_panic(expected = "both clients hold the exclusive lease with seeds=[1, 1]")]
fn copies_of_a_virtual_machine_do_not_share_an_exclusive_lease() {
    for seeds in [[1, 2], [1, 1]] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, _) = create_filled_file(&grid, KIB).await;
            let original = grid.create_client();
            let [first, second] = seeds.map(|seed| {
                let (pool, entropy) = (original.get_pool().clone(), Entropy::from_seed([seed; 32]));
                Client::with_host_name(pool, entropy, ClientOptions::default(), "vm")
            });
            let first_file = first.open_file(file.get_capability()).await.unwrap();
            let second_file = second.open_file(file.get_capability()).await.unwrap();
            let first_lease = first_file.acquire_lease(LeaseMode::Exclusive).await.unwrap();
            let second_lease = second_file.acquire_lease(LeaseMode::Exclusive).await;
            sleep(Duration::from_secs(30)).await;
            assert!(
                !(first_lease.is_valid() && second_lease.is_ok_and(|lease| lease.is_valid())),
                "both clients hold the exclusive lease with seeds={seeds:?}"
            );
        });
    }
}

/// A retained version is encrypted with the file's ordinary read key, so only the servers' check protects it.
#[test]
#[should_panic(expected = "the read capability has decrypted a retained version")]
fn lying_servers_reveal_no_retained_version_to_a_read_capability() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, KIB).await;
        let version = file.get_status().await.unwrap().version;
        file.commit(Edit::new().set_size(1).retain_parent(Retention::Always)).await.unwrap();
        wait_until_current(&file).await;
        sleep(Duration::from_secs(60)).await;
        let capability = file.get_capability().to_read().unwrap();
        let read_version = async || {
            let file = grid.create_client().open_file(&capability).await?;
            file.open_version(version).await?.read(0, KIB).await
        };
        assert!(matches!(read_version().await, Err(Error::HistoryForbidden)));
        let skip_role_check = Arc::new(|handler: &dyn Handler, caller: &Caller, request| {
            let role = if caller.role == Role::Client { Role::HistoryClient } else { caller.role };
            handler.handle_request(&Caller { role, ..*caller }, request)
        });
        for server in grid.list_servers() {
            grid.set_interceptor(server, Some(skip_role_check.clone()));
        }
        let is_revealed = read_version().await.is_ok_and(|data| data == contents);
        assert!(!is_revealed, "the read capability has decrypted a retained version");
    });
}
