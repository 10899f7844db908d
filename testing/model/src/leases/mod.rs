//! Random runs of the lease machines. Unlike the main model, these have clocks.
//!
//! Each run draws its own weights for the kinds of steps, so some runs have no faults and others
//! have several kinds at once. Messages are lost, duplicated, delayed and reordered.

mod caches;
mod lock_fences;
mod lock_shares;
mod locks;
mod stamps;

use std::sync::Arc;

use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use truckee_format::{Encoding, ShareIndex};
use truckee_protocol::{Epoch, Incarnation, Member, Placement, Quorums, ShareSet, SignedPlacement};

pub use self::caches::{
    CacheMutation, ClockMutation, check_cache_leases, check_paused_cache_leases,
};
pub use self::lock_fences::{FenceMutation, check_lock_fences};
pub use self::locks::{LockMutation, PauseMutation, check_lock_leases, check_paused_lock_leases};
pub use self::stamps::{StampMutation, check_renewals_as_stamp_rounds};
use crate::records::{FILE_ID, build_server_id, replace_quorums};

/// The result of one run: how often a client relied on a lease, or the violated property.
pub type LeaseRunResult = Result<u64, &'static str>;

struct Scheduler<S> {
    random: ChaCha8Rng,
    weights: Vec<(S, u32)>,
    /// Whether new messages usually overtake old ones, which then arrive very late.
    prefers_new_messages: bool,
}

impl<S: Copy> Scheduler<S> {
    /// Scales each of `weights` by a random factor. Steps of weight 1 are faults, and may get 0.
    fn new(seed: u64, weights: &[(S, u32)]) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let scale_weight = |&(step, weight): &(S, u32)| {
            (step, weight * [0, 1, 2, 4][random.random_range(usize::from(weight > 1)..4)])
        };
        Self {
            weights: weights.iter().map(scale_weight).collect(),
            prefers_new_messages: seed.is_multiple_of(2),
            random,
        }
    }

    fn choose_step(&mut self) -> S {
        self.weights.choose_weighted(&mut self.random, |it| it.1).expect("a weight is positive").0
    }

    fn choose_index(&mut self, count: usize) -> usize {
        self.random.random_range(0..count)
    }

    /// Returns `count` of the first `share_count` shares.
    fn choose_shares(&mut self, share_count: usize, count: usize) -> ShareSet {
        let indexes = rand::seq::index::sample(&mut self.random, share_count, count);
        indexes.into_iter().map(|index| ShareIndex(index as u8)).collect()
    }

    /// Returns any message. One in 16 stays in `network`, to arrive again.
    fn take_message<M: Clone>(&mut self, network: &mut Vec<M>) -> Option<M> {
        let is_recent = self.prefers_new_messages && self.choose_index(8) > 0;
        let first_index = if is_recent { network.len().saturating_sub(4) } else { 0 };
        let index = first_index + self.choose_index(network.len().max(1) - first_index);
        let message = network.get(index)?;
        Some(if self.choose_index(16) == 0 { message.clone() } else { network.swap_remove(index) })
    }
}

fn build_placement(
    epoch: Epoch,
    servers: &[usize],
    liar_count: u8,
    write: u8,
) -> Arc<SignedPlacement> {
    let share_count = servers.len() as u8;
    let build_member = |server: &usize| Member {
        server: build_server_id(*server),
        rack: String::new(),
        incarnation: Incarnation(1),
    };
    let placement = Placement {
        file_id: FILE_ID,
        epoch,
        encoding: Encoding::new(1, share_count, liar_count, 4096).expect("the encoding is valid"),
        roster_serial: 0,
        members: servers.iter().map(build_member).collect(),
        quorums: Quorums { write, read: share_count - write + liar_count + 1, two_rack_shares: 0 },
    };
    replace_quorums(&placement, |_| {})
}
