//! A killed store of format 2 with a version 2 log, as commit 38dc9cb left it in `format_2.tar.xz`.

use std::time::Duration;

use truckee_format::StagingId;
use truckee_store::StagingBase;

use super::*;

const ARCHIVE: &str = "tests/store/migration/format_2.tar.xz";
const PINNED_FILE_ID: FileId = build_file_id(200);
const STAGING_ID: StagingId = StagingId(5);

fn build_options() -> StoreOptions {
    StoreOptions { log_bytes: 4 << 20, free_extent_count: 2, ..StoreOptions::default() }
}

/// The calls that wrote the archive. Never change them or the archive.
///
/// Returns the pinned versions, and a candidate whose first run is in an open staging.
async fn run_pinning_scenario(running: &RunningStore) -> (Vec<Content>, Candidate) {
    let share = running.create_share(PINNED_FILE_ID);
    let build_write = |content: &Content, start: u64, end: u64| {
        let (range, tag) = (SegmentRange::new(start, end), content.get_version().0);
        content.build_edit(PINNED_FILE_ID, range, start..end, tag)
    };
    let mut versions = vec![apply_candidate(&share, build_write(&Content::default(), 0, 1100))];
    for step in 0..40 {
        if step == 36 {
            run_scenario(running).await;
        } else if step % 12 == 11 {
            running.checkpoint_all().await;
        }
        let (latest, start) = (versions.last().unwrap(), step * 137 % 1000);
        share.lock().pin(step.into(), latest.get_version(), Duration::from_secs(3600)).unwrap();
        versions.push(apply_candidate(&share, build_write(latest, start, start + 45)));
    }
    let staged = build_write(versions.last().unwrap(), 900, 1200);
    share.lock().create_staging(STAGING_ID, StagingBase::Applied).unwrap();
    share.lock().stage_records(STAGING_ID, &staged.payload.runs[0]).unwrap();
    running.sync_share(&share).await;
    (versions, staged)
}

#[tokio::test(start_paused = true)]
async fn killed_store_of_format_2_opens_whole_despite_a_power_loss_at_any_step() {
    let model = RunningStore::open(Arc::new(MemoryDisk::new(1)), build_options()).unwrap();
    let (versions, staged) = run_pinning_scenario(&model).await;
    let (expected, disk) = (describe_store(&model.store), load_archive(ARCHIVE, "data"));
    let snapshot = disk.take_snapshot();
    for step in 0.. {
        disk.restore_snapshot(&snapshot);
        disk.halt_after(step);
        let store = Store::open(Arc::new(disk.clone()), StoreOptions::build_small());
        let is_complete = store.and_then(|store| store.flush_blocking()).is_ok();
        disk.lose_power(PowerLoss::TearUnsynced);
        let running = RunningStore::open_small(&disk);
        assert!(describe_store(&running.store) == expected, "step {step}");
        if is_complete || step == 0 {
            let share = running.store.get_share(PINNED_FILE_ID).unwrap().unwrap();
            versions.iter().for_each(|content| content.verify_version(&share).unwrap());
            for run in &staged.payload.runs[1..] {
                share.lock().stage_records(STAGING_ID, run).unwrap();
            }
            share.seal_staging(STAGING_ID).await.unwrap();
            share.lock().install_staging(staged.get_root(), STAGING_ID).unwrap();
            staged.content.verify_version(&share).unwrap();
        }
        running.kill_process().await;
        if is_complete {
            break;
        }
    }
}
