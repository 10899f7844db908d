//! Describes the steps that lead to a violation.

use std::fmt;

use truckee_format::{Ballot, SignedProposal, SignedRoot};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{AcceptorReport, FileRequest, Rank, Reply, Response};

use crate::Property;
use crate::drivers::Process;
use crate::model::Model;
use crate::state::State;
use crate::step::{ServerStep, Step, TaskStep};

/// The steps from the initial state to a violation.
#[derive(Clone)]
pub struct Counterexample {
    /// The property that does not hold.
    pub property: Property,
    /// The seed, if a random run found it.
    pub seed: Option<u64>,
    lines: Vec<String>,
}

impl fmt::Debug for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} is violated (seed {:?}) in", self.property, self.seed)?;
        self.lines.iter().try_for_each(|line| write!(formatter, "\n  {line}"))
    }
}

impl Counterexample {
    /// Replays `steps`, and describes the scenario, each step and the final shares.
    pub(crate) fn new(
        model: &Model,
        property: Property,
        seed: Option<u64>,
        steps: &[Step],
    ) -> Self {
        let (mut state, mut lines) = (State::new(model), vec![format!("{:?}", model.scenario)]);
        for &step in steps {
            let (mut line, old_version) =
                (describe_step(model, &state, step), state.visibility.version);
            model.apply_step(&mut state, step);
            if state.visibility.version > old_version {
                line += &format!("; v{} is visible", state.visibility.version);
            }
            lines.push(line);
        }
        for server in 0..model.servers.len() {
            if let Some((share, membership)) =
                state.get_share(server).zip(model.get_membership_state(&state, server))
            {
                let (epoch, sync_state) = (share.control.placement.epoch, share.get_sync_state());
                let votes = describe_report(&share.build_acceptor_report());
                lines.push(format!(
                    "final server {server}: e{epoch} {membership:?} {sync_state:?} {votes}"
                ));
            }
        }
        Self { property, seed, lines }
    }
}

fn describe_step(model: &Model, state: &State, step: Step) -> String {
    let (task_index, step) = match step {
        Step::StopFaults => return "faults stop".into(),
        Step::Server(server, ServerStep::Receive(position)) => {
            let request = describe_request(state.history.requests[position].get_content());
            return format!("server {server}: receives {request}");
        }
        Step::Server(server, step) => return format!("server {server}: {step:?}"),
        Step::Task(task_index, step) => (task_index, step),
    };
    let task = &state.tasks[task_index];
    let name = match (&*task.process, task.server) {
        (_, Some(server)) => format!("repair of {server}"),
        (Process::Writer(_), _) => format!("writer {task_index}"),
        (Process::Reader(_), _) => format!("reader {task_index}"),
        (Process::Recovery(_), _) => format!("coordinator {task_index}"),
        (Process::Manager(_), _) => format!("manager {task_index}"),
        (Process::Repair(_), _) => "repair".into(),
    };
    if let TaskStep::Exchange { channel, server, lie, .. } = step
        && let round = task.get_round(channel)
        && let Some(request) = &round.links[model.servers[server].index.as_usize()].request
        && let Some(answer) = model.answer_round(state, round, server, lie)
    {
        let request = describe_request(request.get_content());
        let response = describe_response(answer.response.get_content());
        return format!("{name}: {request} to {server}: {response}");
    }
    format!("{name}: {step:?}")
}

fn describe_ballot(ballot: &Ballot) -> String {
    format!("b{}.{}", ballot.counter, ballot.writer_id >> 64)
}

fn describe_rank(rank: Rank) -> String {
    let ballots: Vec<_> = [rank.ballot].iter().chain(&rank.origin).map(describe_ballot).collect();
    ballots.join("/")
}

fn describe_proposal(proposal: &SignedProposal) -> String {
    let (body, ballot) = (&proposal.body, describe_ballot(&proposal.ballot));
    let kind = format!("{:?}", body.kind).to_lowercase();
    format!("v{} {kind} w{:02x} {ballot}", body.version, body.write_id.0 as u16)
}

fn describe_root(root: &SignedRoot) -> String {
    format!("{}root v{}", if root.is_certified() { "certified " } else { "" }, root.version)
}

fn describe_request(request: &FileRequest) -> String {
    match request {
        FileRequest::Promise { epoch, ballot } => {
            format!("Promise e{epoch} {}", describe_ballot(ballot))
        }
        FileRequest::Propose { epoch, proposal, .. } => {
            format!("Propose e{epoch} {}", describe_proposal(proposal))
        }
        FileRequest::Confirm(subject) => {
            format!(
                "Confirm e{} v{} {}",
                subject.epoch,
                subject.version,
                describe_rank(subject.rank)
            )
        }
        FileRequest::Recover(request) => {
            let (vote, origin) = (request.build_vote(), describe_proposal(&request.ballot.origin));
            let rank = describe_rank(vote.subject.rank);
            format!("Recover {:?} e{} {rank} of {origin}", vote.phase, request.epoch)
        }
        FileRequest::PublishRoot { root, .. } => describe_root(root),
        FileRequest::Commit { epoch, root } => format!("Commit e{epoch} {}", describe_root(root)),
        FileRequest::ReadHead(request) => format!("ReadHead e{}", request.epoch),
        FileRequest::InstallPlacement { placement, .. } => format!("Install e{}", placement.epoch),
        FileRequest::PromisePlacement(ballot) => {
            format!("PromisePlacement {}", describe_ballot(&ballot.ballot))
        }
        FileRequest::ProposePlacement(proposal) => {
            let ballot = describe_ballot(&proposal.ballot.ballot);
            format!("ProposePlacement {} {ballot}", proposal.placement.roster_serial)
        }
        request => format!("{request:?}"),
    }
}

fn describe_report(report: &AcceptorReport) -> String {
    let votes = &report.fast_votes;
    let ranks = [
        ("promised", report.promised.as_ref().map(Rank::from)),
        ("recovery promise", votes.recovery_promise.as_ref().map(|it| it.get_rank())),
        ("recovery proposal", votes.recovery_proposal.as_ref().map(|it| it.subject.rank)),
        ("confirmed", votes.confirmation.as_ref().map(|it| it.get_subject().rank)),
    ];
    let is_behind = report.latest_root.iter().any(|root| root.version > report.applied_version);
    let mut parts = Vec::from_iter(report.latest_root.as_deref().map(describe_root));
    parts.extend(is_behind.then(|| format!("applied v{}", report.applied_version)));
    parts.extend(report.accepted.as_deref().map(describe_proposal));
    parts.extend(
        ranks.iter().filter_map(|(name, rank)| Some(format!("{name} {}", describe_rank((*rank)?)))),
    );
    format!("[{}]", parts.join(", "))
}

fn describe_response(response: &Response) -> String {
    match response {
        Ok(Reply::Promised { report, .. }) => describe_report(report),
        Ok(Reply::Head(head)) => describe_report(&head.report),
        Ok(Reply::PeerShare { report, sync_state, .. }) => {
            let (epoch, votes) = (report.placement.epoch, describe_report(&report.acceptor));
            format!("e{epoch} {:?} {sync_state:?} {votes}", report.membership_state)
        }
        Ok(_) => "granted".into(),
        Err(refusal) => refusal.to_string(),
    }
}
