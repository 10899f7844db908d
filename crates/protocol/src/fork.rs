//! The evidence that a file has two histories, which only faults beyond the tolerated ones can cause.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, SignedRoot, Version};

use crate::{RootCertificate, SignedPlacement, VerifiedRoster};

/// Two decisions that cannot both be in one file's history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fork {
    /// Two roots of one version, or a root and a successor that names another parent.
    Roots([Arc<SignedRoot>; 2]),
    /// A decided proposal without a root, which a [`crate::DecisionAudit`] has found overridden.
    OverriddenDecision {
        /// The reporter's placement.
        placement: Arc<SignedPlacement>,
        /// The proposal's version.
        version: Version,
    },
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
        let fork = Self::Roots([older.clone(), rival.unwrap_or_else(|| newer.clone())]);
        fork.is_valid_for(roster, &first.file_id).then_some(fork)
    }

    /// Returns whether its records are authentic ones of `file_id`, and any roots contradict each other.
    pub fn is_valid_for(&self, roster: &VerifiedRoster, file_id: &FileId) -> bool {
        match self {
            Self::Roots(roots) => {
                are_contradictory(&roots[0], &roots[1])
                    && roots.iter().all(|root| roster.is_valid_root(file_id, root))
            }
            Self::OverriddenDecision { placement, .. } => {
                roster.is_past_placement(file_id, placement)
            }
        }
    }

    /// Returns whether the writer signed two roots. Liars can claim any other fork, with the keys of
    /// former members if it has a certified root. So that counts only if over f members report it.
    pub fn is_proven(&self) -> bool {
        matches!(self, Self::Roots(roots) if !roots.iter().any(|root| root.is_certified()))
    }

    /// Returns the forked file.
    pub fn get_file_id(&self) -> FileId {
        match self {
            Self::Roots([root, _]) => root.file_id,
            Self::OverriddenDecision { placement, .. } => placement.file_id,
        }
    }

    /// Returns the version at which the histories differ.
    pub fn get_version(&self) -> Version {
        match self {
            Self::Roots([root, _]) => root.version,
            Self::OverriddenDecision { version, .. } => *version,
        }
    }

    /// Returns the contradictory roots, if it has any.
    pub fn get_roots(&self) -> &[Arc<SignedRoot>] {
        match self {
            Self::Roots(roots) => roots,
            Self::OverriddenDecision { .. } => &[],
        }
    }
}
