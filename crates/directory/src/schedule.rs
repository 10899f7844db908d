//! The schedule of the directories below a root that have trash or unfinished
//! creations, so that finding the work costs one lookup and no walk.
//!
//! A directory is scheduled before the change that needs it, so a crash leaves nothing unscheduled.
//! The records are in the root's schedule file. The root itself has those of earlier releases, and those
//! that the file could not take.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt};
use tokio::time::timeout;
use truckee_client::Capability;
use truckee_format::encode_to_vec;

use crate::creation::CREATION_LIFETIME_MS;
use crate::entry::KeySpace;
use crate::page::Record;
use crate::tree::Tree;
use crate::{Directory, Error, PurgeReport, Result, TrashId};

/// How long after the start of a tree's removal or restoration a collector checks its state.
const CLOSURE_DELAY_MS: u64 = 30_000;
/// Follows the key of a record that also passes its directory's state down.
const CLOSURE_TAG: u8 = 1;
/// The directories that are visited at once, so that one slow purge does not block the others.
const MAX_CONCURRENT_DIRECTORIES: usize = 8;
const SCHEDULE_PAGE_RECORD_COUNT: usize = 256;
/// How long the root has to show that only its schedule file is unavailable.
const ROOT_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

fn build_schedule_key(due_ms: u64, suffix: &[u8]) -> Vec<u8> {
    KeySpace::PurgeSchedule.build_key(&[&due_ms.to_be_bytes(), suffix].concat())
}

/// Returns the due time of a key from [`Directory::build_closure_key`].
fn parse_closure_key(key: &[u8]) -> Option<u64> {
    match key[1..].split_first_chunk()? {
        (due_ms, [_, _, _, _, _, _, _, _, CLOSURE_TAG]) => Some(u64::from_be_bytes(*due_ms)),
        _ => None,
    }
}

impl Directory {
    /// Visits the directories that are due by `now_ms`.
    pub(crate) async fn run_purge_schedule(
        &self,
        now_ms: u64,
        report: &mut PurgeReport,
    ) -> Result<()> {
        let (result, schedule) = tokio::join!(biased; Box::pin(self.visit_due_directories(self, now_ms, report)), Box::pin(self.find_schedule_file()));
        result?;
        let visit_schedule = async {
            let Some(schedule) = schedule? else { return Ok(()) };
            Box::pin(self.visit_due_directories(&schedule, now_ms, report)).await
        };
        visit_schedule.await.or_else(|error| if error.is_deleted() { Ok(()) } else { Err(error) })
    }

    /// Returns the directories in this root's schedule. With the root, they have all the trash that was
    /// removed through it.
    pub async fn list_scheduled_directories(&self) -> Result<Vec<Capability>> {
        let (sealer, mut capabilities) = (self.get_sealer()?, BTreeMap::new());
        for schedule in Box::pin(self.find_schedule_file()).await?.iter().chain([self]) {
            let mut after = KeySpace::PurgeSchedule.build_key(&[]);
            loop {
                let scan = |tree: &Tree| tree.scan_values(&after, SCHEDULE_PAGE_RECORD_COUNT);
                let records = schedule.read_tree(scan).await?;
                let Some(last) = records.last() else { break };
                after = last.key.to_vec();
                for record in records {
                    let capability = sealer.unseal_capability(&record.value)?;
                    capabilities.insert(capability.get_file_id(), capability);
                }
            }
        }
        Ok(capabilities.into_values().collect())
    }

    /// `schedule` is this root or its schedule file.
    async fn visit_due_directories(
        &self,
        schedule: &Self,
        now_ms: u64,
        report: &mut PurgeReport,
    ) -> Result<()> {
        let end_key = build_schedule_key(now_ms + 1, &[]);
        let (mut after, mut limit) = (KeySpace::PurgeSchedule.build_key(&[]), 1);
        loop {
            let mut records = schedule.read_tree(|tree| tree.scan_values(&after, limit)).await?;
            records.retain(|record| record.key < end_key);
            let Some(last) = records.last() else { return Ok(()) };
            // A short first scan keeps a purge without work cheap.
            if std::mem::replace(&mut limit, SCHEDULE_PAGE_RECORD_COUNT) == 1 {
                continue;
            }
            after = last.key.to_vec();
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for record in records {
                let capability = self.get_sealer()?.unseal_capability(&record.value).ok();
                groups.entry(capability.map(|key| key.get_file_id())).or_default().push(record);
            }
            let visits = stream::iter(groups.into_values()).map(|records| async move {
                let mut report = PurgeReport::default();
                for record in records {
                    let result =
                        self.run_scheduled_purge(schedule, record, now_ms, &mut report).await;
                    report.record_result(result.map(|()| 0));
                }
                report
            });
            let reports: Vec<_> =
                visits.buffer_unordered(MAX_CONCURRENT_DIRECTORIES).collect().await;
            reports.into_iter().for_each(|other| report.add_report(other));
        }
    }

    async fn run_scheduled_purge(
        &self,
        schedule: &Self,
        record: Record,
        now_ms: u64,
        report: &mut PurgeReport,
    ) -> Result<()> {
        let capability = self.get_sealer()?.unseal_capability(&record.value)?;
        let directory = self.directories.open_below_root(&capability, Some(&self.shared)).await?;
        let visit_directory = async {
            if let Some(due_ms) = parse_closure_key(&record.key) {
                let remaining = Box::pin(directory.resume_propagation()).await?;
                let additions =
                    remaining.iter().map(|it| it.add_to_schedule(it.build_closure_key(due_ms)));
                try_join_all(additions).await?;
            }
            let purged_count = report.purged_count;
            let next_ms = directory.free_expired_files(now_ms, report).await?;
            let is_for_trash = record
                .key
                .get(1 + size_of::<u64>()..)
                .is_some_and(|suffix| !suffix.starts_with(&directory.get_id_prefix()));
            if next_ms.is_some() || !is_for_trash {
                return Ok(next_ms);
            }
            // A dead remover's change can apply until the directory's next version, and needs this record.
            if report.purged_count == purged_count {
                directory
                    .get_file()
                    .fence_writes()
                    .await
                    .map_err(|error| Error::from(error).into_definite())?;
            }
            Box::pin(directory.free_expired_files(now_ms, report)).await
        };
        let next_ms = match visit_directory.await {
            Err(error) if error.is_deleted() => None,
            result => result?,
        };
        let next_key = next_ms.map(|due_ms| directory.build_shared_key(due_ms));
        let reschedule = move |tree: &mut Tree| {
            if let Some(key) = &next_key {
                tree.put_value(key, record.value.to_vec())?;
            }
            tree.remove_value(&record.key)
        };
        schedule.shared.store.change_tree(reschedule).await
    }

    /// Builds the key that every client uses for this directory and the future time `due_ms`.
    fn build_shared_key(&self, due_ms: u64) -> Vec<u8> {
        build_schedule_key(due_ms, &self.get_id_prefix())
    }

    fn build_closure_key(&self, due_ms: u64) -> Vec<u8> {
        [self.build_shared_key(due_ms), vec![CLOSURE_TAG]].concat()
    }

    fn get_id_prefix(&self) -> [u8; 8] {
        *encode_to_vec(&self.get_file_id()).first_chunk().expect("a file id has 32 bytes")
    }

    /// Makes the root's schedule cover the trash entry `id` of this directory.
    ///
    /// A purge that is still in the future, and not after its expiry, covers it, since that purge schedules the
    /// next one.
    pub(crate) async fn schedule_purge(&self, id: TrashId) -> Result<()> {
        let scheduled_ms = &self.shared.scheduled_purge_ms;
        let covered_times_ms = self.fetch_time_ms().await? + 1..=id.get_expiry_ms();
        if !covered_times_ms.contains(&scheduled_ms.load(Ordering::Relaxed)) {
            // The random part keeps a purge from removing a record that was added while it ran.
            let suffix: [u8; 8] = self.get_entropy().generate_bytes();
            self.add_to_schedule(build_schedule_key(id.get_expiry_ms(), &suffix)).await?;
            scheduled_ms.store(id.get_expiry_ms(), Ordering::Relaxed);
        }
        Ok(())
    }

    /// Makes the root's schedule cover a creation that begins now. The due time is rounded up, so all
    /// creations in this directory within one period share a record. Periods start at a different
    /// time for each directory, which spreads the collectors' changes to the schedule.
    pub(crate) async fn schedule_reclamation(&self) -> Result<()> {
        let phase_ms = u64::from_le_bytes(self.get_id_prefix()) % CREATION_LIFETIME_MS;
        let latest_ms = self.fetch_time_ms().await? + 2 * CREATION_LIFETIME_MS;
        let due_ms = latest_ms - (latest_ms - phase_ms) % CREATION_LIFETIME_MS;
        let scheduled_ms = &self.shared.scheduled_reclamation_ms;
        if scheduled_ms.load(Ordering::Relaxed) != due_ms {
            self.add_to_schedule(self.build_shared_key(due_ms)).await?;
            scheduled_ms.store(due_ms, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Makes a collector give the directories below this one the state that it has by then.
    pub(crate) async fn schedule_closure(&self) -> Result<()> {
        let due_ms = self.fetch_server_time_ms().await? + CLOSURE_DELAY_MS;
        self.add_to_schedule(self.build_closure_key(due_ms)).await
    }

    async fn add_to_schedule(&self, key: Vec<u8>) -> Result<()> {
        if self.is_root() {
            return Ok(());
        }
        let write_key = self.get_capability().get_write_key().expect("the caller checked it");
        let root = self.get_root();
        let value = root.get_sealer()?.seal_value(write_key.expose_secret());
        let add_record = move |tree: &mut Tree| match tree.get_value(&key)? {
            Some(_) => Ok(()),
            None => tree.put_value(&key, value.clone()),
        };
        let add_to_file = async {
            root.get_schedule_file().await?.shared.store.change_tree(add_record.clone()).await
        };
        let Err(error) = add_to_file.await.map_err(Error::into_definite) else { return Ok(()) };
        // During an outage, a write to the root would only add a second timeout.
        if error.is_unavailable()
            && !matches!(
                timeout(ROOT_PROBE_TIMEOUT, Box::pin(root.get_file().get_status())).await,
                Ok(Ok(_))
            )
        {
            return Err(error);
        }
        match self.root.store.change_tree(add_record).await {
            // This directory may have been moved out of a root that is purged since.
            Err(error) if matches!(error, Error::Removed) || error.is_deleted() => Ok(()),
            result => result.map_err(Error::into_definite),
        }
    }
}
