//! A staging on a file's servers, and the refill of a share that has missed part of it.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, timeout_at};
use truckee_format::{
    Hash, NodeId, RecordRun, ShareIndex, SigningKey, StagingId, Version, View, WriteKey,
};
use truckee_protocol::{
    FileRequest, Refusal, Reply, Request, ShareSet, SignedPlacement, StagingStep,
    get_max_range_segments,
};
use truckee_quorum::{Event, Failure, RemoteFile, Round, TreeSource, TreeWalk, group_leaves};
use truckee_transport::{Lane, PendingResponse};

/// The ranges of up to 1 MiB that a refill fetches and sends at once.
const REFILL_WINDOW: usize = 8;
/// How long the sources may take to supply one range.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const RETAINED_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Dropping it frees whatever no proposal uses.
pub(crate) struct StagedBlocks {
    pub(super) remote: RemoteFile,
    pub(super) placement: Arc<SignedPlacement>,
    pub(super) key: Arc<SigningKey>,
    pub(super) staging_id: StagingId,
    /// The shares that have answered every step, the seal included.
    pub(super) sealed_shares: ShareSet,
}

impl fmt::Debug for StagedBlocks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.staging_id.fmt(formatter)
    }
}

impl Drop for StagedBlocks {
    fn drop(&mut self) {
        for index in self.placement.get_all_shares().iter() {
            let send_discard = |lane| {
                drop(self.send_request(index, lane, self.build_request(StagingStep::Discard)))
            };
            // The lane of proposals, so that a slow share sees the proposal first.
            send_discard(Lane::Interactive);
            // That may overtake a `Begin`, which would then leave a staging behind.
            if !self.sealed_shares.contains(index) {
                send_discard(Lane::Bulk);
            }
        }
    }
}

/// One attempt to make a share's staging equal to those of others.
pub(super) struct Refill {
    pub(super) index: ShareIndex,
    pub(super) sources: ShareSet,
    pub(super) tree_root: Hash,
    /// The time that it may take besides that for its bytes.
    pub(super) base_timeout: Duration,
    /// The attempt fails once it falls behind this rate.
    pub(super) min_bytes_per_second: f64,
    /// Whether a server without the share is asked to create it.
    pub(super) may_create_share: bool,
    /// The record bytes that the share has taken.
    pub(super) sent_bytes: u64,
}

impl StagedBlocks {
    /// Names a new staging on the present members.
    pub(super) fn new(remote: &RemoteFile, key: &WriteKey) -> Self {
        Self {
            remote: remote.clone(),
            placement: remote.get_placement(),
            key: key.get_signing_key().clone(),
            staging_id: StagingId(remote.get_entropy().generate_u128()),
            sealed_shares: ShareSet::default(),
        }
    }

    /// Has a write quorum stage the tree of the retained `version`.
    pub(crate) async fn from_retained(
        remote: &RemoteFile,
        key: &WriteKey,
        version: Version,
        deadline: Instant,
    ) -> crate::Result<Self> {
        'placement: loop {
            let mut staged = Self::new(remote, key);
            let placement = staged.placement.clone();
            let request = staged.build_request(StagingStep::BeginFromRetained(version));
            // The lane of proposals, so that a slow share has the staging before the proposal.
            let round = Round::new(remote, Lane::Interactive, deadline);
            let mut round = round.with_writer_key(&staged.key).with_placement(placement.clone());
            round.send_to_shares(placement.get_all_shares(), &request);
            while !placement.quorums.is_write_quorum(staged.sealed_shares) {
                match round.receive_event(None).await {
                    Event::Reply(index, Reply::Done) => staged.sealed_shares.insert(index),
                    Event::Reply(index, _) => round.record_failure(index, Failure::InvalidReply),
                    // The share is still fetching the version.
                    Event::Failed(index, Failure::Refused(Refusal::ViewUnavailable(_))) => {
                        round.schedule_request(index, request.clone(), RETAINED_RETRY_DELAY)
                    }
                    Event::Failed(..) => {}
                    Event::Moved => continue 'placement,
                    Event::Timer | Event::Ended => {
                        let (step, needed_count) =
                            ("staging the retained version", placement.quorums.write.into());
                        return Err(round
                            .build_error(step, needed_count, staged.sealed_shares)
                            .into());
                    }
                }
            }
            return Ok(staged);
        }
    }

    pub(super) fn build_request(&self, step: StagingStep) -> FileRequest {
        FileRequest::Stage { staging_id: self.staging_id, step }
    }

    pub(super) fn build_nodes_request(&self, nodes: Vec<NodeId>) -> FileRequest {
        FileRequest::GetNodes { view: View::Staged(self.staging_id), root: None, nodes }
    }

    fn send_request(&self, index: ShareIndex, lane: Lane, request: FileRequest) -> PendingResponse {
        let server = self.placement.get_member(index).server;
        let request = Request::File(self.placement.file_id, request);
        self.remote.get_pool().send(server, lane, request, Some(&self.key))
    }

    async fn call_share(&self, index: ShareIndex, request: FileRequest) -> Result<Reply, Failure> {
        let response =
            self.send_request(index, Lane::Bulk, request).await.map_err(Failure::Call)?;
        let roster = self.remote.get_pool().get_roster();
        response.map_err(|refusal| Failure::from_refusal(refusal, &roster, &self.placement.file_id))
    }

    async fn fetch_hashes(
        &self,
        index: ShareIndex,
        nodes: Vec<NodeId>,
    ) -> Result<Vec<Hash>, Failure> {
        match self.call_share(index, self.build_nodes_request(nodes)).await? {
            Reply::Nodes(hashes) => Ok(hashes),
            _ => Err(Failure::InvalidReply),
        }
    }

    /// Sends a share the records in which its staging differs, rebuilt from k verified sources. A
    /// comparison of trees is needed because a restart can lose appends that the share has answered.
    pub(super) async fn refill_share(&self, refill: &mut Refill) -> Result<(), Failure> {
        let (index, mut deadline) = (refill.index, Instant::now() + refill.base_timeout);
        let fetch_root = || self.fetch_hashes(index, vec![NodeId::ROOT]);
        let result = match wait_until(deadline, fetch_root()).await {
            Err(Failure::Refused(Refusal::NoSuchShare)) if refill.may_create_share => {
                // The server may have lost an earlier share with its votes.
                let placement = self.placement.clone();
                let request =
                    FileRequest::Create { placement, uses_reserve: false, needs_sync: true };
                wait_until(deadline, self.call_share(index, request)).await?;
                Err(INCOMPLETE_STAGING)
            }
            result => result,
        };
        match result {
            Ok(hashes) if hashes == [refill.tree_root] => return Ok(()),
            Ok(_) => {}
            Err(Failure::Refused(Refusal::StagingUnavailable)) => {
                let request = self.build_request(StagingStep::Begin);
                wait_until(deadline, self.call_share(index, request)).await?;
            }
            Err(failure) => return Err(failure),
        }
        let source = &TreeSource {
            view: View::Staged(self.staging_id),
            tree_root: refill.tree_root,
            excluded: self.placement.get_all_shares().difference(refill.sources),
            ..TreeSource::from_root(None, Lane::Bulk, FETCH_TIMEOUT)
        };
        let max_segments = get_max_range_segments(&self.placement.encoding);
        let mut walk = TreeWalk::from_root(&self.remote, source);
        loop {
            let Some(batch) = walk.take_batch() else {
                let mut subtrees = walk.fetch_subtrees().await.map_err(|_| INCOMPLETE_STAGING)?;
                let nodes = subtrees.iter().map(|subtree| subtree.node).collect();
                let mut hashes =
                    wait_until(deadline, self.fetch_hashes(index, nodes)).await?.into_iter();
                subtrees.retain(|subtree| hashes.next() != Some(subtree.hash));
                walk.resume_with(subtrees);
                continue;
            };
            if batch.is_empty() {
                break;
            }
            let copy_group = |(segments, _)| async move {
                let rebuilt = self.remote.rebuild_records(source, segments, index).await;
                self.append_runs(index, rebuilt.map_err(|_| INCOMPLETE_STAGING)?.runs).await
            };
            let mut groups = group_leaves(&batch, max_segments);
            groups.retain(|(_, hole)| hole.is_none());
            let groups = futures::stream::iter(groups);
            let mut copies = groups.map(copy_group).buffered(REFILL_WINDOW);
            while let Some(byte_count) = wait_until(deadline, copies.try_next()).await? {
                refill.sent_bytes += byte_count;
                deadline +=
                    Duration::from_secs_f64(byte_count as f64 / refill.min_bytes_per_second);
            }
        }
        let is_complete = wait_until(deadline, fetch_root()).await? == [refill.tree_root];
        if is_complete { Ok(()) } else { Err(INCOMPLETE_STAGING) }
    }

    /// Returns the number of record bytes.
    async fn append_runs(&self, index: ShareIndex, runs: Vec<RecordRun>) -> Result<u64, Failure> {
        let byte_count = runs.iter().map(|run| run.records.len() as u64).sum();
        for run in runs {
            self.call_share(index, self.build_request(StagingStep::Append(run))).await?;
        }
        Ok(byte_count)
    }
}

/// The failure of a share whose staging lacks records.
pub(super) const INCOMPLETE_STAGING: Failure = Failure::Refused(Refusal::StagingUnavailable);

async fn wait_until<T>(
    deadline: Instant,
    future: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    timeout_at(deadline, future).await.unwrap_or(Err(Failure::Silent))
}
