//! The ways in which a history can break a guarantee.

use crate::Operation;

/// The check that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    /// Promise 1: a read returned a version older than one acknowledged before it began.
    StaleRead,
    /// Promise 1: a version lacks an acknowledged write.
    LostWrite,
    /// Promise 2: the bytes of a read are not those of its version.
    WrongData,
    /// Promise 2: a reported file size, or the length of a read, is not that of its version.
    WrongSize,
    /// Promise 2: a pinned read returned another version.
    WrongPinnedVersion,
    /// Promise 3: a write's version is not above every version seen before it began.
    VersionNotIncreasing,
    /// Promise 3: two writes that cannot share a version were both given it.
    DuplicateVersion,
    /// Promise 3: a conditional write is not the direct successor of its base.
    ConditionIgnored,
    /// Promise 3: a write that was reported as a conflict, or resolved as not applied, appeared.
    ConflictingWriteApplied,
    /// Promise 4: a refused write appeared.
    RefusedWriteApplied,
    /// Promise 4: an operation succeeded while too few servers were reachable.
    SuccessWithoutQuorum,
    /// A file was reported as deleted, and no deletion can have been applied.
    FalseDeletion,
    /// A deleted file was read, or has a version after its deletion.
    Resurrection,
    /// A client read a version older than one that it had already returned.
    NonMonotonicRead,
    /// A read returned a version older than one that another client had already returned.
    NotLinearizable,
    /// The search for outcomes of unfinished writes that explain the reads reached its limit.
    SearchLimitReached,
}

/// A broken guarantee, with the operations that show it.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{kind:?}: {description}{}", format_operations(operations))]
pub struct Violation {
    /// The check that failed.
    pub kind: ViolationKind,
    /// What was expected and found.
    pub description: String,
    /// The operation that failed the check, and then any that it contradicts.
    pub operations: Vec<Operation>,
}

fn format_operations(operations: &[Operation]) -> String {
    operations.iter().map(|operation| format!("\n  {operation:?}")).collect()
}

impl Violation {
    pub(crate) fn new(
        kind: ViolationKind,
        description: impl Into<String>,
        operations: &[&Operation],
    ) -> Self {
        let operations = operations.iter().map(|operation| (*operation).clone()).collect();
        Self { kind, description: description.into(), operations }
    }
}
