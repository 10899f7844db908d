//! Drives one freshness round: sends its requests, and authenticates and collects the replies.

use std::sync::Arc;

use tokio::time::Instant;
use truckee_format::{
    Hash, RangeData, SegmentRange, ShareIndex, SignedProposal, SignedRoot, Version,
};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::reader::{
    HeadAnswer, ReadGoal, ReadPlan, Reader, ReaderAction, ReaderEvent, changes_range,
};
use truckee_protocol::{
    Epoch, FileRequest, HeadReply, HeadRequest, Reply, ShareSet, get_root_version,
};
use truckee_transport::Lane;

use crate::ranking::LATE_REPLY_PENALTY;
use crate::{Event, Failure, RemoteFile, Round, Unavailable};

/// The result of one freshness round.
#[derive(Default)]
pub(crate) struct Survey {
    pub(crate) epoch: Epoch,
    pub(crate) head: Option<Arc<SignedRoot>>,
    /// The shares that have `head` durably, if it needs a write-back.
    pub(crate) head_holders: ShareSet,
    pub(crate) versions: Vec<(ShareIndex, Version)>,
    /// The last blocks of each share that sent any, in the order of their arrival.
    pub(crate) answers: Vec<(ShareIndex, RangeData)>,
    roots: Vec<Arc<SignedRoot>>,
    proposals: Vec<Arc<SignedProposal>>,
}

/// Adds `record`, unless `records` has it or has as many as one round of honest shares shows.
fn add_record<T: PartialEq>(records: &mut Vec<Arc<T>>, record: Option<&Arc<T>>) {
    const MAX_RECORD_COUNT: usize = 8;
    records.extend(
        record.filter(|it| records.len() < MAX_RECORD_COUNT && !records.contains(it)).cloned(),
    );
}

impl Survey {
    /// Returns the tree roots of the head's known ancestors in which `range` is the same.
    pub(crate) fn list_equivalent_trees(&self, range: SegmentRange) -> Vec<Hash> {
        let find_parent = |child: &&Arc<SignedRoot>| {
            let mut parents = self.roots.iter().filter(|it| it.version.get_next() == child.version);
            let parent = parents.find(|parent| parent.compute_digest() == child.parent)?;
            let mut bodies = self.proposals.iter().map(|proposal| &proposal.body);
            let body = bodies.find(|body| {
                body.version == child.version && body.compute_digest() == child.proposal_digest
            })?;
            (!changes_range(body, range)).then_some(parent)
        };
        let ancestors = std::iter::successors(self.head.as_ref(), find_parent).skip(1);
        ancestors.map(|root| root.tree_root).collect()
    }
}

impl RemoteFile {
    /// Returns the answer in `reply` if it is authentic, and adds its records to `survey`.
    fn authenticate_head(
        &self,
        survey: &mut Survey,
        known_version: Version,
        (index, reply): (ShareIndex, Reply),
    ) -> Option<Box<HeadAnswer>> {
        let Reply::Head(head) = reply else { return None };
        let HeadReply { version, is_root_durable, report, data } = *head;
        let root = report.latest_root.as_ref();
        if !root.map_or(version <= known_version, |root| root.version == version)
            || !self.authenticate_report(&report, None)
        {
            return None;
        }
        add_record(&mut survey.roots, root);
        add_record(&mut survey.proposals, report.accepted.as_ref());
        survey.versions.retain(|(other, _)| *other != index);
        survey.versions.push((index, version));
        let has_data = data.is_some();
        if let Some(data) = data {
            survey.answers.retain(|(other, _)| *other != index);
            survey.answers.push((index, data));
        }
        Some(Box::new(HeadAnswer { version, is_root_durable, report, has_data }))
    }

    /// Runs one round for `goal`. Returns `None` if the file moved meanwhile.
    pub(crate) async fn survey_shares(
        &self,
        range: Option<SegmentRange>,
        goal: ReadGoal,
        deadline: Instant,
    ) -> Result<Option<Survey>, Unavailable> {
        let (known_root, own_proposal, is_active_writer) = {
            let state = self.0.state.lock();
            let (root, own) = (state.readable_root.clone(), &state.own_writes);
            let is_active_writer = own.is_active_writer(get_root_version(root.as_ref()));
            (root, own.proposal.clone(), is_active_writer)
        };
        let mut round = Round::new(self, Lane::Interactive, deadline);
        let placement = round.get_placement();
        let (epoch, quorums) = (placement.epoch, placement.quorums);
        let ranking = self.rank_shares(&placement, placement.get_all_shares());
        let hedge_delay = self.begin_hedged_round(&ranking);
        // A share omits a root that the reader has, which would hide another root of that version.
        let compares_roots = goal != ReadGoal::Blocks && self.is_root_comparison_due();
        let known_version =
            Version(get_root_version(known_root.as_ref()).0.saturating_sub(compares_roots.into()));
        let mut survey =
            Survey { epoch, roots: Vec::from_iter(known_root.clone()), ..Survey::default() };
        let share_order = ranking.shares;
        let mut machine = Reader::new(ReadPlan {
            placement,
            share_order,
            known_root,
            own_proposal: own_proposal.clone(),
            is_active_writer,
            range,
            goal,
        });
        let (mut actions, mut timer, mut has_ended) = (Vec::new(), None, false);
        machine.handle_event(ReaderEvent::Start, &mut actions);
        (survey.head, survey.head_holders) = 'round: loop {
            // Of the shares that are asked for blocks together, the first supplies the proof.
            let mut omits_proof = false;
            for action in actions.drain(..) {
                match action {
                    ReaderAction::Ask { index, needs_data, awaited_version, delay } => {
                        let range = range.filter(|_| needs_data);
                        self.publish_root_to(ShareSet::from_iter([index]));
                        let request = HeadRequest {
                            epoch,
                            known_version,
                            range,
                            omits_proof,
                            awaited_version,
                        };
                        omits_proof |= needs_data;
                        let request = FileRequest::ReadHead(request);
                        match delay.map(|delay| delay.get_duration(hedge_delay, 0)) {
                            Some(delay) => round.schedule_request(index, request, delay),
                            None => round.send_request(index, request),
                        }
                    }
                    ReaderAction::AuditHolders(proposal, holders) => {
                        self.start_holder_audits(epoch, machine.get_head(), &proposal, holders)
                    }
                    ReaderAction::SetTimer(name) => {
                        timer = Some((name, Instant::now() + name.get_duration(hedge_delay, 0)));
                    }
                    ReaderAction::Return(root) => break 'round (root, ShareSet::default()),
                    ReaderAction::WriteBack { root, holders } => {
                        break 'round (Some(root), holders);
                    }
                }
            }
            let pending_version = machine.get_pending_version();
            if has_ended {
                self.check_fork()?;
                self.refresh_placement_until(deadline).await;
                let (operation, needed_count) = match pending_version {
                    _ if self.get_placement().epoch > epoch => return Ok(None),
                    Some(_) => ("deciding an unfinished write", quorums.write),
                    None => ("reading the latest version", quorums.read),
                };
                return Err(round.build_error(
                    operation,
                    needed_count.into(),
                    machine.get_answered_shares(),
                ));
            }
            let awaited_version =
                pending_version.filter(|it| *it > get_root_version(survey.head.as_ref()));
            let event = tokio::select! {
                biased;
                event = round.receive_event(timer.map(|(_, time)| time)) => event,
                () = self.wait_for_write_back(awaited_version.unwrap_or_default(), true), if awaited_version.is_some() => {
                    survey.head = self.get_readable_root();
                    let root = survey.head.clone().expect("the awaited version is readable");
                    machine.handle_event(ReaderEvent::ReadableRoot(root), &mut actions);
                    continue;
                }
            };
            has_ended = matches!(event, Event::Ended);
            let event = match event {
                Event::Reply(index, reply) => {
                    match self.authenticate_head(&mut survey, known_version, (index, reply)) {
                        Some(answer) => ReaderEvent::Answer(index, answer),
                        None => {
                            round.record_failure(index, Failure::InvalidReply);
                            ReaderEvent::Failure(index)
                        }
                    }
                }
                Event::Failed(index, _) => ReaderEvent::Failure(index),
                Event::Timer | Event::Ended => {
                    self.record_hedge();
                    ReaderEvent::Timer(timer.take().map_or(Timer::Hedge, |(name, _)| name))
                }
                Event::Moved => return Ok(None),
            };
            if let Some((proposal, shares)) = self.get_false_holders(epoch) {
                machine.handle_event(ReaderEvent::FalseHolders(proposal, shares), &mut actions);
            }
            machine.handle_event(event, &mut actions);
        };
        for index in machine.get_late_shares().iter() {
            self.penalize_share(index, LATE_REPLY_PENALTY);
        }
        if survey.proposals.iter().any(|it| it.body.is_fast() && Some(it) != own_proposal.as_ref())
            && !is_active_writer
        {
            self.0.state.lock().last_foreign_proposal_time = Some(Instant::now());
        }
        if compares_roots {
            self.0.state.lock().last_root_comparison = Some(Instant::now());
        }
        Ok(Some(survey))
    }
}
