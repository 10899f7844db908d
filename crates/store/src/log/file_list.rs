//! The file list of a batch, which limits the loss if the batches before it are damaged.
//!
//! A batch lists the files of every earlier batch that overlaps the page of its predecessor's header.
//! So if any one page of the log is lost, the next header names all affected files.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, PublicKey, VersionByte};

use crate::disk::PAGE_BYTES;
use crate::{Result, StoreError};

/// The length of a list without files.
const EMPTY_LIST_BYTES: usize = 13;
/// The length of each file in a list.
const LISTED_FILE_BYTES: usize = 40;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct EarlierFiles {
    version: VersionByte<3>,
    /// The stream offset of the first batch that the list covers.
    start_offset: u64,
    /// Each file with the stream offset at which its last batch ends, ascending.
    files: Vec<(FileId, u64)>,
}

impl EarlierFiles {
    /// Returns a list that covers nothing before `start_offset`.
    pub fn new(start_offset: u64) -> Self {
        Self { version: VersionByte, start_offset, files: Vec::new() }
    }

    pub fn get_encoded_bytes(&self) -> usize {
        EMPTY_LIST_BYTES + LISTED_FILE_BYTES * self.files.len()
    }

    /// Adds the batch at the stream offsets `batch`, and drops those that end before its first page.
    pub fn add_batch(&mut self, batch: Range<u64>, file_ids: impl IntoIterator<Item = FileId>) {
        let page_start = batch.start - batch.start % PAGE_BYTES as u64;
        for (_, end_offset) in self.files.extract_if(.., |file| file.1 <= page_start) {
            self.start_offset = self.start_offset.max(end_offset);
        }
        self.files.extend(file_ids.into_iter().map(|file_id| (file_id, batch.end)));
        self.files.sort_unstable_by_key(|&(file_id, end_offset)| (file_id, !end_offset));
        self.files.dedup_by_key(|file| file.0);
    }

    /// Returns the files of the batches from `offset` on, if the list covers them.
    pub fn list_files_from(&self, offset: u64) -> Option<Vec<FileId>> {
        let later = self.files.iter().filter(|file| file.1 > offset);
        (self.start_offset <= offset).then(|| later.map(|file| file.0).collect())
    }
}

pub(super) enum FileList {
    /// Log version 2: the batch's own file ids, without a version byte.
    Own(Vec<FileId>),
    /// Its length is odd.
    Earlier(EarlierFiles),
}

impl FileList {
    /// Decodes `bytes`, whose checksum is valid.
    pub fn decode_bytes(bytes: &[u8]) -> Result<Self> {
        if let (keys, []) = bytes.as_chunks() {
            return Ok(Self::Own(keys.iter().map(|key| FileId(PublicKey(*key))).collect()));
        }
        let convert_error = |cause| StoreError::from_decode_error("a log batch's file list", cause);
        borsh::from_slice(bytes).map(Self::Earlier).map_err(convert_error)
    }
}
