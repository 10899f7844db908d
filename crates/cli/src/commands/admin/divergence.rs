//! Detects and merges the rosters that two copies of a grid's directory have signed independently.
//!
//! A connection fails if the higher serial undoes a permanent change, and does not compare equal serials.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use tokio::time::timeout;
use truckee_protocol::{Roster, ServerEntry, ServerState, VerifiedRoster};
use truckee_transport::RosterCell;

use super::session::AdminSession;

/// Limits what a silent server adds to a command, if another server answers.
const FIRST_FETCH_TIMEOUT: Duration = Duration::from_secs(1);

/// Adds the servers that only `other` lists. A removal revokes the server's key, which then drops it again.
fn add_missing_servers(merged: &mut Roster, other: &VerifiedRoster) {
    for entry in &other.servers {
        if merged.servers.iter().all(|it| it.id != entry.id) {
            merged.servers.push(entry.clone());
        }
    }
}

/// Adds the irreversible changes of `other` to `merged`.
fn add_permanent_changes(merged: &mut Roster, other: &VerifiedRoster, base: &VerifiedRoster) {
    merged.feature_level = merged.feature_level.max(other.feature_level);
    for key in other.revoked_keys.iter().filter(|key| !base.is_revoked(key)) {
        if !merged.revoked_keys.contains(key) {
            merged.revoked_keys.push(*key);
        }
    }
    for entry in &mut merged.servers {
        if other.get_server(&entry.id).is_some_and(|it| it.state == ServerState::Lost) {
            entry.state = ServerState::Lost;
        }
    }
}

impl AdminSession {
    /// Returns the roster of `server`, if it answers within `limit`. It does not change that roster.
    async fn fetch_server_roster(
        &self,
        server: &ServerEntry,
        limit: Duration,
    ) -> Result<Option<Arc<VerifiedRoster>>> {
        // A server sends its roster only to a caller with a lower serial, and asks for none from it.
        let servers = vec![server.clone()];
        let initial = Roster { serial: 0, feature_level: 0, servers, revoked_keys: Vec::new() };
        let signed = self.authority.sign_roster(initial)?;
        let cell = RosterCell::new(VerifiedRoster::new(self.authority.get_public_key(), signed)?);
        let pool = self.identity.connect_with_roster(cell);
        let _ = timeout(limit, pool.probe(server.id)).await;
        Ok(Some(pool.get_roster()).filter(|roster| roster.serial > 0))
    }

    /// Compares the directory's roster with those of all live servers. It precedes each command,
    /// whose first probe replaces the one with the lower serial.
    pub async fn merge_diverged_rosters(&self) -> Result<()> {
        let own = self.pool.get_roster();
        let servers = own.servers.iter().filter(|entry| entry.state != ServerState::Lost);
        for limit in [self.timeout.min(FIRST_FETCH_TIMEOUT), self.timeout] {
            if self.merge_server_rosters(own.clone(), servers.clone(), limit).await? > 0 {
                break;
            }
        }
        Ok(())
    }

    /// If `own` and the rosters of `servers` are not one history, it publishes their merge and fails.
    /// Otherwise it returns the number of `servers` that have answered.
    pub(super) async fn merge_server_rosters(
        &self,
        own: Arc<VerifiedRoster>,
        servers: impl Iterator<Item = &ServerEntry>,
        limit: Duration,
    ) -> Result<usize> {
        let fetched = try_join_all(servers.map(|it| self.fetch_server_roster(it, limit))).await?;
        let (mut copies, answer_count) = (vec![(own, 0)], fetched.iter().flatten().count());
        for roster in fetched.into_iter().flatten() {
            match copies.iter_mut().find(|(it, _)| it.get_signed() == roster.get_signed()) {
                Some((_, server_count)) => *server_count += 1,
                None => copies.push((roster, 1)),
            }
        }
        // The signature breaks a tie, so that two concurrent merges are equal.
        copies.sort_by_cached_key(|(roster, server_count)| {
            (roster.serial, *server_count, roster.get_signed().signature.to_string())
        });
        let (base, base_server_count) = copies.pop().expect("`copies` has `own`");
        let mut merged = Roster::clone(&base);
        for (other, _) in &copies {
            // An older roster may list a server that release 0.3.0 has removed without a revocation.
            if base_server_count == 0 || other.serial == base.serial || other.feature_level > 0 {
                add_missing_servers(&mut merged, other);
            }
        }
        copies.iter().for_each(|(other, _)| add_permanent_changes(&mut merged, other, &base));
        merged.servers.retain(|entry| !merged.revoked_keys.contains(&entry.id.0));
        if merged == **base && copies.iter().all(|(other, _)| other.serial < base.serial) {
            return Ok(answer_count);
        }
        let serial = base.serial + 1;
        let signed = self.authority.sign_roster(Roster { serial, ..merged }).context(
            "cannot merge the different rosters that two copies of the grid's directory have signed; \
             replace this directory's roster.toml with a server's",
        )?;
        self.pool.get_roster_cell().offer_roster(signed)?;
        self.send_roster().await?.warn_of_missing_servers();
        bail!(
            "two copies of the grid's directory have signed different rosters. Roster {serial} has the \
             revoked credentials and the added, removed and lost servers of both, and the other changes of \
             only one; check `truckee admin list`, and run this command again"
        )
    }
}
