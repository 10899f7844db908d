//! Pins, which keep a version readable. A pin is a durable reference to that version's tree.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;
use truckee_format::Version;

use super::state::Core;
use super::{Entry, ShareGuard};
use crate::tree::Tree;
use crate::{MAX_PIN_COUNT, Result, StoreError};

/// A longer time to live is shortened to this.
const MAX_PIN_TTL: Duration = Duration::from_secs(7 * 24 * 3600);
/// The pin of [`ShareGuard::set_permanent_pin`].
const PERMANENT_PIN_ID: u128 = u128::MAX;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Pin {
    pub version: Version,
    /// After a restart, the pin lasts this long without a renewal.
    ttl_ms: u32,
    #[borsh(skip)]
    pub tree: Tree,
}

#[derive(Clone, Copy)]
pub(super) struct PinLease {
    deadline: Instant,
    /// The share's count of replaced records when the pin was made.
    initial_replaced_count: u64,
    /// Whether the pin was made before the store was opened.
    is_restored: bool,
}

impl Core {
    pub(super) fn build_pin(&self, version: Version, ttl_ms: u32) -> Option<Pin> {
        Some(Pin { version, ttl_ms, tree: self.find_tree(version)? })
    }
}

impl ShareGuard<'_> {
    /// Keeps `version` readable for `ttl` from now, replacing any pin with the same `pin_id`.
    ///
    /// The version must be readable now. A restart renews the pin. It ends early once
    /// `StoreOptions::pin_quota_bytes` of the version are replaced, or any of it on a full disk.
    pub fn pin(&mut self, pin_id: u128, version: Version, ttl: Duration) -> Result<()> {
        self.check_intact()?;
        if pin_id == PERMANENT_PIN_ID {
            return Err(StoreError::InvalidArgument("pin_id is the reserved value 2^128 - 1"));
        }
        if version == Version(0) {
            self.unpin(pin_id);
            return Ok(());
        }
        let (ttl, pins) = (ttl.min(MAX_PIN_TTL), &self.core.state.pins);
        let lease = self.core.pin_leases.get(&pin_id);
        let mut initial_replaced_count = lease.map_or(0, |lease| lease.initial_replaced_count);
        let mut is_restored = lease.is_none_or(|lease| lease.is_restored);
        if pins.get(&pin_id).is_none_or(|pin| pin.version != version) {
            if self.core.find_tree(version).is_none() {
                let applied = self.get_applied_version();
                return Err(StoreError::VersionUnavailable { version, applied });
            }
            if pins.len() >= MAX_PIN_COUNT && !pins.contains_key(&pin_id) {
                return Err(StoreError::Busy("pins"));
            }
            self.submit_entry(Entry::Pin { pin_id, version, ttl_ms: ttl.as_millis() as u32 })?;
            (initial_replaced_count, is_restored) = (self.core.replaced_record_count, false);
        }
        let lease =
            PinLease { deadline: Instant::now() + ttl, initial_replaced_count, is_restored };
        self.core.pin_leases.insert(pin_id, lease);
        Ok(())
    }

    /// Ends a pin, if it exists and is not the permanent one.
    pub fn unpin(&mut self, pin_id: u128) {
        self.core.pin_leases.remove(&pin_id);
        if pin_id != PERMANENT_PIN_ID && self.core.state.pins.contains_key(&pin_id) {
            // Only a store that has stopped refuses the entry.
            drop(self.submit_entry(Entry::Unpin(pin_id)));
        }
    }

    /// Like [`Self::unpin`], but a pin from before a restart keeps the time that the restart gave it.
    pub(super) fn end_pin_renewal(&mut self, pin_id: u128) {
        if self.core.pin_leases.remove(&pin_id).is_some_and(|lease| !lease.is_restored) {
            self.unpin(pin_id);
        }
    }

    /// Returns the number of pins whose identifiers are in `pin_ids`.
    pub fn count_pins(&self, pin_ids: RangeInclusive<u128>) -> usize {
        self.core.state.pins.range(pin_ids).count()
    }

    /// Returns the versions of the pins whose identifiers are in `pin_ids`.
    pub fn list_pinned_versions(&self, pin_ids: RangeInclusive<u128>) -> BTreeSet<Version> {
        self.core.state.pins.range(pin_ids).map(|(_, pin)| pin.version).collect()
    }

    /// Returns the version of the permanent pin.
    pub fn get_permanent_pin(&self) -> Option<Version> {
        self.core.state.pins.get(&PERMANENT_PIN_ID).map(|pin| pin.version)
    }

    /// Replaces or ends the share's one pin that no timeout, quota or full disk ends.
    pub fn set_permanent_pin(&mut self, version: Option<Version>) -> Result<()> {
        self.check_intact()?;
        match version {
            _ if version == self.get_permanent_pin() => Ok(()),
            Some(version) => {
                self.submit_entry(Entry::Pin { pin_id: PERMANENT_PIN_ID, version, ttl_ms: 0 })
            }
            None => self.submit_entry(Entry::Unpin(PERMANENT_PIN_ID)),
        }
    }

    /// Ends the pins that have timed out or cost too much space.
    pub(super) fn expire_pins(&mut self, now: Instant, is_disk_full: bool) {
        let (context, slot_bytes) = (&self.share.context, self.share.geometry.get_slot_bytes());
        for (pin_id, pin) in self.core.state.pins.clone().iter() {
            let lease = self.core.pin_leases.get(pin_id).copied().unwrap_or(PinLease {
                deadline: context.open_time + Duration::from_millis(pin.ttl_ms.into()),
                initial_replaced_count: 0,
                is_restored: true,
            });
            let replaced_count = self.core.replaced_record_count - lease.initial_replaced_count;
            let cost_bytes = replaced_count.min(pin.tree.count_records()) * slot_bytes as u64;
            if lease.deadline <= now
                || cost_bytes > context.options.pin_quota_bytes
                || (is_disk_full && pin.tree.top.hash != self.core.state.tree.top.hash)
            {
                self.unpin(*pin_id);
            }
        }
    }
}
