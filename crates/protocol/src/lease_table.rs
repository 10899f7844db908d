//! The leases that one server has granted, and the rules by which it grants them.
//!
//! The table is only in memory. `now` is always the time since the server started.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use truckee_format::{FileId, PublicKey};

use crate::{ClientId, LEASE_LIFETIME, LEASE_RENEWAL_INTERVAL, LeaseClaim, LeaseMode, Refusal};

/// The most leases on one file that a server records.
pub const MAX_FILE_LEASES: usize = 4096;
/// The most leases of one credential that a server records.
const MAX_CREDENTIAL_LEASES: usize = 65_536;
/// The most leases that a server records.
const MAX_SERVER_LEASES: usize = 262_144;
/// How long an expired lease is remembered, so that a paused holder learns whether it was revoked.
const EXPIRED_LEASE_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// How long a restarted server grants only renewals, so that the holders keep their leases.
const GRACE_PERIOD: Duration = LEASE_RENEWAL_INTERVAL.saturating_add(Duration::from_secs(1));

#[derive(Debug)]
struct Grant {
    claim: Arc<LeaseClaim>,
    expiry: Duration,
    /// Whether the lease was broken, or another client has used the file since it expired.
    is_revoked: bool,
}

impl Grant {
    fn is_active(&self, now: Duration) -> bool {
        !self.is_revoked && now < self.expiry
    }

    fn is_held_by(&self, key: &PublicKey, client_id: ClientId) -> bool {
        self.claim.client_id == client_id && self.claim.credential.key == *key
    }

    fn excludes_client(&self, client_id: ClientId, mode: LeaseMode) -> bool {
        self.claim.client_id != client_id && self.claim.mode.max(mode) == LeaseMode::Exclusive
    }
}

/// The leases of all files on one server.
#[derive(Debug)]
pub struct LeaseTable {
    files: BTreeMap<FileId, Vec<Grant>>,
    credential_counts: BTreeMap<PublicKey, usize>,
    grant_count: usize,
    grace_end: Duration,
    next_sweep: Duration,
}

impl LeaseTable {
    /// Creates an empty table. `is_restart` says that the server may have granted leases before.
    pub fn new(is_restart: bool) -> Self {
        Self {
            files: BTreeMap::new(),
            credential_counts: BTreeMap::new(),
            grant_count: 0,
            grace_end: if is_restart { GRACE_PERIOD } else { Duration::ZERO },
            next_sweep: Duration::ZERO,
        }
    }

    /// Starts or strengthens the lease that `claim` describes.
    pub fn acquire_lease(
        &mut self,
        file_id: FileId,
        claim: &Arc<LeaseClaim>,
        now: Duration,
    ) -> Result<(), Refusal> {
        if now < self.grace_end {
            return Err(Refusal::Syncing);
        }
        self.renew_lease(file_id, claim, now)
    }

    /// Extends the lease that `claim` describes, or records it. It never weakens a lease.
    pub fn renew_lease(
        &mut self,
        file_id: FileId,
        claim: &Arc<LeaseClaim>,
        now: Duration,
    ) -> Result<(), Refusal> {
        self.sweep_expired(now);
        let (key, expiry) = (claim.credential.key, now + LEASE_LIFETIME);
        let own = self.find_grant(file_id, &key, claim.client_id);
        let is_recorded = own.is_some();
        if own.is_some_and(|own| (own.claim.generation, own.is_revoked) > (claim.generation, false))
        {
            return Err(Refusal::LeaseRevoked);
        }
        self.admit_client(file_id, claim.client_id, claim.mode, now)?;
        if !is_recorded && self.is_full(file_id, &key) {
            return Err(Refusal::Overloaded);
        }
        let grant = Grant { claim: claim.clone(), expiry, is_revoked: false };
        match self.find_grant(file_id, &key, claim.client_id) {
            Some(own)
                if own.claim.generation == claim.generation && own.claim.mode > claim.mode =>
            {
                // Only the holder's exclusive renewals extend an exclusive lease, so one whose
                // downgrade never arrived ends by itself.
                if now >= own.expiry - LEASE_RENEWAL_INTERVAL {
                    *own = grant;
                }
            }
            Some(own) => *own = grant,
            None => {
                self.files.entry(file_id).or_default().push(grant);
                *self.credential_counts.entry(key).or_default() += 1;
                self.grant_count += 1;
            }
        }
        Ok(())
    }

    /// Ends or weakens the lease `generation` of the client that has `key` and `client_id`.
    pub fn release_lease(
        &mut self,
        file_id: FileId,
        (key, client_id): (&PublicKey, ClientId),
        generation: u64,
        keeps_shared: bool,
    ) {
        if !keeps_shared {
            self.remove_grants(file_id, |grant| {
                grant.is_held_by(key, client_id) && grant.claim.generation <= generation
            });
        } else if let Some(own) = self.find_grant(file_id, key, client_id)
            && own.claim.generation == generation
        {
            Arc::make_mut(&mut own.claim).mode = LeaseMode::Shared;
        }
    }

    /// Revokes every lease on the file.
    pub fn break_leases(&mut self, file_id: FileId) {
        self.files
            .get_mut(&file_id)
            .into_iter()
            .flatten()
            .for_each(|grant| grant.is_revoked = true);
    }

    /// Returns the leases that exclude other clients now.
    pub fn list_leases(&self, file_id: FileId, now: Duration) -> Vec<Arc<LeaseClaim>> {
        let grants = self.files.get(&file_id).into_iter().flatten();
        grants.filter(|grant| grant.is_active(now)).map(|grant| grant.claim.clone()).collect()
    }

    /// Checks a promise or proposal by `client_id`. It renews nothing, since the client may have
    /// given up a lease whose release was lost.
    pub fn admit_writer(
        &mut self,
        file_id: FileId,
        client_id: ClientId,
        now: Duration,
    ) -> Result<(), Refusal> {
        if client_id == ClientId::LEASE_EXEMPT {
            return Ok(());
        }
        self.admit_client(file_id, client_id, LeaseMode::Exclusive, now)
    }

    /// Fails if an active lease excludes `mode`. Otherwise revokes the expired ones that would.
    fn admit_client(
        &mut self,
        file_id: FileId,
        client_id: ClientId,
        mode: LeaseMode,
        now: Duration,
    ) -> Result<(), Refusal> {
        let Some(grants) = self.files.get_mut(&file_id) else { return Ok(()) };
        let mut rivals = grants.iter().filter(|grant| grant.excludes_client(client_id, mode));
        if let Some(holder) = rivals.find(|grant| grant.is_active(now)) {
            return Err(Refusal::Leased(holder.claim.clone()));
        }
        for grant in grants {
            grant.is_revoked |= grant.excludes_client(client_id, mode);
        }
        Ok(())
    }

    fn find_grant(
        &mut self,
        file_id: FileId,
        key: &PublicKey,
        client_id: ClientId,
    ) -> Option<&mut Grant> {
        self.files.get_mut(&file_id)?.iter_mut().find(|grant| grant.is_held_by(key, client_id))
    }

    fn is_full(&self, file_id: FileId, key: &PublicKey) -> bool {
        self.grant_count >= MAX_SERVER_LEASES
            || self.files.get(&file_id).is_some_and(|grants| grants.len() >= MAX_FILE_LEASES)
            || self.credential_counts.get(key).is_some_and(|count| *count >= MAX_CREDENTIAL_LEASES)
    }

    fn remove_grants(&mut self, file_id: FileId, predicate: impl Fn(&Grant) -> bool) {
        let Some(grants) = self.files.get_mut(&file_id) else { return };
        for grant in grants.extract_if(.., |grant| predicate(grant)) {
            let key = &grant.claim.credential.key;
            let count = self.credential_counts.get_mut(key).expect("each grant is counted");
            (*count, self.grant_count) = (*count - 1, self.grant_count - 1);
            if *count == 0 {
                self.credential_counts.remove(key);
            }
        }
        if grants.is_empty() {
            self.files.remove(&file_id);
        }
    }

    /// Forgets leases that expired long ago, and all expired ones where they fill half of a limit.
    fn sweep_expired(&mut self, now: Duration) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + LEASE_LIFETIME;
        let is_table_crowded = self.grant_count >= MAX_CREDENTIAL_LEASES / 2;
        let files = self.files.iter().map(|(file_id, grants)| (*file_id, grants.len()));
        for (file_id, grant_count) in files.collect::<Vec<_>>() {
            let is_crowded = is_table_crowded || grant_count >= MAX_FILE_LEASES / 2;
            let retention = if is_crowded { Duration::ZERO } else { EXPIRED_LEASE_RETENTION };
            self.remove_grants(file_id, |grant| now >= grant.expiry + retention);
        }
    }
}
