//! Counts the disk requests of one server's shares under uniform traffic, checkpoints included.
//!
//! Usage: `count_io [SHARE_COUNT [DIRECT_WRITE_KIB [CACHE_RATIO]]]`. Each share is of a 1 GiB file, and the store is
//! 80% full. Its records are `CACHE_RATIO` times its caches, by default as on a studio server.
//! The clock is simulated, so the counts do not depend on the machine, and `TMPDIR` may be
//! a memory file system with 0.5 GB free for each share.

#[path = "../common/mod.rs"]
mod common;
mod counting_disk;
mod retention;

use std::sync::Arc;
use std::time::Duration;

use common::{commit_changes, generate_run};
use counting_disk::CountingDisk;
use truckee_format::{
    Encoding, Entropy, FileId, Hash, NodeId, Payload, PublicKey, SegmentRange, ShareIndex, View,
    compute_changes, compute_segment_hashes, hash_children, list_siblings,
};
use truckee_store::{FileSystemDisk, Result, Share, Store, StoreOptions};

const FILE_LEVEL: u8 = 18;
const SEGMENT_COUNT: u64 = 1 << FILE_LEVEL;
const SEGMENT_BYTES: u64 = 4096;
const MIB_SEGMENT_COUNT: u64 = 256;
const SHARES_PER_FILE: f64 = 10.0;
/// One server's part of the studio's edits.
const EDIT_INTERVAL: Duration = Duration::from_millis(4);
/// Operation sizes in segments, with their percentages.
const STUDIO_SIZES: [(u64, usize); 7] =
    [(1, 30), (2, 20), (4, 15), (8, 12), (16, 10), (32, 8), (64, 5)];
/// 9 TB of records, and the 10 GiB of caches that a machine with 16 GiB gets.
const RECORD_BYTES_PER_CACHE_BYTE: u64 = 838;
const EDIT_COUNT: u64 = 60_000;
const READ_COUNT: u64 = 20_000;

/// A share, and the expected hashes of its tree in heap order.
struct ModeledShare {
    share: Arc<Share>,
    hashes: Vec<Hash>,
}

impl ModeledShare {
    fn get_hash(&self, node: NodeId) -> Hash {
        if node.get_segments().end > SEGMENT_COUNT {
            return Hash::HOLE;
        }
        self.hashes[((SEGMENT_COUNT >> node.level) + node.index) as usize]
    }

    fn set_leaves(&mut self, start: u64, leaves: &[Hash]) {
        let first = (SEGMENT_COUNT + start) as usize;
        self.hashes[first..][..leaves.len()].copy_from_slice(leaves);
        for level in 1..=FILE_LEVEL {
            for index in first >> level..=(first + leaves.len() - 1) >> level {
                self.hashes[index] =
                    hash_children(&self.hashes[2 * index], &self.hashes[2 * index + 1]);
            }
        }
    }
}

struct Benchmark {
    store: Store,
    disk: Arc<CountingDisk>,
    entropy: Entropy,
    shares: Vec<ModeledShare>,
    checkpoint_count: u64,
    /// One edit in this many retains its parent.
    retention_interval: Option<usize>,
}

impl Benchmark {
    fn draw_ranges(&self, sizes: &[u64], range_count: u64) -> Vec<(usize, SegmentRange)> {
        let draw_range = |_| {
            let count = sizes[self.entropy.generate_below(sizes.len() as u64) as usize];
            let start = self.entropy.generate_below(SEGMENT_COUNT - count);
            let share_number = self.entropy.generate_below(self.shares.len() as u64) as usize;
            (share_number, SegmentRange::new(start, start + count))
        };
        (0..range_count).map(draw_range).collect()
    }

    fn print_counts(&mut self, label: &str, ranges: &[(usize, SegmentRange)]) {
        let (counts, usage) = (self.disk.take_counts(), self.store.get_usage());
        let segment_count: u64 = ranges.iter().map(|(_, range)| range.count_segments()).sum();
        let compute_mean = |total: u64| total as f64 / ranges.len() as f64;
        println!(
            "{label:34} {:6.2} {:8.1} {:7.2} {:7.2} {:6.3} {:10.2} {:11}",
            compute_mean(counts.read_count),
            compute_mean(counts.read_bytes) / 1024.0,
            compute_mean(counts.write_count - counts.log_write_count),
            compute_mean(counts.log_write_count),
            compute_mean(counts.sync_count),
            SHARES_PER_FILE * counts.written_bytes as f64 / (segment_count * SEGMENT_BYTES) as f64,
            usage.checkpoint_count - self.checkpoint_count,
        );
        self.checkpoint_count = usage.checkpoint_count;
    }

    async fn measure_edits(
        &mut self,
        label: &str,
        ranges: &[(usize, SegmentRange)],
        offers_siblings: bool,
    ) -> Result<()> {
        for (index, (share_number, range)) in ranges.iter().enumerate() {
            self.store.wait_for_log_space().await?;
            let modeled = &mut self.shares[*share_number];
            let (run, leaves) = generate_run(&self.entropy, range.start, range.count_segments());
            let changes = compute_changes(range.start, &leaves);
            let nodes = list_siblings(changes.iter().map(|change| change.node));
            let siblings: Vec<_> = nodes.into_iter().map(|node| modeled.get_hash(node)).collect();
            let retains_parent =
                self.retention_interval.is_some_and(|interval| index % interval == 0);
            let retained_list = retains_parent.then(|| retention::build_next_list(&modeled.share));
            let payload = Payload { staging: None, runs: vec![run] };
            commit_changes(
                &modeled.share,
                changes,
                payload,
                offers_siblings.then_some(siblings),
                retained_list,
            )?;
            modeled.set_leaves(range.start, &leaves);
            let position = modeled.share.lock().get_log_position();
            self.store.wait_until_durable(position).await?;
            tokio::time::sleep(EDIT_INTERVAL).await;
        }
        self.store.wait_until_checkpointed().await?;
        self.print_counts(label, ranges);
        Ok(())
    }

    /// One read in three includes the proof, as among the three shares of a client's read.
    fn measure_reads(&mut self, label: &str, ranges: &[(usize, SegmentRange)]) -> Result<()> {
        for (index, &(share_number, range)) in ranges.iter().enumerate() {
            let ModeledShare { share, hashes } = &self.shares[share_number];
            let guard = share.lock();
            let root = guard.get_applied_root().expect("the share was filled");
            let (view, has_proof) = (View::Version(root.version), index % 3 == 0);
            let data = if has_proof {
                guard.read_range(view, range, true)?
            } else {
                guard.read_records(view, range)?
            };
            let actual = compute_segment_hashes(
                &Encoding::default(),
                ShareIndex(0),
                range.start,
                &data.records,
            );
            let expected = &hashes[(SEGMENT_COUNT + range.start) as usize..]
                [..range.count_segments() as usize];
            assert!(actual == expected && data.leaves == expected, "wrong records in {range:?}");
            assert!(
                !has_proof || data.proves_leaves(range, &root.tree_root),
                "invalid proof of {range:?}"
            );
        }
        self.print_counts(label, ranges);
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let mut arguments =
        std::env::args().skip(1).map(|text| text.parse::<usize>().expect("a number"));
    let (share_count, mut options) = (arguments.next().unwrap_or(12), StoreOptions::default());
    options.direct_write_bytes =
        arguments.next().map_or(options.direct_write_bytes, |kib| kib << 10);
    options.capacity_bytes =
        Some((share_count as u64 * SEGMENT_COUNT * 1536 + options.log_bytes) / 4 * 5);
    let cache_ratio = arguments.next().map_or(RECORD_BYTES_PER_CACHE_BYTE, |ratio| ratio as u64);
    let budget_bytes = share_count as u64 * SEGMENT_COUNT * 1536 / cache_ratio;
    options.record_cache_bytes = budget_bytes / 16;
    options.metadata_cache_bytes = budget_bytes - options.record_cache_bytes;
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(CountingDisk {
        inner: FileSystemDisk::open(directory.path())?,
        counts: Arc::default(),
    });
    let (store, mut shares, mut sequential) =
        (Store::open(disk.clone(), options)?, Vec::new(), Vec::new());
    tokio::spawn(store.run());
    for number in 0..share_count {
        let file_id = FileId(PublicKey([number as u8; 32]));
        let share = store.create_share(
            file_id,
            Encoding::default(),
            ShareIndex(0),
            vec![0; 1300].into(),
        )?;
        shares.push(ModeledShare { share, hashes: vec![Hash::HOLE; 2 << FILE_LEVEL] });
        let ranges = SegmentRange::new(0, SEGMENT_COUNT).split_into_chunks(MIB_SEGMENT_COUNT);
        sequential.extend(ranges.map(|range| (number, range)));
    }
    let entropy = Entropy::from_seed([2; 32]);
    let mut benchmark =
        Benchmark { store, disk, entropy, shares, checkpoint_count: 0, retention_interval: None };
    let mix: Vec<u64> =
        STUDIO_SIZES.iter().flat_map(|(size, percent)| vec![*size; *percent]).collect();
    let ageing_count =
        share_count as u64 * SEGMENT_COUNT * mix.len() as u64 / mix.iter().sum::<u64>();
    println!(
        "{:34}  reads KiB read  writes     log  syncs bytes/byte checkpoints",
        "for each operation"
    );
    benchmark.disk.take_counts();
    benchmark.measure_edits("fill, 1 MiB", &sequential, true).await?;
    for (label, sizes, edit_count, offers_siblings) in [
        ("edit, studio sizes (one pass)", &mix[..], ageing_count, true),
        ("edit, studio sizes, no siblings", &mix, EDIT_COUNT, false),
        ("edit, 4 KiB", &[1], EDIT_COUNT, true),
        ("edit, 4 KiB, no siblings", &[1], EDIT_COUNT, false),
    ] {
        benchmark
            .measure_edits(label, &benchmark.draw_ranges(sizes, edit_count), offers_siblings)
            .await?;
    }
    benchmark.measure_reads(
        "read, 4 KiB (fills the caches)",
        &benchmark.draw_ranges(&[1], READ_COUNT),
    )?;
    for (label, sizes) in
        [("read, 4 KiB", &[1][..]), ("read, studio sizes", &mix), ("read, 256 KiB", &[64])]
    {
        benchmark.measure_reads(label, &benchmark.draw_ranges(sizes, READ_COUNT))?;
    }
    benchmark.measure_edits("overwrite, 1 MiB", &sequential, true).await?;
    benchmark.measure_reads("read, 256 KiB", &benchmark.draw_ranges(&[64], READ_COUNT))?;
    let usage = benchmark.store.get_usage();
    println!("{} of {} MiB used", usage.used_bytes >> 20, usage.capacity_bytes >> 20);
    benchmark.measure_retention("4 KiB", &[1]).await?;
    benchmark.measure_retention("studio", &mix).await?;
    Ok(())
}
