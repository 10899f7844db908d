//! Runs the target that `TRUCKEE_FUZZ_TARGET` names under libFuzzer.

#![no_main]

use std::sync::LazyLock;

use truckee_fuzz::{Target, find_target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("TRUCKEE_FUZZ_TARGET").unwrap_or_default();
    find_target(&name).expect("TRUCKEE_FUZZ_TARGET must name a target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    TARGET.check_input(input, None).unwrap();
});
