//! Who holds a lease: this client's own name, and the other holders that servers report.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use truckee_format::{Entropy, SignedRoot, Version};
use truckee_protocol::{
    BootTime, ClientId, LEASE_LIFETIME, LeaseClaim, LeaseMode, LeasePurpose, LeaseRevision,
    LockedRanges, MAX_HOST_NAME_BYTES,
};
use truckee_transport::Pool;

use crate::{ContentId, Error, Result};

/// A client that holds a lease.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaseHolder {
    /// The name in its credential, or the credential's key if the credential is not valid.
    pub credential: String,
    /// The name that it gives for its machine.
    pub host: String,
    /// The lease's mode.
    pub mode: LeaseMode,
    /// The bytes that it has locked.
    pub ranges: LockedRanges,
    /// Why it holds the exclusive lease, if that is known. A shared lease is a lock.
    pub purpose: Option<LeasePurpose>,
    /// Whether it is the client that asked.
    pub is_own: bool,
}

impl LeaseHolder {
    /// Returns whether it has the exclusive lease and no locked range, as a mount does during an append.
    pub fn is_unlocked_writer(&self) -> bool {
        self.mode == LeaseMode::Exclusive && !self.ranges.has_lock()
    }
}

impl fmt::Display for LeaseHolder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "credential {:?} on host {:?} ({})",
            self.credential, self.host, self.mode
        )
    }
}

/// What a renewal of a shared lease compares with the file's contents.
#[derive(Default)]
pub(super) struct LeasedContent {
    /// The contents under a shared lease, until a ballot of this client has preempted all earlier ones.
    pub(super) content_id: Option<ContentId>,
    /// The version that this client is proposing under its own ballot, or 0.
    proposed_version: Version,
    /// The last version that such a proposal has won.
    won_version: Version,
}

/// The names under which one client holds leases and signs ballots for one file.
pub(crate) struct ClientIdentity {
    /// The identifier, and when it was generated or a server last heard of its lease.
    client_id: Mutex<(ClientId, BootTime)>,
    pool: Pool,
    entropy: Entropy,
    host_name: Arc<str>,
    next_generation: AtomicU64,
    pub(super) leased_content: Mutex<LeasedContent>,
    /// The generation of the latest lease, and its fence version.
    fence: Mutex<(u64, Version)>,
    /// The last fenced version, if this identity only holds a version fence.
    last_fenced_version: Option<Version>,
}

fn truncate_host_name(host: &str) -> String {
    host[..host.floor_char_boundary(MAX_HOST_NAME_BYTES)].into()
}

fn generate_client_id(entropy: &Entropy) -> ClientId {
    ClientId(1 + entropy.generate_below(u64::MAX))
}

impl ClientIdentity {
    pub(crate) fn generate(pool: Pool, entropy: &Entropy, host_name: Arc<str>) -> Self {
        let client_id = Mutex::new((generate_client_id(entropy), pool.get_boot_time()));
        Self {
            client_id,
            pool,
            entropy: entropy.clone(),
            host_name,
            next_generation: AtomicU64::new(1),
            leased_content: Mutex::default(),
            fence: Mutex::new((0, LeaseClaim::NO_FENCE)),
            last_fenced_version: None,
        }
    }

    /// Returns a new identity whose leases are version fences that end at `last_version`.
    pub(crate) fn to_version_fence_holder(&self, last_version: Version) -> Self {
        let identity = Self::generate(self.pool.clone(), &self.entropy, self.host_name.clone());
        Self { last_fenced_version: Some(last_version), ..identity }
    }

    pub(super) fn holds_version_fence(&self) -> bool {
        self.last_fenced_version.is_some()
    }

    /// Records that this client proposes a write on top of `parent` under its own ballot.
    pub(crate) fn record_own_write(&self, parent: &SignedRoot) {
        let leased = &mut *self.leased_content.lock();
        leased.content_id.take_if(|content_id| *content_id == ContentId::from_root(parent));
        leased.proposed_version = parent.version.get_next();
    }

    /// Follows the decision or the failure of a proposal.
    pub(crate) fn finish_own_write(&self, has_won: bool) {
        let leased = &mut *self.leased_content.lock();
        let version = std::mem::take(&mut leased.proposed_version);
        if has_won {
            leased.won_version = leased.won_version.max(version);
        }
    }

    /// Records the acquisition of a lease in `mode` at `root`. An own write that follows `root` counts as one
    /// under the lease, although it was proposed before this call.
    pub(super) fn record_acquisition(&self, mode: LeaseMode, root: &SignedRoot) {
        let leased = &mut *self.leased_content.lock();
        let has_own_write = leased.proposed_version.max(leased.won_version) > root.version;
        leased.content_id =
            (mode == LeaseMode::Shared && !has_own_write).then(|| ContentId::from_root(root));
    }

    /// Returns the last version whose contents another client may change under this one's lease.
    pub(crate) fn get_fence_version(&self) -> Version {
        self.fence.lock().1
    }

    pub(super) fn set_fence_version(&self, generation: u64, version: Version) {
        let mut fence = self.fence.lock();
        if generation >= fence.0 {
            *fence = (generation, version);
        }
    }

    pub(crate) fn get_client_id(&self) -> ClientId {
        self.client_id.lock().0
    }

    /// Returns the identifier, and keeps it for as long as a server may honour a request sent now.
    pub(super) fn retain_client_id(&self) -> ClientId {
        let (client_id, use_time) = &mut *self.client_id.lock();
        *use_time = self.pool.get_boot_time();
        *client_id
    }

    /// Starts a lease. An identifier that no server honours any more is replaced first, so that two
    /// restored copies of an idle client are two holders.
    pub(super) fn allocate_generation(&self) -> u64 {
        let mut client_id = self.client_id.lock();
        let now = self.pool.get_boot_time();
        if now > client_id.1 + LEASE_LIFETIME || self.holds_version_fence() {
            *client_id = (generate_client_id(&self.entropy), now);
        }
        match self.last_fenced_version {
            Some(version) => version.0,
            None => self.next_generation.fetch_add(1, Ordering::Relaxed),
        }
    }

    /// Builds a claim that belongs to no session.
    pub(crate) fn build_claim(&self, mode: LeaseMode, ticket: u64) -> Result<LeaseClaim> {
        let reason = "a lease needs a client credential, and the pool has none";
        let credential = self.pool.get_credential().ok_or(Error::Rejected { reason })?;
        let host = truncate_host_name(&self.host_name);
        Ok(LeaseClaim {
            client_id: self.retain_client_id(),
            generation: 0,
            mode,
            revision: LeaseRevision::default(),
            ranges: LockedRanges::default(),
            ticket,
            fence_version: Version(0),
            credential,
            host,
        })
    }

    pub(crate) fn describe_holder(&self, claim: &LeaseClaim) -> LeaseHolder {
        let credential = match self.pool.get_roster().check_credential(&claim.credential) {
            Ok(()) => claim.credential.name.clone(),
            Err(_) => claim.credential.key.to_string(),
        };
        let (host, is_own) =
            (truncate_host_name(&claim.host), claim.client_id == self.get_client_id());
        let (mode, ranges) = (claim.mode, claim.ranges.clone());
        let purpose = match mode {
            LeaseMode::Shared => Some(LeasePurpose::Lock),
            LeaseMode::Exclusive => LeasePurpose::from_claim(claim.revision, &ranges),
        };
        LeaseHolder { credential, host, mode, ranges, purpose, is_own }
    }

    pub(crate) fn build_lease_error(&self, claim: &LeaseClaim) -> Error {
        Error::Leased { holder: self.describe_holder(claim) }
    }
}
