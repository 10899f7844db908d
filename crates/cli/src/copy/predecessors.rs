//! Records which files a copy by `recode` has replaced, so that `snapshot restore` recognizes it.
//!
//! The copy's version 1 is empty. Its metadata has the attributes, [`FIELD_TYPE`], and the first bytes
//! of those files' identifiers, newest first. No later version has room for them.
//! Where that record is lost or too short, the [`Lineage`] of the write capabilities decides.

use std::time::SystemTime;

use anyhow::Result;
use truckee_client::{File, FileId, MAX_METADATA_BYTES, Version};
use truckee_directory::{Attributes, Entry, Lineage};
use truckee_format::HISTORY_LENGTH;

const FIELD_TYPE: u8 = b'p';
const MAX_ATTEMPT_COUNT: usize = 3;

pub type IdPrefix = [u8; 8];

pub fn get_id_prefix(file_id: FileId) -> IdPrefix {
    *file_id.0.0.first_chunk().expect("an identifier has over 8 bytes")
}

/// Returns the metadata of version 1, or `None` if full servers have dropped its record. An outage gives
/// the same error, so only repeated failures between successful reads of the file show that.
async fn fetch_first_metadata(file: &File) -> Result<Option<Vec<u8>>> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        if let Ok(status) = Box::pin(file.fetch_past_status(Version(1))).await {
            return Ok(Some(status.metadata));
        }
        file.get_status().await?;
    }
    Ok(None)
}

/// What is known of the files that one file has replaced.
#[derive(Clone, Default)]
pub struct Predecessors {
    pub prefixes: Vec<IdPrefix>,
    /// The file's own, unless the file is known to be no copy.
    pub lineage: Option<Lineage>,
}

impl Predecessors {
    /// Returns the number of conversions that lead to the file from that of `original`, if it is a copy of that.
    pub fn count_conversions_since(&self, original: &Entry) -> Option<usize> {
        let index = self.prefixes.iter().position(|it| *it == get_id_prefix(original.file_id));
        let count_by_lineage = || self.lineage?.count_conversions_since(find_lineage(original)?);
        // Within the length of the list, a file that it lacks is on another branch of the family.
        index
            .map(|index| index + 1)
            .or_else(|| count_by_lineage().filter(|count| *count > self.prefixes.len()))
    }
}

/// Returns whether both entries have write secrets of one family. Unlike a list of predecessors, that shows
/// that the creator of one file had the write capability of the other.
pub fn is_same_family(entry: &Entry, other_entry: &Entry) -> bool {
    let lineages = find_lineage(entry).zip(find_lineage(other_entry));
    lineages.is_some_and(|(lineage, other)| lineage.family_id == other.family_id)
}

pub fn find_lineage(entry: &Entry) -> Option<Lineage> {
    Lineage::from_capability(&entry.get_capability().ok()?)
}

/// Returns the files that `file` has replaced. Servers forget version 1 after [`HISTORY_LENGTH`] versions.
pub async fn fetch_predecessors(file: &File) -> Result<Predecessors> {
    let lineage = Lineage::from_capability(file.get_capability());
    let metadata = match file.get_status().await?.version.0 {
        ..2 => return Ok(Predecessors::default()),
        2..=HISTORY_LENGTH => fetch_first_metadata(file).await?,
        _ => None,
    };
    let Some(metadata) = metadata else {
        return Ok(Predecessors { prefixes: Vec::new(), lineage });
    };
    Ok(match metadata.strip_prefix(&Attributes::from_metadata(&metadata).to_metadata()[..]) {
        // The list may be cut, or begin at a copy whose own list was lost.
        Some([FIELD_TYPE, prefixes @ ..]) => {
            Predecessors { prefixes: prefixes.as_chunks().0.to_vec(), lineage }
        }
        _ => Predecessors::default(),
    })
}

/// Returns the metadata of version 1 of a copy of `file`, with as many predecessors as fit.
pub async fn build_first_metadata(file: &File, attributes: Attributes) -> Result<Vec<u8>> {
    let mut prefixes = fetch_predecessors(file).await?.prefixes;
    prefixes.insert(0, get_id_prefix(file.get_capability().get_file_id()));
    let change_time = SystemTime::now();
    // Fields can follow only a rewrite time.
    let attributes = Attributes { change_time, rewrite_time: Some(change_time), ..attributes };
    let mut metadata = [attributes.to_metadata(), vec![FIELD_TYPE]].concat();
    prefixes.truncate((MAX_METADATA_BYTES - metadata.len()) / size_of::<IdPrefix>());
    metadata.extend(prefixes.as_flattened());
    Ok(metadata)
}
