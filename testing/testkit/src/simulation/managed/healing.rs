//! Ends the faults, and demands that the managers heal every file and finish every drain.
//!
//! The operator acts only for a file that has lost more shares than its write quorum can spare.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use truckee_client::{ClientOptions, Error};
use truckee_format::FileId;
use truckee_manager::{ManagerOptions, MoveError};
use truckee_protocol::ServerState;

use super::Operator;
use crate::simulation::Event;
use crate::simulation::recovery::{
    QUIESCENCE_TIME, check_progress, heal_grid, remove_liars, restart_stopped_servers,
};
use crate::simulation::workload::Actor;

/// How long files may lack a quorum after the faults before the operator starts a recovery.
const RECOVERY_DELAY: Duration = Duration::from_secs(60);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(400);

impl Operator {
    /// Returns the servers that a fault may have deprived of a share.
    fn list_damaged_servers(&self) -> BTreeSet<usize> {
        let world = &self.world;
        let mut servers = self.destroyed_servers.clone();
        servers
            .extend(world.state.lock().restorations.iter().map(|restoration| restoration.server));
        let has_rotted =
            |server: &&usize| !world.grid.get_rot_tracker(**server).list_read_flips().is_empty();
        servers.extend(world.unreliable_servers.iter().filter(has_rotted));
        servers
    }

    /// Returns whether docs/manager.md allows `file_id` to wait for an operator.
    fn may_need_recovery(&self, file_id: FileId) -> bool {
        !self.world.can_spare_servers(Some(file_id), self.list_damaged_servers())
    }

    /// Marks lost the holders that a recovery waits for, which must all have lost their data.
    async fn recover_files(&mut self) {
        let (client, manager) = self.create_manager();
        let report = manager.recover_files().await;
        client.process.kill_process();
        tracing::info!(?report, "recovered");
        if report.changed_count > 0 {
            self.world.count_event(Event::FileRecovered);
        }
        for (_, error) in report.failures {
            let (MoveError::NoQuorum { absent_servers, .. }
            | MoveError::UndecidedWrite { absent_servers }) = error
            else {
                continue;
            };
            for server in self.list_damaged_servers() {
                let entry = self.world.grid.get_roster().servers[server].clone();
                if entry.state != ServerState::Lost && absent_servers.contains(&entry.name) {
                    self.replace_server(server, ServerState::Lost);
                }
            }
        }
    }

    /// Waits until `check` succeeds for the file `file_index`, or that file is deleted. Quarantined
    /// servers are replaced only if `needs_all_shares`.
    async fn wait_for_file(
        &mut self,
        file_index: usize,
        start_time: Instant,
        needs_all_shares: bool,
        check: impl AsyncFn() -> Result<()>,
    ) -> Result<()> {
        let file_id = self.world.files[file_index].capability.get_file_id();
        while let Err(error) = check().await {
            if matches!(error.downcast_ref(), Some(Error::Deleted)) {
                break;
            }
            let elapsed = start_time.elapsed();
            ensure!(elapsed < REPAIR_TIMEOUT, "file {file_index} is not repaired: {error}");
            if elapsed >= RECOVERY_DELAY && self.may_need_recovery(file_id) {
                self.recover_files().await;
            }
            if needs_all_shares && elapsed >= RECOVERY_DELAY {
                self.replace_quarantined_servers();
            }
            sleep(Duration::from_secs(4)).await;
            // A service manager does both.
            restart_stopped_servers(&self.world)?;
            self.start_managers();
        }
        Ok(())
    }

    pub(super) async fn repair_grid(&mut self) -> Result<()> {
        let (world, start_time) = (self.world.clone(), Instant::now());
        heal_grid(&world)?;
        // Liars keep lying at first, unless their silence could deny a write quorum.
        let mut faulty_servers = self.list_damaged_servers();
        faulty_servers.extend(&world.unreliable_servers);
        if !world.can_spare_servers(None, faulty_servers) {
            remove_liars(&world);
        }
        let actor = Actor::create(&world, ClientOptions::default());
        for index in 0..world.files.len() {
            // It needs a write quorum, also to learn that the file is deleted.
            let check_writable =
                async || Ok(actor.open_file(index).await?.file.settle_writes().await.map(drop)?);
            self.wait_for_file(index, start_time, false, check_writable).await?;
        }
        remove_liars(&world);
        self.check_quarantines()?;
        self.list_live_managers().iter().for_each(|client| client.process.kill_process());
        self.manager_count = 1;
        self.options.repair_delay = Duration::from_secs(8);
        self.options.repair_window = ManagerOptions::default().repair_window;
        self.start_managers();
        sleep(QUIESCENCE_TIME.saturating_sub(start_time.elapsed())).await;
        for index in 0..world.files.len() {
            let check_healthy = async || {
                let file = actor.open_file(index).await?.file;
                let report = file.verify(|_, _| {}).await?;
                ensure!(report.is_healthy(), "{report:?}");
                let (roster, mut holders) =
                    (world.grid.get_roster(), world.grid.list_holders(&file));
                holders.retain(|server| roster.servers[*server].state != ServerState::Active);
                ensure!(holders.is_empty(), "the draining servers {holders:?} still have shares");
                Ok(())
            };
            self.wait_for_file(index, start_time, true, check_healthy).await?;
            let file = actor.open_file(index).await?;
            let _ = file.read_range(0, 2 * world.plan.hot_bytes).await?;
            check_progress(&world, index, &file).await?;
        }
        self.check_quarantines()
    }

    /// A quarantine outlasts the run, and some files need a server in that rack to reach N shares.
    fn replace_quarantined_servers(&mut self) {
        let Some((_, manager)) = self.managers.last() else { return };
        for (server, summary) in manager.get_status().servers.into_iter().enumerate() {
            let is_active =
                self.world.grid.get_roster().servers[server].state == ServerState::Active;
            if is_active
                && summary.evidence.is_some()
                && self.world.unreliable_servers.contains(&server)
            {
                self.replace_server(server, ServerState::Draining);
            }
        }
    }

    fn check_quarantines(&self) -> Result<()> {
        for (_, manager) in &self.managers {
            for (server, summary) in manager.get_status().servers.into_iter().enumerate() {
                let Some(evidence) = summary.evidence else { continue };
                let is_unreliable = self.world.unreliable_servers.contains(&server);
                ensure!(is_unreliable, "the honest server {server} is quarantined: {evidence}");
                self.world.count_event(Event::ServerQuarantined);
            }
        }
        Ok(())
    }
}
