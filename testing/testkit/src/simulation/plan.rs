//! The parameters of one seed.
//!
//! Each seed enables only some kinds of fault, since a run with all of them rarely stays healthy
//! long enough to get deep into any.

use std::time::Duration;

use clap::ValueEnum;
use truckee_format::Encoding;
use truckee_server::ServerOptions;
use truckee_store::StoreOptions;

use super::faults::Fault;
use crate::{GridOptions, Latency, Random};

/// The kind of run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Profile {
    /// Any number of servers fail at once, so operations may fail.
    Unrestricted,
    /// Clients are short-lived, and each reaches a different bare write quorum with the liars in
    /// it. Independent faults almost never make two quorums overlap that little.
    MinimalQuorums,
    /// Only servers that the quorums can spare fail, so no operation may be unavailable.
    Tolerable,
    /// No server lies, and more than f restart on old disks.
    OldDisks,
}

/// The faults that need a server outside the unreliable ones, or that stall a live client.
const INTOLERABLE_FAULTS: [Fault; 3] =
    [Fault::DenyQuorum, Fault::PauseClient, Fault::InterruptPhase];

#[derive(Debug)]
pub(super) struct Plan {
    pub(super) profile: Profile,
    pub(super) grid: GridOptions,
    pub(super) encoding: Encoding,
    pub(super) file_count: usize,
    /// The bytes within which most operations fall.
    pub(super) hot_bytes: u64,
    pub(super) client_count: usize,
    pub(super) operation_count: u64,
    pub(super) max_think_ms: u64,
    pub(super) write_percent: u64,
    /// The number of writes that are large enough to be staged.
    pub(super) staged_write_count: u64,
    pub(super) allows_deletion: bool,
    /// Whether some writes take a lease, which may refuse other clients.
    pub(super) uses_leases: bool,
    /// Whether the workload's reads use cache leases.
    pub(super) uses_cache_leases: bool,
    /// Whether the workload retains, names, reads, restores and deletes versions.
    pub(super) retains_versions: bool,
    /// Whether it creates, reads and deletes snapshots of the grid.
    pub(super) uses_snapshots: bool,
    /// The file that is excluded from snapshots.
    pub(super) scratch_file_index: Option<usize>,
    pub(super) faults: Vec<Fault>,
    /// The percentage of operations whose start triggers a fault.
    pub(super) fault_percent: u64,
    pub(super) max_fault_ms: u64,
    /// The servers that may lie, roll back, rot or be wiped. Above f, only integrity is promised.
    pub(super) unreliable_count: usize,
    /// Whether old disks may exceed the limits of docs/rollbacks.md.
    pub(super) may_exceed_rollback_bound: bool,
}

/// The stores of lower seeds have no `removal_reserve_bytes`, like stores that have used them up.
pub const FIRST_REMOVAL_RESERVE_SEED: u64 = 1_000_000_000;
/// The workloads of lower seeds retain no version.
pub const FIRST_RETENTION_SEED: u64 = 2_000_000_000;
/// The servers and managers of lower seeds treat their grid as too small to compare digests.
pub const FIRST_COMPARISON_SEED: u64 = 2_500_000_000;
/// The workloads of lower seeds create no snapshot.
pub const FIRST_SNAPSHOT_SEED: u64 = 3_000_000_000;
/// From this seed to [`FIRST_ARCHIVE_SEED`], one of two files is a scratch file.
pub const FIRST_SCRATCH_SEED: u64 = 3_500_000_000;
/// The files of this and higher seeds have the encoding of the archive profile.
pub const FIRST_ARCHIVE_SEED: u64 = 4_000_000_000;

/// Draws the lifetimes over a wide range, which is all that a server's clock rate can affect.
fn generate_server_options(random: &mut Random, has_staged_writes: bool) -> ServerOptions {
    let mut choose_duration = |choices: &[u64]| Duration::from_millis(random.choose_item(choices));
    let store = StoreOptions {
        retention: choose_duration(&[0, 20, 2000, 2000]),
        checkpoint_interval: choose_duration(&[50, 1000, 30_000]),
        staging_timeout: choose_duration(&[200, 600_000, 600_000]),
        ..StoreOptions::build_small()
    };
    let (sweep_interval, scrub_interval) =
        (choose_duration(&[10_000, 300_000, 300_000]), choose_duration(&[15_000, 3_600_000]));
    let store = StoreOptions {
        log_bytes: if has_staged_writes {
            store.log_bytes
        } else {
            1 << random.generate_in(19..=20)
        },
        overlay_bytes: random.choose_item(&[64 << 10, store.overlay_bytes, 8 << 20]),
        pin_quota_bytes: random.choose_item(&[
            32 << 10,
            store.pin_quota_bytes,
            store.pin_quota_bytes,
        ]),
        ..store
    };
    ServerOptions { store, sweep_interval, scrub_interval, ..ServerOptions::default() }
}

impl Plan {
    pub(super) fn generate(seed: u64) -> Self {
        let mut random = Random::from_seed(seed);
        let is_archive = seed >= FIRST_ARCHIVE_SEED;
        let rack_counts: &[_] =
            if is_archive { &[12, 40] } else { &[4, 4, 5, 5, 10, 10, 10, 10, 40] };
        let rack_count = random.choose_item(rack_counts);
        let encoding = match random.generate_index(10) {
            _ if is_archive && rack_count == 12 => Encoding::new(6, 12, 2, 64 << 10),
            _ if is_archive => Encoding::new(23, 29, 2, 64 << 10),
            0 if rack_count >= 10 => Encoding::new(2, 7, 1, 8192),
            1 if rack_count >= 10 => Encoding::new(1, 6, 1, 4096),
            _ => Ok(Encoding::THREE_OF_TEN),
        };
        let encoding = encoding.expect("the parameters are in range");
        let staged_write_count = u64::from(encoding.needed_shares() > 1 && random.generate_bool(1));
        let mut grid = GridOptions {
            seed: random.generate_seed(),
            latency: Latency {
                base: Duration::from_millis(random.choose_item(&[0, 1, 1, 5])),
                jitter: Duration::from_millis(random.choose_item(&[1, 4, 30])),
            },
            max_disk_delay: Duration::from_millis(random.choose_item(&[0, 1, 5, 20])),
            server: generate_server_options(&mut random, staged_write_count > 0),
            ..GridOptions::from_rack_count(rack_count)
        };
        if seed < FIRST_REMOVAL_RESERVE_SEED {
            grid.server.store.removal_reserve_bytes = 0;
        }
        if seed >= FIRST_COMPARISON_SEED {
            grid.server.min_compared_shares = 0;
        }
        let fault_count = random.generate_in(1..=8) as usize;
        let mut faults = random.choose_subset(Fault::value_variants(), fault_count);
        let mut unreliable_count = encoding.tolerated_liars();
        let mut fault_percent = random.choose_item(&[15, 40, 80]);
        let profile = random.choose_item(&[
            Profile::Unrestricted,
            Profile::Unrestricted,
            Profile::MinimalQuorums,
            Profile::Tolerable,
        ]);
        match profile {
            Profile::Unrestricted if random.generate_bool(35) => {
                faults.push(Fault::Lie);
                if random.generate_bool(15) {
                    unreliable_count +=
                        1 + random.generate_index(encoding.total_shares() - unreliable_count);
                }
            }
            Profile::Unrestricted | Profile::OldDisks => {}
            Profile::MinimalQuorums => {
                faults.truncate(1);
                faults.extend([Fault::InterruptPhase; 4]);
                fault_percent = 70;
            }
            Profile::Tolerable => {
                faults.retain(|fault| !INTOLERABLE_FAULTS.contains(fault));
                faults.push(Fault::Lie);
                let (store, defaults) = (&mut grid.server.store, StoreOptions::default());
                store.retention = defaults.retention;
                store.staging_timeout = defaults.staging_timeout;
                store.pin_quota_bytes = defaults.pin_quota_bytes;
            }
        }
        if random.generate_bool(40) {
            faults.push(Fault::KillAtAcknowledgement);
        }
        let has_scratch_file = (FIRST_SCRATCH_SEED..FIRST_ARCHIVE_SEED).contains(&seed);
        Self {
            profile,
            grid,
            encoding,
            file_count: random.choose_item(if has_scratch_file {
                &[2]
            } else {
                &[1, 1, 1, 1, 1, 2]
            }),
            hot_bytes: random.choose_item(&[8 << 10, 40 << 10, 40 << 10, 600 << 10]),
            client_count: random.generate_in(1..=4) as usize,
            operation_count: 6 + random.generate_skewed(64),
            max_think_ms: random.choose_item(&[0, 10, 100, 3000]),
            write_percent: random.choose_item(&[30, 60, 85]),
            staged_write_count,
            allows_deletion: random.generate_bool(5),
            uses_leases: random.generate_bool(15),
            retains_versions: seed >= FIRST_RETENTION_SEED,
            uses_snapshots: seed >= FIRST_SNAPSHOT_SEED,
            scratch_file_index: has_scratch_file.then_some(seed as usize % 2),
            faults,
            fault_percent,
            max_fault_ms: random.choose_item(&[50, 2000, 20_000, 20_000]),
            unreliable_count,
            may_exceed_rollback_bound: false,
            uses_cache_leases: random.generate_bool(30),
        }
    }
}
