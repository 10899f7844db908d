//! A change to some of a file's attributes, which leaves the others as any client has set them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use truckee_client::{Edit, Error, Expiry, File, Result};
use truckee_directory::{Attributes, Directories};

use crate::errno::OTHER_OWNER_REASON;

pub(crate) const SET_USER_ID: u16 = 0o4000;
pub(crate) const SET_GROUP_ID: u16 = 0o2000;
const GROUP_EXECUTE: u16 = 0o010;

/// Stores `own_group_id` for another user's file without a group, which would get that of each mount.
pub(crate) fn store_group(attributes: &mut Attributes, own_group_id: Option<u32>) {
    attributes.group_id = attributes.group_id.or(attributes.user_id.and(own_group_id));
}

#[derive(Clone, Copy)]
pub(crate) enum TimeChange {
    /// Set by `utimens`.
    Explicit(SystemTime),
    /// Set by a write at this time.
    Written(SystemTime),
}

/// Each field that is `None` stays unchanged.
#[derive(Clone, Copy, Default)]
pub(crate) struct AttributeChange {
    pub(crate) mode: Option<u16>,
    pub(crate) user_id: Option<Option<u32>>,
    pub(crate) group_id: Option<Option<u32>>,
    /// The mounting user's group, if the owner or the group changes. See [`store_group`].
    pub(crate) own_group_id: Option<u32>,
    /// The owner without which [`Self::commit_alone`] fails with `EPERM`.
    pub(crate) required_user_id: Option<Option<u32>>,
    pub(crate) access_time: Option<SystemTime>,
    pub(crate) modification_time: Option<TimeChange>,
    pub(crate) change_time: Option<SystemTime>,
    pub(crate) is_blind_write: Option<bool>,
    pub(crate) rewrite_time: Option<SystemTime>,
    /// Whether to clear, after `mode`, the bits that a write by an unprivileged user clears.
    pub(crate) drops_privileges: bool,
}

impl AttributeChange {
    /// Returns the change that a write makes now.
    pub(crate) fn from_write(drops_privileges: bool) -> Self {
        let now = SystemTime::now();
        Self {
            modification_time: Some(TimeChange::Written(now)),
            change_time: Some(now),
            drops_privileges,
            ..Self::default()
        }
    }

    /// Returns whether a program has set the mode, an owner or a time.
    pub(crate) fn is_explicit(&self) -> bool {
        self.mode.is_some()
            || self.user_id.or(self.group_id).is_some()
            || self.access_time.is_some()
            || matches!(self.modification_time, Some(TimeChange::Explicit(_)))
    }

    /// Returns whether it sets the mode, the owner or the group. Such a change is never buffered, because
    /// its commit would undo another client's later one.
    pub(crate) fn changes_permissions(&self) -> bool {
        self.mode.is_some() || self.user_id.is_some() || self.group_id.is_some()
    }

    /// Adds `later`. Neither may change permissions.
    pub(crate) fn merge_change(&mut self, later: Self) {
        *self = Self {
            access_time: later.access_time.or(self.access_time),
            modification_time: later.modification_time.or(self.modification_time),
            change_time: later.change_time.or(self.change_time),
            is_blind_write: later.is_blind_write.or(self.is_blind_write),
            rewrite_time: later.rewrite_time.or(self.rewrite_time),
            drops_privileges: later.drops_privileges || self.drops_privileges,
            ..Self::default()
        };
    }

    /// Drops the fields that `committed`, a later change, has replaced.
    pub(crate) fn remove_fields(&mut self, committed: Self) {
        *self = Self {
            access_time: self.access_time.filter(|_| committed.access_time.is_none()),
            modification_time: self
                .modification_time
                .filter(|_| committed.modification_time.is_none()),
            change_time: self.change_time.filter(|_| committed.change_time.is_none()),
            drops_privileges: self.drops_privileges && committed.mode.is_none(),
            ..*self
        };
    }

    /// Applies the change, which was buffered while the modification time was `base_time`.
    pub(crate) fn update_attributes(&self, attributes: &mut Attributes, base_time: SystemTime) {
        attributes.mode = self.mode.unwrap_or(attributes.mode);
        attributes.user_id = self.user_id.unwrap_or(attributes.user_id);
        attributes.group_id = self.group_id.unwrap_or(attributes.group_id);
        store_group(attributes, self.own_group_id);
        attributes.access_time = self.access_time.unwrap_or(attributes.access_time);
        match self.modification_time {
            // Another client has set the time after the write, and before its commit. A rewrite takes
            // effect only at its commit, so it follows any such change.
            Some(TimeChange::Written(time))
                if self.rewrite_time.is_none()
                    && attributes.modification_time != base_time
                    && attributes.change_time > time => {}
            Some(TimeChange::Written(time) | TimeChange::Explicit(time)) => {
                attributes.modification_time = time;
            }
            None => {}
        }
        attributes.change_time = self.change_time.unwrap_or(attributes.change_time);
        attributes.is_blind_write = self.is_blind_write.unwrap_or(attributes.is_blind_write);
        attributes.rewrite_time = self.rewrite_time.or(attributes.rewrite_time);
        if self.drops_privileges {
            let group_bit = if attributes.mode & GROUP_EXECUTE == 0 { 0 } else { SET_GROUP_ID };
            attributes.mode &= !(SET_USER_ID | group_bit);
        }
    }

    /// Commits the change on top of any version of `file`, whoever holds a lease.
    pub(crate) async fn commit_alone(
        self,
        directories: &Directories,
        file: &File,
        expiry: Option<Expiry>,
    ) -> Result<()> {
        let is_refused = Arc::new(AtomicBool::new(false));
        let refusal_flag = is_refused.clone();
        let edit = Attributes::update_in_edit(Edit::new(), move |attributes| {
            let has_other_owner = self.required_user_id.is_some_and(|id| id != attributes.user_id);
            refusal_flag.store(has_other_owner, Ordering::Relaxed);
            if !has_other_owner {
                // Only a write needs a base time.
                self.update_attributes(attributes, SystemTime::UNIX_EPOCH);
            }
        });
        let edit = edit.set_expiry(expiry).ignore_leases().retry_on_conflict();
        Box::pin(directories.commit_attribute_edit(file, edit)).await?;
        if is_refused.load(Ordering::Relaxed) {
            Err(Error::Rejected { reason: OTHER_OWNER_REASON })
        } else {
            Ok(())
        }
    }

    /// Makes `edit` apply the change to the attributes of its parent version.
    pub(crate) fn extend_edit(self, edit: Edit, base_time: SystemTime) -> Edit {
        Attributes::update_in_edit(edit, move |attributes| {
            self.update_attributes(attributes, base_time);
        })
    }
}
