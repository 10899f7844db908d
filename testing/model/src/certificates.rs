//! Certificates of earlier epochs: their corroboration, and those that former members' keys forge.

use std::sync::Arc;

use truckee_format::{Hash, ProposalBody, RootProof, SignedRoot};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    AcceptorReport, Corroboration, Epoch, FileRequest, RecoveryBallot, RecoveryRequest,
    RecoveryStep, VoteCertificate, VoteSubject,
};

use crate::drivers::build_root_request;
use crate::hashed::Message;
use crate::model::Model;
use crate::records::{PlacementId, get_placement_id};
use crate::state::State;
use crate::transition::{Transition, require};
use crate::{Milestone, Mutation};

impl Model {
    /// The model's certificate holds only its epoch.
    pub(crate) fn build_certified_root(
        &self,
        body: &ProposalBody,
        epoch: Epoch,
    ) -> Arc<SignedRoot> {
        let proof = RootProof::Certificate(vec![epoch.0 as u8].into());
        Arc::new(SignedRoot { content: body.build_root(self.encoding, Hash::HOLE), proof })
    }

    /// Returns whether a process in the placement `id` may use `root`. It asks all members in one step.
    pub(crate) fn is_usable_root(
        &self,
        state: &State,
        id: PlacementId,
        root: &Arc<SignedRoot>,
    ) -> bool {
        let placement = self.get_placement(id);
        if !matches!(&root.proof, RootProof::Certificate(epoch) if Epoch(epoch[0].into()) < placement.epoch)
            || self.has_mutation(Mutation::NoCorroboration)
        {
            return true;
        }
        let mut corroboration = Corroboration::default();
        for &server in &self.placements[id].members {
            if state.get_share(server).is_none() && !self.servers[server].is_liar {
                continue;
            }
            let mut report = state
                .get_share(server)
                .map_or_else(AcceptorReport::default, ShareHost::build_acceptor_report);
            let counts_as_root = self.has_mutation(Mutation::FewBodiesCorroborate)
                && report.accepted.iter().any(|held| held.body.write_id == root.write_id);
            if counts_as_root || (self.servers[server].is_liar && !state.have_faults_stopped) {
                report.latest_root = Some(root.clone());
            }
            corroboration.add_report(root, self.servers[server].index, &report);
        }
        corroboration.is_undisputed(placement)
            || corroboration.is_sufficient(
                placement,
                self.select_members(id, |server| !state.nodes[server].is_lost),
            )
    }
}

impl Transition<'_> {
    /// After a failed corroboration in the placement `id`, sends `server` the members' highest root.
    pub(crate) fn forward_highest_root(&mut self, id: PlacementId, server: usize) -> Option<()> {
        let members = self.model.placements[id].members.iter();
        let roots =
            members.filter_map(|member| self.state.get_share(*member)?.latest_root.as_ref());
        let request =
            build_root_request(roots.max_by_key(|root| (root.version, !root.is_certified()))?);
        self.log_share(server, self.model.answer_request(self.state, server, &request).share?);
        Some(())
    }

    pub(crate) fn discard_votes(&mut self, id: PlacementId, subject: &VoteSubject) {
        for &server in &self.model.placements[id].members {
            let Some(stored) = &self.state.nodes[server].share else { continue };
            let (_, changed) = self.model.update_share(server, stored, |share| {
                share.get_machine().discard_obsolete_votes(subject)
            });
            if let Some(share) = changed.filter(|_| self.model.is_voting(self.state, server)) {
                self.log_share(server, share);
            }
        }
    }

    /// Certifies the proposal at `position` of the history with the keys of epoch 0, once nobody uses
    /// that epoch. `server` records the root if it may, and liars can quote a recovery ballot.
    pub(crate) fn forge_certificates(&mut self, server: usize, position: usize) -> Option<()> {
        let (model, state) = (self.model, &*self.state);
        let FileRequest::Propose { parent, proposal, .. } =
            state.history.requests[position].get_content().clone()
        else {
            return None;
        };
        let shares = state.nodes.iter().filter_map(|node| node.share.as_ref());
        let holders =
            shares.clone().filter(|share| share.build_acceptor_report().holds_body(&proposal.body));
        require(
            holders.count() <= model.scenario.max_forged_holder_count?
                && shares.clone().all(|share| {
                    share.control.placement.epoch > Epoch(0) && share.control.voted_epoch.is_some()
                })
                && (0..model.servers.len()).all(|server| !model.needs_repair(state, server))
                && state.tasks.iter().all(|task| task.process.get_client_placement() != Some(0)),
        )?;
        let ballots = state.history.list_proposals().map(|(_, other)| &other.ballot);
        let promised = ballots.max_by_key(|ballot| ballot.content)?.clone();
        let root = model.build_certified_root(&proposal.body, Epoch(0));
        let ballot = Arc::new(RecoveryBallot { promised, origin: proposal });
        let subject = ballot
            .build_subject(Epoch(model.has_mutation(Mutation::ObsoleteBallotExcludes).into()));
        let votes = VoteCertificate {
            subject,
            placement: model.get_placement(0).clone(),
            signatures: Vec::new(),
        };
        let request = RecoveryRequest {
            epoch: Epoch(0),
            parent,
            ballot,
            step: RecoveryStep::Accept(Arc::new(votes)),
        };
        if model.is_usable_root(
            state,
            get_placement_id(&state.get_share(server)?.control.placement),
            &root,
        ) {
            self.record_request(&build_root_request(&root));
        }
        self.record_request(&Message::from_content(FileRequest::Recover(request)));
        self.mark_milestone(Milestone::ForgedCertificate, true);
        Some(())
    }
}
