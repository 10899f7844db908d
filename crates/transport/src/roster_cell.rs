//! The newest roster that a process knows.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Context;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::futures::OwnedNotified;
use tokio::sync::{Notify, watch};
use truckee_protocol::{RosterError, SignedRoster, VerifiedRoster};

use crate::wire::{Frame, encode_frame};
use crate::{CallerLevels, CatalogCell};

/// A shared roster whose serial only increases.
#[derive(Clone)]
pub struct RosterCell(Arc<Shared>);

struct Shared {
    roster: watch::Sender<Arc<VerifiedRoster>>,
    serial: AtomicU64,
    saved_serial: AtomicU64,
    /// Wakes connections. A `watch` channel wakes its receivers in a random order, which a
    /// simulation could not replay.
    changed: Arc<Notify>,
    /// A serial and its encoded frame, which all connections share.
    frame: Mutex<Option<(u64, Bytes)>>,
    catalog: CatalogCell,
    caller_levels: CallerLevels,
}

impl RosterCell {
    /// Creates a cell that accepts rosters from the authority of `roster`.
    pub fn new(roster: VerifiedRoster) -> Self {
        Self(Arc::new(Shared {
            serial: AtomicU64::new(roster.serial),
            saved_serial: AtomicU64::new(roster.serial),
            roster: watch::Sender::new(Arc::new(roster)),
            changed: Arc::default(),
            frame: Mutex::default(),
            catalog: CatalogCell::default(),
            caller_levels: CallerLevels::default(),
        }))
    }

    /// Returns the current roster.
    pub fn get(&self) -> Arc<VerifiedRoster> {
        self.0.roster.borrow().clone()
    }

    /// Returns the snapshot catalog, which travels on the same connections.
    pub fn get_catalog_cell(&self) -> &CatalogCell {
        &self.0.catalog
    }

    /// Returns the feature levels of the callers that were admitted by this roster.
    pub fn get_caller_levels(&self) -> &CallerLevels {
        &self.0.caller_levels
    }

    /// Returns the current roster's serial.
    pub fn get_serial(&self) -> u64 {
        self.0.serial.load(Ordering::Acquire)
    }

    /// Returns the serial with which the cell was created, or the highest one that was saved since.
    pub fn get_saved_serial(&self) -> u64 {
        self.0.saved_serial.load(Ordering::Acquire)
    }

    /// Returns a function that records a durably saved serial. It does not keep the cell alive.
    pub fn build_save_recorder(&self) -> impl Fn(u64) + Send + use<> {
        let shared = Arc::downgrade(&self.0);
        move |serial| {
            shared.upgrade().inspect(|it| _ = it.saved_serial.fetch_max(serial, Ordering::AcqRel));
        }
    }

    /// Verifies and adopts `signed` if its serial is higher, and returns whether it did. It fails with
    /// [`RosterError::Diverged`] if `signed` undoes a permanent change of the current roster.
    pub fn offer_roster(&self, signed: SignedRoster) -> Result<bool, RosterError> {
        let current = self.get();
        if signed.serial <= current.serial {
            return Ok(false);
        }
        let offered = Arc::new(VerifiedRoster::new(current.get_authority(), signed)?);
        let mut is_diverged = false;
        let is_adopted = self.0.roster.send_if_modified(|roster| {
            let is_newer = offered.serial > roster.serial;
            is_diverged = is_newer && !offered.can_succeed(roster);
            if is_newer && !is_diverged {
                self.0.serial.store(offered.serial, Ordering::Release);
                *roster = offered;
            }
            is_newer && !is_diverged
        });
        if is_diverged {
            return Err(RosterError::Diverged);
        }
        self.0.changed.notify_waiters();
        Ok(is_adopted)
    }

    /// Returns a receiver that reports every later change.
    pub fn subscribe(&self) -> watch::Receiver<Arc<VerifiedRoster>> {
        self.0.roster.subscribe()
    }

    /// Returns the current serial and roster frame.
    pub(crate) fn get_frame(&self) -> (u64, Bytes) {
        let mut cached = self.0.frame.lock();
        let roster = self.get();
        cached.take_if(|(serial, _)| *serial != roster.serial);
        let create_frame = || {
            let mut bytes = Vec::new();
            encode_frame(&Frame::Roster(roster.get_signed().clone()), 0, &mut bytes);
            (roster.serial, bytes.into())
        };
        cached.get_or_insert_with(create_frame).clone()
    }

    pub(crate) fn create_listener(&self) -> RosterListener {
        let notified = Box::pin(self.0.changed.clone().notified_owned());
        RosterListener { changed: self.0.changed.clone(), notified }
    }
}

/// Wakes a task when the roster changes.
pub(crate) struct RosterListener {
    changed: Arc<Notify>,
    notified: Pin<Box<OwnedNotified>>,
}

impl RosterListener {
    /// Registers the task for the next change. Call it before reading the serial.
    pub(crate) fn register_waker(&mut self, context: &mut Context<'_>) {
        while self.notified.as_mut().poll(context).is_ready() {
            self.notified.set(self.changed.clone().notified_owned());
        }
    }
}
