//! A variant of the simulation in which more than f honest servers restart on old disks at once.

use std::time::Duration;

use futures::future::{OptionFuture, join};
use tokio::time::sleep;
use truckee_format::Encoding;

use super::faults::Fault;
use super::rollback_bound::watch_bound;
use super::{Plan, Profile, World};
use crate::{GridOptions, Random};

impl Plan {
    /// Replaces the liars, rot and wipes with rollbacks of more servers.
    ///
    /// Their number leaves k holders of every write, R shares to sync from, and a holder outside any
    /// two racks. A rare seed still reaches a limit of docs/rollbacks.md: an unacknowledged write loses
    /// its version, or a move loses its voters. journal/old-disks.md has the rate.
    pub(super) fn add_old_disks(mut self, seed: u64) -> Self {
        // With 1-of-6, two racks and f + 1 old disks are a whole write quorum.
        if self.encoding.total_shares() == 6 {
            self.encoding = Encoding::THREE_OF_TEN;
        }
        let is_ten_shares = self.encoding.total_shares() == 10;
        if self.grid.rack_count < 5 {
            let GridOptions { rack_count, server_count, .. } = GridOptions::default();
            self.grid.rack_count = rack_count;
            self.grid.server_count = self.grid.server_count.max(server_count);
        }
        // Four are 2W - N, so they can hide any write while three servers are silent.
        let has_fourth_disk = self.may_exceed_rollback_bound
            && is_ten_shares
            && self.grid.rack_count >= 10
            && !seed.is_multiple_of(3);
        self.unreliable_count = self.encoding.tolerated_liars() + 1 + usize::from(has_fourth_disk);
        self.profile = Profile::OldDisks;
        // The wait outlasts most faults, so unbounded and even seeds test the sync rule without it.
        if self.may_exceed_rollback_bound || seed.is_multiple_of(2) {
            self.grid.server.member_wait_timeout = Duration::ZERO;
        }
        self.faults.retain(|fault| {
            use Fault::{Lie, RollBackDisk, RotData, RotState, WipeDisk};
            !matches!(fault, Lie | RollBackDisk | RotData | RotState | WipeDisk)
        });
        self.faults.truncate(3);
        self.faults.extend([Fault::RollBackDisks; 2]);
        self.fault_percent = self.fault_percent.min(25);
        self.operation_count += 10;
        self
    }
}

/// Lets some servers miss writes, then rolls back all unreliable ones while some others are down.
pub(super) async fn roll_back_disks(world: &World, random: &mut Random, duration: Duration) {
    let grid = &world.grid;
    let mut others = world.files[0].holders.clone();
    others.retain(|server| !world.unreliable_servers.contains(server));
    let others = random.choose_subset(&others, usize::MAX);
    // With at most N - F servers missing, a write is acknowledged without confirmations.
    let fast_quorum = world.files[0].quorums.get_fast_quorum(&world.plan.encoding);
    let fast_spare_count = world.plan.encoding.total_shares() - fast_quorum;
    let mut missing_count = world.count_spare_servers();
    let mut down_counts = [0, 0, 1, 2];
    if fast_spare_count < missing_count && random.choose_item(&[false, true, true]) {
        (missing_count, down_counts) = (fast_spare_count, [0, 2, 3, 3]);
    }
    let (missing, current) = others.split_at(missing_count);
    let down = &current[random.choose_item(&down_counts).min(current.len())..];

    missing.iter().for_each(|server| grid.kill_server(*server));
    world.unreliable_servers.iter().for_each(|server| world.take_snapshot(*server));
    sleep(random.generate_delay(4 * world.plan.max_think_ms) + Duration::from_millis(100)).await;
    // A server that is rolled back while a round counts its reply is a liar in that round.
    let clients = world.state.lock().clients.clone();
    clients.iter().for_each(|(_, node)| grid.get_network().kill_process(*node));
    let mut old_disks = world.unreliable_servers.clone();
    // A version that full disks have decided survives only f faults: see docs/full-disks.md.
    let old_ids = Vec::from_iter(old_disks.iter().map(|server| grid.get_server_id(*server)));
    let mut file_ids = world.files.iter().map(|file| file.capability.get_file_id());
    if world.observer.inspect_ledger(|it| file_ids.any(|id| it.needs_blocks_of(id, &old_ids))) {
        old_disks.truncate(world.plan.encoding.tolerated_liars());
    }
    down.iter().for_each(|server| grid.kill_server(*server));
    old_disks.iter().for_each(|server| world.restore_snapshot(*server, random));
    missing.iter().for_each(|server| grid.start_server(*server));
    let restart = async {
        // A fork needs a new write meanwhile, and a restarted share accepts none for 2 s.
        let extra_seconds = if world.plan.may_exceed_rollback_bound { 4 } else { 0 };
        sleep(duration + Duration::from_secs(extra_seconds)).await;
        down.iter().filter(|it| !grid.is_running(**it)).for_each(|it| grid.start_server(*it));
    };
    let watch =
        OptionFuture::from(world.plan.may_exceed_rollback_bound.then(|| watch_bound(world)));
    join(restart, watch).await;
}
