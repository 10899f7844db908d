//! Keeps a position in the servers' queue for a program that repeats a lock which must not block.
//!
//! Each attempt would otherwise start behind all waiters, and a mount that never pauses would always
//! win. So once an owner has been refused for a while, a task waits for the lease in its stead, and
//! holds it for the next attempt. The task ends soon after the last attempt.

use std::time::Duration;

use fuser::LockOwner;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use truckee_client::{Error, File, Lease, LeaseMode, Result};

use crate::lock::contention::RELEASE_DELAY;
use crate::lock::contention::acquire_without_blocking;

/// How long an owner is refused before it gets a reservation. One that tries once leaves nothing behind.
const MIN_REFUSAL_DURATION: Duration = Duration::from_millis(500);
/// The longest pause between two attempts. SQLite's is 100 ms.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);

struct Reservation {
    /// It is cancelled once the task holds the lease.
    grant: CancellationToken,
    _task: AbortOnDropHandle<()>,
}

/// The consecutive refused attempts of one owner.
struct Refusals {
    owner: LockOwner,
    start_time: Instant,
    /// The strongest mode that was refused, and the last refusal.
    mode: LeaseMode,
    error: Error,
    /// Whether a weaker lease was granted since. SQLite takes a read lock before each upgrade.
    has_weaker_grant: bool,
    /// When the series ends. It is `None` during an attempt.
    deadline: watch::Sender<Option<Instant>>,
    reservation: Option<Reservation>,
}

async fn wait_for_deadline(mut deadline: watch::Receiver<Option<Instant>>) {
    loop {
        let time = *deadline.borrow_and_update();
        tokio::select! {
            biased;
            Ok(()) = deadline.changed() => {}
            () = sleep_until(time.unwrap_or_else(Instant::now)), if time.is_some() => return,
            else => return,
        }
    }
}

impl Refusals {
    fn is_active(&self) -> bool {
        self.deadline.borrow().is_none_or(|deadline| Instant::now() < deadline)
    }

    fn reserve_lease(&self, file: &File) -> Reservation {
        let (file, mode, deadline) = (file.clone(), self.mode, self.deadline.subscribe());
        let grant = CancellationToken::new();
        let signal = grant.clone();
        let hold_lease = async move {
            // After an error, the next attempt finds it too.
            let _lease = file.wait_for_lease(mode, None).await;
            signal.cancel();
            std::future::pending().await
        };
        let task = tokio::spawn(async move {
            tokio::select! {
                biased;
                () = wait_for_deadline(deadline) => {}
                () = hold_lease => {}
            }
        });
        Reservation { grant, _task: AbortOnDropHandle::new(task) }
    }
}

/// The refusals on one file of the owner that was refused first.
#[derive(Default)]
pub(crate) struct LockReservations(Mutex<Option<Refusals>>);

impl LockReservations {
    /// Begins an attempt by `owner`. Returns the grant of its reservation and its last refusal, unless
    /// that reservation is for a stronger mode than `mode`, and so may wait for compatible holders.
    fn begin_attempt(
        &self,
        owner: LockOwner,
        mode: LeaseMode,
    ) -> Option<(CancellationToken, Error)> {
        let slot = &mut *self.0.lock();
        slot.take_if(|refusals| !refusals.is_active());
        let refusals = slot.as_ref().filter(|refusals| refusals.owner == owner)?;
        refusals.deadline.send_replace(None);
        let reservation = refusals.reservation.as_ref().filter(|_| mode >= refusals.mode)?;
        Some((reservation.grant.clone(), refusals.error.clone()))
    }

    fn finish_attempt(
        &self,
        file: &File,
        (owner, mode): (LockOwner, LeaseMode),
        result: &Result<Lease>,
    ) {
        let slot = &mut *self.0.lock();
        if let Err(error @ Error::Leased { .. }) = result {
            slot.get_or_insert_with(|| Refusals {
                owner,
                start_time: Instant::now(),
                mode,
                error: error.clone(),
                has_weaker_grant: false,
                deadline: watch::Sender::new(None),
                reservation: None,
            });
        }
        let Some(refusals) = slot.as_mut().filter(|refusals| refusals.owner == owner) else {
            return;
        };
        refusals.deadline.send_replace(Some(Instant::now() + MAX_RETRY_DELAY));
        match result {
            Err(error @ Error::Leased { .. }) => {
                (refusals.error, refusals.has_weaker_grant) = (error.clone(), false);
                if mode > refusals.mode {
                    (refusals.mode, refusals.reservation) = (mode, None);
                }
                if refusals.reservation.is_none()
                    && refusals.start_time.elapsed() >= MIN_REFUSAL_DURATION
                {
                    refusals.reservation = Some(refusals.reserve_lease(file));
                }
            }
            Ok(_) if mode < refusals.mode && !refusals.has_weaker_grant => {
                refusals.has_weaker_grant = true
            }
            _ => *slot = None,
        }
    }

    /// Acquires the lease for a lock of `owner` that must not block.
    pub(crate) async fn acquire_lease(
        &self,
        file: &File,
        (owner, mode): (LockOwner, LeaseMode),
        is_upgrade: bool,
    ) -> Result<Lease> {
        let result = match self.begin_attempt(owner, mode).filter(|_| !is_upgrade) {
            Some((grant, error)) if timeout(RELEASE_DELAY, grant.cancelled()).await.is_err() => {
                Err(error)
            }
            _ => acquire_without_blocking(file, mode, is_upgrade).await,
        };
        self.finish_attempt(file, (owner, mode), &result);
        result
    }
}
