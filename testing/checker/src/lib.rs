//! Records what clients send and receive, and checks that history against Truckee's guarantees.
//!
//! The crate shares no code with the system under test. Its model of a file is a map of extents
//! whose bytes are computed from seeds, so its cost does not depend on the file size.
//!
//! ```
//! use truckee_checker::*;
//!
//! let recorder = Recorder::default();
//! let (client, file, seed) = (0, 0, 7);
//! let write = recorder.begin_write(client, file, 10, vec![Step::Append { length: 100, seed }], None);
//! let data = generate_bytes(seed, 100);
//! recorder.finish_write(write, 20, WriteOutcome::Acknowledged { version: 1, size: 100 });
//! let read = recorder.begin_read(client, file, 30, 0, 4096, None);
//! recorder.finish_read(read, 40, ReadOutcome::from_bytes(1, 100, &data));
//! assert!(check_history(&recorder.take_history(), Level::Linearizable).is_ok());
//! ```
//!
//! Every file starts empty at version 0, so record its creation as a write of version 1.

mod data;
mod diagnosis;
mod extents;
mod history;
mod order;
mod recorder;
mod replay;
mod schedule;
mod violation;

use std::collections::BTreeMap;

pub use data::{ReadData, fill_bytes, generate_bytes};
pub use history::{
    Action, History, Operation, ParseError, Read, ReadOutcome, Resolution, Step, Write,
    WriteOutcome,
};
pub use recorder::{ReadHandle, Recorder, WriteHandle};
pub use violation::{Violation, ViolationKind};

/// The guarantees that a history must satisfy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    /// Every read returns bytes that writers produced. This holds with any number of lying
    /// servers, which can make versions stale or fork them.
    Integrity,
    /// The four promises, and that no client returns to an older version.
    Promises,
    /// Also that no read returns an older version than an earlier read of another client.
    Linearizable,
}

/// Checks every file of `history`, and returns the first violation.
pub fn check_history(history: &History, level: Level) -> Result<(), Violation> {
    let mut files = BTreeMap::<u64, Vec<&Operation>>::new();
    for operation in &history.operations {
        files.entry(operation.file).or_default().push(operation);
    }
    for mut operations in files.into_values() {
        // The sort is stable, so the history's order is the issue order at equal start times.
        operations.sort_by_key(|operation| operation.start_ns);
        order::check_results(&operations)?;
        if level == Level::Integrity {
            diagnosis::check_integrity(&operations)?;
        } else {
            order::check_version_owners(&operations)?;
            order::check_outages(&operations)?;
            order::check_real_time_order(&operations, level)?;
            diagnosis::check_contents(&operations)?;
        }
    }
    Ok(())
}
