//! Up to f liars change nothing. More may stop a file, but never forge a byte of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use truckee_client::{Edit, Error, File, Version};
use truckee_protocol::{FileRequest, Quorums, Request};
use truckee_testkit::{Coalition, Interceptor, Liar, Lie, SimulatedGrid, Strategy, run_simulation};
use truckee_transport::{Caller, Handler};

use crate::support::{
    KIB, RACK_COUNTS, assert_contents, assert_shares_sound, create_filled_file, reopen_file,
    start_grid, wait_until_current, write_random_bytes,
};

const FILE_BYTES: u64 = 32 * KIB;

pub fn install_liars(grid: &SimulatedGrid, servers: &[usize], strategy: &Strategy) -> Coalition {
    let coalition = Coalition::default();
    for server in servers {
        let liar = Liar::new(strategy.clone(), &coalition, grid.fork_generator());
        grid.install_liar(*server, liar);
        grid.get_network().reset_connections(grid.get_node(*server), 100);
    }
    coalition
}

/// Returns how many servers of `file` may refuse every write without stopping its writers.
fn count_spare_servers(file: &File) -> usize {
    let shares = file.list_shares();
    let quorums = Quorums::compute(&file.get_encoding(), shares.iter().map(|share| &*share.rack));
    shares.len() - usize::from(quorums.unwrap().write)
}

/// Returns the number of lies that were told.
async fn run_with_tolerated_liars(rack_count: usize, lie: Lie) -> u64 {
    let grid = start_grid(rack_count, lie as u64);
    let (file, mut model) = create_filled_file(&grid, FILE_BYTES).await;
    let (other_file, _) = create_filled_file(&grid, FILE_BYTES).await;
    // A liar may act as a server that is down, and four racks spare only one of those.
    let liars = &grid.list_holders(&file)[..count_spare_servers(&file).min(2)];
    let coalition = install_liars(&grid, liars, &Strategy::from_lie(lie));
    other_file.write(1, "other").await.unwrap();
    for round in 0..4 {
        let writer = reopen_file(&grid, &file).await;
        write_random_bytes(&grid, &writer, &mut model, 1000 * round, 9000).await;
        assert_contents(&reopen_file(&grid, &file).await, &model).await;

        let base = writer.get_status().await.unwrap().version;
        let racers = [writer, file.clone()];
        let edits = (0..2).map(|index| Edit::new().write(0, vec![index; 10]).if_version(base));
        match &join_all(racers.iter().zip(edits).map(|(racer, edit)| racer.commit(edit))).await[..]
        {
            [Ok(_), Err(Error::Conflict { .. })] => model[..10].fill(0),
            [Err(Error::Conflict { .. }), Ok(_)] => model[..10].fill(1),
            outcomes => panic!("{lie:?} on {rack_count} racks: {outcomes:?}"),
        }
        let reader = reopen_file(&grid, &file).await.pin_latest().await.unwrap();
        assert!(reader.read(0, FILE_BYTES).await.unwrap() == model);
        file.verify(|_, _| {}).await.unwrap();
    }
    for server in liars {
        grid.set_interceptor(*server, None);
        grid.start_server(*server);
    }
    assert_shares_sound(&reopen_file(&grid, &file).await).await;
    coalition.get_lie_count()
}

#[test]
fn tolerated_liars_change_no_answer() {
    for lie in Lie::list_all() {
        let run_case = |rack_count| {
            println!("{lie:?} on {rack_count} racks");
            run_simulation(run_with_tolerated_liars(rack_count, *lie))
        };
        assert!(RACK_COUNTS.map(run_case).iter().sum::<u64>() > 0, "{lie:?} was never told");
    }
}

#[test]
fn acknowledged_write_survives_two_racks_and_two_liars() {
    for lie in [Lie::CorruptBlocks, Lie::ReplayVersions, Lie::AcknowledgeWithoutStoring] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, mut model) = create_filled_file(&grid, FILE_BYTES).await;
            let holders = grid.list_holders(&file);
            // Exactly seven servers acknowledge: two liars, two that are lost, and k others.
            install_liars(&grid, &holders[..2], &Strategy::from_lie(lie));
            holders[7..].iter().for_each(|server| grid.kill_server(*server));
            write_random_bytes(&grid, &file, &mut model, 0, FILE_BYTES).await;
            holders[2..4].iter().for_each(|server| grid.kill_server(*server));
            holders[7..].iter().for_each(|server| grid.start_server(*server));
            assert_contents(&reopen_file(&grid, &file).await, &model).await;
        });
    }
}

/// Returns the numbers of reads that succeeded and that failed.
async fn run_with_many_liars(
    rack_count: usize,
    seed: u64,
    liar_count: usize,
    strategy: &Strategy,
) -> (u64, u64) {
    let grid = start_grid(rack_count, seed);
    let mut random = grid.fork_generator();
    let (file, contents) = create_filled_file(&grid, FILE_BYTES).await;
    let (other_file, _) = create_filled_file(&grid, FILE_BYTES).await;
    install_liars(&grid, &grid.list_holders(&file)[..liar_count], strategy);
    let _ = other_file.read(0, 512 * KIB).await;
    let mut candidates = BTreeMap::from([(Version(1), vec![contents])]);
    let (mut success_count, mut failure_count) = (0, 0);
    for _ in 0..4 {
        // A whole overwrite makes the contents of each candidate known, even after a fork.
        let base = file.get_status().await.map_or(Version(1), |status| status.version);
        let data = random.generate_bytes(FILE_BYTES as usize);
        candidates.entry(base.get_next()).or_default().push(data.clone());
        let _ = file.commit(Edit::new().write(0, data).if_version(base)).await;
        let reopened = grid.create_client().open_file(file.get_capability()).await;
        // Only the longer read bypasses the writer's cache.
        let reads = reopened.iter().chain([&file]).map(|handle| (handle, FILE_BYTES));
        for (handle, length) in reads.chain([(&file, 512 * KIB)]) {
            let offset = random.generate_index(FILE_BYTES as usize);
            match handle.read(offset as u64, length).await {
                Ok(read) => {
                    let is_written = |data: &Vec<u8>| read.data == data[offset..];
                    assert!(candidates[&read.version].iter().any(is_written), "forged bytes");
                    success_count += 1;
                }
                Err(Error::Unavailable(_) | Error::NoVersion) => failure_count += 1,
                Err(error) => panic!("liars caused: {error}"),
            }
        }
    }
    (success_count, failure_count)
}

#[test]
fn any_number_of_liars_forge_no_byte() {
    let mixed = [false, true].map(|is_per_caller| Strategy {
        lies: Lie::list_all().to_vec(),
        percent: 60,
        is_per_caller,
    });
    let strategies = Lie::list_all().iter().copied().map(Strategy::from_lie).chain(mixed);
    let (mut success_count, mut failure_count) = (0, 0);
    for (seed, strategy) in strategies.enumerate() {
        for liar_count in 3..=10 {
            for rack_count in RACK_COUNTS {
                println!("{liar_count} liars on {rack_count} racks, {strategy:?}");
                let seed = (10 * seed + liar_count) as u64;
                let counts =
                    run_simulation(run_with_many_liars(rack_count, seed, liar_count, &strategy));
                (success_count, failure_count) =
                    (success_count + counts.0, failure_count + counts.1);
            }
        }
    }
    assert!(success_count > 600 && failure_count > 600, "{success_count}, {failure_count}");
}

#[test]
fn known_liar_is_no_longer_asked_for_blocks_of_any_file() {
    for lie in [Lie::CorruptBlocks, Lie::CorruptHashes, Lie::DenyHistory, Lie::RefuseArbitrarily] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (client, mut files) = (grid.create_client(), Vec::new());
            client.set_cache_capacity(0);
            for _ in 0..10 {
                let (file, contents) = create_filled_file(&grid, 4 * KIB).await;
                files.push((client.open_file(file.get_capability()).await.unwrap(), contents));
            }
            let liar =
                Liar::new(Strategy::from_lie(lie), &Coalition::default(), grid.fork_generator());
            // The requests without and with a range.
            let request_counts = Arc::<[AtomicUsize; 2]>::default();
            let counters = request_counts.clone();
            let count_request = move |handler: &dyn Handler, caller: &Caller, request: Request| {
                if let Request::File(_, FileRequest::ReadHead(head)) = &request {
                    counters[usize::from(head.range.is_some())].fetch_add(1, Ordering::Relaxed);
                }
                liar.intercept_request(handler, caller, request)
            };
            grid.set_interceptor(0, Some(Arc::new(count_request)));
            // A refused edit would rank the liar last before any read has asked it.
            for (file, contents) in files.iter().filter(|_| lie == Lie::RefuseArbitrarily) {
                assert!(file.read(0, 4 * KIB).await.unwrap().data == *contents);
            }
            // 600 reads in 10 minutes. Each follows an edit, so a liar that drops edits is never current.
            for (file, contents) in files.iter().cycle().take(600) {
                file.write(0, contents.clone()).await.unwrap();
                assert!(file.read(0, 4 * KIB).await.unwrap().data == *contents);
                sleep(Duration::from_secs(1)).await;
            }
            let [root_count, range_count] =
                request_counts.each_ref().map(|it| it.load(Ordering::Relaxed));
            // A refusal exposes the liar even in a request without a range.
            let is_exposed = range_count > 0 || lie == Lie::RefuseArbitrarily && root_count > 0;
            assert!(
                is_exposed && range_count <= 8,
                "{lie:?}: {root_count} and {range_count} requests"
            );
        });
    }
}

#[test]
fn acknowledged_write_is_readable_on_five_racks_without_two_and_a_silent_server() {
    run_simulation(async {
        let grid = start_grid(5, 0);
        let (file, contents) = create_filled_file(&grid, 12 * KIB).await;
        wait_until_current(&file).await;
        let mut servers = grid.list_holders(&file);
        servers.sort_by_key(|server| grid.get_rack(*server));
        servers[..5].iter().for_each(|server| grid.kill_server(*server));
        assert_contents(&reopen_file(&grid, &file).await, &contents).await;
    });
}
