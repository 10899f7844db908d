//! A change to some of a file's extended attributes, which leaves the others as they are.

use std::collections::BTreeMap;

use bytes::Bytes;
use truckee_client::{Edit, ExtendedAttributes};

/// The new value of each changed name, or `None` if it is removed.
#[derive(Clone, Default)]
pub(crate) struct ExtendedAttributeChanges(pub(crate) BTreeMap<Vec<u8>, Option<Bytes>>);

impl ExtendedAttributeChanges {
    pub(crate) fn update_attributes(&self, attributes: &mut ExtendedAttributes) {
        for (name, value) in &self.0 {
            match value {
                Some(value) => attributes.insert(name.clone(), value.to_vec()),
                None => attributes.remove(name),
            };
        }
    }

    /// Makes `edit` apply the changes to the extended attributes of its parent version.
    pub(crate) fn extend_edit(self, edit: Edit) -> Edit {
        if self.0.is_empty() {
            return edit;
        }
        edit.update_extended_attributes(move |attributes| {
            self.update_attributes(attributes);
            Ok(())
        })
    }
}
