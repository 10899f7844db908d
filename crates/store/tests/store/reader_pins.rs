//! The pins that readers share.

use std::time::Duration;

use tokio::time::sleep;
use truckee_store::{MAX_READER_PIN_COUNT, StoreError};

use crate::fixture::*;

const TTL: Duration = Duration::from_secs(60);
/// Longer than the retention of a replaced version.
const SETTLING_TIME: Duration = Duration::from_secs(10);

#[tokio::test(start_paused = true)]
async fn short_pins_write_nothing() {
    let (disk, _running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 4));
    sleep(SETTLING_TIME).await;
    let operation_count = disk.get_counters().operation_count;
    for reader_id in 0..100 {
        share.lock().add_reader_pin(reader_id, content.get_version(), TTL).unwrap();
        sleep(Duration::from_millis(300)).await;
        share.lock().remove_reader_pin(reader_id);
    }
    sleep(SETTLING_TIME).await;
    assert_eq!(disk.get_counters().operation_count, operation_count);
}

#[tokio::test(start_paused = true)]
async fn version_lasts_until_its_last_reader_leaves_or_times_out() {
    for times_out in [false, true] {
        let (_disk, running, share) = start_store();
        let first = apply_candidate(&share, Content::default().build_write(0, 4));
        let add_pin = |reader_id| share.lock().add_reader_pin(reader_id, first.get_version(), TTL);
        let reader_count = MAX_READER_PIN_COUNT as u128;
        (0..reader_count).try_for_each(add_pin).unwrap();
        assert!(matches!(add_pin(reader_count), Err(StoreError::Busy(_))));
        apply_candidate(&share, first.build_write(1, 2));
        (1..reader_count).for_each(|reader_id| share.lock().remove_reader_pin(reader_id));
        for _ in 0..10 {
            sleep(SETTLING_TIME).await;
            first.verify_version(&share).unwrap();
            add_pin(0).unwrap();
        }
        match times_out {
            true => sleep(TTL).await,
            false => share.lock().remove_reader_pin(0),
        }
        sleep(SETTLING_TIME).await;
        assert!(matches!(first.verify_version(&share), Err(StoreError::VersionUnavailable { .. })));
        assert!(running.store.get_usage().log_written_bytes < 32 << 10);
    }
}

#[tokio::test(start_paused = true)]
async fn version_outlasts_a_crash_and_the_departure_of_a_later_reader() {
    let (disk, running, share) = start_store();
    let first = apply_candidate(&share, Content::default().build_write(0, 4));
    share.lock().add_reader_pin(1, first.get_version(), TTL).unwrap();
    sleep(Duration::from_millis(2100)).await;
    let running = running.cycle_power(&disk).await;
    let share = running.get_share();
    share.lock().add_reader_pin(2, first.get_version(), TTL).unwrap();
    share.lock().remove_reader_pin(2);
    apply_candidate(&share, first.build_write(1, 2));
    sleep(TTL / 2).await;
    first.verify_version(&share).unwrap();
    sleep(TTL).await;
    assert!(matches!(first.verify_version(&share), Err(StoreError::VersionUnavailable { .. })));
}
