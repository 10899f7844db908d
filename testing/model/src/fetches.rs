//! Transfers of blocks. One succeeds if k shares hold them, and may fail at any time.

use truckee_format::{ProposalBody, SignedRoot, Stamp, WriteId};
use truckee_protocol::machine::share::{MemoryShare, ShareHost};
use truckee_protocol::{ShareSet, get_root_version};

use crate::Mutation;
use crate::drivers::share::store_share;
use crate::drivers::{Fetch, Input};
use crate::model::Model;
use crate::records::{PlacementId, get_placement_id};
use crate::state::State;
use crate::transition::{Transition, require};

pub(crate) fn holds_proposal(share: &MemoryShare, write_id: WriteId, stamp: Stamp) -> bool {
    share
        .accepted
        .as_ref()
        .is_some_and(|held| (held.body.write_id, held.body.stamp) == (write_id, stamp))
}

/// Returns whether `share` has the blocks of `root`, or of a later version.
pub(crate) fn holds_version(share: &MemoryShare, root: &SignedRoot) -> bool {
    get_root_version(share.applied_root.as_ref()) >= root.version
        || holds_proposal(share, root.write_id, root.stamp)
}

impl Model {
    /// Returns whether k of the `shares` of the placement `id` are liars or satisfy `is_holder`.
    fn has_suppliers(
        &self,
        state: &State,
        id: PlacementId,
        shares: ShareSet,
        is_holder: impl Fn(&MemoryShare) -> bool,
    ) -> bool {
        let suppliers = self.select_members(id, |server| {
            (self.servers[server].is_liar && !state.have_faults_stopped)
                || state.get_share(server).is_some_and(&is_holder)
        });
        suppliers.intersection(shares).count_shares() >= self.encoding.needed_shares()
    }

    pub(crate) fn can_fetch_version(
        &self,
        state: &State,
        id: PlacementId,
        root: &SignedRoot,
    ) -> bool {
        let shares = self.get_placement(id).get_all_shares();
        root.size == 0
            || root.deleted
            || self.has_suppliers(state, id, shares, |share| holds_version(share, root))
    }

    pub(crate) fn can_fetch_proposal(
        &self,
        state: &State,
        id: PlacementId,
        shares: ShareSet,
        body: &ProposalBody,
    ) -> bool {
        body.discards_contents()
            || self.has_suppliers(state, id, shares, |share| {
                holds_proposal(share, body.write_id, body.stamp)
            })
    }
}

impl Transition<'_> {
    /// Brings the data of `server` to its latest root, from members or from former members.
    pub(crate) fn catch_up(&mut self, server: usize) -> Option<()> {
        let share = self.state.get_share(server).filter(|share| share.is_behind())?;
        let (control, root) = (&share.control, share.latest_root.clone()?);
        let asks_former = !self.model.has_mutation(Mutation::CatchUpIgnoresFormerMembers);
        let former = control.previous_placement.iter().filter(|_| asks_former);
        let mut sources = former
            .chain(std::iter::once(&control.placement))
            .map(|source| get_placement_id(source));
        require(sources.any(|id| self.model.can_fetch_version(self.state, id, &root)))?;
        require(root.size == 0 || root.deleted || share.has_space(root.version))?;
        // A certificate carries its parent's root, which a server applies first.
        let held_version = share.accepted.as_ref().map(|held| held.body.version);
        let pinned_parent = held_version
            .filter(|version| {
                self.model.has_full_disks()
                    && root.is_certified()
                    && version.get_next() == root.version
            })
            .or(share.pinned_parent);
        let mut share = MemoryShare { pinned_parent, ..share.clone() };
        self.model.install_root(self.state, &mut share, &root);
        self.log_share(server, store_share(share));
        Some(())
    }

    pub(crate) fn finish_fetch(&mut self, task_index: usize) -> Option<()> {
        let task = &self.state.tasks[task_index];
        let root = match task.fetch.as_deref()? {
            Fetch::Root(version) => Some(self.state.history.find_root(*version)?.clone()),
            Fetch::Storage(root) => {
                let id = *self.state.history.placements.last()?;
                let holders = self.model.select_members(id, |server| {
                    let mut shares = self.state.nodes[server].get_durable_share().into_iter();
                    self.model.servers[server].is_liar || shares.any(|it| holds_version(it, root))
                });
                let has_successor = self.state.history.find_root(root.version.get_next()).is_some();
                let is_stored = self.model.placements[id].quorums.is_write_quorum(holders);
                require(is_stored || has_successor || root.deleted || root.size == 0)?;
                self.state.get_task_mut(task_index).fetch = None;
                self.deliver_input(task_index, Input::Stored, None);
                return Some(());
            }
            Fetch::Blocks { source, proposal, holders } => {
                require(self.model.can_fetch_proposal(
                    self.state,
                    *source,
                    *holders,
                    &proposal.body,
                ))?;
                // A share catches up before it adopts a proposal.
                let mut adopter =
                    task.server.and_then(|server| self.state.get_share(server)).into_iter();
                require(adopter.all(|share| {
                    get_root_version(share.applied_root.as_ref()).get_next()
                        >= proposal.body.version
                        || share.is_catch_up_blocked()
                }))?;
                None
            }
        };
        self.state.get_task_mut(task_index).fetch = None;
        self.deliver_input(task_index, Input::Fetched(root), None);
        Some(())
    }

    /// A share without the blocks denies them, and shows its root. One that is wiped or unsynced does not.
    /// A fetch begins with a proof of the parent, whose failure has no denier.
    pub(crate) fn fail_fetch(&mut self, task_index: usize, denier: Option<usize>) -> Option<()> {
        let (model, state, mut root) = (self.model, &*self.state, None);
        if let Some(server) = denier
            && let Fetch::Blocks { proposal, .. } = state.tasks[task_index].fetch.as_deref()?
        {
            let (node, index) = (&state.nodes[server], model.servers[server].index);
            let find_denier = |server| {
                state
                    .get_share(server)
                    .filter(|share| !share.build_acceptor_report().holds_body(&proposal.body))
            };
            let lacks_parent = state.get_share(server).is_some_and(|share| {
                get_root_version(share.applied_root.as_ref()).get_next() < proposal.body.version
            });
            require(!node.is_silent)?;
            match model.scenario.mutation {
                _ if model.servers[server].is_liar => {}
                Some(Mutation::SilentHolderDenies) => {}
                Some(Mutation::ParentDenialCounts) if lacks_parent => {}
                Some(Mutation::WipedHolderDenies) if node.was_wiped => {}
                Some(Mutation::SuccessorDenies) => {
                    let newest = &model.placements[*state.history.placements.last()?];
                    root = find_denier(newest.members[index.as_usize()])?.latest_root.clone();
                }
                mutation => {
                    let share = find_denier(server)?;
                    require(!node.was_wiped && !share.control.is_released)?;
                    require(
                        share.can_deny_proposal()
                            || mutation == Some(Mutation::UnsyncedHolderDenies),
                    )?;
                    let shows_root = mutation != Some(Mutation::AppliedHolderDenies);
                    root = share.latest_root.clone().filter(|_| shows_root);
                }
            }
        }
        self.state.get_task_mut(task_index).fetch = None;
        let sender = denier.map(|server| model.servers[server].index);
        self.deliver_input(task_index, Input::FetchFailed(root), sender);
        Some(())
    }
}
