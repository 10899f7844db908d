//! Moves while clients read and write. No operation may fail, and the checker judges the history.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;
use truckee_checker::{
    Level, ReadOutcome, Recorder, Step, WriteOutcome, check_history, generate_bytes,
};
use truckee_client::{Encoding, File};
use truckee_manager::{ManagerOptions, MoveReason};
use truckee_protocol::ServerState;
use truckee_testkit::{PowerLoss, Random, SimulatedGrid, run_simulation};

use crate::support::*;

const FILE_BYTES: u64 = 128 * KIB;

#[derive(Clone, Default)]
struct History {
    recorder: Recorder,
    clock: Arc<AtomicU64>,
    is_stopping: Arc<AtomicBool>,
}

impl History {
    fn advance_clock(&self) -> u64 {
        self.clock.fetch_add(1, Ordering::Relaxed)
    }

    async fn write_range(
        &self,
        (client, index): (u64, u64),
        file: &File,
        offset: u64,
        length: u64,
    ) {
        let seed = self.advance_clock();
        let steps = vec![Step::Write { offset, length, seed }];
        let handle = self.recorder.begin_write(client, index, self.advance_clock(), steps, None);
        let receipt = file.write(offset, generate_bytes(seed, length)).await.unwrap();
        let outcome = WriteOutcome::Acknowledged { version: receipt.version.0, size: receipt.size };
        self.recorder.finish_write(handle, self.advance_clock(), outcome);
    }

    async fn read_range(&self, (client, index): (u64, u64), file: &File, offset: u64, length: u64) {
        let handle =
            self.recorder.begin_read(client, index, self.advance_clock(), offset, length, None);
        let read = file.read(offset, length).await.unwrap();
        let outcome = ReadOutcome::from_bytes(read.version.0, read.size, &read.data);
        self.recorder.finish_read(handle, self.advance_clock(), outcome);
    }

    async fn run_client(self, ids: (u64, u64), file: File, is_writer: bool, mut random: Random) {
        while !self.is_stopping.load(Ordering::Relaxed) {
            let (offset, length) =
                (random.generate_in(0..=FILE_BYTES), random.generate_in(1..=9000));
            match is_writer {
                true => self.write_range(ids, &file, offset, length).await,
                false => self.read_range(ids, &file, offset, length).await,
            }
            sleep(random.generate_delay(2000)).await;
        }
    }
}

/// A writer and a reader on each of some files.
struct Workload {
    history: History,
    files: Vec<File>,
    clients: JoinSet<()>,
}

impl Workload {
    async fn start(grid: &SimulatedGrid, file_count: u64) -> Self {
        let (history, mut files, mut clients) = (History::default(), Vec::new(), JoinSet::new());
        let (writer, reader) = (grid.create_client(), grid.create_client());
        for index in 0..file_count {
            let file = writer.allocate_file(Encoding::default()).await.unwrap();
            history.write_range((0, index), &file, 0, FILE_BYTES).await;
            let opened = reader.open_file(file.get_capability()).await.unwrap();
            clients.spawn(history.clone().run_client(
                (0, index),
                file.clone(),
                true,
                grid.fork_generator(),
            ));
            clients.spawn(history.clone().run_client(
                (1, index),
                opened,
                false,
                grid.fork_generator(),
            ));
            files.push(file);
        }
        Self { history, files, clients }
    }

    /// Stops the clients, reads every byte through a new client, and checks the history.
    async fn finish_and_check(self, grid: &SimulatedGrid) {
        self.history.is_stopping.store(true, Ordering::Relaxed);
        self.clients.join_all().await;
        wait_until_healthy(grid).await;
        let client = grid.create_client();
        for (index, file) in (0..).zip(&self.files) {
            let file = client.open_file(file.get_capability()).await.unwrap();
            self.history.read_range((2, index), &file, 0, 2 * FILE_BYTES).await;
            let report = file.verify(|_, _| {}).await.unwrap();
            assert!(report.is_healthy() && report.version.0 > 20, "{report:?}");
        }
        check_history(&self.history.recorder.take_history(), Level::Linearizable).unwrap();
    }
}

#[test]
fn files_outlive_all_of_their_original_holders() {
    for seed in 0..2 {
        run_simulation(async {
            let grid = start_grid(20, 40, seed);
            let (log, workload) = (PlacementLog::install(&grid), Workload::start(&grid, 4).await);
            let capability = workload.files[0].get_capability().clone();
            let original_holders = grid.list_holders(&workload.files[0]);
            let idle_handle = grid.create_client().open_file(&capability).await.unwrap();
            let manager = SimulatedManager::start(&grid);
            for pair in original_holders.chunks(2) {
                for server in pair.iter().flat_map(|it| grid.list_rack_servers(&grid.get_rack(*it)))
                {
                    grid.cut_power(server, PowerLoss::DropUnsynced);
                }
                wait_until_healthy(&grid).await;
                assert!(survey_grid(&grid).await.files.unwritable_after_two_racks == 0);
            }
            let holders = grid.list_holders(&workload.files[0]);
            assert!(holders.iter().all(|server| !original_holders.contains(server)));
            assert!(manager.count_moves(MoveReason::Dead) >= 10);
            assert_eq!(grid.list_holders(&idle_handle), original_holders);
            workload.history.read_range((3, 0), &idle_handle, 0, FILE_BYTES).await;
            workload.finish_and_check(&grid).await;
            log.assert_rack_limit(&grid, 1);
            assert_eq!(manager.list_quarantined_servers(), [0; 0]);
        });
    }
}

#[test]
fn client_with_the_original_roster_finds_a_file_on_servers_that_were_added_later() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let modeled = ModeledFile::create(&grid, 64 * KIB).await;
        let (original_holders, idle_client) =
            (grid.list_holders(&modeled.file), grid.create_client());
        let _manager = SimulatedManager::start(&grid);
        // The one original server that stays has the new roster, and takes no share.
        let witness = (0..11).find(|server| !original_holders.contains(server)).unwrap();
        set_server_states(&grid, &[witness], ServerState::Draining).await;
        (11..21).for_each(|rack_index| _ = grid.add_server(rack_index));
        for pair in original_holders.chunks(2) {
            pair.iter().for_each(|server| grid.cut_power(*server, PowerLoss::DropUnsynced));
            wait_until_healthy(&grid).await;
        }
        let old_serial = idle_client.get_pool().get_roster().serial;
        assert!(old_serial < grid.get_roster().serial);
        let opened = idle_client.open_file(modeled.file.get_capability()).await.unwrap();
        for file in [&opened, &modeled.file] {
            assert!(file.read(0, 64 * KIB).await.unwrap().data == modeled.contents);
        }
    });
}

#[test]
fn concurrent_managers_that_are_killed_at_random_steps_agree_and_finish() {
    for seed in 0..4 {
        run_simulation(async {
            let grid = start_grid(16, 16, seed);
            let (log, workload) = (PlacementLog::install(&grid), Workload::start(&grid, 3).await);
            let (mut random, network) = (grid.fork_generator(), grid.get_network());
            let servers = random.choose_subset(&grid.list_holders(&workload.files[0]), 5);
            servers[..2].iter().for_each(|server| grid.kill_server(*server));
            set_server_states(&grid, &servers[2..], ServerState::Draining).await;
            for _ in 0..12 {
                // Managers that start together do not know each other yet, so they compete.
                let options = ManagerOptions {
                    repair_delay: Duration::ZERO,
                    repair_window: Duration::ZERO,
                    ..Default::default()
                };
                let managers =
                    [(); 3].map(|()| SimulatedManager::start_with_options(&grid, options.clone()));
                for node in managers.iter().map(|manager| manager.client.process.get_node()) {
                    network.kill_after_writes(node, random.generate_in(100..=300));
                }
                sleep(Duration::from_secs(2)).await;
                managers.iter().for_each(|manager| manager.client.process.kill_process());
                if random.generate_bool(50) {
                    sleep(truckee_protocol::ANNOUNCEMENT_LIFETIME / 4).await;
                }
            }
            let _manager = SimulatedManager::start(&grid);
            wait_until("the draining servers are empty", async || {
                let status = survey_grid(&grid).await;
                servers.iter().all(|server| status.servers[*server].assigned_shares == 0)
            })
            .await;
            workload.finish_and_check(&grid).await;
            log.assert_rack_limit(&grid, 1);
        });
    }
}
