//! A writer dies after reaching each number of servers in each phase, then two racks go down.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_client::{Edit, Error, File, StreamPosition, Version};
use truckee_format::{ShareIndex, View};
use truckee_protocol::{FileRequest, Quorums, Request, StagingStep};
use truckee_testkit::{
    Coalition, DiskSnapshot, Liar, Lie, PowerLoss, SimulatedGrid, Strategy, run_simulation,
};
use truckee_transport::{Caller, Handler};

use crate::support::{
    KIB, MIB, RawManager, assert_contents, assert_shares_sound, create_filled_file, drop_request,
    drop_requests, reopen_file, start_grid, wait_until_current,
};

const FILE_BYTES: u64 = 12 * KIB;
/// A stream of this length goes to a staging.
const STAGED_BYTES: u64 = 4 * MIB + FILE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Seal,
    Promise,
    Propose,
    /// On ten racks, only the first W holders receive the proposal, so that the writer confirms it.
    Confirm,
    /// The root's commit or publication.
    Commit,
}

fn find_phase(request: &Request) -> Option<Phase> {
    match request {
        Request::File(_, FileRequest::Stage { step: StagingStep::Seal, .. }) => Some(Phase::Seal),
        Request::File(_, FileRequest::Promise { .. }) => Some(Phase::Promise),
        Request::File(_, FileRequest::Propose { .. }) => Some(Phase::Propose),
        Request::File(_, FileRequest::Confirm(_)) => Some(Phase::Confirm),
        // Before it stages, a writer may write the root of version 1 back.
        Request::File(
            _,
            FileRequest::Commit { root, .. } | FileRequest::PublishRoot { root, .. },
        ) if root.version > Version(1) => Some(Phase::Commit),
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
    is_classic: bool,
) {
    let writer = grid.create_client();
    let writer_key = writer.key.get_public_key();
    let holders = grid.list_holders(file);
    let rack_count = BTreeSet::from_iter(holders.iter().map(|server| grid.get_rack(*server))).len();
    for (index, server) in holders.into_iter().enumerate() {
        let is_reached = reached.contains(&server);
        let misses_proposal = last_phase == Phase::Confirm && index >= 7 && rack_count == 10;
        let last_phase = if misses_proposal { Phase::Propose } else { last_phase };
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
    handle.force_classic_proposals(is_classic);
    let is_staged = data.len() as u64 >= STAGED_BYTES;
    writer.process.spawn_task(async move {
        match is_staged {
            true => handle.write_stream(StreamPosition::Offset(0), &data[..], Edit::new()).await,
            false => handle.write(0, data).await,
        }
    });
    sleep(Duration::from_millis(if is_staged { 500 } else { 100 })).await;
    writer.process.kill_process();
}

/// Returns the number of rack pairs, modulo which `pair_index` is taken.
async fn run_case(
    rack_count: usize,
    is_classic: bool,
    phase: Phase,
    reached_count: usize,
    pair_index: usize,
    write_bytes: u64,
) -> usize {
    let grid = start_grid(rack_count, (100 * reached_count + pair_index) as u64);
    let mut random = grid.fork_generator();
    let (file, old_contents) = create_filled_file(&grid, FILE_BYTES).await;
    let holders = grid.list_holders(&file);
    if is_classic {
        wait_until_current(&file).await;
    }
    let labels: Vec<_> = holders.iter().map(|server| grid.get_rack(*server)).collect();
    let quorums =
        Quorums::compute(&file.get_encoding(), labels.iter().map(|rack| &**rack)).unwrap();
    let write_quorum = usize::from(quorums.write);
    let racks: BTreeSet<_> = labels.iter().collect();
    let pairs = racks
        .iter()
        .flat_map(|first| racks.range::<&String, _>(..*first).map(move |second| [*first, *second]));
    let down: Vec<_> = pairs
        .clone()
        .cycle()
        .nth(pair_index)
        .unwrap()
        .map(|rack| grid.list_rack_servers(rack))
        .concat();
    let survivors: Vec<_> = holders.iter().filter(|server| !down.contains(server)).collect();

    let new_contents = random.generate_bytes(write_bytes as usize);
    let recipients = if phase == Phase::Confirm && rack_count >= 10 {
        &holders[..write_quorum]
    } else {
        &holders
    };
    let reached = random.choose_subset(recipients, reached_count);
    run_dying_writer(&grid, &file, new_contents.clone(), phase, &reached, is_classic).await;
    for server in &down {
        match pair_index % 2 {
            0 => grid.cut_power(*server, PowerLoss::TearUnsynced),
            _ => grid.kill_server(*server),
        }
    }

    let (encoding, progress) = (file.get_encoding(), (phase, reached_count));
    let is_fast = !is_classic && quorums.supports_fast_proposals(&encoding);
    // No server lies, so the reports can never exclude a proposal that W shares hold.
    let is_complete = progress >= (Phase::Propose, write_quorum);
    let is_decodable = progress >= (Phase::Propose, encoding.needed_shares());
    let reached_survivor_count = reached.iter().filter(|server| !down.contains(server)).count();
    let (may_be_visible, must_be_visible, may_wait) = if is_fast {
        (is_decodable, is_complete, false)
    } else if is_classic {
        // Its version is visible only if its root was sent, and certainly once W shares have it. A read
        // that meets a root with fewer than W holders must wait for a write quorum.
        let may_wait = phase == Phase::Commit
            && reached_count.max(survivors.len()) < write_quorum
            && reached_survivor_count > 0;
        (progress > (Phase::Commit, 0), progress >= (Phase::Commit, write_quorum), may_wait)
    } else {
        // A read must wait for a write quorum if no survivor has the root, and fewer than R lack the confirmation.
        let may_wait = survivors.len() < write_quorum
            && match phase {
                Phase::Confirm => survivors.len() - reached_survivor_count < quorums.read.into(),
                phase => phase == Phase::Commit && reached_survivor_count == 0,
            };
        let is_decided = progress >= (Phase::Confirm, write_quorum);
        (progress > (Phase::Confirm, 0), is_decided, may_wait)
    };
    let is_visible = match reopen_file(&grid, &file).await.read(0, write_bytes).await {
        Err(Error::Unavailable(_)) if may_wait => must_be_visible,
        result => {
            let read = result.unwrap();
            let is_visible = read.version == Version(2);
            assert!(read.data == if is_visible { &new_contents } else { &old_contents }[..]);
            is_visible
        }
    };
    assert!(!is_visible || may_be_visible);
    assert!(is_visible || !must_be_visible);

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
    assert!(is_applied || !(is_complete || is_visible), "a complete proposal was replaced");
    assert!(!is_applied || is_decodable);

    grid.start_stopped_servers();
    let expected = [if is_applied { &new_contents } else { &old_contents }, &b"next"[..]].concat();
    assert_contents(&file, &expected).await;
    assert_shares_sound(&file).await;
    assert_eq!(grid.take_exit_errors(), []);
    pairs.count()
}

fn run_all_cases(rack_count: usize, is_classic: bool, phase: Phase) {
    let max_reached_count = if phase == Phase::Confirm && rack_count >= 10 { 7 } else { 10 };
    for reached_count in 0..=max_reached_count {
        let (mut pair_index, mut pair_count) = (0, 1);
        while pair_index < pair_count {
            println!("reached_count {reached_count}, pair_index {pair_index}");
            pair_count = run_simulation(run_case(
                rack_count,
                is_classic,
                phase,
                reached_count,
                pair_index,
                FILE_BYTES,
            ));
            pair_index += 1;
        }
    }
}

/// A staged write is too large for every pair of racks, so each case takes another pair.
fn run_staged_cases(rack_count: usize) {
    for reached_count in 0..=10 {
        for phase in [Phase::Seal, Phase::Propose] {
            println!("reached_count {reached_count}, {phase:?}");
            run_simulation(run_case(
                rack_count,
                false,
                phase,
                reached_count,
                reached_count,
                STAGED_BYTES,
            ));
        }
    }
}

#[test]
fn dies_in_staged_write_on_4_and_5_racks() {
    [4, 5].into_iter().for_each(run_staged_cases);
}

#[test]
fn dies_in_staged_write_on_10_and_40_racks() {
    [10, 40].into_iter().for_each(run_staged_cases);
}

/// Just enough shares accept a proposal, and two of them later hide it. With the others, one more
/// non-holder excludes it. A holder is wiped after its promise, and may then become a move's target.
async fn wipe_holder_during_takeover(becomes_target: bool, is_fast: bool) {
    let grid = start_grid(10, 0);
    let (file, _) = create_filled_file(&grid, FILE_BYTES).await;
    let (network, holders) = (grid.get_network(), grid.list_holders(&file));
    wait_until_current(&file).await;
    let contents = grid.fork_generator().generate_bytes(FILE_BYTES as usize);
    let acceptors = &holders[..8];
    let (honest_holders, liars) = acceptors.split_at(acceptors.len() - 2);
    let silent_holders = &honest_holders[..honest_holders.len() - 2];
    run_dying_writer(&grid, &file, contents.clone(), Phase::Propose, acceptors, !is_fast).await;
    for server in liars {
        let strategy = Strategy::from_lie(Lie::PromiseEveryWriter);
        let liar = Liar::new(strategy, &Coalition::default(), grid.fork_generator());
        grid.set_interceptor(*server, Some(liar));
    }
    // Only two holders return blocks, so the fetch fails. The servers cannot recover it either.
    drop_requests(&grid, silent_holders, |request| {
        matches!(
            request,
            FileRequest::ReadRange { view: View::Accepted(_), .. } | FileRequest::Recover(_)
        )
    });
    let client = grid.create_client();
    let successor = client.open_file(file.get_capability()).await.unwrap();
    let wipe_holder = async {
        let (wiped, manager) = (holders[0], RawManager::create(&grid, &file));
        sleep(Duration::from_secs(1)).await;
        network.block_direction(&[client.process.get_node()], &[grid.get_node(wiped)]);
        grid.kill_server(wiped);
        grid.get_disk(wiped).restore_snapshot(&DiskSnapshot::default());
        grid.set_interceptor(wiped, None);
        grid.start_server(wiped);
        if becomes_target {
            let placement = manager.inspect_share(&grid, holders[1]).await.placement;
            manager.prepare_target(&grid, wiped, &placement, ShareIndex(0)).await;
        }
        network.heal_partitions();
    };
    let (result, ()) = futures::future::join(successor.append("next"), wipe_holder).await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");

    silent_holders[1..].iter().for_each(|server| grid.set_interceptor(*server, None));
    assert_eq!(successor.append("next").await.unwrap().version, Version(3));
    assert_contents(&file, &[&contents[..], b"next"].concat()).await;
}

#[test]
fn wiped_holder_does_not_deny_a_complete_proposal() {
    for is_fast in [false, true] {
        run_simulation(wipe_holder_during_takeover(false, is_fast));
    }
}

#[test]
fn target_on_a_wiped_holder_does_not_deny_a_complete_proposal() {
    for is_fast in [false, true] {
        run_simulation(wipe_holder_during_takeover(true, is_fast));
    }
}

#[test]
fn dies_in_classic_propose_on_10_racks() {
    run_all_cases(10, true, Phase::Propose);
}

#[test]
fn dies_in_classic_commit_on_10_racks() {
    run_all_cases(10, true, Phase::Commit);
}

#[test]
fn dies_in_each_classic_phase_on_4_racks() {
    for phase in [Phase::Promise, Phase::Propose, Phase::Commit] {
        run_all_cases(4, true, phase);
    }
}

#[test]
fn dies_in_each_classic_phase_on_5_racks() {
    for phase in [Phase::Promise, Phase::Propose, Phase::Commit] {
        run_all_cases(5, true, phase);
    }
}

#[test]
fn dies_in_confirm_on_4_and_5_racks() {
    [4, 5].into_iter().for_each(|rack_count| run_all_cases(rack_count, false, Phase::Confirm));
}

macro_rules! define_tests {
    ($($name:ident: $rack_count:expr, $phase:ident;)*) => {$(
        #[test]
        fn $name() {
            run_all_cases($rack_count, false, Phase::$phase);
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
    dies_in_confirm_on_10_racks: 10, Confirm;
    dies_in_commit_on_10_racks: 10, Commit;
    dies_in_promise_on_40_racks: 40, Promise;
    dies_in_propose_on_40_racks: 40, Propose;
    dies_in_commit_on_40_racks: 40, Commit;
}
