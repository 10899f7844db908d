//! One client's open loop of verified edits and reads on its own file.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use truckee_client::File;
use truckee_format::FileId;
use truckee_testkit::Random;

const SEGMENT_BYTES: usize = 4096;
const EDIT_PERCENT: u64 = 20;

/// One finished operation.
pub struct Sample {
    pub file_id: FileId,
    pub is_edit: bool,
    pub start_time: Instant,
    pub latency: Duration,
}

/// Runs forever, and panics on any error or wrong byte. A latency excludes the wait for the
/// client's previous operation, so that it shows one stall once.
pub async fn run_client(
    file: File,
    mut contents: Vec<u8>,
    interval: Duration,
    mut random: Random,
    samples: Arc<Mutex<Vec<Sample>>>,
) {
    let (file_id, mut due_time) = (file.get_capability().get_file_id(), Instant::now());
    loop {
        due_time += random.generate_delay(2 * interval.as_millis() as u64);
        sleep_until(due_time).await;
        let offset = random.generate_index(contents.len() / SEGMENT_BYTES) * SEGMENT_BYTES;
        let expected = &mut contents[offset..offset + SEGMENT_BYTES];
        let (is_edit, start_time) = (random.generate_bool(EDIT_PERCENT), Instant::now());
        if is_edit {
            expected.copy_from_slice(&random.generate_bytes(SEGMENT_BYTES));
            file.write(offset as u64, expected.to_vec()).await.expect("the edit failed");
        } else {
            let read = file.read(offset as u64, SEGMENT_BYTES as u64).await;
            assert!(read.expect("the read failed").data == *expected, "the read is wrong");
        }
        samples.lock().push(Sample { file_id, is_edit, start_time, latency: start_time.elapsed() });
    }
}
