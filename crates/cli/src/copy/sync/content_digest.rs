//! Hashes the bytes of a local copy, independently of which zeros are holes.

use std::io;

use futures::TryStreamExt;
use truckee_directory::SourceFingerprint;

use crate::copy::open_file::{BLOCK_BYTES, OpenFile, skip_holes};

pub type ContentDigest = SourceFingerprint;

/// Hashes the blocks that are not all zeros, and their offsets. The digest omits the size.
#[derive(Default)]
pub struct ContentHasher {
    data: blake3::Hasher,
    offsets: blake3::Hasher,
}

impl ContentHasher {
    /// Adds the next extent. `offset` is a multiple of [`BLOCK_BYTES`].
    pub fn add_extent(&mut self, offset: u64, data: &bytes::Bytes) {
        for (start, run) in truckee_client::split_at_zeros(offset, data, BLOCK_BYTES) {
            self.data.update(&run);
            for block_offset in (start..start + run.len() as u64).step_by(BLOCK_BYTES) {
                self.offsets.update(&block_offset.to_le_bytes());
            }
        }
    }

    pub fn finish_digest(mut self) -> ContentDigest {
        let hash = self.offsets.update(self.data.finalize().as_bytes()).finalize();
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

pub async fn compute_content_digest(file: &OpenFile) -> io::Result<ContentDigest> {
    let mut hasher = ContentHasher::default();
    let mut extents = skip_holes(file.data.stream_range(0..file.description.size));
    while let Some((offset, data)) = extents.try_next().await? {
        hasher.add_extent(offset, &data);
    }
    Ok(hasher.finish_digest())
}
