//! A planned change in a form that another client can apply to a later version. It does no I/O.
//!
//! A change is a function of the records that it reads. So in any version in which those are unchanged,
//! it has the same result and writes the same records.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::encode_to_vec;

use crate::page::{DirectoryState, Record};
use crate::tree::{Tree, TreeResult};

/// A record's value and whether that is an intent, or `None` for a missing record.
type StoredValue = Option<(Vec<u8>, bool)>;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct KeyAccess {
    key: Vec<u8>,
    expected_digest: [u8; 32],
    /// It is `None` if the key was only read.
    new_value: Option<StoredValue>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ChangeSet {
    accesses: Vec<KeyAccess>,
    expected_state: DirectoryState,
    new_state: DirectoryState,
    has_changed_names: bool,
}

impl ChangeSet {
    pub(super) fn count_keys(&self) -> usize {
        self.accesses.len()
    }
}

fn compute_digest(value: &StoredValue) -> [u8; 32] {
    blake3::hash(&encode_to_vec(value)).into()
}

impl Tree<'_> {
    fn get_stored_value(&self, key: &[u8]) -> TreeResult<StoredValue> {
        Ok(self.get_record(key)?.map(|record| (record.value.to_vec(), record.is_intent)))
    }

    /// Returns all changes of the tree, if it has recorded its accesses and they name single keys.
    pub(super) fn take_change_set(&mut self) -> TreeResult<Option<ChangeSet>> {
        let Some(keys) = self.take_accessed_keys() else { return Ok(None) };
        let base = self.to_unchanged();
        let build_access = |key: Vec<u8>| {
            let (old_value, new_value) =
                (base.get_stored_value(&key)?, self.get_stored_value(&key)?);
            let expected_digest = compute_digest(&old_value);
            Ok(KeyAccess {
                key,
                expected_digest,
                new_value: (new_value != old_value).then_some(new_value),
            })
        };
        Ok(Some(ChangeSet {
            accesses: keys.into_iter().map(build_access).collect::<TreeResult<_>>()?,
            expected_state: base.get_header_state()?,
            new_state: self.get_header_state()?,
            has_changed_names: self.has_changed_names,
        }))
    }

    /// Applies `change_set`. Returns `false`, and changes nothing, if anything that it has read differs.
    pub(super) fn apply_change_set(&mut self, change_set: &ChangeSet) -> TreeResult<bool> {
        self.require_leaves(change_set.accesses.iter().map(|access| &access.key[..]))?;
        if self.get_header_state()? != change_set.expected_state {
            return Ok(false);
        }
        for access in &change_set.accesses {
            if compute_digest(&self.get_stored_value(&access.key)?) != access.expected_digest {
                return Ok(false);
            }
        }
        for KeyAccess { key, new_value, .. } in &change_set.accesses {
            match new_value.clone() {
                Some(Some((value, is_intent))) => self.put_record(Record {
                    key: key.clone().into(),
                    value: value.into(),
                    is_intent,
                })?,
                Some(None) => self.remove_record(key)?,
                None => {}
            }
        }
        self.has_changed_names |= change_set.has_changed_names;
        self.set_header_state(change_set.new_state).map(|()| true)
    }
}
