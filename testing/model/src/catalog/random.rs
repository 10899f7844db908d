//! Families of scenarios whose processes and faults are drawn from the seed of each run.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::{add_catalogs, add_forged_certificates, build_grid, build_move};
use crate::model::Model;
use crate::{Availability, Bodies, Move, Rollbacks, Scenario};

/// Builds the scenario of a seed.
pub type ScenarioBuilder = fn(u64) -> Scenario;

/// The named families of random scenarios.
pub const RANDOM_FAMILIES: [(&str, ScenarioBuilder); 26] = [
    ("small-grids", build_small_scenario),
    ("4-racks", |seed| build_default_scenario(4, seed)),
    ("5-racks", |seed| build_default_scenario(5, seed)),
    ("10-racks", |seed| build_default_scenario(10, seed)),
    ("small-defaults", build_small_default_scenario),
    ("small-default-restarts", |seed| Scenario {
        power_loss_count: 2 + (seed / 2 % 19) as u8,
        ..build_small_default_scenario(seed)
    }),
    ("unfinished-snapshot-writes", build_unfinished_snapshot_scenario),
    ("power-losses", build_power_loss_scenario),
    ("rollbacks", build_rollback_scenario),
    ("witnessed-old-disks", build_witnessed_scenario),
    ("volatile-caches", build_volatile_cache_scenario),
    ("restarts", build_restart_scenario),
    ("dead-writers", build_dead_writer_scenario),
    ("false-holders", build_false_holder_scenario),
    ("forged-certificates", |_| add_forged_certificates(1, build_grid(3, 10, 2))),
    ("audits", build_audit_scenario),
    ("stagings", build_staging_scenario),
    ("legacy-proposals", |seed| Scenario { bodies: Bodies::Legacy, ..draw_any_scenario(seed) }),
    ("drains", |seed| build_drain_scenario(Bodies::Classic, seed)),
    ("three-round-drains", |seed| {
        build_drain_scenario([Bodies::Fast, Bodies::Mixed][seed as usize % 2], seed)
    }),
    ("replacements", |seed| Scenario { replaces_retired_shares: true, ..draw_any_scenario(seed) }),
    ("retained-versions", build_retention_scenario),
    ("snapshots", build_snapshot_scenario),
    ("full-disks", build_full_disk_scenario),
    ("truncations", |seed| Scenario {
        has_deletion: true,
        truncates_instead: true,
        ..build_full_disk_scenario(seed)
    }),
    ("withdrawals", |seed| Scenario {
        withdraws_writes: true,
        has_audits: true,
        ..build_full_disk_scenario(seed)
    }),
];

fn draw_servers(
    generator: &mut Xoshiro256PlusPlus,
    server_count: usize,
    count: usize,
) -> Vec<usize> {
    rand::seq::index::sample(generator, server_count, count).into_vec()
}

/// Returns 3-of-10 with two liars in `rack_count` racks, with processes and faults drawn from `seed`.
pub fn build_default_scenario(rack_count: u8, seed: u64) -> Scenario {
    let racks = (0..10).map(|index| index % rack_count).collect();
    draw_scenario(Scenario { racks, ..build_grid(3, 10, 2) }, seed)
}

/// Returns the default encoding of ten servers in five racks, or of eight in four. Both have k <= f.
fn build_small_default_scenario(seed: u64) -> Scenario {
    let (needed_shares, rack_count) = [(2, 5), (1, 4)][seed as usize % 2];
    let racks = (0..2 * rack_count).map(|index| index % rack_count).collect();
    draw_scenario(Scenario { racks, ..build_grid(needed_shares, 2 * rack_count, 2) }, seed)
}

/// Returns a grid of four to eight shares, with processes and faults drawn from `seed`.
///
/// A run is far more likely to meet minimal quorum overlaps here than among ten shares.
fn build_small_scenario(seed: u64) -> Scenario {
    let grids = [(1, 4, 0), (1, 5, 0), (2, 5, 1), (1, 6, 1), (2, 7, 1), (2, 8, 1)];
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
    let server_count = share_count + if generator.random_bool(0.3) { target_count } else { 0 };
    let liar_count = [0, 1, 2, 2, 2, 2][generator.random_range(0..6)].min(grid.tolerated_liars);
    let liars = draw_servers(&mut generator, server_count, liar_count.into());
    let mut scenario = Scenario {
        liars,
        writers: (0..generator.random_range(2..=3))
            .map(|_| (generator.random_range(1..=3), 6))
            .collect(),
        has_creator: generator.random_bool(0.5),
        has_deletion: generator.random_bool(0.2),
        bodies: [Bodies::Classic, Bodies::Mixed, Bodies::Fast, Bodies::Fast]
            [generator.random_range(0..4)],
        read_count: 4,
        own_read_count: generator.random_range(0..=1) * 3,
        recovery_count: generator.random_range(0..=1) * 3,
        forged_recovery_count: generator.random_range(0..=1) * 3,
        moves,
        manager_ballot_count: 6,
        has_release: true,
        max_step_count: generator
            .random_bool(0.25)
            .then(|| generator.random_range(1..30 * share_count)),
        wipe_count: generator.random_range(0..=3),
        ..grid
    };
    let write_quorum = Model::new(&scenario, false)
        .placements
        .iter()
        .map(|placement| placement.signed.quorums.write)
        .min();
    let max_loss_count =
        write_quorum.unwrap_or(0) - scenario.needed_shares - scenario.liars.len() as u8;
    scenario.loss_count =
        if generator.random_bool(0.4) { generator.random_range(1..=max_loss_count) } else { 0 };
    let silent_count = generator.random_range(0..=1) * generator.random_range(1..=3);
    scenario.silent_servers = draw_servers(&mut generator, share_count, silent_count);
    scenario
}

fn draw_any_scenario(seed: u64) -> Scenario {
    match seed % 7 {
        0 => build_default_scenario(4, seed),
        1 => build_default_scenario(5, seed),
        2 | 3 => build_default_scenario(10, seed),
        _ => build_small_scenario(seed),
    }
}

/// Returns a scenario in which shares retain their replaced votes, with or without restarts.
fn build_audit_scenario(seed: u64) -> Scenario {
    let builders = [draw_any_scenario, build_power_loss_scenario, build_rollback_scenario];
    Scenario { has_audits: true, ..builders[seed as usize % builders.len()](seed / 3) }
}

/// Returns a scenario in which most servers can recover a proposal that fewer than k hold.
fn build_staging_scenario(seed: u64) -> Scenario {
    let scenario = draw_any_scenario(seed);
    let staged_servers = (seed as usize % 4..scenario.racks.len()).collect();
    Scenario { staged_servers, recovery_count: 3, forged_recovery_count: 3, ..scenario }
}

/// Returns a scenario with enough power losses for the whole grid to restart.
fn build_power_loss_scenario(seed: u64) -> Scenario {
    Scenario { power_loss_count: 2 + (seed / 7 % 19) as u8, ..draw_any_scenario(seed) }
}

/// Returns a scenario in which up to seven servers restart on old disks.
///
/// It has up to f liars and detected rollbacks, or no liar and undetected ones.
fn build_rollback_scenario(seed: u64) -> Scenario {
    let mut scenario = draw_any_scenario(seed);
    // A rollback can destroy a share's data, which lost servers leave no margin for.
    (scenario.rollback_count, scenario.loss_count) = (2 + (seed / 7 % 6) as u8, 0);
    (scenario.has_snapshots, scenario.power_loss_count) = (true, (seed / 42 % 3) as u8);
    if scenario.liars.is_empty() && scenario.tolerated_liars > 0 {
        scenario.rollbacks = Rollbacks::UndetectedInLargeOutage;
    }
    scenario
}

/// Witnesses vouch for old disks on ten racks. Those and the liars number 2W - N - 1 if the only
/// writer's roots are durable. Other writes may have just k holders beyond f, so the faults number f.
fn build_witnessed_scenario(seed: u64) -> Scenario {
    let (liar_count, grid) = ((seed % 3) as u8, build_grid(3, 10, 2));
    let (fault_count, scenario) = match seed / 3 % 2 {
        0 => (3, super::add_creator(3, Scenario { read_count: 4, ..grid })),
        _ => (2, Scenario { wipe_count: 0, loss_count: 0, ..draw_scenario(grid, seed) }),
    };
    Scenario {
        liars: (0..liar_count.into()).collect(),
        rollback_count: fault_count - liar_count,
        rollbacks: Rollbacks::Witnessed,
        has_snapshots: true,
        power_loss_count: 10,
        ..scenario
    }
}

/// W - k = 4 undetected old disks exceed the bound of the sync rule, and leave k copies of every write.
/// The wait for silent members must then keep each write, whichever members answer first.
pub(super) fn build_volatile_cache_scenario(seed: u64) -> Scenario {
    Scenario {
        liars: Vec::new(),
        bodies: [Bodies::Fast, Bodies::Classic, Bodies::Mixed][seed as usize % 3],
        read_count: 4,
        recovery_count: (seed / 3 % 2) as u8,
        rollback_count: 4,
        rollbacks: Rollbacks::Witnessed,
        has_snapshots: seed / 6 % 2 == 1,
        power_loss_count: (seed / 12 % 2 * 10) as u8,
        awaits_all_members: true,
        ..super::add_creator(1 + (seed / 24 % 3) as u8, build_grid(3, 10, 2))
    }
}

/// Servers lose power while writers die. Three are then silent, and the other seven must serve. If
/// exactly two of them hold a proposal without a root, they must serve once any one server returns.
pub(super) fn build_restart_scenario(seed: u64) -> Scenario {
    Scenario { power_loss_count: 20, ..build_dead_writer_scenario(seed) }
}

/// Writers die at any step on ten racks, also during a move. The file must then be writable with two
/// racks down and one silent server.
fn build_dead_writer_scenario(seed: u64) -> Scenario {
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let moved_indexes = &[0, 1, 2][..generator.random_range(1..=3)];
    Scenario {
        liars: Vec::new(),
        writers: vec![(3, 2); generator.random_range(1..=2)],
        bodies: [Bodies::Fast, Bodies::Mixed][seed as usize % 2],
        has_creator: true,
        recovery_count: generator.random_range(0..=1),
        moves: Vec::from_iter(generator.random_bool(0.5).then(|| build_move(1, moved_indexes))),
        max_step_count: Some(generator.random_range(2..150)),
        silent_servers: draw_servers(&mut generator, 10, 3),
        expected_availability: Some(Availability::Writable),
        ..build_grid(3, 10, 2)
    }
}

/// Writers die at any step on ten racks. The file must then be writable with two racks down, although
/// two liars claim the last proposal and serve invalid blocks for it.
pub(super) fn build_false_holder_scenario(seed: u64) -> Scenario {
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(!seed);
    Scenario {
        has_false_holders: true,
        writers: vec![(3, 2); generator.random_range(1..=2)],
        bodies: Bodies::Fast,
        has_creator: true,
        read_count: 6,
        recovery_count: generator.random_range(0..=1) * 3,
        max_step_count: Some(generator.random_range(2..200)),
        silent_servers: draw_servers(&mut generator, 8, 2),
        expected_availability: Some(Availability::Writable),
        ..build_grid(3, 10, 2)
    }
}

/// Disks fill at any version. Odd seeds add all other faults. With even seeds k + f servers have space and
/// writers die at any step, also during a move. The file must then be readable and deletable.
fn build_full_disk_scenario(seed: u64) -> Scenario {
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32));
    let mut scenario = match seed % 4 {
        1 => draw_any_scenario(seed),
        3 => build_power_loss_scenario(seed),
        _ => Scenario {
            bodies: [Bodies::Fast, Bodies::Classic, Bodies::Mixed][generator.random_range(0..3)],
            max_step_count: Some(generator.random_range(2..400)),
            silent_servers: Vec::new(),
            expected_availability: Some(Availability::Deletable),
            ..build_dead_writer_scenario(seed)
        },
    };
    let share_count = scenario.racks.len();
    let max_count = share_count - usize::from(scenario.needed_shares + scenario.tolerated_liars);
    let full_count = generator.random_range(max_count.div_ceil(2)..=max_count);
    let servers = draw_servers(&mut generator, share_count, full_count).into_iter();
    scenario.full_disks = servers.map(|server| (server, generator.random_range(1..=2))).collect();
    scenario
}

/// Two of 4 to 9 racks fail at any step of a drain. The file must stay readable, unless a commit is in flight.
fn build_drain_scenario(bodies: Bodies, seed: u64) -> Scenario {
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let rack_count = generator.random_range(4..=9);
    let racks: Vec<u8> = (0..10).map(|index| index % rack_count).collect();
    let index = generator.random_range(0..10);
    let target_rack = racks[usize::from(index)];
    let failed_racks = draw_servers(&mut generator, rack_count.into(), 2);
    let servers = racks.iter().chain([&target_rack]).enumerate();
    let failed_servers = servers.filter(|(_, rack)| failed_racks.contains(&usize::from(**rack)));
    Scenario {
        liars: Vec::new(),
        writers: vec![(3, 2)],
        bodies,
        has_creator: true,
        moves: vec![Move { targets: vec![(index, target_rack)], ..build_move(1, &[]) }],
        has_release: true,
        max_step_count: Some(generator.random_range(20..250)),
        silent_servers: failed_servers.map(|(server, _)| server).collect(),
        expected_availability: Some(Availability::Readable),
        racks,
        ..build_grid(3, 10, 2)
    }
}

/// Writes retain their parents amid any faults. No clock, one clock or all are past the expiry.
fn build_retention_scenario(seed: u64) -> Scenario {
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(16));
    let builders = [
        draw_any_scenario,
        build_power_loss_scenario,
        build_rollback_scenario,
        build_full_disk_scenario,
    ];
    let scenario = builders[generator.random_range(0..builders.len())](seed);
    let share_count = scenario.racks.len();
    let clock_count = [0, 0, 1, share_count / 2, share_count][generator.random_range(0..5)];
    Scenario {
        retains_versions: true,
        expired_clock_servers: draw_servers(&mut generator, share_count, clock_count),
        has_deletion: generator.random_bool(0.4),
        truncates_instead: generator.random_bool(0.5),
        replaces_retired_shares: generator.random_bool(0.5),
        ..scenario
    }
}

/// Snapshots are created, read and deleted amid any faults.
fn build_snapshot_scenario(seed: u64) -> Scenario {
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(8));
    let builders = [
        draw_any_scenario,
        build_staging_scenario,
        build_retention_scenario,
        build_dead_writer_scenario,
        build_false_holder_scenario,
    ];
    let mut scenario = builders[generator.random_range(0..builders.len())](seed);
    // Full disks may refuse a deletion that retains its parent for a snapshot.
    if scenario.expected_availability == Some(Availability::Deletable) {
        scenario.expected_availability = Some(Availability::Readable);
    }
    add_catalogs(generator.random_range(1..=3), scenario)
}

/// A snapshot is read beside an unfinished write, which a restart, a recovery, a rival or a move may finish.
fn build_unfinished_snapshot_scenario(seed: u64) -> Scenario {
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let grids = [(3, 10, 10, 2), (2, 10, 5, 2), (1, 8, 4, 2), (2, 7, 7, 1), (1, 7, 7, 1)];
    let (needed_shares, share_count, rack_count, liar_count) = grids[seed as usize % grids.len()];
    let grid = build_grid(needed_shares, share_count, liar_count);
    let mut planned = build_move(1, &[0, 1][..generator.random_range(1..=2)]);
    planned.targets.iter_mut().for_each(|(index, rack)| *rack = *index);
    let scenario = Scenario {
        racks: (0..share_count).map(|index| index % rack_count).collect(),
        liars: grid.liars[..generator.random_range(0..=liar_count.into())].to_vec(),
        writers: [(2, 0), (1, 2)][..generator.random_range(1..=2)].to_vec(),
        has_creator: true,
        bodies: [Bodies::Fast, Bodies::Classic][generator.random_range(0..2)],
        recovery_count: 3,
        power_loss_count: generator.random_range(0..=1) * 8,
        moves: Vec::from_iter(generator.random_bool(0.5).then_some(planned)),
        manager_ballot_count: 3,
        ..grid
    };
    add_catalogs(1, scenario)
}
