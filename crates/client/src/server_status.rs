//! Probes servers for their capacity, and caches the replies.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};
use truckee_format::Encoding;
use truckee_protocol::{
    MAX_QUARANTINE_COUNT, Placement, RackLayout, Reply, Request, ServerId, ServerState,
    ServerStatus, ShareSet,
};
use truckee_transport::{CallError, Lane, Transfer};

use crate::{Client, File};

/// How long a server's answer about its capacity, or its silence, is trusted.
const STATUS_LIFETIME: Duration = Duration::from_secs(5);
/// A server with less free space could become full within [`STATUS_LIFETIME`].
const AMPLE_FREE_BYTES: u64 = 4 << 30;
/// The margin of an estimate of disk space over a share's data, for its hashes, padding and log records.
const SHARE_OVERHEAD_FACTOR: u64 = 2;
/// How long a creation waits for one server before it picks another.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A client with a long timeout waits for this fraction of it instead.
const PROBE_TIMEOUT_DIVISOR: u32 = 7;
/// The pause before a probe is sent again on a new connection.
pub(crate) const RESEND_DELAY: Duration = Duration::from_millis(10);

/// Starts the transfer that concurrent probes share.
pub(crate) fn start_probe_transfer() -> Transfer {
    Transfer::new(Encoding::default().tolerated_liars())
}

/// Sums `free_sizes`, each cut to the most that `write_quorum` servers have.
fn sum_usable_bytes(mut free_sizes: Vec<u64>, write_quorum: usize) -> u64 {
    free_sizes.sort_unstable_by(|left, right| right.cmp(left));
    let limit = free_sizes.get(write_quorum.saturating_sub(1)).copied().unwrap_or(0);
    free_sizes.iter().fold(0, |sum, size| sum.saturating_add(limit.min(*size)))
}

impl Client {
    /// Returns the bytes that the grid's active servers can hold, and how many of them are free.
    ///
    /// They are raw bytes, before the expansion by the erasure code, of the servers that answer.
    /// A server's reserve is not free. A server that refuses new data has no free bytes. A write needs
    /// room on a write quorum, so no server counts for more than that many servers each have.
    /// While fewer than that answer, it asks again until the client's timeout.
    pub async fn measure_capacity(&self) -> (u64, u64) {
        let (roster, deadline) =
            (self.0.pool.get_roster(), Instant::now() + self.0.options.timeout);
        let layout = RackLayout::from_roster(&roster);
        let quorums = layout
            .resolve_encoding(Encoding::default())
            .and_then(|encoding| layout.compute_quorums(&encoding));
        let needed_count = quorums.map_or(0, |quorums| usize::from(quorums.write));
        let servers = roster.servers.iter().filter(|entry| entry.state == ServerState::Active);
        self.forget_low_space_statuses();
        loop {
            let (transfer, probe_deadline) =
                (start_probe_transfer(), Instant::now() + PROBE_TIMEOUT);
            join_all(
                servers.clone().map(|entry| self.probe_server(entry.id, &transfer, probe_deadline)),
            )
            .await;
            let has_answered = |server: &ServerId| {
                self.0.server_statuses.lock().get(server).is_some_and(|(_, it)| it.is_some())
            };
            if servers.clone().filter(|entry| has_answered(&entry.id)).count() >= needed_count
                || probe_deadline >= self.0.pool.postpone_deadline(deadline)
            {
                break;
            }
            sleep_until(probe_deadline).await;
            self.0.server_statuses.lock().retain(|_, (_, status)| status.is_some());
        }
        let statuses = self.0.server_statuses.lock();
        let (mut capacity, mut free_sizes) = (0, Vec::new());
        for status in servers.filter_map(|entry| statuses.get(&entry.id)?.1) {
            capacity = status.capacity_bytes.saturating_add(capacity);
            if status.accepts_new_shares {
                let reserve_bytes = ServerStatus::compute_reserve(status.capacity_bytes);
                free_sizes.push(status.free_bytes.saturating_sub(reserve_bytes));
            }
        }
        (capacity, sum_usable_bytes(free_sizes, needed_count))
    }

    /// Returns whether every write quorum of the servers of `file` has one that reports no space for its
    /// share of `byte_count` bytes. Only an answer of at least 4 GiB free is cached, for 5 s.
    pub async fn lacks_space(&self, file: &File, byte_count: u64) -> bool {
        let share_bytes = byte_count.div_ceil(file.get_encoding().needed_shares() as u64);
        let needed_bytes = share_bytes.saturating_mul(SHARE_OVERHEAD_FACTOR);
        if !self.lacks_free_bytes(file, needed_bytes.max(AMPLE_FREE_BYTES)).await {
            return false;
        }
        self.forget_low_space_statuses();
        self.lacks_free_bytes(file, needed_bytes).await
    }

    fn forget_low_space_statuses(&self) {
        self.0.server_statuses.lock().retain(|_, (_, status)| {
            status.is_none_or(|status| status.free_bytes >= AMPLE_FREE_BYTES)
        });
    }

    /// Like [`Self::lacks_space`], for `needed_bytes` on each server beyond its reserve, with cached answers.
    async fn lacks_free_bytes(&self, file: &File, needed_bytes: u64) -> bool {
        let placement = file.shared.remote.get_placement();
        let (transfer, deadline) = (&start_probe_transfer(), Instant::now() + PROBE_TIMEOUT);
        let fetch_status = |(index, server)| async move {
            self.probe_server(server, transfer, deadline).await;
            (index, self.0.server_statuses.lock().get(&server).and_then(|(_, status)| *status))
        };
        let members =
            placement.get_all_shares().iter().zip(placement.members.iter().map(|it| it.server));
        let mut replies = FuturesUnordered::from_iter(members.map(fetch_status));
        let (mut live_shares, mut ample_shares) = (ShareSet::default(), ShareSet::default());
        while let Some((index, status)) = replies.next().await {
            let Some(status) = status else { continue };
            live_shares.insert(index);
            let reserve_bytes = ServerStatus::compute_reserve(status.capacity_bytes);
            if status.accepts_new_shares
                && status.free_bytes.saturating_sub(reserve_bytes) >= needed_bytes
            {
                ample_shares.insert(index);
            }
            if placement.quorums.is_write_quorum(ample_shares) {
                return false;
            }
        }
        let full_shares = live_shares.difference(ample_shares);
        !placement.quorums.is_write_quorum(placement.get_all_shares().difference(full_shares))
    }

    pub(crate) async fn probe_server(
        &self,
        server: ServerId,
        transfer: &Transfer,
        deadline: Instant,
    ) {
        let now = Instant::now();
        if self
            .0
            .server_statuses
            .lock()
            .get(&server)
            .is_some_and(|(time, _)| now < *time + STATUS_LIFETIME)
        {
            return;
        }
        let probe_timeout = PROBE_TIMEOUT.max(self.0.options.timeout / PROBE_TIMEOUT_DIVISOR);
        let send_request = |request| {
            self.0.pool.send_in_transfer(server, Lane::Interactive, request, None, Some(transfer))
        };
        let response = async {
            loop {
                match send_request(Request::GetStatus).await {
                    // Unlike a refused connection, a lost one does not show that the server is down.
                    Err(CallError::ConnectionLost) => sleep(RESEND_DELAY).await,
                    Err(CallError::TimedOut) if probe_timeout > PROBE_TIMEOUT => {
                        sleep(RESEND_DELAY).await
                    }
                    result => return result,
                }
            }
        };
        let mut deadline =
            self.0.pool.postpone_deadline(deadline).min(Instant::now() + probe_timeout);
        let response = transfer.wait_until(&mut deadline, response).await;
        let Some(Ok(Ok(Reply::Status(status)))) = response else {
            return self.remember_status(server, None);
        };
        let mut quarantines = Vec::new();
        if status.has_quarantines
            && let Some(Ok(Ok(Reply::Quarantines(servers)))) =
                transfer.wait_until(&mut deadline, send_request(Request::GetQuarantines)).await
        {
            quarantines.extend(servers.iter().take(MAX_QUARANTINE_COUNT));
        }
        self.0.reported_quarantines.lock().insert(server, quarantines);
        self.remember_status(server, Some(status));
    }

    /// Returns whether more members of `placement` than it tolerates liars call `server` quarantined.
    pub(crate) fn is_quarantined(&self, server: &ServerId, placement: &Placement) -> bool {
        let reports = self.0.reported_quarantines.lock();
        let reports = placement.members.iter().filter_map(|member| reports.get(&member.server));
        reports.filter(|servers| servers.contains(server)).count()
            > placement.encoding.tolerated_liars()
    }

    pub(crate) fn remember_status(&self, server: ServerId, status: Option<ServerStatus>) {
        self.0.server_statuses.lock().insert(server, (Instant::now(), status));
    }

    pub(crate) fn remember_full_disk(&self, server: ServerId) {
        if let Some((time, Some(status))) = self.0.server_statuses.lock().get_mut(&server) {
            (*time, status.accepts_new_shares) = (Instant::now(), false);
        }
    }

    pub(crate) fn is_full(&self, server: &ServerId) -> bool {
        let status = self.0.server_statuses.lock().get(server).and_then(|(_, status)| *status);
        status.is_some_and(|status| !status.accepts_new_shares)
    }

    pub(crate) fn has_room(&self, server: &ServerId) -> bool {
        let status = self.0.server_statuses.lock().get(server).and_then(|(_, status)| *status);
        status.is_some_and(|status| status.accepts_new_shares)
    }
}

impl File {
    /// Returns whether over f of the file's servers have just said that requests wait for their disks.
    pub fn are_servers_busy(&self) -> bool {
        self.shared.remote.are_servers_busy()
    }
}

#[cfg(test)]
mod tests {
    use super::sum_usable_bytes;

    #[test]
    fn space_of_fewer_servers_than_a_write_quorum_is_not_free() {
        assert_eq!(sum_usable_bytes(vec![100; 10], 7), 1000);
        assert_eq!(sum_usable_bytes([&[1; 4][..], &[100; 6]].concat(), 7), 10);
        assert_eq!(sum_usable_bytes(vec![100; 6], 7), 0);
        assert_eq!(sum_usable_bytes([&[u64::MAX; 2][..], &[100; 8]].concat(), 7), 1000);
    }
}
