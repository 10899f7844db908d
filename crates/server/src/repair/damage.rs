//! Keeps a share's damage known until a scan of its ranges finds none.

use truckee_format::{SegmentRange, Version, encode_to_vec};
use truckee_protocol::Fork;
use truckee_protocol::machine::share::Control;
use truckee_store::{RetainedState, StoreError};

use super::scrub::scrub_chunk;
use super::{Repair, RepairResult};
use crate::Server;
use crate::damage_record::{DAMAGE_RECORD_FEATURE_LEVEL, DamageRecord, RangeCover};
use crate::hosted_share::LockedShare;
use crate::scheduler::WorkClass;

#[derive(Default)]
pub(crate) struct KnownDamage {
    record: DamageRecord,
    /// This version and all later ones count as damaged until a scan finds the applied one intact.
    first_suspect_version: Option<Version>,
    is_scan_requested: bool,
}

impl KnownDamage {
    /// Every version of a share with damaged ranges is suspect until they are scanned.
    pub(crate) fn from_record(record: DamageRecord) -> Self {
        let is_damaged = !record.damaged_ranges.is_empty();
        let first_suspect_version = is_damaged.then_some(Version(0));
        Self { record, first_suspect_version, is_scan_requested: is_damaged }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.record.is_empty()
    }

    pub(crate) fn is_version_suspect(&self, version: Version) -> bool {
        let released_version = self.record.released_ranges.as_ref().map(|it| it.0);
        self.first_suspect_version.into_iter().chain(released_version).any(|it| it <= version)
    }

    pub(crate) fn mark_suspect_from(&mut self, version: Version) {
        self.first_suspect_version =
            Some(version.min(self.first_suspect_version.unwrap_or(version)));
    }

    pub(crate) fn get_fork(&self) -> Option<&Fork> {
        self.record.fork.as_ref()
    }

    pub(super) fn get_released_ranges(&self) -> RangeCover {
        self.record.released_ranges.as_ref().map(|it| it.1.clone()).unwrap_or_default()
    }
}

impl Server {
    pub(super) fn can_log_damage(&self) -> bool {
        self.pool.get_roster().feature_level >= DAMAGE_RECORD_FEATURE_LEVEL
    }

    /// Has the shares scanned in which a checkpoint could not read a group that it copied.
    pub(crate) async fn run_damage_reports(&self) {
        loop {
            let (file_id, range) = self.store.receive_damaged_range().await;
            if let Ok(Some(hosted)) = self.load_share(file_id).await {
                let mut share = hosted.lock(self);
                share.record_damage(range);
                share.state.damage.mark_suspect_from(Version(0));
                share.request_damage_scan();
            }
        }
    }
}

impl LockedShare<'_> {
    /// Returns the record that the store keeps for the server.
    pub(crate) fn encode_control(&self, control: &Control) -> Vec<u8> {
        let prefix = self.server.can_log_damage().then(|| self.state.damage.record.encode_prefix());
        let fence = self.server.select_stored_fence(control).encode_prefix();
        [prefix.unwrap_or_default(), fence, encode_to_vec(control)].concat()
    }

    /// Changes the record in memory, and logs it unless the store has it.
    fn update_damage_record(
        &mut self,
        update: impl FnOnce(&mut DamageRecord),
    ) -> Result<(), StoreError> {
        update(&mut self.state.damage.record);
        let bytes = self.encode_control(&self.state.control);
        if bytes == *self.store.get_control() {
            return Ok(());
        }
        self.store.set_control(bytes.into())
    }

    /// Records that some version has damage in `range`. If logging fails, the next vote logs it.
    pub(crate) fn record_damage(&mut self, range: SegmentRange) {
        _ = self.update_damage_record(|record| record.damaged_ranges.add_range(range));
    }

    /// Makes the proven `fork` outlast a restart.
    pub(crate) fn log_fork(&mut self, fork: &Fork) {
        if let Err(error) = self.update_damage_record(|record| record.fork = Some(fork.clone())) {
            tracing::warn!(file_id = %fork.get_file_id(), %error, "cannot log a fork");
        }
    }

    /// Must succeed before `ranges` of the applied version are freed.
    pub(super) fn record_release(&mut self, ranges: &[SegmentRange]) -> Result<(), StoreError> {
        let version = self.store.get_applied_version();
        self.update_damage_record(|record| {
            let (_, cover) = record.released_ranges.get_or_insert((version, RangeCover::default()));
            ranges.iter().for_each(|range| cover.add_range(*range));
        })
    }

    /// Forgets the released ranges of `version`, which a complete copy has replaced, unless it is retained.
    pub(super) fn finish_release(&mut self, version: Version) {
        if self.state.damage.record.released_ranges.as_ref().is_some_and(|it| it.0 == version)
            && self.store.get_retained_state(version) != Some(RetainedState::Stored)
        {
            _ = self.update_damage_record(|record| record.released_ranges = None);
        }
    }

    /// Schedules a scan, if the share has damaged ranges.
    pub(super) fn request_damage_scan(&mut self) {
        if !self.state.damage.record.damaged_ranges.is_empty() {
            self.state.damage.is_scan_requested = true;
            self.start_repair();
        }
    }

    /// Returns whether other versions may have inherited released ranges.
    fn has_inherited_release(&self) -> bool {
        let released = self.state.damage.record.released_ranges.as_ref();
        released.is_some_and(|it| it.0 != self.store.get_applied_version())
    }

    pub(crate) fn is_damage_scan_due(&self) -> bool {
        self.state.damage.is_scan_requested || self.has_inherited_release()
    }

    /// Returns the ranges to scan.
    fn begin_damage_scan(&mut self) -> RangeCover {
        let is_inherited = self.has_inherited_release();
        let damage = &mut self.state.damage;
        if let Some((version, cover)) = damage.record.released_ranges.take_if(|_| is_inherited) {
            cover.get_ranges().iter().for_each(|it| damage.record.damaged_ranges.add_range(*it));
            damage.mark_suspect_from(version);
        }
        damage.is_scan_requested = false;
        damage.record.damaged_ranges.clone()
    }
}

impl Repair<'_> {
    /// Reports the damage in `cover`, and returns whether it has any.
    async fn scrub_ranges(&self, cover: &RangeCover) -> Result<bool, StoreError> {
        let mut has_damage = false;
        for range in cover.get_ranges() {
            let mut next_segment = Some(range.start);
            while let Some(start_segment) = next_segment.filter(|segment| *segment < range.end) {
                // The share counts as damaged meanwhile, so this takes none of the scrubber's pauses.
                let step =
                    scrub_chunk(self.server, self.hosted, start_segment, WorkClass::BulkRead)
                        .await?;
                has_damage |= !step.damage.is_empty();
                next_segment = step.next_segment;
            }
        }
        Ok(has_damage)
    }

    /// Reads the damaged ranges of all versions, and clears the record if they are intact.
    pub(super) async fn scan_damage(&self) -> RepairResult {
        let start_version = self.get_applied_version();
        let cover = self.hosted.lock(self.server).begin_damage_scan();
        let result = self.scrub_ranges(&cover).await;
        let mut share = self.hosted.lock(self.server);
        share.state.damage.is_scan_requested |= result.is_err();
        let has_found_damage = result?;
        if share.state.damage.is_scan_requested {
            return Ok(());
        }
        let is_applied_damaged = !share.state.damaged_nodes.is_empty();
        share.state.damage.first_suspect_version = is_applied_damaged.then_some(start_version);
        if !(has_found_damage || is_applied_damaged || share.has_retained_damage()) {
            // After a failure, the next load scans the ranges again.
            _ = share.update_damage_record(|record| record.damaged_ranges = RangeCover::default());
        }
        Ok(())
    }
}
