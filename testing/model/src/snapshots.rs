//! Grid snapshots: the catalogs, their delivery, and the properties of one snapshot's contents.
//!
//! - A catalog may reach any server at any time, or never. An honest server's precedes its replies to
//!   writers, readers and repairs, and a snapshot reader's precedes its requests. No other message carries one.
//! - The creation's wait is an ordering: a write that begins after it follows R later answers.

use std::sync::{Arc, LazyLock};

use truckee_format::{SignedRoot, Stamp, StampRange, Version, WriteId};
use truckee_protocol::machine::share::{MemoryShare, ShareHost};
use truckee_protocol::{Catalog, FileRequest, Snapshot, get_root_version};

use crate::drivers::Process;
use crate::drivers::share::store_share;
use crate::hashed::Hashed;
use crate::model::Model;
use crate::records::get_placement_id;
use crate::state::State;
use crate::transition::{Transition, require};
use crate::{Milestone, Mutation, Property};

/// The snapshots of each serial: the catalogs create 1, create 2 and delete 1.
const SNAPSHOT_SERIALS: [&[u64]; 4] = [&[], &[1], &[1, 2], &[2]];

pub(crate) fn get_catalog(serial: Stamp) -> Arc<Catalog> {
    static CATALOGS: LazyLock<Vec<Arc<Catalog>>> = LazyLock::new(|| {
        let build_snapshot = |serial: &u64| Snapshot {
            serial: Stamp(*serial),
            name: serial.to_string(),
            unix_ms: 0,
            period: None,
        };
        let build_catalog = |(serial, serials): (u64, &[u64])| Catalog {
            serial: Stamp(serial),
            snapshots: serials.iter().map(build_snapshot).collect(),
            ..Catalog::default()
        };
        (0..).zip(SNAPSHOT_SERIALS).map(build_catalog).map(Arc::new).collect()
    });
    CATALOGS[serial.0 as usize].clone()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CatalogStep {
    SignCatalog,
    /// The server stores the catalog after its own.
    ReceiveCatalog,
    /// The creation of the scenario's snapshot returns.
    FinishCreation,
    FreeVersions,
}

/// What the properties need to know of the scenario's snapshot.
#[derive(Clone, Default, Hash)]
pub(crate) struct SnapshotHistory {
    pub(crate) latest_serial: Stamp,
    /// The version that was visible when the creation began.
    required_version: Version,
    pub(crate) is_created: bool,
    /// The writes that began after the creation returned.
    pub(crate) late_writes: Vec<WriteId>,
    /// The lowest version that a final read has returned.
    final_version: Option<Version>,
}

impl Model {
    pub(crate) fn get_snapshot_serial(&self) -> Stamp {
        Stamp(self.scenario.catalog_count.min(2).into())
    }

    pub(crate) fn list_catalog_steps(&self, state: &State) -> impl Iterator<Item = CatalogStep> {
        let SnapshotHistory { latest_serial, is_created, .. } = state.snapshots;
        let steps = [
            (latest_serial.0 < self.scenario.catalog_count.into(), CatalogStep::SignCatalog),
            (latest_serial.0 > 0, CatalogStep::ReceiveCatalog),
            (
                latest_serial >= self.get_snapshot_serial().max(Stamp(1)) && !is_created,
                CatalogStep::FinishCreation,
            ),
            (latest_serial.0 > 0, CatalogStep::FreeVersions),
        ];
        steps.into_iter().filter_map(|(is_enabled, step)| is_enabled.then_some(step))
    }

    pub(crate) fn check_snapshots(&self, state: &State) -> Option<Property> {
        let (snapshots, history, serial) =
            (&state.snapshots, &state.history, self.get_snapshot_serial());
        require(snapshots.latest_serial > Stamp(0))?;
        let catalog = get_catalog(snapshots.latest_serial);
        let is_listed = |root: &SignedRoot, serial: Stamp| {
            let shown_roots = history.roots.iter().filter(|shown| shown.stamp < serial);
            self.get_retained_list(root).find_snapshot_entry(serial).map(|entry| entry.version)
                == shown_roots.map(|shown| shown.version).max()
        };
        history.roots.iter().find_map(|root| match root.stamp < serial {
            false if root.version <= snapshots.required_version => Some(Property::SnapshotBounds),
            true if snapshots.late_writes.contains(&root.write_id) => {
                Some(Property::SnapshotBounds)
            }
            true if snapshots.final_version.is_some_and(|version| root.version > version) => {
                Some(Property::SnapshotIsFinal)
            }
            _ => (catalog.snapshots.iter())
                .any(|it| it.serial <= root.stamp && !is_listed(root, it.serial))
                .then_some(Property::SnapshotIsListed),
        })
    }

    /// Returns `share` after the inspection that its fence's refusal of `request` starts, if that exempts the
    /// request's body.
    pub(crate) fn exempt_stale_body(
        &self,
        state: &State,
        share: &MemoryShare,
        request: &FileRequest,
    ) -> Option<Hashed<MemoryShare>> {
        let body = match request {
            FileRequest::Propose { proposal, .. } | FileRequest::ProposeHashes { proposal, .. } => {
                &proposal.body
            }
            FileRequest::Recover(request) => &request.ballot.origin.body,
            _ => return None,
        };
        require(body.stamp < share.control.snapshot_fence.serial)?;
        let (mut share, placement) = (share.clone(), &share.control.placement);
        let claimants = self.select_claimants(state, get_placement_id(placement), body);
        require(share.get_machine().is_fenced_body(body))?;
        require(placement.quorums.exceeds_stale_holder_limit(&self.encoding, claimants))?;
        share.control.snapshot_fence.exempt_body = Some((body.version, body.compute_digest()));
        Some(store_share(share))
    }

    fn free_snapshot_versions(&self, share: &mut MemoryShare) {
        let catalog = share.catalog.clone();
        let mutated = Arc::make_mut(&mut share.catalog);
        match self.scenario.mutation {
            Some(Mutation::OldCatalogFrees) => mutated.serial = Stamp(u64::MAX),
            Some(Mutation::AnyDeletionFrees) if catalog.serial == Stamp(3) => {
                let mut ranges =
                    share.retained_list.get_entries().iter().filter_map(|it| it.stamps);
                let has_both =
                    ranges.any(|it: StampRange| it.contains(Stamp(1)) && it.contains(Stamp(2)));
                mutated.snapshots.retain(|_| !has_both);
            }
            _ => {}
        }
        share.get_machine().free_snapshot_versions().expect("a share in memory logs any expiry");
        share.catalog = catalog;
    }
}

impl Transition<'_> {
    pub(crate) fn run_catalog_step(&mut self, server: usize, step: CatalogStep) -> Option<()> {
        let (model, share) = (self.model, self.state.nodes[server].share.clone()?);
        match step {
            CatalogStep::SignCatalog => {
                self.state.snapshots.latest_serial.0 += 1;
                if self.state.snapshots.latest_serial == model.get_snapshot_serial() {
                    self.state.snapshots.required_version = self.state.visibility.version;
                }
            }
            CatalogStep::ReceiveCatalog => {
                let serial = Stamp(share.catalog.serial.0 + 1);
                self.store_catalog(server, serial.min(self.state.snapshots.latest_serial))?;
            }
            CatalogStep::FinishCreation => {
                require(
                    model.has_mutation(Mutation::CreationSkipsServers)
                        || self.is_catalog_delivered(),
                )?;
                self.state.snapshots.is_created = true;
            }
            CatalogStep::FreeVersions => {
                let ((), share) =
                    model.update_share(server, &share, |it| model.free_snapshot_versions(it));
                self.log_share(server, share?);
                self.mark_milestone(Milestone::SnapshotVersionFreed, true);
            }
        }
        Some(())
    }

    fn store_catalog(&mut self, server: usize, serial: Stamp) -> Option<()> {
        let share = self.state.get_share(server).filter(|share| share.catalog.serial < serial)?;
        self.log_share(
            server,
            store_share(MemoryShare { catalog: get_catalog(serial), ..share.clone() }),
        );
        self.sync_log(server);
        Some(())
    }

    /// Returns whether each placement's liars and members without the snapshot number under R.
    fn is_catalog_delivered(&self) -> bool {
        let (model, state) = (self.model, &*self.state);
        state.history.placements.iter().all(|id| {
            let unaware_shares = model.select_members(*id, |server| {
                state
                    .get_share(server)
                    .is_none_or(|it| it.catalog.serial < model.get_snapshot_serial())
            });
            !model.placements[*id].quorums.is_read_quorum(unaware_shares)
        })
    }

    /// Delivers the catalog that precedes a message between a task and `server`, if it changes a share.
    /// That is a step of its own.
    pub(crate) fn deliver_preceding_catalog(
        &mut self,
        task_index: usize,
        server: usize,
    ) -> Option<()> {
        let (model, task) = (self.model, &self.state.tasks[task_index]);
        match (&*task.process, task.server) {
            (Process::Reader(reader), _)
                if reader.reads_snapshot
                    && !model.has_mutation(Mutation::SnapshotReadSkipsCatalog) =>
            {
                self.store_catalog(server, model.get_snapshot_serial())
            }
            (_, Some(repaired_server)) if !model.has_mutation(Mutation::RepairSkipsCatalog) => {
                self.store_catalog(repaired_server, self.state.get_share(server)?.catalog.serial)
            }
            _ => None,
        }
    }

    pub(crate) fn raise_writer_serial(&mut self, task_index: usize, serial: Stamp) {
        let task = &self.state.tasks[task_index];
        if task.catalog_serial < serial
            && matches!(*task.process, Process::Writer(_) | Process::Reader(_))
        {
            self.state.get_task_mut(task_index).catalog_serial = serial;
        }
    }

    /// Gives a writer the catalog of the R members that know least, if the creation has returned.
    pub(crate) fn refresh_writer_catalog(&mut self, task_index: usize) -> Option<()> {
        let (model, state) = (self.model, &*self.state);
        if !state.snapshots.is_created
            || state.have_faults_stopped
            || model.has_mutation(Mutation::CreationSkipsWait)
        {
            return Some(());
        }
        let serials = state.history.placements.iter().filter_map(|id| {
            let placement = &model.placements[*id];
            let get_serial = |server: &usize| match model.servers[*server].is_liar {
                true => Some(Stamp(0)),
                false => {
                    let mut share = state.get_share(*server)?.clone();
                    share.get_machine().check_read(placement.signed.epoch).ok()?;
                    Some(share.catalog.serial)
                }
            };
            let mut serials: Vec<_> = placement.members.iter().filter_map(get_serial).collect();
            serials.sort_unstable();
            serials.get(usize::from(placement.quorums.read) - 1).copied()
        });
        self.raise_writer_serial(task_index, serials.min()?);
        Some(())
    }

    /// Records a snapshot read that has found `root`. Its caller returns that if the read `has_enough_answers`.
    pub(crate) fn record_snapshot_read(
        &mut self,
        root: Option<&Arc<SignedRoot>>,
        has_enough_answers: bool,
    ) {
        let (serial, version) = (self.model.get_snapshot_serial(), get_root_version(root));
        if has_enough_answers && root.is_none_or(|root| !root.is_final_in_snapshot(serial)) {
            self.state.snapshots.final_version.get_or_insert(version);
            self.effects.affects_invariants = true;
            self.mark_milestone(Milestone::FinalSnapshotRead, true);
        }
    }
}
