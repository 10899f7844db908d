//! A writer dies after reaching each number of servers in each phase, then two racks go down.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_client::{Error, File, Version};
use truckee_protocol::{FileRequest, Quorums, Request};
use truckee_testkit::{PowerLoss, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler};

use crate::support::{
    KIB, assert_contents, assert_shares_sound, create_filled_file, drop_request, reopen_file,
    start_grid,
};

const FILE_BYTES: u64 = 12 * KIB;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Promise,
    Propose,
    Commit,
}

fn find_phase(request: &Request) -> Option<Phase> {
    match request {
        Request::File(_, FileRequest::Promise { .. }) => Some(Phase::Promise),
        Request::File(_, FileRequest::Propose { .. }) => Some(Phase::Propose),
        Request::File(_, FileRequest::Commit { .. }) => Some(Phase::Commit),
        _ => None,
    }
}

/// Runs a writer whose messages of `last_phase` reach only `reached`, and later ones nobody.
async fn run_dying_writer(
    grid: &SimulatedGrid,
    file: &File,
    data: Vec<u8>,
    last_phase: Phase,
    reached: &[usize],
) {
    let writer = grid.create_client();
    let writer_key = writer.key.get_public_key();
    for server in grid.list_holders(file) {
        let is_reached = reached.contains(&server);
        let filter = move |handler: &dyn Handler, caller: &Caller, request: Request| {
            let phase = find_phase(&request).filter(|_| caller.key == writer_key);
            if phase > Some(last_phase) || (phase == Some(last_phase) && !is_reached) {
                return drop_request();
            }
            handler.handle_request(caller, request)
        };
        grid.set_interceptor(server, Some(Arc::new(filter)));
    }
    let handle = writer.open_file(file.get_capability()).await.unwrap();
    writer.process.spawn_task(async move { handle.write(0, data).await });
    sleep(Duration::from_millis(100)).await;
    writer.process.kill_process();
}

/// Returns the number of rack pairs, which is where `pair_index` ends.
async fn run_case(
    rack_count: usize,
    phase: Phase,
    reached_count: usize,
    pair_index: usize,
) -> usize {
    let grid = start_grid(rack_count, (100 * reached_count + pair_index) as u64);
    let mut random = grid.fork_generator();
    let (file, old_contents) = create_filled_file(&grid, FILE_BYTES).await;
    let holders = grid.list_holders(&file);
    let labels: Vec<_> = holders.iter().map(|server| grid.get_rack(*server)).collect();
    let quorums =
        Quorums::compute(&file.get_encoding(), labels.iter().map(|rack| &**rack)).unwrap();
    let write_quorum = usize::from(quorums.write);
    let racks: BTreeSet<_> = labels.iter().collect();
    let pairs = racks
        .iter()
        .flat_map(|first| racks.range::<&String, _>(..*first).map(move |second| [*first, *second]));
    let down: Vec<_> =
        pairs.clone().nth(pair_index).unwrap().map(|rack| grid.list_rack_servers(rack)).concat();
    let survivors: Vec<_> = holders.iter().filter(|server| !down.contains(server)).collect();

    let new_contents = random.generate_bytes(FILE_BYTES as usize);
    let reached = random.choose_subset(&holders, reached_count);
    run_dying_writer(&grid, &file, new_contents.clone(), phase, &reached).await;
    for server in &down {
        match pair_index % 2 {
            0 => grid.cut_power(*server, PowerLoss::TearUnsynced),
            _ => grid.kill_server(*server),
        }
    }

    // A version is visible exactly if its root was sent, and certainly if a write quorum has it.
    let read = reopen_file(&grid, &file).await.read(0, FILE_BYTES).await.unwrap();
    let is_visible = read.version == Version(2);
    assert!(read.data == if is_visible { &new_contents } else { &old_contents }[..]);
    assert!(!is_visible || (phase == Phase::Commit && reached_count > 0));
    assert!(is_visible || phase < Phase::Commit || reached_count < write_quorum);

    let successor = reopen_file(&grid, &file).await;
    let start_time = Instant::now();
    let mut result = successor.append("next").await;
    assert!(start_time.elapsed() < Duration::from_secs(10), "simulated time to any outcome");
    if survivors.len() < write_quorum {
        assert!(rack_count < 10 && matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        grid.start_stopped_servers();
        result = successor.append("next").await;
    }
    let is_applied = result.unwrap().version == Version(3);
    let is_complete =
        phase == Phase::Commit || (phase == Phase::Propose && reached_count >= write_quorum);
    assert!(is_applied || !is_complete, "a complete proposal was replaced");
    assert!(
        !is_applied || phase == Phase::Commit || (phase == Phase::Propose && reached_count > 0)
    );

    grid.start_stopped_servers();
    let expected = [if is_applied { &new_contents } else { &old_contents }, &b"next"[..]].concat();
    assert_contents(&file, &expected).await;
    assert_shares_sound(&file).await;
    assert_eq!(grid.take_exit_errors(), []);
    pairs.count()
}

fn run_all_cases(rack_count: usize, phase: Phase) {
    for reached_count in 0..=10 {
        let (mut pair_index, mut pair_count) = (0, 1);
        while pair_index < pair_count {
            println!("reached_count {reached_count}, pair_index {pair_index}");
            pair_count = run_simulation(run_case(rack_count, phase, reached_count, pair_index));
            pair_index += 1;
        }
    }
}

macro_rules! define_tests {
    ($($name:ident: $rack_count:expr, $phase:ident;)*) => {$(
        #[test]
        fn $name() {
            run_all_cases($rack_count, Phase::$phase);
        }
    )*};
}

define_tests! {
    dies_in_promise_on_4_racks: 4, Promise;
    dies_in_propose_on_4_racks: 4, Propose;
    dies_in_commit_on_4_racks: 4, Commit;
    dies_in_promise_on_5_racks: 5, Promise;
    dies_in_propose_on_5_racks: 5, Propose;
    dies_in_commit_on_5_racks: 5, Commit;
    dies_in_promise_on_10_racks: 10, Promise;
    dies_in_propose_on_10_racks: 10, Propose;
    dies_in_commit_on_10_racks: 10, Commit;
    dies_in_promise_on_40_racks: 40, Promise;
    dies_in_propose_on_40_racks: 40, Propose;
    dies_in_commit_on_40_racks: 40, Commit;
}
