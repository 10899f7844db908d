//! Start-time fair queueing of each class by credential, behind a window and the store's fill.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::PublicKey;
use truckee_protocol::ConnectionId;

use super::bulk_pacer::BulkPacer;
use super::class::{MIN_REPAIR_BYTES_PER_SECOND, WorkClass};
use super::load::Load;

/// How long a small request makes other callers' work count as contended.
const FOREGROUND_DURATION: Duration = Duration::from_secs(3);
/// Bulk work yields to its own credential for this long, plus as long as the foreground has lasted. So
/// the lookups that precede an upload do not slow it down.
const MIN_OWN_FOREGROUND_DURATION: Duration = Duration::from_millis(50);
/// A copy fetches between its writes, so it counts as running for this long after each.
const REPAIR_DURATION: Duration = Duration::from_millis(250);
/// A server is busy once work has waited this long.
pub(super) const BUSY_WAIT_TIME: Duration = Duration::from_millis(250);
/// It stays busy for this long, so that callers do not flip between their two modes.
const BUSY_DURATION: Duration = Duration::from_secs(2);
/// A class that has started nothing for this long is behind its share.
const STARVATION_TIME: Duration = Duration::from_millis(250);
/// The longest that a whole class waits for a checkpoint's backlog of writes, if the store has space.
const MAX_STALL_TIME: Duration = Duration::from_secs(1);
/// The accounts that may be added before those without a connection or a recent load are dropped.
const ACCOUNTS_PER_EVICTION: usize = 1024;
const CLASS_COUNT: usize = WorkClass::ALL.len();

/// One request, or one piece of background work.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Work {
    pub(crate) class: WorkClass,
    pub(crate) key: PublicKey,
    pub(crate) connection_id: Option<ConnectionId>,
    pub(crate) byte_count: usize,
    /// Whether it is a client's small read or edit, whose latency the scheduler protects.
    pub(crate) is_foreground: bool,
}

/// The work of one credential in one class.
struct Flow<T> {
    active_cost: u64,
    /// The virtual time at which its last started work ends.
    finish_tag: u64,
    waiters: VecDeque<(Work, T, Instant)>,
}

pub(super) struct Account<T> {
    flows: [Flow<T>; CLASS_COUNT],
    pub(super) load: Load,
}

#[derive(Default)]
struct ClassQueue {
    active_cost: u64,
    /// The highest start tag of any started work.
    virtual_time: u64,
    /// The credentials that have waiters, by the start tag of the first.
    waiting_flows: BTreeSet<(u64, PublicKey)>,
    resume_time: Option<Instant>,
    last_start_time: Option<Instant>,
    last_finish_time: Option<Instant>,
    /// The queued work that a caller waits for.
    waiting_request_count: usize,
    /// When work last finished, or first arrived after an idle time. It is `None` while idle.
    progress_time: Option<Instant>,
}

impl ClassQueue {
    fn is_idle(&self) -> bool {
        self.active_cost == 0 && self.waiting_request_count == 0
    }
}

/// Remembers enough of the foreground's senders to tell whether any differs from a given one.
struct RecentSenders<T> {
    latest: Option<(T, Instant)>,
    /// The last request of any other sender.
    other_time: Option<Instant>,
}

impl<T: Copy + PartialEq> RecentSenders<T> {
    const EMPTY: Self = Self { latest: None, other_time: None };

    fn get_other_time(&self, sender: T) -> Option<Instant> {
        self.latest.filter(|latest| latest.0 != sender).map(|latest| latest.1).or(self.other_time)
    }

    fn record_sender(&mut self, sender: T, now: Instant) {
        (self.other_time, self.latest) = (self.get_other_time(sender), Some((sender, now)));
    }

    fn has_other_sender(&self, sender: T, now: Instant) -> bool {
        self.get_other_time(sender).is_some_and(|time| now < time + FOREGROUND_DURATION)
    }
}

/// `T` notifies a waiter.
pub(super) struct FairQueues<T> {
    pub(super) accounts: BTreeMap<PublicKey, Box<Account<T>>>,
    eviction_threshold: usize,
    classes: [ClassQueue; CLASS_COUNT],
    foreground_keys: RecentSenders<PublicKey>,
    foreground_connections: RecentSenders<Option<ConnectionId>>,
    /// The first and the last small request since a gap of [`FOREGROUND_DURATION`].
    foreground_period: Option<(Instant, Instant)>,
    busy_until: Option<Instant>,
    bulk_pacer: BulkPacer,
    pub(super) repair_pacer: BulkPacer,
}

impl<T> Default for FairQueues<T> {
    fn default() -> Self {
        Self {
            accounts: BTreeMap::new(),
            eviction_threshold: 0,
            classes: Default::default(),
            foreground_keys: RecentSenders::EMPTY,
            foreground_connections: RecentSenders::EMPTY,
            foreground_period: None,
            busy_until: None,
            bulk_pacer: BulkPacer::default(),
            repair_pacer: BulkPacer::default(),
        }
    }
}

impl<T> FairQueues<T> {
    pub(super) fn get_account(&mut self, key: PublicKey) -> &mut Account<T> {
        self.accounts.entry(key).or_insert_with(|| {
            let create_flow = |_| Flow { active_cost: 0, finish_tag: 0, waiters: VecDeque::new() };
            Box::new(Account { flows: std::array::from_fn(create_flow), load: Load::default() })
        })
    }

    fn get_flow(&mut self, key: PublicKey, class: WorkClass) -> &mut Flow<T> {
        &mut self.get_account(key).flows[class as usize]
    }

    pub(super) fn evict_idle_accounts(&mut self, now: Instant) {
        if self.accounts.len() >= self.eviction_threshold {
            let has_work = |flow: &Flow<T>| flow.active_cost > 0 || !flow.waiters.is_empty();
            self.accounts.retain(|_, it| !it.load.is_idle(now) || it.flows.iter().any(has_work));
            self.eviction_threshold = self.accounts.len() + ACCOUNTS_PER_EVICTION;
        }
    }

    pub(super) fn has_waiters(&self, class: WorkClass) -> bool {
        !self.classes[class as usize].waiting_flows.is_empty()
    }

    pub(super) fn mark_busy(&mut self, now: Instant) {
        self.busy_until = Some(now + BUSY_DURATION);
    }

    /// Returns the earliest time since which a class has had work and finished none. Queued writes also
    /// advance with a checkpoint, which last did so at `checkpoint_time`.
    pub(super) fn get_progress_time(&self, checkpoint_time: Option<Instant>) -> Option<Instant> {
        let get_time = |(class, queue): (WorkClass, &ClassQueue)| {
            let is_queued = class.writes_records() && queue.active_cost == 0;
            Some(queue.progress_time?).max(checkpoint_time.filter(|_| is_queued))
        };
        WorkClass::ALL.into_iter().zip(&self.classes).filter_map(get_time).min()
    }

    /// Returns whether callers have waited for [`MAX_STALL_TIME`] while no work of `class` was in progress.
    pub(super) fn is_stalled(&self, class: WorkClass, now: Instant) -> bool {
        let queue = &self.classes[class as usize];
        queue.active_cost == 0
            && queue.progress_time.is_some_and(|time| now >= time + MAX_STALL_TIME)
    }

    pub(super) fn is_busy(&self, now: Instant) -> bool {
        Some(now) < self.busy_until
    }

    /// Returns whether the foreground has recently used a connection other than `connection_id`.
    pub(super) fn has_other_connection(
        &self,
        connection_id: Option<ConnectionId>,
        now: Instant,
    ) -> bool {
        self.foreground_connections.has_other_sender(connection_id, now)
    }

    /// Small requests yield to other credentials. Other work also yields to its own credential's
    /// other connections.
    fn is_contended(&self, work: &Work, now: Instant) -> bool {
        let has_other_key = self.foreground_keys.has_other_sender(work.key, now);
        let is_ongoing = self.foreground_period.is_some_and(|(first_time, last_time)| {
            now < last_time + MIN_OWN_FOREGROUND_DURATION + (last_time - first_time)
        });
        match work.class.is_small() {
            true => has_other_key,
            false => {
                (has_other_key || is_ongoing) && self.has_other_connection(work.connection_id, now)
            }
        }
    }

    /// Starts `work` if its window, the pause of its class and `fill` allow it.
    fn start_if_allowed(&mut self, work: &Work, fill: f64, now: Instant) -> bool {
        let (class, index) = (work.class, work.class as usize);
        let Flow { active_cost, finish_tag, .. } = *self.get_flow(work.key, class);
        let queue = &self.classes[index];
        let active_cost = if class.is_small() { active_cost } else { queue.active_cost };
        let is_behind = match class.is_small() {
            true => finish_tag <= queue.virtual_time,
            // Small edits alone can keep the fill above the usual limit of the other classes.
            false => queue.last_start_time.is_none_or(|time| now >= time + STARVATION_TIME),
        };
        if active_cost >= class.get_window(self.is_contended(work, now))
            || Some(now) < queue.resume_time
            || fill >= class.get_fill_limit(is_behind)
        {
            return false;
        }
        let (queue, cost) = (&mut self.classes[index], class.compute_cost(work.byte_count));
        queue.active_cost += cost;
        queue.last_start_time = Some(now);
        queue.progress_time.get_or_insert(now);
        queue.virtual_time = queue.virtual_time.max(finish_tag);
        let finish_tag = queue.virtual_time + cost;
        let account = self.get_account(work.key);
        account.flows[index].active_cost += cost;
        account.flows[index].finish_tag = finish_tag;
        account.load.record_work(work, now);
        true
    }

    /// Starts newly arrived `work` unless it must be queued, and returns whether it did.
    pub(super) fn try_start_work(&mut self, work: &Work, fill: f64, now: Instant) -> bool {
        if work.is_foreground {
            let period = self
                .foreground_period
                .filter(|(_, last_time)| now < *last_time + FOREGROUND_DURATION);
            self.foreground_period = Some((period.map_or(now, |(first_time, _)| first_time), now));
            self.foreground_keys.record_sender(work.key, now);
            self.foreground_connections.record_sender(work.connection_id, now);
        }
        !self.has_waiters(work.class) && self.start_if_allowed(work, fill, now)
    }

    pub(super) fn queue_work(&mut self, work: Work, waiter: T, now: Instant) {
        if work.connection_id.is_some() {
            let queue = &mut self.classes[work.class as usize];
            queue.waiting_request_count += 1;
            queue.progress_time.get_or_insert(now);
        }
        let waiters = &mut self.get_flow(work.key, work.class).waiters;
        waiters.push_back((work, waiter, now));
        if waiters.len() == 1 {
            self.queue_flow(work.key, work.class);
        }
    }

    fn queue_flow(&mut self, key: PublicKey, class: WorkClass) {
        let finish_tag = self.get_flow(key, class).finish_tag;
        let queue = &mut self.classes[class as usize];
        queue.waiting_flows.insert((finish_tag.max(queue.virtual_time), key));
    }

    /// Starts and returns the waiting work of `class` that may start now, in fair order.
    pub(super) fn start_waiting_work(
        &mut self,
        class: WorkClass,
        fill: f64,
        now: Instant,
        is_cancelled: fn(&T) -> bool,
    ) -> Vec<(Work, T)> {
        let (mut started, mut blocked_flows) = (Vec::new(), Vec::new());
        while let Some((start_tag, key)) = self.classes[class as usize].waiting_flows.pop_first() {
            let (work, waiter, queue_time) =
                self.get_flow(key, class).waiters.pop_front().expect("the flow is waiting");
            if now - queue_time >= BUSY_WAIT_TIME && work.connection_id.is_some() {
                self.mark_busy(now);
            }
            if is_cancelled(&waiter) {
                // Its connection has closed.
            } else if self.start_if_allowed(&work, fill, now) {
                self.get_account(key).load.wait_time += now - queue_time;
                started.push((work, waiter));
            } else {
                self.get_flow(key, class).waiters.push_front((work, waiter, queue_time));
                blocked_flows.push((start_tag, key));
                if class.is_small() { continue } else { break }
            }
            let queue = &mut self.classes[class as usize];
            queue.waiting_request_count -= usize::from(work.connection_id.is_some());
            queue.progress_time = queue.progress_time.filter(|_| !queue.is_idle());
            if !self.get_flow(key, class).waiters.is_empty() {
                self.queue_flow(key, class);
            }
        }
        self.classes[class as usize].waiting_flows.extend(blocked_flows);
        started
    }

    pub(super) fn finish_work(&mut self, work: &Work, start_time: Instant, now: Instant) {
        let (class, cost) = (work.class, work.class.compute_cost(work.byte_count));
        self.get_flow(work.key, class).active_cost -= cost;
        let queue = &mut self.classes[class as usize];
        queue.active_cost -= cost;
        queue.progress_time = (!queue.is_idle()).then_some(now);
        queue.last_finish_time = Some(now);
        if work.is_foreground {
            let bulk = &self.classes[WorkClass::BulkWrite as usize];
            let overlaps_bulk_write =
                bulk.active_cost > 0 || bulk.last_finish_time > Some(start_time);
            self.bulk_pacer.record_request(class, now - start_time, overlaps_bulk_write);
            let overlaps_repair =
                [WorkClass::Repair, WorkClass::UrgentRepair].iter().any(|class| {
                    let finish_time = self.classes[*class as usize].last_finish_time;
                    finish_time.is_some_and(|time| time + REPAIR_DURATION > start_time)
                });
            self.repair_pacer.record_request(class, now - start_time, overlaps_repair);
        } else if !class.is_small() {
            let pause = match class {
                WorkClass::BulkWrite if self.foreground_keys.has_other_sender(work.key, now) => {
                    self.bulk_pacer.compute_pause(now - start_time)
                }
                WorkClass::Repair => {
                    let max_seconds = work.byte_count as f64 / MIN_REPAIR_BYTES_PER_SECOND as f64;
                    let max_pause = start_time + Duration::from_secs_f64(max_seconds) - now;
                    self.repair_pacer.compute_pause(now - start_time).min(max_pause)
                }
                _ => class.compute_pause(now - start_time),
            };
            self.classes[class as usize].resume_time =
                self.is_contended(work, now).then(|| now + pause);
        }
    }
}

#[cfg(test)]
mod tests;
