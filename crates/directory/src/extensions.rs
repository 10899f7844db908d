//! The entries whose names extend another name, as `f~` and `f.1` extend `f`.
//!
//! A program moves a file to such a name while it saves. So whether a missing name may be created
//! can depend on them.

use truckee_client::FileId;

use crate::entry::KeySpace;
use crate::page::Record;
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Entry, Error, Precondition, Result};

/// Only the first extensions of a name count, in byte order.
const MAX_EXTENSION_COUNT: usize = 64;

/// Identifies the names and files of the extensions of one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExtensionDigest([u8; 32]);

impl Tree<'_> {
    /// Returns the extensions of `name` that do not refer to `excluded_id`, and their digest.
    fn scan_extensions(
        &self,
        name: &[u8],
        excluded_id: Option<FileId>,
    ) -> TreeResult<(Vec<Record>, ExtensionDigest)> {
        let (prefix, mut hasher) = (KeySpace::Name.build_key(name), blake3::Hasher::new());
        let mut records = Vec::new();
        for record in self.scan_prefixed_values(&prefix, &prefix, MAX_EXTENSION_COUNT + 1)? {
            let file_id = self.decode_entry(&record.key[1..], &record.value)?.file_id;
            if Some(file_id) != excluded_id && records.len() < MAX_EXTENSION_COUNT {
                hasher.update(&file_id.0.0).update(blake3::hash(&record.key).as_bytes());
                records.push(record);
            }
        }
        Ok((records, ExtensionDigest(hasher.finalize().into())))
    }
}

impl ExtensionDigest {
    /// Fails unless `name` has these extensions in `tree`, apart from `incoming_id`.
    pub(crate) fn check_tree(
        self,
        tree: &Tree,
        name: &[u8],
        incoming_id: FileId,
    ) -> TreeResult<()> {
        let is_unchanged = tree.scan_extensions(name, Some(incoming_id))?.1 == self;
        Ok(is_unchanged.then_some(()).ok_or_else(|| Error::EntryChanged(name.to_vec()))?)
    }
}

impl Directory {
    /// Returns the first 64 entries whose names extend `name`, and the precondition that they are
    /// unchanged and `name` is missing. It skips `incoming_id`, the file that is to get that name.
    pub async fn list_extensions(
        &self,
        name: &[u8],
        incoming_id: Option<FileId>,
    ) -> Result<(Vec<Entry>, Precondition)> {
        self.read_tree(|tree| {
            let (records, digest) = tree.scan_extensions(name, incoming_id)?;
            let entries = records.iter().map(|record| self.decode_listed_entry(tree, record));
            Ok((entries.collect::<TreeResult<_>>()?, Precondition::AbsentWithExtensions(digest)))
        })
        .await
    }
}
