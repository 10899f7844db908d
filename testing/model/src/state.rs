//! The state of the model: the product's shares and machines, the network, and what clients have seen.

use std::rc::Rc;
use std::sync::Arc;

use truckee_format::{SignedProposal, SignedRoot, Stamp, Version, WriteId};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::share::MemoryShare;
use truckee_protocol::{FileRequest, Incarnation, Response};

use crate::Property;
use crate::drivers::{Channel, Fetch, Process, Stimulus, share::store_share};
use crate::hashed::{Hashed, Message};
use crate::model::Model;
use crate::records::PlacementId;
use crate::snapshots::SnapshotHistory;

/// One server. A liar has no share.
#[derive(Clone, Default, Hash)]
pub(crate) struct Node {
    pub(crate) share: Option<Hashed<MemoryShare>>,
    /// What a power loss leaves, while the share has changes that are not synced.
    pub(crate) synced_share: Option<Hashed<MemoryShare>>,
    /// The share to which a rollback returns.
    pub(crate) snapshot: Option<Hashed<MemoryShare>>,
    /// The share of a server that is silent in the progress check.
    pub(crate) offline_share: Option<Hashed<MemoryShare>>,
    /// The highest incarnation that the server has had.
    pub(crate) last_incarnation: Incarnation,
    pub(crate) was_wiped: bool,
    pub(crate) was_rolled_back: bool,
    /// Whether the roster marks the server lost.
    pub(crate) is_lost: bool,
    /// Whether the server answers no request.
    pub(crate) is_silent: bool,
}

impl Node {
    pub(crate) fn get_durable_share(&self) -> Option<&Hashed<MemoryShare>> {
        self.synced_share.as_ref().or(self.share.as_ref())
    }

    /// Returns whether a fault may have taken synced data from the server.
    pub(crate) fn is_faulty(&self) -> bool {
        self.was_wiped || self.was_rolled_back || self.is_silent
    }
}

/// What one round has exchanged with one share.
#[derive(Clone, Default)]
pub(crate) struct Link {
    /// The unanswered request.
    pub(crate) request: Option<Message<FileRequest>>,
    pub(crate) last_response: Option<Message<Response>>,
    pub(crate) response_count: u8,
}

#[derive(Clone, Default)]
pub(crate) struct Round {
    pub(crate) placement: PlacementId,
    /// One for each share index, or none between rounds.
    pub(crate) links: Vec<Link>,
}

/// A process, and the requests, timers and fetch for which it waits.
#[derive(Clone)]
pub(crate) struct Task {
    pub(crate) process: Hashed<Process>,
    /// The server whose share a repair changes.
    pub(crate) server: Option<usize>,
    /// One for each [`Channel`].
    pub(crate) rounds: [Round; 2],
    pub(crate) timers: Vec<Timer>,
    pub(crate) fetch: Option<Hashed<Fetch>>,
    /// The serial of a writer's snapshot catalog.
    pub(crate) catalog_serial: Stamp,
    /// An earlier `process` that names no server, and the stimuli since. `symmetry` replays them.
    pub(crate) trace: (Hashed<Process>, Vec<Stimulus>),
}

impl Task {
    pub(crate) fn new(process: Process) -> Rc<Self> {
        let process = Hashed::new(process);
        let (server, rounds, timers, fetch) = Default::default();
        Rc::new(Self {
            trace: (process.clone(), Vec::new()),
            process,
            server,
            rounds,
            timers,
            fetch,
            catalog_serial: Stamp(0),
        })
    }

    pub(crate) fn get_round(&self, channel: Channel) -> &Round {
        &self.rounds[channel as usize]
    }
}

/// The highest version that every later read must return, and the property that says so.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct Visibility {
    pub(crate) version: Version,
    pub(crate) property: Property,
}

/// Everything that was ever signed or reported. It only grows.
#[derive(Clone, Default)]
pub(crate) struct History {
    /// The requests that carry signed records. The network may deliver each again, and liars quote
    /// them.
    pub(crate) requests: Vec<Message<FileRequest>>,
    pub(crate) roots: Vec<Arc<SignedRoot>>,
    /// The decided placements, by ascending epoch.
    pub(crate) placements: Vec<PlacementId>,
    /// The writes that were reported as a conflict or as refused.
    pub(crate) rejected_writes: Vec<WriteId>,
}

impl History {
    /// Iterates over the positions and contents of the requests.
    pub(crate) fn list_requests(&self) -> impl Iterator<Item = (usize, &FileRequest)> + Clone {
        self.requests.iter().map(Message::get_content).enumerate()
    }

    /// Iterates over the signed proposals, with the positions of their requests.
    pub(crate) fn list_proposals(&self) -> impl Iterator<Item = (usize, &Arc<SignedProposal>)> {
        self.list_requests().filter_map(|(position, request)| match request {
            FileRequest::Propose { proposal, .. } => Some((position, proposal)),
            _ => None,
        })
    }

    /// Returns the root of `version`, in its writer-signed form if it has one.
    pub(crate) fn find_root(&self, version: Version) -> Option<&Arc<SignedRoot>> {
        let roots = self.roots.iter().filter(|root| root.version == version);
        roots.min_by_key(|root| root.is_certified())
    }
}

#[derive(Clone)]
pub(crate) struct State {
    pub(crate) nodes: Rc<Vec<Node>>,
    pub(crate) tasks: Vec<Rc<Task>>,
    pub(crate) history: Rc<History>,
    pub(crate) visibility: Visibility,
    /// The highest acknowledged version. Only a scenario with full disks tracks it.
    pub(crate) acknowledged_version: Version,
    pub(crate) snapshots: SnapshotHistory,
    pub(crate) power_loss_count: u8,
    pub(crate) rollback_count: u8,
    /// Whether progress is being checked. Liars supply no blocks then.
    pub(crate) have_faults_stopped: bool,
}

impl State {
    pub(crate) fn new(model: &Model) -> Self {
        let mut nodes = vec![Node::default(); model.servers.len()];
        for &server in &model.placements[0].members {
            let mut share = MemoryShare::new(model.get_placement(0), model.servers[server].index);
            share.full_version = model.get_full_version(server);
            share.unix_ms = model.get_unix_ms(server);
            let last_incarnation = share.control.incarnation;
            let share = (!model.servers[server].is_liar).then(|| store_share(share));
            nodes[server] =
                Node { snapshot: share.clone(), share, last_incarnation, ..Node::default() };
        }
        Self {
            nodes: Rc::new(nodes),
            tasks: Process::list_initial(model).into_iter().map(Task::new).collect(),
            history: Rc::new(History { placements: vec![0], ..History::default() }),
            visibility: Visibility { version: Version(0), property: Property::Freshness },
            acknowledged_version: Version(0),
            snapshots: SnapshotHistory::default(),
            power_loss_count: 0,
            rollback_count: 0,
            have_faults_stopped: false,
        }
    }

    pub(crate) fn get_share(&self, server: usize) -> Option<&MemoryShare> {
        self.nodes[server].share.as_deref()
    }

    pub(crate) fn get_node_mut(&mut self, server: usize) -> &mut Node {
        &mut Rc::make_mut(&mut self.nodes)[server]
    }

    pub(crate) fn get_task_mut(&mut self, task: usize) -> &mut Task {
        Rc::make_mut(&mut self.tasks[task])
    }
}
