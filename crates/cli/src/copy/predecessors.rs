//! Records which files a copy by `recode` has replaced, so that `snapshot restore` recognizes it.
//!
//! The copy's version 1 is empty. Its metadata has the attributes, [`FIELD_TYPE`], and the first bytes
//! of those files' identifiers, newest first. No later version has room for them.

use std::time::SystemTime;

use anyhow::Result;
use truckee_client::{File, FileId, MAX_METADATA_BYTES, Version};
use truckee_directory::Attributes;
use truckee_format::HISTORY_LENGTH;

const FIELD_TYPE: u8 = b'p';

pub type IdPrefix = [u8; 8];

pub fn get_id_prefix(file_id: FileId) -> IdPrefix {
    *file_id.0.0.first_chunk().expect("an identifier has over 8 bytes")
}

/// Returns the files that `file` has replaced. Servers forget them after [`HISTORY_LENGTH`] versions.
pub async fn fetch_predecessors(file: &File) -> Result<Vec<IdPrefix>> {
    if !(2..=HISTORY_LENGTH).contains(&file.get_status().await?.version.0) {
        return Ok(Vec::new());
    }
    let metadata = Box::pin(file.fetch_past_status(Version(1))).await?.metadata;
    Ok(match metadata.strip_prefix(&Attributes::from_metadata(&metadata).to_metadata()[..]) {
        Some([FIELD_TYPE, prefixes @ ..]) => prefixes.as_chunks().0.to_vec(),
        _ => Vec::new(),
    })
}

/// Returns the metadata of version 1 of a copy of `file`, with as many predecessors as fit.
pub async fn build_first_metadata(file: &File, attributes: Attributes) -> Vec<u8> {
    // The copy is correct without the earlier ones, whose record a full server may have dropped.
    let mut prefixes = fetch_predecessors(file).await.unwrap_or_default();
    prefixes.insert(0, get_id_prefix(file.get_capability().get_file_id()));
    let change_time = SystemTime::now();
    // Fields can follow only a rewrite time.
    let attributes = Attributes { change_time, rewrite_time: Some(change_time), ..attributes };
    let mut metadata = [attributes.to_metadata(), vec![FIELD_TYPE]].concat();
    prefixes.truncate((MAX_METADATA_BYTES - metadata.len()) / size_of::<IdPrefix>());
    metadata.extend(prefixes.as_flattened());
    metadata
}
