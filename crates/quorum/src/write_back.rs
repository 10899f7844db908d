//! Tracks which roots this handle may return, and drives their write-back.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::{SignedRoot, Version};
use truckee_protocol::machine::reader::{WriteBack, WriteBackAction, WriteBackEvent};
use truckee_protocol::{Epoch, FileRequest, Refusal, ShareSet, get_root_version};

use crate::{Event, Failure, PROPOSAL_STALL_TIMEOUT, RemoteFile, Unavailable};

impl RemoteFile {
    /// Returns the highest root that this handle's readers may return with no write-back.
    pub(crate) fn get_readable_root(&self) -> Option<Arc<SignedRoot>> {
        self.0.state.lock().readable_root.clone()
    }

    fn is_written_back(&self, version: Version, is_for_read: bool) -> bool {
        let state = self.0.state.lock();
        let readable_version = get_root_version(state.readable_root.as_ref());
        version <= if is_for_read { readable_version } else { state.confirmed_version }
    }

    /// Waits until another task of this process has written `version` back, or decided it.
    pub(crate) async fn wait_for_write_back(&self, version: Version, is_for_read: bool) {
        loop {
            let notified = self.0.confirmation.notified();
            if self.is_written_back(version, is_for_read) {
                return;
            }
            notified.await;
        }
    }

    fn mark_readable(&self, root: &Arc<SignedRoot>, is_confirmed: bool) {
        let mut state = self.0.state.lock();
        let is_newer = root.supersedes_root(state.readable_root.as_deref());
        if is_newer {
            state.readable_root = Some(root.clone());
        }
        let is_newly_confirmed = is_confirmed && root.version > state.confirmed_version;
        if is_newly_confirmed {
            state.confirmed_version = root.version;
        }
        drop(state);
        if is_newer || is_newly_confirmed {
            self.0.confirmation.notify_waiters();
        }
    }

    /// Records that every later read finds `root` or a newer one.
    pub fn mark_confirmed(&self, root: &Arc<SignedRoot>) {
        self.mark_readable(root, true);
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
    /// written back. A reader passes the shares that it knows to have the root; it may return with a
    /// reduced quorum, which a writer may not.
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
            () = self.wait_for_write_back(root.version, reader_holders.is_some()) => Ok(()),
            result = write_back => result,
        }
    }

    /// Sends `root` to every share that is not known to have it, until a write quorum has it.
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
            let mut machine = WriteBack::new(placement, holders, reader_holders.is_some());
            let (mut actions, mut timer) = (Vec::new(), None);
            machine.handle_event(WriteBackEvent::Start, &mut actions);
            loop {
                for action in actions.drain(..) {
                    match action {
                        WriteBackAction::Commit(shares) => round.send_to_shares(
                            shares,
                            &FileRequest::Commit { epoch, root: root.clone() },
                        ),
                        WriteBackAction::SetTimer(name) => {
                            timer = Some(Instant::now() + name.get_duration(Duration::ZERO, 0));
                        }
                        WriteBackAction::Confirmed | WriteBackAction::Readable => {
                            self.mark_readable(root, action == WriteBackAction::Confirmed);
                            return Ok(());
                        }
                    }
                }
                let event = match round.receive_event(timer).await {
                    Event::Reply(index, _) => WriteBackEvent::Committed(index),
                    Event::Failed(_, Failure::Refused(Refusal::Syncing)) => continue,
                    Event::Failed(index, Failure::Refused(Refusal::ReadOnly)) => {
                        WriteBackEvent::Recorded(index)
                    }
                    Event::Failed(index, _) => WriteBackEvent::Failure(index),
                    Event::Timer => {
                        timer = None;
                        WriteBackEvent::Timer
                    }
                    Event::Moved => continue 'placement,
                    Event::Ended => {
                        let (needed_count, holders) = (quorums.write.into(), machine.get_holders());
                        return Err(round.build_error(
                            "committing the root",
                            needed_count,
                            holders,
                        ));
                    }
                };
                machine.handle_event(event, &mut actions);
            }
        }
    }
}
