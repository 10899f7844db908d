//! Holds reads back in the client while the file's servers are overloaded.
//!
//! Callers that do not slow down would otherwise fill the connections with requests that time out
//! before they are answered, and writes would wait behind all of them.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use truckee_protocol::Member;
use truckee_transport::CallError;

use crate::{Failure, RemoteFile, Unavailable};

/// The servers count as overloaded while their median round trip is above this.
const CONGESTED_LATENCY: Duration = Duration::from_millis(400);
/// The reads that one handle keeps in flight then.
const MAX_CONGESTED_READS: usize = 4;

pub(crate) struct CongestionGate(Semaphore);

impl Default for CongestionGate {
    fn default() -> Self {
        Self(Semaphore::new(MAX_CONGESTED_READS))
    }
}

impl RemoteFile {
    /// Waits until a read may send its requests. It holds the result until they are answered.
    ///
    /// It fails halfway to `deadline`, so that an admitted read has time to succeed.
    pub(crate) async fn admit_read(
        &self,
        deadline: Instant,
    ) -> Result<Option<SemaphorePermit<'_>>, Unavailable> {
        let permits = &self.0.congestion_gate.0;
        if let Ok(permit) = permits.try_acquire() {
            return Ok(Some(permit));
        }
        let placement = self.get_placement();
        let latency = self.rank_shares(&placement, placement.get_all_shares()).median_latency;
        if latency <= Some(CONGESTED_LATENCY) {
            return Ok(None);
        }
        let permit = timeout((deadline - Instant::now()) / 2, permits.acquire()).await;
        permit.map(Result::ok).map_err(|_| {
            let roster = self.0.pool.get_roster();
            let describe_member = |member: &Member| {
                (roster.get_server_name(&member.server), Failure::Call(CallError::QueueFull))
            };
            Unavailable {
                operation: "reading from overloaded servers",
                needed_count: placement.quorums.read.into(),
                usable_count: 0,
                failures: placement.members.iter().map(describe_member).collect(),
            }
        })
    }
}
