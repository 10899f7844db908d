//! The requests about retained versions.

use std::sync::Arc;

use truckee_format::{RetainedList, SignedRoot, StagingId, Version, View};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{Refusal, Reply};
use truckee_store::{RetainedState, StagingBase, StoreError};
use truckee_transport::Caller;

use super::Answered;
use crate::error::convert_store_error;
use crate::hosted_share::LockedShare;

impl LockedShare<'_> {
    /// Returns the tree that serves `view` to `caller`. A read capability must not reveal what a later
    /// version cut.
    ///
    /// A snapshot's version is the applied one until a write retains it, so its readers need no pin.
    pub(super) fn resolve_view(&self, caller: &Caller, view: View) -> Result<View, Refusal> {
        match view {
            View::Retained(version) if version >= self.store.get_applied_version() => {
                Ok(View::Version(version))
            }
            View::Retained(version)
                if !caller.is_writer
                    && !caller.role.may_read_history()
                    && !self.has_applied_tree(version) =>
            {
                Err(Refusal::Forbidden)
            }
            view => Ok(view),
        }
    }

    /// Returns whether the retained `version` has the tree of the applied one, as after an empty version.
    fn has_applied_tree(&self, version: Version) -> bool {
        let roots = self.store.get_retained_root(version).zip(self.store.get_applied_root());
        roots.is_some_and(|(retained, applied)| retained.tree_root == applied.tree_root)
    }

    /// Returns why the share cannot serve the retained `version`.
    fn explain_missing_version(&self, version: Version) -> Refusal {
        match self.store.get_retained_state(version) {
            Some(RetainedState::Expired) => Refusal::NotRetained { is_expired: true },
            None if version < self.store.get_applied_version() => {
                Refusal::NotRetained { is_expired: false }
            }
            _ => Refusal::ViewUnavailable(self.store.get_latest_root().cloned()),
        }
    }

    /// Like [`Self::handle_store_error`], for an error in `view`.
    pub(super) fn handle_view_error(&mut self, view: View, error: StoreError) -> Refusal {
        match (view, error) {
            (View::Retained(version), StoreError::VersionUnavailable { .. }) => {
                self.explain_missing_version(version)
            }
            (View::Retained(version), StoreError::Damaged { node }) => {
                self.report_retained_damage(version, [node]);
                Refusal::Damaged
            }
            (View::Accepted(_), error) => match self.handle_store_error(error) {
                Refusal::ViewUnavailable(_) if !self.can_deny_proposal() => Refusal::Syncing,
                refusal => refusal,
            },
            (_, error) => self.handle_store_error(error),
        }
    }

    pub(super) fn answer_list_request(&self, root: &SignedRoot) -> Answered {
        let list = self.store.find_retained_list(root.retained_digest);
        let list = list.or_else(|| {
            self.server.retained_repairs.get_replaced_lists().find_list(&root.retained_digest)
        });
        let refusal = || Refusal::ViewUnavailable(self.store.get_latest_root().cloned());
        Ok(Reply::RetainedList(list.ok_or_else(refusal)?).into())
    }

    /// A share that has not retained `version` yet may have its root in the history.
    pub(super) fn answer_retained_root_request(&mut self, version: Version) -> Answered {
        let root = self.store.get_retained_root(version).cloned();
        let root = root.or_else(|| self.store.get_historic_root(version).ok().flatten());
        match root.filter(|root| !root.is_certified()) {
            Some(root) => Ok(Reply::Roots(vec![root]).into()),
            None => Err(self.explain_missing_version(version)),
        }
    }

    /// Returns the list for [`Reply::Promised`].
    pub(super) fn select_promised_list(&self) -> Option<Arc<RetainedList>> {
        let (placement, list) = (&self.get_control().placement, self.store.get_retained_list());
        let index = self.hosted.store_share.get_share_index().as_usize();
        let is_sender = placement.quorums.is_writable_without(&placement.encoding, index);
        (is_sender && !list.is_empty()).then(|| list.clone())
    }

    pub(super) fn stage_retained_version(
        &mut self,
        staging_id: StagingId,
        version: Version,
    ) -> Answered {
        if (self.store.get_retained_root(version).is_some()
            && self.build_retention_report().missing_versions.contains(&version))
            || (version == self.store.get_applied_version() && self.has_applied_damage())
        {
            return Err(Refusal::Damaged);
        }
        // The root that retains the applied version may arrive only with the proposal.
        let is_applied = version == self.store.get_applied_version() && !self.is_behind();
        let base = if is_applied { StagingBase::Applied } else { StagingBase::Retained(version) };
        let result = self.store.create_staging(staging_id, base);
        result.map_err(|error| self.handle_view_error(View::Retained(version), error))?;
        self.store.close_staging(staging_id).map_err(convert_store_error)?;
        Ok(self.answer_durably(Reply::Done))
    }
}
