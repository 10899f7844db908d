//! What a client records in the versions that it writes and retains.

use std::time::Duration;

use nix::unistd::{User, geteuid};
use parking_lot::Mutex;
use truckee_format::MAX_NAME_BYTES;

use crate::Client;

/// How long an automatic version lasts unless [`Client::set_version_retention`] is called.
pub const DEFAULT_VERSION_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);

pub(crate) struct VersionSettings {
    /// `user@host`, cut to [`MAX_NAME_BYTES`].
    pub(crate) writer_name: String,
    retention: Mutex<Duration>,
}

impl VersionSettings {
    pub(crate) fn new(writer_name: &str) -> Self {
        let writer_name = writer_name[..writer_name.floor_char_boundary(MAX_NAME_BYTES)].into();
        Self { writer_name, retention: Mutex::new(DEFAULT_VERSION_RETENTION) }
    }

    pub(crate) fn get_retention(&self) -> Duration {
        *self.retention.lock()
    }
}

/// Returns the name of the process's user, or its number if it has none.
pub(crate) fn get_user_name() -> String {
    let user_id = geteuid();
    User::from_uid(user_id).ok().flatten().map_or_else(|| user_id.to_string(), |user| user.name)
}

impl Client {
    /// Sets how long the versions last that this client's edits retain from now on. With zero they
    /// retain none.
    pub fn set_version_retention(&self, retention: Duration) {
        *self.0.version_settings.retention.lock() = retention;
    }
}
