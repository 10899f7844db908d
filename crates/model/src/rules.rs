//! Calls the production rules on records that are built from the model's identifiers.
//!
//! The rules take authenticated records, and the model forges none, so signatures are all zero.
//! A mutation of a rule changes its input or its result here.

use std::sync::Arc;

use truckee_format::{
    Ballot, FileId, Hash, Proposal, ProposalBody, PublicKey, ShareIndex, Signable, Signature,
    Signed, SignedBallot, SignedProposal, SignedRoot, Version,
};
use truckee_protocol::{
    Acceptor, AcceptorReport, Credential, Epoch, Incarnation, ManagerBallot, MembershipState,
    Placement, PlacementProposal, PlacementRegister, Refusal, Role, ShareReport, ShareSet,
    SignedManagerBallot, SignedPlacementProposal, Takeover, TakeoverStep,
};

use crate::Mutation;
use crate::scenario;
use crate::state::{BALLOTS_PER_COUNTER, BallotId, PlacementId, Share, Vote, WriteId};
use crate::transition::Transition;

pub(crate) const FILE_ID: FileId = FileId(PublicKey([0; 32]));

pub(crate) fn wrap_record<T: Signable>(content: T) -> Signed<T> {
    Signed::from_parts(content, Signature([0; 64]))
}

fn build_ballot(id: BallotId) -> Ballot {
    Ballot {
        counter: (id / BALLOTS_PER_COUNTER).into(),
        writer_id: (id % BALLOTS_PER_COUNTER).into(),
    }
}

fn get_ballot_id(ballot: &Ballot) -> BallotId {
    ballot.counter as u8 * BALLOTS_PER_COUNTER + ballot.writer_id as u8
}

pub(crate) fn parse_vote(proposal: &SignedProposal) -> Vote {
    Vote { ballot: get_ballot_id(&proposal.ballot), value: proposal.body.write_id.0 as u8 }
}

fn sign_ballot(id: BallotId) -> Option<SignedBallot> {
    (id != 0).then(|| wrap_record(build_ballot(id)))
}

fn sign_manager_ballot(id: BallotId) -> SignedManagerBallot {
    let manager =
        wrap_record(Credential { key: FILE_ID.0, role: Role::Manager, name: String::new() });
    wrap_record(ManagerBallot {
        file_id: FILE_ID,
        epoch: Epoch(0),
        ballot: build_ballot(id),
        manager,
    })
}

/// A takeover's decision.
pub(crate) struct Verdict {
    pub(crate) head: WriteId,
    /// The proposal to recover, if any.
    pub(crate) candidate: Option<Vote>,
}

impl Transition<'_> {
    fn build_body(&self, write: WriteId, parent: Hash) -> ProposalBody {
        let record = self.state.get_write(write);
        ProposalBody {
            file_id: FILE_ID,
            version: Version(record.version.into()),
            parent,
            write_id: truckee_format::WriteId(write.into()),
            size: 0,
            deleted: record.is_deletion && !self.model.has_mutation(Mutation::WriteAfterDeletion),
            metadata: Default::default(),
            changes: Vec::new(),
        }
    }

    /// The write id already makes each root's digest unique, so the root omits its own parent.
    fn sign_root(&self, write: WriteId) -> Option<Arc<SignedRoot>> {
        let build_root =
            || self.build_body(write, Hash::HOLE).build_root(self.model.encoding, Hash::HOLE);
        (write != 0).then(|| Arc::new(wrap_record(build_root()).into()))
    }

    pub(crate) fn sign_proposal(&self, vote: Vote) -> Option<Arc<SignedProposal>> {
        let ballot = sign_ballot(vote.ballot)?;
        let parent = self.sign_root(self.state.get_write(vote.value).parent);
        let body =
            self.build_body(vote.value, parent.map_or(Hash::HOLE, |root| root.compute_digest()));
        Some(Arc::new(wrap_record(Proposal { ballot, body })))
    }

    pub(crate) fn build_acceptor_report(&self, share: &Share) -> AcceptorReport {
        AcceptorReport {
            fast_votes: Default::default(),
            accepted: self.sign_proposal(share.accepted),
            latest_root: self.sign_root(share.latest_root),
            ..AcceptorReport::default()
        }
    }

    /// Returns whether `promised` must rise, or `None` if `share` refuses.
    pub(crate) fn check_promise(&self, share: &Share, ballot: BallotId) -> Option<bool> {
        let promised = sign_ballot(share.promised);
        let acceptor = Acceptor {
            promised: promised.as_ref(),
            accepted: None,
            latest_root: None,
            applied_root: None,
        };
        acceptor.check_promise(&build_ballot(ballot)).ok()
    }

    /// Returns whether `promised` must rise, or `None` if `share` refuses.
    pub(crate) fn check_proposal(&self, share: &Share, vote: Vote) -> Option<bool> {
        let (promised, accepted) =
            (sign_ballot(share.promised), self.sign_proposal(share.accepted));
        let (latest_root, applied_root) =
            (self.sign_root(share.latest_root), self.sign_root(share.applied_root));
        let acceptor = Acceptor {
            promised: promised.as_ref(),
            accepted: accepted.as_ref(),
            latest_root: latest_root.as_ref(),
            applied_root: applied_root.as_ref(),
        };
        match acceptor.check_proposal(&self.sign_proposal(vote)?.content) {
            Ok(_) if self.model.has_mutation(Mutation::AcceptWithoutPromise) => Some(false),
            Err(Refusal::Behind) if self.model.has_mutation(Mutation::AcceptWithoutParent) => {
                self.check_promise(share, vote.ballot)
            }
            result => result.ok(),
        }
    }

    /// Applies `rule` to the report of `server`, if it is a member of the placement `id`.
    fn check_report(
        &self,
        server: usize,
        id: PlacementId,
        rule: fn(&ShareReport, &Placement, ShareIndex) -> bool,
    ) -> bool {
        let (share, placement) =
            (&self.state.nodes[server].share, &self.model.get_placement(id).signed);
        let report = ShareReport {
            placement: placement.clone(),
            previous_placement: None,
            share_index: self.model.servers[server].index,
            incarnation: Incarnation(share.incarnation.into()),
            membership_state: if share.is_released {
                MembershipState::Released
            } else {
                MembershipState::Voting
            },
            voted_epoch: share.voted_epoch_end.checked_sub(1).map(|epoch| Epoch(epoch.into())),
            acceptor: AcceptorReport::default(),
            register: PlacementRegister::default(),
        };
        self.model.find_incarnation(id, server).is_some()
            && rule(&report, placement, report.share_index)
    }

    /// Returns whether the share of `server` counts toward a quorum of the placement `id`.
    pub(crate) fn has_voted_in(&self, server: usize, id: PlacementId) -> bool {
        self.check_report(server, id, ShareReport::has_voted_in)
    }

    /// Returns the honest members of `source` that have installed `joined` and have no vote to report.
    ///
    /// An installation is permanent, so the model reads it at the decision and keeps no reply.
    pub(crate) fn select_abstainers(&self, source: PlacementId, joined: PlacementId) -> ShareSet {
        self.select_members(source, |server| {
            let installed = self.state.nodes[server].share.placement;
            !self.model.servers[server].is_liar
                && self.get_epoch(installed) >= self.get_epoch(joined)
                && !self.has_voted_in(server, source)
        })
    }

    /// Applies the takeover rule to the replies of `actor`. Returns `None` if it must wait.
    pub(crate) fn decide_takeover(&self, actor: usize) -> Option<Verdict> {
        let id = self.state.actors[actor].placement;
        let signed = &self.model.get_placement(id).signed;
        let (mut reporters, mut abstainers) = (self.select_repliers(actor), ShareSet::default());
        if self.model.roles[actor] == scenario::Role::Joiner {
            abstainers =
                self.select_abstainers(id, self.state.actors[actor].value).difference(reporters);
        }
        let counts_abstainers = self.model.has_mutation(Mutation::AbstainerCountsAsVoter);
        if counts_abstainers {
            reporters = reporters.union(abstainers);
        }
        if !signed.quorums.is_read_quorum(reporters) && !signed.quorums.is_write_quorum(reporters) {
            return None;
        }
        let mutate_quorums = |write: u8, read: u8| {
            let mut placement = signed.placement.clone();
            (placement.quorums.write, placement.quorums.read) = (write, read);
            Takeover::new(&placement, self.get_live_shares(id))
        };
        let mut takeover = match self.model.scenario.mutation {
            Some(Mutation::TakeoverDiscardsEarly) => {
                mutate_quorums(signed.quorums.write, signed.quorums.read - 1)
            }
            Some(Mutation::HandoverAtReadQuorum)
                if self.model.roles[actor] == scenario::Role::Joiner =>
            {
                mutate_quorums(signed.quorums.read, signed.quorums.read)
            }
            _ => Takeover::new(signed, self.get_live_shares(id)),
        };
        let non_voters = self.select_members(id, |server| {
            abstainers.contains(self.model.servers[server].index)
                && self.check_report(server, id, ShareReport::is_non_voter_in)
        });
        takeover.set_abstainers(abstainers, non_voters);
        for index in abstainers.iter().filter(|_| counts_abstainers) {
            takeover.add_report(index, AcceptorReport::default());
        }
        for (node, server) in self.state.nodes.iter().zip(&self.model.servers) {
            let mut reply = node.replies[actor];
            if !reply.is_present {
                continue;
            }
            if self.model.has_mutation(Mutation::TakeoverPicksLowestBallot)
                && reply.accepted.ballot != 0
            {
                reply.accepted.ballot = reply.accepted.ballot.wrapping_neg();
            }
            let accepted = self.sign_proposal(reply.accepted);
            if let Some(claimed) = accepted.as_ref().filter(|_| reply.has_denied) {
                takeover.reject_holders(claimed, ShareSet::from_iter([server.index]));
            }
            let report = AcceptorReport {
                fast_votes: Default::default(),
                accepted,
                latest_root: self.sign_root(reply.root),
                ..AcceptorReport::default()
            };
            takeover.add_report(server.index, report);
        }
        let candidate = match takeover.decide_step() {
            TakeoverStep::Wait
                if self.model.has_mutation(Mutation::TakeoverDiscardsMissingBlocks)
                    && signed.quorums.is_write_quorum(reporters) =>
            {
                None
            }
            TakeoverStep::Wait => return None,
            TakeoverStep::Proceed => None,
            TakeoverStep::Recover { candidate, .. } => Some(parse_vote(&candidate)),
        };
        Some(Verdict {
            head: takeover.get_head().map_or(0, |root| root.write_id.0 as u8),
            candidate,
        })
    }

    fn sign_placement_proposal(&self, vote: Vote) -> Option<SignedPlacementProposal> {
        (vote.ballot != 0).then(|| {
            let placement = self.model.get_placement(vote.value).signed.placement.clone();
            wrap_record(PlacementProposal { ballot: sign_manager_ballot(vote.ballot), placement })
        })
    }

    fn build_register(&self, share: &Share) -> PlacementRegister {
        let ballot = share.register_promised;
        PlacementRegister {
            promised: (ballot != 0).then(|| sign_manager_ballot(ballot)),
            accepted: self.sign_placement_proposal(share.register_accepted),
        }
    }

    fn store_register(&mut self, server: usize, register: PlacementRegister) {
        let share = &mut self.state.nodes[server].share;
        share.register_promised =
            register.promised.map_or(0, |promised| get_ballot_id(&promised.ballot));
        share.register_accepted = register.accepted.map_or(Vote::default(), |accepted| Vote {
            ballot: get_ballot_id(&accepted.ballot.ballot),
            value: accepted.placement.roster_serial as u8,
        });
    }

    /// Promises `ballot` on the register of `server`, and accepts `proposed` if there is one.
    pub(crate) fn update_register(
        &mut self,
        server: usize,
        ballot: BallotId,
        proposed: Option<PlacementId>,
    ) -> Option<()> {
        let mut register = self.build_register(&self.state.nodes[server].share);
        match proposed {
            Some(value) => register
                .accept_proposal(&self.sign_placement_proposal(Vote { ballot, value })?)
                .ok()?,
            None => register.promise_ballot(&sign_manager_ballot(ballot)).ok()?,
        }
        self.store_register(server, register);
        Some(())
    }

    /// Raises the register of `server` to that of `other`, if both are in the same placement.
    pub(crate) fn adopt_register(&mut self, server: usize, other: &Share) {
        let own = &self.state.nodes[server].share;
        if own.placement == other.placement {
            let mut register = self.build_register(own);
            register.adopt_votes(&self.build_register(other));
            self.store_register(server, register);
        }
    }

    /// Returns the placement that the replies of the manager `actor` oblige it to propose.
    pub(crate) fn find_required_placement(&self, actor: usize) -> Option<PlacementId> {
        let build_register = |vote| PlacementRegister {
            promised: None,
            accepted: self.sign_placement_proposal(vote),
        };
        let registers: Vec<_> = self
            .state
            .nodes
            .iter()
            .map(|node| build_register(node.replies[actor].accepted))
            .collect();
        PlacementRegister::find_required_placement(&registers)
            .map(|placement| placement.roster_serial as u8)
            .filter(|_| !self.model.has_mutation(Mutation::ManagerIgnoresRegister))
    }
}
