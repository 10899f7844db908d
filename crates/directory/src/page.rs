//! The bytes of a directory's pages.
//!
//! Every page is `header (8) | level (1) | record count (2) | records | zeros`, and a record is
//! `key length (2) | value length (2) | key | value`, in little-endian order. Only the header of
//! page 0 has a state and a free list; a free page uses the same field for the next free page.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes};
use truckee_format::encode_to_vec;

use crate::{Error, Result};

pub(crate) const FORMAT_VERSION: u8 = 2;
/// Format 1 has the same layout, without intents.
const OLDEST_FORMAT_VERSION: u8 = 1;
/// The bit of a value length that marks an intent.
const INTENT_FLAG: u16 = 1 << 15;
/// One page is one segment.
pub(crate) const PAGE_BYTES: usize = 4096;
/// The longest key and value of one record. Each half of a split page then fits a page.
pub(crate) const MAX_RECORD_BYTES: usize = 1024;
const MAGIC: [u8; 2] = *b"td";
const PREFIX_BYTES: usize = 11;
const MAX_LEVEL: u8 = 24;

/// The position of a page in the file. The root is page 0.
pub(crate) type PageIndex = u32;

/// Which changes a directory accepts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DirectoryState {
    #[default]
    Active,
    /// It is in the trash, and takes no new entries.
    Removed,
    /// Its files are being deleted, and it never changes again.
    Purging,
    /// Only in a header: an intent holds the state.
    InIntent,
}

/// In a branch, `value` is the index of the child with the keys from `key` on. The first key of a
/// branch is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Record {
    pub(crate) key: Bytes,
    pub(crate) value: Bytes,
    pub(crate) is_intent: bool,
}

impl Record {
    pub(crate) fn new(key: Bytes, value: Bytes) -> Self {
        Self { key, value, is_intent: false }
    }

    pub(crate) fn for_child(key: Bytes, child: PageIndex) -> Self {
        Self::new(key, Bytes::copy_from_slice(&child.to_le_bytes()))
    }

    pub(crate) fn get_child(&self) -> PageIndex {
        self.value.as_ref().get_u32_le()
    }

    pub(crate) fn count_bytes(&self) -> usize {
        4 + self.key.len() + self.value.len()
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Page {
    /// Whether the stored page has an older format. Encoding it upgrades it.
    pub(crate) has_old_format: bool,
    pub(crate) state: DirectoryState,
    /// The next page on the free list, or 0.
    pub(crate) next_free: PageIndex,
    /// 0 for a leaf.
    pub(crate) level: u8,
    /// Strictly ascending by key.
    pub(crate) records: Vec<Record>,
}

impl Page {
    pub(crate) fn count_bytes(&self) -> usize {
        PREFIX_BYTES + self.records.iter().map(Record::count_bytes).sum::<usize>()
    }

    pub(crate) fn encode(&self) -> Bytes {
        let count = self.records.len() as u16;
        let mut bytes =
            encode_to_vec(&(MAGIC, FORMAT_VERSION, self.state, self.next_free, self.level, count));
        for Record { key, value, is_intent } in &self.records {
            bytes.put_u16_le(key.len() as u16);
            bytes.put_u16_le(value.len() as u16 | if *is_intent { INTENT_FLAG } else { 0 });
            bytes.put_slice(key);
            bytes.put_slice(value);
        }
        assert!(bytes.len() <= PAGE_BYTES, "an overfull page is split before it is stored");
        bytes.resize(PAGE_BYTES, 0);
        bytes.into()
    }

    pub(crate) fn decode(bytes: Bytes) -> Result<Self> {
        if bytes.len() != PAGE_BYTES || bytes[..2] != MAGIC {
            return Err(Error::Malformed("a page is missing or has no header"));
        }
        if !(OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&bytes[2]) {
            return Err(Error::UnsupportedFormat(bytes[2]));
        }
        Self::decode_fields(bytes).ok_or(Error::Malformed("a page has invalid records"))
    }

    fn decode_fields(mut bytes: Bytes) -> Option<Self> {
        let has_old_format = bytes[2] < FORMAT_VERSION;
        let (state, next_free, level, count): (_, _, u8, u16) =
            borsh::from_slice(&bytes.split_to(PREFIX_BYTES)[3..]).ok()?;
        let decode_record = |_| {
            let key_length = usize::from(bytes.try_get_u16_le().ok()?);
            let value_field = bytes.try_get_u16_le().ok()?;
            let value_length = usize::from(value_field & !INTENT_FLAG);
            let is_valid = key_length + value_length <= bytes.len().min(MAX_RECORD_BYTES)
                && (level == 0 || value_length == 4);
            is_valid.then(|| Record {
                key: bytes.split_to(key_length),
                value: bytes.split_to(value_length),
                is_intent: value_field & INTENT_FLAG != 0,
            })
        };
        let records: Vec<Record> = (0..count).map(decode_record).collect::<Option<_>>()?;
        let is_valid = level <= MAX_LEVEL
            && records.is_sorted_by(|left, right| left.key < right.key)
            && (level == 0 || records.first()?.key.is_empty());
        is_valid.then_some(Self { has_old_format, state, next_free, level, records })
    }
}
