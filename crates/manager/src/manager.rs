//! The handle that owns a manager's state and runs its loops.

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use truckee_format::{Entropy, SigningKey};
use truckee_protocol::{Role, SignedCredential, SignedPlacement, VerifiedRoster};
use truckee_quorum::RemoteFile;
use truckee_transport::Pool;

use crate::state::State;
use crate::{GridStatus, ManagerOptions, NotManagerError};

/// One manager of a grid. Its methods need a tokio runtime.
pub struct Manager {
    pub(crate) pool: Pool,
    pub(crate) key: Arc<SigningKey>,
    pub(crate) credential: SignedCredential,
    pub(crate) entropy: Entropy,
    pub(crate) options: ManagerOptions,
    pub(crate) state: Mutex<State>,
    /// Asks for a scan before its regular time.
    pub(crate) scan_request: Notify,
    pub(crate) partial_scan_request: Notify,
    /// Tells the repair loop that the queue has grown.
    pub(crate) queue_change: Notify,
}

impl Manager {
    /// Creates a manager that signs with `key`. `pool` must present `credential`.
    pub fn new(
        pool: Pool,
        key: Arc<SigningKey>,
        credential: SignedCredential,
        entropy: Entropy,
        options: ManagerOptions,
    ) -> Result<Arc<Self>, NotManagerError> {
        if credential.role != Role::Manager {
            return Err(NotManagerError { name: credential.name.clone() });
        }
        let state = Mutex::new(State::new(options.repair_delay));
        let (scan_request, partial_scan_request, queue_change) = Default::default();
        Ok(Arc::new(Self {
            pool,
            key,
            credential,
            entropy,
            options,
            state,
            scan_request,
            partial_scan_request,
            queue_change,
        }))
    }

    /// Probes, scans, repairs, audits and creates scheduled snapshots until the future is dropped. Call it once.
    pub async fn run(&self) -> Infallible {
        self.probe_grid(true).await;
        // The first exchange only restored the quarantines.
        self.exchange_announcements(&self.pool.get_roster(), true).await;
        let loops = [
            self.run_probes(true).boxed(),
            self.run_scans().boxed(),
            self.run_partial_scans().boxed(),
            self.run_evacuations().boxed(),
            self.run_repairs().boxed(),
            self.run_audits().boxed(),
            self.run_snapshot_schedule().boxed(),
        ];
        FuturesUnordered::from_iter(loops).next().await.expect("the list of loops is not empty")
    }

    /// Probes and scans the grid once, changes no file, and returns its status.
    pub async fn survey_grid(&self) -> GridStatus {
        self.run_survey(|| std::future::ready(None)).await
    }

    /// Returns the newest roster that this manager has seen.
    pub fn get_roster(&self) -> Arc<VerifiedRoster> {
        self.pool.get_roster()
    }

    pub(crate) fn request_scans(&self) {
        self.scan_request.notify_one();
        self.partial_scan_request.notify_one();
    }

    pub(crate) fn open_remote_file(&self, placement: &Arc<SignedPlacement>) -> RemoteFile {
        RemoteFile::new(self.pool.clone(), self.entropy.clone(), placement.clone())
    }
}
