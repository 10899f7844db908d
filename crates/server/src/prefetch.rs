//! Loads what an operation will read under a share's lock, so that it does not block the event loop.
//!
//! A prefetch only fills caches. An operation that misses them anyway is slow, and still correct.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::OptionFuture;
use truckee_format::{Hash, RecordRun, SignedProposal, SignedRoot, StagingId, Version, View};
use truckee_protocol::{
    FileRequest, HeadRequest, MAX_NODE_COUNT, MAX_ROOT_COUNT, StagingStep, get_root_version,
};

use crate::hosted_share::HostedShare;

/// The parts of a request that decide what it reads.
#[derive(Default)]
pub(crate) struct Prefetch {
    /// A root that will be recorded.
    root: Option<Arc<SignedRoot>>,
    /// Hashes that spare the reads of records when the root is applied.
    siblings: Option<Arc<[Hash]>>,
    detail: Option<Detail>,
}

enum Detail {
    AcceptedView,
    Proposal(Arc<SignedProposal>, Option<StagingId>),
    StagedRun(StagingId, RecordRun),
    History(RangeInclusive<Version>),
}

impl Prefetch {
    /// Prepares for comparing `root` with the history, and for recording it.
    pub(crate) fn from_root(root: &Arc<SignedRoot>) -> Self {
        Self {
            root: Some(root.clone()),
            siblings: None,
            detail: Some(Detail::History(root.version..=root.version)),
        }
    }

    pub(crate) fn from_request(request: &FileRequest) -> Self {
        let (root, detail) = match request {
            FileRequest::Commit { root, .. } => return Self::from_root(root),
            FileRequest::Propose { parent, proposal, payload, .. } => {
                (parent.as_ref(), Some(Detail::Proposal(proposal.clone(), payload.staging)))
            }
            FileRequest::PublishRoot { root, .. }
            | FileRequest::ReadHead(HeadRequest { carried_root: Some((root, _)), .. }) => {
                (Some(root), None)
            }
            FileRequest::ReadRange { view, root, .. }
            | FileRequest::GetNodes { view, root, .. } => {
                (root.as_ref(), matches!(view, View::Accepted(_)).then_some(Detail::AcceptedView))
            }
            FileRequest::Recover(request) => (request.parent.as_ref(), None),
            FileRequest::Pin { root, .. } | FileRequest::GetRetainedList(root) => {
                (Some(root), None)
            }
            FileRequest::GetRoots { newest, count } => {
                let oldest = newest.0.saturating_sub(u64::from(MAX_ROOT_COUNT.min(*count)));
                (None, Some(Detail::History(Version(oldest)..=*newest)))
            }
            FileRequest::GetVotes(version) | FileRequest::GetRetainedRoot(version) => {
                (None, Some(Detail::History(*version..=*version)))
            }
            FileRequest::Stage { staging_id, step: StagingStep::Append(run) } => {
                (None, Some(Detail::StagedRun(*staging_id, run.clone())))
            }
            _ => (None, None),
        };
        let siblings = match request {
            FileRequest::Propose { parent_siblings: siblings, .. }
            | FileRequest::PublishRoot { siblings, .. }
            | FileRequest::ReadHead(HeadRequest { carried_root: Some((_, siblings)), .. }) => {
                (1..=MAX_NODE_COUNT).contains(&siblings.len()).then(|| siblings.clone())
            }
            _ => None,
        };
        Self { root: root.cloned(), siblings, detail }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.root.is_none() && self.detail.is_none()
    }

    /// It is ready at its first poll if everything is cached.
    pub(crate) async fn fill_caches(self, hosted: &HostedShare) {
        let share = &hosted.store_share;
        // The root will apply this proposal, which the share was not allowed to accept.
        if let Some(deferred) =
            self.root.as_ref().and_then(|it| hosted.find_deferred_proposal(it.version))
        {
            let nodes = deferred.body.changes.iter().take(MAX_NODE_COUNT).map(|change| change.node);
            let prefetch = Box::pin(share.lock().prefetch_nodes(None, nodes.collect()));
            prefetch.await;
        }
        let (mut accepted, mut history, mut applied, mut staged) = (None, None, None, None);
        {
            let mut guard = share.lock();
            let digest = self.root.as_ref().map(|root| root.proposal_digest);
            let digest = digest.filter(|digest| guard.get_accepted_digest() == Some(*digest));
            let reads_accepted =
                digest.is_some() || matches!(self.detail, Some(Detail::AcceptedView));
            let applied_version = guard.get_applied_version();
            if let Some((digest, siblings)) = digest.zip(self.siblings) {
                guard.offer_siblings(digest, &siblings);
            }
            match self.detail {
                Some(Detail::History(versions)) if *versions.start() < applied_version => {
                    history = Some(Box::pin(guard.prefetch_history(versions)));
                }
                Some(Detail::Proposal(proposal, staging_id)) => {
                    let (body, latest) =
                        (&proposal.body, get_root_version(guard.get_latest_root()));
                    let changes = body.changes.iter().take(MAX_NODE_COUNT);
                    let list_nodes = || changes.clone().map(|change| change.node).collect();
                    // A late proposal is applied at once, and an early one from the backlog.
                    let next_version = applied_version.0 + 1 + u64::from(digest.is_some());
                    if body.version.0 > next_version
                        || (next_version..=latest.0).contains(&body.version.0)
                    {
                        applied = Some(Box::pin(guard.prefetch_nodes(None, list_nodes())));
                    }
                    staged = staging_id
                        .map(|_| Box::pin(guard.prefetch_nodes(staging_id, list_nodes())));
                }
                Some(Detail::StagedRun(staging_id, run)) => {
                    staged = run.get_segments(&share.get_encoding()).map(|segments| {
                        Box::pin(
                            guard.prefetch_nodes(Some(staging_id), segments.list_covering_nodes()),
                        )
                    });
                }
                _ => {}
            }
            if reads_accepted && guard.needs_accepted_prefetch() {
                accepted = Some(Box::pin(guard.prefetch_accepted()));
            }
        }
        OptionFuture::from(history).await;
        OptionFuture::from(applied).await;
        OptionFuture::from(staged).await;
        OptionFuture::from(accepted).await;
    }
}
