//! Servers that lie. Each wraps the production handler and holds no file's key.

mod coalition;
mod comparison;
mod coordinator;
mod forgery;
mod retention;
mod votes;
mod wire;

use std::sync::Arc;

pub use coalition::Coalition;
use coordinator::LyingCoordinator;
use forgery::Forgery;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use truckee_format::{FileId, PublicKey, SigningKey};
use truckee_protocol::{
    FenceReport, FenceVote, FileRequest, Reply, Request, Response, Role, SnapshotAccess,
};
use truckee_transport::{Caller, Handler, Link, Outcome, Pool};
use wire::LyingStream;

use crate::{Interceptor, Random};

/// One way to deviate from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Lie {
    /// Flips a bit of the records, or truncates them.
    CorruptBlocks,
    /// Flips a bit of the records, and recomputes the segment hashes to match.
    ForgeSegments,
    /// Changes, zeroes or omits hashes of the tree.
    CorruptHashes,
    /// Changes roots and placements, and keeps their signatures or signs with another key.
    CorruptRoots,
    /// Returns the blocks of other segments.
    SwapPositions,
    /// Returns the blocks of another member of its coalition.
    SwapShares,
    /// Returns the blocks, roots and proposals of another file.
    SwapFiles,
    /// Returns old roots, blocks and proposals.
    ReplayVersions,
    /// Returns the newest root that its coalition has seen, however few servers have it.
    LeakRoots,
    /// Acknowledges proposals, confirmations, recovery steps, roots, stagings, pins and leases without
    /// storing them.
    AcknowledgeWithoutStoring,
    /// Promises and accepts every ballot, and hides the proposal that it holds.
    PromiseEveryWriter,
    /// Acknowledges everything, stores nothing, and reports no root and no proposal. This
    /// is the lie that leaves two quorums with the least in common.
    DenyHistory,
    /// Reports ballots that it forged or took from elsewhere.
    InventBallots,
    /// Claims to hold a proposal that its coalition has seen, or an altered one.
    ClaimProposals,
    /// Returns a random refusal, or a reply of the wrong type.
    RefuseArbitrarily,
    /// Sends heartbeats and no reply.
    WithholdReplies,
    /// Sends no byte.
    StaySilent,
    /// Sends a few bytes a second.
    Trickle,
    /// Flips bits of its frames.
    SendMalformedFrames,
    /// Announces frames, or lists within frames, of up to 4 GiB.
    SendHugeFrames,
    /// Reports confirmations and recovery ballots that it forged or took from another proposal, and
    /// signs other votes than those requested.
    ForgeVotes,
    /// Coordinates recoveries of any proposal, with or without enough votes, and reports their roots.
    /// It needs [`Liar::set_server`].
    CoordinateRecoveries,
    /// Refuses writers with leases that it forged or replayed, and reports leases as revoked.
    InventLeases,
}

impl Lie {
    /// Returns every lie.
    pub fn list_all() -> &'static [Self] {
        clap::ValueEnum::value_variants()
    }

    fn affects_stream(self) -> bool {
        matches!(
            self,
            Self::StaySilent | Self::Trickle | Self::SendMalformedFrames | Self::SendHugeFrames
        )
    }
}

/// Adds the vote of `key` to `response` if `request` asks for a snapshot fence, whatever the share holds.
pub fn sign_requested_fence(
    key: &SigningKey,
    file_id: FileId,
    request: &FileRequest,
    response: &mut Response,
) {
    if let (FileRequest::ReadHead(request), Ok(Reply::Head(head))) = (request, response)
        && let SnapshotAccess::Fence(serial) = request.snapshot_access
    {
        let version = head.version.get_next();
        let vote = FenceVote { file_id, epoch: request.epoch, version, serial };
        head.report.snapshot_fence = Some(Box::new(FenceReport::Vote(key.sign_record(vote))));
    }
}

/// When a liar tells which lie.
#[derive(Clone, Debug)]
pub struct Strategy {
    /// The lies to choose from.
    pub lies: Vec<Lie>,
    /// The percentage of requests and connections that get a lie.
    pub percent: u64,
    /// Whether each caller always gets the same lie, or always none. A coalition agrees on it.
    pub is_per_caller: bool,
}

impl Strategy {
    /// Returns the strategy of telling `lie` at every opportunity.
    pub fn from_lie(lie: Lie) -> Self {
        Self { lies: vec![lie], percent: 100, is_per_caller: false }
    }
}

/// An [`Interceptor`] that makes a server lie.
pub struct Liar {
    strategy: Strategy,
    coalition: Coalition,
    member_index: usize,
    random: Mutex<Random>,
    server: Mutex<Option<(Arc<SigningKey>, Pool)>>,
    recovery_task: Mutex<Option<JoinHandle<Option<()>>>>,
}

impl Liar {
    /// Creates a member of `coalition`. A liar that acts alone has a coalition of its own.
    pub fn new(strategy: Strategy, coalition: &Coalition, random: Random) -> Arc<Self> {
        let (coalition, member_index) = (coalition.clone(), coalition.add_member());
        let (random, server, recovery_task) =
            (Mutex::new(random), Mutex::default(), Mutex::default());
        Arc::new(Self { strategy, coalition, member_index, random, server, recovery_task })
    }

    /// Lets the liar sign recovery votes with its server's `key`, and call its peers through `pool`.
    pub fn set_server(&self, key: Arc<SigningKey>, pool: Pool) {
        *self.server.lock() = Some((key, pool));
    }

    /// Starts a recovery of `file_id`, unless the last one is still running.
    fn start_recovery(&self, file_id: FileId, pool: Pool, random: Random) {
        let (mut task, coalition) = (self.recovery_task.lock(), self.coalition.clone());
        if task.as_ref().is_none_or(JoinHandle::is_finished) {
            let coordinator = LyingCoordinator { pool, coalition, file_id, random };
            *task = Some(tokio::spawn(coordinator.run_attempt()));
        }
    }

    /// Returns the lie for `caller_key`, if any, and a generator for its details.
    fn choose_lie(&self, caller_key: PublicKey) -> (Option<Lie>, Random) {
        let mut random = self.random.lock().fork_generator();
        let key_prefix = caller_key.0.first_chunk().expect("a key has 32 bytes");
        let mut chooser = match self.strategy.is_per_caller {
            true => Random::from_seed(u64::from_le_bytes(*key_prefix)),
            false => random.fork_generator(),
        };
        let lie = chooser.find_item(&self.strategy.lies);
        (lie.filter(|_| chooser.generate_bool(self.strategy.percent)), random)
    }
}

impl Interceptor for Liar {
    fn intercept_request(
        &self,
        handler: &dyn Handler,
        caller: &Caller,
        request: Request,
    ) -> Outcome {
        if let Request::CompareShares(digests) = &request
            && let (Some(_), mut random) = self.choose_lie(caller.key)
        {
            self.coalition.count_lie();
            return comparison::forge_comparison(digests.len(), &mut random);
        }
        let Request::File(file_id, request) = request else {
            return handler.handle_request(caller, request);
        };
        self.coalition.observe_request(file_id, &request);
        // A liar can read its own share's placement, even if no caller asks for it.
        if self.coalition.lock_memory().files[&file_id].placement.is_none()
            && let Outcome::Ready(Ok(Reply::Placement(placement))) =
                handler.handle_request(caller, Request::File(file_id, FileRequest::Locate))
        {
            self.coalition.observe_request(
                file_id,
                &FileRequest::Create { placement, uses_reserve: false, needs_sync: false },
            );
        }
        let (lie, mut random) = self.choose_lie(caller.key);
        let (server_key, pool) = self.server.lock().clone().unzip();
        if let (Some(Lie::CoordinateRecoveries), Role::Client, Some(pool)) =
            (lie, caller.role, pool)
        {
            self.start_recovery(file_id, pool, random.fork_generator());
        }
        if lie == Some(Lie::WithholdReplies) {
            self.coalition.count_lie();
            return Outcome::Pending(std::future::pending().boxed());
        }
        let (coalition, member_index) = (self.coalition.clone(), self.member_index);
        let mut forgery =
            Forgery { lie, random, coalition, member_index, server_key, file_id, request };
        if let Some(response) = forgery.answer_without_storing() {
            return Outcome::Ready(response);
        }
        match handler.handle_request(caller, Request::File(file_id, forgery.alter_request())) {
            Outcome::Ready(response) => Outcome::Ready(forgery.alter_response(response)),
            Outcome::Pending(future) => {
                Outcome::Pending(future.map(|response| forgery.alter_response(response)).boxed())
            }
        }
    }

    fn intercept_link(&self, link: Link) -> Link {
        match self.choose_lie(link.peer_key) {
            (Some(lie), random) if lie.affects_stream() => {
                self.coalition.count_lie();
                Link { stream: Box::new(LyingStream::new(link.stream, lie, random)), ..link }
            }
            _ => link,
        }
    }
}
