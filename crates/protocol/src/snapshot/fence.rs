//! A share's durable refusal of stale bodies, which keeps liars from changing a snapshot that was read.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Hash, SignedRoot, Stamp, Version, VersionByte, encode_to_vec};

use crate::FenceCertificate;

/// The feature level from which readers request fences and servers store them.
pub const SNAPSHOT_FENCE_FEATURE_LEVEL: u32 = 1;
/// The first byte of a stored fence. No control record or damage record starts with it.
const FENCE_TAG: u8 = 0x41;

/// What a [`crate::HeadRequest`] needs for a snapshot. The first two variants have the encoding of a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum SnapshotAccess {
    /// The request reads no snapshot.
    #[default]
    None,
    /// The share refuses, as if it were syncing, until it votes and its server's catalog is durable.
    Read,
    /// Like [`Self::Read`], and the share first raises its [`SnapshotFence`] to this serial, durably. The
    /// request must carry the reader's root, or the fence of a lagging share would cover that version.
    Fence(Stamp),
}

/// The bodies that a share refuses even if a takeover, a recovery, a sync or a handover repeats them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SnapshotFence {
    /// The share refuses a body that a snapshot with this serial or a lower one would show.
    pub serial: Stamp,
    /// The version and digest of a body with too many holders for any snapshot read to have excluded it.
    pub exempt_body: Option<(Version, Hash)>,
    /// The latest complete certificate that a reader has sent.
    pub certificate: Option<Arc<FenceCertificate>>,
}

impl SnapshotFence {
    /// Returns the serial for a share's report. It is 0 if no successor of `latest_root` can be below it, so
    /// that a fence which few members have does not keep their digests apart.
    pub fn get_reported_serial(&self, latest_root: Option<&Arc<SignedRoot>>) -> Stamp {
        match latest_root.is_some_and(|root| root.is_final_in_snapshot(self.serial)) {
            true => Stamp(0),
            false => self.serial,
        }
    }

    /// Returns the bytes that precede the control record. The default fence has none.
    pub fn encode_prefix(&self) -> Vec<u8> {
        if *self == Self::default() { Vec::new() } else { encode_to_vec(&(FENCE_TAG, self)) }
    }

    /// Decodes the fence at the start of `bytes`, and advances them to the control record.
    pub(crate) fn decode_prefix(bytes: &mut &[u8]) -> io::Result<Self> {
        match bytes.first() {
            Some(&FENCE_TAG) => Ok(<(VersionByte<FENCE_TAG>, Self)>::deserialize(bytes)?.1),
            _ => Ok(Self::default()),
        }
    }
}
