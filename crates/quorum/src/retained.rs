//! Fetches a root's retained list and the roots that it lists. Digests verify both.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{RetainedEntry, RetainedList, SignedRoot, View};
use truckee_protocol::{FileRequest, Reply};
use truckee_transport::Lane;

use crate::{FetchError, RemoteFile, TreeSource};

impl TreeSource {
    /// Describes the retained version with `root`, which the list of `latest_root` names.
    pub fn from_retained(
        root: &Arc<SignedRoot>,
        latest_root: &Arc<SignedRoot>,
        lane: Lane,
        timeout: Duration,
    ) -> Self {
        Self {
            view: View::Retained(root.version),
            root: Some(latest_root.clone()),
            ..Self::from_root(Some(root), lane, timeout)
        }
    }
}

impl RemoteFile {
    /// Returns the retained list of `root`. Servers keep a replaced list only
    /// briefly, so after a failure [`Self::get_highest_root`] may have a later one.
    pub async fn fetch_retained_list(
        &self,
        root: &Arc<SignedRoot>,
        timeout: Duration,
    ) -> Result<Arc<RetainedList>, FetchError> {
        let digest = root.retained_digest;
        if digest.is_hole() {
            return Ok(Arc::default());
        }
        let validate = |reply| match reply {
            Reply::RetainedList(list) if list.compute_digest() == digest => Some(list),
            _ => None,
        };
        let source = TreeSource::from_root(Some(root), Lane::Interactive, timeout);
        self.fetch_from_any(&source, &FileRequest::GetRetainedList(root.clone()), validate).await
    }

    /// Returns the root of the version that the authenticated `entry` retains.
    pub async fn fetch_retained_root(
        &self,
        entry: &RetainedEntry,
        timeout: Duration,
    ) -> Result<Arc<SignedRoot>, FetchError> {
        let validate = |reply| {
            let Reply::Roots(mut roots) = reply else { return None };
            roots.pop().filter(|root| root.compute_digest() == entry.root_digest)
        };
        let source = TreeSource::from_root(None, Lane::Interactive, timeout);
        let source = TreeSource { view: View::Retained(entry.version), ..source };
        self.fetch_from_any(&source, &FileRequest::GetRetainedRoot(entry.version), validate).await
    }
}
