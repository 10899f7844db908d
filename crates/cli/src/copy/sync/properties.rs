//! Gives a copy the mode, owner, times and extended attributes of its source.

use std::ffi::OsStr;
use std::fs::{File, FileTimes, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt, lchown};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use nix::unistd::{Gid, getegid, geteuid, getgroups};
use rustix::fs::{AtFlags, CWD, OFlags, Timespec, Timestamps, utimensat};
use truckee_client::{Edit, ExtendedAttributes};
use truckee_directory::{Attributes, FileKind, SyncTag};
use xattr::FileExt;

use super::Synchronizer;
use super::destination::{DestinationDirectory, Location};
use super::directory_records::{GridRecord, RecordedProperties, find_grid_record, has_legacy_tag};
use super::report::Action;
use crate::copy::extended_attributes::USER_PREFIX;
use crate::copy::local_names::list_names;
use crate::copy::node::Description;
use crate::copy::omissions::{Omissions, Property};
use crate::copy::restore::trash_dropped_attributes;
use crate::exit::ChangedDestination;
use crate::transfer::mode::{OWNER_READ_WRITE, SET_ID_BITS};

/// The properties that a copy must have.
pub struct Properties {
    attributes: Attributes,
    extended_attributes: ExtendedAttributes,
}

pub fn convert_time(time: SystemTime) -> io::Result<Timespec> {
    let result = match time.duration_since(UNIX_EPOCH) {
        Ok(elapsed) => Timespec::try_from(elapsed),
        Err(error) => Timespec::try_from(error.duration()).map(|distance| -distance),
    };
    result.map_err(io::Error::other)
}

impl Properties {
    /// Returns the properties of a copy of `source`, which is on a local disk if `is_local`.
    pub fn from_source(source: &Description, is_local: bool) -> Self {
        let mut attributes = Attributes {
            change_time: SystemTime::now(),
            is_blind_write: false,
            rewrite_time: None,
            ..source.attributes
        };
        let mut extended_attributes = source.extended_attributes.clone();
        if is_local {
            extended_attributes.retain(|name, _| name.starts_with(USER_PREFIX));
            // Any writer on the grid can choose a file's owner.
            if attributes.kind != FileKind::Directory {
                attributes.mode &= !SET_ID_BITS;
            }
        }
        Self { attributes, extended_attributes }
    }

    /// Records the properties of `source` that these lack.
    pub fn record_omissions(&self, source: &Description, path: &Path, omissions: &Omissions) {
        let names = source.extended_attributes.keys();
        omissions.record_attribute_names(
            path,
            names.filter(|it| !self.extended_attributes.contains_key(*it)),
        );
        if self.attributes.mode != source.attributes.mode {
            omissions.record_omission(Property::SetIdBits, path);
        }
    }

    /// A source without an owner belongs to whoever looks at it, so any owner matches.
    fn has_owner_of(&self, existing: &Attributes) -> bool {
        self.attributes.user_id.is_none_or(|id| Some(id) == existing.user_id)
            && self.attributes.group_id.is_none_or(|id| Some(id) == existing.group_id)
    }

    /// Returns whether this process would change the local file `existing` by applying these properties.
    pub fn changes_local_file(&self, existing: &Description) -> bool {
        let is_own_group = |id| getegid() == id || getgroups().is_ok_and(|ids| ids.contains(&id));
        let new_group_id =
            self.attributes.group_id.filter(|id| Some(*id) != existing.attributes.group_id);
        !self.matches_except_owner(existing)
            || (geteuid().is_root() && !self.has_owner_of(&existing.attributes))
            || new_group_id.map(Gid::from_raw).is_some_and(is_own_group)
    }

    /// Returns whether `existing` has these properties, apart from the owner and the access time.
    pub fn matches_except_owner(&self, existing: &Description) -> bool {
        let (expected, actual) = (&self.attributes, &existing.attributes);
        (expected.mode == actual.mode || expected.kind == FileKind::Symlink)
            && expected.modification_time == actual.modification_time
            && self.extended_attributes == existing.extended_attributes
    }

    /// Returns whether these properties lack the value of any extended attribute of `existing`.
    pub fn drops_extended_attribute(&self, existing: &Description) -> bool {
        let mut attributes = existing.extended_attributes.iter();
        attributes.any(|(name, value)| self.extended_attributes.get(name) != Some(value))
    }

    /// Returns whether these properties would undo someone else's change of the directory `existing`.
    fn reverts_directory_change(
        &self,
        existing: &Description,
        record: Option<RecordedProperties>,
    ) -> bool {
        let current = RecordedProperties::from_description(existing);
        let drops_attribute = self.drops_extended_attribute(existing);
        record.map_or(drops_attribute, |record| {
            (drops_attribute && !record.has_extended_attributes_of(current))
                || (!self.has_owner_of(&existing.attributes) && !record.has_owner_of(current))
                || record.is_restriction_reverted(current, self.attributes.mode)
        })
    }

    pub fn matches_description(&self, existing: &Description) -> bool {
        self.matches_except_owner(existing) && self.has_owner_of(&existing.attributes)
    }

    /// Returns an edit that gives these properties and `tag` to `existing`, or to a new file. With
    /// `is_rewrite`, a mount's sequential readers finish in the version that it replaces.
    pub fn build_edit(
        &self,
        existing: Option<&Description>,
        tag: SyncTag,
        is_rewrite: bool,
    ) -> Edit {
        let change_time = SystemTime::now();
        let attributes = Attributes {
            change_time,
            rewrite_time: is_rewrite.then_some(change_time),
            ..self.attributes
        };
        let edit =
            Edit::new().update_metadata(move |it| Ok(tag.replace_in_metadata(attributes, it)));
        let expected = self.extended_attributes.clone();
        if existing.map_or(expected.is_empty(), |it| it.extended_attributes == expected) {
            return edit;
        }
        edit.update_extended_attributes(move |stored| {
            stored.clone_from(&expected);
            Ok(())
        })
    }

    fn write_extended_attributes(&self, file: &File, existing: &Description) -> io::Result<()> {
        if self.extended_attributes == existing.extended_attributes {
            return Ok(());
        }
        // Changing them needs write permission.
        file.set_permissions(Permissions::from_mode(
            (existing.attributes.mode | OWNER_READ_WRITE).into(),
        ))?;
        for name in existing.extended_attributes.keys() {
            if !self.extended_attributes.contains_key(name) {
                file.remove_xattr(OsStr::from_bytes(name))?;
            }
        }
        (self.extended_attributes.iter())
            .try_for_each(|(name, value)| file.set_xattr(OsStr::from_bytes(name), value))
    }

    /// Applies these properties to `local_path`, whose state is `existing`. Returns those that it cannot keep.
    fn apply_to_path(&self, local_path: &Path, existing: &Description) -> Result<Vec<Property>> {
        let Attributes { kind, mode, user_id, group_id, access_time, modification_time, .. } =
            self.attributes;
        let mut omitted = Vec::new();
        if !self.has_owner_of(&existing.attributes)
            && lchown(local_path, user_id, group_id).is_err()
        {
            omitted.push(Property::Owner);
            // Only root can set the owner, but a member can set the group.
            if group_id.is_some_and(|id| Some(id) != existing.attributes.group_id) {
                let _ = lchown(local_path, None, group_id);
            }
        }
        if self.matches_except_owner(existing) {
            return Ok(omitted);
        }
        if kind == FileKind::Symlink {
            omitted
                .extend((!self.extended_attributes.is_empty()).then_some(Property::UserAttributes));
            let (last_access, last_modification) =
                (convert_time(access_time)?, convert_time(modification_time)?);
            let times = Timestamps { last_access, last_modification };
            utimensat(CWD, local_path, &times, AtFlags::SYMLINK_NOFOLLOW)
                .context("cannot set its times")?;
            return Ok(omitted);
        }
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
        let file = File::options().read(true).custom_flags(flags).open(local_path)?;
        if self.write_extended_attributes(&file, existing).is_err() {
            omitted.push(Property::UserAttributes);
        }
        let times = FileTimes::new().set_accessed(access_time).set_modified(modification_time);
        file.set_times(times).context("cannot set its times")?;
        file.set_permissions(Permissions::from_mode(mode.into())).context("cannot set its mode")?;
        Ok(omitted)
    }
}

impl Synchronizer {
    /// Applies `properties` to `local_path`, which is the entry `path` and has the state `existing`.
    /// Returns whether that has changed anything.
    pub(super) fn apply_local_properties(
        &self,
        properties: &Properties,
        (path, local_path): (&Path, &Path),
        existing: &Description,
    ) -> Result<bool> {
        let omitted = properties.apply_to_path(local_path, existing)?;
        omitted.iter().for_each(|property| self.engine.omissions.record_omission(*property, path));
        Ok(match omitted.contains(&Property::Owner) {
            true => !properties.matches_except_owner(existing),
            false => !properties.matches_description(existing),
        })
    }

    /// Gives `directory`, whose entries are final, the properties of `source`.
    pub(super) async fn finish_directory(
        &self,
        directory: &DestinationDirectory,
        source: &Description,
    ) -> Result<()> {
        let path = match directory.path.as_os_str().is_empty() {
            true => "./".into(),
            false => directory.path.join(""),
        };
        let properties = Properties::from_source(source, directory.is_local);
        properties.record_omissions(source, &path, &self.engine.omissions);
        let Some(node) = directory.to_node()? else { return Ok(()) };
        if let Some(grid) = directory.get_grid_directory() {
            Box::pin(grid.check_path(&directory.names)).await?;
            if !self.options.dry_run {
                Box::pin(grid.settle_entries()).await?;
            }
        }
        let existing = node.fetch_description().await?;
        let mut is_changed = !properties.matches_description(&existing);
        let grid_record = find_grid_record(&existing);
        let record = match &directory.location {
            Location::Local(local) => local.records.lock().find_directory_properties(),
            _ => grid_record.and_then(|it| it.properties),
        };
        if properties.reverts_directory_change(&existing, record) {
            // A refusal would stop an existing backup whose source has merely lost an attribute.
            ensure!(self.options.force || has_legacy_tag(&existing), ChangedDestination::default());
            if let Some(grid) = directory.get_grid_directory().filter(|_| !self.options.dry_run) {
                let (slot, steps) = ((grid, &b"directory"[..]), &self.report.steps);
                Box::pin(trash_dropped_attributes(slot, &existing, source, steps)).await?;
            }
        }
        match &directory.location {
            Location::Local(local) if !self.options.dry_run => {
                local.check_path()?;
                let names = list_names(&local.path)?;
                is_changed =
                    self.apply_local_properties(&properties, (&path, &local.path), &existing)?;
                directory.flush_directory().await?;
                let finished = Description::from_local(&local.path, local.path.metadata()?)?;
                let mut records = local.records.lock();
                records
                    .record_directory_properties(RecordedProperties::from_description(&finished))?;
                records.finish_log(&names)?;
            }
            Location::Grid(grid)
                if !self.options.dry_run
                    && (is_changed
                        || record.is_none_or(|it| {
                            it != RecordedProperties::from_description(&existing)
                        })) =>
            {
                if is_changed {
                    self.report.steps.record_step();
                }
                let entry_digest = grid_record.map_or(directory.entry_digest, |it| it.entry_digest);
                let expected =
                    Properties::from_source(if is_changed { source } else { &existing }, false);
                let new_record =
                    RecordedProperties::new(&expected.attributes, &expected.extended_attributes);
                let tag =
                    GridRecord { entry_digest, salt: directory.salt, properties: Some(new_record) }
                        .to_tag();
                let edit = expected.build_edit(Some(&existing), tag, false);
                #[expect(
                    clippy::disallowed_methods,
                    reason = "a directory has no versions, and is never marked as replaced"
                )]
                grid.get_file().commit(edit.retry_on_conflict()).await?;
            }
            _ => {}
        }
        // This sync has itself changed the modification time, and perhaps the mode.
        let was_different = (directory.initial_state.as_ref())
            .is_some_and(|initial_state| !properties.matches_description(initial_state));
        match is_changed && was_different {
            true => self.report_action(&path, Action::SetAttributes),
            false => Ok(()),
        }
    }
}
