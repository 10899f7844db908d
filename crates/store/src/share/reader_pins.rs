//! The pins of readers. They are in memory, and all those of one version share one logged pin.
//!
//! The applied version needs no logged pin until the share changes, or its readers have stayed for
//! [`LOGGING_DELAY`]. So a short read writes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::Version;

use super::ShareGuard;
use crate::counter::Charge;
use crate::{MAX_PIN_COUNT, MAX_READER_PIN_COUNT, Result, StoreError};

/// The age at which a pin is logged, so that it outlasts a crash.
const LOGGING_DELAY: Duration = Duration::from_secs(1);
/// The most readers' pins of all shares. Each takes about 100 bytes.
const MAX_TOTAL_READER_PIN_COUNT: u64 = 1 << 20;

struct ReaderPin {
    version: Version,
    deadline: Instant,
    _count: Charge,
}

/// The applied version, while it has readers and no logged pin.
struct UnloggedVersion {
    version: Version,
    ttl: Duration,
    logging_time: Instant,
}

#[derive(Default)]
pub(super) struct ReaderPins {
    pins: BTreeMap<u128, ReaderPin>,
    reader_counts: BTreeMap<Version, usize>,
    unlogged: Option<UnloggedVersion>,
}

impl ReaderPins {
    pub fn is_empty(&self) -> bool {
        self.pins.is_empty()
    }
}

fn get_logged_id(version: Version) -> u128 {
    version.0.into()
}

impl ShareGuard<'_> {
    /// Like [`Self::pin`], for one of many readers. They share the pin whose identifier is the number of
    /// `version`. A restart forgets the readers, so that pin then lasts for its whole `ttl`.
    pub fn add_reader_pin(
        &mut self,
        reader_id: u128,
        version: Version,
        ttl: Duration,
    ) -> Result<()> {
        self.check_intact()?;
        let (readers, total_count) = (&self.core.reader_pins, &self.share.context.reader_pin_count);
        let is_logged = self.core.state.pins.contains_key(&get_logged_id(version));
        if (!is_logged && self.core.state.pins.len() >= MAX_PIN_COUNT)
            || (!readers.pins.contains_key(&reader_id)
                && (readers.pins.len() >= MAX_READER_PIN_COUNT
                    || total_count.get_total() >= MAX_TOTAL_READER_PIN_COUNT))
        {
            return Err(StoreError::Busy("pins"));
        }
        let now = Instant::now();
        if is_logged || version != self.get_applied_version() {
            self.pin(get_logged_id(version), version, ttl)?;
        } else {
            let logging_time = now + LOGGING_DELAY;
            self.core.reader_pins.unlogged.get_or_insert(UnloggedVersion {
                version,
                ttl,
                logging_time,
            });
        }
        self.activate_share();
        let readers = &mut self.core.reader_pins;
        *readers.reader_counts.entry(version).or_default() += 1;
        let pin = ReaderPin { version, deadline: now + ttl, _count: total_count.charge_amount(1) };
        if let Some(replaced) = readers.pins.insert(reader_id, pin) {
            self.release_reader(replaced.version);
        }
        Ok(())
    }

    /// Ends a reader's pin, if it exists.
    pub fn remove_reader_pin(&mut self, reader_id: u128) {
        if let Some(pin) = self.core.reader_pins.pins.remove(&reader_id) {
            self.release_reader(pin.version);
        }
    }

    fn release_reader(&mut self, version: Version) {
        let readers = &mut self.core.reader_pins;
        let reader_count = readers.reader_counts.get_mut(&version).expect("each reader is counted");
        *reader_count -= 1;
        if *reader_count == 0 {
            readers.reader_counts.remove(&version);
            readers.unlogged.take_if(|unlogged| unlogged.version == version);
            self.end_pin_renewal(get_logged_id(version));
        }
    }

    /// Returns the number of readers' pins whose identifiers are in `reader_ids`, up to `max_count`.
    pub fn count_reader_pins(&self, reader_ids: RangeInclusive<u128>, max_count: usize) -> usize {
        self.core.reader_pins.pins.range(reader_ids).take(max_count).count()
    }

    /// Returns the number of all readers' pins.
    pub fn get_reader_pin_count(&self) -> usize {
        self.core.reader_pins.pins.len()
    }

    /// Returns whether a reader has pinned `version`.
    pub fn has_reader_pin(&self, version: Version) -> bool {
        self.core.reader_pins.reader_counts.contains_key(&version)
    }

    /// Returns the versions of the readers' pins whose identifiers are in `reader_ids`.
    pub fn list_reader_versions(&self, reader_ids: RangeInclusive<u128>) -> BTreeSet<Version> {
        self.core.reader_pins.pins.range(reader_ids).map(|(_, pin)| pin.version).collect()
    }

    /// Logs the pin of the applied version's readers. Call it before the share changes.
    pub(crate) fn log_reader_pin(&mut self) {
        if let Some(UnloggedVersion { version, ttl, .. }) = self.core.reader_pins.unlogged.take() {
            // The readers' next renewal repeats it, and gets the error.
            drop(self.pin(get_logged_id(version), version, ttl));
        }
    }

    /// Ends the pins that have timed out, and those whose logged pin has ended.
    pub(super) fn expire_reader_pins(&mut self, now: Instant) {
        if self.core.reader_pins.unlogged.as_ref().is_some_and(|it| it.logging_time <= now) {
            self.log_reader_pin();
        }
        let core = &mut *self.core;
        let unlogged_version = core.reader_pins.unlogged.as_ref().map(|unlogged| unlogged.version);
        let is_kept = |version| {
            Some(version) == unlogged_version
                || core.state.pins.contains_key(&get_logged_id(version))
        };
        let expired: Vec<_> = (core.reader_pins.pins)
            .extract_if(.., |_, pin| pin.deadline <= now || !is_kept(pin.version))
            .collect();
        expired.into_iter().for_each(|(_, pin)| self.release_reader(pin.version));
    }
}
