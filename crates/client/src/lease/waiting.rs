//! Waits for other clients' leases, in the order of arrival.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use truckee_protocol::{LeaseClaim, LeaseMode, LeaseRequest, Notice, WaitState};
use truckee_transport::NoticeSubscription;

use super::requests::{run_round, send_once};
use crate::{Error, File, Lease, Result};

/// How often a waiter renews its position. No notice announces an expiry, so this also detects that.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The least time between two polls, however many notices arrive.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How long a mount's change can follow the loss of a lock that protects it: the 6 s for which it relies on
/// a renewal, and the default timeout of a request.
const PROTECTED_CHANGE_DURATION: Duration = Duration::from_secs(13);
/// The first position in a queue, which no ordinary waiter takes.
const BREAK_TICKET: u64 = LeaseClaim::FIRST_TICKET + 1;

/// A position in the queue of a file's servers. Dropping it gives the position up.
struct QueuePosition<'a> {
    file: &'a File,
    mode: LeaseMode,
    is_upgrade: bool,
    ticket: u64,
    availability: Arc<Notify>,
    _subscription: NoticeSubscription,
}

impl<'a> QueuePosition<'a> {
    fn new(file: &'a File, mode: LeaseMode, is_upgrade: bool) -> Self {
        let (remote, availability) = (&file.shared.remote, Arc::new(Notify::new()));
        let notified = availability.clone();
        let _subscription =
            remote.get_pool().subscribe_notices(remote.get_file_id(), move |notice| {
                if notice == Notice::LeaseAvailable {
                    notified.notify_one();
                }
            });
        Self {
            file,
            mode,
            is_upgrade,
            ticket: LeaseClaim::LAST_TICKET,
            availability,
            _subscription,
        }
    }

    fn build_claim(&self) -> Result<Arc<LeaseClaim>> {
        self.file.shared.identity.build_claim(self.mode, self.ticket).map(Arc::new)
    }

    /// Polls the servers, also through an outage, until the state is not [`WaitState::Blocked`].
    async fn wait_for_turn(&mut self) -> Result<WaitState> {
        loop {
            let has_ticket = self.ticket != LeaseClaim::LAST_TICKET;
            let next_poll_time = Instant::now() + MIN_POLL_INTERVAL;
            let request =
                LeaseRequest::Wait { claim: self.build_claim()?, is_upgrade: self.is_upgrade };
            match run_round(&self.file.shared, request, self.file.find_signing_key()).await {
                (round, Ok(())) if !has_ticket => {
                    self.ticket = round.get_next_ticket().max(BREAK_TICKET + 1);
                    continue;
                }
                (round, Ok(())) if round.get_wait_state() != WaitState::Blocked => {
                    return Ok(round.get_wait_state());
                }
                (_, Ok(()) | Err(Error::Unavailable(_) | Error::Leased { .. })) => {}
                (_, Err(error)) => return Err(error),
            }
            sleep_until(next_poll_time).await;
            let _ = timeout(POLL_INTERVAL, self.availability.notified()).await;
        }
    }
}

impl Drop for QueuePosition<'_> {
    fn drop(&mut self) {
        if tokio::runtime::Handle::try_current().is_ok()
            && let Ok(claim) = self.build_claim()
        {
            send_once(
                &self.file.shared,
                LeaseRequest::EndWait(claim),
                self.file.find_signing_key(),
            );
        }
    }
}

impl File {
    /// Like [`File::break_leases`], but then holds the exclusive lease for 13 s, ahead of all waiters. So a
    /// change to another file that a lock's holder has already sent arrives before the next holder's reads.
    ///
    /// # Errors
    ///
    /// [`Error::BreakIncomplete`] if the leases may have ended without that wait.
    pub async fn break_locks(&self) -> Result<()> {
        let key = self.get_write_key()?.get_signing_key();
        let mut position = QueuePosition::new(self, LeaseMode::Exclusive, false);
        position.ticket = BREAK_TICKET;
        let request = LeaseRequest::Wait { claim: position.build_claim()?, is_upgrade: false };
        run_round(&self.shared, request, Some(key)).await.1?;
        self.request_break().await?;
        let lease = self.acquire_with_ticket(LeaseMode::Exclusive, position.ticket).await;
        drop(position);
        match lease {
            Ok(lease) => {
                sleep(PROTECTED_CHANGE_DURATION).await;
                lease.release().await;
            }
            // No client can lock such a file.
            Err(Error::Deleted | Error::NoVersion) => {}
            Err(error) => return Err(Error::BreakIncomplete(Box::new(error))),
        }
        Ok(())
    }

    /// Like [`File::acquire_lease`], but waits for other clients' leases until `deadline`, if any.
    ///
    /// Waiters are served in order. Once a lease has refused the call, an outage does not end it.
    pub async fn wait_for_lease(
        &self,
        mode: LeaseMode,
        deadline: Option<Instant>,
    ) -> Result<Lease> {
        let Some(deadline) = deadline else {
            return self.wait_for_lease_until(mode, false, std::future::pending()).await;
        };
        let first_result = self.acquire_lease(mode).await;
        self.continue_in_queue(first_result, mode, false, sleep_until(deadline)).await
    }

    /// Like [`File::wait_for_lease`], but fails with [`Error::Leased`] once `stop` completes. That
    /// interrupts no attempt, so an uncontended call always succeeds.
    ///
    /// `is_upgrade` says that the caller keeps a shared lease until the call returns. Two such calls
    /// for the exclusive lease would deadlock, so the later one fails with [`Error::Leased`].
    pub async fn wait_for_lease_until(
        &self,
        mode: LeaseMode,
        is_upgrade: bool,
        stop: impl Future<Output = ()>,
    ) -> Result<Lease> {
        let first_result = self.acquire_with_ticket(mode, LeaseClaim::LAST_TICKET).await;
        self.continue_in_queue(first_result, mode, is_upgrade, stop).await
    }

    async fn continue_in_queue(
        &self,
        first_result: Result<Lease>,
        mode: LeaseMode,
        is_upgrade: bool,
        stop: impl Future<Output = ()>,
    ) -> Result<Lease> {
        let Err(mut refusal @ Error::Leased { .. }) = first_result else { return first_result };
        let (mut position, mut stop) = (QueuePosition::new(self, mode, is_upgrade), pin!(stop));
        let mut retry_delay = MIN_POLL_INTERVAL;
        loop {
            tokio::select! {
                biased;
                () = &mut stop => return Err(refusal),
                state = Box::pin(position.wait_for_turn()) => if state? == WaitState::Deadlocked {
                    return Err(refusal);
                }
            }
            match self.acquire_with_ticket(mode, position.ticket).await {
                Err(error @ Error::Leased { .. }) => refusal = error,
                Err(Error::Unavailable(_)) => {}
                result => return result,
            }
            sleep(retry_delay).await;
            retry_delay = POLL_INTERVAL.min(2 * retry_delay);
        }
    }
}
