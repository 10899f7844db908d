//! Gives an administrator's tools the files that a scan finds.

use std::sync::Arc;

use truckee_format::Version;
use truckee_protocol::{ShareSet, SignedPlacement};

use crate::file::{FileKind, FileState, ShareCondition};
use crate::{GridStatus, Manager};

/// Why a client may need a [`ListedFile`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListedKind {
    /// It has a version and is not deleted.
    Live,
    /// Its writer has deleted it. Its last version may be the decision of a rename.
    Deleted,
    /// Like `Deleted`, with too few shares for any move or recovery.
    UnrepairableDeleted,
}

/// A file that a client may need.
#[derive(Clone, Debug)]
pub struct ListedFile {
    /// Its state.
    pub kind: ListedKind,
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
    /// Whether its latest root may be certified, which one share cannot prove.
    pub needs_write_back: bool,
}

impl Manager {
    /// Like [`Manager::survey_grid`], and also passes each file to `visit_file`.
    pub async fn visit_files(&self, mut visit_file: impl FnMut(ListedFile)) -> GridStatus {
        self.probe_grid(false).await;
        let visit_state = |file: FileState| {
            let kind = match file.kind {
                // An unconfirmed file may be real, with all but two of its shares destroyed.
                FileKind::Live | FileKind::Unconfirmed => ListedKind::Live,
                _ if file.is_repairable_deletion(&self.pool.get_roster()) => ListedKind::Deleted,
                _ if file.has_final_root() => ListedKind::UnrepairableDeleted,
                FileKind::Deleted | FileKind::Unfinished => return,
            };
            visit_file(ListedFile {
                kind,
                voting_shares: file.select_voters(),
                joining_shares: file.select_shares(&[ShareCondition::Joining]),
                needs_write_back: file.needs_write_back,
                version: file.version,
                stored_bytes: file.stored_bytes,
                placement: file.placement,
            });
        };
        self.scan_grid(visit_state).await;
        self.get_status()
    }
}
