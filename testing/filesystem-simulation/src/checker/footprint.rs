//! Tells which calls commute, so that the search can postpone a call whose outcome is unknown.
//!
//! An error here could make the checker reject a valid history, but never accept an invalid one.

use super::model::Model;
use super::refusals::get_locations;
use super::{Call, Id, Kind, Name, Operation, Outcome, Refusal};

/// These names stand for a directory's trash and for its owner.
const TRASH: Name = Name('~', 0);
const OWNER: Name = Name('.', 0);

/// The parts of the model that an operation uses. Each is one name of a directory, or a whole object.
pub(super) struct Footprint(Vec<(Id, Option<Name>)>);

impl Footprint {
    pub(super) fn new(model: &Model, operation: &Operation) -> Self {
        let (call, mut parts) = (&operation.call, Vec::new());
        let (source, target) = get_locations(call);
        let mut uses_ancestors = matches!(operation.outcome, Outcome::Refused(_));
        let uses_objects = !call.is_read_only() || matches!(call, Call::CheckBase(..));
        for location in source.into_iter().chain(target) {
            parts.push((model.resolve_descriptor(location.0), Some(location.1)));
            // The lookup of a link fails once its file, or a directory above that, is purged.
            if operation.outcome == Outcome::Refused(Refusal::Stale)
                && let Some(entry) = model.find_entry(location)
            {
                parts.extend(model.list_ancestors(entry.object).map(|id| (id, Some(OWNER))));
            }
            if let Some(entry) = model.find_entry(location).filter(|_| uses_objects) {
                parts.push((entry.object, None));
                uses_ancestors |= model.objects[&entry.object].kind == Kind::Directory;
            }
        }
        if let Call::Restore(object, _) | Call::Purge(object, _) = *call {
            parts.push((object, None));
        }
        for descriptor in call.list_descriptors() {
            let object = model.resolve_descriptor(descriptor);
            if let Call::Purge(..) = call {
                parts.push((object, Some(TRASH)));
            } else if source.or(target).is_none() {
                parts.push((object, None));
            }
            if uses_ancestors {
                parts.extend(model.list_ancestors(object).map(|id| (id, Some(OWNER))));
            }
        }
        Self(parts)
    }

    pub(super) fn overlaps_footprint(&self, other: &Self) -> bool {
        self.0.iter().any(|(object, name)| {
            other.0.iter().any(|(other_object, other_name)| {
                object == other_object && name.zip(*other_name).is_none_or(|(a, b)| a == b)
            })
        })
    }
}
