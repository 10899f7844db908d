//! Creates files. `placement` chooses the servers, `attempt` creates their shares under one key, and
//! `policy` decides whether to try another key.

mod abandonment;
mod attempt;
mod placement;
mod policy;
mod stragglers;

use std::collections::BTreeSet;

use tokio::time::{Instant, sleep};
use truckee_format::{Capability, Encoding, MAX_FILE_BYTES, WriteKey};
use truckee_protocol::RackLayout;

use self::attempt::Attempt;
use self::policy::{NextStep, RetryPolicy};
use crate::write::Writer;
use crate::{Client, Edit, Error, File, Operation, Result};

impl Client {
    /// Returns the encoding of a file that is created now with `requested`. It differs from
    /// `requested` only if that is adaptive, as [`Encoding::default`] is.
    ///
    /// # Errors
    ///
    /// [`Error::Placement`] if no share counts survive two racks and f liars on the active servers.
    pub fn resolve_encoding(&self, requested: Encoding) -> Result<Encoding> {
        Ok(RackLayout::from_roster(&self.0.pool.get_roster()).resolve_encoding(requested)?)
    }

    /// Creates a file of `size` zero bytes, which take no space, as version 1.
    ///
    /// With [`Encoding::default`], every acknowledged write survives any two racks and two liars.
    ///
    /// # Errors
    ///
    /// [`Error::Placement`] if the grid has too few servers or racks for `encoding`,
    /// [`Error::DiskFull`] if too few have room, and [`Error::Unavailable`] if too few answer.
    pub async fn create_file(&self, encoding: Encoding, size: u64) -> Result<File> {
        Error::check_limit("the file size", size, MAX_FILE_BYTES)?;
        let file = self.allocate_file(encoding).await?;
        file.commit(Edit::new().set_size(size)).await.map_err(Error::into_definite)?;
        Ok(file)
    }

    /// Places a file that has no version yet. Its first write becomes version 1, and servers
    /// discard it if none follows.
    pub async fn allocate_file(&self, encoding: Encoding) -> Result<File> {
        let (timer, generate_key) =
            (self.0.observer.start_timer(), || WriteKey::generate(&self.0.entropy));
        let result = self.place_file(encoding, generate_key, false).await;
        timer.record_result(Operation::Create, result)
    }

    /// Like [`Client::allocate_file`], but calls `generate_key` for each placement that it tries.
    /// Each key must be new. The file gets any one of them.
    ///
    /// It is meant for files that stay empty. With `uses_reserve`, full servers take it from their reserve.
    pub async fn allocate_file_with_keys(
        &self,
        encoding: Encoding,
        uses_reserve: bool,
        mut generate_key: impl FnMut() -> WriteKey,
    ) -> Result<File> {
        let timer = self.0.observer.start_timer();
        let mut result = self.place_file(encoding, &mut generate_key, false).await;
        if uses_reserve && matches!(result, Err(Error::DiskFull { .. })) {
            result = self.place_file(encoding, generate_key, true).await;
        }
        timer.record_result(Operation::Create, result)
    }

    async fn place_file(
        &self,
        requested: Encoding,
        mut generate_key: impl FnMut() -> WriteKey,
        uses_reserve: bool,
    ) -> Result<File> {
        let deadline = Instant::now() + self.0.options.timeout;
        let (mut policy, mut usable_servers) = (RetryPolicy::new(deadline), BTreeSet::new());
        let mut allocations = Vec::new();
        let Attempt { remote, key, .. } = loop {
            // A key signs one epoch-0 placement, so each attempt has a new key.
            let key = generate_key();
            let deadline = &mut policy.deadline;
            let placement = self.choose_placement(key.get_file_id(), requested, deadline).await?;
            let servers = placement.members.iter().map(|member| member.server);
            usable_servers.extend(servers.filter(|server| self.has_room(server)));
            let attempt =
                self.create_shares(key, placement, uses_reserve, &usable_servers, deadline).await;
            allocations.push((attempt.remote.clone(), attempt.key.clone()));
            policy.deadline = self.0.pool.postpone_deadline(policy.deadline);
            match policy.evaluate_attempt(attempt)? {
                NextStep::Finish(attempt) => break *attempt,
                NextStep::Retry => {}
                NextStep::RetryAfter(delay) => sleep(delay).await,
                NextStep::ProbeAgainAfter(delay) => {
                    sleep(delay).await;
                    self.0.server_statuses.lock().clear();
                }
            }
        };
        // An unused allocation counts as an unreadable file if most of its servers fail.
        for (unused, unused_key) in allocations {
            if unused.get_file_id() != remote.get_file_id() {
                abandonment::release_shares(&unused, &unused_key);
            }
        }
        let shared = self.register_file(remote);
        shared.writer.get_or_init(|| Writer::for_new_file(&shared, key.clone()));
        Ok(File::new(shared, Capability::Write(key)))
    }
}
