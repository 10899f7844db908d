//! Reads the newest version that any k shares can supply, with no quorum and no placement.
//!
//! It sends servers no root. A share that applied one would drop its older version, which may be the
//! only one that k shares still have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, BoxStream, FuturesOrdered, StreamExt, TryStreamExt};
use tokio::time::Instant;
use truckee_format::{
    Capability, Encoding, FileId, Hash, ProposalBody, RangeData, ReadKey, Root, SegmentCodec,
    SegmentRange, ShareIndex, SignedProposal, SignedRoot, SigningKey, Version, View, list_siblings,
};
use truckee_protocol::{
    FileRequest, Fork, MAX_NODE_COUNT, MembershipState, Refusal, Reply, Request, ServerId,
    ServerState, TreeProof, get_max_range_segments, get_root_version, is_valid_proposal,
};
use truckee_quorum::{Failure, RangeCollector, Unavailable, VerifiedRange};
use truckee_transport::{Direction, Lane, Pool, Transfer};

use crate::range_reader::decode_range;
use crate::{Client, Error, Result};

/// The most chunks of about 1 MiB that are being fetched at once.
const FETCH_WINDOW: usize = 16;

/// A server that claims a share. Only the records that it returns are verified.
struct Holder {
    server: ServerId,
    share_index: ShareIndex,
    /// The encoding in its placement, if that is authentic.
    encoding: Option<Encoding>,
    applied_version: Version,
    /// Its authentic accepted proposal.
    accepted: Option<Arc<SignedProposal>>,
    /// The authentic roots of its latest and applied versions.
    roots: Vec<Arc<SignedRoot>>,
    /// The versions that it claims to retain.
    retained_versions: Vec<Version>,
    /// Whether a request to it has had no response, so that it is asked last.
    is_unresponsive: AtomicBool,
}

/// Which version to salvage.
#[derive(Clone, Copy)]
enum Selection {
    Newest,
    /// The one that this server holds.
    Branch(ServerId),
    Version(Version),
}

/// The holders of one file.
struct Survivors {
    pool: Pool,
    file_id: FileId,
    timeout: Duration,
    holders: Vec<Holder>,
    /// The file's key, which gives access to retained versions.
    writer_key: Option<Arc<SigningKey>>,
}

/// The verified records of `range`. The segments from `range.end` to `hole_end` are holes.
struct FetchedRange {
    range: SegmentRange,
    runs: VerifiedRange,
    hole_end: u64,
}

/// Consecutive bytes of a salvaged version.
pub struct SalvagedChunk {
    /// The first bytes.
    pub data: Bytes,
    /// The number of zeros that follow `data`.
    pub hole_bytes: u64,
}

/// A version of which every segment can be rebuilt. It may not be the latest.
pub struct SalvagedVersion {
    /// The highest version that any reachable server has a root or a fast proposal for.
    pub highest_known_version: Version,
    /// The number of servers that claim a share.
    pub holder_count: usize,
    survivors: Survivors,
    root: Root,
    read_key: ReadKey,
}

/// Returns whether some server has a share of `file_id`, and none that answers has a root of it.
pub(crate) async fn has_only_empty_shares(pool: Pool, file_id: FileId, timeout: Duration) -> bool {
    let mut survivors = Survivors { pool, file_id, timeout, holders: Vec::new(), writer_key: None };
    survivors.find_holders().await.is_ok()
        && survivors.holders.iter().all(|holder| holder.roots.is_empty())
}

impl Client {
    /// Asks every server of the roster for its share of the file, and returns the newest version
    /// that they can supply. Shares may be unsynced, retired or at different versions.
    ///
    /// It reads a candidate in full before it chooses that one. A busy writer makes it fail. If the
    /// servers hold two histories, it fails with [`Error::Forked`].
    pub async fn salvage_file(&self, capability: &Capability) -> Result<SalvagedVersion> {
        self.salvage_selection(capability, Selection::Newest).await
    }

    /// Like [`Client::salvage_file`], for the version that `server` holds. This selects one branch
    /// of a forked file.
    pub async fn salvage_branch(
        &self,
        capability: &Capability,
        server: ServerId,
    ) -> Result<SalvagedVersion> {
        self.salvage_selection(capability, Selection::Branch(server)).await
    }

    /// Like [`Client::salvage_file`], for exactly `version`, which may be a retained one.
    pub async fn salvage_version(
        &self,
        capability: &Capability,
        version: Version,
    ) -> Result<SalvagedVersion> {
        self.salvage_selection(capability, Selection::Version(version)).await
    }

    async fn salvage_selection(
        &self,
        capability: &Capability,
        selection: Selection,
    ) -> Result<SalvagedVersion> {
        let read_key =
            capability.get_read_key().ok_or(Error::PermissionDenied { required: "read" })?.clone();
        let mut survivors = Survivors {
            pool: self.0.pool.clone(),
            file_id: capability.get_file_id(),
            timeout: self.0.options.timeout,
            holders: Vec::new(),
            writer_key: capability.get_write_key().map(|key| key.get_signing_key().clone()),
        };
        survivors.find_holders().await?;
        let mut candidates = match selection {
            Selection::Branch(server) => survivors.list_branch_candidates(server).await?,
            _ => survivors.list_candidates(survivors.list_consistent_roots().await?).await,
        };
        let highest = candidates.first().ok_or(Error::NoVersion)?;
        if highest.deleted {
            return Err(Error::Deleted);
        }
        read_key.decrypt_metadata(&highest.metadata)?;
        let (highest_known_version, mut first_error) = (highest.version, None::<Error>);
        if let Selection::Version(version) = selection {
            candidates.retain(|root| root.version == version);
            if candidates.is_empty() {
                candidates.push(survivors.find_retained_root(version).await?);
            }
        }
        let mut retained_versions = match selection {
            Selection::Newest => survivors.list_retained_versions(&candidates[0].encoding),
            _ => Vec::new(),
        };
        retained_versions.retain(|version| candidates.iter().all(|root| root.version != *version));
        candidates.reverse();
        loop {
            let next_version = candidates.last().map(|root| root.version);
            let root = match retained_versions.pop_if(|version| Some(*version) > next_version) {
                Some(version) => match survivors.find_retained_root(version).await {
                    Ok(root) => root,
                    Err(_) => continue,
                },
                None => {
                    candidates.pop().ok_or_else(|| first_error.take().expect("there is a root"))?
                }
            };
            if let Err(error) = survivors.stream_ranges(&root).try_for_each(async |_| Ok(())).await
            {
                first_error = first_error.or(Some(error));
                continue;
            }
            let holder_count = survivors.holders.len();
            return Ok(SalvagedVersion {
                highest_known_version,
                holder_count,
                survivors,
                root,
                read_key,
            });
        }
    }
}

impl SalvagedVersion {
    /// Returns the version.
    pub fn get_version(&self) -> Version {
        self.root.version
    }

    /// Returns the decrypted metadata.
    pub fn decrypt_metadata(&self) -> Result<Vec<u8>> {
        Ok(self.read_key.decrypt_metadata(&self.root.metadata)?)
    }

    /// Returns the version's size in bytes.
    pub fn get_size(&self) -> u64 {
        self.root.size
    }

    /// Returns the verified bytes from `offset` on: `length` of them, or fewer at the end of the file.
    pub async fn read_range(&self, offset: u64, length: u32) -> Result<Bytes> {
        let (encoding, mut data) = (self.root.encoding, Vec::new());
        let length = self.root.size.saturating_sub(offset).min(length.into());
        if length == 0 {
            return Ok(Bytes::new());
        }
        let (segments, codec) =
            (encoding.locate_bytes(offset, offset + length), SegmentCodec::new(encoding));
        for segment in segments.start..segments.end {
            let range = SegmentRange::new(segment, segment + 1);
            let fetched = self.survivors.fetch_range(&self.root, range).await?;
            data.extend(decode_range(&codec, &self.read_key, range, &fetched.runs)?);
        }
        let start = (offset % encoding.segment_bytes() as u64) as usize;
        Ok(Bytes::from(data).slice(start..start + length as usize))
    }

    /// Streams the verified contents, in order and in bounded memory.
    pub fn stream_contents(&self) -> BoxStream<'_, Result<SalvagedChunk>> {
        let codec = SegmentCodec::new(self.root.encoding);
        let segment_bytes = self.root.encoding.segment_bytes() as u64;
        let to_offset = move |segment: u64| self.root.size.min(segment * segment_bytes);
        let decode_chunk = move |fetched: Result<FetchedRange>| {
            let FetchedRange { range, runs, hole_end } = fetched?;
            let mut data = decode_range(&codec, &self.read_key, range, &runs)?;
            data.truncate((to_offset(range.end) - to_offset(range.start)) as usize);
            let hole_bytes = to_offset(hole_end) - to_offset(range.end);
            Ok(SalvagedChunk { data: data.into(), hole_bytes })
        };
        self.survivors.stream_ranges(&self.root).map(decode_chunk).boxed()
    }
}

/// Returns the end of the hole that starts at `range.end`, as far as the proof in `data` shows it.
fn find_hole_end(data: &RangeData, range: SegmentRange, tree_root: &Hash) -> Option<u64> {
    data.proves_leaves(range, tree_root).then(|| {
        let siblings = list_siblings(range.list_covering_nodes()).into_iter().zip(&data.siblings);
        let following = siblings.skip_while(|(node, _)| node.get_segments().start < range.end);
        let holes = following.take_while(|(_, hash)| hash.is_hole());
        holes.last().map_or(range.end, |(node, _)| node.get_segments().end)
    })
}

impl Survivors {
    async fn call_server(&self, server: ServerId, request: FileRequest) -> Result<Reply, Failure> {
        let transfer = Transfer::new(Encoding::default().tolerated_liars());
        self.call_in_transfer(server, request, &transfer).await
    }

    async fn call_in_transfer(
        &self,
        server: ServerId,
        request: FileRequest,
        transfer: &Transfer,
    ) -> Result<Reply, Failure> {
        let (request, mut deadline) =
            (Request::File(self.file_id, request), Instant::now() + self.timeout);
        let response = self.pool.send_with_retries(
            server,
            Lane::Bulk,
            request,
            self.writer_key.as_ref(),
            Some(transfer),
        );
        let response = transfer.wait_until(&mut deadline, response).await.ok_or(Failure::Silent)?;
        response.map_err(Failure::Call)?.map_err(|refusal| {
            Failure::from_refusal(refusal, &self.pool.get_roster(), &self.file_id)
        })
    }

    fn build_error(
        &self,
        operation: &'static str,
        needed_count: usize,
        usable_count: usize,
        failures: Vec<(ServerId, Failure)>,
    ) -> Error {
        let roster = self.pool.get_roster();
        let name_server = |(server, failure)| (roster.get_server_name(&server), failure);
        let failures = failures.into_iter().map(name_server).collect();
        Unavailable { operation, needed_count, usable_count, failures }.into()
    }

    /// Returns the root that the pending proposal of `server` would get, if any, and its applied root.
    async fn list_branch_candidates(&self, server: ServerId) -> Result<Vec<Root>> {
        let Some(holder) = self.holders.iter().find(|holder| holder.server == server) else {
            let failures = vec![(server, Failure::Refused(Refusal::NoSuchShare))];
            return Err(self.build_error("locating the branch", 1, 0, failures));
        };
        let root = holder.roots.iter().find(|root| root.version == holder.applied_version);
        let mut candidates = self.build_pending_roots(std::slice::from_ref(holder), root).await;
        candidates.extend(root.map(|root| root.content.clone()));
        Ok(candidates)
    }

    /// Returns the roots of the holders' latest, applied and accepted versions, unless they contradict
    /// each other or a holder's history.
    async fn list_consistent_roots(&self) -> Result<Vec<Arc<SignedRoot>>> {
        let mut roots: Vec<_> =
            self.holders.iter().flat_map(|holder| holder.roots.clone()).collect();
        let proposals = self.holders.iter().filter_map(|holder| holder.accepted.as_ref());
        let mut versions: BTreeSet<_> = proposals.map(|held| held.body.version).collect();
        versions.extend(roots.iter().map(|root| root.version));
        let mut fetches = Vec::new();
        for version in versions {
            let newer = self.holders.iter().filter(|holder| holder.applied_version > version);
            fetches.extend(newer.map(|holder| self.fetch_root(holder.server, version)));
        }
        let (roster, historic_roots) = (self.pool.get_roster(), join_all(fetches).await);
        let is_valid = |root: &Arc<SignedRoot>| roster.is_valid_root(&self.file_id, root);
        roots.extend(historic_roots.into_iter().flatten().filter(is_valid));
        let find_fork = |root: &Arc<SignedRoot>, others: &[Arc<SignedRoot>]| {
            others.iter().find_map(|other| Fork::find_contradiction(&roster, root, other))
        };
        // The keys of former members can certify a losing proposal, so f servers may report one.
        let is_credible = |root: &Arc<SignedRoot>| {
            let holders = self
                .holders
                .iter()
                .filter(|holder| holder.roots.iter().any(|held| held.content == root.content));
            !root.is_certified()
                || holders.count() > root.encoding.tolerated_liars()
                || find_fork(root, &roots).is_none()
        };
        let roots = Vec::from_iter(roots.iter().filter(|root| is_credible(root)).cloned());
        match roots.iter().find_map(|root| find_fork(root, &roots)) {
            Some(fork) => Err(Error::Forked { version: fork.get_version() }),
            None => Ok(roots),
        }
    }

    /// Returns `roots`, and the pending roots of the versions that have none, newest first.
    async fn list_candidates(&self, mut roots: Vec<Arc<SignedRoot>>) -> Vec<Root> {
        // A proposal names the writer-signed form of its parent, so that form replaces the other.
        roots.sort_by_key(|root| !root.is_certified());
        let roots: BTreeMap<_, _> = roots.into_iter().map(|root| (root.version, root)).collect();
        let mut candidates = Vec::new();
        for parent in roots.values().rev().map(Some).chain([None]) {
            if !roots.contains_key(&get_root_version(parent).get_next()) {
                candidates.extend(self.build_pending_roots(&self.holders, parent).await);
            }
            candidates.extend(parent.map(|root| root.content.clone()));
        }
        candidates
    }

    /// Returns the roots that the fast proposals of `holders` after `head` would get, highest ballot first. Such a
    /// proposal may be acknowledged. A deletion is skipped, since it has nothing to salvage.
    async fn build_pending_roots(
        &self,
        holders: &[Holder],
        head: Option<&Arc<SignedRoot>>,
    ) -> Vec<Root> {
        let parent_digest = head.map_or(Hash::HOLE, |head| head.compute_digest());
        let mut pending: Vec<_> = (holders.iter())
            .filter_map(|holder| Some((holder, holder.accepted.as_ref()?)))
            .filter(|(_, held)| {
                held.body.is_fast() && !held.body.deleted && held.body.parent == parent_digest
            })
            .collect();
        pending.sort_by_key(|(_, held)| std::cmp::Reverse(held.ballot.content));
        let mut roots = Vec::<Root>::new();
        for (holder, held) in pending {
            let Some(encoding) = head.map(|head| head.encoding).or(holder.encoding) else {
                continue;
            };
            if !roots
                .iter()
                .any(|root| (root.write_id, root.encoding) == (held.body.write_id, encoding))
            {
                let tree_root = self.compute_tree_root(holder.server, head, &held.body).await;
                roots.extend(tree_root.map(|tree_root| held.body.build_root(encoding, tree_root)));
            }
        }
        roots
    }

    /// Returns the tree root after `body`, from a proof that `server` gives in the tree of `head`.
    async fn compute_tree_root(
        &self,
        server: ServerId,
        head: Option<&Arc<SignedRoot>>,
        body: &ProposalBody,
    ) -> Option<Hash> {
        let (version, tree_root) =
            head.map_or((Version(0), Hash::HOLE), |head| (head.version, head.tree_root));
        let changed_nodes = body.changes.iter().map(|change| change.node);
        let nodes: Vec<_> = changed_nodes.clone().chain(list_siblings(changed_nodes)).collect();
        let mut hashes = Vec::new();
        for chunk in nodes.chunks(MAX_NODE_COUNT) {
            let request = FileRequest::GetNodes {
                view: View::Version(version),
                root: None,
                nodes: chunk.to_vec(),
            };
            let Ok(Reply::Nodes(chunk_hashes)) = self.call_server(server, request).await else {
                return None;
            };
            hashes.extend(chunk_hashes);
        }
        let (replaced, siblings) = hashes.split_at_checked(body.changes.len())?;
        TreeProof { replaced: replaced.to_vec(), siblings: siblings.to_vec() }
            .apply_changes(&tree_root, &body.changes)
    }

    /// Returns the unverified root of `version` from the history of `server`.
    async fn fetch_root(&self, server: ServerId, version: Version) -> Option<Arc<SignedRoot>> {
        match self.call_server(server, FileRequest::GetRoots { newest: version, count: 1 }).await {
            Ok(Reply::Roots(history)) => history.into_iter().next(),
            _ => None,
        }
    }

    /// Returns the versions that at least k holders claim to retain, in ascending order.
    fn list_retained_versions(&self, encoding: &Encoding) -> Vec<Version> {
        let claims = || self.holders.iter().map(|holder| &holder.retained_versions);
        let mut versions: BTreeSet<_> = claims().flatten().copied().collect();
        versions.retain(|version| {
            claims().filter(|claim| claim.contains(version)).count() >= encoding.needed_shares()
        });
        versions.into_iter().collect()
    }

    /// Returns the writer-signed root of `version`, from the holders that retain it.
    async fn find_retained_root(&self, version: Version) -> Result<Root> {
        let holders =
            self.holders.iter().filter(|holder| holder.retained_versions.contains(&version));
        let request = FileRequest::GetRetainedRoot(version);
        let replies =
            join_all(holders.map(|holder| self.call_server(holder.server, request.clone())));
        let roster = self.pool.get_roster();
        let mut roots = replies.await.into_iter().filter_map(|reply| {
            let Ok(Reply::Roots(mut roots)) = reply else { return None };
            let root =
                roots.pop().filter(|root| root.version == version && !root.is_certified())?;
            roster.is_valid_root(&self.file_id, &root).then(|| root.content.clone())
        });
        let root = roots.next().ok_or(Error::VersionNotRetained { version })?;
        if roots.any(|other| other != root) { Err(Error::Forked { version }) } else { Ok(root) }
    }

    /// Fills `holders`.
    async fn find_holders(&mut self) -> Result<()> {
        let (mut results, mut serial) = (BTreeMap::new(), None);
        // The first replies may bring a newer roster, with more servers.
        while serial.replace(self.pool.get_roster().serial) != Some(self.pool.get_roster().serial) {
            let roster = self.pool.get_roster();
            let unasked = roster.servers.iter().filter(|entry| {
                entry.state != ServerState::Lost && !results.contains_key(&entry.id)
            });
            let servers: Vec<_> = unasked.map(|entry| entry.id).collect();
            let inspections =
                join_all(servers.iter().map(|server| self.inspect_server(*server))).await;
            results.extend(servers.into_iter().zip(inspections));
        }
        let mut failures = Vec::new();
        for (server, result) in results {
            match result {
                Ok(holder) => self.holders.push(holder),
                Err(failure) => failures.push((server, failure)),
            }
        }
        match self.build_error("locating the file", 1, 0, failures) {
            error if self.holders.is_empty() || matches!(error, Error::Deleted) => Err(error),
            _ => Ok(()),
        }
    }

    async fn inspect_server(&self, server: ServerId) -> Result<Holder, Failure> {
        let Reply::Share(report) = self.call_server(server, FileRequest::Inspect).await? else {
            return Err(Failure::InvalidReply);
        };
        if !report.retention.is_well_formed() {
            return Err(Failure::InvalidReply);
        }
        if report.membership_state == MembershipState::Released {
            return Err(Failure::Refused(Refusal::Moved(report.placement)));
        }
        let applied_version = report.acceptor.applied_version;
        let mut roots = Vec::from_iter(report.acceptor.latest_root);
        if roots.first().is_some_and(|latest| latest.version != applied_version) {
            roots.extend(self.fetch_root(server, applied_version).await);
        }
        roots.retain(|root| self.pool.get_roster().is_valid_root(&self.file_id, root));
        Ok(Holder {
            server,
            roots,
            share_index: report.share_index,
            encoding: self
                .pool
                .get_roster()
                .check_placement(&self.file_id, &report.placement)
                .ok()
                .map(|()| report.placement.encoding),
            applied_version,
            accepted: report
                .acceptor
                .accepted
                .filter(|proposal| is_valid_proposal(&self.file_id, proposal)),
            retained_versions: [
                report.retention.stored_versions,
                report.retention.missing_versions,
            ]
            .concat(),
            is_unresponsive: AtomicBool::new(false),
        })
    }

    /// Yields ranges that, with the holes after them, cover the version of `root` in order.
    fn stream_ranges<'a>(&'a self, root: &'a Root) -> BoxStream<'a, Result<FetchedRange>> {
        let end = root.encoding.locate_bytes(0, root.size).end;
        let chunk_segments = get_max_range_segments(&root.encoding);
        let fetch_next =
            move |(mut fetches, mut start, window): (FuturesOrdered<_>, u64, usize)| async move {
                while fetches.len() < window && start < end {
                    let range = SegmentRange::new(start, end.min(start + chunk_segments));
                    fetches.push_back(self.fetch_range(root, range));
                    start = range.end;
                }
                let Some(mut fetched) = fetches.try_next().await? else { return Ok(None) };
                let state = if fetched.hole_end > start {
                    // The hole contains all ranges in flight, and another hole may follow it.
                    (FuturesOrdered::new(), fetched.hole_end, 1)
                } else {
                    fetched.hole_end = fetched.range.end;
                    (fetches, start, FETCH_WINDOW.min(2 * window))
                };
                Ok(Some((fetched, state)))
            };
        stream::try_unfold((FuturesOrdered::new(), 0, 1), fetch_next).boxed()
    }

    /// Asks the holders nearest to the version of `root` first, until each segment has k records.
    async fn fetch_range(&self, root: &Root, range: SegmentRange) -> Result<FetchedRange> {
        let is_in_range =
            |holder: &&Holder| holder.share_index.as_usize() < root.encoding.total_shares();
        let mut unasked: Vec<_> = self.holders.iter().filter(is_in_range).collect();
        unasked.sort_by_cached_key(|holder| {
            let distance = holder.applied_version.0.abs_diff(root.version.0);
            (holder.is_unresponsive.load(Ordering::Relaxed), distance)
        });
        let mut collector = RangeCollector::new(root.encoding, range, root.tree_root);
        let (mut failures, mut hole_end) = (Vec::new(), None);
        let byte_count = range.count_segments() * root.encoding.segment_bytes() as u64;
        let permit = self.pool.acquire_permit(Direction::Download, byte_count).await;
        // A wave has at most k requests, which may all be needed to show that the link is slow.
        let encoding = root.encoding;
        let transfer = Transfer::new(encoding.tolerated_liars().min(encoding.needed_shares() - 1));
        while !unasked.is_empty() {
            let wave: Vec<_> =
                unasked.drain(..collector.count_missing_shares().min(unasked.len())).collect();
            let answers = join_all(
                wave.iter().map(|holder| self.read_holder(holder, root, range, &transfer)),
            )
            .await;
            for (holder, answer) in wave.into_iter().zip(answers) {
                hole_end = hole_end
                    .or_else(|| find_hole_end(answer.as_ref().ok()?, range, &root.tree_root));
                let failure =
                    answer.map(|data| collector.add_answer(holder.share_index, data)).err();
                if !collector.get_complete_shares().contains(holder.share_index) {
                    failures.push((holder.server, failure.unwrap_or(Failure::InvalidReply)));
                }
            }
            if let Some((runs, hole_end)) = collector.build_result().zip(hole_end) {
                permit.record_completion();
                return Ok(FetchedRange { range, runs, hole_end });
            }
        }
        let usable_count = collector.get_complete_shares().count_shares();
        Err(self.build_error(
            "salvaging a version",
            root.encoding.needed_shares(),
            usable_count,
            failures,
        ))
    }

    /// Returns `range` of the version of `root`, or else of the holder's own version, which supplies
    /// the segments that the two have in common.
    async fn read_holder(
        &self,
        holder: &Holder,
        root: &Root,
        range: SegmentRange,
        transfer: &Transfer,
    ) -> Result<RangeData, Failure> {
        let accepted_digest = holder
            .accepted
            .as_ref()
            .map(|proposal| proposal.body.compute_digest())
            .filter(|digest| *digest == root.proposal_digest);
        let mut views = vec![View::Version(root.version)];
        let is_retained = holder.retained_versions.contains(&root.version);
        views.extend(is_retained.then_some(View::Retained(root.version)));
        views.extend(accepted_digest.map(View::Accepted));
        views.push(View::Version(holder.applied_version));
        views.dedup();
        let mut result = Err(Failure::Silent);
        for view in views {
            let request =
                FileRequest::ReadRange { view, root: None, range, omissions: Default::default() };
            result = match self.call_in_transfer(holder.server, request, transfer).await {
                Ok(Reply::Range(data)) => return Ok(data),
                Ok(_) => Err(Failure::InvalidReply),
                Err(failure @ Failure::Refused(Refusal::Forbidden)) => return Err(failure),
                Err(failure @ Failure::Refused(_)) => Err(failure),
                Err(failure) => {
                    holder.is_unresponsive.store(true, Ordering::Relaxed);
                    return Err(failure);
                }
            };
        }
        result
    }
}
