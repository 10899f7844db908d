//! Drives the product's store and a copy-on-write log with the same traffic, and counts their I/O.
//!
//! Usage: `compare_stores TRAFFIC [PASS_COUNT]`, where `TRAFFIC` is `zipf`, `uniform`, `small` or
//! `sequential`. A pass writes as many records as the shares hold. The clock is simulated, so the
//! counts do not depend on the machine, and `TMPDIR` may be a memory file system with 2 GB free.

#[path = "../common/mod.rs"]
mod common;
mod copy_on_write;
mod counting_disk;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use common::{commit_changes, generate_run};
use copy_on_write::CopyOnWriteStore;
use counting_disk::{CountingDisk, Counts};
use truckee_format::{
    Encoding, Entropy, FileId, Hash, NodeId, Payload, PublicKey, RangeData, SegmentRange,
    ShareIndex, View, compute_changes, compute_segment_hashes,
};
use truckee_store::{Disk, FileSystemDisk, Result, Share, Store, StoreOptions};

const SHARE_COUNT: u32 = 48;
const SEGMENT_COUNT: u64 = 1 << 14;
const TOTAL_SEGMENT_COUNT: u64 = SHARE_COUNT as u64 * SEGMENT_COUNT;
const FILL: f64 = 0.8;
const EDIT_INTERVAL: Duration = Duration::from_millis(4);
const ZIPF_EXPONENT: f64 = 1.1;
/// A prime that scatters the Zipf ranks over all segments.
const RANK_MULTIPLIER: u64 = 2_654_435_761;
/// Edit sizes in segments, with their percentages.
const STUDIO_SIZES: [(u64, usize); 7] =
    [(1, 30), (2, 20), (4, 15), (8, 12), (16, 10), (32, 8), (64, 5)];
const MIB_SEGMENT_COUNT: u64 = 256;
const READ_SAMPLE_COUNT: usize = 2000;

struct Traffic {
    name: String,
    entropy: Entropy,
    sizes: Vec<u64>,
    cumulative_weights: Vec<f64>,
    next_segment: u64,
}

impl Traffic {
    fn new(name: &str) -> Self {
        let sizes = match name {
            "zipf" | "uniform" => {
                STUDIO_SIZES.iter().flat_map(|(size, percent)| vec![*size; *percent]).collect()
            }
            "small" => vec![1],
            "sequential" => vec![MIB_SEGMENT_COUNT],
            _ => panic!("TRAFFIC is {name:?}; expected zipf, uniform, small or sequential"),
        };
        let cumulative_weights = (1..=TOTAL_SEGMENT_COUNT).scan(0.0, |total, rank| {
            *total += (rank as f64).powf(-ZIPF_EXPONENT);
            Some(*total)
        });
        let (name, cumulative_weights) = (name.to_owned(), cumulative_weights.collect());
        Self {
            name,
            entropy: Entropy::from_seed([1; 32]),
            sizes,
            cumulative_weights,
            next_segment: 0,
        }
    }

    /// Returns a share and a range of `count` of its segments.
    fn draw_range(&mut self, count: u64) -> (u32, SegmentRange) {
        let segment = match &*self.name {
            "zipf" => {
                let fraction = self.entropy.generate_below(1 << 52) as f64 / (1u64 << 52) as f64;
                let weight = fraction * self.cumulative_weights[TOTAL_SEGMENT_COUNT as usize - 1];
                self.cumulative_weights.partition_point(|total| *total < weight) as u64
                    * RANK_MULTIPLIER
            }
            "sequential" => self.next_segment,
            _ => self.entropy.generate_below(TOTAL_SEGMENT_COUNT),
        } % TOTAL_SEGMENT_COUNT;
        self.next_segment = segment + count;
        let start = (segment % SEGMENT_COUNT).min(SEGMENT_COUNT - count);
        ((segment / SEGMENT_COUNT) as u32, SegmentRange::new(start, start + count))
    }
}

enum Backend {
    InPlace { store: Store, shares: Vec<Arc<Share>> },
    CopyOnWrite(Box<CopyOnWriteStore>),
}

struct Benchmark {
    backend: Backend,
    disk: Arc<CountingDisk>,
    entropy: Entropy,
    /// The expected segment hashes of each share.
    leaves: Vec<Vec<Hash>>,
}

impl Benchmark {
    async fn write_range(&mut self, share: u32, range: SegmentRange) -> Result<()> {
        let (run, leaves) = generate_run(&self.entropy, range.start, range.count_segments());
        self.leaves[share as usize][range.start as usize..range.end as usize]
            .copy_from_slice(&leaves);
        match &mut self.backend {
            Backend::CopyOnWrite(store) => Ok(store.write_run(share, &run, &leaves)?),
            Backend::InPlace { store, shares } => {
                store.wait_for_log_space().await?;
                let (share, payload) =
                    (&shares[share as usize], Payload { staging: None, runs: vec![run] });
                commit_changes(share, compute_changes(range.start, &leaves), payload)?;
                let position = share.lock().get_log_position();
                store.wait_until_durable(position).await
            }
        }
    }

    /// Returns the data of `range` and the root of the share's tree.
    fn read_range(&mut self, share: u32, range: SegmentRange) -> Result<(RangeData, Hash)> {
        match &mut self.backend {
            Backend::CopyOnWrite(store) => {
                Ok((store.read_range(share, range)?, store.get_hash(share, NodeId::ROOT)?))
            }
            Backend::InPlace { shares, .. } => {
                let guard = shares[share as usize].lock();
                let root = guard.get_applied_root().expect("the share was filled");
                Ok((guard.read_range(View::Version(root.version), range, true)?, root.tree_root))
            }
        }
    }

    /// Writes one pass, and prints its costs.
    async fn measure_writes(&mut self, label: &str, traffic: &mut Traffic) -> Result<()> {
        let (mut segment_count, mut edits) = (0, Vec::new());
        while segment_count < TOTAL_SEGMENT_COUNT {
            let count =
                traffic.sizes[traffic.entropy.generate_below(traffic.sizes.len() as u64) as usize];
            let (share, range) = traffic.draw_range(count);
            self.write_range(share, range).await?;
            tokio::time::sleep(EDIT_INTERVAL).await;
            edits.push(self.disk.take_counts());
            segment_count += count;
        }
        let sum_counts =
            |get_count: fn(&Counts) -> u64| edits.iter().map(get_count).sum::<u64>() as f64;
        let record_bytes = (segment_count * Encoding::default().record_bytes() as u64) as f64;
        println!(
            "  {label}: written x{:.2}, read x{:.2}, {:.3} syncs an edit; most in {EDIT_INTERVAL:?}: {} KiB, {} syncs",
            sum_counts(|counts| counts.written_bytes) / record_bytes,
            sum_counts(|counts| counts.read_bytes) / record_bytes,
            sum_counts(|counts| counts.sync_count) / edits.len() as f64,
            edits.iter().map(|counts| counts.written_bytes >> 10).max().unwrap_or(0),
            edits.iter().map(|counts| counts.sync_count).max().unwrap_or(0),
        );
        Ok(())
    }

    async fn write_checkpoint(&mut self) -> Result<()> {
        match &mut self.backend {
            Backend::InPlace { store, .. } => store.wait_until_checkpointed().await?,
            Backend::CopyOnWrite(store) => store.write_checkpoint()?,
        }
        self.disk.take_counts();
        Ok(())
    }

    /// Reads and verifies ranges of `count` segments, and prints the mean cost of one.
    fn measure_reads(&mut self, mut traffic: Traffic, count: u64) -> Result<()> {
        for _ in 0..READ_SAMPLE_COUNT {
            let (share, range) = traffic.draw_range(count);
            let (data, tree_root) = self.read_range(share, range)?;
            let expected = &self.leaves[share as usize][range.start as usize..range.end as usize];
            let actual = compute_segment_hashes(
                &Encoding::default(),
                ShareIndex(0),
                range.start,
                &data.records,
            );
            assert!(actual == expected && data.leaves == expected, "wrong records in {range:?}");
            assert!(data.proves_leaves(range, &tree_root), "invalid proof of {range:?}");
        }
        let counts = self.disk.take_counts();
        let (read_count, read_kib) = (counts.read_count as f64, (counts.read_bytes >> 10) as f64);
        let [read_count, read_kib] =
            [read_count, read_kib].map(|total| total / READ_SAMPLE_COUNT as f64);
        println!(
            "  {} read of {count} segments: {read_count:.1} reads, {read_kib:.0} KiB",
            traffic.name
        );
        Ok(())
    }
}

fn open_in_place(disk: Arc<CountingDisk>) -> Result<Backend> {
    let store = Store::open(disk, StoreOptions::default())?;
    tokio::spawn(store.run());
    let create_share = |number| {
        let file_id = FileId(PublicKey([number as u8; 32]));
        store.create_share(file_id, Encoding::default(), ShareIndex(0), Default::default())
    };
    let shares = (0..SHARE_COUNT).map(create_share).collect::<Result<_>>()?;
    Ok(Backend::InPlace { store, shares })
}

fn open_copy_on_write(disk: Arc<CountingDisk>) -> Result<Backend> {
    let store = CopyOnWriteStore::new(disk.create_file("zones")?, SHARE_COUNT, SEGMENT_COUNT, FILL);
    Ok(Backend::CopyOnWrite(Box::new(store)))
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let traffic_name = std::env::args().nth(1).unwrap_or_default();
    let pass_count =
        std::env::args().nth(2).map_or(3, |text| text.parse().expect("PASS_COUNT is a number"));
    type OpenBackend = fn(Arc<CountingDisk>) -> Result<Backend>;
    for (name, open_backend) in
        [("copy-on-write", open_copy_on_write as OpenBackend), ("in place", open_in_place)]
    {
        let (mut traffic, directory) = (Traffic::new(&traffic_name), tempfile::tempdir()?);
        let disk = Arc::new(CountingDisk {
            inner: FileSystemDisk::open(directory.path())?,
            counts: Arc::default(),
        });
        let leaves = vec![vec![Hash::HOLE; SEGMENT_COUNT as usize]; SHARE_COUNT as usize];
        let (backend, entropy) = (open_backend(disk.clone())?, Entropy::from_seed([2; 32]));
        let mut benchmark = Benchmark { backend, disk, entropy, leaves };
        println!("{name}, {traffic_name}");
        benchmark.measure_writes("fill", &mut Traffic::new("sequential")).await?;
        benchmark.write_checkpoint().await?;
        for pass in 1..=pass_count {
            benchmark.measure_writes(&format!("pass {pass}"), &mut traffic).await?;
        }
        benchmark.write_checkpoint().await?;
        for (name, count) in
            [("uniform", 1), ("uniform", 64), ("zipf", 64), ("sequential", MIB_SEGMENT_COUNT)]
        {
            benchmark.measure_reads(Traffic::new(name), count)?;
        }
    }
    Ok(())
}
