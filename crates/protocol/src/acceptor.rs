//! The rules by which one share promises and accepts.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{
    Ballot, Hash, Proposal, ProposalBody, SignedBallot, SignedProposal, SignedRoot, Version,
};

use crate::{FastVotes, FenceCertificate, FenceReport, Placement, Rank, Refusal};

/// Returns the version of `root`, or version 0 for a file that has none.
pub fn get_root_version(root: Option<&Arc<SignedRoot>>) -> Version {
    root.map_or(Version(0), |root| root.version)
}

/// A share's durable voting state, as it tells it to a writer or a peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AcceptorReport {
    /// Its snapshot fence. It is `None` below [`crate::SNAPSHOT_FENCE_FEATURE_LEVEL`].
    pub snapshot_fence: Option<Box<FenceReport>>,
    /// The highest ballot that the share has promised or accepted.
    pub promised: Option<SignedBallot>,
    /// The proposal that it holds for the version after `applied_version`, or after `latest_root`.
    pub accepted: Option<Arc<SignedProposal>>,
    /// Whether it has only the hashes of `accepted`. It is a holder for exclusion, never for a fetch.
    pub lacks_blocks: bool,
    /// Whether its disk has no space for the blocks of `latest_root`.
    pub is_catch_up_blocked: bool,
    /// The highest root that it has seen.
    pub latest_root: Option<Arc<SignedRoot>>,
    /// The version of its data.
    pub applied_version: Version,
    /// Its further votes on the version after `latest_root`.
    pub fast_votes: FastVotes,
}

/// Precedes a `snapshot_fence`, in place of the tag of `promised`. Without it, a report has its released encoding.
const FENCE_MARKER: u8 = 0xff;

impl BorshSerialize for AcceptorReport {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(fence) = &self.snapshot_fence {
            (FENCE_MARKER, fence).serialize(writer)?;
        }
        (&self.promised, &self.accepted, self.lacks_blocks, self.is_catch_up_blocked)
            .serialize(writer)?;
        (&self.latest_root, self.applied_version, &self.fast_votes).serialize(writer)
    }
}

impl BorshDeserialize for AcceptorReport {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (snapshot_fence, first_byte) = match u8::deserialize_reader(reader)? {
            FENCE_MARKER => {
                (Some(Box::deserialize_reader(reader)?), u8::deserialize_reader(reader)?)
            }
            byte => (None, byte),
        };
        let promised = Option::deserialize_reader(&mut (&[first_byte][..]).chain(&mut *reader))?;
        let (accepted, lacks_blocks, is_catch_up_blocked, latest_root, applied_version, fast_votes) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            snapshot_fence,
            promised,
            accepted,
            lacks_blocks,
            is_catch_up_blocked,
            latest_root,
            applied_version,
            fast_votes,
        })
    }
}

/// Returns the higher of the ballot of `proposal` and the recovery ballot that `votes` has for it.
fn get_proposal_rank(proposal: &SignedProposal, votes: &FastVotes) -> Rank {
    let recovery_ranks = votes.recovery_proposal.iter().map(|promises| promises.subject.rank);
    recovery_ranks.fold(Rank::from(&proposal.ballot), Rank::max)
}

impl AcceptorReport {
    /// Returns the report's fence certificate, if it is complete in `placement`.
    pub fn find_fence_certificate(&self, placement: &Placement) -> Option<&FenceCertificate> {
        match self.snapshot_fence.as_deref() {
            Some(FenceReport::Certificate(it)) if it.is_complete(placement) => Some(it),
            _ => None,
        }
    }

    /// Returns whether the share holds `body`, under any ballot.
    pub fn holds_body(&self, body: &ProposalBody) -> bool {
        self.accepted.as_ref().is_some_and(|held| held.body == *body)
    }

    /// Returns whether the share holds `body` and its blocks.
    pub fn holds_blocks(&self, body: &ProposalBody) -> bool {
        self.holds_body(body) && !self.lacks_blocks
    }

    /// Returns whether the share has the blocks of `root`, or of a later version.
    pub fn stores_version(&self, root: &SignedRoot) -> bool {
        // A restamped body keeps its write id.
        let is_body =
            |held: &Arc<SignedProposal>| held.body.compute_digest() == root.proposal_digest;
        self.applied_version >= root.version
            || (!self.lacks_blocks && self.accepted.iter().any(is_body))
    }

    /// Returns the held proposal if it has no root, and the share's votes may be part of a decision that
    /// a reader has returned.
    pub fn get_pending_proposal(&self) -> Option<&Arc<SignedProposal>> {
        self.accepted.as_ref().filter(|held| {
            held.body.version > get_root_version(self.latest_root.as_ref())
                && self.fast_votes.may_be_visible(&held.body)
        })
    }

    /// Returns the highest ballot under which the share holds its proposal.
    pub fn get_held_rank(&self) -> Option<Rank> {
        self.accepted.as_ref().map(|held| get_proposal_rank(held, &self.fast_votes))
    }

    /// Returns whether adopting `proposal` with `votes` on its body would add nothing: the share has
    /// the version's root, another body under a higher ballot, or the same body and as high votes.
    pub fn covers_votes(&self, proposal: &SignedProposal, votes: &FastVotes) -> bool {
        let covers_same_body = |held: &SignedProposal| {
            let merged = FastVotes::merge_votes([votes, &self.fast_votes].into_iter());
            held.ballot.content >= proposal.ballot.content
                && merged.list_subjects().eq(self.fast_votes.list_subjects())
        };
        match &self.accepted {
            _ if get_root_version(self.latest_root.as_ref()) >= proposal.body.version => true,
            Some(held) if held.body == proposal.body => covers_same_body(held),
            Some(held) if held.body.version == proposal.body.version => {
                self.get_held_rank() >= Some(get_proposal_rank(proposal, votes))
            }
            _ => false,
        }
    }
}

/// Fails unless `root` is the writer-signed parent of `body`.
pub(crate) fn check_parent_root(
    root: Option<&Arc<SignedRoot>>,
    body: &ProposalBody,
) -> Result<(), Refusal> {
    if get_root_version(root).get_next() != body.version {
        return Err(Refusal::Behind);
    }
    if root.map_or(Hash::HOLE, |root| root.compute_digest()) != body.parent
        || root.is_some_and(|root| root.is_certified())
    {
        return Err(Refusal::Invalid("the proposal's parent is not the applied root".into()));
    }
    let result = body.check_against_parent(root.map(Arc::as_ref));
    result.map_err(|error| Refusal::Invalid(error.to_string()))
}

/// A view of one share's voting state.
///
/// The checks take authenticated records. When one passes, the caller makes the change durable
/// before it replies.
#[derive(Clone, Copy, Debug)]
pub struct Acceptor<'a> {
    /// The highest ballot that the share has promised or accepted.
    pub promised: Option<&'a SignedBallot>,
    /// The proposal that it holds.
    pub accepted: Option<&'a Arc<SignedProposal>>,
    /// The highest root that it has seen.
    pub latest_root: Option<&'a Arc<SignedRoot>>,
    /// The root of its data.
    pub applied_root: Option<&'a Arc<SignedRoot>>,
}

impl Acceptor<'_> {
    /// Checks a promise of `ballot`, and returns whether `promised` must rise to it.
    pub fn check_promise(&self, ballot: &Ballot) -> Result<bool, Refusal> {
        match self.promised {
            Some(promised) if promised.content > *ballot => {
                Err(Refusal::Preempted(promised.clone()))
            }
            Some(promised) => Ok(promised.content < *ballot),
            None => Ok(true),
        }
    }

    /// Fails if `version` has a root, or the file is deleted.
    pub fn check_undecided(&self, version: Version) -> Result<(), Refusal> {
        let root = self.latest_root.filter(|root| root.version >= version || root.deleted);
        root.map_or(Ok(()), |root| Err(Refusal::Superseded(root.clone())))
    }

    /// Fails unless the share's data is at the parent of `body`. One that discards the contents needs only that root.
    pub fn check_parent(&self, body: &ProposalBody) -> Result<(), Refusal> {
        check_parent_root(
            if body.discards_contents() { self.latest_root } else { self.applied_root },
            body,
        )
    }

    /// Checks `proposal`, and returns whether `promised` must rise to its ballot.
    pub fn check_proposal(&self, proposal: &Proposal) -> Result<bool, Refusal> {
        let body = &proposal.body;
        self.check_undecided(body.version)?;
        let raises_promised = self.check_promise(&proposal.ballot)?;
        self.check_parent(body)?;
        if self.accepted.is_some_and(|held| {
            held.ballot.content == proposal.ballot.content && held.body != *body
        }) {
            return Err(Refusal::Invalid("the ballot already proposed this version".into()));
        }
        Ok(raises_promised)
    }

    /// Copies the state into a message, without the votes that the control record holds.
    pub fn build_report(&self) -> AcceptorReport {
        AcceptorReport {
            promised: self.promised.cloned(),
            accepted: self.accepted.cloned(),
            latest_root: self.latest_root.cloned(),
            applied_version: get_root_version(self.applied_root),
            ..AcceptorReport::default()
        }
    }
}
