//! The workload's operations on retained versions, and the demand that those survive the faults.
//!
//! The checker verifies their bytes and those of restores. Only a named version is sure to stay listed.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use truckee_checker::{Level, Step};
use truckee_client::{Edit, Error, ReadResult, RetainedVersion, Retention, Version};

use super::workload::RecordedFile;
use super::{Event, World};
use crate::Random;

/// The acknowledged names and the attempted deletions of versions, by file index.
#[derive(Default)]
pub(super) struct NamedVersions {
    kept: BTreeSet<(usize, Version)>,
    deleted: BTreeSet<(usize, Version)>,
}

impl World {
    /// Makes `edit` retain its parent at random, if the plan retains versions.
    pub(super) fn add_retention(&self, edit: Edit, random: &mut Random) -> Edit {
        if !self.plan.retains_versions {
            return edit;
        }
        let modes = [Retention::Never, Retention::AfterOtherClient, Retention::Always];
        edit.retain_parent(random.choose_item(&modes))
    }
}

impl RecordedFile<'_> {
    /// Returns `None` for an error that the plan's faults or the other clients explain.
    fn filter_expected_error<T>(&self, result: Result<T, Error>) -> Result<Option<T>> {
        let world = self.get_world();
        world.check_write_availability(Some(self.get_file_id()), &result)?;
        match result {
            Ok(value) => Ok(Some(value)),
            Err(_) if world.get_level() == Level::Integrity => Ok(None),
            Err(
                Error::Unavailable(_)
                | Error::Indeterminate { .. }
                | Error::Contended { .. }
                | Error::DiskFull { .. }
                | Error::Deleted
                | Error::VersionNotRetained { .. },
            ) => Ok(None),
            Err(error) => bail!("unexpected error for a retained version: {error}"),
        }
    }

    /// Lists the versions. The outer error means that a named one is missing.
    async fn list_versions(&self) -> Result<Result<Vec<RetainedVersion>, Error>> {
        let world = self.get_world();
        let kept = world.state.lock().named_versions.kept.clone();
        let result = self.file.list_versions().await;
        if let Ok(versions) = &result
            && world.get_level() != Level::Integrity
        {
            for (index, version) in kept.difference(&world.state.lock().named_versions.deleted) {
                let is_listed = versions.iter().any(|listed| listed.version == *version);
                ensure!(
                    *index != self.index || is_listed,
                    "the named version {version} is not listed"
                );
            }
        }
        Ok(result)
    }

    async fn read_retained_range(
        &self,
        version: Version,
        offset: u64,
        length: u64,
    ) -> Result<Result<ReadResult, Error>> {
        let read = async {
            let reader = self.file.open_version(version).await?;
            let (status, data) = (reader.get_status(), reader.read(offset, length).await?);
            self.get_world().count_event(Event::RetainedVersionRead);
            Ok(ReadResult { version: status.version, size: status.size, data })
        };
        self.record_read(offset, length, Some(version), read).await
    }

    pub(super) async fn run_version_operation(&self, random: &mut Random) -> Result<()> {
        let world = self.get_world();
        if random.generate_bool(20) {
            let kept = self.filter_expected_error(self.file.keep_version("kept").await)?;
            world.state.lock().named_versions.kept.extend(kept.map(|it| (self.index, it)));
            return Ok(());
        }
        let versions = self.filter_expected_error(self.list_versions().await?)?.unwrap_or_default();
        let Some(RetainedVersion { version, .. }) = random.find_item(&versions) else {
            return Ok(());
        };
        let length = world.plan.hot_bytes.min(48 << 10);
        if self.read_retained_range(version, 0, length).await?.is_err() {
            return Ok(());
        }
        match random.generate_index(6) {
            // After a fork, the checker cannot know which contents a version number stands for.
            0..3 if world.get_level() != Level::Integrity
                && !world.plan.may_exceed_rollback_bound =>
            {
                let staged = self.file.stage_restore(version, Edit::new()).await;
                let Some(edit) = self.filter_expected_error(staged)? else { return Ok(()) };
                let steps = vec![Step::Restore { version: version.0 }];
                if self.record_write(steps, None, self.file.commit(edit)).await?.is_ok() {
                    world.count_event(Event::VersionRestored);
                }
            }
            3 => {
                world.state.lock().named_versions.deleted.insert((self.index, version));
                if self.filter_expected_error(self.file.delete_version(version).await)?.is_some() {
                    world.count_event(Event::VersionDeleted);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Reads every listed version. Only its expiry excuses a failure.
    pub(super) async fn check_retained_versions(&self) -> Result<()> {
        let world = self.get_world();
        if !world.plan.retains_versions {
            return Ok(());
        }
        let versions = match self.list_versions().await? {
            Err(Error::Deleted) => return Ok(()),
            result => result.context("listing the versions after the faults")?,
        };
        for RetainedVersion { version, expiry_time, .. } in versions {
            let result = self.read_retained_range(version, 0, 2 * world.plan.hot_bytes).await?;
            let now = crate::WallClock::get_time(&**world.grid.get_wall_clock());
            if expiry_time.is_none_or(|time| time > now) {
                result.with_context(|| format!("reading version {version} after the faults"))?;
            }
        }
        Ok(())
    }
}
