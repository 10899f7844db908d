//! Chooses how long a signed root waits for a request that carries it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use truckee_protocol::Notice;
use truckee_protocol::machine::Timer;
use truckee_quorum::RemoteFile;
use truckee_transport::NoticeSubscription;

/// A writer is steady after this many versions, each within [`MAX_STEADY_INTERVAL`] of the one before.
const STEADY_VERSION_COUNT: u32 = 4;
const MAX_STEADY_INTERVAL: Duration = Duration::from_secs(2);
/// How long a [`Notice::RootsRequested`] applies. Servers repeat it sooner while it is true.
const DEMAND_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Demand {
    notice_time: Mutex<Option<Instant>>,
    notice_received: Notify,
}

pub(super) struct RootDelay {
    demand: Arc<Demand>,
    last_root_time: Instant,
    steady_count: u32,
    _subscription: NoticeSubscription,
}

impl RootDelay {
    pub(super) fn new(remote: &RemoteFile) -> Self {
        let demand = Arc::<Demand>::default();
        let shared_demand = demand.clone();
        let _subscription =
            remote.get_pool().subscribe_notices(remote.get_file_id(), move |notice| {
                if notice == Notice::RootsRequested {
                    *shared_demand.notice_time.lock() = Some(Instant::now());
                    shared_demand.notice_received.notify_one();
                }
            });
        Self { demand, last_root_time: Instant::now(), steady_count: 0, _subscription }
    }

    /// Returns the timer of a root that was just signed.
    pub(super) fn choose_timer(&mut self) -> Timer {
        let now = Instant::now();
        let interval = now - std::mem::replace(&mut self.last_root_time, now);
        self.steady_count =
            if interval <= MAX_STEADY_INTERVAL { self.steady_count.saturating_add(1) } else { 1 };
        let has_demand =
            self.demand.notice_time.lock().is_some_and(|time| now < time + DEMAND_DURATION);
        if self.steady_count > STEADY_VERSION_COUNT && !has_demand {
            Timer::DeferredRoot
        } else {
            Timer::PublishRoot
        }
    }

    /// Waits until a server reports that another client needs the root.
    pub(super) async fn wait_for_demand(&self) {
        self.demand.notice_received.notified().await
    }
}
