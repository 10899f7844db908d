//! Verifies each holder's blocks of a proposal that is neither excluded nor recovered.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout_at};
use truckee_format::{ProposalBody, ShareIndex, SignedProposal, SignedRoot};
use truckee_protocol::{Epoch, FileRequest, Reply, ShareSet, get_max_range_segments};
use truckee_transport::Lane;

use crate::{FetchError, RemoteFile, TreeSource, TreeWalk, group_leaves};

/// The timeout of each request of an audit.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The audits of the last proposal for which a handle's reads have waited.
pub(crate) struct HolderAudits {
    epoch: Epoch,
    proposal: Arc<SignedProposal>,
    /// The holders whose audit is running or has reached a verdict.
    audited_shares: ShareSet,
    false_holders: ShareSet,
}

impl HolderAudits {
    fn is_for(&self, epoch: Epoch, body: &ProposalBody) -> bool {
        self.epoch == epoch && self.proposal.body == *body
    }
}

#[derive(PartialEq)]
enum Verdict {
    Valid,
    Invalid,
    /// A refusal or a timeout proves nothing.
    Unknown,
}

impl RemoteFile {
    /// Fetches all blocks of `body` from the share `index` alone, and stops at the first failure.
    async fn verify_held_blocks(
        &self,
        parent: Option<&Arc<SignedRoot>>,
        body: &ProposalBody,
        index: ShareIndex,
    ) -> Result<(), FetchError> {
        let (encoding, holders) = (self.get_encoding(), ShareSet::from_iter([index]));
        let parent = TreeSource::from_root(parent, Lane::Bulk, REQUEST_TIMEOUT);
        let source = self.build_accepted_source(&parent, body, holders).await?;
        let mut walk = TreeWalk::new(self, &source, body.changes.clone());
        loop {
            let batch = walk.fetch_next_batch(|_| {}).await?;
            if batch.is_empty() {
                return Ok(());
            }
            let groups = group_leaves(&batch, get_max_range_segments(&encoding));
            for (range, _) in groups.into_iter().filter(|(_, hole)| hole.is_none()) {
                let validate = |reply| {
                    let Reply::Range(data) = reply else { return None };
                    let is_valid = data.proves_leaves(range, &source.tree_root)
                        && data.compute_leaves(&encoding, index, range)? == data.leaves;
                    is_valid.then_some(())
                };
                let request = FileRequest::ReadRange {
                    view: source.view,
                    root: None,
                    range,
                    omissions: Default::default(),
                };
                self.fetch_from_any(&source, &request, validate).await?;
            }
        }
    }

    async fn audit_holder(
        &self,
        epoch: Epoch,
        parent: Option<&Arc<SignedRoot>>,
        body: &ProposalBody,
        index: ShareIndex,
    ) -> Verdict {
        match self.verify_held_blocks(parent, body, index).await {
            // In another epoch the same index names another server.
            _ if self.get_placement().epoch != epoch => Verdict::Unknown,
            Ok(()) => Verdict::Valid,
            Err(error) if error.invalid_shares.contains(index) => Verdict::Invalid,
            Err(_) => Verdict::Unknown,
        }
    }

    /// Returns those of the `holders` in `epoch` that serve invalid blocks for `body`, which follows
    /// `parent`, before `deadline`.
    pub async fn find_false_holders(
        &self,
        epoch: Epoch,
        parent: Option<&Arc<SignedRoot>>,
        body: &ProposalBody,
        holders: ShareSet,
        deadline: Instant,
    ) -> ShareSet {
        let audits = holders
            .iter()
            .map(|index| timeout_at(deadline, self.audit_holder(epoch, parent, body, index)));
        let verdicts = holders.iter().zip(join_all(audits).await);
        verdicts
            .filter(|(_, verdict)| *verdict == Ok(Verdict::Invalid))
            .map(|(index, _)| index)
            .collect()
    }

    /// Audits those of `holders` that this handle has not audited, for [`Self::get_false_holders`].
    ///
    /// Concurrent reads share the audits, and that of a large proposal may outlast several reads.
    pub(crate) fn start_holder_audits(
        &self,
        epoch: Epoch,
        parent: Option<&Arc<SignedRoot>>,
        proposal: &Arc<SignedProposal>,
        holders: ShareSet,
    ) {
        let new_holders = {
            let audits = &mut self.0.state.lock().holder_audits;
            audits.take_if(|audits| !audits.is_for(epoch, &proposal.body));
            let audits = audits.get_or_insert_with(|| {
                let (audited_shares, false_holders) = Default::default();
                HolderAudits { epoch, proposal: proposal.clone(), audited_shares, false_holders }
            });
            let new_holders = holders.difference(audits.audited_shares);
            audits.audited_shares = audits.audited_shares.union(holders);
            new_holders
        };
        for index in new_holders.iter() {
            let (file, parent, proposal) = (self.clone(), parent.cloned(), proposal.clone());
            tokio::spawn(async move {
                let body = &proposal.body;
                let verdict = file.audit_holder(epoch, parent.as_ref(), body, index).await;
                let audits = &mut file.0.state.lock().holder_audits;
                match (audits.as_mut().filter(|audits| audits.is_for(epoch, body)), verdict) {
                    (Some(audits), Verdict::Invalid) => audits.false_holders.insert(index),
                    (Some(audits), Verdict::Unknown) => audits.audited_shares.remove(index),
                    (None, _) | (_, Verdict::Valid) => {}
                }
            });
        }
    }

    /// Returns the last audited proposal and its false holders in `epoch`, if it has any.
    pub(crate) fn get_false_holders(
        &self,
        epoch: Epoch,
    ) -> Option<(Arc<SignedProposal>, ShareSet)> {
        let state = self.0.state.lock();
        let audits = state.holder_audits.as_ref().filter(|audits| audits.epoch == epoch)?;
        (!audits.false_holders.is_empty()).then(|| (audits.proposal.clone(), audits.false_holders))
    }
}
