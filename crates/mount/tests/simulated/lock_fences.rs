//! What an earlier holder of a lock has left unfinished never applies after the next holder's read.

use std::sync::Arc;
use std::time::Duration;

use fuser::LockType::{Read, Unlock, Write};
use fuser::{Errno, INodeNo, LockOwner, LockType};
use libc::{O_APPEND, O_RDONLY, O_RDWR};
use tokio::join;
use tokio::time::{sleep, timeout};
use truckee_client::{Edit, Error, File, LeaseMode, Version};
use truckee_directory::Directories;
use truckee_mount::{LockKind, LockRequest, ThreadId, Volume};
use truckee_testkit::{GridOptions, Node, run_simulation};

use crate::page_cache::SECOND;
use crate::process::Process;
use crate::support::{Descriptor, EmptyKernel, Fixture, ROUND_TRIP};

/// A grid of ten servers with the files `lock` and `file`, and two mounts.
struct Scenario {
    fixture: Fixture,
    first: Volume,
    first_node: Node,
    second: Volume,
}

impl Scenario {
    async fn start(rack_count: usize) -> Self {
        Self::start_with_options(GridOptions::from_rack_count(rack_count)).await
    }

    async fn start_with_options(options: GridOptions) -> Self {
        let fixture = Fixture::start_with_options(options).await;
        let (first, client) = fixture.start_observed_volume().await;
        let second = fixture.start_volume().await;
        for name in ["lock", "file"] {
            let file = Process::new(&first, 1).create_file(name, O_RDWR).await.unwrap();
            file.write_bytes(0, "old").await.unwrap();
            file.close_file().await.unwrap();
        }
        sleep(3 * SECOND).await;
        Self { fixture, first, first_node: client.process.get_node(), second }
    }

    async fn open_with_library(&self, name: &str) -> File {
        let client = (*self.fixture.grid.create_client()).clone();
        let root = Directories::new(client, Default::default()).open_root(&self.fixture.root).await;
        let root = root.unwrap();
        root.open_file(&root.get_entry(name.as_bytes()).await.unwrap()).await.unwrap()
    }

    async fn fetch_file_version(&self) -> Version {
        self.open_with_library("file").await.get_status().await.unwrap().version
    }

    /// Runs `change` on the first mount. From `delay` on, its requests reach only the first six servers,
    /// and one round trip later none. Returns once its lease has expired.
    async fn interrupt_change(&self, delay: Duration, change: impl Future) {
        let (grid, nodes) = (&self.fixture.grid, [self.first_node]);
        let unreachable_nodes = Vec::from_iter((6..10).map(|server| grid.get_node(server)));
        let cut_links = async {
            sleep(delay).await;
            grid.get_network().block_direction(&nodes, &unreachable_nodes);
            sleep(ROUND_TRIP).await;
            grid.get_network().isolate_nodes(&nodes);
        };
        _ = join!(timeout(15 * SECOND, Box::pin(change)), cut_links);
        sleep(15 * SECOND).await;
    }

    /// Leaves a write to `file` on six servers, under a lock that then expires.
    async fn interrupt_write(&self) {
        let _lock_file = lock_file(&self.first).await;
        let file = Descriptor::open_file(&self.first, "file", O_RDWR).await;
        file.write_bytes(0, "old").await.and(file.sync_file().await).unwrap();
        file.write_bytes(0, "new").await.unwrap();
        // The first round trip renews the lock.
        self.interrupt_change(ROUND_TRIP * 3 / 4, file.sync_file()).await;
    }
}

async fn lock_file(volume: &Volume) -> Descriptor<'_> {
    let descriptor = Descriptor::open_file(volume, "lock", O_RDWR).await;
    descriptor.set_lock(1, Write).await.unwrap();
    descriptor
}

async fn has_entry(volume: &Volume, name: &str) -> bool {
    match volume.look_up_entry(INodeNo::ROOT, name.as_bytes(), ThreadId(1)).await {
        Ok(_) => true,
        Err(failure) if failure.0 == Errno::ENOENT => false,
        Err(failure) => panic!("the lookup of {name} has failed with {:?}", failure.0),
    }
}

/// Returns whether the bytes that `volume` reads change when another client appends to the file.
async fn has_late_write(scenario: &Scenario, volume: &Volume) -> bool {
    let first_contents = Process::new(volume, 1).read_file("file").await;
    // The reports of all ten servers would exclude the unfinished write.
    (8..10).for_each(|server| scenario.fixture.grid.kill_server(server));
    scenario.open_with_library("file").await.append("!").await.unwrap();
    Process::new(volume, 1).read_file("file").await[..3] != first_contents
}

#[test]
fn unfinished_write_does_not_apply_under_a_later_holder() {
    for case in ["no lock", "next holder", "later holder", "restart", "read lock"] {
        run_simulation(async {
            let scenario = Scenario::start(5).await;
            let Scenario { fixture, second, .. } = &scenario;
            scenario.interrupt_write().await;
            if case == "later holder" {
                let lock = scenario.open_with_library("lock").await;
                lock.acquire_lease(LeaseMode::Exclusive).await.unwrap().release().await;
            } else if case == "restart" {
                fixture.grid.list_servers().into_iter().for_each(|it| fixture.grid.kill_server(it));
                fixture.grid.start_stopped_servers();
                sleep(30 * SECOND).await;
            }
            let lock = Descriptor::open_file(second, "lock", O_RDWR).await;
            if case != "no lock" {
                lock.set_lock(1, if case == "read lock" { Read } else { Write }).await.unwrap();
            }
            assert_eq!(has_late_write(&scenario, second).await, case == "no lock", "{case}");
        });
    }
}

#[test]
fn unfinished_write_does_not_apply_under_a_holder_without_the_write_capability() {
    run_simulation(async {
        let mut scenario = Scenario::start(5).await;
        scenario.interrupt_write().await;
        let read_capability = scenario.fixture.root.to_read().unwrap();
        let write_capability = std::mem::replace(&mut scenario.fixture.root, read_capability);
        let reader = scenario.fixture.start_volume().await;
        scenario.fixture.root = write_capability;
        let lock = Descriptor::open_file(&reader, "lock", O_RDONLY).await;
        lock.set_lock(1, Read).await.unwrap();
        assert!(
            !has_late_write(&scenario, &reader).await,
            "the file has changed under a reader's lock"
        );
    });
}

#[test]
fn unfinished_rename_or_removal_does_not_apply_under_the_next_holder() {
    for call in ["rename", "unlink"] {
        let mut late_counts = [0; 2];
        for (round_trip_count, has_lock) in (0..8).flat_map(|it| [(it, false), (it, true)]) {
            run_simulation(async {
                let scenario = Scenario::start(5).await;
                let (_lock_file, process) =
                    (lock_file(&scenario.first).await, Process::new(&scenario.first, 1));
                let change = async {
                    match call {
                        "rename" => process.rename_file("file", "other").await,
                        _ => process.remove_file("file").await,
                    }
                };
                let delay = ROUND_TRIP * round_trip_count + ROUND_TRIP * 3 / 4;
                scenario.interrupt_change(delay, change).await;
                let lock = Descriptor::open_file(&scenario.second, "lock", O_RDWR).await;
                if has_lock {
                    lock.set_lock(1, Write).await.unwrap();
                }
                let had_entry = has_entry(&scenario.second, "file").await;
                let third = scenario.fixture.start_volume().await;
                Descriptor::create_file(&third, "unrelated", O_RDWR).await.release_file().await;
                let is_late = has_entry(&scenario.second, "file").await != had_entry;
                late_counts[usize::from(has_lock)] += usize::from(is_late);
            });
        }
        assert!(late_counts[0] > 0, "no {call} is unfinished");
        assert_eq!(late_counts[1], 0, "a {call} has applied under the next holder");
    }
}

#[test]
fn holder_fences_a_file_once_for_each_unreleased_lease() {
    run_simulation(async {
        let scenario = Scenario::start(10).await;
        let count_fences = async || {
            let version = scenario.fetch_file_version().await;
            let lock = lock_file(&scenario.second).await;
            Process::new(&scenario.second, 1).read_file("file").await;
            lock.set_lock(1, Unlock).await.unwrap();
            scenario.fetch_file_version().await.0 - version.0
        };
        for (has_change, is_released) in
            [(true, true), (false, false), (true, false), (true, false)]
        {
            let lock = lock_file(&scenario.first).await;
            if has_change {
                let process = Process::new(&scenario.first, 1);
                process.write_at("file", O_RDWR | O_APPEND, 0, "!").await.unwrap();
            }
            if !is_released {
                scenario.open_with_library("lock").await.break_leases().await.unwrap();
                sleep(3 * SECOND).await;
            }
            // The unlock of a broken lock may report its loss.
            assert!(lock.set_lock(1, Unlock).await.is_ok() || !is_released);
            assert_eq!(count_fences().await, u64::from(has_change && !is_released));
            assert_eq!(count_fences().await, 0);
        }
    });
}

#[test]
fn lock_is_not_granted_from_a_lease_that_a_stopped_clock_shows_as_valid() {
    for has_lock in [true, false] {
        run_simulation(async {
            let Scenario { fixture, first, first_node, second } = &Scenario::start(10).await;
            let holder = Descriptor::open_file(first, "lock", O_RDWR).await;
            match has_lock {
                true => holder.set_lock(1, Read).await.unwrap(),
                false => holder.write_bytes(0, "X").await.and(holder.sync_file().await).unwrap(),
            }
            let descriptor = Descriptor::open_file(first, "lock", O_RDWR).await;
            fixture.grid.get_network().stop_boot_clock(*first_node, 15 * SECOND);
            let _lock_file = lock_file(second).await;
            let lock = descriptor.set_lock(2, if has_lock { Read } else { Write });
            assert_ne!(timeout(5 * SECOND, lock).await, Ok(Ok(())), "has_lock = {has_lock}");
        });
    }
}

#[test]
fn lookup_after_a_pause_of_the_clock_finds_a_new_name() {
    run_simulation(async {
        let Scenario { fixture, first, first_node, second } = &Scenario::start(10).await;
        let network = fixture.grid.get_network();
        for _ in 0..3 {
            assert!(!has_entry(first, "new").await);
        }
        network.isolate_nodes(&[*first_node]);
        network.stop_boot_clock(*first_node, 15 * SECOND);
        Descriptor::create_file(second, "new", O_RDWR).await.release_file().await;
        let heal_network = async {
            sleep(ROUND_TRIP).await;
            network.heal_partitions();
        };
        let (has_entry, ()) = join!(has_entry(first, "new"), heal_network);
        assert!(has_entry, "the lookup has missed an acknowledged creation");
    });
}

#[test]
fn attribute_change_does_not_end_a_lock_during_an_outage() {
    run_simulation(async {
        let scenario = Scenario::start(10).await;
        let (network, lock) =
            (scenario.fixture.grid.get_network(), lock_file(&scenario.first).await);
        network.isolate_nodes(&[scenario.first_node]);
        sleep(14 * SECOND).await;
        let file = scenario.open_with_library("lock").await;
        file.commit(Edit::new().ignore_leases()).await.unwrap();
        network.heal_partitions();
        sleep(12 * SECOND).await;
        let result = lock.write_bytes(0, "X").await.and(lock.sync_file().await);
        assert_eq!(result, Ok(()), "an attribute change has ended the lock");
    });
}

#[test]
fn break_without_a_write_quorum_is_indeterminate() {
    run_simulation(async {
        let scenario = Scenario::start(10).await;
        let (_lock_file, file) =
            (lock_file(&scenario.first).await, scenario.open_with_library("lock").await);
        (0..4).for_each(|server| scenario.fixture.grid.kill_server(server));
        let result = file.break_locks().await;
        assert!(matches!(result, Err(Error::BreakIncomplete(_))), "{result:?}");
    });
}

/// Lets a holder of the lock die after an acknowledged write, so that nothing is unfinished.
async fn kill_idle_holder(scenario: &Scenario) {
    let _lock_file = lock_file(&scenario.first).await;
    let file = Descriptor::open_file(&scenario.first, "file", O_RDWR).await;
    file.write_bytes(0, "new").await.and(file.sync_file().await).unwrap();
    sleep(SECOND).await;
    scenario.fixture.grid.get_network().isolate_nodes(&[scenario.first_node]);
    sleep(30 * SECOND).await;
}

#[test]
fn shared_lock_leaves_other_files_readable_without_two_of_five_racks() {
    run_simulation(async {
        let scenario = Scenario::start(5).await;
        let Scenario { fixture, second, .. } = &scenario;
        kill_idle_holder(&scenario).await;
        [0, 1, 5, 6].into_iter().for_each(|server| fixture.grid.kill_server(server));
        assert!(has_entry(second, "file").await);
        let lock = Descriptor::open_file(second, "lock", O_RDONLY).await;
        lock.set_lock(1, Read).await.unwrap();
        sleep(5 * SECOND).await;
        let result = second.look_up_entry(INodeNo::ROOT, b"file", ThreadId(1)).await;
        assert!(result.is_ok(), "a lookup under a shared lock fails");
    });
}

#[test]
fn read_only_mount_commits_nothing_after_a_holder_has_died() {
    run_simulation(async {
        let scenario = Scenario::start(10).await;
        kill_idle_holder(&scenario).await;
        let version = scenario.fetch_file_version().await;
        let reader = (scenario.fixture)
            .start_configured_volume(Arc::new(EmptyKernel), |options| options.is_read_only = true)
            .await;
        let lock = Descriptor::open_file(&reader, "lock", O_RDONLY).await;
        lock.set_lock(1, Read).await.unwrap();
        assert_eq!(Process::new(&reader, 1).read_file("file").await, "new");
        let new_version = scenario.fetch_file_version().await;
        assert_eq!(new_version, version, "a read-only mount has committed a version");
    });
}

/// Returns the number of versions that a new mount adds to `file` by reading it under a lock on `lock_name`.
async fn count_fences_of_new_mount(scenario: &Scenario, lock_name: &str) -> u64 {
    let (volume, version) =
        (scenario.fixture.start_volume().await, scenario.fetch_file_version().await);
    let lock = Descriptor::open_file(&volume, lock_name, O_RDWR).await;
    lock.set_lock(1, Write).await.unwrap();
    Process::new(&volume, 1).read_file("file").await;
    lock.set_lock(1, Unlock).await.unwrap();
    scenario.fetch_file_version().await.0 - version.0
}

#[test]
fn new_mounts_share_one_fence_for_each_dead_holder() {
    run_simulation(async {
        let scenario = Scenario::start(10).await;
        Descriptor::create_file(&scenario.second, "other", O_RDWR).await.release_file().await;
        // The first two deaths leave equal counts on different lock files.
        for lock_name in ["lock", "other", "other"] {
            let (holder, client) = scenario.fixture.start_observed_volume().await;
            let lock = Descriptor::open_file(&holder, lock_name, O_RDWR).await;
            lock.set_lock(1, Write).await.unwrap();
            // This change leaves the last fence as the latest version of `file`.
            let name = format!("directory-{}", scenario.fetch_file_version().await);
            Process::new(&holder, 1).create_directory(&name).await.unwrap();
            scenario.fixture.grid.get_network().isolate_nodes(&[client.process.get_node()]);
            sleep(30 * SECOND).await;
            for expected_count in [1, 0, 0] {
                assert_eq!(count_fences_of_new_mount(&scenario, lock_name).await, expected_count);
            }
        }
    });
}

/// Bug 249: only a file's latest version shows a fence.
#[test]
#[should_panic(expected = "a new mount has fenced the file again")]
fn new_mount_commits_no_fence_after_a_write_that_follows_one() {
    run_simulation(async {
        let scenario = Scenario::start(10).await;
        kill_idle_holder(&scenario).await;
        assert_eq!(count_fences_of_new_mount(&scenario, "lock").await, 1);
        scenario.open_with_library("file").await.append("!").await.unwrap();
        let fence_count = count_fences_of_new_mount(&scenario, "lock").await;
        assert_eq!(fence_count, 0, "a new mount has fenced the file again");
    });
}

#[test]
fn unfinished_creation_does_not_apply_under_the_next_holder() {
    for call in ["create", "mkdir"] {
        let mut late_counts = [0; 2];
        for (round_trip_count, has_lock) in (0..12).flat_map(|it| [(it, false), (it, true)]) {
            run_simulation(async {
                let scenario = Scenario::start(5).await;
                let (_lock_file, process) =
                    (lock_file(&scenario.first).await, Process::new(&scenario.first, 1));
                let change = async {
                    match call {
                        "create" => process.create_file("new", O_RDWR).await.map(drop),
                        _ => process.create_directory("new").await,
                    }
                };
                let delay = ROUND_TRIP * round_trip_count + ROUND_TRIP * 3 / 4;
                scenario.interrupt_change(delay, change).await;
                let lock = Descriptor::open_file(&scenario.second, "lock", O_RDWR).await;
                if has_lock {
                    lock.set_lock(1, Write).await.unwrap();
                }
                let had_entry = has_entry(&scenario.second, "new").await;
                let third = scenario.fixture.start_volume().await;
                Descriptor::create_file(&third, "unrelated", O_RDWR).await.release_file().await;
                let is_late = has_entry(&scenario.second, "new").await != had_entry;
                late_counts[usize::from(has_lock)] += usize::from(is_late);
            });
        }
        assert!(late_counts[0] > 0, "no {call} is unfinished");
        assert_eq!(late_counts[1], 0, "a {call} has applied under the next holder");
    }
}

/// Bug 265: the count of dead holders ends with the lock file.
#[test]
#[should_panic(expected = "the file has changed under a new lock file")]
fn unfinished_write_does_not_apply_under_the_holder_of_a_new_lock_file() {
    run_simulation(async {
        let scenario = Scenario::start(5).await;
        scenario.interrupt_write().await;
        let process = Process::new(&scenario.second, 1);
        process.remove_file("lock").await.unwrap();
        process.create_file("lock", O_RDWR).await.unwrap().close_file().await.unwrap();
        let _lock_file = lock_file(&scenario.second).await;
        let has_late_write = has_late_write(&scenario, &scenario.second).await;
        assert!(!has_late_write, "the file has changed under a new lock file");
    });
}

/// Bug 119: the count of dead holders needs feature level 1.
#[test]
#[should_panic(expected = "the file has changed under the next holder at feature_level=0")]
fn unfinished_write_does_not_apply_under_the_next_holder_at_any_feature_level() {
    for feature_level in [1, 0] {
        run_simulation(async {
            let options = GridOptions { feature_level, ..GridOptions::from_rack_count(5) };
            let scenario = Scenario::start_with_options(options).await;
            scenario.interrupt_write().await;
            let _lock_file = lock_file(&scenario.second).await;
            assert!(
                !has_late_write(&scenario, &scenario.second).await,
                "the file has changed under the next holder at feature_level={feature_level}"
            );
        });
    }
}

#[test]
fn own_append_does_not_end_a_shared_lock() {
    for step_count in 0..48 {
        run_simulation(async {
            let Scenario { first, .. } = &Scenario::start(10).await;
            let log = Descriptor::open_file(first, "file", O_RDWR | O_APPEND).await;
            let reader = Descriptor::open_file(first, "file", O_RDONLY).await;
            let append_lines = async {
                for _ in 0..8 {
                    _ = log.write_bytes(0, "line").await;
                }
            };
            let lock_file = async {
                sleep(ROUND_TRIP * step_count / 8).await;
                reader.set_lock(2, Read).await.unwrap();
            };
            join!(append_lines, lock_file);
            sleep(5 * SECOND).await;
            let result = log.write_bytes(0, "line").await;
            assert_eq!(result, Ok(()), "the mount's own append has ended its lock");
        });
    }
}

/// The leases of a mount's appends leave no gap that a poll would find.
#[test]
fn library_appends_beside_a_mount_that_keeps_appending() {
    run_simulation(async {
        let scenario = Scenario::start(10).await;
        let log = Descriptor::open_file(&scenario.first, "file", O_RDWR | O_APPEND).await;
        let file = scenario.open_with_library("file").await;
        let append_records = async {
            loop {
                log.write_bytes(0, vec![b'm'; 300]).await.unwrap();
            }
        };
        let append_lines = async {
            for _ in 0..20 {
                sleep(SECOND).await;
                let result = file.commit(Edit::new().append("line").retry_on_conflict()).await;
                let is_refused = matches!(result, Err(Error::Leased { .. }));
                assert!(!is_refused, "a mount's appends have refused another client's");
                result.unwrap();
            }
        };
        tokio::select! { biased; () = append_lines => {}, () = append_records => {} }
    });
}

/// The rest of the first lock keeps the lease, so no share counts its end.
#[test]
fn unfinished_rename_does_not_apply_under_the_next_holder_on_its_own_mount() {
    for round_trip_count in 0..8 {
        run_simulation(async {
            let Scenario { fixture, first, first_node, .. } = &Scenario::start(5).await;
            let (network, holder) = (fixture.grid.get_network(), lock_file(first).await);
            let nodes = Vec::from_iter((6..10).map(|server| fixture.grid.get_node(server)));
            let cut_links = async {
                sleep(ROUND_TRIP * round_trip_count + ROUND_TRIP * 3 / 4).await;
                network.block_direction(&[*first_node], &nodes);
            };
            _ = join!(Process::new(first, 1).rename_file("file", "other"), cut_links);
            network.heal_partitions();
            let lock = Descriptor::open_file(first, "lock", O_RDWR).await;
            for (handle, owner, lock_type) in [(holder.handle, 1, Unlock), (lock.handle, 2, Write)]
            {
                let request =
                    LockRequest::for_whole_file(LockKind::Posix, LockOwner(owner), lock_type, 1);
                let request = LockRequest { end: 0, ..request };
                first.set_lock(handle, request, false, Default::default()).await.unwrap();
            }
            let had_entry = has_entry(first, "file").await;
            let third = fixture.start_volume().await;
            Descriptor::create_file(&third, "unrelated", O_RDWR).await.release_file().await;
            let has_entry = has_entry(first, "file").await;
            assert_eq!(has_entry, had_entry, "the rename has applied under the next holder");
        });
    }
}

async fn set_flock(descriptor: &Descriptor<'_>, lock_type: LockType) {
    let request = LockRequest::for_whole_file(LockKind::Flock, LockOwner(1), lock_type, 1);
    descriptor.volume.set_lock(descriptor.handle, request, true, Default::default()).await.unwrap();
}

#[test]
fn unfinished_rename_does_not_apply_under_a_shared_lock_after_a_downgrade() {
    let mut failure_count = 0;
    for round_trip_count in 0..8 {
        run_simulation(async {
            let Scenario { fixture, first, first_node, second } = &Scenario::start(5).await;
            let network = fixture.grid.get_network();
            let holder = Descriptor::open_file(first, "lock", O_RDWR).await;
            let reader = Descriptor::open_file(second, "lock", O_RDONLY).await;
            set_flock(&holder, Write).await;
            let nodes = Vec::from_iter((6..10).map(|server| fixture.grid.get_node(server)));
            let cut_links = async {
                sleep(ROUND_TRIP * round_trip_count + ROUND_TRIP * 3 / 4).await;
                network.block_direction(&[*first_node], &nodes);
            };
            let (result, ()) =
                join!(Process::new(first, 1).rename_file("file", "other"), cut_links);
            failure_count += usize::from(result.is_err());
            network.heal_partitions();
            let look_up_under_lock = async {
                let lock = set_flock(&reader, Read);
                timeout(5 * SECOND, lock).await.expect("the downgrade admits no shared lock");
                has_entry(second, "file").await
            };
            let downgrade_lock = set_flock(&holder, Read);
            let had_entry = join!(Box::pin(downgrade_lock), Box::pin(look_up_under_lock)).1;
            let third = fixture.start_volume().await;
            Descriptor::create_file(&third, "unrelated", O_RDWR).await.release_file().await;
            let has_entry = has_entry(second, "file").await;
            assert_eq!(has_entry, had_entry, "the rename has applied under the shared lock");
        });
    }
    assert!(failure_count > 0, "no rename has failed");
}

/// Its holder may have initialized shared memory, as SQLite's WAL mode does.
#[test]
fn downgraded_record_lock_excludes_other_mounts_until_its_unlock() {
    run_simulation(async {
        let Scenario { first, second, .. } = &Scenario::start(5).await;
        let (holder, reader) =
            (lock_file(first).await, Descriptor::open_file(second, "lock", O_RDONLY).await);
        holder.set_lock(1, Read).await.unwrap();
        let mut lock = Box::pin(reader.set_lock(2, Read));
        assert!(timeout(30 * SECOND, &mut lock).await.is_err());
        holder.set_lock(1, Unlock).await.unwrap();
        assert_eq!(timeout(SECOND, lock).await, Ok(Ok(())));
    });
}

#[test]
fn unfinished_first_write_does_not_apply_under_the_next_holder() {
    let mut late_counts = [0; 2];
    for (round_trip_count, has_lock) in (0..6).flat_map(|it| [(it, false), (it, true)]) {
        run_simulation(async {
            let scenario = Scenario::start(5).await;
            let Scenario { fixture, first, second, .. } = &scenario;
            let file = Descriptor::create_file(first, "new", O_RDWR).await;
            let _lock_file = lock_file(first).await;
            file.write_bytes(0, "new").await.unwrap();
            let delay = (ROUND_TRIP * round_trip_count).saturating_sub(ROUND_TRIP / 4);
            scenario.interrupt_change(delay, file.sync_file()).await;
            let lock = Descriptor::open_file(second, "lock", O_RDWR).await;
            if has_lock {
                lock.set_lock(1, Write).await.unwrap();
            }
            let first_contents = Process::new(second, 1).read_file("new").await;
            (8..10).for_each(|server| fixture.grid.kill_server(server));
            scenario.open_with_library("new").await.append("!").await.unwrap();
            let contents = Process::new(second, 1).read_file("new").await;
            let is_late = contents.len() != first_contents.len() + 1;
            late_counts[usize::from(has_lock)] += usize::from(is_late);
        });
    }
    assert!(late_counts[0] > 0, "no first write is unfinished");
    assert_eq!(late_counts[1], 0, "a first write has applied under the next holder");
}
