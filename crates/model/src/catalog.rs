//! The scenarios that the tests and the long mode explore.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::restart_catalog::{
    build_detected_scenario, build_undetected_scenario, find_mutated_restart_scenario,
};
use crate::scenario::Model;
use crate::{Move, Mutation, Scenario};

/// Returns k-of-N with one share in each rack, f liars, and no process.
pub(crate) fn build_grid(needed_shares: u8, share_count: u8, tolerated_liars: u8) -> Scenario {
    let liars = (0..tolerated_liars).map(|liar| usize::from(share_count - 1 - liar)).collect();
    Scenario {
        needed_shares,
        tolerated_liars,
        racks: (0..share_count).collect(),
        liars,
        ..Scenario::default()
    }
}

/// Moves each of the share `indexes` to a rack of its own.
pub(crate) fn build_move(epoch: u8, indexes: &[u8]) -> Move {
    let targets = indexes.iter().map(|index| (*index, 10 * epoch + index)).collect();
    Move { epoch, targets, reincarnated_indexes: Vec::new() }
}

/// The creator writes once, and a second writer has one ballot.
pub(crate) fn add_creator_and_rival(grid: Scenario) -> Scenario {
    Scenario { writers: vec![(1, 0), (1, 1)], has_creator: true, ..grid }
}

/// The creator writes once while the shares `indexes` move.
fn add_creator_and_move(grid: Scenario, indexes: &[u8]) -> Scenario {
    Scenario {
        writers: vec![(1, 0)],
        has_creator: true,
        moves: vec![build_move(1, indexes)],
        has_atomic_handover: true,
        ..grid
    }
}

/// Returns the named scenarios that are small enough to exhaust in every test run.
///
/// 1-of-4 (W = 3, R = 2) is the smallest valid placement, and 2-of-5 (W = 4, R = 3) the smallest
/// with both a liar and a real code.
pub fn list_exhaustive_scenarios() -> Vec<(&'static str, Scenario)> {
    let (smallest, with_liar) = (|| build_grid(1, 4, 0), || build_grid(2, 5, 1));
    let racing_moves = || vec![build_move(1, &[0]), build_move(1, &[0])];
    vec![
        ("race", Scenario { writers: vec![(1, 2), (1, 1)], ..smallest() }),
        ("race-with-liar", Scenario { writers: vec![(1, 1), (1, 1)], ..with_liar() }),
        (
            "creation-and-deletion",
            Scenario {
                writers: vec![(2, 0), (1, 1)],
                has_creator: true,
                has_deletion: true,
                ..smallest()
            },
        ),
        (
            "read-with-liar",
            Scenario { writers: vec![(2, 0)], has_creator: true, read_count: 2, ..with_liar() },
        ),
        (
            "wipe-and-loss",
            Scenario { wipe_count: 1, loss_count: 1, ..add_creator_and_rival(with_liar()) },
        ),
        ("move", Scenario { has_release: true, ..add_creator_and_move(smallest(), &[0]) }),
        (
            "managers-with-liar",
            Scenario {
                moves: racing_moves(),
                manager_ballot_count: 2,
                has_atomic_handover: true,
                ..with_liar()
            },
        ),
        ("rollbacks-with-liar", build_detected_scenario()),
    ]
}

/// Returns the named scenarios that only the long mode exhausts.
pub fn list_large_exhaustive_scenarios() -> Vec<(&'static str, Scenario)> {
    let (smallest, with_liar) = (|| build_grid(1, 4, 0), || build_grid(2, 5, 1));
    vec![
        (
            "move-with-liar",
            Scenario { has_release: true, ..add_creator_and_move(with_liar(), &[0]) },
        ),
        (
            "move-after-loss",
            Scenario { loss_count: 2, ..add_creator_and_move(smallest(), &[0, 1]) },
        ),
        ("undetected-rollbacks", build_undetected_scenario()),
        ("retries-with-liar", Scenario { writers: vec![(1, 2), (1, 2)], ..with_liar() }),
        (
            "three-writers",
            Scenario { writers: vec![(1, 0), (1, 1), (1, 1)], has_creator: true, ..smallest() },
        ),
    ]
}

/// Returns 3-of-10 with two liars in `rack_count` racks, with processes and faults drawn from `seed`.
pub fn build_default_scenario(rack_count: u8, seed: u64) -> Scenario {
    let racks = (0..10).map(|index| index % rack_count).collect();
    draw_scenario(Scenario { racks, ..build_grid(3, 10, 2) }, seed)
}

/// Returns a grid of four to seven shares, with processes and faults drawn from `seed`.
///
/// A run is far more likely to meet minimal quorum overlaps here than among ten shares.
pub fn build_small_scenario(seed: u64) -> Scenario {
    let grids = [(1, 4, 0), (1, 5, 0), (2, 5, 1), (1, 6, 1), (2, 7, 1)];
    let (needed_shares, share_count, tolerated_liars) = grids[seed as usize % grids.len()];
    draw_scenario(build_grid(needed_shares, share_count, tolerated_liars), seed)
}

/// Lost plus lying servers number at most W - k, which the takeover's last rule assumes.
fn draw_scenario(grid: Scenario, seed: u64) -> Scenario {
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let share_count = grid.racks.len();
    let epochs: &[u8] =
        [&[][..], &[1], &[1], &[1, 1], &[1, 2], &[1, 1, 2]][generator.random_range(0..6)];
    let (mut moves, mut target_count) = (Vec::new(), 0);
    for &epoch in epochs {
        let mut indexes: Vec<u8> = (0..share_count as u8).collect();
        indexes.shuffle(&mut generator);
        // A new rack changes W and R on the smaller grids.
        let mut planned = build_move(
            epoch,
            &indexes[..generator.random_range(1..=8 / epochs.len()).min(4).min(share_count - 1)],
        );
        if generator.random_bool(0.5) {
            planned
                .targets
                .iter_mut()
                .for_each(|(index, rack)| *rack = grid.racks[usize::from(*index)]);
        }
        planned
            .reincarnated_indexes
            .extend(generator.random_bool(0.15).then_some(indexes[share_count - 1]));
        target_count += planned.targets.len();
        moves.push(planned);
    }
    let mut liars: Vec<usize> =
        (0..share_count + if generator.random_bool(0.3) { target_count } else { 0 }).collect();
    liars.shuffle(&mut generator);
    liars.truncate(
        [0, 1, 2, 2, 2, 2][generator.random_range(0..6)].min(grid.tolerated_liars.into()),
    );
    let mut scenario = Scenario {
        liars,
        writers: (0..generator.random_range(2..=3))
            .map(|_| (generator.random_range(1..=3), 6))
            .collect(),
        has_creator: generator.random_bool(0.5),
        has_deletion: generator.random_bool(0.2),
        read_count: 4,
        moves,
        manager_ballot_count: 6,
        has_release: true,
        wipe_count: generator.random_range(0..=3),
        ..grid
    };
    let write_quorum = Model::new(&scenario)
        .placements
        .iter()
        .map(|placement| placement.signed.quorums.write)
        .min();
    let max_loss_count =
        write_quorum.unwrap_or(0) - scenario.needed_shares - scenario.liars.len() as u8;
    scenario.loss_count =
        if generator.random_bool(0.4) { generator.random_range(1..=max_loss_count) } else { 0 };
    scenario
}

/// Returns a small scenario in which `mutation` can break a property.
pub fn build_mutated_scenario(mutation: Mutation) -> Scenario {
    use Mutation::*;
    let add_race = |grid| Scenario { writers: vec![(2, 4), (2, 4), (1, 4)], read_count: 2, ..grid };
    let add_moves = |moves, grid| Scenario {
        moves,
        manager_ballot_count: 3,
        has_release: true,
        ..add_creator_and_rival(grid)
    };
    let (majority, smallest) = (build_grid(1, 5, 0), build_grid(1, 4, 0));
    let scenario = match mutation {
        TakeoverDiscardsMissingBlocks => add_race(build_grid(2, 7, 0)),
        WipedShareVotes | WipedHolderDenies => Scenario { wipe_count: 1, ..add_race(majority) },
        SecondWriterSkipsPromise => Scenario { has_creator: true, ..add_race(majority) },
        WriteAfterDeletion => Scenario { has_deletion: true, ..add_race(majority) },
        ManagerIgnoresRegister => {
            add_moves(vec![build_move(1, &[0]), build_move(1, &[1])], majority)
        }
        // The target shares a rack, so W rises from 3 to 4 and R falls from 3 to 2.
        ContinuingMemberSkipsHandover => {
            add_moves(vec![Move { targets: vec![(0, 1)], ..build_move(1, &[]) }], majority)
        }
        HandoverAtReadQuorum => add_moves(vec![build_move(1, &[0, 1])], smallest),
        ReleaseAtAppliedVersion => add_moves(vec![build_move(1, &[0])], smallest),
        TargetCountsItself
        | TargetCountsOtherTarget
        | AbstainerCountsAsVoter
        | HandoverSkipsProposal
        | HandoverSkipsBallot
        | HandoverBeforeInstallation
        | CatchUpIgnoresFormerMembers
        | QuorumMixesEpochs
        | SuccessorDenies => add_moves(vec![build_move(1, &[0, 1, 2])], majority),
        _ => find_mutated_restart_scenario(mutation).unwrap_or_else(|| add_race(majority)),
    };
    Scenario { mutation: Some(mutation), ..scenario }
}
