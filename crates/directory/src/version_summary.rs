//! The form in which the commands and the HTTP gateway list a retained version.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use truckee_client::RetainedVersion;

use crate::grid_time::MAX_TIME_MS;

/// A [`RetainedVersion`] with its times in RFC 3339.
#[derive(Clone, Debug, serde::Serialize)]
pub struct VersionSummary {
    /// The version number.
    pub version: u64,
    /// Its size in bytes.
    pub size: u64,
    /// When the next version replaced it.
    pub replaced_time: String,
    /// When it expires, unless it is named.
    pub expiry_time: Option<String>,
    /// Who wrote it.
    pub writer: Option<String>,
    /// Its name.
    pub name: Option<String>,
}

/// Formats `time` as RFC 3339, cut to the years 1970 to 9999.
pub fn format_time(time: SystemTime) -> String {
    let latest = UNIX_EPOCH + Duration::from_millis(MAX_TIME_MS);
    humantime::format_rfc3339_seconds(time.clamp(UNIX_EPOCH, latest)).to_string()
}

impl From<RetainedVersion> for VersionSummary {
    fn from(retained: RetainedVersion) -> Self {
        Self {
            version: retained.version.0,
            size: retained.size,
            replaced_time: format_time(retained.replaced_time),
            expiry_time: retained.expiry_time.map(format_time),
            writer: retained.writer,
            name: retained.name,
        }
    }
}
