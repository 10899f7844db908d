//! What a server reports of its own failures.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, Version};

use crate::refusal::escape_text;

/// A server's own account of its release, its repairs and its failures.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HealthReport {
    /// The release that it runs.
    pub software_version: String,
    /// The highest feature level that it supports.
    pub max_feature_level: u32,
    /// Up to [`Self::MAX_OUTDATED_CREDENTIALS`] names of credentials that it last saw with a lower one.
    pub outdated_credentials: Vec<String>,
    /// The serial of the newest roster that outlasts its restart.
    pub saved_roster_serial: u64,
    /// The rate at which it has recently rebuilt records from peers.
    pub rebuilt_bytes_per_second: u64,
    /// The administrator's limit on that rate for moves.
    pub move_bytes_per_second: u64,
    /// Whether a write is pending whose outcome may set `disk_error`.
    pub is_disk_test_pending: bool,
    /// Why the disk completes no write. A manager then treats the server as down.
    pub disk_error: Option<String>,
    /// Why the last round of checkpoints failed.
    pub checkpoint_error: Option<String>,
    /// Whether that has filled the log, so that the server can record no vote.
    pub is_log_full: bool,
    /// The number of voting shares that cannot catch up.
    pub stalled_share_count: u64,
    /// Why one of them cannot.
    pub catch_up_error: Option<String>,
    /// The number of retained versions of which the grid has too few intact copies.
    pub unrecoverable_version_count: u64,
    /// One of them.
    pub unrecoverable_version: Option<(FileId, Version)>,
    /// Whether a client has sent a small read or edit in the last seconds.
    pub has_clients: bool,
    /// Changes with each restart or detected rollback.
    pub boot_id: u128,
    /// The [`crate::FileRequest::ReportMissingShares`] requests since the start, and the
    /// [`crate::FileRequest::CheckMembers`] requests that have found a share absent.
    pub incomplete_creation_count: u64,
}

impl HealthReport {
    /// The most names in `outdated_credentials`.
    pub const MAX_OUTDATED_CREDENTIALS: usize = 64;

    /// Escapes and shortens the texts of a report from an untrusted server.
    pub fn escape_texts(self) -> Self {
        let names = self.outdated_credentials.iter().take(Self::MAX_OUTDATED_CREDENTIALS);
        Self {
            outdated_credentials: names.map(|name| escape_text(name)).collect(),
            software_version: escape_text(&self.software_version),
            disk_error: self.disk_error.as_deref().map(escape_text),
            checkpoint_error: self.checkpoint_error.as_deref().map(escape_text),
            catch_up_error: self.catch_up_error.as_deref().map(escape_text),
            ..self
        }
    }

    /// Describes the most serious failure, if there is one.
    pub fn describe_problem(&self) -> Option<String> {
        if let Some(error) = &self.disk_error {
            return Some(error.clone());
        }
        Some(match (&self.checkpoint_error, &self.catch_up_error) {
            (Some(error), _) if self.is_log_full => {
                format!("cannot checkpoint, and its log is full: {error}")
            }
            (Some(error), _) => format!("cannot checkpoint: {error}"),
            (None, Some(error)) => {
                format!("{} shares cannot catch up: {error}", self.stalled_share_count)
            }
            (None, None) => {
                let (file_id, version) = self.unrecoverable_version?;
                format!(
                    "{} retained versions are unrecoverable, such as version {version} of file {file_id}",
                    self.unrecoverable_version_count
                )
            }
        })
    }
}
