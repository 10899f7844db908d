use std::collections::BTreeMap;

use rand::SeedableRng;

use super::*;

const FILE_SIZE: u64 = 60 << 20;
const SAMPLE_COUNT: u64 = 200_000;

fn build_studio_workload() -> Workload {
    Workload {
        read_share: 0.8,
        read_sizes: SizeMix::STUDIO.parse().unwrap(),
        write_sizes: SizeMix::STUDIO.parse().unwrap(),
        offset_skew: 1.1,
        rate: Some(1000.0),
        file_skew: 1.0,
        depth: 1,
        shared_file_count: 1,
        writer_count: 2,
        reader_count: 3,
    }
}

fn draw_operations(workload: &Workload) -> Vec<(OperationKind, Range<u64>)> {
    let role = Role { read_share: workload.read_share, rate: None };
    let mut generator = Generator::new(workload, role, FILE_SIZE, 5);
    generator.rng = SmallRng::seed_from_u64(1);
    (0..SAMPLE_COUNT).map(|_| generator.draw_operation()).collect()
}

fn count_offsets(operations: &[(OperationKind, Range<u64>)]) -> BTreeMap<u64, u64> {
    let mut counts = BTreeMap::new();
    operations.iter().for_each(|(_, range)| *counts.entry(range.start).or_default() += 1);
    counts
}

#[test]
fn studio_mix_has_its_read_share_mean_size_and_skew() {
    let operations = draw_operations(&build_studio_workload());
    assert!(operations.iter().all(|(_, range)| range.start % 4096 == 0 && range.end <= FILE_SIZE));
    let read_count = operations.iter().filter(|(kind, _)| *kind == OperationKind::Read).count();
    assert!((159_000..161_000).contains(&read_count), "{read_count}");
    let byte_count: u64 = operations.iter().map(|(_, range)| range.end - range.start).sum();
    assert!((38_900..39_900).contains(&(byte_count / SAMPLE_COUNT)), "{byte_count}");
    // The first of 15,360 ranks has 14.8% of the weight.
    let hottest_count = count_offsets(&operations).into_values().max().unwrap();
    assert!((28_500..30_500).contains(&hottest_count), "{hottest_count}");
}

#[test]
fn uniform_offsets_reach_every_slot() {
    let sizes: SizeMix = "4KiB".parse().unwrap();
    let workload = Workload {
        offset_skew: 0.0,
        read_sizes: sizes.clone(),
        write_sizes: sizes,
        ..build_studio_workload()
    };
    assert_eq!(count_offsets(&draw_operations(&workload)).len() as u64, FILE_SIZE / 4096);
}

#[test]
fn small_writes_do_not_misalign_reads() {
    let workload = Workload { write_sizes: "512".parse().unwrap(), ..build_studio_workload() };
    let unaligned =
        draw_operations(&workload).into_iter().filter(|(_, range)| range.start % 4096 > 0);
    let kinds: Vec<_> = unaligned.map(|(kind, _)| kind).collect();
    assert!(!kinds.is_empty() && !kinds.contains(&OperationKind::Read));
}

#[test]
fn roles_add_up_to_the_rate_and_read_share() {
    let roles = build_studio_workload().assign_roles(3);
    assert_eq!(roles.iter().map(Vec::len).collect::<Vec<_>>(), [5, 1, 1]);
    for (roles, weight) in roles.iter().zip([6.0, 3.0, 2.0]) {
        let rate: f64 = roles.iter().map(|role| role.rate.unwrap()).sum();
        let read_rate: f64 = roles.iter().map(|role| role.rate.unwrap() * role.read_share).sum();
        assert!((rate - 1000.0 * weight / 11.0).abs() < 1e-6);
        assert!((read_rate - 0.8 * rate).abs() < 1e-6);
    }
}

#[test]
fn refuses_malformed_size_mixes() {
    for text in ["", "0", "100", "4kB", "64m", "4k/0", "4k/x", "4k:", "-4k"] {
        assert!(text.parse::<SizeMix>().is_err(), "{text}");
    }
}
