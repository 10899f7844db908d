//! Exclusive access to a grid's directory, and the steps of a roster change.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use truckee_config::{Authority, ClientConfig, GridDirectory, load_roster, save_roster_if_newer};
use truckee_format::Entropy;
use truckee_manager::{Manager, ManagerOptions};
use truckee_protocol::{
    HealthReport, ProbePadding, Reply, Request, Role, Roster, ServerEntry, ServerId, ServerState,
    ServerStatus, VerifiedRoster,
};
use truckee_quorum::{Failure, Unavailable};
use truckee_transport::{ADMIN_CREDENTIAL_NAME, Lane, Pool};

use crate::options::GlobalOptions;
use crate::output::print_message;

const SAVE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A grid's directory, locked against other `admin` commands, and connections to its servers.
pub struct AdminSession {
    pub directory: PathBuf,
    pub layout: GridDirectory,
    pub authority: Authority,
    /// Its key exists only in this process, so the placements that it signs never need revoking.
    pub manager: Arc<Manager>,
    pub pool: Pool,
    /// The identity of `pool`.
    pub identity: ClientConfig,
    pub entropy: Entropy,
    pub timeout: Duration,
    _lock: File,
}

/// Each live server's answer to one probe.
pub struct ProbeReport {
    roster: Arc<VerifiedRoster>,
    pub results: BTreeMap<ServerId, Result<ServerStatus, Failure>>,
}

impl ProbeReport {
    /// Fails with each reason unless every server answered, and so has the roster.
    pub fn require_all_servers(&self) -> Result<(), Unavailable> {
        let mut failures: Vec<_> = (self.results.iter())
            .filter_map(|(id, result)| {
                Some((self.roster.get_server_name(id), result.clone().err()?))
            })
            .collect();
        if failures.is_empty() {
            return Ok(());
        }
        failures.sort_by(|first, second| first.0.cmp(&second.0));
        let needed_count = self.results.len();
        let usable_count = needed_count - failures.len();
        Err(Unavailable { operation: "pushing the roster", needed_count, usable_count, failures })
    }

    /// Fails unless over half of the servers have the roster. The others then get it from those.
    pub fn require_majority(&self) -> Result<(), Unavailable> {
        let needed_count = self.results.len() / 2 + 1;
        match self.require_all_servers() {
            Err(error) if error.usable_count < needed_count => {
                Err(Unavailable { needed_count, ..error })
            }
            _ => Ok(()),
        }
    }

    /// Names the servers that lack the roster.
    pub fn warn_of_missing_servers(&self) {
        if let Err(error) = self.require_all_servers() {
            print_message(format_args!(
                "warning: {error}\nThose servers receive it from the next peer or client that \
                 reaches them. Check with `truckee admin push`."
            ));
        }
    }
}

fn lock_authority(path: &Path) -> Result<File> {
    let file = File::open(path).with_context(|| {
        format!("cannot open {}; pass the grid's directory with --grid DIR", path.display())
    })?;
    let result = match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            print_message("Waiting for another admin command to finish");
            file.lock()
        }
        result => result.map_err(Into::into),
    };
    result.map(|()| file).with_context(|| format!("cannot lock {}", path.display()))
}

impl AdminSession {
    /// Locks the grid in `directory`. It needs a runtime.
    pub fn open(directory: &Path, options: &GlobalOptions) -> Result<Self> {
        let (layout, entropy) = (GridDirectory::new(directory), Entropy::from_system());
        let _lock = lock_authority(&layout.get_authority_path())?;
        let authority = Authority::load(&layout.get_authority_path())?;
        let identity = authority.issue_client_config(
            Role::Manager,
            ADMIN_CREDENTIAL_NAME,
            layout.get_roster_path(),
            &entropy,
        );
        let (pool, ClientConfig { private_key, credential, .. }) =
            (identity.connect_pool()?, identity.clone());
        let manager_options = ManagerOptions::default();
        Ok(Self {
            manager: Manager::new(
                pool.clone(),
                private_key,
                credential,
                entropy.clone(),
                manager_options,
            )?,
            directory: directory.into(),
            pool,
            identity,
            timeout: options.get_client_options().timeout,
            layout,
            authority,
            entropy,
            _lock,
        })
    }

    /// Asks every live server for its status. Each exchange leaves both sides with the newer roster.
    pub async fn probe_servers(&self) -> ProbeReport {
        loop {
            let report = self.probe_roster(self.pool.get_roster()).await;
            // A newer roster may list other servers, and has not reached all of them.
            if report.roster.serial == self.pool.get_roster().serial {
                return report;
            }
        }
    }

    async fn probe_roster(&self, roster: Arc<VerifiedRoster>) -> ProbeReport {
        let probe_server = async |entry: &ServerEntry| {
            let request = Request::GetPaddedStatus(ProbePadding);
            let probe =
                self.pool.send_with_retries(entry.id, Lane::Interactive, request, None, None);
            let result = match timeout(self.timeout, probe).await {
                Ok(Ok(Ok(Reply::PaddedStatus(status, _)))) => Ok(status),
                Ok(Ok(Ok(_))) => Err(Failure::InvalidReply),
                Ok(Ok(Err(refusal))) => Err(Failure::Refused(refusal)),
                Ok(Err(error)) => Err(Failure::Call(error)),
                Err(_) => Err(Failure::Silent),
            };
            (entry.id, result)
        };
        let live_servers = roster.servers.iter().filter(|entry| entry.state != ServerState::Lost);
        let results = join_all(live_servers.map(probe_server)).await.into_iter().collect();
        ProbeReport { roster, results }
    }

    /// Returns the reports of those `servers` that answer, with their texts escaped.
    pub async fn fetch_health_reports(
        &self,
        servers: impl Iterator<Item = &ServerEntry>,
    ) -> BTreeMap<ServerId, HealthReport> {
        let fetch_report = async |entry: &ServerEntry| {
            let response = self.pool.send(entry.id, Lane::Interactive, Request::GetHealth, None);
            match timeout(self.timeout, response).await {
                Ok(Ok(Ok(Reply::Health(health)))) => Some((entry.id, health.escape_texts())),
                _ => None,
            }
        };
        join_all(servers.map(fetch_report)).await.into_iter().flatten().collect()
    }

    /// Returns the newest roster that the directory or any reachable server has, and saves it.
    ///
    /// A directory from a backup may be stale, and a change based on it would reuse a serial.
    pub async fn fetch_roster(&self) -> Result<Arc<VerifiedRoster>> {
        self.probe_servers().await;
        let roster = self.pool.get_roster();
        save_roster_if_newer(&self.layout.get_roster_path(), &roster)?;
        Ok(roster)
    }

    /// Signs `changed` as the successor of `base`, and saves it. The save is the commit point.
    pub fn commit_roster(&self, base: &Roster, changed: Roster) -> Result<Arc<VerifiedRoster>> {
        if changed == *base {
            print_message(format_args!("Roster {} needs no change", base.serial));
            return Ok(self.pool.get_roster());
        }
        let (path, authority) = (self.layout.get_roster_path(), self.authority.get_public_key());
        let signed = self.authority.sign_roster(Roster { serial: base.serial + 1, ..changed })?;
        let is_current = self.pool.get_roster().serial == base.serial
            && load_roster(&path, authority)?.serial == base.serial;
        ensure!(
            is_current
                && save_roster_if_newer(&path, &VerifiedRoster::new(authority, signed.clone())?)?,
            "a roster newer than {} has appeared; nothing was changed, so run the command again",
            base.serial
        );
        self.pool.get_roster_cell().offer_roster(signed)?;
        Ok(self.pool.get_roster())
    }

    /// Waits up to the timeout until `server` has durably saved the roster with `serial`.
    async fn wait_until_saved(&self, server: ServerId, serial: u64) -> Result<(), Failure> {
        let poll_server = async {
            loop {
                let request = self.pool.send_with_retries(
                    server,
                    Lane::Interactive,
                    Request::GetHealth,
                    None,
                    None,
                );
                match request.await.map_err(Failure::Call)?.map_err(Failure::Refused)? {
                    Reply::Health(health) if health.saved_roster_serial >= serial => return Ok(()),
                    Reply::Health(_) => sleep(SAVE_POLL_INTERVAL).await,
                    _ => return Err(Failure::InvalidReply),
                }
            }
        };
        timeout(self.timeout, poll_server).await.unwrap_or(Err(Failure::UnsavedRoster))
    }

    /// Sends the roster to every live server, and prints how many have saved it. It fails if one has
    /// another roster with that serial.
    pub async fn push_roster(&self) -> Result<ProbeReport> {
        let (pushed, report) = (self.pool.get_roster(), self.send_roster().await?);
        let servers = report.roster.servers.iter();
        let holders = servers.filter(|it| report.results.get(&it.id).is_some_and(Result::is_ok));
        self.merge_server_rosters(pushed, holders, self.timeout).await?;
        Ok(report)
    }

    /// Like [`Self::push_roster`], but compares only serials.
    pub(super) async fn send_roster(&self) -> Result<ProbeReport> {
        let mut report = self.probe_servers().await;
        let serial = report.roster.serial;
        let confirmations = report.results.iter_mut().map(async |(server, result)| {
            if result.is_ok()
                && let Err(failure) = self.wait_until_saved(*server, serial).await
            {
                *result = Err(failure);
            }
        });
        join_all(confirmations).await;
        let roster = self.pool.get_roster();
        save_roster_if_newer(&self.layout.get_roster_path(), &roster)?;
        print_message(format_args!(
            "Roster {} is on {} of {} servers",
            report.roster.serial,
            report.results.values().filter(|result| result.is_ok()).count(),
            report.results.len()
        ));
        Ok(report)
    }

    /// Pushes a committed roster, and names the servers that lack it. They are no error, because
    /// every later connection delivers it.
    pub async fn publish_roster(&self) -> Result<()> {
        self.push_roster().await?.warn_of_missing_servers();
        Ok(())
    }

    /// Brings the roster copy in the directory of the server called `name` up to date, if it exists.
    pub fn update_server_roster(&self, name: &str) -> Result<()> {
        let path = self.layout.get_server_roster_path(name);
        if path.exists() {
            save_roster_if_newer(&path, &self.pool.get_roster())?;
        }
        Ok(())
    }
}
