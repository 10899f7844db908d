//! Servers that lie. Each wraps the production handler and holds no file's key.

mod coalition;
mod forgery;
mod wire;

use std::sync::Arc;

pub use coalition::Coalition;
use forgery::Forgery;
use futures::FutureExt;
use parking_lot::Mutex;
use truckee_format::PublicKey;
use truckee_protocol::Request;
use truckee_transport::{Caller, Handler, Link, Outcome};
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
    /// Acknowledges proposals, commits, stagings and pins without storing them.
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
}

impl Liar {
    /// Creates a member of `coalition`. A liar that acts alone has a coalition of its own.
    pub fn new(strategy: Strategy, coalition: &Coalition, random: Random) -> Arc<Self> {
        let (coalition, member_index) = (coalition.clone(), coalition.add_member());
        Arc::new(Self { strategy, coalition, member_index, random: Mutex::new(random) })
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
        let Request::File(file_id, request) = request else {
            return handler.handle_request(caller, request);
        };
        self.coalition.observe_request(file_id, &request);
        let (lie, random) = self.choose_lie(caller.key);
        if lie == Some(Lie::WithholdReplies) {
            self.coalition.count_lie();
            return Outcome::Pending(std::future::pending().boxed());
        }
        let (coalition, member_index) = (self.coalition.clone(), self.member_index);
        let mut forgery = Forgery { lie, random, coalition, member_index, file_id, request };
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
