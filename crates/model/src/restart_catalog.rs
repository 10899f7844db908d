//! The scenarios in which servers restart, on their own disks or on old ones.

use crate::catalog::{
    add_creator_and_rival, build_default_scenario, build_grid, build_move, build_small_scenario,
};
use crate::{Mutation, Rollbacks, Scenario};

/// The creator writes once.
fn add_creator(grid: Scenario) -> Scenario {
    Scenario { writers: vec![(1, 0)], has_creator: true, ..grid }
}

/// 2-of-7 (W = 5, R = 4) is the smallest placement in which R shares remain without three racks.
pub(crate) fn build_undetected_scenario() -> Scenario {
    let grid = add_creator(build_grid(2, 7, 1));
    Scenario { liars: vec![], restart_count: 2, rollbacks: Rollbacks::Undetected, ..grid }
}

pub(crate) fn build_detected_scenario() -> Scenario {
    Scenario { restart_count: 2, ..add_creator(build_grid(2, 5, 1)) }
}

/// Returns a random scenario in which up to seven servers restart.
///
/// It has up to f liars and detected rollbacks, or no liar and undetected ones.
pub fn build_restart_scenario(seed: u64) -> Scenario {
    let mut scenario = match seed % 7 {
        0 => build_default_scenario(4, seed),
        1 => build_default_scenario(5, seed),
        2 | 3 => build_default_scenario(10, seed),
        _ => build_small_scenario(seed),
    };
    // A rollback can destroy a share's data, which lost servers leave no margin for.
    (scenario.restart_count, scenario.loss_count) = (2 + (seed / 7 % 6) as u8, 0);
    scenario.has_snapshots = true;
    if scenario.liars.is_empty() && scenario.tolerated_liars > 0 {
        scenario.rollbacks = Rollbacks::UndetectedInLargeOutage;
    }
    scenario
}

/// Returns a small scenario in which `mutation` can break a property, if it needs a restart.
pub(crate) fn find_mutated_restart_scenario(mutation: Mutation) -> Option<Scenario> {
    use Mutation::*;
    let majority = Scenario { restart_count: 2, has_snapshots: true, ..build_grid(1, 5, 0) };
    let add_moves = |moves, grid| Scenario { moves, manager_ballot_count: 3, ..grid };
    Some(match mutation {
        RestartedPeerCountsAsSynced => build_undetected_scenario(),
        RolledBackShareCounts => add_creator(majority),
        SyncSkipsBallot | SyncSkipsProposal => add_creator_and_rival(majority),
        SyncSkipsRegister => add_moves(vec![build_move(1, &[0]), build_move(1, &[1])], majority),
        SyncSkipsPlacement | HandoverSkipsSyncRule | HandoverCountsAsSync => {
            let grid =
                Scenario { writers: vec![(3, 2)], restart_count: 4, ..add_creator(majority) };
            add_moves(vec![build_move(1, &[0, 1, 2])], grid)
        }
        _ => return None,
    })
}
