//! Creates the shares of one placement.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use truckee_format::WriteKey;
use truckee_protocol::{
    FileRequest, Placement, PlacementCertificate, Refusal, Request, ServerId, ShareSet,
};
use truckee_quorum::{Event, Failure, RemoteFile, Round, Unavailable};
use truckee_transport::{CallError, Lane};

use super::stragglers::{compute_straggler_deadline, finish_creation};
use crate::Client;
use crate::flush::BASE_STRAGGLER_TIMEOUT;
use crate::server_status::PROBE_TIMEOUT;

/// The result of one attempt.
pub(super) struct Attempt {
    pub(super) remote: RemoteFile,
    pub(super) key: WriteKey,
    pub(super) created_shares: ShareSet,
    /// Whether the connection to a usable server was lost.
    pub(super) has_lost_connection: bool,
    /// Whether a server that seemed usable has no share, so that another attempt may get more.
    pub(super) may_improve: bool,
    /// Why fewer than W shares were created, if so.
    pub(super) failure: Option<Unavailable>,
}

/// Tells `created_shares` if another member lacks its share, since no manager may see the cause.
fn report_missing_shares(remote: &RemoteFile, key: &WriteKey, created_shares: ShareSet) {
    let placement = remote.get_placement();
    if created_shares == placement.get_all_shares() {
        return;
    }
    for index in created_shares.iter() {
        let request = Request::File(placement.file_id, FileRequest::ReportMissingShares);
        let server = placement.get_member(index).server;
        drop(remote.get_pool().send(
            server,
            Lane::Interactive,
            request,
            Some(key.get_signing_key()),
        ));
    }
}

/// Asks f + 1 of `created_shares` to check the other members, since this process may die before it knows
/// whether those are only slow.
fn request_member_check(remote: &RemoteFile, key: &WriteKey, created_shares: ShareSet) {
    let (placement, pool) = (remote.get_placement(), remote.get_pool());
    let stragglers = Vec::from_iter(placement.get_all_shares().difference(created_shares).iter());
    if stragglers.is_empty()
        || pool.get_roster().feature_level < FileRequest::CHECK_MEMBERS_FEATURE_LEVEL
    {
        return;
    }
    let request = Request::File(placement.file_id, FileRequest::CheckMembers(stragglers));
    for index in created_shares.iter().take(placement.encoding.tolerated_liars() + 1) {
        let server = placement.get_member(index).server;
        drop(pool.send(server, Lane::Interactive, request.clone(), Some(key.get_signing_key())));
    }
}

impl Client {
    /// Asks each member of `placement` once to create its share, and remembers those that fail.
    /// `usable_servers` have reported free space at some time during this creation.
    pub(super) async fn create_shares(
        &self,
        key: WriteKey,
        placement: Placement,
        uses_reserve: bool,
        usable_servers: &BTreeSet<ServerId>,
        deadline: &mut Instant,
    ) -> Attempt {
        let (signing_key, quorums) = (key.get_signing_key(), placement.quorums);
        let placement =
            Arc::new(signing_key.sign_record(PlacementCertificate { placement, manager: None }));
        let remote =
            RemoteFile::new(self.0.pool.clone(), self.0.entropy.clone(), placement.clone());
        let round_deadline = (*deadline).max(Instant::now() + PROBE_TIMEOUT / 2);
        // A second copy of this request could give a wiped server its vote back.
        let mut round = Round::new(&remote, Lane::Interactive, round_deadline)
            .with_writer_key(signing_key)
            .with_single_attempt(&placement);
        round.wait_for_busy_servers(quorums.write.into());
        let request =
            FileRequest::Create { placement: placement.clone(), uses_reserve, needs_sync: false };
        round.send_to_shares(placement.get_all_shares(), &request);
        let (mut created_shares, mut has_lost_connection) = (ShareSet::default(), false);
        let (start_time, mut straggler_deadline) = (Instant::now(), None);
        while !round.get_outstanding_shares().is_empty() {
            match round.receive_event(straggler_deadline).await {
                Event::Reply(index, _) => {
                    created_shares.insert(index);
                    if created_shares.count_shares() == usize::from(quorums.write) {
                        let link_wait = round.get_transfer().get_link_wait();
                        round.set_deadline(Instant::now() + PROBE_TIMEOUT + link_wait);
                    }
                    if !has_lost_connection
                        && quorums.is_write_quorum(created_shares)
                        && quorums.is_decisive_quorum(&placement.encoding, created_shares)
                    {
                        straggler_deadline.get_or_insert(compute_straggler_deadline(start_time));
                    }
                }
                Event::Failed(index, failure) => {
                    let server = placement.get_member(index).server;
                    match failure {
                        Failure::Call(CallError::ConnectionLost) => {
                            has_lost_connection |= usable_servers.contains(&server)
                        }
                        Failure::Refused(Refusal::DiskFull) => self.remember_full_disk(server),
                        _ => {}
                    }
                    // A silent server must not use up the time of the next attempt.
                    let possible_shares = created_shares.union(round.get_outstanding_shares());
                    if has_lost_connection || !quorums.is_write_quorum(possible_shares) {
                        round.shorten_deadline((*deadline).min(Instant::now() + PROBE_TIMEOUT));
                    }
                }
                Event::Ended | Event::Timer => break,
                Event::Moved => {}
            }
        }
        *deadline += round.get_transfer().get_link_wait();
        let mut may_improve = has_lost_connection;
        for index in placement.get_all_shares().difference(created_shares).iter() {
            let server = placement.get_member(index).server;
            if straggler_deadline.is_some() && round.get_outstanding_shares().contains(index) {
                // It gets the request before the file's first write. The next creation probes it again.
                self.0
                    .server_statuses
                    .lock()
                    .retain(|other, (_, status)| *other != server || status.is_none());
                continue;
            }
            may_improve |= self.has_room(&server);
            if !self.is_full(&server) {
                self.remember_status(server, None);
            }
        }
        let failure = (!quorums.is_write_quorum(created_shares))
            .then(|| round.build_error("creating the file", quorums.write.into(), created_shares));
        // Usable stragglers defer the report for `PROBE_TIMEOUT`, or until the process is about to exit.
        let defers_report = straggler_deadline.is_some()
            && placement.get_all_shares().difference(created_shares).iter().all(|index| {
                round.get_outstanding_shares().contains(index)
                    && usable_servers.contains(&placement.get_member(index).server)
            });
        if defers_report {
            request_member_check(&remote, &key, created_shares);
        } else if failure.is_none() {
            report_missing_shares(&remote, &key, created_shares);
        }
        if straggler_deadline.is_some() && !round.get_outstanding_shares().is_empty() {
            let deadline = Instant::now() + self.0.options.timeout;
            round.set_deadline(deadline);
            let retries =
                Round::new(&remote, Lane::Interactive, deadline).with_writer_key(signing_key);
            let (receiver, remote, key) =
                (self.0.unfinished_creations.subscribe(), remote.clone(), key.clone());
            let mut cleanup = self.register_cleanup();
            tokio::spawn(async move {
                let created_shares = Mutex::new(created_shares);
                let finish =
                    finish_creation(remote.get_pool().clone(), round, retries, &created_shares);
                let mut finish = pin!(finish);
                let mut has_finished = false;
                if defers_report {
                    let wait_for_exit = async {
                        cleanup.wait_for_flush().await;
                        sleep(BASE_STRAGGLER_TIMEOUT).await;
                    };
                    tokio::select! {
                        biased;
                        result = timeout(PROBE_TIMEOUT, &mut finish) => has_finished = result.is_ok(),
                        () = wait_for_exit => {}
                    }
                    report_missing_shares(&remote, &key, *created_shares.lock());
                }
                drop(cleanup);
                if !has_finished {
                    finish.await;
                }
                drop(receiver);
            });
        }
        Attempt { remote, key, created_shares, has_lost_connection, may_improve, failure }
    }
}
