//! The mutations that the log records.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{
    Blob, Change, Encoding, Hash, NodeId, RetainedList, ShareIndex, SignedProposal, SignedRoot,
    StagingId, Version,
};

use super::retained_space::RetainedSpace;
use super::runs::LoggedRun;
use super::subtree_sharing::SharingTarget;
use super::{DirectWrite, StagingBase};
use crate::space::Extent;
use crate::tree::Geometry;

/// One mutation. The order of the variants is part of the stored format.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Entry {
    Create {
        encoding: Encoding,
        share_index: ShareIndex,
        control: Blob,
    },
    Remove,
    MarkLost,
    SetControl(Blob),
    Accept {
        proposal: Arc<SignedProposal>,
        runs: Vec<LoggedRun>,
        staging_id: Option<StagingId>,
    },
    /// Replaces the accepted proposal with one that has the same body.
    Reaccept(Arc<SignedProposal>),
    RecordRoot(Arc<SignedRoot>),
    /// Records a root without applying it.
    RaiseRoot(Arc<SignedRoot>),
    Install {
        root: Arc<SignedRoot>,
        changes: Vec<Change>,
        runs: Vec<LoggedRun>,
    },
    AddHistory(Vec<Arc<SignedRoot>>),
    /// Keeps only the hashes of these subtrees of the applied tree.
    Release(Vec<Change>),
    CreateStaging(StagingId, StagingBase),
    StageRecords(StagingId, Vec<LoggedRun>),
    /// Stages a hole, or a subtree of which only the hash is known.
    StageHash(StagingId, Change),
    SealStaging(StagingId),
    InstallStaging(StagingId, Arc<SignedRoot>),
    DiscardStaging(StagingId),
    Pin {
        pin_id: u128,
        version: Version,
        ttl_ms: u32,
    },
    Unpin(u128),
    OfferRetainedList(Arc<RetainedList>),
    InstallRetained(StagingId, Arc<SignedRoot>),
    ExpireRetained(Version),
    ShareSubtrees {
        source: Version,
        target: SharingTarget,
        nodes: Vec<NodeId>,
    },
    SetRetainedSpace(RetainedSpace),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct LoggedEntry {
    pub entry: Entry,
    /// See `GroupHashes`.
    pub group_hashes: Vec<Hash>,
}

impl Entry {
    /// Returns false if the entry can wait for the next sync, unless a caller waits for it.
    pub fn starts_commit(&self) -> bool {
        !matches!(
            self,
            Self::RecordRoot(_)
                | Self::RaiseRoot(_)
                | Self::CreateStaging(..)
                | Self::StageHash(..)
                | Self::DiscardStaging(_)
                | Self::Pin { .. }
                | Self::Unpin(_)
                | Self::OfferRetainedList(_)
                | Self::SetRetainedSpace(_)
        )
    }

    pub(super) fn get_runs(&self) -> &[LoggedRun] {
        match self {
            Self::Accept { runs, .. }
            | Self::Install { runs, .. }
            | Self::StageRecords(_, runs) => runs,
            _ => &[],
        }
    }

    /// Iterates over the extents of the direct writes in a replayed entry.
    pub fn list_stored_extents(&self, geometry: Geometry) -> impl Iterator<Item = Extent> {
        self.get_runs().iter().filter_map(move |run| match run {
            LoggedRun::Stored(run) => Some(run.get_extent(geometry)),
            LoggedRun::Inline(_) | LoggedRun::Direct(_) => None,
        })
    }

    pub fn list_direct_writes(&self) -> impl Iterator<Item = &Arc<DirectWrite>> {
        self.get_runs().iter().filter_map(|run| match run {
            LoggedRun::Direct(write) => Some(write),
            LoggedRun::Inline(_) | LoggedRun::Stored(_) => None,
        })
    }
}
