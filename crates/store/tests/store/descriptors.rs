//! A process that runs out of file descriptors.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::StagingId;
use truckee_store::{MemoryDisk, StoreOptions};

use crate::fixture::*;

/// An open store needs a descriptor only to start another data file.
#[tokio::test(start_paused = true)]
async fn writes_stay_durable_and_checkpoints_resume_after_a_shortage_at_each_open() {
    for (is_staged, direct_write_bytes) in [(false, usize::MAX), (false, 1), (true, 1)] {
        for open_count in 0.. {
            let disk = MemoryDisk::new(1);
            let options = StoreOptions {
                data_file_bytes: 256 << 10,
                direct_write_bytes,
                ..StoreOptions::build_small()
            };
            let running = RunningStore::open(Arc::new(disk.clone()), options).unwrap();
            let share = running.create_share(FILE_ID);
            let content = apply_candidate(&share, Content::default().build_write(0, 128));
            running.checkpoint_all().await;
            disk.exhaust_descriptors_after(open_count);
            let mut candidate = content.build_write(128, 256);
            if is_staged {
                stage_candidate(&share, &mut candidate, StagingId(1)).await.unwrap();
            }
            let content = apply_candidate(&share, candidate);
            running.sync_share(&share).await;
            tokio::time::sleep(Duration::from_secs(100)).await;
            assert!(!running.task.is_finished(), "the store stopped at open {open_count}");
            let error = running.store.get_checkpoint_error();
            let copy = MemoryDisk::new(2);
            copy.restore_snapshot(&disk.take_snapshot());
            content.verify_version(&RunningStore::open_small(&copy).get_share()).unwrap();

            disk.cancel_faults();
            tokio::time::sleep(Duration::from_secs(3)).await;
            assert!(running.store.get_checkpoint_error().is_none(), "open {open_count}");
            let usage = running.store.get_usage();
            assert_eq!((usage.overlay_bytes, usage.record_bytes), (0, 256 * SLOT_BYTES));
            content.verify_version(&running.cycle_power(&disk).await.get_share()).unwrap();
            match error {
                Some(error) => assert!(error.to_string().contains("Too many open"), "{error}"),
                None if open_count > 2 => break,
                None => panic!("a checkpoint succeeded with {open_count} opens"),
            }
        }
    }
}
