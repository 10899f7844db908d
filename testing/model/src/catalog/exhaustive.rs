//! The scenarios whose every state is visited.
//!
//! Among valid placements, 1-of-4 is the smallest, 2-of-5 the smallest with a liar and a real code,
//! 1-of-6 the smallest with a liar and fast proposals, and 2-of-8 the smallest of those with F > W.

use super::*;
use crate::Rollbacks;

fn build_classic_grid() -> Scenario {
    Scenario { bodies: Bodies::Classic, ..build_fast_grid() }
}

fn build_fast_majority_grid() -> Scenario {
    add_fast_bodies(build_majority_grid())
}

fn add_writers(writers: &[(u8, u8)], grid: Scenario) -> Scenario {
    Scenario { writers: writers.into(), has_creator: writers[0].1 == 0, ..grid }
}

fn add_release(grid: Scenario) -> Scenario {
    Scenario { has_release: true, ..add_move(&[0], grid) }
}

/// Returns the named scenarios that are small enough to exhaust in every test run.
pub fn list_exhaustive_scenarios() -> Vec<(&'static str, Scenario)> {
    let (classic, fast, majority) = (build_classic_grid, build_fast_grid, build_fast_majority_grid);
    let racing_moves = vec![build_move(1, &[0]), build_move(1, &[0])];
    vec![
        ("classic-race", add_writers(&[(1, 1), (1, 1)], classic())),
        ("classic-read", Scenario { read_count: 1, ..add_creator(1, classic()) }),
        ("classic-rollback", Scenario { rollback_count: 2, ..add_creator(1, build_grid(2, 5, 1)) }),
        ("managers", Scenario { moves: racing_moves, ..build_grid(2, 5, 1) }),
        ("race", add_writers(&[(1, 1), (1, 1)], fast())),
        ("race-1-of-6", add_creator_and_rival(add_fast_bodies(build_grid(1, 6, 1)))),
        ("mixed-race", Scenario { bodies: Bodies::Mixed, ..add_creator_and_rival(fast()) }),
        ("deletion", Scenario { has_deletion: true, ..add_writers(&[(2, 0), (1, 1)], majority()) }),
        ("wipe", Scenario { wipe_count: 1, ..add_creator_and_rival(majority()) }),
        ("read", Scenario { read_count: 1, ..add_creator(2, fast()) }),
        ("write-2-of-8", add_creator(2, add_fast_bodies(build_grid(2, 8, 1)))),
        ("own-read", Scenario { own_read_count: 1, ..add_creator_and_rival(majority()) }),
        ("honest-recovery", Scenario { recovery_count: 1, ..add_creator(1, fast()) }),
        (
            "forged-recovery",
            Scenario { forged_recovery_count: 1, ..add_creator_and_rival(majority()) },
        ),
        (
            "full-disks",
            Scenario {
                recovery_count: 1,
                ..add_full_disks(2, 2, add_writers(&[(2, 1)], majority()))
            },
        ),
        ("move", add_release(add_creator(1, majority()))),
        (
            "retention",
            add_retention(Scenario {
                has_deletion: true,
                ..add_writers(&[(2, 0), (1, 1)], majority())
            }),
        ),
        ("power-loss", Scenario { power_loss_count: 1, ..add_creator(2, fast()) }),
        (
            "rollback-1-of-6",
            Scenario { rollback_count: 1, ..add_creator(1, add_fast_bodies(build_grid(1, 6, 1))) },
        ),
    ]
}

/// Returns the named scenarios that only the long mode exhausts.
pub fn list_large_exhaustive_scenarios() -> Vec<(&'static str, Scenario)> {
    let (classic, fast, majority) = (build_classic_grid, build_fast_grid, build_fast_majority_grid);
    let eight_racks = || add_fast_bodies(build_grid(2, 8, 1));
    vec![
        ("race-2-of-8", add_creator_and_rival(eight_racks())),
        ("read-2-of-8", Scenario { read_count: 1, ..add_creator(1, eight_racks()) }),
        ("recovery-2-of-8", Scenario { forged_recovery_count: 1, ..add_creator(1, eight_racks()) }),
        ("rollback-2-of-8", Scenario { rollback_count: 1, ..add_creator(1, eight_racks()) }),
        (
            "recovery-and-race",
            Scenario { forged_recovery_count: 1, ..add_creator_and_rival(fast()) },
        ),
        ("own-read-with-liar", Scenario { own_read_count: 1, ..add_creator_and_rival(fast()) }),
        (
            "recovery-and-read",
            Scenario { forged_recovery_count: 1, read_count: 1, ..add_creator(1, fast()) },
        ),
        ("retries", add_writers(&[(1, 2), (1, 1)], fast())),
        (
            "mixed-retries",
            Scenario { bodies: Bodies::Mixed, ..add_writers(&[(1, 2), (1, 1)], fast()) },
        ),
        ("three-writers", add_writers(&[(1, 0), (1, 1), (1, 1)], majority())),
        (
            "wipe-and-loss",
            Scenario { wipe_count: 1, loss_count: 1, ..add_creator_and_rival(build_grid(2, 5, 1)) },
        ),
        ("move-with-liar", add_move(&[0], add_creator(1, fast()))),
        ("retention-and-move", add_retention(add_release(add_creator(2, majority())))),
        ("classic-move", add_release(add_creator(1, build_majority_grid()))),
        ("classic-move-1-of-4", add_move(&[0], add_creator(1, build_grid(1, 4, 0)))),
        ("classic-versions-and-read", Scenario { read_count: 1, ..add_creator(2, classic()) }),
        (
            "undetected-rollbacks",
            Scenario {
                liars: Vec::new(),
                rollback_count: 2,
                rollbacks: Rollbacks::Undetected,
                ..add_creator(1, build_grid(2, 7, 1))
            },
        ),
    ]
}
