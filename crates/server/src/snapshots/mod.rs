//! A server's part in grid snapshots: its durable catalog, its votes on the next one, and the freeing of
//! versions whose snapshots are deleted.

mod catalog_file;
mod freeing;
mod sync;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use truckee_format::Stamp;
use truckee_protocol::machine::share::Control;
use truckee_protocol::{
    CatalogRegister, CatalogReply, CatalogRequest, Refusal, Reply, Response, Role,
    SNAPSHOT_FENCE_FEATURE_LEVEL, SnapshotFence,
};
use truckee_store::{Disk, StoreError};
use truckee_transport::CatalogCell;

use self::catalog_file::{CatalogFile, CatalogState};
use self::freeing::RetainingShares;
use self::sync::{CatalogSync, VoterState};
use crate::Server;
use crate::error::convert_store_error;

const SAVE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Snapshots {
    file: Mutex<CatalogFile>,
    saved_serial: AtomicU64,
    sync: CatalogSync,
    pub(crate) retaining_shares: RetainingShares,
}

impl Snapshots {
    /// Reads the stored catalog into `cell`.
    pub(crate) fn open(disk: Arc<dyn Disk>, cell: &CatalogCell) -> Result<Self, StoreError> {
        let file = CatalogFile::open(disk.clone())?;
        let sync = CatalogSync::open(disk, &file.get_state().register)?;
        let stored = file.get_state().catalog.clone();
        let saved_serial = stored.as_ref().map_or(0, |signed| signed.catalog.serial.0).into();
        stored.into_iter().for_each(|signed| cell.adopt_catalog(signed));
        Ok(Self {
            file: Mutex::new(file),
            saved_serial,
            sync,
            retaining_shares: RetainingShares::default(),
        })
    }

    pub(crate) async fn scrub_file(&self) {
        if let Err(error) = self.file.lock().await.scrub_slot().await {
            tracing::warn!(%error, "cannot scrub the snapshot catalog");
        }
    }

    fn get_saved_serial(&self) -> Stamp {
        Stamp(self.saved_serial.load(Ordering::Acquire))
    }
}

impl Server {
    pub(crate) fn is_catalog_durable(&self) -> bool {
        self.snapshots.get_saved_serial() >= self.pool.get_catalog_cell().get_serial()
    }

    pub(crate) fn supports_snapshot_fences(&self) -> bool {
        self.pool.get_roster().feature_level >= SNAPSHOT_FENCE_FEATURE_LEVEL
    }

    /// Returns the fence of `control`, or the default while the grid may have a release without fences.
    pub(crate) fn select_stored_fence(&self, control: &Control) -> SnapshotFence {
        match control.snapshot_fence == SnapshotFence::default() || self.supports_snapshot_fences()
        {
            true => control.snapshot_fence.clone(),
            false => SnapshotFence::default(),
        }
    }

    /// Answers a caller with `role` once the vote of `request` and the current catalog are durable.
    pub(crate) async fn answer_catalog_request(
        &self,
        role: Role,
        request: CatalogRequest,
    ) -> Response {
        if role != Role::Manager && request != CatalogRequest::Store {
            return Err(Refusal::Forbidden);
        }
        let roster = self.pool.get_roster();
        let is_authentic = match &request {
            CatalogRequest::Promise(ballot) => roster.is_valid_catalog_ballot(ballot),
            CatalogRequest::Propose(proposal) => roster.is_valid_catalog_proposal(proposal),
            CatalogRequest::Store => true,
        };
        if !is_authentic {
            return Err(Refusal::Invalid("the catalog's ballot or proposal is not valid".into()));
        }
        // A peer asks during its own sync, so it must not wait for this server's.
        match self.wait_for_voter_state(role != Role::Server).await {
            VoterState::Synced => {}
            VoterState::New if role == Role::Server => return Ok(Reply::Done),
            VoterState::New | VoterState::Suspected => return Err(Refusal::Syncing),
        }
        let saving = self.save_catalog_state(|register| register.apply_request(&request));
        let register = saving.await.map_err(convert_store_error)?;
        let needs_votes = matches!(role, Role::Manager | Role::Server);
        let catalog = self.pool.get_catalog_cell().get_signed_catalog();
        Ok(Reply::Catalog(CatalogReply {
            register: if needs_votes { register } else { CatalogRegister::default() },
            revoked_catalog: catalog
                .filter(|it| self.pool.get_roster().is_revoked(&it.manager.key)),
            is_full: !self.has_space() || self.is_nearly_full(),
            unix_ms: self.options.get_unix_ms(),
        }))
    }

    /// Saves the current catalog, and the register after `update`.
    async fn save_catalog_state(
        &self,
        update: impl FnOnce(&mut CatalogRegister),
    ) -> Result<CatalogRegister, StoreError> {
        let mut file = self.snapshots.file.lock().await;
        let mut register = file.get_state().register.clone();
        self.pool.get_roster().remove_invalid_catalog_votes(&mut register);
        update(&mut register);
        let catalog = self.pool.get_catalog_cell().get_signed_catalog();
        let serial = catalog.as_ref().map_or(0, |signed| signed.catalog.serial.0);
        file.save_state(CatalogState { catalog, register: register.clone() }).await?;
        self.snapshots.saved_serial.store(serial, Ordering::Release);
        Ok(register)
    }

    /// Saves each catalog that any connection delivers.
    async fn run_catalog_saves(&self) {
        let mut has_failed = false;
        loop {
            self.pool
                .get_catalog_cell()
                .wait_for_successor(self.snapshots.get_saved_serial())
                .await;
            let result = self.save_catalog_state(|_| {}).await;
            let had_failed = std::mem::replace(&mut has_failed, result.is_err());
            if let Err(error) = result {
                if !had_failed {
                    tracing::warn!(%error, "cannot save the snapshot catalog; retrying");
                }
                tokio::time::sleep(SAVE_RETRY_DELAY).await;
            }
        }
    }

    pub(crate) async fn run_snapshot_tasks(&self) {
        tokio::join!(biased; self.run_catalog_saves(), self.run_catalog_syncs(), self.run_snapshot_freeing());
    }
}
