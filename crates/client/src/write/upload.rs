//! Collects one proposal's records, inline while they fit and in a staging otherwise.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{
    Blob, EncodedSegments, Payload, RecordRun, ShareIndex, WriteKey, compute_changes,
};
use truckee_protocol::MAX_INLINE_BYTES;
use truckee_quorum::RemoteFile;

use super::stager::StagingQuorum;
use super::{StagedBlocks, Stager};
use crate::{Error, Result};

/// Where every share finds its records for one proposal.
#[derive(Default)]
pub(super) struct Records {
    inline_runs: Vec<(u64, EncodedSegments)>,
    staged: Option<Arc<StagedBlocks>>,
}

impl Records {
    pub(super) fn build_payload(&self, index: ShareIndex) -> Payload {
        let build_run = |(first_segment, encoded): &(u64, EncodedSegments)| RecordRun {
            first_segment: *first_segment,
            records: Blob(encoded.shares[index.as_usize()].clone()),
        };
        Payload {
            staging: self.staged.as_ref().map(|staged| staged.staging_id),
            runs: self.inline_runs.iter().map(build_run).collect(),
        }
    }

    /// Returns the record bytes that the proposal carries to each share.
    pub(super) fn count_inline_bytes(&self) -> u64 {
        self.inline_runs.iter().map(|(_, encoded)| encoded.shares[0].len() as u64).sum()
    }

    /// Returns whether the proposal has neither inline nor staged records.
    pub(super) fn is_empty(&self) -> bool {
        self.inline_runs.is_empty() && self.staged.is_none()
    }

    /// Returns whether accepting the proposal takes space that a server has not given yet.
    pub(super) fn needs_space(&self) -> bool {
        !self.inline_runs.is_empty() && self.staged.is_none()
    }
}

pub(super) struct Upload<'a> {
    remote: &'a RemoteFile,
    key: &'a WriteKey,
    timeout: Duration,
    records: Records,
    inline_bytes: usize,
    stager: Option<Stager>,
    quorum: StagingQuorum,
    /// Whether records that fit inline are staged too.
    pub(super) forces_staging: bool,
}

impl<'a> Upload<'a> {
    /// With `staged`, all added segments must fit inline, because a proposal has one staging.
    pub(super) fn new(
        remote: &'a RemoteFile,
        key: &'a WriteKey,
        timeout: Duration,
        staged: Option<Arc<StagedBlocks>>,
    ) -> Self {
        Self {
            remote,
            key,
            timeout,
            records: Records { inline_runs: Vec::new(), staged },
            inline_bytes: 0,
            stager: None,
            quorum: StagingQuorum::Stored,
            forces_staging: false,
        }
    }

    pub(super) fn with_quorum(self, quorum: StagingQuorum) -> Self {
        Self { quorum, ..self }
    }

    /// Adds segments that follow all earlier ones and fit one request.
    pub(super) async fn add_segments(
        &mut self,
        first_segment: u64,
        encoded: EncodedSegments,
    ) -> Result<()> {
        self.inline_bytes += encoded.shares[0].len();
        self.records.inline_runs.push((first_segment, encoded));
        if self.records.staged.is_some() {
            let name = "the record byte count that a share gets besides the staging";
            Error::check_limit(name, self.inline_bytes as u64, MAX_INLINE_BYTES as u64)?;
        }
        if self.inline_bytes > MAX_INLINE_BYTES
            || (self.forces_staging && self.records.staged.is_none())
        {
            let stager = match &mut self.stager {
                Some(stager) => stager,
                None => {
                    let stager =
                        Stager::begin_with_quorum(self.remote, self.key, self.timeout, self.quorum);
                    self.stager.insert(Box::pin(stager).await?)
                }
            };
            for (first_segment, encoded) in std::mem::take(&mut self.records.inline_runs) {
                stager
                    .append_segments(&compute_changes(first_segment, &encoded.leaves), &encoded)
                    .await?;
            }
        }
        Ok(())
    }

    pub(super) async fn finish(mut self) -> Result<Records> {
        if let Some(stager) = self.stager {
            self.records.staged = Some(Arc::new(Box::pin(stager.seal_staging()).await?));
        }
        Ok(self.records)
    }
}
