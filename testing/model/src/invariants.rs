//! The properties that must hold in every state.

use std::sync::Arc;

use truckee_format::{SignedRoot, Version};
use truckee_protocol::machine::share::MemoryShare;
use truckee_protocol::{FileRequest, HeadRequest, Quorums, Reply, get_root_version};

use crate::drivers::reader::{ClientKnowledge, ReaderDriver};
use crate::drivers::{Channel, Context, Input, Output, Process};
use crate::fetches::{holds_proposal, holds_version};
use crate::hashed::Message;
use crate::liars::{EMPTY_LIE, Lie};
use crate::model::Model;
use crate::ranges::ReadScope;
use crate::records::{PlacementId, get_placement_id, is_deletion};
use crate::state::{History, State, Visibility};
use crate::transition::Effects;

/// A property of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Property {
    /// Promise 1: W - L shares of an acknowledged or returned version remain after a power loss and
    /// the failure of any two racks. Servers that
    /// lie, were wiped or rolled back, or are lost count against that margin. With full disks, a version
    /// that is only returned needs k + f - L shares.
    Durability,
    /// Promise 1: so do W - L shares of each version that it retains, until a later root drops that
    /// version or two honest servers' clocks have passed its expiry.
    RetainedDurability,
    /// Promise 1: no read in any epoch misses a version from which a writer may report an outcome.
    Freshness,
    /// No read misses a version that a reader has returned.
    Linearizability,
    /// Promises 2 and 3: a version has one root.
    SingleWinner,
    /// Promises 3 and 4: a write that was reported as a conflict or as refused has no root.
    RejectionIsFinal,
    /// No version follows a deletion.
    DeletionIsFinal,
    /// A snapshot shows each version that was visible when its creation began, and no write that began
    /// after its creation returned.
    SnapshotBounds,
    /// A snapshot gains no version after a read in which silent members, holders and liars number at most f.
    SnapshotIsFinal,
    /// The list of each root that a snapshot does not show names the version that it shows.
    SnapshotIsListed,
    /// An epoch has one placement.
    SinglePlacement,
    /// No audit of a retained vote raises the fork alarm.
    NoFalseAlarm,
    /// Once faults stop, a decided move finishes. Progress is checked at the end of a random run.
    MoveProgress,
    /// Once faults stop, a read returns without any writer.
    ReadProgress,
    /// Once faults stop, a new writer's write is acknowledged without any recovery by the servers.
    WriteProgress,
    /// No assertion of a machine fails.
    Assertions,
}

type HolderPredicate = fn(&MemoryShare, &SignedRoot) -> bool;

/// Returns whether `share` has every block of `root`, which a later version may have replaced.
fn holds_exact_version(share: &MemoryShare, root: &SignedRoot) -> bool {
    get_root_version(share.applied_root.as_ref()) == root.version
        || share.pinned_parent == Some(root.version)
        || holds_proposal(share, root.write_id, root.stamp)
}

impl History {
    /// Checks a read that began when `required` was visible, and has found `root`.
    pub(crate) fn check_read(
        &self,
        root: Option<&Arc<SignedRoot>>,
        required: Visibility,
        scope: ReadScope,
    ) -> Option<Property> {
        let (version, get_size) =
            (get_root_version(root), |root: &Arc<SignedRoot>| (root.size, root.deleted));
        let mut missed_roots = self
            .roots
            .iter()
            .filter(|missed| version < missed.version && missed.version <= required.version);
        let is_stale = (scope == ReadScope::Version && version < required.version)
            || missed_roots.any(|missed| {
                scope.is_affected_by(missed.write_id)
                    || root.map(get_size) != Some(get_size(missed))
            });
        is_stale.then_some(required.property)
    }

    fn check_roots(&self) -> Option<Property> {
        self.roots.iter().find_map(|root| {
            let mut others = self.roots.iter();
            if others.clone().any(|other| {
                other.version == root.version
                    && (other.write_id, other.stamp) != (root.write_id, root.stamp)
            }) {
                Some(Property::SingleWinner)
            } else if self.rejected_writes.contains(&root.write_id) {
                Some(Property::RejectionIsFinal)
            } else {
                (is_deletion(root.write_id) && others.any(|other| other.version > root.version))
                    .then_some(Property::DeletionIsFinal)
            }
        })
    }
}

impl Model {
    /// Returns a property that the step with `effects`, or the resulting `state`, violates.
    pub(crate) fn find_violation(&self, state: &State, effects: &Effects) -> Option<Property> {
        if effects.violation.is_some() || !effects.affects_invariants {
            return effects.violation;
        }
        let history = &state.history;
        if (0..)
            .zip(&history.placements)
            .any(|(epoch, id)| self.get_placement(*id).epoch.0 != epoch)
        {
            return Some(Property::SinglePlacement);
        }
        if self.has_false_alarm(state) {
            return Some(Property::NoFalseAlarm);
        }
        history.check_roots().or_else(|| self.check_snapshots(state)).or_else(|| {
            let root = history.find_root(state.visibility.version)?;
            if history.placements.iter().any(|id| self.can_read_miss_root(state, *id, root)) {
                return Some(state.visibility.property);
            }
            if !self.is_durable(state) {
                return Some(Property::Durability);
            }
            (!self.are_retained_versions_durable(state)).then_some(Property::RetainedDurability)
        })
    }

    /// Returns whether a read in the placement `id` that runs now can miss the visible `root`.
    ///
    /// Liars report nothing, or the highest rival of its body. The reader is a new client, or one whose
    /// own proposal is for that version.
    fn can_read_miss_root(&self, state: &State, id: PlacementId, root: &SignedRoot) -> bool {
        let is_stale = |server: &usize| {
            self.servers[*server].is_liar
                || state.get_share(*server).is_some_and(|share| {
                    get_root_version(share.latest_root.as_ref()) < root.version
                        && get_placement_id(&share.control.placement) == id
                })
        };
        let servers: Vec<_> =
            self.placements[id].members.iter().copied().filter(is_stale).collect();
        // Even a mutated reader needs R - 1 answers.
        let min_count =
            self.placements[id].quorums.read - u8::from(self.scenario.mutation.is_some());
        if servers.len() < min_count.into() {
            return false;
        }
        let rivals = state.history.list_proposals().filter(|(_, proposal)| {
            proposal.body.version == root.version && proposal.body.write_id != root.write_id
        });
        let rival = rivals.max_by_key(|(_, proposal)| proposal.ballot.content);
        let mut lies =
            rival.map(|(position, _)| [Some(position), None, None]).into_iter().chain([EMPTY_LIE]);
        let writers = state.tasks.iter().filter_map(|task| match &*task.process {
            Process::Writer(writer) => writer.knowledge.clone(),
            _ => None,
        });
        let clients = writers
            .filter(|client| client.own_proposal.iter().any(|own| own.body.version == root.version))
            .chain([ClientKnowledge::default()]);
        lies.any(|lie| {
            clients.clone().any(|client| self.is_read_stale(state, id, &servers, lie, client))
        })
    }

    /// Runs the reader machine on the answers of `servers`, those with the least evidence first.
    fn is_read_stale(
        &self,
        state: &State,
        id: PlacementId,
        servers: &[usize],
        lie: Lie,
        client: ClientKnowledge,
    ) -> bool {
        let (placement, history) = (self.get_placement(id), &state.history);
        let request = HeadRequest { epoch: placement.epoch, ..HeadRequest::default() };
        let request = Message::from_content(FileRequest::ReadHead(request));
        let winner = history.find_root(state.visibility.version).map(|root| root.write_id);
        let mut answers = Vec::new();
        for &server in servers {
            let response = self.answer_member(state, id, server, &request, lie).response;
            let Ok(Reply::Head(head)) = response.get_content() else { continue };
            let is_holder = head.report.accepted.as_ref().map(|held| held.body.write_id) == winner;
            let is_confirmer = head.report.fast_votes.confirmation.is_some();
            answers.push((
                (is_holder, is_confirmer, head.report.get_held_rank()),
                server,
                response,
            ));
        }
        answers.sort_by_key(|(evidence, ..)| *evidence);
        [ReadScope::Version].into_iter().chain(ReadScope::BYTE_SCOPES).any(|scope| {
            let (mut reader, mut context) = (ReaderDriver::from_scope(scope), Context::new(self));
            reader.handle_input(&Input::Placement(id), &mut context);
            reader.handle_input(&Input::StartRead(state.visibility, client.clone()), &mut context);
            for (_, server, response) in &answers {
                context.sender = Some(self.servers[*server].index);
                reader
                    .handle_input(&Input::Response(Channel::Main, response.clone()), &mut context);
            }
            context.outputs.iter().any(|output| {
                matches!(output, Output::CheckRead { root, required, scope }
                    if history.check_read(root.as_ref(), *required, *scope).is_some())
            })
        })
    }

    /// Returns whether the visible version, or a later one with a root, has enough holders.
    fn is_durable(&self, state: &State) -> bool {
        let (visible, acknowledged) = (state.visibility.version, state.acknowledged_version);
        if !self.has_full_disks() {
            return self.has_holders(state, visible, u8::MAX, holds_version);
        }
        // A deleter signs a certified root early, and the signed form makes no share retain its parent.
        let is_holder =
            if self.scenario.has_deletion { holds_version } else { holds_exact_version };
        let block_quorum = Quorums::get_block_quorum(&self.encoding) as u8;
        self.has_holders(state, visible, block_quorum, holds_version)
            && (acknowledged == Version(0)
                || state.have_faults_stopped
                || self.has_holders(state, acknowledged, u8::MAX, is_holder))
    }

    /// Returns whether `version` or a later one has W or `max_count` holders, less those in two racks.
    fn has_holders(
        &self,
        state: &State,
        version: Version,
        max_count: u8,
        is_holder: HolderPredicate,
    ) -> bool {
        let required_count = self.compute_required_share_count(state, max_count);
        let mut roots = state.history.roots.iter().filter(|root| root.version >= version);
        roots.any(|root| {
            root.deleted
                || root.size == 0
                || self.count_durable_shares(state, root, is_holder) >= required_count
        })
    }

    /// Returns W or `max_count`, less the shares in two racks, in the placement where that is lowest.
    pub(crate) fn compute_required_share_count(&self, state: &State, max_count: u8) -> usize {
        let quorums = state.history.placements.iter().map(|id| self.placements[*id].quorums);
        let counts = quorums.map(|it| it.write.min(max_count).saturating_sub(it.two_rack_shares));
        counts.min().unwrap_or(0).into()
    }

    /// Counts the share indexes of `root` that outlive a power loss and the worst pair of racks.
    pub(crate) fn count_durable_shares(
        &self,
        state: &State,
        root: &SignedRoot,
        is_holder: HolderPredicate,
    ) -> usize {
        let mut index_racks = vec![0u64; self.encoding.total_shares()];
        for (node, server) in state.nodes.iter().zip(&self.servers) {
            let mut shares = node.get_durable_share().into_iter();
            if server.is_liar || node.is_faulty() || shares.any(|share| is_holder(share, root)) {
                index_racks[server.index.as_usize()] |= 1 << server.rack;
            }
        }
        index_racks.retain(|racks| *racks != 0);
        if self.scenario.quorums.is_some() {
            return index_racks.len();
        }
        let pairs = index_racks.iter().enumerate().flat_map(|(index, first)| {
            index_racks[index..].iter().map(move |second| first | second)
        });
        let count_survivors =
            |failed: u64| index_racks.iter().filter(|racks| *racks & !failed != 0).count();
        let counts = pairs.filter(|failed| failed.count_ones() <= 2).map(count_survivors);
        counts.min().unwrap_or(index_racks.len())
    }
}
