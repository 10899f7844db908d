//! The scenarios that the tests and the long mode explore.

pub(crate) mod exhaustive;
pub(crate) mod mutated;
pub(crate) mod random;

use crate::{Bodies, Move, Scenario};

/// Returns k-of-N with one share in each rack, f liars, and no process.
fn build_grid(needed_shares: u8, share_count: u8, tolerated_liars: u8) -> Scenario {
    let liars = (0..tolerated_liars).map(|liar| usize::from(share_count - 1 - liar)).collect();
    let racks = (0..share_count).collect();
    Scenario { needed_shares, tolerated_liars, racks, liars, ..Scenario::default() }
}

/// Returns 1-of-3 with W = R = 2 and no liar. It is too small for the rack rule.
fn build_majority_grid() -> Scenario {
    Scenario { quorums: Some((2, 2)), ..build_grid(1, 3, 0) }
}

/// Returns 2-of-4 with a liar and fast bodies: W = R = 3, F = 4 and X = 2. It is too small for the rack
/// rule, and the smallest grid with a liar in which F > W and X < R, as in 3-of-10.
fn build_fast_grid() -> Scenario {
    add_fast_bodies(Scenario { quorums: Some((3, 3)), ..build_grid(2, 4, 1) })
}

/// Moves each of the share `indexes` to a rack of its own.
fn build_move(epoch: u8, indexes: &[u8]) -> Move {
    let targets = indexes.iter().map(|index| (*index, 10 * epoch + index)).collect();
    Move { epoch, targets, reincarnated_indexes: Vec::new() }
}

fn add_fast_bodies(grid: Scenario) -> Scenario {
    Scenario { bodies: Bodies::Fast, ..grid }
}

fn add_retention(grid: Scenario) -> Scenario {
    Scenario { retains_versions: true, ..grid }
}

/// Managers sign `catalog_count` snapshot catalogs, and a client reads the newest snapshot.
fn add_catalogs(catalog_count: u8, grid: Scenario) -> Scenario {
    Scenario { catalog_count, snapshot_read_count: 2, ..grid }
}

/// The creator writes `write_count` versions.
fn add_creator(write_count: u8, grid: Scenario) -> Scenario {
    Scenario { writers: vec![(write_count, 0)], has_creator: true, ..grid }
}

/// The creator writes once, and a second writer has one ballot.
fn add_creator_and_rival(grid: Scenario) -> Scenario {
    Scenario { writers: vec![(1, 0), (1, 1)], has_creator: true, ..grid }
}

/// Three writers race during a move, after which the keys of epoch 0 certify any body with at most
/// `max_holder_count` honest holders.
fn add_forged_certificates(max_holder_count: usize, grid: Scenario) -> Scenario {
    let max_forged_holder_count = Some(max_holder_count);
    add_move(
        &[0],
        Scenario { writers: vec![(1, 4); 3], max_forged_holder_count, ..add_fast_bodies(grid) },
    )
}

/// The first `server_count` servers have no space for `version`.
fn add_full_disks(server_count: usize, version: u64, grid: Scenario) -> Scenario {
    Scenario { full_disks: (0..server_count).map(|server| (server, version)).collect(), ..grid }
}

/// One manager moves the shares `indexes`.
fn add_move(indexes: &[u8], grid: Scenario) -> Scenario {
    Scenario { moves: vec![build_move(1, indexes)], ..grid }
}
