//! The expected content of a file after a run, which saves the next run from reading all of it.

use std::fs;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use truckee_client::FileId;

use crate::Manifest;
use crate::content::TagRuns;

/// The tags of one version. A version's content never changes, so a snapshot is never wrong about it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub(crate) version: u64,
    pub(crate) runs: TagRuns,
}

impl Snapshot {
    /// Returns `None` if the snapshot is missing, or does not describe exactly `file_size` bytes.
    pub(crate) fn load_file(directory: &Path, file_id: FileId, file_size: u64) -> Option<Self> {
        let json = fs::read(directory.join(file_id.to_string())).ok()?;
        let snapshot: Self = serde_json::from_slice(&json).ok()?;
        let end = snapshot.runs.iter().try_fold(0, |offset, (range, _)| {
            (range.start == offset && !range.is_empty()).then_some(range.end)
        });
        (end == Some(file_size)).then_some(snapshot)
    }

    pub(crate) fn save_file(&self, directory: &Path, file_id: FileId) -> Result<()> {
        fs::create_dir_all(directory)?;
        Ok(fs::write(directory.join(file_id.to_string()), serde_json::to_vec(self)?)?)
    }
}

/// Removes the snapshots that `directory` has of the files of `manifest`, and then `directory` if it
/// is empty.
pub fn remove_snapshots(directory: &Path, manifest: &Manifest) {
    for file in &manifest.files {
        _ = fs::remove_file(directory.join(file.capability.get_file_id().to_string()));
    }
    _ = fs::remove_dir(directory);
}
