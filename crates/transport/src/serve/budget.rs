//! Bounds the memory of large frames across all connections of a server.
//!
//! Each direction has one limit for the server and a lower one for each caller key, so that no
//! number of connections under one credential can take all of it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use truckee_format::PublicKey;

use super::monitor::TickGrid;
use crate::wire::MAX_FRAME_BYTES;

const SERVER_BYTES_PER_DIRECTION: usize = 32 << 20;
const CALLER_BYTES_PER_DIRECTION: usize = 24 << 20;
const MAX_SMALL_FRAME_BYTES: usize = 128 << 10;

/// The bytes that a server, or one caller, holds in each direction.
struct Quota {
    limit_bytes: usize,
    free_request_bytes: Arc<Semaphore>,
    /// Small frames have their own memory, a quarter of the limit, so that they never wait behind bulk.
    free_small_request_bytes: Arc<Semaphore>,
    /// Large reads reserve their estimated replies here before dispatch. It is half of the limit,
    /// so that they queue instead of filling `reply_bytes`.
    free_read_bytes: Arc<Semaphore>,
    reply_bytes: AtomicUsize,
}

impl Quota {
    fn new(limit_bytes: usize) -> Self {
        let free_request_bytes = Arc::new(Semaphore::new(limit_bytes));
        let free_read_bytes = Arc::new(Semaphore::new(limit_bytes / 2));
        let free_small_request_bytes = Arc::new(Semaphore::new(limit_bytes / 4));
        Self {
            limit_bytes,
            free_request_bytes,
            free_small_request_bytes,
            free_read_bytes,
            reply_bytes: AtomicUsize::new(0),
        }
    }

    fn get_frame_semaphore(&self, frame_bytes: usize) -> &Arc<Semaphore> {
        if frame_bytes <= MAX_SMALL_FRAME_BYTES {
            &self.free_small_request_bytes
        } else {
            &self.free_request_bytes
        }
    }

    fn get_free_reply_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.reply_bytes.load(Ordering::Relaxed))
    }
}

/// The memory that the connections of one server share. Clones refer to the same budget.
#[derive(Clone)]
pub struct ServeBudget(Arc<Shared>);

struct Shared {
    scale: usize,
    quota: Quota,
    accounts: Mutex<BTreeMap<PublicKey, Weak<Account>>>,
    unadmitted_roster_permit: Semaphore,
    tick_grid: TickGrid,
}

impl Default for ServeBudget {
    fn default() -> Self {
        Self::with_scale(1)
    }
}

impl ServeBudget {
    /// Returns `scale` times a server's budget.
    pub fn with_scale(scale: usize) -> Self {
        Self(Arc::new(Shared {
            scale,
            quota: Quota::new(scale * SERVER_BYTES_PER_DIRECTION),
            accounts: Mutex::default(),
            unadmitted_roster_permit: Semaphore::new(1),
            tick_grid: TickGrid::default(),
        }))
    }

    /// Returns the bytes that are charged for frames being received and for unsent replies.
    pub fn get_used_bytes(&self) -> usize {
        let quota = &self.0.quota;
        quota.limit_bytes - quota.free_request_bytes.available_permits()
            + (quota.limit_bytes / 4 - quota.free_small_request_bytes.available_permits())
            + quota.reply_bytes.load(Ordering::Relaxed)
    }

    /// Waits for the right to buffer a roster from a caller that is not yet admitted.
    pub(super) async fn acquire_unadmitted_roster_permit(&self) -> SemaphorePermit<'_> {
        self.0.unadmitted_roster_permit.acquire().await.expect("the semaphore is never closed")
    }

    pub(super) fn open_account(&self, key: PublicKey) -> ConnectionBudget {
        let mut accounts = self.0.accounts.lock();
        let account = accounts.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let quota = Quota::new(self.0.scale * CALLER_BYTES_PER_DIRECTION);
            let account = Arc::new(Account { key, quota, server: self.0.clone() });
            accounts.insert(key, Arc::downgrade(&account));
            account
        });
        ConnectionBudget { account, reply_bytes: 0 }
    }
}

/// What the connections of one caller key share.
struct Account {
    key: PublicKey,
    quota: Quota,
    server: Arc<Shared>,
}

impl Drop for Account {
    fn drop(&mut self) {
        let mut accounts = self.server.accounts.lock();
        // A new connection may have replaced the entry already.
        if accounts.get(&self.key).is_some_and(|account| account.strong_count() == 0) {
            accounts.remove(&self.key);
        }
    }
}

/// The right to buffer one large incoming frame, or the reply to one large read.
pub(super) type Reservation = [OwnedSemaphorePermit; 2];

/// Acquires from the caller's semaphore, then from the server's, each in arrival order.
async fn reserve_bytes(semaphores: [Arc<Semaphore>; 2], byte_count: usize) -> Reservation {
    let acquire = async |semaphore: Arc<Semaphore>| {
        let permit = semaphore.acquire_many_owned(byte_count as u32).await;
        permit.expect("the semaphore is never closed")
    };
    let [caller, server] = semaphores;
    [acquire(caller).await, acquire(server).await]
}

/// One connection's use of the budget.
pub(super) struct ConnectionBudget {
    account: Arc<Account>,
    reply_bytes: usize,
}

impl ConnectionBudget {
    pub(super) fn get_tick_grid(&self) -> &TickGrid {
        &self.account.server.tick_grid
    }

    fn get_quotas(&self) -> [&Quota; 2] {
        [&self.account.quota, &self.account.server.quota]
    }

    /// Waits until an incoming frame of `frame_bytes` fits.
    pub(super) fn reserve_frame(&self, frame_bytes: usize) -> BoxFuture<'static, Reservation> {
        let semaphores =
            self.get_quotas().map(|quota| quota.get_frame_semaphore(frame_bytes).clone());
        Box::pin(reserve_bytes(semaphores, frame_bytes))
    }

    /// Waits until a read with a reply of `estimated_bytes` may start.
    pub(super) fn reserve_read(&self, estimated_bytes: usize) -> BoxFuture<'static, Reservation> {
        let semaphores = self.get_quotas().map(|quota| quota.free_read_bytes.clone());
        Box::pin(reserve_bytes(semaphores, estimated_bytes))
    }

    /// Returns whether another connection may be waiting in [`Self::reserve_read`].
    pub(super) fn is_read_memory_low(&self) -> bool {
        let is_low = |quota: &Quota| quota.free_read_bytes.available_permits() < MAX_FRAME_BYTES;
        self.get_quotas().into_iter().any(is_low)
    }

    /// Returns whether another connection may be waiting in [`Self::reserve_frame`].
    pub(super) fn is_request_memory_low(&self) -> bool {
        let is_low = |quota: &Quota| {
            [MAX_SMALL_FRAME_BYTES, MAX_FRAME_BYTES]
                .into_iter()
                .any(|size| quota.get_frame_semaphore(size).available_permits() < size)
        };
        self.get_quotas().into_iter().any(is_low)
    }

    pub(super) fn get_free_reply_bytes(&self) -> usize {
        let [caller, server] = self.get_quotas().map(Quota::get_free_reply_bytes);
        caller.min(server)
    }

    /// Names the limit that determines [`Self::get_free_reply_bytes`].
    pub(super) fn describe_reply_limit(&self) -> String {
        let quotas = self.get_quotas().into_iter().zip(["credential", "server"]);
        let (quota, scope) = quotas
            .min_by_key(|(quota, _)| quota.get_free_reply_bytes())
            .expect("there are two quotas");
        format!("{} MiB of unsent replies for one {scope}", quota.limit_bytes >> 20)
    }

    /// Returns whether unsent replies take over half of the caller's limit or its equivalent.
    pub(super) fn is_reply_memory_low(&self) -> bool {
        self.get_free_reply_bytes() < CALLER_BYTES_PER_DIRECTION / 2
    }

    /// Records that the connection holds `reply_bytes` of unsent replies.
    pub(super) fn set_reply_bytes(&mut self, reply_bytes: usize) {
        if reply_bytes != self.reply_bytes {
            // Atomic addition wraps, so a wrapped difference subtracts.
            let difference = reply_bytes.wrapping_sub(self.reply_bytes);
            for quota in self.get_quotas() {
                quota.reply_bytes.fetch_add(difference, Ordering::Relaxed);
            }
            self.reply_bytes = reply_bytes;
        }
    }
}

impl Drop for ConnectionBudget {
    fn drop(&mut self) {
        self.set_reply_bytes(0);
    }
}
