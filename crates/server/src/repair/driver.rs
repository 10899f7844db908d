//! Drives the handover, sync and release machines: sends their requests, and authenticates the replies.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::Instant;
use truckee_format::ShareIndex;
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::repair::{RepairAction, RepairEvent, RepairMachine, RepairOutcome};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{FileRequest, Refusal, Reply, ShareReport, SyncState};
use truckee_quorum::{Event, Failure, Round};
use truckee_transport::Lane;

use super::{Repair, RepairError, RepairResult};
use crate::hosted_share::LockedShare;
use crate::prefetch::Prefetch;

/// The machine's last request, and the timers that it has set since.
struct PeerRequest {
    round: Round,
    /// The answers that a comparison has already given.
    known_events: Vec<RepairEvent>,
    hedge_delay: Duration,
    expiry_times: BTreeMap<Timer, Instant>,
}

impl Repair<'_> {
    /// Runs the machine that `start_machine` returns to its end.
    pub(super) async fn run_machine<M: RepairMachine>(
        &self,
        start_machine: impl FnOnce(&LockedShare, &mut Vec<RepairAction>) -> M,
    ) -> RepairResult<(M, RepairOutcome)> {
        let (server, hosted) = (self.server, self.hosted);
        // A new placement needs this task for its handover, which must not wait for a silent peer.
        let mut placement_change = pin!(hosted.placement_change.notified().fuse());
        let (mut actions, mut last_request) = (Vec::new(), None);
        let mut machine = start_machine(&hosted.lock(server), &mut actions);
        loop {
            let event = match (!actions.is_empty()).then(|| actions.remove(0)) {
                None => {
                    let request = last_request.as_mut().expect("an idle machine awaits its peers");
                    tokio::select! {
                        biased;
                        () = &mut placement_change => RepairEvent::Moved,
                        event = self.receive_event(request) => event?,
                    }
                }
                Some(RepairAction::AskPeers { placement, shares, request }) => {
                    let hedge_delay = self.remote.estimate_hedge_delay(&placement);
                    let deadline = Instant::now() + Timer::PeerRound.get_duration(hedge_delay, 0);
                    let mut round = Round::new(&self.remote, Lane::Interactive, deadline)
                        .with_single_attempt(&placement);
                    let answers = self
                        .peer_answers
                        .lock()
                        .take()
                        .filter(|_| *request == FileRequest::Inspect);
                    let events = answers.map(|it| it.build_events(&hosted.lock(server)));
                    let (known_shares, known_events): (Vec<_>, _) =
                        events.into_iter().flatten().unzip();
                    round.send_to_shares(
                        shares.difference(known_shares.into_iter().collect()),
                        &request,
                    );
                    let expiry_times = BTreeMap::new();
                    last_request =
                        Some(PeerRequest { round, known_events, hedge_delay, expiry_times });
                    continue;
                }
                Some(RepairAction::SetTimer(timer)) => {
                    let request = last_request.as_mut().expect("a timer follows its request");
                    let duration = timer.get_duration(request.hedge_delay, 0);
                    request.expiry_times.insert(timer, Instant::now() + duration);
                    continue;
                }
                Some(RepairAction::WaitUntilDurable) => {
                    let position = hosted.store_share.lock().get_log_position();
                    server.store.wait_until_durable(position).await?;
                    RepairEvent::Completed
                }
                Some(RepairAction::LocatePlacement) => {
                    tokio::select! {
                        biased;
                        () = &mut placement_change => {}
                        () = self.remote.clone().refresh_placement() => {}
                    }
                    hosted.lock(server).offer_placement(&self.remote.get_placement(), None)?;
                    RepairEvent::Completed
                }
                Some(RepairAction::AdoptProposal { source, proposal, votes, holders }) => {
                    Box::pin(self.adopt_proposal(&source, &proposal, &votes, holders)).await
                }
                // A move copies no pinned version. The last unpin, or a sweep, repeats the attempt.
                Some(RepairAction::Release(_)) if hosted.lock(server).has_client_pin() => {
                    return Err(RepairError::Pinned);
                }
                Some(RepairAction::Release(control)) => {
                    Box::pin(self.check_branch_before_release(&control)).await?;
                    let index = hosted.store_share.get_share_index();
                    server.replace_share(Some(hosted), index, &control)?;
                    tracing::info!(file_id = %hosted.get_file_id(), share = index.0, "released a share that has moved");
                    continue;
                }
                Some(RepairAction::Finish(outcome)) => return Ok((machine, outcome)),
            };
            if self.remote.get_fork().is_some() {
                return Err(RepairError::Forked);
            }
            machine.handle_event(&mut hosted.lock(server), event, &mut actions)?;
        }
    }

    async fn receive_event(&self, request: &mut PeerRequest) -> RepairResult<RepairEvent> {
        if let Some(event) = request.known_events.pop() {
            return Ok(event);
        }
        let timers = request.expiry_times.iter().map(|(timer, time)| (*time, *timer));
        let (expiry_time, timer) = timers.min().expect("every request has a timeout");
        let event = request.round.receive_event(Some(expiry_time)).await;
        if let Event::Reply(_, Reply::PeerShare { report, .. }) = &event
            && let Some(root) = &report.acceptor.latest_root
        {
            Box::pin(Prefetch::from_root(root).fill_caches(self.hosted)).await;
        }
        Ok(match event {
            Event::Reply(index, Reply::PeerShare { report, sync_state, caller_position }) => {
                caller_position.inspect(|it| self.server.rollback_detector.check_position(it));
                self.authenticate_report(index, report, sync_state)?
            }
            Event::Failed(index, Failure::Refused(Refusal::NoSuchShare)) => {
                RepairEvent::Absent(index)
            }
            Event::Failed(_, Failure::Refused(Refusal::Tombstoned(tombstone))) => {
                self.server.install_tombstone(self.hosted, &tombstone)?;
                return Err(RepairError::Outdated);
            }
            Event::Reply(index, _) | Event::Failed(index, _) => RepairEvent::Failed(index),
            Event::Timer | Event::Ended | Event::Moved => {
                request.expiry_times.remove(&timer);
                RepairEvent::Timeout(timer)
            }
        })
    }

    /// Rejects a report with forged votes, and removes invalid placements and register votes from any
    /// other. An honest peer can hold those of a revoked manager.
    fn authenticate_report(
        &self,
        index: ShareIndex,
        mut report: Box<ShareReport>,
        sync_state: SyncState,
    ) -> RepairResult<RepairEvent> {
        let mut share = self.hosted.lock(self.server);
        share.store.get_applied_root().inspect(|root| self.remote.remember_root(root));
        let (roster, control) = (self.server.pool.get_roster(), share.get_control());
        let placements = control.previous_placement.iter().chain([&control.placement]);
        let placements = Vec::from_iter(placements.map(|signed| &signed.placement));
        if !self.remote.authenticate_report(&report.acceptor, control.promised.as_ref())
            || roster.has_forged_certifier(&placements, &report.acceptor)
            || !report.leases.is_well_formed()
            || !report.finality.iter().all(|it| {
                control.finality.as_ref() == Some(it) || it.is_valid_for(&self.hosted.get_file_id())
            })
            || !report.retention.is_well_formed()
            || !report.shared_ballot.iter().all(|ballot| {
                control.lease_control.shared_ballot.as_ref() == Some(ballot)
                    || self.remote.is_valid_ballot(ballot)
            })
            || !report.displaced_ballots.list_ballots().all(|ballot| {
                control.lease_control.displaced_ballots.list_ballots().any(|own| own == ballot)
                    || self.remote.is_valid_ballot(ballot)
            })
        {
            return Ok(RepairEvent::Failed(index));
        }
        let (placement, previous) =
            share.select_valid_placements(&report.placement, report.previous_placement.as_ref());
        report.register.promised.take_if(|ballot| {
            control.register.promised.as_ref() == Some(ballot)
                || !roster.is_valid_manager_ballot(&placement, ballot)
        });
        report.register.accepted.take_if(|proposal| {
            control.register.accepted.as_ref() != Some(proposal)
                && !roster.is_valid_placement_proposal(&placement, proposal)
        });
        report.previous_placement = previous;
        if report.placement.epoch >= placement.epoch {
            report.placement = placement;
        }
        // A fork that is only suspected does not end the round. The share records no root of it.
        if let Some(root) = &report.acceptor.latest_root
            && let Err(Refusal::Forked(_)) = share.compare_with_history(root)
        {
            return Err(RepairError::Forked);
        }
        Ok(RepairEvent::Report(index, report, sync_state))
    }
}
