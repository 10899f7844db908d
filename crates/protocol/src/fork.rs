//! The proof that a file has two histories, which only faults beyond the tolerated ones can cause.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, SignedRoot, Version};

use crate::VerifiedRoster;

/// Two roots that cannot both be in one file's history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fork {
    /// Two roots of one version, or a root and a successor that names another parent.
    pub roots: [Arc<SignedRoot>; 2],
}

fn are_contradictory(older: &SignedRoot, newer: &SignedRoot) -> bool {
    if older.version == newer.version {
        older.content != newer.content
    } else {
        older.version.get_next() == newer.version
// The parent digest covers the writer's signature, which a certified root lacks.
 && !older.is_certified() && newer.parent != older.compute_digest()
    }
}

impl Fork {
    /// Returns the fork that `first` and `second` prove, if any. It checks their signatures only if
    /// they contradict each other.
    pub fn from_roots(
        roster: &VerifiedRoster,
        first: &Arc<SignedRoot>,
        second: &Arc<SignedRoot>,
    ) -> Option<Self> {
        let [older, newer] =
            if first.version <= second.version { [first, second] } else { [second, first] };
        are_contradictory(older, newer)
            .then(|| Self { roots: [older.clone(), newer.clone()] })
            .filter(|fork| fork.is_valid_for(roster, &first.file_id))
    }

    /// Returns whether both roots are authentic roots of `file_id`, and contradict each other.
    pub fn is_valid_for(&self, roster: &VerifiedRoster, file_id: &FileId) -> bool {
        let [older, newer] = &self.roots;
        are_contradictory(older, newer)
            && self.roots.iter().all(|root| {
                roster.is_valid_root(file_id, root) && !roster.has_revoked_certifier(root)
            })
    }

    /// Returns the version that has two roots.
    pub fn get_version(&self) -> Version {
        self.roots[0].version
    }
}
