//! Chooses a new file's servers and creates its shares.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_format::{Capability, Encoding, FileId, MAX_FILE_BYTES, WriteKey};
use truckee_protocol::{
    Epoch, FileRequest, Incarnation, Member, Placement, PlacementCertificate, PlacementError,
    RackLayout, Refusal, ServerEntry, ServerState, ShareSet, VerifiedRoster, rank_servers,
    select_servers,
};
use truckee_quorum::{Event, Failure, RemoteFile, Round};
use truckee_transport::{CallError, Lane};

use crate::server_status::{PROBE_TIMEOUT, RESEND_DELAY};
use crate::write::Writer;
use crate::{Client, Edit, Error, File, Operation, Result};

/// The keys that a creation tries before it settles for a write quorum of shares.
const MAX_PARTIAL_ATTEMPTS: usize = 4;
/// How long a creation tries for more than W shares, whatever the other servers have said.
const BARE_QUORUM_DELAY: Duration = Duration::from_secs(1);
/// The servers that are asked for a newer roster before a creation fails for lack of servers.
const ROSTER_PROBE_COUNT: usize = 10;
const RETRY_DELAY: Duration = Duration::from_millis(250);

fn build_placement(
    roster: &VerifiedRoster,
    file_id: FileId,
    encoding: Encoding,
    servers: &[&ServerEntry],
) -> Result<Placement, PlacementError> {
    let members = servers.iter().map(|entry| Member::new(entry, Incarnation::CREATED)).collect();
    Placement::new(file_id, Epoch(0), encoding, roster.serial, members)
}

/// Builds a placement that survives as many liars as `requested` can on the whole roster, with the
/// fewest of the `unusable` servers. Their shares stay missing until a manager rebuilds them.
///
/// Putting those shares in the racks that are up would let two racks hold more of a write quorum.
fn plan_placement(
    roster: &VerifiedRoster,
    file_id: FileId,
    requested: Encoding,
    usable: &[&ServerEntry],
    unusable: &[&ServerEntry],
) -> Result<Placement, PlacementError> {
    let layout = RackLayout::from_roster(roster);
    let encoding = layout.resolve_encoding(requested)?;
    let liar_count = layout.compute_quorums(&encoding)?.count_survived_liars(&encoding);
    let total = encoding.total_shares();
    let preferred = select_servers(usable, &[], total);
    let complete_placement = |kept: &[&ServerEntry]| {
        let is_free = |entry: &&ServerEntry| kept.iter().all(|other| other.id != entry.id);
        let others: Vec<_> = usable.iter().chain(unusable).copied().filter(is_free).collect();
        let racks: Vec<_> = kept.iter().map(|entry| entry.rack.as_str()).collect();
        let added = select_servers(&others, &racks, total - kept.len());
        build_placement(roster, file_id, encoding, &[kept, &added].concat())
    };
    let placement = (0..=preferred.len())
        .rev()
        .filter_map(|kept_count| complete_placement(&preferred[..kept_count]).ok())
        .find(|placement| placement.quorums.count_survived_liars(&encoding) >= liar_count)
        .expect("with no server kept, the spread is the layout's most even one");
    let usable_shares = usable.iter().filter_map(|entry| placement.find_share_index(&entry.id));
    if requested.is_adaptive() || placement.quorums.is_write_quorum(usable_shares.collect()) {
        return Ok(placement);
    }
    // Explicit share counts promise only two racks, which every valid placement survives.
    Ok(build_placement(roster, file_id, encoding, &preferred).unwrap_or(placement))
}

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
        match file.commit(Edit::new().set_size(size)).await {
            // The caller never learns the capability, so the outcome does not matter.
            Err(Error::Indeterminate { cause, .. }) => Err(Error::Unavailable(cause)),
            result => result.map(|_| file),
        }
    }

    /// Places a file that has no version yet. Its first write becomes version 1, and servers
    /// discard it if none follows.
    pub async fn allocate_file(&self, encoding: Encoding) -> Result<File> {
        self.allocate_file_with_keys(encoding, || WriteKey::generate(&self.0.entropy)).await
    }

    /// Like [`Client::allocate_file`], but calls `generate_key` for each placement that it tries.
    /// Each key must be new. The file gets any one of them.
    pub async fn allocate_file_with_keys(
        &self,
        encoding: Encoding,
        generate_key: impl FnMut() -> WriteKey,
    ) -> Result<File> {
        let timer = self.0.observer.start_timer();
        timer.record_result(Operation::Create, self.place_file(encoding, generate_key).await)
    }

    async fn place_file(
        &self,
        requested: Encoding,
        mut generate_key: impl FnMut() -> WriteKey,
    ) -> Result<File> {
        let start_time = Instant::now();
        let deadline = start_time + self.0.options.timeout;
        // The servers that have reported free space at any time during this creation.
        let (mut attempt_count, mut usable_servers) = (0, BTreeSet::new());
        // The attempt with the most shares, if one has a write quorum. A later attempt may do worse.
        let mut best_attempt: Option<(usize, RemoteFile, WriteKey)> = None;
        let (_, remote, key) = loop {
            // A key signs one epoch-0 placement, so each attempt has a new key.
            let key = generate_key();
            let placement = self.choose_placement(key.get_file_id(), requested, deadline).await?;
            let encoding = placement.encoding;
            let servers = placement.members.iter().map(|member| member.server);
            usable_servers.extend(servers.filter(|server| self.has_room(server)));
            let signed = Arc::new(
                key.get_signing_key()
                    .sign_record(PlacementCertificate { placement, manager: None }),
            );
            let remote =
                RemoteFile::new(self.0.pool.clone(), self.0.entropy.clone(), signed.clone());
            let round = Round::new(
                &remote,
                Lane::Interactive,
                deadline.max(Instant::now() + PROBE_TIMEOUT / 2),
            );
            let mut round =
                round.with_writer_key(key.get_signing_key()).with_single_attempt(&signed);
            round.send_to_shares(signed.get_all_shares(), &FileRequest::Create(signed.clone()));
            let (mut created, mut has_lost_connection) = (ShareSet::default(), false);
            loop {
                let event = round.receive_event(None).await;
                // The request is not sent again: a second copy could recreate a share that was wiped.
                if let Event::Failed(index, Failure::Call(CallError::ConnectionLost)) = event {
                    has_lost_connection |=
                        usable_servers.contains(&signed.get_member(index).server);
                }
                if let Event::Failed(index, Failure::Refused(Refusal::DiskFull)) = event {
                    self.remember_full_disk(signed.get_member(index).server);
                }
                match event {
                    Event::Reply(index, _) => {
                        created.insert(index);
                        if created.count_shares() == usize::from(signed.quorums.write) {
                            round.set_deadline(Instant::now() + PROBE_TIMEOUT);
                        }
                    }
                    // A silent server must not use up the time of the next attempt.
                    Event::Failed(..)
                        if has_lost_connection
                            || !signed
                                .quorums
                                .is_write_quorum(created.union(round.get_outstanding_shares())) =>
                    {
                        round.set_deadline(deadline.min(Instant::now() + PROBE_TIMEOUT));
                    }
                    Event::Ended => break,
                    Event::Failed(..) | Event::Moved | Event::Timer => {}
                }
            }
            let missing: Vec<_> = signed
                .get_all_shares()
                .difference(created)
                .iter()
                .map(|index| signed.get_member(index).server)
                .collect();
            let may_improve =
                has_lost_connection || missing.iter().any(|server| self.has_room(server));
            for server in missing.iter().filter(|server| !self.is_full(server)) {
                self.remember_status(*server, None);
            }
            attempt_count += 1;
            let is_last_attempt = Instant::now() + 2 * RETRY_DELAY >= deadline;
            if signed.quorums.is_write_quorum(created) {
                let attempt = (best_attempt.take())
                    .filter(|best| best.0 > created.count_shares())
                    .unwrap_or((created.count_shares(), remote, key));
                // With so few shares, a writer that dies can leave its version undecided.
                if !signed.quorums.is_decisive_quorum(&encoding, created)
                    && start_time.elapsed() < BARE_QUORUM_DELAY
                    && !is_last_attempt
                {
                    best_attempt = Some(attempt);
                    sleep(RETRY_DELAY).await;
                    self.0.server_statuses.lock().clear();
                    continue;
                }
                if !may_improve || is_last_attempt || attempt_count > MAX_PARTIAL_ATTEMPTS {
                    break attempt;
                }
                best_attempt = Some(attempt);
                if has_lost_connection {
                    // The pool fails requests at once while it backs off from a failed handshake.
                    sleep(RESEND_DELAY * (1 << attempt_count)).await;
                }
                continue;
            }
            let cause =
                round.build_error("creating the file", signed.quorums.write.into(), created);
            let (full_count, write) = (cause.count_full_disks(), usize::from(signed.quorums.write));
            let is_final = is_last_attempt || !cause.may_be_transient();
            if let Some(attempt) = best_attempt.take_if(|_| is_final) {
                break attempt;
            }
            // Full disks end the creation early only if they deny a quorum by themselves.
            if created.count_shares() + full_count >= write
                && (is_final || encoding.total_shares() - full_count < write)
            {
                return Err(Error::DiskFull { full_count });
            }
            if is_final {
                return Err(cause.into());
            }
            sleep(RETRY_DELAY).await;
            self.0.server_statuses.lock().clear();
        };
        let shared = self.register_file(remote);
        shared.writer.get_or_init(|| Writer::for_new_file(&shared, key.clone()));
        Ok(File::new(shared, Capability::Write(key)))
    }

    /// Picks N servers in rendezvous order, skipping those that are full or down while it can.
    async fn choose_placement(
        &self,
        file_id: FileId,
        requested: Encoding,
        deadline: Instant,
    ) -> Result<Placement> {
        let mut skipped = BTreeSet::new();
        loop {
            let roster = self.0.pool.get_roster();
            let ranked = rank_servers(&roster, &file_id);
            let active = ranked.iter().filter(|entry| entry.state == ServerState::Active);
            let (unusable, usable): (Vec<_>, Vec<_>) =
                active.partition(|entry| skipped.contains(&entry.id));
            let result = plan_placement(&roster, file_id, requested, &usable, &unusable);
            let mut probed: Vec<_> = match &result {
                Ok(placement) => placement.members.iter().map(|member| member.server).collect(),
                // Any server that answers delivers a newer roster, which may have enough servers.
                Err(_) => ranked.iter().take(ROSTER_PROBE_COUNT).map(|entry| entry.id).collect(),
            };
            probed.retain(|server| !skipped.contains(server));
            join_all(probed.iter().map(|server| self.probe_server(*server, deadline))).await;
            let skipped_count = skipped.len();
            skipped.extend(probed.into_iter().filter(|server| !self.has_room(server)));
            if skipped.len() == skipped_count && roster.serial == self.0.pool.get_roster().serial {
                return Ok(result?);
            }
        }
    }
}
