//! Derives the base version that the checker demands of a conditional or exclusive write.
//!
//! A writer replaces its refused proposal with an empty version, which its write may then follow. An
//! exclusive handle also follows those from before the write. Neither may skip any other version.

use truckee_checker::{Action, History, WriteOutcome};
use truckee_format::Version;

use super::World;

impl World {
    /// Returns the history so far. The base of each write is advanced over the consecutive
    /// versions that its own client has proposed, and that change nothing.
    pub(super) fn build_history(&self) -> History {
        let mut history = self.recorder.copy_history();
        let authors = self.state.lock().write_authors.clone();
        for operation in &mut history.operations {
            let (Some((author, first_index)), Action::Write(write)) =
                (authors.get(&operation.start_ns), &mut operation.action)
            else {
                continue;
            };
            let write_version = match write.outcome {
                WriteOutcome::Acknowledged { version, .. }
                | WriteOutcome::Indeterminate { version: Some(version), .. } => version,
                _ => u64::MAX,
            };
            let file_id = self.files[operation.file as usize].capability.get_file_id();
            while let Some(next_version) = write.base_version.map(|base| base + 1)
                && next_version < write_version
                && self.observer.is_empty_version_of(
                    file_id,
                    Version(next_version),
                    author,
                    *first_index,
                )
            {
                write.base_version = Some(next_version);
            }
        }
        history
    }
}
