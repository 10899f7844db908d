//! Reports the lowest read quorum of this server's shares to its witnesses, and keeps their reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use truckee_protocol::{
    MIN_UNREPORTED_READ_QUORUM, Placement, Refusal, Reply, Request, Response, ServerId,
    WitnessedQuorum, select_witnesses,
};
use truckee_store::{Disk, StoreError};
use truckee_transport::Lane;

use crate::Server;
use crate::rollback::WitnessTable;
use crate::rollback::state_file::{
    read_state_file, save_state_file, scrub_state_file, write_state_file,
};

const REPORTS_PATH: &str = "peer-quorums";
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A witness may have been wiped or replaced, so each gets the report again after this time.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct ReadQuorums {
    disk: Arc<dyn Disk>,
    /// The lowest read quorum of this server's shares, up to `MIN_UNREPORTED_READ_QUORUM`. It is
    /// `None` until a smaller one is seen or a sweep has visited every share.
    lowest_quorum: watch::Sender<Option<u8>>,
    /// The lowest read quorum that enough witnesses have saved since the start.
    spread_quorum: AtomicU8,
    /// One entry for each live server of the roster, at most. The file may lack a report of
    /// `MIN_UNREPORTED_READ_QUORUM`, which is assumed anyway.
    reports: Mutex<BTreeMap<ServerId, WitnessedQuorum>>,
    save_lock: tokio::sync::Mutex<()>,
}

impl ReadQuorums {
    /// Blocks.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        witness_table: &WitnessTable,
    ) -> Result<Self, StoreError> {
        let reports = read_state_file(&*disk, REPORTS_PATH)?.unwrap_or_else(|| {
            let servers = witness_table.list_servers().into_iter();
            let reports: BTreeMap<_, _> =
                servers.map(|id| (id, WitnessedQuorum::Unreported)).collect();
            if let Err(error) = write_state_file(&*disk, REPORTS_PATH, &reports) {
                tracing::warn!(%error, path = REPORTS_PATH, "cannot save the peers' read quorums");
            }
            reports
        });
        Ok(Self {
            reports: Mutex::new(reports),
            disk,
            lowest_quorum: watch::Sender::new(None),
            spread_quorum: AtomicU8::new(MIN_UNREPORTED_READ_QUORUM),
            save_lock: Default::default(),
        })
    }

    pub(crate) async fn scrub_file(&self) {
        let _guard = self.save_lock.lock().await;
        let reports = self.reports.lock().clone();
        scrub_state_file(&self.disk, REPORTS_PATH, reports).await;
    }

    fn lower_quorum(&self, quorum: u8) {
        self.lowest_quorum.send_if_modified(|lowest| {
            lowest.is_none_or(|lowest| quorum < lowest) && lowest.replace(quorum) != Some(quorum)
        });
    }

    /// Records that the server has a share with the read quorum `quorum`.
    pub(crate) fn record_share(&self, quorum: u8) {
        if quorum < MIN_UNREPORTED_READ_QUORUM {
            self.lower_quorum(quorum);
        }
    }

    /// Records that every share has been passed to [`Self::record_share`].
    pub(crate) fn record_sweep(&self) {
        self.lower_quorum(MIN_UNREPORTED_READ_QUORUM);
    }

    /// Fails unless the server may take a share with the read quorum `quorum`.
    pub(crate) fn check_reported(&self, quorum: u8) -> Result<(), Refusal> {
        if quorum < self.spread_quorum.load(Ordering::Relaxed) {
            return Err(Refusal::Syncing);
        }
        Ok(())
    }
}

impl Server {
    /// Sends `quorum` to `witnesses`, and yields each with whether it has saved the report in time.
    fn send_reports(
        &self,
        witnesses: &[ServerId],
        quorum: u8,
    ) -> impl Stream<Item = (ServerId, bool)> + Unpin + use<> {
        let send_report = |&witness: &ServerId| {
            let request = Request::KeepReadQuorum(quorum);
            let response = self.pool.send(witness, Lane::Interactive, request, None);
            async move { (witness, matches!(timeout(REPORT_TIMEOUT, response).await, Ok(Ok(Ok(_))))) }
        };
        witnesses.iter().map(send_report).collect::<FuturesUnordered<_>>()
    }

    /// Tries once to make [`ReadQuorums::check_reported`] pass for `placement`, unless it does.
    pub(crate) async fn report_read_quorum(&self, placement: &Placement) {
        let (roster, quorum) = (self.pool.get_roster(), placement.quorums.read);
        if self.read_quorums.check_reported(quorum).is_ok() {
            return;
        }
        // The members are probably up, even if most of the grid is down.
        let members = placement.members.iter().map(|member| member.server);
        let servers = BTreeSet::from_iter(members.chain(select_witnesses(&roster, &self.id)));
        let servers = Vec::from_iter(servers.into_iter().filter(|server| *server != self.id));
        let live_count =
            roster.servers.iter().filter_map(|entry| roster.get_live_server(&entry.id)).count();
        let mut replies = self.send_reports(&servers, quorum);
        let mut holder_count = 1;
        while !WitnessedQuorum::is_report_spread(holder_count, live_count) {
            let Some((_, is_saved)) = replies.next().await else {
                tracing::warn!(quorum, holder_count, "too few witnesses for a small read quorum");
                return;
            };
            holder_count += usize::from(is_saved);
        }
        self.read_quorums.record_share(quorum);
        self.read_quorums.spread_quorum.fetch_min(quorum, Ordering::Relaxed);
    }

    /// Sends the lowest read quorum to every witness, until each has saved it.
    pub(crate) async fn run_quorum_reports(&self) {
        let mut receiver = self.read_quorums.lowest_quorum.subscribe();
        loop {
            let (lowest, deadline) =
                (*receiver.borrow_and_update(), Instant::now() + REPORT_INTERVAL);
            let send_until_saved = async {
                let Some(quorum) = lowest else { return std::future::pending().await };
                let mut witnesses = select_witnesses(&self.pool.get_roster(), &self.id);
                while !witnesses.is_empty() {
                    let retry_time = Instant::now() + REPORT_TIMEOUT;
                    let replies: Vec<_> = self.send_reports(&witnesses, quorum).collect().await;
                    witnesses.retain(|witness| !replies.contains(&(*witness, true)));
                    sleep_until(retry_time).await;
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = timeout_at(deadline, receiver.changed()) => {}
                () = send_until_saved => {}
            }
        }
    }

    /// Saves the report of `server`, unless it has reported a lower `quorum` before.
    pub(crate) async fn keep_read_quorum(&self, server: ServerId, quorum: u8) -> Response {
        let (table, quorum) = (&self.read_quorums, quorum.min(MIN_UNREPORTED_READ_QUORUM));
        let _guard = table.save_lock.lock().await;
        let mut reports = table.reports.lock().clone();
        let (earlier, report) = (reports.get(&server).copied(), WitnessedQuorum::Reported(quorum));
        if earlier.is_none_or(|earlier| report < earlier) {
            let roster = self.pool.get_roster();
            reports.insert(server, report);
            reports.retain(|server, _| roster.get_live_server(server).is_some());
            if earlier.is_some() || quorum < MIN_UNREPORTED_READ_QUORUM {
                let result = save_state_file(&table.disk, REPORTS_PATH, reports.clone()).await;
                result.map_err(|error| Refusal::StorageFailed(error.to_string()))?;
            }
            *table.reports.lock() = reports;
        }
        Ok(Reply::Done)
    }

    pub(crate) fn list_read_quorums(&self, servers: &[ServerId]) -> Response {
        if servers.len() >= MIN_UNREPORTED_READ_QUORUM.into() {
            return Err(Refusal::Invalid(format!(
                "the request names {MIN_UNREPORTED_READ_QUORUM} or more servers"
            )));
        }
        let reports = self.read_quorums.reports.lock();
        let get_quorum = |server| reports.get(server).copied().unwrap_or(WitnessedQuorum::Unknown);
        Ok(Reply::ReadQuorums(servers.iter().map(get_quorum).collect()))
    }
}
