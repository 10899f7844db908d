//! Delivers what a client still has to send before its process exits.

use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Client;
use crate::client::SharedFile;

/// A straggler has this long, plus [`STRAGGLER_ROUND_TRIPS`] median round trips, to answer.
pub(crate) const BASE_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(150);
/// Enough for TCP, TLS, admission and one request.
const STRAGGLER_ROUND_TRIPS: u32 = 4;
/// A server that keeps a request waiting says that it is busy within this time.
const MAX_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(1500);

impl Drop for SharedFile {
    /// Queues the last root, so that a program that returns from `main` normally still sends it.
    fn drop(&mut self) {
        if tokio::runtime::Handle::try_current().is_ok() {
            self.remote.publish_root();
        }
    }
}

/// Makes [`Client::flush_requests`] wait for a background task, until it is dropped.
pub struct CleanupGuard(watch::Receiver<()>);

impl CleanupGuard {
    /// Waits until a flush has begun.
    pub async fn wait_for_flush(&mut self) {
        let _ = self.0.changed().await;
    }
}

impl Client {
    /// Registers deferred work that should precede the process's exit.
    pub fn register_cleanup(&self) -> CleanupGuard {
        CleanupGuard(self.0.cleanups.subscribe())
    }

    /// Delivers the requests that no operation waited for: writes to the shares beyond a quorum, the root
    /// of each file's last write, staging discards and unpins. Call it before the process exits.
    ///
    /// A silent server may double the client's lifetime, by up to 1.5 s. One that says that it is busy
    /// is waited for up to the client's timeout.
    ///
    /// An acknowledged write is durable without it. But if its root is never sent, the servers must
    /// recover it, which delays the file's next read by up to about a second.
    pub async fn flush_requests(&self) {
        self.0.cleanups.send_replace(());
        let _ = timeout(MAX_STRAGGLER_TIMEOUT, self.0.cleanups.closed()).await;
        // An exit within a commit for other writers would leave its proposal unfinished.
        let _drain =
            timeout(MAX_STRAGGLER_TIMEOUT, self.0.submission_limit.drain_submissions()).await;
        self.publish_roots();
        self.release_cache_leases();
        let (pool, roster) = (self.get_pool(), self.get_pool().get_roster());
        if pool.has_paused_since(self.0.start_time) {
            // The pause may have ended a handshake, so that no probe would follow a creation's request.
            let _ = timeout(MAX_STRAGGLER_TIMEOUT, self.0.unfinished_creations.closed()).await;
        }
        // The estimate is zero for a server that was never contacted, and `None` for one that is down.
        let mut latencies: Vec<_> = (roster.servers.iter())
            .filter_map(|entry| Some((pool.estimate_latency(entry.id)?, entry.id)))
            .filter(|(latency, server)| {
                !latency.is_zero() && !self.0.bypassed_servers.lock().contains(server)
            })
            .collect();
        latencies.sort();
        let Some(&(median, _)) = latencies.get(latencies.len() / 2) else { return };
        let silence_timeout = (BASE_STRAGGLER_TIMEOUT + STRAGGLER_ROUND_TRIPS * median)
            .max(self.0.start_time.elapsed())
            .min(MAX_STRAGGLER_TIMEOUT);
        // A connection keeps its order, so the answer to a probe shows that earlier requests arrived.
        let probe_server = async |(latency, server)| {
            // The time for which a server has already been silent counts against its limit.
            let (mut probe, mut limit) =
                (pool.probe(server), silence_timeout.saturating_sub(latency));
            while timeout(limit, &mut probe).await.is_err() && pool.is_busy(server) {
                limit = BASE_STRAGGLER_TIMEOUT;
            }
        };
        let probes = join_all(latencies.into_iter().map(probe_server));
        let _ = timeout(self.0.options.timeout, probes).await;
        // The servers that have stayed silent get the last roots from their peers.
        pool.get_flush_signal().send_replace(silence_timeout / 2);
        let _ = timeout(silence_timeout, pool.get_flush_signal().closed()).await;
    }
}
