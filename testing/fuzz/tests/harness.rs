//! The driver finds planted defects, and a seed replays them.

use std::hint::black_box;

use truckee_fuzz::{Failure, Inputs, Target, Verdict};
use truckee_testkit::run_simulation;

/// Returns the first failure of `run` on mutations of a length prefix and its four bytes.
fn find_failure(run: fn(&[u8]) -> Verdict) -> Failure {
    let inputs = Inputs::Corpus(|| vec![b"\x04\0\0data".into()]);
    let target = Target { name: "planted", inputs, run, max_heap_bytes: 1 << 20 };
    let corpus = target.build_corpus();
    assert!(target.check_input(&corpus[0], None).is_ok());
    let run_seed = |seed| target.check_input(&target.generate_input(&corpus, seed), None).err();
    let seed = (0..200).find(|seed| run_seed(*seed).is_some()).expect("no seed finds the defect");
    run_seed(seed).expect("the seed does not replay the failure")
}

fn read_length(bytes: &[u8]) -> usize {
    bytes.iter().take(3).rfold(0, |length, byte| length << 8 | usize::from(*byte))
}

#[test]
fn unchecked_length_is_a_panic() {
    let failure = find_failure(|bytes| bytes[..read_length(bytes)].is_ascii().into());
    assert!(matches!(failure, Failure::Panic(message) if message.contains("out of range")));
}

#[test]
fn panic_in_a_detached_task_is_reported() {
    let failure = find_failure(|bytes| {
        let bytes = bytes.to_vec();
        run_simulation(async {
            drop(tokio::spawn(async move { bytes[..read_length(&bytes)].is_ascii() }).await);
            Verdict::Accepted
        })
    });
    assert!(matches!(failure, Failure::Panic(message) if message.contains("out of range")));
}

#[test]
fn allocation_from_a_length_prefix_is_over_the_bound() {
    let failure = find_failure(|bytes| black_box(vec![0_u8; read_length(bytes)]).is_empty().into());
    assert!(matches!(failure, Failure::Allocation(byte_count) if byte_count > 1 << 20));
}
