//! Decides whether a batch retains its parent, and gives its body the writer's name and the list.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use truckee_format::{ProposalBody, RetainedEntry, RetainedUpdate, SignedRoot, Stamp, Version};

use super::driver::Driver;
use super::plan::Plan;
use crate::versions::{Author, ListBuilder, ListChange, ListLimits, Save, convert_to_ms};
use crate::{ContentId, Edit, Result, Retention};

/// The runs of own versions that a writer remembers. Earlier ones count as another process's.
const MAX_OWN_RUN_COUNT: usize = 256;

/// Which of a file's contents this client has written.
#[derive(Default)]
pub(super) struct Authorship {
    /// The contents after its last acknowledged change.
    content_id: Option<ContentId>,
    /// Whether those contents hold another client's change that no retained version has.
    has_unretained_change: bool,
    own_runs: VecDeque<RangeInclusive<Version>>,
}

impl Authorship {
    fn has_written_contents(&self, head: &SignedRoot) -> bool {
        self.content_id == Some(ContentId::from_root(head))
    }

    /// Returns whether `head` holds another client's change that this client has not retained.
    fn has_foreign_change(&self, head: &SignedRoot) -> bool {
        head.size > 0 && (self.has_unretained_change || !self.has_written_contents(head))
    }

    /// Records that this client's `body`, which changes the contents of `head`, has become `root`.
    pub(super) fn record_commit(
        &mut self,
        head: Option<&Arc<SignedRoot>>,
        body: &ProposalBody,
        root: &SignedRoot,
    ) {
        let had_foreign_change = head.is_some_and(|head| self.has_foreign_change(head));
        self.has_unretained_change = had_foreign_change && !body.retains_parent();
        let previous_id = self.content_id.replace(ContentId::from_root(root));
        let continues_run =
            !had_foreign_change && previous_id == head.map(|head| ContentId::from_root(head));
        if self.has_unretained_change {
            return;
        }
        let run = self.own_runs.pop_back_if(|_| continues_run);
        self.own_runs.push_back(run.map_or(root.version, |run| *run.start())..=root.version);
        if self.own_runs.len() > MAX_OWN_RUN_COUNT {
            self.own_runs.pop_front();
        }
    }

    fn is_own_version(&self, version: Version, head: &SignedRoot) -> bool {
        self.own_runs.iter().any(|run| run.contains(&version))
            || (version == head.version && !self.has_foreign_change(head))
    }
}

impl Driver {
    pub(super) fn has_full_servers(&self) -> bool {
        let placement = self.host.context.remote.get_placement();
        self.machine.get_session().is_some_and(|session| session.has_full_servers(&placement))
    }

    /// Returns whether `edit`, which is a part of `plan`, retains `head`.
    pub(super) fn should_retain(&self, head: &SignedRoot, plan: &Plan, edit: &Edit) -> bool {
        let is_requested = match edit.get_retention() {
            Retention::Never => false,
            Retention::AfterOtherClient => {
                plan.is_truncation() || self.host.authorship.has_foreign_change(head)
            }
            Retention::Always => true,
        };
        let is_extended = edit.retains_extended_parent && (1..plan.get_size()).contains(&head.size);
        is_requested
            && (plan.count_replaced_bytes() > 0
                || plan.replaces_extended_attributes()
                || is_extended)
            && !self.host.context.settings.get_retention().is_zero()
            && !(edit.frees_space_if_full
                && edit.ends_at_size_zero()
                && (self.host.has_nearly_full_servers || self.has_full_servers()))
    }

    /// Returns the list that follows that of `head`: after the list change of `edit`, or else with
    /// `head` retained unless it is empty, and thinned.
    pub(super) async fn build_retained_update(
        &mut self,
        head: &Arc<SignedRoot>,
        plan: &Plan,
        edit: &Edit,
    ) -> Result<RetainedUpdate> {
        let change = edit.list_change.as_ref();
        let to_update = |list: truckee_format::RetainedList| match list.compute_digest() {
            digest if digest == head.retained_digest => RetainedUpdate::Unchanged(digest),
            _ => RetainedUpdate::Replaced(Arc::new(list)),
        };
        // Only the entries of snapshots remain, and a file without a stamp has none.
        if matches!(change, Some(ListChange::DeleteAll)) && head.stamp == Stamp::default() {
            return Ok(to_update(Default::default()));
        }
        let context = self.host.context.clone();
        let history = &context.history;
        // An old head needs a round before the proposal anyway, which hides any fetch of the other two.
        let fetch_inputs = async {
            let inputs = (history.fetch_list(head), history.fetch_time());
            tokio::try_join!(inputs.0, inputs.1, async { Ok(context.refresh_old_head().await?) })
        };
        let (list, time, ()) = self.run_alongside(fetch_inputs).await?;
        let now_ms = time.get_stamp_ms();
        self.host.expiry.record_stamp(
            time,
            context.get_boot_time(),
            context.settings.get_retention(),
        );
        let (mut builder, parent) =
            (ListBuilder::new(&list, time.get_cutoff_ms()), RetainedEntry::from_root(head, now_ms));
        if let Some(change) = change {
            builder.apply_change(change, parent)?;
            return Ok(to_update(builder.build_list()));
        }
        let feature_level = context.remote.get_pool().get_roster().feature_level;
        let save = Save {
            parent,
            parent_tree_root: ContentId::from_root(head).tree_root,
            expiry_unix_ms: now_ms.saturating_add(convert_to_ms(context.settings.get_retention())),
            // At level 0 only protected versions exceed 4, and a copy lacks the original's protections.
            is_whole_replacement: plan.count_replaced_bytes() == head.size
                || (edit.counts_as_whole_replacement && feature_level > 0),
            may_be_partial: (edit.continues_save
                && self.host.authorship.has_written_contents(head))
                || head.written_size.is_some(),
        };
        let has_own_name = |entry: &RetainedEntry| {
            let name = entry
                .writer_name
                .as_ref()
                .and_then(|name| context.key.get_read_key().open_name(name).ok());
            name.is_some_and(|name| name == context.settings.writer_name)
        };
        if head.size > 0 {
            builder.retain_parent(save);
        }
        let limits = ListLimits::from_feature_level(feature_level);
        builder.thin_versions(limits, plan.get_size(), history.get_open_version(), |entry| match (
            self.host.authorship.is_own_version(entry.version, head),
            has_own_name(entry),
        ) {
            (true, _) => Author::ThisClient,
            (false, true) => Author::SameName,
            (false, false) => Author::OtherName,
        });
        Ok(to_update(builder.build_list()))
    }
}
