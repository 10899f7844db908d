//! The exclusive lease of a writable export.
//!
//! The lease keeps other writers out. If it is lost, the export's exclusive handle still ensures
//! that it overwrites none of their data.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};
use truckee_client::{Error, File, LEASE_LIFETIME, Lease, LeaseMode};

/// How long a start waits for another holder. The lease of a killed export ends within this time.
const ACQUISITION_TIMEOUT: Duration = LEASE_LIFETIME.saturating_add(Duration::from_secs(3));
/// A server's restart extends a dead holder's lease, so a start waits up to this many timeouts for one.
const MAX_WAIT_COUNT: usize = 8;
/// How long a lost lease is left free, so that a client that has broken it can take the file.
const REACQUISITION_DELAY: Duration = Duration::from_secs(5);

pub(crate) struct ExportLease(Mutex<State>);

enum State {
    Held(Lease),
    Lost {
        reacquisition_time: Instant,
        /// The last attempt's end and error, which the writes that waited for it share.
        last_failure: Option<(Instant, Error)>,
    },
    /// The export never writes again, for this reason.
    Ended(Error),
}

impl ExportLease {
    pub(crate) async fn acquire(file: &File) -> Result<Self, Error> {
        let wait_for_lease = || {
            file.wait_for_lease(LeaseMode::Exclusive, Some(Instant::now() + ACQUISITION_TIMEOUT))
        };
        let mut result = wait_for_lease().await;
        for _ in 1..MAX_WAIT_COUNT {
            if !matches!(result, Err(Error::Leased { .. }))
                || matches!(file.has_renewed_lease().await, Ok(true))
            {
                break;
            }
            result = wait_for_lease().await;
        }
        Ok(Self(Mutex::new(State::Held(result?))))
    }

    /// Acquires the lease of `file` again if it is known to be lost.
    pub(crate) async fn ensure_held(&self, file: &File) -> Result<(), Error> {
        let (call_time, mut state) = (Instant::now(), self.0.lock().await);
        if matches!(&*state, State::Held(lease) if lease.is_lost()) {
            tracing::warn!("another client has broken or taken the export's lease");
            let reacquisition_time = call_time + REACQUISITION_DELAY;
            *state = State::Lost { reacquisition_time, last_failure: None };
        }
        match &mut *state {
            State::Held(_) => Ok(()),
            State::Ended(error) => Err(error.clone()),
            State::Lost { last_failure: Some((time, error)), .. } if *time > call_time => {
                Err(error.clone())
            }
            State::Lost { reacquisition_time, last_failure } => {
                sleep_until(*reacquisition_time).await;
                let result = file.acquire_lease(LeaseMode::Exclusive).await;
                *last_failure = result.as_ref().err().map(|error| (Instant::now(), error.clone()));
                *state = State::Held(result?);
                Ok(())
            }
        }
    }

    /// Releases the lease for good. Later writes fail with `reason`.
    pub(crate) async fn end_lease(&self, reason: Error) {
        let state = std::mem::replace(&mut *self.0.lock().await, State::Ended(reason));
        if let State::Held(lease) = state {
            lease.release().await;
        }
    }
}
