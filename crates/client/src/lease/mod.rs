//! Leases, with which clients take turns on a file.
//!
//! `holder` names the clients that servers report, `session` renews and releases one client's lease,
//! `waiting` queues for one, `edit_queue` does so for an edit, and `requests` runs the rounds. An exclusive lease is acquired by the
//! writer's promise round, and `fence` acquires a shared one. `cached` is
//! the interface to cache leases, and `protecting`, `protected_versions`, `lock_fence`, `version_fence` and
//! `rewrite_waits` order the changes and the reads of other files under a lock.

mod cached;
mod edit_queue;
mod fence;
mod holder;
mod lock_fence;
mod protected_versions;
mod protecting;
mod requests;
mod rewrite_waits;
mod session;
mod version_fence;
mod waiting;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use tokio::task::JoinHandle;
use tokio::time::sleep;
use truckee_format::{SignedRoot, SigningKey};
use truckee_protocol::machine::lease::{LeaseEvent, LeaseTerms};
use truckee_protocol::{
    KnownRivals, LeaseClaim, LeaseMode, LeasePurpose, LeaseRefusals, LeaseRequest, LockedRanges,
};

pub(crate) use self::cached::CacheScope;
pub(crate) use self::holder::ClientIdentity;
pub use self::holder::LeaseHolder;
use self::lock_fence::HeldLock;
pub(crate) use self::lock_fence::{LockFenceState, LockRegistry};
pub(crate) use self::protecting::ProtectingLease;
use self::requests::{run_round, send_once};
pub(crate) use self::session::LeaseSlot;
use self::session::{SessionDriver, SessionGuard};
use crate::file::require_version;
use crate::write::generate_delay;
use crate::{Client, Error, File, FileStatus, Result};

/// The attempts of one acquisition that meets a split vote, in which no rival may have a quorum.
const MAX_SPLIT_VOTE_ATTEMPTS: u32 = 4;

/// Returns the output of `task`, and resumes its panic.
async fn join_task<T>(task: JoinHandle<T>) -> T {
    match task.await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The task is cancelled only when the runtime shuts down.
        Err(_) => std::future::pending().await,
    }
}

/// What a quorum has granted.
struct Acquisition {
    /// The latest root, whose contents no other client can change under the lease.
    root: Arc<SignedRoot>,
    terms: LeaseTerms,
    /// The rivals that precede the grant.
    rivals: KnownRivals,
}

/// A claim on the client's lease of one file. The client renews the lease while any claim exists,
/// in the strongest of their modes.
pub struct Lease {
    guard: SessionGuard,
    status: FileStatus,
    held_lock: OnceLock<Arc<HeldLock>>,
    skips_rewrite_waits: AtomicBool,
}

impl Lease {
    fn new(guard: SessionGuard, status: FileStatus) -> Self {
        Self { guard, status, held_lock: OnceLock::new(), skips_rewrite_waits: false.into() }
    }

    /// Returns the mode that was acquired.
    pub fn get_mode(&self) -> LeaseMode {
        self.guard.mode
    }

    /// Returns the attributes of the version that was latest when the lease was acquired.
    pub fn get_status(&self) -> &FileStatus {
        &self.status
    }

    /// Returns whether the lease is known to be broken, or taken by another client after it expired.
    /// That is final.
    pub fn is_lost(&self) -> bool {
        self.guard.driver.is_lost()
    }

    /// Returns whether the client still holds the lease. It asks the servers only if renewals have
    /// not succeeded lately, as after a pause or an outage, or if they lack a locked range.
    pub async fn verify_held(&self) -> Result<bool> {
        self.guard.driver.verify_held().await
    }

    /// Like [`Self::verify_held`], but it always asks the servers, and so finds every earlier break.
    pub async fn verify_with_renewal(&self) -> Result<bool> {
        self.guard.driver.share_renewal().await?;
        self.verify_held().await
    }

    /// Returns whether the servers have granted or renewed the lease lately. It takes no round trip.
    pub fn is_valid(&self) -> bool {
        self.guard.driver.is_valid()
    }

    /// Returns a time before which no other client gets the lease through its expiry or through
    /// [`File::break_locks`]. Use it in the [`crate::Expiry`] of an edit that the lease protects.
    pub fn get_expiry_time(&self) -> crate::BootTime {
        self.guard.driver.get_expiry_time()
    }

    /// Adds `purpose` to those of the exclusive lease. The next renewal publishes it.
    pub fn add_purpose(&self, purpose: LeasePurpose) {
        self.guard.driver.apply_event(LeaseEvent::PurposeAdded(purpose));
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
        Ok(identity.describe_holder(
            &identity.build_claim(LeaseMode::Exclusive, LeaseClaim::FIRST_TICKET)?,
        ))
    }
}

impl File {
    /// Returns a handle whose exclusive leases have `lease_purpose` instead of [`LeasePurpose::Lock`]. Other clients
    /// then see a lock only through [`File::set_locked_ranges`].
    pub fn to_lease_purpose(&self, lease_purpose: LeasePurpose) -> Self {
        let mut file = self.clone();
        file.lease_purpose = lease_purpose;
        file
    }

    /// Acquires a lease, which makes other clients' writes and conflicting acquisitions fail with
    /// [`Error::Leased`]. An exclusive lease needs a write capability.
    ///
    /// A lease ends 12 s after its holder's last message. It does not fence a holder that was
    /// paused for longer: write through [`File::to_content_exclusive`] for that.
    ///
    /// # Errors
    ///
    /// [`Error::Leased`] if another client holds a conflicting lease, or if `mode` is exclusive and
    /// another client is waiting.
    pub async fn acquire_lease(&self, mode: LeaseMode) -> Result<Lease> {
        let ticket = match mode {
            LeaseMode::Shared => LeaseClaim::FIRST_TICKET,
            LeaseMode::Exclusive => LeaseClaim::LAST_TICKET,
        };
        self.acquire_with_ticket(mode, ticket).await
    }

    async fn acquire_with_ticket(&self, mode: LeaseMode, ticket: u64) -> Result<Lease> {
        // The task outlives a cancelled caller, so the release always follows the grant.
        let file = self.clone();
        join_task(self.spawn_task(async move { file.run_acquisition(mode, ticket).await })).await
    }

    /// Sets the ranges that other clients find in this client's current and later leases. Each
    /// renewal publishes them, and so does [`Lease::verify_held`] if other clients could miss a lock.
    pub fn set_locked_ranges(&self, ranges: LockedRanges) {
        self.shared.lease_slot.set_locked_ranges(ranges);
    }

    /// Takes the exclusive lease of a file from [`crate::Client::allocate_file`], whose capability no
    /// other client has yet. It waits for no reply, and holds once the file's next write is
    /// acknowledged.
    pub fn lease_new_file(&self) -> Result<Lease> {
        self.get_write_key()?;
        // The creator's ballot names this identifier.
        self.shared.identity.retain_client_id();
        let writer = self.to_lease_purpose(LeasePurpose::OpenWriter);
        let guard = SessionGuard::join_session(&writer, LeaseMode::Exclusive);
        // No rival can exist, so a renewal suffices.
        let terms = guard.driver.begin_acquisition(LeaseMode::Exclusive);
        send_once(&self.shared, guard.driver.build_renewal(&terms)?, self.find_signing_key());
        guard.driver.apply_event(LeaseEvent::Granted(terms, KnownRivals::default()));
        let status = match self.shared.remote.get_highest_root() {
            Some(root) => self.build_status(&root)?,
            None => FileStatus::UNCREATED,
        };
        Ok(Lease::new(guard, status))
    }

    /// Returns the clients that hold a lease on the file.
    pub async fn list_leases(&self) -> Result<Vec<LeaseHolder>> {
        let (round, result) = run_round(&self.shared, LeaseRequest::List, None).await;
        let claims = result.map(|()| round.list_claims())?;
        Ok(claims.iter().map(|claim| self.shared.identity.describe_holder(claim)).collect())
    }

    /// Returns whether a lease is listed that the servers have not merely inherited from a restart or
    /// a move. A live holder replaces an inherited lease with its next renewal.
    pub async fn has_renewed_lease(&self) -> Result<bool> {
        let (round, result) = run_round(&self.shared, LeaseRequest::List, None).await;
        // The claim of an inherited lease has no fence version.
        result.map(|()| round.list_claims().iter().any(|claim| claim.fence_version.0 != 0))
    }

    /// Revokes every lease on the file. It needs a write capability. For a file whose locks may protect
    /// others, use [`File::break_locks`].
    pub async fn break_leases(&self) -> Result<()> {
        self.request_break().await?;
        // A break's record ends. This ballot shows it to a paused holder after that.
        if let Ok(lease) = self.acquire_lease(LeaseMode::Exclusive).await {
            lease.release().await;
        }
        Ok(())
    }

    async fn request_break(&self) -> Result<()> {
        let key = self.get_write_key()?.get_signing_key();
        let claim =
            self.shared.identity.build_claim(LeaseMode::Exclusive, LeaseClaim::FIRST_TICKET)?;
        let (_, result) =
            run_round(&self.shared, LeaseRequest::Break(Arc::new(claim)), Some(key)).await;
        // Each share that has received the request has revoked its leases.
        result.map_err(|error| Error::BreakIncomplete(Box::new(error)))
    }

    fn find_signing_key(&self) -> Option<&Arc<SigningKey>> {
        self.get_capability().get_write_key().map(|key| key.get_signing_key())
    }

    async fn run_acquisition(&self, mode: LeaseMode, ticket: u64) -> Result<Lease> {
        let _acquisition_guard = self.shared.lease_slot.acquisition_lock.lock().await;
        let mut attempt_count = 0;
        loop {
            let guard = SessionGuard::join_session(self, mode);
            if guard.driver.get_granted_mode() >= Some(mode) {
                // The grant's age proves nothing if a hypervisor has stopped this machine's clock.
                let ((), status) = tokio::try_join!(biased; Box::pin(guard.driver.share_renewal()), self.get_status())?;
                if !guard.driver.verify_held().await? {
                    continue;
                }
                return Ok(Lease::new(guard, status));
            }
            // An upgrade must not revive a shared lease that another client has ended.
            if !guard.driver.verify_continuity().await? {
                continue;
            }
            let mut refusals = LeaseRefusals::default();
            let result = match mode {
                LeaseMode::Shared => {
                    Box::pin(self.request_shared_lease(&guard.driver, ticket, &mut refusals)).await
                }
                LeaseMode::Exclusive => {
                    self.request_exclusive_lease(&guard.driver, ticket, &mut refusals).await
                }
            };
            let error = match result {
                // The shared lease may also have ended during its upgrade.
                Ok(_) if !guard.driver.verify_continuity().await? => continue,
                Ok(Acquisition { root, terms, rivals }) => {
                    self.shared.identity.record_acquisition(mode, &root);
                    guard.driver.apply_event(LeaseEvent::Granted(terms, rivals));
                    // Nothing has renewed the grants of a slow acquisition.
                    if !guard.driver.verify_continuity().await? {
                        continue;
                    }
                    return Ok(Lease::new(guard, self.build_status(&root)?));
                }
                Err(error) => error,
            };
            attempt_count += 1;
            // The shared lease that this call tried to strengthen may be revoked.
            let is_revoked = refusals.is_revoked(&self.get_encoding());
            if is_revoked {
                guard.driver.apply_event(LeaseEvent::Lost);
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

    async fn request_exclusive_lease(
        &self,
        driver: &SessionDriver,
        ticket: u64,
        refusals: &mut LeaseRefusals,
    ) -> Result<Acquisition> {
        let terms = driver.begin_acquisition(LeaseMode::Exclusive);
        let claim = driver.build_claim(&terms, ticket)?;
        let (result, observed) = self.get_writer()?.acquire_lease(claim).await;
        *refusals = observed;
        let (head, ballot) = result?;
        Ok(Acquisition {
            root: require_version(head)?,
            terms: LeaseTerms { fence_version: LeaseClaim::NO_FENCE, ..terms },
            rivals: KnownRivals::from_ballot(ballot),
        })
    }
}
