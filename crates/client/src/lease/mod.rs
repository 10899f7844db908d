//! Leases, with which clients take turns on a file.
//!
//! `holder` names the clients that servers report, `tenure` renews and releases one client's lease,
//! and `requests` runs the rounds. An exclusive lease is acquired by the writer's promise round.

mod holder;
mod requests;
mod tenure;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use truckee_format::SignedRoot;
use truckee_protocol::{LeaseMode, LeaseRefusals, LeaseRequest};

pub(crate) use self::holder::ClientIdentity;
pub use self::holder::LeaseHolder;
use self::tenure::TenureGuard;
pub(crate) use self::tenure::TenureSlot;
use crate::file::require_version;
use crate::write::generate_delay;
use crate::{Client, Error, File, FileStatus, Result};

/// The attempts of one acquisition that meets a split vote, in which no rival may have a quorum.
const MAX_SPLIT_VOTE_ATTEMPTS: u32 = 4;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(4);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A claim on the client's lease of one file. The client renews the lease while any claim exists,
/// in the strongest of their modes.
pub struct Lease {
    guard: TenureGuard,
    status: FileStatus,
}

impl Lease {
    /// Returns the mode that was acquired.
    pub fn get_mode(&self) -> LeaseMode {
        self.guard.get_mode()
    }

    /// Returns the attributes of the version that was latest when the lease was acquired.
    pub fn get_status(&self) -> &FileStatus {
        &self.status
    }

    /// Returns whether the lease is known to be broken, or taken by another client after it expired.
    /// That is final.
    pub fn is_lost(&self) -> bool {
        self.guard.is_lost()
    }

    /// Returns whether the client still holds the lease. It asks the servers only if renewals have
    /// not succeeded lately, as after a pause or an outage.
    pub async fn verify_held(&self) -> Result<bool> {
        self.guard.verify_held().await
    }

    /// Ends the claim, and waits briefly for the servers, so that another client can acquire the
    /// lease at once. Dropping the lease does the same without waiting.
    pub async fn release(self) {
        self.guard.release().await;
    }
}

impl Client {
    /// Returns the names under which other clients see this one.
    pub fn describe_self(&self) -> Result<LeaseHolder> {
        let identity = ClientIdentity::generate(
            self.0.pool.clone(),
            &self.0.entropy,
            self.0.host_name.clone(),
        );
        Ok(identity.describe_holder(&*identity.build_claim(0, LeaseMode::Exclusive)?))
    }
}

impl File {
    /// Acquires a lease, which makes other clients' writes and conflicting acquisitions fail with
    /// [`Error::Leased`]. An exclusive lease needs a write capability.
    ///
    /// A lease ends 12 s after its holder's last message. It does not fence a holder that was
    /// paused for longer: write through [`File::to_content_exclusive`] for that.
    ///
    /// # Errors
    ///
    /// [`Error::Leased`] if another client holds a conflicting lease.
    pub async fn acquire_lease(&self, mode: LeaseMode) -> Result<Lease> {
        // The task outlives a cancelled caller, so the release always follows the grant.
        let file = self.clone();
        match tokio::spawn(async move { file.run_acquisition(mode).await }).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The task is cancelled only when the runtime shuts down.
            Err(_) => std::future::pending().await,
        }
    }

    /// Like [`File::acquire_lease`], but waits for other clients' leases until `deadline`, if any.
    pub async fn wait_for_lease(
        &self,
        mode: LeaseMode,
        deadline: Option<Instant>,
    ) -> Result<Lease> {
        let mut interval = MIN_POLL_INTERVAL;
        loop {
            match self.acquire_lease(mode).await {
                Err(Error::Leased { .. }) if deadline.is_none_or(|end| Instant::now() < end) => {}
                result => return result,
            }
            let poll_time =
                Instant::now() + generate_delay(self.shared.remote.get_entropy(), interval);
            sleep_until(deadline.map_or(poll_time, |deadline| deadline.min(poll_time))).await;
            interval = MAX_POLL_INTERVAL.min(interval * 3 / 2);
        }
    }

    /// Takes the exclusive lease of a file from [`crate::Client::allocate_file`], whose capability no
    /// other client has yet. It waits for no reply, and holds once the file's next write is
    /// acknowledged.
    pub fn lease_new_file(&self) -> Result<Lease> {
        self.get_write_key()?;
        // The creator's ballot names this identifier.
        self.shared.identity.retain_client_id();
        let guard = TenureGuard::join_tenure(self, LeaseMode::Exclusive);
        guard.assume_grant();
        let status = match self.shared.remote.get_highest_root() {
            Some(root) => self.build_status(&root)?,
            None => FileStatus::UNCREATED,
        };
        Ok(Lease { guard, status })
    }

    /// Returns the clients that hold a lease on the file.
    pub async fn list_leases(&self) -> Result<Vec<LeaseHolder>> {
        let claims = requests::list_claims(&self.shared).await?;
        Ok(claims.iter().map(|claim| self.shared.identity.describe_holder(claim)).collect())
    }

    /// Revokes every lease on the file. It needs a write capability.
    pub async fn break_leases(&self) -> Result<()> {
        let key = self.get_write_key()?.get_signing_key();
        let refusals = &mut LeaseRefusals::default();
        let claim = self.shared.identity.build_claim(0, LeaseMode::Exclusive)?;
        requests::update_leases(&self.shared, LeaseRequest::Break(claim), Some(key), refusals)
            .await?;
        Ok(())
    }

    async fn run_acquisition(&self, mode: LeaseMode) -> Result<Lease> {
        let _acquisition_guard = self.shared.tenure.acquisition_lock.lock().await;
        let mut attempt_count = 0;
        loop {
            let guard = TenureGuard::join_tenure(self, mode);
            if guard.is_granted() {
                if !guard.verify_held().await? {
                    continue;
                }
                return Ok(Lease { guard, status: self.get_status().await? });
            }
            let start_time = self.shared.remote.get_pool().get_boot_time();
            let mut refusals = LeaseRefusals::default();
            let error = match self.request_lease(&guard, &mut refusals).await {
                Ok(root) => {
                    guard.record_grant(start_time);
                    return Ok(Lease { guard, status: self.build_status(&root)? });
                }
                Err(error) => error,
            };
            attempt_count += 1;
            // The shared lease that this call tried to strengthen may be revoked.
            let is_revoked = refusals.is_revoked(&self.get_encoding());
            if is_revoked {
                guard.mark_lost();
            }
            drop(guard);
            let is_split_vote = matches!(error, Error::Leased { .. }) && refusals.has_grant();
            if !(is_revoked || is_split_vote) || attempt_count == MAX_SPLIT_VOTE_ATTEMPTS {
                return Err(error);
            }
            let remote = &self.shared.remote;
            let unit = remote.estimate_hedge_delay(&remote.get_placement());
            sleep(generate_delay(remote.get_entropy(), unit * (1 << attempt_count))).await;
        }
    }

    /// Asks the servers for the lease of `guard`, and returns a root that is not older than the grant.
    async fn request_lease(
        &self,
        guard: &TenureGuard,
        refusals: &mut LeaseRefusals,
    ) -> Result<Arc<SignedRoot>> {
        let (claim, key) = (guard.build_claim()?, guard.get_key());
        if claim.mode == LeaseMode::Exclusive {
            let (result, observed) = self.get_writer()?.acquire_lease(claim).await;
            *refusals = observed;
            return require_version(result?);
        }
        let request = LeaseRequest::Acquire(claim);
        let grant = requests::update_leases(&self.shared, request, key.as_ref(), refusals);
        let (granted_version, root) = tokio::try_join!(biased; grant, self.fetch_latest_root())?;
        // The previous holder may have committed between the read and the grant.
        if root.version < granted_version { self.fetch_latest_root().await } else { Ok(root) }
    }
}
