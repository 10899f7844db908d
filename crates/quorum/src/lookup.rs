//! Finds a file's placement with no metadata server, by asking servers in rendezvous order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep_until, timeout_at};
use truckee_format::{Encoding, Entropy, FileId};
use truckee_protocol::{
    Epoch, FileRequest, Reply, Request, ServerId, SignedPlacement, rank_servers,
};
use truckee_transport::{Lane, Pool, Transfer};

use crate::{Failure, RemoteFile, Unavailable};

/// The first wave asks this many servers, and each later wave four times as many.
const FIRST_WAVE_SIZE: usize = 4;
const WAVE_DELAY: Duration = Duration::from_millis(100);
/// The pause before asking again, when a holder may be among the servers that did not answer.
const RETRY_DELAY: Duration = Duration::from_millis(250);
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// One handle's searches for a newer placement.
#[derive(Default)]
pub(crate) struct LookupState {
    /// The running search. It is cancelled with its last caller.
    search: Option<WeakShared<BoxFuture<'static, ()>>>,
    /// When the last search began, if it found nothing.
    failure_time: Option<Instant>,
}

/// Returns the first valid placement of at least `min_epoch`.
async fn search_servers(
    pool: &Pool,
    file_id: FileId,
    min_epoch: Epoch,
    deadline: &mut Instant,
) -> Result<Arc<SignedPlacement>, BTreeMap<ServerId, Failure>> {
    let roster = pool.get_roster();
    let mut unasked = rank_servers(&roster, &file_id).into_iter();
    let mut failures = BTreeMap::new();
    let mut pending = FuturesUnordered::new();
    let mut wave_size = FIRST_WAVE_SIZE;
    let transfer = Transfer::new(Encoding::default().tolerated_liars());
    while Instant::now() < *deadline {
        for entry in unasked.by_ref().take(wave_size) {
            let (server, request) = (entry.id, Request::File(file_id, FileRequest::Locate));
            let response =
                pool.send_in_transfer(server, Lane::Interactive, request, None, Some(&transfer));
            pending.push(async move { (server, response.await) });
            failures.insert(server, Failure::Silent);
        }
        wave_size = wave_size.saturating_mul(4);
        if pending.is_empty() {
            break;
        }
        let wave_end = (*deadline).min(Instant::now() + WAVE_DELAY);
        while let Some(Ok(Some((server, result)))) =
            transfer.wait_until(deadline, timeout_at(wave_end, pending.next())).await
        {
            let failure = match result {
                Ok(Ok(Reply::Placement(placement)))
                    if placement.epoch >= min_epoch
                        && pool.get_roster().check_placement(&file_id, &placement).is_ok() =>
                {
                    return Ok(placement);
                }
                Ok(Ok(_)) => Failure::InvalidReply,
                Ok(Err(refusal)) => Failure::from_refusal(refusal, &roster, &file_id),
                Err(error) => Failure::Call(error),
            };
            if failure.get_tombstone().is_some() {
                return Err(BTreeMap::from([(server, failure)]));
            }
            failures.insert(server, failure);
        }
    }
    Err(failures)
}

impl RemoteFile {
    /// Finds the servers of `file_id`.
    ///
    /// Only a signed deletion proves that a file is gone, so a failed search is [`Unavailable`].
    pub async fn locate(
        pool: &Pool,
        entropy: &Entropy,
        file_id: FileId,
        mut deadline: Instant,
    ) -> Result<Self, Unavailable> {
        loop {
            let serial = pool.get_roster().serial;
            let attempt_deadline =
                pool.postpone_deadline(deadline).min(Instant::now() + REFRESH_INTERVAL);
            let mut extended_deadline = attempt_deadline;
            let failures =
                match search_servers(pool, file_id, Epoch(0), &mut extended_deadline).await {
                    Ok(placement) => {
                        return Ok(Self::new(pool.clone(), entropy.clone(), placement));
                    }
                    Err(failures) => failures,
                };
            deadline += extended_deadline - attempt_deadline;
            let roster = pool.get_roster();
            let may_succeed = roster.serial > serial
                || Instant::now() >= extended_deadline
                || failures.values().any(Failure::is_transient);
            let retry_time = Instant::now() + RETRY_DELAY;
            if !may_succeed || retry_time + WAVE_DELAY >= pool.postpone_deadline(deadline) {
                let failures = failures
                    .into_iter()
                    .map(|(server, failure)| (roster.get_server_name(&server), failure));
                return Err(Unavailable {
                    operation: "locating the file",
                    needed_count: 1,
                    usable_count: 0,
                    failures: failures.collect(),
                });
            }
            sleep_until(retry_time).await;
        }
    }

    /// Like [`RemoteFile::refresh_placement`], but gives up at `deadline`.
    pub async fn refresh_placement_until(&self, deadline: Instant) {
        let deadline = self.get_pool().postpone_deadline(deadline);
        if Instant::now() < deadline {
            let _ = timeout_at(deadline, Box::pin(self.clone().refresh_placement())).await;
        }
    }

    /// Looks beyond the known members for a newer placement, in case all of them are gone.
    ///
    /// Concurrent callers share one search. It does nothing if a recent search has found nothing; one
    /// that has found a placement may have met an outdated redirect.
    pub async fn refresh_placement(self) {
        let search = {
            let lookup = &mut self.0.state.lock().lookup;
            if lookup.failure_time.is_some_and(|time| time.elapsed() < REFRESH_INTERVAL) {
                return;
            }
            let running = lookup.search.as_ref().and_then(WeakShared::upgrade);
            let search =
                running.unwrap_or_else(|| self.clone().search_newer_placement().boxed().shared());
            lookup.search = search.downgrade();
            search
        };
        search.await
    }

    async fn search_newer_placement(self) {
        let (start_time, min_epoch) = (Instant::now(), self.get_placement().epoch.get_next());
        let (pool, mut deadline) = (self.get_pool(), start_time + REFRESH_INTERVAL);
        let result = search_servers(pool, self.get_file_id(), min_epoch, &mut deadline).await;
        let has_moved = result.is_ok_and(|placement| self.follow_move(&placement))
            || self.get_placement().epoch >= min_epoch;
        let failure_time = (!has_moved).then_some(start_time);
        self.0.state.lock().lookup = LookupState { search: None, failure_time };
    }
}
