//! Adds an edit's change of the extended attributes to its plan.

use std::sync::Arc;

use bytes::Bytes;
use truckee_format::{EXTENDED_ATTRIBUTE_OFFSET, SignedRoot};
use truckee_quorum::TreeSource;
use truckee_transport::Lane;

use super::host::WriteContext;
use super::plan::Plan;
use crate::range_reader::RangeReader;
use crate::{Edit, Error, Result};

/// Fails if contents of `size` bytes would overlap `attribute_bytes` of extended attributes.
pub(super) fn check_attribute_overlap(size: u64, attribute_bytes: u32) -> Result<u64> {
    if attribute_bytes > 0 {
        Error::check_limit(
            "the size of a file with extended attributes",
            size,
            EXTENDED_ATTRIBUTE_OFFSET,
        )?;
    }
    Ok(size)
}

/// Returns the new byte count of the extended attributes, or `None` if `edit` keeps those of `head`.
pub(super) async fn plan_extended_attributes(
    context: &WriteContext,
    head: Option<&Arc<SignedRoot>>,
    edit: &Edit,
    plan: &mut Plan,
) -> Result<Option<u32>> {
    let WriteContext { remote, key, timeout, cache, .. } = context;
    let old_byte_count = head.map_or(0, |root| root.extended_attribute_bytes);
    let data = match &edit.extended_attributes {
        _ if edit.deletes_file => Some(Bytes::new()),
        None => None,
        Some(update) => {
            let reader = RangeReader { remote, cache, key: key.get_read_key() };
            let source = TreeSource::from_root(head, Lane::Interactive, *timeout);
            update.compute_bytes(
                &Box::pin(reader.fetch_extended_attributes(&source, old_byte_count)).await?,
            )?
        }
    };
    let Some(data) = data else { return Ok(None) };
    let byte_count = data.len() as u32;
    check_attribute_overlap(plan.get_size(), byte_count)?;
    plan.replace_extended_attributes(old_byte_count, data);
    Ok(Some(byte_count))
}
