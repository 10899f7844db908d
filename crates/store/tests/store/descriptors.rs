//! A process that runs out of file descriptors.

use std::time::Duration;

use truckee_format::StagingId;
use truckee_store::StoreError;

use crate::fixture::*;

/// Allows more retries, at one a second, than a share has layers.
const SHORTAGE_TIME: Duration = Duration::from_secs(100);

#[tokio::test(start_paused = true)]
async fn checkpoint_resumes_after_a_shortage_at_each_open() {
    for has_previous_checkpoint in [false, true] {
        for open_count in 0.. {
            let (disk, running, share) = start_store();
            let content = apply_candidate(&share, Content::default().build_write(0, 4));
            if has_previous_checkpoint {
                running.checkpoint_all().await;
            }
            let content = apply_candidate(&share, content.build_write(2, 70));
            disk.exhaust_descriptors_after(open_count);
            tokio::time::sleep(SHORTAGE_TIME).await;
            assert!(!running.task.is_finished(), "the store stopped at open {open_count}");
            let error = running.store.get_checkpoint_error();

            disk.cancel_faults();
            tokio::time::sleep(Duration::from_secs(3)).await;
            assert!(running.store.get_checkpoint_error().is_none(), "open {open_count}");
            assert_eq!(running.store.get_usage().overlay_bytes, 0);
            assert_eq!(list_layer_paths(&disk).len(), 1);
            content.verify_version(&running.cycle_power(&disk).await.get_share()).unwrap();
            match error {
                Some(error) => assert!(error.to_string().contains("Too many open"), "{error}"),
                None if open_count > 2 => break,
                None => panic!("a checkpoint succeeded with {open_count} opens"),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn staging_can_be_repeated_after_a_shortage_at_each_open() {
    for open_count in 0.. {
        let (disk, running, share) = start_store();
        let mut candidate = Content::default().build_write(0, 4);
        disk.exhaust_descriptors_after(open_count);
        match stage_candidate(&share, &mut candidate.clone(), StagingId(1)).await {
            Ok(()) if open_count > 2 => break,
            result => assert!(matches!(result, Err(StoreError::Io(_))), "{result:?}"),
        }
        disk.cancel_faults();
        stage_candidate(&share, &mut candidate, StagingId(1)).await.unwrap();
        let content = apply_candidate(&share, candidate);
        running.sync_share(&share).await;
        content.verify_version(&running.cycle_power(&disk).await.get_share()).unwrap();
    }
}
