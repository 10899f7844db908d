//! What a writer machine and its driver tell each other.

use std::sync::Arc;

use truckee_format::{
    BallotRecord, Hash, ProposalBody, RetainedList, Root, ShareIndex, Signable, Signed,
    SignedProposal, SignedRoot, Version,
};

use super::Write;
use crate::machine::Timer;
use crate::{
    AcceptorReport, FileRequest, LeaseClaim, Placement, Refusal, ShareSet, SignedPlacement,
    Stamper, get_root_version,
};

/// The file's key, a source of randomness, and what the writer's process knows of the file.
pub trait WriterHost {
    /// Returns the highest known placement.
    fn get_placement(&self) -> Arc<SignedPlacement>;
    /// Returns the shares of `placement` whose servers the roster does not mark lost.
    fn get_live_shares(&self, placement: &Placement) -> ShareSet;
    /// Returns the highest root that the process has authenticated or signed. That includes the roots
    /// in the current event, and those with which shares answered a fetch.
    fn get_highest_root(&self) -> Option<Arc<SignedRoot>>;
    /// Returns a ballot with `counter` that no other writer uses.
    fn generate_ballot(&mut self, counter: u64, is_lease_exempt: bool) -> BallotRecord;
    /// Returns a body with a new write id and `withdrawn_digest` that follows `head` and changes nothing.
    fn generate_empty_body(
        &mut self,
        head: Option<&Arc<SignedRoot>>,
        withdrawn_digest: Option<Hash>,
    ) -> ProposalBody;
    /// Signs a ballot, a proposal or a confirmation with the file's key.
    fn sign_record<T: Signable>(&mut self, content: T) -> Signed<T>;
    /// Signs `root` with the file's key, and remembers it for [`Self::get_highest_root`].
    fn sign_root(&mut self, root: Root) -> Arc<SignedRoot>;
    /// Returns what the process knows of snapshots. That includes the catalog before the current event.
    fn get_stamper(&self) -> Stamper;
    /// Returns the retained list of `root`, if the process has it.
    fn find_retained_list(&self, root: &SignedRoot) -> Option<Arc<RetainedList>>;

    /// Returns the least step to the next ballot's counter. It tells rivals how often this writer has lost.
    fn get_counter_step(&self) -> u64 {
        1
    }

    /// Returns whether the next ballot must follow a backoff, in which a rival has its turn.
    fn must_yield(&self) -> bool {
        false
    }

    /// Returns whether shares refuse the operation's write as expired, unless a takeover repeats it, or for a
    /// version fence.
    fn is_write_expired(&self) -> bool {
        false
    }

    /// Returns whether the next ballot is exempt although no lease has refused one. An ordinary ballot would end
    /// an expired lease. The host proposes no data under the resulting session.
    fn prefers_exempt_ballot(&self) -> bool {
        false
    }

    /// Returns whether the writer's own shared lease excludes `proposal`, which changes the contents.
    fn is_fenced(&self, _proposal: &SignedProposal) -> bool {
        false
    }

    /// Returns the version of [`Self::get_highest_root`].
    fn get_highest_version(&self) -> Version {
        get_root_version(self.get_highest_root().as_ref())
    }
}

/// What a takeover does about leases.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum LeasePolicy {
    /// Fails if another client holds one.
    Respect,
    /// Continues under an exempt ballot if another client holds one.
    #[default]
    Override,
    /// Acquires this one with the promise, and leaves no earlier proposal that could commit later.
    Acquire(Arc<LeaseClaim>),
}

/// An input of the machine. The driver has authenticated every signed record in it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Starts an operation that replaces the session. No operation may be running.
    Prepare(LeasePolicy),
    /// Like [`Event::Prepare`], for a deletion or a truncation to size 0. That needs no share to have the head's blocks.
    PrepareDeletion(LeasePolicy),
    /// Starts an operation that decides the version after the session's head. The session must admit
    /// the write.
    Propose(Arc<Write>),
    /// Ends the operation without a further round, as after its timeout.
    Abort,
    /// Asks that the version of this root become committed, so that an outcome may be reported from it.
    Commit(Arc<SignedRoot>),
    /// No proposal follows at once, so a root that needs a write-back should not wait for one.
    Pause,
    /// A timer has expired.
    Timer(Timer),

    /// A share has answered a promise request.
    Promised {
        /// The share.
        index: ShareIndex,
        /// Its state after the promise.
        report: Box<AcceptorReport>,
        /// Whether it has room for more data.
        has_space: bool,
    },
    /// A share has accepted the round's proposal.
    Accepted {
        /// The share.
        index: ShareIndex,
        /// The tree root after the proposal, if the reply proves it.
        tree_root: Option<Hash>,
        /// Whether the share has room for more data.
        has_space: bool,
    },
    /// A share has recorded the round's confirmation.
    Confirmed(ShareIndex),
    /// A share has refused. The driver repeats the request if [`Refusal::is_transient`].
    Refused(ShareIndex, Refusal),
    /// A share is slow or unreachable, and may still answer.
    Delayed(ShareIndex),
    /// A share will give no valid answer in this round.
    Failed(ShareIndex),
    /// The round can yield no more replies, or the host has a newer placement.
    RoundEnded,

    /// [`Job::BackOff`] has ended.
    BackoffEnded,
    /// [`Job::FetchRecords`] has succeeded.
    RecordsFetched,
    /// [`Job::FetchRetainedList`] has succeeded.
    RetainedListFetched,
    /// [`Job::FetchTreeRoot`] has succeeded.
    TreeRootFetched(Hash),
    /// [`Job::FetchRoot`] has succeeded.
    RootFetched(Arc<SignedRoot>),
    /// [`Job::AwaitStorage`] has succeeded.
    VersionStored,
    /// A fetch has failed.
    FetchFailed {
        /// The shares that returned invalid data or denied having it. Silent ones are not here.
        denying_shares: ShareSet,
    },
}

/// An output of the machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Starts a round among the members of this placement. Replies to earlier rounds must be dropped.
    StartRound(Arc<SignedPlacement>),
    /// Sends a promise request or a confirmation in the current round.
    Send(ShareSet, FileRequest),
    /// Sends a proposal to all shares in the current round.
    SendProposal {
        /// The root that it follows.
        parent: Option<Arc<SignedRoot>>,
        /// The proposal.
        proposal: Arc<SignedProposal>,
        /// Its records.
        records: RecordSource,
        /// Whether no earlier ballot can have proposed the body.
        is_new_body: bool,
        /// Whether full shares may take its records from the last of their reserve.
        uses_reserve: bool,
    },
    /// Sends a root to lagging shares of the current round, and ignores the replies.
    ForwardRoot(ShareSet, Arc<SignedRoot>),
    /// The share's last reply contradicts the request.
    RejectReply(ShareIndex),
    /// The current round has failed. This describes it for an error message.
    AbandonRound {
        /// The step that failed.
        step: &'static str,
        /// The number of shares that it needs.
        needed_count: usize,
        /// The shares that counted.
        usable_shares: ShareSet,
    },
    /// Starts a job. The machine ignores the round's replies until it has the job's result.
    StartJob(Job),
    /// Sets a timer, with the attempt number for [`Timer::get_duration`].
    SetTimer(Timer, u32),
    /// Sends the root to every share that no request has carried it to, with no sync and no reply.
    PublishRoot(Arc<SignedRoot>),
    /// Makes the root durable on W shares, in place of any earlier write-back and concurrently with
    /// everything else. The result goes to [`super::WriterMachine::finish_write_back`].
    WriteBack(Arc<SignedRoot>),
    /// Every later read returns this version or a newer one. Outcomes up to it may now be reported.
    MarkCommitted(Arc<SignedRoot>),
    /// The operation has ended.
    Finish(Outcome),
}

/// The records that travel with a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RecordSource {
    /// Those of the operation's write.
    Own,
    /// Those of the last [`Job::FetchRecords`].
    Fetched,
    /// None, because the body has none or the shares hold them.
    Omitted,
    /// None, and a share that lacks them votes with the hashes alone.
    HashesOnly,
}

/// Work that the driver does while the machine waits.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Job {
    /// Sleeps for a random part of [`Timer::Backoff`], and then asks the shares for their roots.
    BackOff,
    /// Rebuilds and verifies all shares' records of an unfinished proposal.
    FetchRecords {
        /// The root that it follows.
        parent: Option<Arc<SignedRoot>>,
        /// The proposal.
        proposal: Arc<SignedProposal>,
        /// The shares that claim to hold it.
        holders: ShareSet,
    },
    /// Fetches the retained list of this root, for [`WriterHost::find_retained_list`].
    FetchRetainedList(Arc<SignedRoot>),
    /// Computes the tree root after the last sent proposal from verified hashes of its parent.
    FetchTreeRoot,
    /// Looks up the root of a decided version in the shares' histories.
    FetchRoot(Version),
    /// Waits until W shares durably store the blocks of this root, or of a later version.
    AwaitStorage(Arc<SignedRoot>),
}

/// The result of an operation. Report nothing from a root in it until its version is committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// The machine has a session with this head.
    Prepared(Option<Arc<SignedRoot>>),
    /// This root holds the proposed version, and its write id names the winner. The machine commits it
    /// without being asked. A lease acquisition that had to propose an empty version also ends so.
    Decided(Arc<SignedRoot>),
    /// Another client holds this lease. No write of this operation was proposed.
    Leased(Arc<LeaseClaim>),
    /// Too few shares answered. No write of this operation was proposed.
    Unavailable,
    /// Fewer than W shares have space for the head's blocks. No write of this operation was proposed.
    DiskFull {
        /// The number of shares without space.
        full_count: usize,
    },
    /// The write was proposed. It may or may not win its version, or fewer than W shares store it.
    Indeterminate,
}
