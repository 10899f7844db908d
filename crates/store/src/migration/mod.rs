//! The migration of a store from storage format 1, which release 0.1.0 wrote.
//!
//! The crash order is:
//! 1. The free space is checked, the old files are synced, and `log` is renamed. From then on
//!    0.1.0 refuses the directory.
//! 2. The shares are imported in ascending order of file id. So after a crash, only the last share
//!    of the new store can be incomplete.
//! 3. Old records are punched out once their copies are durable. A share's old files are removed
//!    once a later share is durable.
//! 4. The old log is removed, which ends the migration.

mod estimate;
mod import;
mod old_files;
mod old_layers;
mod old_log;
mod old_share;
mod old_tree;

use std::sync::Arc;

use estimate::Estimate;
use import::Importer;
use old_files::{SHARES_DIRECTORY, build_shard_path, list_shard_files, list_shards, open_existing};
use old_log::OldLog;
use old_share::OldShare;

use crate::{Disk, Result, Store, StoreError, StoreOptions};

const LOG_PATH: &str = "log";
/// The log of format 1 during a migration, in which the directory may have no other log.
pub const OLD_LOG_PATH: &str = "log.format-1";

/// Opens the store on `disk`, after starting or resuming its migration if it needs one. Blocks.
pub(crate) fn open_store(disk: Arc<dyn Disk>, options: StoreOptions) -> Result<Store> {
    if let Some((old_log, estimate)) = take_old_log(&*disk, &options)? {
        import_shares(&disk, &options, old_log, estimate).inspect_err(|error| {
            tracing::error!(%error, "the migration to storage format 2 stopped; a restart resumes it")
        })?;
        disk.remove_file(OLD_LOG_PATH)?;
    }
    // This syncs the removal of the old log before the last old files go.
    let store = Store::open_current(disk.clone(), options, 0)?;
    if disk.list_directory("")?.iter().any(|entry| entry.name == SHARES_DIRECTORY) {
        remove_old_files(&*disk, &store)?;
    }
    Ok(store)
}

/// Returns the log of a format 1 store, after making the store's state and the log's new name durable.
fn take_old_log(disk: &dyn Disk, options: &StoreOptions) -> Result<Option<(OldLog, Estimate)>> {
    let (old_log, estimate) = if let Some(file) = open_existing(disk, OLD_LOG_PATH)? {
        (OldLog::read_from(file)?, Estimate::compute(disk)?)
    } else if let Some(file) = open_existing(disk, LOG_PATH)?
        && OldLog::has_format_1(&*file)
    {
        let old_log = OldLog::read_from(file)?;
        disk.create_directory(SHARES_DIRECTORY)?;
        let estimate = Estimate::compute(disk)?;
        check_free_space(disk, options, &old_log, &estimate)?;
        // A killed process may have left names that are visible but not durable.
        disk.sync_directory(SHARES_DIRECTORY)?;
        for shard in list_shards(disk)? {
            disk.sync_directory(&build_shard_path(shard))?;
        }
        disk.rename_file(LOG_PATH, OLD_LOG_PATH)?;
        (old_log, estimate)
    } else {
        return Ok(None);
    };
    disk.sync_directory("")?;
    old_log.punch_unused_bytes()?;
    Ok(Some((old_log, estimate)))
}

fn check_free_space(
    disk: &dyn Disk,
    options: &StoreOptions,
    old_log: &OldLog,
    estimate: &Estimate,
) -> Result<()> {
    // The used part of the old log stays until the end, beside the copies of its records.
    let peak_bytes = options.log_bytes
        + 2 * old_log.get_used_bytes()
        + estimate.growth_bytes
        + estimate.unit_bytes;
    let required_bytes = peak_bytes.saturating_sub(old_log.get_allocated_bytes()?);
    let free_bytes = disk.get_space()?.free_bytes;
    if free_bytes < required_bytes {
        return Err(StoreError::MigrationNeedsSpace { required_bytes, free_bytes });
    }
    Ok(())
}

fn import_shares(
    disk: &Arc<dyn Disk>,
    options: &StoreOptions,
    mut old_log: OldLog,
    estimate: Estimate,
) -> Result<()> {
    // What the old store holds must not be refused by a limit on new data.
    let options = StoreOptions {
        capacity_bytes: None,
        headroom_bytes: 0,
        staging_count: usize::MAX,
        ..options.clone()
    };
    let store = Store::open_current(disk.clone(), options, old_log.next_position)?;
    let (mut importer, shards) =
        (Importer::new(&**disk, &store, estimate.record_bytes), list_shards(&**disk)?);
    importer.log_progress();
    for shard in 0..=u8::MAX {
        let mut shares = Default::default();
        if shards.contains(&shard) {
            shares = list_shard_files(&**disk, shard)?;
        }
        for file_id in old_log.items.keys().take_while(|file_id| file_id.0.0[0] == shard) {
            shares.entry(*file_id).or_default();
        }
        for (file_id, paths) in shares {
            let items = old_log.items.remove(&file_id).unwrap_or_default();
            if store.list_shares(Some(file_id), 1)?.is_empty() {
                let share = OldShare::load(&**disk, file_id, &paths, items, old_log.lost_before)?;
                importer.import_share(file_id, share)?;
            }
            importer.schedule_removal(file_id, paths)?;
        }
    }
    store.flush_blocking()?;
    tracing::info!(share_count = store.get_usage().share_count, "migrated the store");
    Ok(())
}

/// Removes all format 1 files but those of shares whose state is still lost.
fn remove_old_files(disk: &dyn Disk, store: &Store) -> Result<()> {
    for shard in list_shards(disk)? {
        for (file_id, paths) in list_shard_files(disk, shard)? {
            if import::is_share_lost(store, file_id)? {
                tracing::warn!(%file_id, "keeping the format 1 files of a share with lost state");
            } else {
                paths.iter().try_for_each(|path| disk.remove_file(path))?;
            }
        }
        remove_if_empty(disk, &build_shard_path(shard))?;
    }
    remove_if_empty(disk, SHARES_DIRECTORY)
}

fn remove_if_empty(disk: &dyn Disk, directory: &str) -> Result<()> {
    if disk.list_directory(directory)?.is_empty() {
        disk.sync_directory(directory)?;
        disk.remove_file(directory)?;
    }
    Ok(())
}
