//! Hedged reads of a named tree. They verify themselves, so they need no quorum.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{
    Change, Hash, NodeId, ProposalBody, SegmentRange, ShareIndex, SignedRoot, SigningKey, Version,
    View, list_siblings,
};
use truckee_protocol::{
    FileRequest, ProvenRange, Refusal, Reply, ShareSet, SignedPlacement, TreeProof,
    get_root_version,
};
use truckee_transport::{Direction, Lane, WindowPermit};

use crate::ranking::{INVALID_REPLY_PENALTY, LATE_REPLY_PENALTY};
use crate::{Event, Failure, RangeCollector, RemoteFile, Round, Unavailable, VerifiedRange};

/// Added to the hedge delay on the bulk lane, where replies queue behind each other.
const BULK_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// The changes whose proof fits one request, however they are scattered.
const PROOF_CHUNK_CHANGES: usize = 256;

/// A tree whose root hash is trusted, and where to read it.
#[derive(Clone, Debug)]
pub struct TreeSource {
    /// The tree's name on the servers.
    pub view: View,
    /// The root to send along, for shares that missed its commit.
    pub root: Option<Arc<SignedRoot>>,
    /// The trusted root hash.
    pub tree_root: Hash,
    /// The shares not to ask.
    pub excluded: ShareSet,
    /// The file's key, which gives access to a retained version.
    pub writer_key: Option<Arc<SigningKey>>,
    /// The lane for ranges.
    pub lane: Lane,
    /// Whether long ranges rotate over all shares on the bulk lane too, as they do on the others.
    pub is_striped: bool,
    /// How long one fetch may take, besides its waits for the link.
    pub timeout: Duration,
}

impl TreeSource {
    /// Describes the version with `root`, or the empty version 0.
    pub fn from_root(root: Option<&Arc<SignedRoot>>, lane: Lane, timeout: Duration) -> Self {
        Self {
            view: View::Version(get_root_version(root)),
            root: root.cloned(),
            tree_root: root.map_or(Hash::HOLE, |root| root.tree_root),
            excluded: ShareSet::default(),
            writer_key: None,
            lane,
            is_striped: false,
            timeout,
        }
    }
}

/// Too few shares returned verifiable data.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{cause}")]
pub struct FetchError {
    /// Each server's reason.
    pub cause: Unavailable,
    /// The shares that returned invalid data or denied having the tree. One that was silent or
    /// refused for another reason is not here.
    pub denying_shares: ShareSet,
    /// Those of them that returned invalid data.
    pub invalid_shares: ShareSet,
}

/// Returns the tree root after `changes`, if `proof` is right for the tree with `parent_root`.
pub fn apply_changes(parent_root: &Hash, changes: &[Change], proof: &TreeProof) -> Option<Hash> {
    proof.apply_changes(parent_root, changes)
}

/// The requests and the replies of one hedged fetch.
trait HedgedFetch {
    /// Returns the segments whose records it fetches, if any.
    fn find_range(&self) -> Option<SegmentRange> {
        None
    }

    fn count_missing_replies(&self) -> usize;
    /// `is_first` marks one of the shares that are asked together.
    fn build_request(&mut self, index: ShareIndex, is_first: bool) -> FileRequest;
    /// Returns whether `reply` is valid, or `None` if that depends on another share's proof.
    fn add_reply(&mut self, index: ShareIndex, reply: Reply) -> Option<bool>;
}

/// A fetch that ends at the first reply that `validate` accepts.
struct SingleFetch<'a, F, T> {
    request: &'a FileRequest,
    validate: F,
    result: Option<T>,
}

impl<T, F: FnMut(Reply) -> Option<T>> HedgedFetch for SingleFetch<'_, F, T> {
    fn count_missing_replies(&self) -> usize {
        self.result.is_none().into()
    }

    fn build_request(&mut self, _: ShareIndex, _: bool) -> FileRequest {
        self.request.clone()
    }

    fn add_reply(&mut self, _: ShareIndex, reply: Reply) -> Option<bool> {
        self.result = (self.validate)(reply);
        Some(self.result.is_some())
    }
}

/// A fetch of the records that `collector` lacks.
struct RangeFetch<'a> {
    source: &'a TreeSource,
    collector: &'a mut RangeCollector,
    /// The shares that were asked without the proof, and those that were asked for it.
    non_provers: ShareSet,
    provers: ShareSet,
}

impl HedgedFetch for RangeFetch<'_> {
    fn find_range(&self) -> Option<SegmentRange> {
        Some(self.collector.get_range())
    }

    fn count_missing_replies(&self) -> usize {
        self.collector.count_missing_shares()
    }

    fn build_request(&mut self, index: ShareIndex, is_first: bool) -> FileRequest {
        let (view, mut omissions) = (self.source.view, self.collector.build_omissions());
        omissions.omits_proof |= !is_first && !self.non_provers.contains(index);
        // Each holder of a proposal is judged by its own reply, which omits nothing.
        if !omissions.omits_proof || matches!(view, View::Accepted(_)) {
            self.provers.insert(index);
        } else {
            self.non_provers.insert(index);
        }
        let (root, range) = (self.source.root.clone(), self.collector.get_range());
        FileRequest::ReadRange { view, root, range, omissions }
    }

    fn add_reply(&mut self, index: ShareIndex, reply: Reply) -> Option<bool> {
        let Reply::Range(data) = reply else { return Some(false) };
        self.collector.add_answer(index, data);
        let awaits_proof = self.collector.get_proof().is_none() && !self.provers.contains(index);
        let is_valid =
            self.collector.is_cached() || self.collector.get_complete_shares().contains(index);
        (!awaits_proof).then_some(is_valid)
    }
}

impl RemoteFile {
    /// Asks the best shares for what `fetch` misses, and more whenever one fails or is late.
    async fn fetch_hedged(
        &self,
        source: &TreeSource,
        lane: Lane,
        fetch: &mut impl HedgedFetch,
    ) -> Result<(), FetchError> {
        let mut deadline = Instant::now() + source.timeout;
        // The placement to ask in place of the present one, which has lost a pinned version.
        let mut former_placement: Option<Arc<SignedPlacement>> = None;
        let mut usable = ShareSet::default();
        'placement: loop {
            let mut round = Round::new(self, lane, deadline);
            if let Some(placement) = &former_placement {
                round = round.with_fixed_placement(placement);
            }
            if let Some(key) = &source.writer_key {
                round = round.with_writer_key(key);
            }
            // A false holder of a proposal must not delay the takeover that follows a failed fetch.
            if matches!(source.view, View::Version(_) | View::Retained(_)) {
                round.wait_for_busy_servers(fetch.count_missing_replies());
            }
            let placement = round.get_placement();
            let ranking = self.rank_shares_for_range(
                &placement,
                placement.get_all_shares().difference(source.excluded.union(usable)),
                // A transfer keeps its shares, so that their servers read sequentially.
                fetch.find_range().filter(|_| lane != Lane::Bulk || source.is_striped),
            );
            let hedge_delay = ranking.get_hedge_delay()
                + if lane == Lane::Bulk { BULK_HEDGE_DELAY } else { Duration::ZERO };
            let mut unasked = VecDeque::from(ranking.shares);
            let [mut late, mut denying_shares, mut invalid_shares] = [ShareSet::default(); 3];
            let mut hedge_time = Instant::now() + hedge_delay;
            while let missing_count @ 1.. = fetch.count_missing_replies() {
                let awaited_count = round.get_awaited_shares().difference(late).count_shares();
                let batch_length = missing_count.saturating_sub(awaited_count).min(unasked.len());
                for (position, index) in unasked.drain(..batch_length).enumerate() {
                    round.send_request(index, fetch.build_request(index, position == 0));
                    hedge_time = Instant::now() + hedge_delay;
                }
                // Waiting for silent shares is pointless once the others have dropped this version.
                let is_superseded = match source.view {
                    View::Version(version) => version < self.get_highest_version(),
                    View::Retained(_) => false,
                    View::Accepted(_) | View::Staged(_) => true,
                };
                if is_superseded
                    && unasked.is_empty()
                    && denying_shares.count_shares() > placement.encoding.tolerated_liars()
                {
                    round.shorten_deadline(hedge_time + 4 * hedge_delay);
                }
                let timer = (!unasked.is_empty()).then_some(hedge_time);
                match round.receive_event_or_hedge(timer, hedge_delay).await {
                    Event::Reply(index, reply) => {
                        let verdict = fetch.add_reply(index, reply);
                        if verdict.is_none() {
                            // If all provers fail, this share is asked for the proof.
                            unasked.push_back(index);
                        } else if verdict == Some(true) {
                            usable.insert(index);
                        } else {
                            denying_shares.insert(index);
                            invalid_shares.insert(index);
                            round.record_failure(index, Failure::InvalidReply);
                        }
                    }
                    Event::Failed(index, Failure::Refused(Refusal::ViewUnavailable(root))) => {
                        root.inspect(|root| _ = self.authenticate_root(root));
                        denying_shares.insert(index);
                    }
                    Event::Failed(index, Failure::Refused(Refusal::NotRetained { .. })) => {
                        denying_shares.insert(index);
                    }
                    // A damaged or wiped share may have voted, so it must not count as a non-holder.
                    Event::Failed(..) => {}
                    Event::Timer => late = round.get_awaited_shares(),
                    Event::Moved => {
                        deadline += round.get_transfer().get_link_wait();
                        continue 'placement;
                    }
                    Event::Ended => {
                        deadline += round.get_transfer().get_link_wait();
                        if let View::Version(version) = source.view
                            && !self.get_pool().is_past_deadline(deadline)
                        {
                            let tried_epoch = former_placement.map(|placement| placement.epoch);
                            let placements =
                                self.0.state.lock().pins.list_former_placements(version);
                            former_placement =
                                placements.into_iter().find(|it| Some(it.epoch) > tried_epoch);
                            if former_placement.is_some() {
                                continue 'placement;
                            }
                        }
                        let needed_count = usable.count_shares() + missing_count;
                        let cause =
                            round.build_error("fetching verified data", needed_count, usable);
                        return Err(FetchError { cause, denying_shares, invalid_shares });
                    }
                }
            }
            for index in late.intersection(round.get_awaited_shares()).iter() {
                self.penalize_share(index, LATE_REPLY_PENALTY);
            }
            return Ok(());
        }
    }

    /// Asks one share after another until `validate` accepts a reply.
    pub(crate) async fn fetch_from_any<T>(
        &self,
        source: &TreeSource,
        request: &FileRequest,
        validate: impl FnMut(Reply) -> Option<T>,
    ) -> Result<T, FetchError> {
        let is_range = matches!(request, FileRequest::ReadRange { .. });
        let lane = if is_range { source.lane } else { Lane::Interactive };
        let mut fetch = SingleFetch { request, validate, result: None };
        self.fetch_hedged(source, lane, &mut fetch).await?;
        Ok(fetch.result.expect("the fetch ends on a valid reply"))
    }

    /// Returns k verified records of each segment in `range`, which must fit one request.
    pub async fn fetch_range(
        &self,
        source: &TreeSource,
        range: SegmentRange,
    ) -> Result<VerifiedRange, FetchError> {
        Ok(self.fetch_proven_range(source, range).await?.runs)
    }

    /// Like [`Self::fetch_range`], with the range's proof.
    pub async fn fetch_proven_range(
        &self,
        source: &TreeSource,
        range: SegmentRange,
    ) -> Result<ProvenRange, FetchError> {
        let mut collector = RangeCollector::new(self.get_encoding(), range, source.tree_root);
        self.complete_range(source, &mut collector).await?;
        Ok(collector.build_proven_range().expect("no share is missing"))
    }

    /// Waits until the link has room for the records of `range`.
    pub(crate) async fn acquire_range_permit(&self, range: SegmentRange) -> WindowPermit {
        let byte_count = range.count_segments() * self.get_encoding().segment_bytes() as u64;
        self.get_pool().acquire_permit(Direction::Download, byte_count).await
    }

    /// Fetches what `collector` still lacks. Shares with corrupt records are asked to repair them.
    pub async fn complete_range(
        &self,
        source: &TreeSource,
        collector: &mut RangeCollector,
    ) -> Result<(), FetchError> {
        let mut result = Ok(());
        if collector.count_missing_shares() > 0 {
            let excluded = source.excluded.union(collector.get_complete_shares());
            let source = &TreeSource { excluded, ..source.clone() };
            let (non_provers, provers) = Default::default();
            let mut fetch = RangeFetch { source, collector, non_provers, provers };
            let permit = self.acquire_range_permit(fetch.collector.get_range()).await;
            result = Box::pin(self.fetch_hedged(source, source.lane, &mut fetch)).await;
            if result.is_ok() {
                permit.record_completion();
            }
        }
        let (corrupt_shares, stale_shares) =
            (collector.get_corrupt_shares(), collector.get_stale_shares());
        if !corrupt_shares.union(stale_shares).is_empty() {
            let placement = self.get_placement();
            for (shares, penalty) in
                [(corrupt_shares, INVALID_REPLY_PENALTY), (stale_shares, LATE_REPLY_PENALTY)]
            {
                shares.iter().for_each(|index| self.penalize_server(&placement, index, penalty));
            }
            let request = match source.view {
                View::Retained(version) => {
                    FileRequest::ScrubRetained(version, collector.get_range())
                }
                _ => FileRequest::Scrub(collector.get_range()),
            };
            self.notify_shares(&placement, corrupt_shares, &request);
        }
        result
    }

    /// Returns the verified proof of `changes` in the tree of `source`.
    pub async fn fetch_proof(
        &self,
        source: &TreeSource,
        changes: &[Change],
    ) -> Result<TreeProof, FetchError> {
        // Every sibling of the whole list is also a sibling of one chunk.
        let mut hashes = BTreeMap::from([(NodeId::ROOT, source.tree_root)]);
        for chunk in changes.chunks(PROOF_CHUNK_CHANGES) {
            let changed_nodes = chunk.iter().map(|change| change.node);
            let nodes: Vec<_> = changed_nodes.clone().chain(list_siblings(changed_nodes)).collect();
            let request = FileRequest::GetNodes {
                view: source.view,
                root: source.root.clone(),
                nodes: nodes.clone(),
            };
            let validate = |reply| {
                let Reply::Nodes(hashes) = reply else { return None };
                let (replaced, siblings) = hashes.split_at_checked(chunk.len())?;
                let proof = TreeProof { replaced: replaced.to_vec(), siblings: siblings.to_vec() };
                apply_changes(&source.tree_root, chunk, &proof).map(|_| hashes)
            };
            hashes.extend(
                nodes.into_iter().zip(self.fetch_from_any(source, &request, validate).await?),
            );
        }
        let changed_nodes = changes.iter().map(|change| change.node);
        Ok(TreeProof {
            replaced: changed_nodes.clone().map(|node| hashes[&node]).collect(),
            siblings: list_siblings(changed_nodes).iter().map(|node| hashes[node]).collect(),
        })
    }

    /// Describes the tree that results from the uncommitted `body`, which only `holders` have.
    ///
    /// The error names no denying share. It concerns the parent's tree, which an honest holder may lack.
    pub async fn build_accepted_source(
        &self,
        parent: &TreeSource,
        body: &ProposalBody,
        holders: ShareSet,
    ) -> Result<TreeSource, FetchError> {
        let proof = self.fetch_proof(parent, &body.changes).await.map_err(|error| FetchError {
            denying_shares: ShareSet::default(),
            invalid_shares: ShareSet::default(),
            ..error
        })?;
        Ok(TreeSource {
            view: View::Accepted(body.compute_digest()),
            root: None,
            tree_root: apply_changes(&parent.tree_root, &body.changes, &proof)
                .expect("the proof is verified"),
            excluded: self.get_placement().get_all_shares().difference(holders),
            ..parent.clone()
        })
    }

    /// Returns the root of the version `newest` and up to `count - 1` of its ancestors, from the
    /// servers' histories, in descending order.
    pub async fn fetch_roots(
        &self,
        newest: Version,
        count: u32,
        timeout: Duration,
    ) -> Result<Vec<Arc<SignedRoot>>, FetchError> {
        let validate = |reply| {
            let Reply::Roots(roots) = reply else { return None };
            let first = roots.first().filter(|root| root.version == newest)?;
            let is_chain = roots.windows(2).all(|pair| pair[0].parent == pair[1].compute_digest());
            (is_chain && self.authenticate_root(first)).then_some(roots)
        };
        let source = TreeSource::from_root(None, Lane::Interactive, timeout);
        let source = TreeSource { view: View::Version(Version(u64::MAX)), ..source };
        self.fetch_from_any(&source, &FileRequest::GetRoots { newest, count }, validate).await
    }
}
