//! Tracks which roots this handle may return, and drives their write-back.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::{SignedRoot, SigningKey, Version};
use truckee_protocol::machine::reader::WriteBack;
use truckee_protocol::{
    Epoch, FileRequest, FinalVersion, Reply, Request, ShareSet, get_root_version,
};
use truckee_transport::Lane;

use crate::{Event, Failure, PROPOSAL_STALL_TIMEOUT, RemoteFile, Unavailable};

/// A reader's pause before it asks a holder again for evidence that the root is final.
const EVIDENCE_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl RemoteFile {
    /// Returns the highest root that this handle's readers may return with no write-back.
    pub fn get_readable_root(&self) -> Option<Arc<SignedRoot>> {
        self.0.state.lock().readable_root.clone()
    }

    /// Waits until another task of this process has written `version` back, or decided it.
    pub(crate) async fn wait_for_write_back(&self, version: Version) {
        loop {
            let notified = self.0.confirmation.notified();
            if version <= get_root_version(self.0.state.lock().readable_root.as_ref()) {
                return;
            }
            notified.await;
        }
    }

    /// Records that every later read finds `root` or a newer one.
    pub fn mark_confirmed(&self, root: &Arc<SignedRoot>) {
        let mut state = self.0.state.lock();
        if root.supersedes_root(state.readable_root.as_deref()) {
            state.readable_root = Some(root.clone());
            drop(state);
            self.0.confirmation.notify_waiters();
        }
    }

    /// Tells the shares that the committed `root` is final, if readers may need that evidence.
    pub fn publish_finality(&self, root: &SignedRoot, key: &Arc<SigningKey>) {
        let (placement, file_id) = (self.get_placement(), self.0.file_id);
        if !placement.needs_finality(root) {
            return;
        }
        let statement = Arc::new(key.sign_record(FinalVersion { file_id, version: root.version }));
        for member in &placement.members {
            let request = Request::File(file_id, FileRequest::PublishFinality(statement.clone()));
            drop(self.0.pool.send(member.server, Lane::Interactive, request, Some(key)));
        }
    }

    /// Writes back the highest root that any server has shown, so that the next read starts from it.
    ///
    /// A dead writer's last root may be on too few servers for a read quorum to meet it, while those
    /// servers have dropped the version before it.
    pub async fn write_back_highest_root(&self, deadline: Instant) -> Result<(), Unavailable> {
        let Some(root) = self.get_highest_root() else { return Ok(()) };
        let holders = (self.get_placement().epoch, ShareSet::default());
        self.wait_until_confirmed(&root, Some(holders), deadline).await
    }

    /// Waits until every later read finds `root`. The caller must not report the root before then.
    ///
    /// If this process is committing the root, that commit normally does it. Otherwise the root is
    /// written back. A reader passes the shares that it knows to have the root.
    pub async fn wait_until_confirmed(
        &self,
        root: &Arc<SignedRoot>,
        reader_holders: Option<(Epoch, ShareSet)>,
        deadline: Instant,
    ) -> Result<(), Unavailable> {
        let placement = self.get_placement();
        let has_write_quorum = reader_holders.is_some_and(|(epoch, holders)| {
            epoch == placement.epoch && placement.quorums.is_write_quorum(holders)
        });
        if has_write_quorum || !root.needs_write_back() {
            self.mark_confirmed(root);
            return Ok(());
        }
        let is_own_version = self.0.state.lock().own_writes.has_signed(root.version);
        let write_back = async {
            if is_own_version {
                sleep(2 * self.estimate_hedge_delay(&placement)).await;
            }
            Box::pin(self.commit_root(root, reader_holders, deadline)).await
        };
        tokio::select! {
            biased;
            () = self.wait_for_write_back(root.version) => Ok(()),
            result = write_back => result,
        }
    }

    /// Sends `root` to the shares until a write quorum has it, or they show that one has had it.
    pub async fn commit_root(
        &self,
        root: &Arc<SignedRoot>,
        reader_holders: Option<(Epoch, ShareSet)>,
        deadline: Instant,
    ) -> Result<(), Unavailable> {
        'placement: loop {
            let mut round = self.start_root_round(deadline);
            if reader_holders.is_none() {
                round = round.with_stall_timeout(PROPOSAL_STALL_TIMEOUT);
            }
            let placement = round.get_placement();
            let (epoch, quorums) = (placement.epoch, placement.quorums);
            round.wait_for_busy_servers(quorums.write.into());
            let known_holders = reader_holders.filter(|holders| holders.0 == epoch);
            let holders = known_holders.map_or(ShareSet::default(), |holders| holders.1);
            let polls_for_evidence =
                reader_holders.is_some() && placement.can_two_racks_block_writes();
            let mut write_back = WriteBack::new(placement, root.version, holders);
            let request = FileRequest::Commit { epoch, root: root.clone() };
            round.send_to_shares(write_back.select_recipients(), &request);
            while !write_back.is_final() {
                match round.receive_event(None).await {
                    Event::Reply(index, Reply::Final(finality)) => {
                        if finality.is_valid_for(&root.file_id) {
                            write_back.add_reply(index, Some(finality));
                        } else {
                            round.record_failure(index, Failure::InvalidReply);
                        }
                    }
                    Event::Reply(index, _) => {
                        write_back.add_reply(index, None);
                        if polls_for_evidence {
                            round.schedule_request(index, request.clone(), EVIDENCE_POLL_INTERVAL);
                        }
                    }
                    Event::Failed(..) | Event::Timer => {}
                    Event::Moved => continue 'placement,
                    Event::Ended => {
                        let (needed_count, holders) =
                            (quorums.write.into(), write_back.get_holders());
                        return Err(round.build_error(
                            "committing the root",
                            needed_count,
                            holders,
                        ));
                    }
                }
            }
            self.mark_confirmed(root);
            return Ok(());
        }
    }
}
