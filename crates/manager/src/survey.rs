//! What a single scan must test for itself, and a running manager learns over time.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_protocol::{FileRequest, Reply, Request, ServerId};
use truckee_transport::Lane;

use crate::file::{FileKind, FileState, ShareCondition};
use crate::probe::PROBE_TIMEOUT;
use crate::{GridStatus, Manager};

/// A server reports a hung disk after 10 s.
const DISK_TEST_TIMEOUT: Duration = Duration::from_secs(13);
const FIRST_POLL_DELAY: Duration = Duration::from_millis(5);
const MAX_POLL_DELAY: Duration = Duration::from_secs(1);
/// A process that has not run for this long may see its requests time out.
const MAX_PAUSE: Duration = Duration::from_secs(2);
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SURVEY_RESTARTS: usize = 3;

/// Resolves after this process has been stopped for over `MAX_PAUSE`.
async fn wait_for_pause() {
    loop {
        let start_time = Instant::now();
        sleep(PAUSE_CHECK_INTERVAL).await;
        if start_time.elapsed() > MAX_PAUSE {
            return;
        }
    }
}

impl Manager {
    /// Probes the grid, and scans it unless `fetch_status` has the result. It starts again after a pause
    /// of the process, whose timeouts say nothing about the servers.
    pub(crate) async fn run_survey<F: Future<Output = Option<GridStatus>>>(
        &self,
        fetch_status: impl Fn() -> F,
    ) -> GridStatus {
        let mut restart_count = 0;
        loop {
            let survey = async {
                self.probe_grid_and_disks().await;
                if let Some(status) = fetch_status().await {
                    return status;
                }
                self.scan_grid(true, |_| {}).await;
                self.get_status()
            };
            tokio::select! {
                biased;
                () = wait_for_pause(), if restart_count < MAX_SURVEY_RESTARTS => restart_count += 1,
                status = survey => return status,
            }
            // Connections whose handshakes have timed out back off first.
            sleep(MAX_PAUSE).await;
        }
    }

    /// Probes the grid, and waits for the disk tests that the probes start on idle servers.
    async fn probe_grid_and_disks(&self) {
        self.probe_grid(false).await;
        let deadline = Instant::now() + DISK_TEST_TIMEOUT;
        let wait_for_test = async |server| {
            let is_pending = || {
                let state = self.state.lock();
                let record = state.servers.get_record(&server);
                record.is_up() && record.health.is_disk_test_pending
            };
            let mut delay = FIRST_POLL_DELAY;
            while is_pending() && Instant::now() < deadline {
                sleep(delay).await;
                delay = MAX_POLL_DELAY.min(2 * delay);
                self.probe_server(server).await;
            }
        };
        join_all(self.list_up_servers(&self.pool.get_roster()).into_iter().map(wait_for_test))
            .await;
    }

    /// Asks each server that is not in `tested_servers` about the first of `files` that it lists as
    /// sound. The shares of one that withholds its answer become unreachable, so each is inspected.
    pub(crate) async fn test_servers(
        &self,
        files: &mut [FileState],
        tested_servers: &mut BTreeSet<ServerId>,
    ) {
        let mut tests = Vec::new();
        for file in files.iter().filter(|file| file.kind == FileKind::Live) {
            let sound = file.select_shares(&[ShareCondition::Sound]).iter();
            let untested =
                sound.map(|it| file.get_server(it)).filter(|it| tested_servers.insert(*it));
            tests.extend(untested.map(|server| (server, file.placement.file_id)));
        }
        let test_server = async |(server, file_id)| {
            let request = Request::File(file_id, FileRequest::Inspect);
            let reply = self.call_server(server, Lane::Interactive, request, PROBE_TIMEOUT).await;
            self.state.lock().servers.get_record_mut(server).is_unresponsive =
                !matches!(reply, Some(Reply::Share(_)));
        };
        join_all(tests.into_iter().map(test_server)).await;
        let servers = &self.state.lock().servers;
        for FileState { placement, conditions, .. } in files {
            for (member, condition) in placement.members.iter().zip(conditions) {
                if servers.get_record(&member.server).is_unresponsive {
                    *condition = ShareCondition::Unreachable;
                }
            }
        }
    }
}
