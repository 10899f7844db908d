//! Compares a file with a byte vector under random edits.

use futures::TryStreamExt;
use futures::future::join_all;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use truckee_client::{Edit, Encoding, File, StreamPosition};
use truckee_testkit::{GridOptions, Random, SimulatedGrid, run_simulation};

use crate::support::{MIB, assert_contents, assert_shares_sound, reopen_file, start_grid};

/// A position or length: whole segments, plus bytes that may be negative.
#[derive(Clone, Copy, Debug)]
struct Extent(u64, i64);

impl Extent {
    fn count_bytes(self, encoding: &Encoding) -> usize {
        (self.0 * encoding.segment_bytes() as u64).saturating_add_signed(self.1) as usize
    }
}

#[derive(Clone, Debug)]
enum Step {
    Write(Extent, Extent),
    Append(Extent),
    Zero(Extent, Extent),
    SetSize(Extent),
}

#[derive(Clone, Debug)]
enum Operation {
    /// Edits that are issued together, so that the client merges them.
    Commit(Vec<Vec<Step>>),
    Read(Extent, Extent),
    Reopen,
    RestartServers,
    Sleep(u64),
}

fn generate_extent(max_segments: u64) -> impl Strategy<Value = Extent> {
    let segments = prop_oneof![Just(0), 0..=max_segments.min(3), 0..=max_segments];
    (segments, prop_oneof![3 => Just(0), 1 => -2..=2_i64, 1 => -4096..=4096_i64])
        .prop_map(|(segments, bytes)| Extent(segments, bytes))
}

fn generate_operation(max_segments: u64) -> impl Strategy<Value = Operation> {
    let extent = move || generate_extent(max_segments);
    let step = prop_oneof![
        4 => (extent(), generate_extent(4)).prop_map(|(at, length)| Step::Write(at, length)),
        1 => (extent(), extent()).prop_map(|(at, length)| Step::Write(at, length)),
        2 => generate_extent(2).prop_map(Step::Append),
        2 => (extent(), extent()).prop_map(|(at, length)| Step::Zero(at, length)),
        2 => extent().prop_map(Step::SetSize),
    ];
    let edits = prop::collection::vec(prop::collection::vec(step, 0..3), 1..4);
    prop_oneof![
        10 => edits.prop_map(Operation::Commit),
        5 => (extent(), extent()).prop_map(|(at, length)| Operation::Read(at, length)),
        1 => Just(Operation::Reopen),
        1 => Just(Operation::RestartServers),
        2 => (0..8_u64).prop_map(Operation::Sleep),
    ]
}

fn write_to_model(model: &mut Vec<u8>, offset: usize, data: &[u8]) {
    if !data.is_empty() {
        model.resize(model.len().max(offset + data.len()), 0);
        model[offset..][..data.len()].copy_from_slice(data);
    }
}

fn clip_to_model(model: &[u8], offset: usize, length: usize) -> std::ops::Range<usize> {
    offset.min(model.len())..(offset + length).min(model.len())
}

fn build_edit(
    steps: &[Step],
    encoding: &Encoding,
    model: &mut Vec<u8>,
    random: &mut Random,
) -> Edit {
    steps.iter().fold(Edit::new(), |edit, step| match *step {
        Step::Write(offset, length) => {
            let data = random.generate_bytes(length.count_bytes(encoding));
            write_to_model(model, offset.count_bytes(encoding), &data);
            edit.write(offset.count_bytes(encoding) as u64, data)
        }
        Step::Append(length) => {
            let data = random.generate_bytes(length.count_bytes(encoding));
            model.extend(&data);
            edit.append(data)
        }
        Step::Zero(offset, length) => {
            let (offset, length) = (offset.count_bytes(encoding), length.count_bytes(encoding));
            let range = clip_to_model(model, offset, length);
            model[range].fill(0);
            edit.zero(offset as u64, length as u64)
        }
        Step::SetSize(size) => {
            model.resize(size.count_bytes(encoding), 0);
            edit.set_size(model.len() as u64)
        }
    })
}

async fn assert_pinned_contents(file: &File, model: &[u8]) {
    let reader = file.pin_latest().await.unwrap();
    let chunks: Vec<_> = reader.stream_range(0, u64::MAX).try_collect().await.unwrap();
    assert!(chunks.concat() == model, "the streamed bytes differ from the model");
    let mut outside_data = model.to_vec();
    for range in reader.list_data_ranges(0, u64::MAX, usize::MAX).await.unwrap() {
        outside_data[range.start as usize..range.end as usize].fill(0);
    }
    assert!(outside_data.iter().all(|byte| *byte == 0), "a reported hole has data");
}

async fn compare_with_model(encoding: Encoding, seed: u64, operations: Vec<Operation>) {
    let (rack_count, server_count) = (encoding.total_shares(), encoding.total_shares());
    let grid =
        SimulatedGrid::start(GridOptions { seed, rack_count, server_count, ..Default::default() });
    let mut file = grid.create_client().create_file(encoding, 0).await.unwrap();
    let (mut model, mut random) = (Vec::new(), grid.fork_generator());
    let mut version = file.get_status().await.unwrap().version;
    for operation in operations {
        match operation {
            Operation::Commit(step_lists) => {
                let (edits, expected_sizes): (Vec<_>, Vec<_>) = step_lists
                    .iter()
                    .map(|steps| {
                        (build_edit(steps, &encoding, &mut model, &mut random), model.len())
                    })
                    .unzip();
                let results = join_all(edits.into_iter().map(|edit| file.commit(edit))).await;
                let receipts: Vec<_> = results.into_iter().map(Result::unwrap).collect();
                assert!(receipts.iter().map(|receipt| receipt.size as usize).eq(expected_sizes));
                assert!(receipts[0].version > version);
                assert!(receipts.is_sorted_by_key(|receipt| receipt.version));
                version = receipts[receipts.len() - 1].version;
            }
            Operation::Read(offset, length) => {
                let (offset, length) =
                    (offset.count_bytes(&encoding), length.count_bytes(&encoding));
                let result = file.read(offset as u64, length as u64).await.unwrap();
                assert_eq!((result.version, result.size), (version, model.len() as u64));
                assert!(result.data == model[clip_to_model(&model, offset, length)]);
            }
            Operation::Reopen => file = reopen_file(&grid, &file).await,
            Operation::RestartServers => {
                grid.list_servers().into_iter().for_each(|server| grid.start_server(server));
            }
            Operation::Sleep(seconds) => {
                tokio::time::sleep(std::time::Duration::from_secs(seconds)).await;
            }
        }
    }
    assert_contents(&file, &model).await;
    assert_pinned_contents(&reopen_file(&grid, &file).await, &model).await;
    assert_shares_sound(&file).await;
    assert_eq!(grid.take_exit_errors(), []);
}

macro_rules! define_model_test {
    ($name:ident, $encoding:expr, max_segments: $max_segments:expr, cases: $cases:expr) => {
        proptest! {
            #![proptest_config(ProptestConfig {
                cases: $cases,
                max_shrink_iters: 300,
                failure_persistence: None,
                rng_seed: RngSeed::Fixed(1),
                ..ProptestConfig::default()
            })]
            #[test]
            fn $name(
                seed: u64,
                operations in prop::collection::vec(generate_operation($max_segments), 0..24),
            ) {
                run_simulation(compare_with_model($encoding.unwrap(), seed, operations));
            }
        }
    };
}

define_model_test!(matches_3_of_10, Encoding::new(3, 10, 2, 4096), max_segments: 12, cases: 128);
define_model_test!(matches_across_tiles, Encoding::new(3, 10, 2, 4096), max_segments: 300, cases: 32);
define_model_test!(matches_1_of_4, Encoding::new(1, 4, 0, 4096), max_segments: 70, cases: 64);
define_model_test!(matches_2_of_7, Encoding::new(2, 7, 1, 16384), max_segments: 20, cases: 48);
define_model_test!(matches_16_of_32, Encoding::new(16, 32, 4, 65536), max_segments: 6, cases: 16);
define_model_test!(matches_large_segments, Encoding::new(3, 6, 0, MIB), max_segments: 3, cases: 6);

#[test]
fn streamed_writes_match_the_model() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let file = grid.create_client().allocate_file(Encoding::default()).await.unwrap();
        let (mut model, mut random) = (Vec::new(), grid.fork_generator());
        for (position, length) in [
            (StreamPosition::Replace, 6 * MIB + 1),
            (StreamPosition::Offset(4095), 4 * MIB),
            (StreamPosition::Offset(9 * MIB), 5 * MIB),
            (StreamPosition::Offset(20 * MIB), 0),
            (StreamPosition::Offset(MIB + 7), 4 * MIB - 1),
            (StreamPosition::Replace, 4 * MIB + 4096),
            (StreamPosition::Replace, 0),
        ] {
            let data = random.generate_bytes(length as usize);
            match position {
                StreamPosition::Replace => model.clone_from(&data),
                StreamPosition::Offset(offset) => {
                    write_to_model(&mut model, offset as usize, &data)
                }
            }
            let receipt = file.write_stream(position, &data[..], Edit::new()).await.unwrap();
            assert_eq!(receipt.size, model.len() as u64);
            assert_contents(&file, &model).await;
            assert_shares_sound(&file).await;
        }
    });
}
