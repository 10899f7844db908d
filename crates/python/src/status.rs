//! The fields of the Python package's data classes, as dictionaries.

use std::time::{SystemTime, UNIX_EPOCH};

use pyo3::prelude::*;
use truckee_client::{FileStatus, LeaseHolder, LeaseMode, RetainedVersion};
use truckee_directory::{Attributes, Entry, FileKind};

fn convert_to_unix_seconds(time: SystemTime) -> f64 {
    match time.duration_since(UNIX_EPOCH) {
        Ok(elapsed) => elapsed.as_secs_f64(),
        Err(error) => -error.duration().as_secs_f64(),
    }
}

#[derive(IntoPyObject)]
pub(crate) struct StatusFields {
    version: u64,
    size: u64,
    kind: &'static str,
    mode: u16,
    modification_time: f64,
    is_link: bool,
}

impl StatusFields {
    pub(crate) fn from_entry(entry: Option<&Entry>, status: FileStatus) -> Self {
        Self { is_link: entry.is_some_and(Entry::is_link), ..status.into() }
    }
}

impl From<FileStatus> for StatusFields {
    fn from(status: FileStatus) -> Self {
        let attributes = Attributes::from_metadata(&status.metadata);
        Self {
            version: status.version.0,
            size: status.size,
            kind: match attributes.kind {
                FileKind::File => "file",
                FileKind::Directory => "directory",
                FileKind::Symlink => "symlink",
            },
            mode: attributes.mode,
            modification_time: convert_to_unix_seconds(attributes.modification_time),
            is_link: false,
        }
    }
}

#[derive(IntoPyObject)]
pub(crate) struct VersionFields {
    version: u64,
    size: u64,
    replaced_time: f64,
    expiry_time: Option<f64>,
    writer: Option<String>,
    name: Option<String>,
}

impl From<RetainedVersion> for VersionFields {
    fn from(retained: RetainedVersion) -> Self {
        Self {
            version: retained.version.0,
            size: retained.size,
            replaced_time: convert_to_unix_seconds(retained.replaced_time),
            expiry_time: retained.expiry_time.map(convert_to_unix_seconds),
            writer: retained.writer,
            name: retained.name,
        }
    }
}

#[derive(IntoPyObject)]
pub(crate) struct HolderFields {
    credential: String,
    host: String,
    is_shared: bool,
}

impl From<LeaseHolder> for HolderFields {
    fn from(LeaseHolder { credential, host, mode, .. }: LeaseHolder) -> Self {
        Self { credential, host, is_shared: mode == LeaseMode::Shared }
    }
}
