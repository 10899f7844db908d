//! What a move costs a busy file and the servers around it, in simulated time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, StreamPosition};
use truckee_manager::MoveReason;
use truckee_protocol::{FileRequest, Refusal, Request, ServerState};
use truckee_testkit::{PowerLoss, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

/// Ten of the longest round trips. An undisturbed edit takes two.
const MAX_EDIT_LATENCY: Duration = Duration::from_millis(40);
const MAX_MOVE_DURATION: Duration = Duration::from_secs(3);

fn count_lookups(grid: &SimulatedGrid) -> Arc<AtomicU64> {
    let lookup_count = Arc::new(AtomicU64::new(0));
    for server in grid.list_servers() {
        let lookup_count = lookup_count.clone();
        let observe = move |handler: &dyn Handler, caller: &Caller, request: Request| {
            let is_lookup = matches!(request, Request::File(_, FileRequest::Locate));
            lookup_count.fetch_add(is_lookup.into(), Ordering::Relaxed);
            handler.handle_request(caller, request)
        };
        grid.set_interceptor(server, Some(Arc::new(observe)));
    }
    lookup_count
}

#[test]
fn slow_holders_cause_no_lookup() {
    run_simulation(async {
        let grid = start_grid(14, 14, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let lookup_count = count_lookups(&grid);
        for server in grid.list_servers() {
            grid.get_network().set_extra_delay(grid.get_node(server), Duration::from_secs(1));
        }
        assert!(modeled.file.read(0, 4 * KIB).await.unwrap().data == modeled.contents);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(lookup_count.load(Ordering::Relaxed), 0);
    });
}

#[test]
fn client_finds_a_file_whose_known_holders_are_all_silent() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let (manager, holders) = (SimulatedManager::start(&grid), grid.list_holders(&modeled.file));
        set_server_states(&grid, &holders, ServerState::Draining).await;
        wait_until("all shares have moved", async || manager.count_all_moves() == 10).await;
        wait_until_healthy(&grid).await;
        holders.iter().for_each(|server| grid.cut_power(*server, PowerLoss::DropUnsynced));
        assert!(modeled.file.read(0, 4 * KIB).await.unwrap().data == modeled.contents);
    });
}

#[test]
fn busy_file_with_silent_holders_moves_without_a_stall_or_a_lookup() {
    for seed in 0..8 {
        run_simulation(async {
            let mut options = build_grid_options(14, 14, seed);
            // A server whose overlay is half full keeps no replaced version either.
            options.server.store.retention = Duration::ZERO;
            options.server.store.checkpoint_interval = Duration::from_millis(100);
            let grid = SimulatedGrid::start(options);
            let modeled = ModeledFile::create(&grid, 64 * KIB).await;
            let holders = grid.list_holders(&modeled.file);
            holders[..2].iter().for_each(|it| grid.cut_power(*it, PowerLoss::DropUnsynced));
            let manager = SimulatedManager::start(&grid);
            let lookup_count = count_lookups(&grid);
            let (start_time, mut max_latency) = (Instant::now(), Duration::ZERO);
            let mut edit_until = async |move_count: u64| {
                let mut end_time = None;
                while end_time.is_none_or(|time| Instant::now() < time) {
                    let edit_time = Instant::now();
                    modeled.file.write(0, vec![0; 4096]).await.unwrap();
                    max_latency = max_latency.max(edit_time.elapsed());
                    if manager.count_all_moves() == move_count {
                        end_time.get_or_insert(Instant::now() + Duration::from_millis(200));
                    }
                    sleep(Duration::from_millis(5)).await;
                }
            };
            // The first probe times out after 3 s, and a later probe ends the repair delay.
            let detection_time = Duration::from_secs(4) + REPAIR_DELAY;
            let drain = async {
                while manager.count_all_moves() < 2 {
                    sleep(Duration::from_millis(100)).await;
                }
                assert!(
                    start_time.elapsed() < detection_time + MAX_MOVE_DURATION,
                    "seed {seed}: {:?}",
                    start_time.elapsed()
                );
                set_server_states(&grid, &holders[2..3], ServerState::Draining).await;
            };
            tokio::join!(edit_until(3), drain);
            println!("seed {seed}: the slowest edit took {max_latency:?}");
            assert!(max_latency <= MAX_EDIT_LATENCY, "seed {seed}: {max_latency:?}");
            assert_eq!(lookup_count.load(Ordering::Relaxed), 0, "seed {seed}");
        });
    }
}

#[test]
fn upload_follows_its_file_to_new_servers() {
    run_simulation(async {
        let grid = start_grid(16, 16, 0);
        let mut modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let (manager, holders) = (SimulatedManager::start(&grid), grid.list_holders(&modeled.file));
        modeled.contents = grid.fork_generator().generate_bytes(48 << 20);
        let (mut sender, receiver) = tokio::io::duplex(1 << 20);
        let send_contents = async {
            for (index, chunk) in modeled.contents.chunks(16 << 20).enumerate() {
                sender.write_all(chunk).await.unwrap();
                set_server_states(&grid, &holders[2 * index..][..2], ServerState::Draining).await;
                sleep(Duration::from_secs(20)).await;
            }
            assert_eq!(manager.count_all_moves(), 6);
            drop(sender);
        };
        let upload = modeled.file.write_stream(StreamPosition::Replace, receiver, Edit::new());
        tokio::join!(upload, send_contents).0.unwrap();
        sleep(Duration::from_millis(20)).await;
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn drain_of_all_members_waits_for_the_refills_of_an_upload() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let mut modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let (manager, holders) = (SimulatedManager::start(&grid), grid.list_holders(&modeled.file));
        modeled.contents = grid.fork_generator().generate_bytes(16 << 20);
        let (mut sender, receiver) = tokio::io::duplex(1 << 20);
        let send_contents = async {
            sender.write_all(&modeled.contents).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            set_server_states(&grid, &holders, ServerState::Draining).await;
            wait_until("all shares have moved", async || manager.count_all_moves() == 10).await;
            drop(sender);
        };
        let upload = modeled.file.write_stream(StreamPosition::Replace, receiver, Edit::new());
        tokio::join!(upload, send_contents).0.unwrap();
        sleep(Duration::from_secs(20)).await;
        modeled.assert_intact(&grid).await;
    });
}

/// Drains three members during an upload that `refusing_count` others refuse after `impair_server`.
async fn drain_during_upload(refusing_count: usize, impair_server: fn(&SimulatedGrid, usize)) {
    let grid = start_grid(20, 20, 0);
    let mut modeled = ModeledFile::create(&grid, 4 * KIB).await;
    let (manager, holders) = (SimulatedManager::start(&grid), grid.list_holders(&modeled.file));
    holders[3..][..refusing_count].iter().for_each(|server| impair_server(&grid, *server));
    modeled.contents = grid.fork_generator().generate_bytes(16 << 20);
    let (mut sender, receiver) = tokio::io::duplex(1 << 20);
    let is_drained = async || manager.count_moves(MoveReason::Draining) == 3;
    let send_contents = async {
        sender.write_all(&modeled.contents).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        set_server_states(&grid, &holders[..3], ServerState::Draining).await;
        match refusing_count {
            // The upload has exactly W members, so the drain may wait for its end.
            3 => sleep(Duration::from_secs(120)).await,
            _ => wait_until("the drain has ended during the upload", is_drained).await,
        }
        drop(sender);
    };
    let upload = modeled.file.write_stream(StreamPosition::Replace, receiver, Edit::new());
    tokio::join!(upload, send_contents).0.unwrap();
    wait_until("the drain has ended", is_drained).await;
    let file = modeled.reopen_file(&grid).await;
    assert!(file.read(0, 16 << 20).await.unwrap().data == modeled.contents);
}

#[test]
fn drain_ends_despite_an_upload_that_full_members_refuse() {
    for refusing_count in 1..=3 {
        run_simulation(drain_during_upload(refusing_count, |grid, server| {
            let disk = grid.get_disk(server);
            disk.set_capacity(disk.get_allocated_bytes() + (4 << 20));
        }));
    }
}

#[test]
fn drain_ends_despite_an_upload_that_members_have_never_begun() {
    for refusing_count in 1..=3 {
        run_simulation(drain_during_upload(refusing_count, |grid, server| {
            let refuse_stagings = |handler: &dyn Handler, caller: &Caller, request| match request {
                Request::File(_, FileRequest::Stage { .. }) => {
                    Outcome::Ready(Err(Refusal::Overloaded("uploads".into())))
                }
                _ => handler.handle_request(caller, request),
            };
            grid.set_interceptor(server, Some(Arc::new(refuse_stagings)));
        }));
    }
}

#[test]
fn clients_follow_several_outdated_redirects() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let (_manager, mut redirecting_servers) = (SimulatedManager::start(&grid), Vec::new());
        let mut next_rack_index = 10;
        let mut replace_servers = async |servers: &[usize]| {
            (0..servers.len()).for_each(|offset| _ = grid.add_server(next_rack_index + offset));
            next_rack_index += servers.len();
            set_server_states(&grid, servers, ServerState::Draining).await;
            let has_no_share = async || {
                let status = survey_grid(&grid).await;
                status.files.degraded == 0
                    && servers.iter().all(|server| status.servers[*server].assigned_shares == 0)
            };
            wait_until("the servers are drained", has_no_share).await;
            sleep(Duration::from_secs(5)).await;
        };
        for _ in 0..3 {
            let server = modeled.list_holders(&grid).await[0];
            replace_servers(&[server]).await;
            redirecting_servers.push(server);
            let holders = modeled.list_holders(&grid).await;
            replace_servers(&holders).await;
            set_server_states(&grid, &holders, ServerState::Lost).await;
        }
        // The current members answer a lookup last.
        for server in modeled.list_holders(&grid).await {
            grid.get_network().set_extra_delay(grid.get_node(server), Duration::from_millis(150));
        }
        for (server, delay_ms) in redirecting_servers.into_iter().zip([0, 10, 20]) {
            grid.get_network()
                .set_extra_delay(grid.get_node(server), Duration::from_millis(delay_ms));
        }
        let reads = (0..8).map(|_| modeled.file.read(0, 512 * KIB));
        for result in futures::future::join_all(reads).await {
            assert!(result.unwrap().data == modeled.contents);
        }
    });
}
