//! The states in which the model may refuse a call. If several errors apply, any one is valid.

use std::collections::BTreeSet;

use super::model::{Entry, Model, Object, Owner};
use super::{
    Call, Change, Conditions, Id, Kind, Location, Operation, Refusal, Removal, Replacement,
};

/// Returns the location whose entry `call` needs, and the one that it adds or replaces.
pub(super) fn get_locations(call: &Call) -> (Option<Location>, Option<Location>) {
    match *call {
        Call::LookUp(source) | Call::CheckBase(source, _) | Call::Remove(source, _) => {
            (Some(source), None)
        }
        Call::Create(target, _)
        | Call::Put(target, _)
        | Call::Link(_, target)
        | Call::RestoreLink(_, target)
        | Call::Restore(_, target) => (None, Some(target)),
        Call::Rename(source, target, _) => (Some(source), Some(target)),
        _ => (None, None),
    }
}

impl Model {
    pub(super) fn allows_refusal(&self, operation: &Operation, refusal: Refusal) -> bool {
        let Operation { call, conditions, .. } = operation;
        let (source_location, target_location) = get_locations(call);
        let [source, target] =
            [source_location, target_location].map(|location| self.find_entry(location?));
        let get_kind = |entry: Entry| self.objects[&entry.object].kind;
        let mut objects = call.list_descriptors().into_iter().map(|id| self.resolve_descriptor(id));
        match (refusal, call) {
            (Refusal::Busy, _) => *conditions != Conditions::Sequential,
            (Refusal::Stale | Refusal::Dropped, _) => {
                *conditions == Conditions::Faulty
                    || objects.any(|object| self.is_purged(object))
                    || refusal == Refusal::Stale && self.has_conflict(operation)
            }
            (
                Refusal::NotFound,
                Call::Restore(object, (parent, _)) | Call::Purge(object, parent),
            ) if !self.is_in_trash(*object, *parent) => true,
            (Refusal::NotFound, Call::RestoreLink(..)) => true,
            (Refusal::NotFound, _) => {
                source_location.is_some() && source.is_none()
                    || objects.any(|object| self.is_removed_directory(object))
            }
            (
                Refusal::Exists,
                Call::Create(..)
                | Call::Link(..)
                | Call::Restore(..)
                | Call::RestoreLink(..)
                | Call::Rename(_, _, Replacement::Nothing),
            ) => target.is_some(),
            (Refusal::NotEmpty, Call::Remove(_, Removal::EmptyDirectory)) => {
                source.is_some_and(|entry| self.owns_entries(entry))
            }
            (Refusal::NotEmpty, Call::Rename(..)) => {
                target.is_some_and(|entry| self.owns_entries(entry))
            }
            (Refusal::WrongKind, Call::Remove(_, removal)) => matches!(
                (removal, source.map(get_kind)),
                (Removal::File, Some(Kind::Directory))
                    | (Removal::EmptyDirectory, Some(Kind::File))
            ),
            (Refusal::WrongKind, Call::Rename(..)) => {
                // To Linux, a link to a directory is a symbolic link.
                source.zip(target).is_some_and(|(old, new)| {
                    get_kind(old) != get_kind(new)
                        || get_kind(old) == Kind::Directory && old.is_link != new.is_link
                })
            }
            (Refusal::Cycle, Call::Rename(_, (directory, _), _)) => source.is_some_and(|entry| {
                let is_onto_owner = |old: Entry| old.object == entry.object && !old.is_link;
                let parent = self.resolve_descriptor(source_location.expect("source exists").0);
                let directory = self.resolve_descriptor(*directory);
                // A rename within one directory changes no ancestry.
                (directory != parent && self.is_reachable(directory, entry.object))
                    || (entry.is_link && target.is_some_and(is_onto_owner))
            }),
            _ => false,
        }
    }

    /// Returns whether another client's change explains `ESTALE`. A change of mode never does, and
    /// appends and changes under a lock conflict only with a save that replaces or moves the file.
    fn has_conflict(&self, operation: &Operation) -> bool {
        let has_unknown_base = operation.conditions == Conditions::SharedProcess;
        match operation.call {
            Call::Rename(..) | Call::Remove(_, Removal::File) if has_unknown_base => true,
            Call::Update(file, ref change) => {
                let descriptor = self.descriptors[&file];
                let Object { replacer, is_backup, .. } = *self.objects[&descriptor.object];
                let depends_on_contents =
                    matches!(change, Change::Write(..) | Change::Truncate(_) | Change::Rewrite(_));
                replacer.is_some()
                    || (descriptor.is_displaced || has_unknown_base && descriptor.has_extended_name)
                        && !matches!(change, Change::SetMode(_))
                    || depends_on_contents
                        && (descriptor.may_conflict || has_unknown_base || is_backup)
            }
            // The entry is a link to a freed file.
            Call::LookUp(location) => {
                self.find_entry(location).is_some_and(|entry| self.is_purged(entry.object))
            }
            Call::Restore(object, _) => {
                self.objects.contains_key(&object) && self.is_purged(object)
            }
            Call::Rename(_, target, Replacement::Base(base))
            | Call::Rename(target, _, Replacement::Backup(base)) => {
                let base = self.descriptors[&base];
                base.may_conflict
                    || self.find_entry(target).is_none_or(|entry| entry.object != base.object)
            }
            _ => false,
        }
    }

    fn is_purged(&self, object: Id) -> bool {
        self.list_ancestors(object).any(|id| self.objects[&id].owner == Owner::Purged)
    }

    fn is_removed_directory(&self, object: Id) -> bool {
        let is_removed = |id| matches!(self.objects[&id].owner, Owner::Trash(_) | Owner::Purged);
        self.objects[&object].kind == Kind::Directory && self.list_ancestors(object).any(is_removed)
    }

    /// Returns whether `object` is below `start`, through owning entries, links or trash.
    fn is_reachable(&self, object: Id, start: Id) -> bool {
        let (mut visited, mut pending) = (BTreeSet::new(), vec![start]);
        while let Some(directory) = pending.pop() {
            if visited.insert(directory) {
                pending.extend(self.list_entries(directory).map(|(_, entry)| entry.object));
            }
        }
        self.list_ancestors(object).any(|id| visited.contains(&id))
    }
}
