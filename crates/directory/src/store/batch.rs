//! Plans a batch of queued changes on one version. It does no I/O.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::oneshot;
use tokio::time::Instant;
use truckee_client::{BootTime, Expiry};

use super::BLOCKED;
use super::change_set::ChangeSet;
use crate::page::{DirectoryState, PageIndex};
use crate::tree::{Interruption, Pages, Tree, TreeResult};
use crate::{Error, Result};

pub(super) type Output = Box<dyn Any + Send + Sync>;
type ChangeFunction = dyn Fn(&mut Tree) -> TreeResult<Output> + Send + Sync;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ChangeKind {
    /// A change of this client, which a committer may apply.
    Forwardable,
    /// One that this client must commit itself.
    Direct,
    /// The only change that a directory accepts during its purge.
    PurgeProgress,
    /// Decides a change set with this many keys. After a conflict, its submitter repeats it.
    Submitted { key_count: usize },
}

impl ChangeKind {
    pub(super) fn is_submitted(self) -> bool {
        matches!(self, Self::Submitted { .. })
    }
}

pub(super) struct QueuedChange {
    pub(super) function: Box<ChangeFunction>,
    pub(super) sender: oneshot::Sender<Result<Output>>,
    pub(super) kind: ChangeKind,
    pub(super) arrival_time: Instant,
}

/// What a batch of changes does to one version.
pub(super) struct BatchPlan {
    outputs: Vec<Result<Output>>,
    /// For each change, whether it has modified a page.
    has_effects: Vec<bool>,
    pub(super) changed_pages: Pages,
    pub(super) page_count: PageIndex,
    pub(super) has_changed_names: bool,
    pub(super) expiry_time: Option<BootTime>,
    pub(super) lease_expiries: Vec<Expiry>,
    /// The same effect for any later version, if the tree has recorded its accesses and they allow that.
    pub(super) change_set: Option<ChangeSet>,
}

impl BatchPlan {
    /// Sends each change of `batch` its result, after the commit has ended with `result`. The pending
    /// write of an indeterminate commit says nothing about a change that is not part of it.
    pub(super) fn send_results(self, batch: Vec<QueuedChange>, result: &Result<()>) {
        for ((change, output), has_effect) in
            batch.into_iter().zip(self.outputs).zip(self.has_effects)
        {
            let _ = change.sender.send(match result {
                Ok(()) => output,
                Err(error) if has_effect => Err(error.clone()),
                Err(error) => Err(error.clone().into_definite()),
            });
        }
    }
}

/// Returns whether a clone of `base` has modified a page, which copies it.
fn has_modified_pages(base: &Tree, clone: &Tree) -> bool {
    let is_shared =
        |(index, page)| base.changed_pages.get(index).is_some_and(|old| Arc::ptr_eq(old, page));
    !clone.changed_pages.iter().all(is_shared)
}

/// Applies each change atomically: one that fails leaves no trace.
pub(super) fn plan_batch(mut tree: Tree, changes: &[QueuedChange]) -> TreeResult<BatchPlan> {
    let (mut outputs, mut missing_pages) = (Vec::new(), BTreeSet::new());
    let mut has_effects = vec![false; changes.len()];
    for (change, has_effect) in changes.iter().zip(&mut has_effects) {
        let is_frozen = tree.get_header_state()? == DirectoryState::Purging
            && matches!(change.kind, ChangeKind::Forwardable | ChangeKind::Direct);
        let mut attempt = tree.clone();
        match (change.function)(&mut attempt) {
            Ok(_) if is_frozen && has_modified_pages(&tree, &attempt) => {
                outputs.push(Err(Error::Removed));
            }
            Ok(output) => {
                *has_effect = has_modified_pages(&tree, &attempt);
                tree = attempt;
                outputs.push(Ok(output));
            }
            Err(Interruption::Failed(error)) => outputs.push(Err(error)),
            Err(Interruption::Blocked(_)) => outputs.push(Err(BLOCKED)),
            Err(Interruption::MissingPages(indexes)) => missing_pages.extend(indexes),
        }
    }
    if !missing_pages.is_empty() {
        return Err(Interruption::MissingPages(missing_pages));
    }
    // A committer would apply it to a version that follows the renewal, and so the next holder's fence.
    let change_set = tree.take_change_set()?.filter(|_| tree.lease_expiries.is_empty());
    tree.upgrade_format()?;
    let Tree { changed_pages, page_count, has_changed_names, expiry_time, lease_expiries, .. } =
        tree;
    Ok(BatchPlan {
        outputs,
        has_effects,
        changed_pages,
        page_count,
        has_changed_names,
        expiry_time,
        lease_expiries,
        change_set,
    })
}
