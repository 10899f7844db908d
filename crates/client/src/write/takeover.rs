//! Fetches what other writers have left: the records of an unfinished proposal, and past roots.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use truckee_format::{DELETED_HISTORY_LENGTH, HISTORY_LENGTH, ProposalBody, SignedRoot, Version};
use truckee_protocol::ShareSet;
use truckee_quorum::{FetchError, Rebuilt, RemoteFile, TreeSource, TreeWalk, Unavailable};

use super::host::WriteContext;
use super::stager::StagingQuorum;
use super::upload::{Records, Upload};
use crate::Error;

/// Why a job of the writer machine failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum JobError {
    /// The machine may try again.
    #[error(transparent)]
    Fetch(#[from] FetchError),
    /// The operation ends for lack of a quorum.
    #[error(transparent)]
    Unavailable(Unavailable),
    /// The operation ends with this error.
    #[error(transparent)]
    Fatal(#[from] Error),
}

/// Returns the root of a version that is decided.
pub(crate) async fn find_root(
    remote: &RemoteFile,
    version: Version,
    timeout: Duration,
) -> Result<Arc<SignedRoot>, FetchError> {
    match remote.get_highest_root().filter(|root| root.version == version) {
        Some(root) => Ok(root),
        None => Ok(remote.fetch_roots(version, 1, timeout).await?.swap_remove(0)),
    }
}

/// Returns whether the highest signed root shows that servers no longer keep the root of `version`.
pub(crate) fn has_left_history(remote: &RemoteFile, version: Version) -> bool {
    remote.get_highest_root().is_some_and(|root| {
        let history_length = if root.deleted { DELETED_HISTORY_LENGTH } else { HISTORY_LENGTH };
        root.version.0.saturating_sub(version.0) >= history_length
    })
}

/// Rebuilds all shares' records of `body`, which follows `parent`, from those of `holders`.
pub(super) async fn fetch_records(
    context: &WriteContext,
    parent: &TreeSource,
    body: &ProposalBody,
    holders: ShareSet,
) -> Result<Records, JobError> {
    let remote = &context.remote;
    let source = remote.build_accepted_source(parent, body, holders).await?;
    let mut walk = TreeWalk::new(remote, &source, body.changes.clone());
    let mut upload = Upload::new(remote, &context.key, context.timeout, None)
        .with_quorum(StagingQuorum::IncludingFullDisks);
    loop {
        let batch = walk.fetch_next_batch(|_| {}).await?;
        if batch.is_empty() {
            return Ok(upload.finish().await?);
        }
        let mut pieces = remote.rebuild_batch(&source, &batch);
        while let Some(piece) = pieces.try_next().await? {
            if let Rebuilt::Segments { first_segment, encoded } = piece {
                upload.add_segments(first_segment, encoded).await?;
            }
        }
    }
}
