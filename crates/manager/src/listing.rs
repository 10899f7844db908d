//! Gives an administrator's tools the files that a scan finds.

use std::sync::Arc;

use truckee_format::Version;
use truckee_protocol::{ShareSet, SignedPlacement};

use crate::file::{FileKind, FileState, ShareCondition};
use crate::{GridStatus, Manager};

/// A file that has a version and is not deleted.
#[derive(Clone, Debug)]
pub struct ListedFile {
    /// The highest valid placement.
    pub placement: Arc<SignedPlacement>,
    /// The highest version that more members claim than the file tolerates liars.
    pub version: Version,
    /// The disk space of one share.
    pub stored_bytes: u64,
    /// The members that answered and vote.
    pub voting_shares: ShareSet,
    /// The members that still need the state of the previous placement's members.
    pub joining_shares: ShareSet,
}

impl Manager {
    /// Like [`Manager::survey_grid`], and also passes each file to `visit_file`.
    pub async fn visit_files(&self, mut visit_file: impl FnMut(ListedFile)) -> GridStatus {
        self.probe_grid(false).await;
        let visit_state = |file: FileState| {
            // An unconfirmed file may be real, with all but two of its shares destroyed.
            if matches!(file.kind, FileKind::Live | FileKind::Unconfirmed) {
                visit_file(ListedFile {
                    voting_shares: file.select_voters(),
                    joining_shares: file.select_shares(&[ShareCondition::Joining]),
                    version: file.version,
                    stored_bytes: file.stored_bytes,
                    placement: file.placement,
                });
            }
        };
        self.scan_grid(visit_state).await;
        self.get_status()
    }
}
