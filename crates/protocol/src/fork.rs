//! The evidence that a file has two histories, which only faults beyond the tolerated ones can cause.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, SignedRoot, Version};

use crate::{RootCertificate, VerifiedRoster};

/// Two roots that cannot both be in one file's history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fork {
    /// Two roots of one version, or a root and a successor that names another parent.
    pub roots: [Arc<SignedRoot>; 2],
}

fn are_contradictory(older: &SignedRoot, newer: &SignedRoot) -> bool {
    if older.version == newer.version {
        return older.content != newer.content;
    }
    // The parent digest covers the writer's signature, which a certified root lacks.
    older.version.get_next() == newer.version
        && !older.is_certified()
        && newer.parent != older.compute_digest()
}

impl Fork {
    /// Returns the fork that `first` and `second` prove, if any.
    pub fn from_roots(
        roster: &VerifiedRoster,
        first: &Arc<SignedRoot>,
        second: &Arc<SignedRoot>,
    ) -> Option<Self> {
        Self::find_contradiction(roster, first, second).filter(Self::is_proven)
    }

    /// Like [`Self::from_roots`], and also returns a fork that is not proven. It checks signatures only
    /// if the roots contradict each other.
    pub fn find_contradiction(
        roster: &VerifiedRoster,
        first: &Arc<SignedRoot>,
        second: &Arc<SignedRoot>,
    ) -> Option<Self> {
        let [older, newer] =
            if first.version <= second.version { [first, second] } else { [second, first] };
        if !are_contradictory(older, newer) {
            return None;
        }
        // The certificate of a successor contains its writer-signed parent.
        let signed_parent =
            RootCertificate::from_root(newer).and_then(|certificate| certificate.parent);
        let rival = signed_parent.filter(|parent| parent.version == older.version);
        let fork = Self { roots: [older.clone(), rival.unwrap_or_else(|| newer.clone())] };
        fork.is_valid_for(roster, &first.file_id).then_some(fork)
    }

    /// Returns whether both roots are authentic roots of `file_id`, and contradict each other.
    pub fn is_valid_for(&self, roster: &VerifiedRoster, file_id: &FileId) -> bool {
        let [older, newer] = &self.roots;
        are_contradictory(older, newer)
            && self.roots.iter().all(|root| roster.is_valid_root(file_id, root))
    }

    /// Returns whether the writer signed both roots. The keys of former members can certify a losing
    /// proposal, so any other fork counts only while over f members report each certified root.
    pub fn is_proven(&self) -> bool {
        !self.roots.iter().any(|root| root.is_certified())
    }

    /// Returns the version that has two roots.
    pub fn get_version(&self) -> Version {
        self.roots[0].version
    }
}
