//! Chooses each client's operations and their times.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, ensure};
use bytesize::ByteSize;
use num_integer::Integer;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand_distr::{Distribution, Exp1, Zipf};
use serde::Serialize;

use crate::content::SECTOR_BYTES;

const MAX_OPERATION_BYTES: u64 = 32 << 20;
/// Offsets are multiples of this, or of the largest power of two that divides every size.
const MAX_ALIGNMENT_BYTES: u64 = 4096;
const GOLDEN_RATIO_INVERSE: f64 = 0.618_033_988_749_895;

/// Operation sizes with their weights, parsed from text such as `4k/30:8KiB/70` or `512`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SizeMix(Vec<(u64, u32)>);

impl SizeMix {
    /// The studio mix, whose mean is 38.5 KiB.
    pub const STUDIO: &str = "4k/30:8k/20:16k/15:32k/12:64k/10:128k/8:256k/5";

    /// Returns the largest size.
    pub fn get_max_bytes(&self) -> u64 {
        self.0.iter().map(|(size, _)| *size).max().expect("a mix is not empty")
    }

    fn compute_alignment(&self) -> u64 {
        1 << self.0.iter().fold(MAX_ALIGNMENT_BYTES, |bits, (size, _)| bits | size).trailing_zeros()
    }

    fn sample_size(&self, rng: &mut SmallRng) -> u64 {
        let choice = self.0.choose_weighted(rng, |(_, weight)| u64::from(*weight));
        choice.expect("the weights are positive").0
    }
}

fn parse_weighted_size(text: &str) -> Result<(u64, u32)> {
    let (size, weight) = text.split_once('/').unwrap_or((text, "1"));
    // As in fio, a bare k or m is binary.
    let suffix = if size.ends_with(['k', 'K', 'm', 'M']) { "iB" } else { "" };
    let ByteSize(size) =
        format!("{size}{suffix}").parse().map_err(|_| anyhow!("{size:?} is not a size"))?;
    ensure!(
        (1..=MAX_OPERATION_BYTES).contains(&size) && size % SECTOR_BYTES as u64 == 0,
        "size {size} is not a multiple of {SECTOR_BYTES} from {SECTOR_BYTES} to {MAX_OPERATION_BYTES}"
    );
    let parsed_weight = weight.parse().ok().filter(|weight| *weight > 0);
    Ok((
        size,
        parsed_weight.with_context(|| format!("weight {weight:?} is not a positive integer"))?,
    ))
}

impl FromStr for SizeMix {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        text.split([':', ',']).map(parse_weighted_size).collect::<Result<_>>().map(Self)
    }
}

/// The load to offer.
#[derive(Clone, Debug, Serialize)]
pub struct Workload {
    /// The fraction of operations that are reads, from 0 to 1.
    pub read_share: f64,
    /// The sizes of reads.
    pub read_sizes: SizeMix,
    /// The sizes of writes.
    pub write_sizes: SizeMix,
    /// The Zipf exponent of offsets. 0 is uniform.
    pub offset_skew: f64,
    /// The operations a second over all files of the manifest. `None` selects a closed loop.
    pub rate: Option<f64>,
    /// In an open loop, the Zipf exponent of the rate over the files. 0 is even.
    pub file_skew: f64,
    /// In a closed loop, the operations that each client keeps in flight.
    pub depth: usize,
    /// How many files, from the first, have the writers and readers below. The rest have one client.
    pub shared_file_count: usize,
    /// The clients that read and write a shared file, at least 1.
    pub writer_count: usize,
    /// The clients that only read it.
    pub reader_count: usize,
}

/// One client's part of the load.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Role {
    pub(crate) read_share: f64,
    /// Operations a second in an open loop.
    pub(crate) rate: Option<f64>,
}

impl Workload {
    /// Returns the clients of each of `file_count` files.
    ///
    /// In an open loop, a file's reads are divided among all of its clients and its writes among
    /// its writers, so the file as a whole keeps `read_share`.
    pub(crate) fn assign_roles(&self, file_count: usize) -> Vec<Vec<Role>> {
        let compute_weight = |file_index: usize| (file_index as f64 + 1.0).powf(-self.file_skew);
        let total_weight: f64 = (0..file_count).map(compute_weight).sum();
        let assign_file = |file_index| {
            let (writer_count, client_count) = if file_index < self.shared_file_count {
                (self.writer_count, self.writer_count + self.reader_count)
            } else {
                (1, 1)
            };
            let build_role = |client_index| {
                let is_writer = client_index < writer_count;
                let Some(rate) = self.rate else {
                    let read_share = if is_writer { self.read_share } else { 1.0 };
                    return Some(Role { read_share, rate: None });
                };
                let reads = self.read_share / client_count as f64;
                let writes =
                    if is_writer { (1.0 - self.read_share) / writer_count as f64 } else { 0.0 };
                let rate = rate * compute_weight(file_index) / total_weight * (reads + writes);
                (rate > 0.0)
                    .then(|| Role { read_share: reads / (reads + writes), rate: Some(rate) })
            };
            (0..client_count).filter_map(build_role).collect()
        };
        (0..file_count).map(assign_file).collect()
    }

    /// Fails unless a file of `size` bytes can hold every operation.
    pub fn check_file_size(&self, size: u64) -> Result<()> {
        let max_bytes = self.read_sizes.get_max_bytes().max(self.write_sizes.get_max_bytes());
        ensure!(size >= max_bytes, "the file size {size} is below the operation size {max_bytes}");
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum OperationKind {
    Read,
    Write,
}

/// Draws one client's operations.
pub(crate) struct Generator<'a> {
    workload: &'a Workload,
    read_share: f64,
    file_size: u64,
    /// Decides where the busy ranges are, so that a file's clients agree on them.
    file_seed: u64,
    slot_bytes: u64,
    stride: u64,
    ranks: Zipf<f64>,
    rng: SmallRng,
}

impl<'a> Generator<'a> {
    pub(crate) fn new(workload: &'a Workload, role: Role, file_size: u64, file_seed: u64) -> Self {
        let slot_bytes =
            workload.read_sizes.compute_alignment().min(workload.write_sizes.compute_alignment());
        let ranks = Zipf::new((file_size / slot_bytes) as f64, workload.offset_skew)
            .expect("the file has a slot and offset_skew is not negative");
        let stride = choose_stride(file_size / slot_bytes);
        let (read_share, rng) = (role.read_share, rand::make_rng());
        Self { workload, read_share, file_size, file_seed, slot_bytes, stride, ranks, rng }
    }

    pub(crate) fn draw_operation(&mut self) -> (OperationKind, Range<u64>) {
        let (kind, sizes) = if self.rng.random_bool(self.read_share) {
            (OperationKind::Read, &self.workload.read_sizes)
        } else {
            (OperationKind::Write, &self.workload.write_sizes)
        };
        let length = sizes.sample_size(&mut self.rng);
        let (rank, slot_count) =
            (self.ranks.sample(&mut self.rng), self.file_size / self.slot_bytes);
        let position = rank as u128 * u128::from(self.stride) + u128::from(self.file_seed);
        let slot = (position % u128::from(slot_count)) as u64;
        let (alignment, last_start) = (sizes.compute_alignment(), self.file_size - length);
        let start = last_start.min(slot * self.slot_bytes) / alignment * alignment;
        (kind, start..start + length)
    }

    /// Returns the time to the next arrival of a Poisson process with `rate` arrivals a second.
    pub(crate) fn draw_interval(&mut self, rate: f64) -> Duration {
        let seconds = self.rng.sample::<f64, _>(Exp1) / rate;
        Duration::from_secs_f64(seconds.min(u32::MAX.into()))
    }
}

/// Returns a multiplier that permutes `0..slot_count` and keeps adjacent ranks far apart: the first
/// number from the golden section of `slot_count` that is coprime to it.
fn choose_stride(slot_count: u64) -> u64 {
    let golden_section = (slot_count as f64 * GOLDEN_RATIO_INVERSE).ceil() as u64;
    (golden_section..).find(|stride| stride.gcd(&slot_count) == 1).expect("a coprime exists")
}

#[cfg(test)]
mod tests;
