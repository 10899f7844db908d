//! Extended attributes. They are segments of the file's hash tree, past its end, so servers store,
//! repair and retain them like its contents.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use truckee_format::{
    EXTENDED_ATTRIBUTE_OFFSET, Encoding, MAX_EXTENDED_ATTRIBUTE_BYTES, SegmentRange, encode_to_vec,
};
use truckee_quorum::TreeSource;
use truckee_transport::Lane;

use crate::lease::CacheScope;
use crate::range_reader::RangeReader;
use crate::{Edit, Error, File, Result, VersionView};

/// The limits of Linux for one attribute.
const MAX_NAME_BYTES: u64 = 255;
const MAX_VALUE_BYTES: u64 = 64 << 10;

/// A file's extended attributes, by name.
///
/// A name has 1 to 255 bytes and no NUL, and a value at most 64 KiB. Together they have at most
/// 128 KiB, including 8 bytes for each attribute and 4 for their count.
pub type ExtendedAttributes = BTreeMap<Vec<u8>, Vec<u8>>;

type UpdateFunction = dyn Fn(&mut ExtendedAttributes) -> Result<()> + Send + Sync;

#[derive(Clone)]
pub(crate) struct ExtendedAttributeUpdate(Arc<UpdateFunction>);

impl std::fmt::Debug for ExtendedAttributeUpdate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ExtendedAttributeUpdate")
    }
}

impl ExtendedAttributeUpdate {
    /// Returns the encoded attributes that replace `previous`, or `None` if they are equal.
    pub(crate) fn compute_bytes(&self, previous: &ExtendedAttributes) -> Result<Option<Bytes>> {
        let mut attributes = previous.clone();
        // A panic must not end the task that commits every edit of the file.
        let result = catch_unwind(AssertUnwindSafe(|| self.0(&mut attributes)));
        let reason = "the function of update_extended_attributes has panicked";
        result.unwrap_or(Err(Error::Rejected { reason }))?;
        (attributes != *previous).then(|| encode_attributes(&attributes)).transpose()
    }
}

/// An empty map has no bytes.
fn encode_attributes(attributes: &ExtendedAttributes) -> Result<Bytes> {
    for (name, value) in attributes {
        if name.is_empty() || name.contains(&0) {
            return Err(Error::Rejected {
                reason: "an extended attribute's name is empty or contains NUL",
            });
        }
        Error::check_limit(
            "the byte count of an extended attribute's name",
            name.len() as u64,
            MAX_NAME_BYTES,
        )?;
        Error::check_limit(
            "the byte count of an extended attribute's value",
            value.len() as u64,
            MAX_VALUE_BYTES,
        )?;
    }
    let bytes = if attributes.is_empty() { Vec::new() } else { encode_to_vec(attributes) };
    let limit = MAX_EXTENDED_ATTRIBUTE_BYTES.into();
    Error::check_limit("the byte count of the extended attributes", bytes.len() as u64, limit)?;
    Ok(bytes.into())
}

/// Returns the segments that `byte_count` bytes of encoded attributes occupy.
pub(crate) fn locate_extended_attributes(encoding: &Encoding, byte_count: u64) -> SegmentRange {
    encoding.locate_bytes(EXTENDED_ATTRIBUTE_OFFSET, EXTENDED_ATTRIBUTE_OFFSET + byte_count)
}

impl RangeReader<'_> {
    /// Returns the attributes in the tree of `source`, whose root has `byte_count` of them.
    pub(crate) async fn fetch_extended_attributes(
        &self,
        source: &TreeSource,
        byte_count: u32,
    ) -> Result<ExtendedAttributes> {
        if byte_count == 0 {
            return Ok(ExtendedAttributes::new());
        }
        let segments = locate_extended_attributes(&self.remote.get_encoding(), byte_count.into());
        let plaintext = self.fetch_plaintext(source, segments).await?;
        borsh::from_slice(&plaintext[..byte_count as usize])
            .map_err(|_| Error::Rejected { reason: "the file's extended attributes are malformed" })
    }
}

impl Edit {
    /// Applies `update` to the extended attributes of the version that the edit follows. An error from
    /// it fails the edit. It runs once for each attempt.
    ///
    /// The edit gets a version of its own, and respects other clients' leases. It keeps the
    /// [`crate::ContentId`] unless it also has steps.
    pub fn update_extended_attributes(
        mut self,
        update: impl Fn(&mut ExtendedAttributes) -> Result<()> + Send + Sync + 'static,
    ) -> Self {
        self.extended_attributes = Some(ExtendedAttributeUpdate(Arc::new(update)));
        self
    }

    /// Returns the error, if any, of [`Edit::update_extended_attributes`] on a file that has `previous`.
    pub fn check_extended_attributes(&self, previous: &ExtendedAttributes) -> Result<()> {
        self.extended_attributes
            .iter()
            .try_for_each(|update| update.compute_bytes(previous).map(drop))
    }
}

impl VersionView {
    /// Returns the extended attributes of this version. It sends nothing if there are none.
    pub async fn read_extended_attributes(&self) -> Result<ExtendedAttributes> {
        let (reader, source) =
            (self.file.get_range_reader()?, self.build_source(Lane::Interactive));
        let result =
            reader.fetch_extended_attributes(&source, self.root.extended_attribute_bytes).await;
        self.file.explain_fetch_result(&source, result).await
    }
}

impl File {
    /// Returns the extended attributes of the latest version.
    pub async fn read_extended_attributes(&self) -> Result<ExtendedAttributes> {
        let view = self.build_view(self.fetch_root_in_scope(CacheScope::Attributes).await?)?;
        match view.read_extended_attributes().await {
            // A writer has replaced the version before its segments were read.
            Err(Error::Unavailable(_))
                if self.shared.remote.get_highest_version() > view.root.version =>
            {
                self.pin_latest().await?.view.read_extended_attributes().await
            }
            result => result,
        }
    }
}
