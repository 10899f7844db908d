//! Records every operation as one line of JSON, for checkers outside this crate.

use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use parking_lot::Mutex;
use serde::Serialize;

use crate::workload::OperationKind;

const BUFFER_BYTES: usize = 1 << 20;

#[derive(Serialize)]
pub(crate) struct HistoryEntry {
    pub(crate) file: usize,
    pub(crate) client: usize,
    pub(crate) kind: OperationKind,
    pub(crate) offset: u64,
    pub(crate) length: u64,
    pub(crate) intended_unix_us: u64,
    pub(crate) start_unix_us: u64,
    pub(crate) end_unix_us: u64,
    /// The version that was read or made. An indeterminate write has one if it was applied.
    pub(crate) version: Option<u64>,
    pub(crate) error: Option<&'static str>,
}

/// The output file, or the first error that writing it met.
pub(crate) struct History(Mutex<io::Result<BufWriter<fs::File>>>);

impl History {
    pub(crate) fn create_file(path: &Path) -> io::Result<Self> {
        Ok(Self(Mutex::new(Ok(BufWriter::with_capacity(BUFFER_BYTES, fs::File::create(path)?)))))
    }

    pub(crate) fn append_entry(&self, entry: &HistoryEntry) {
        let mut line = serde_json::to_vec(entry).expect("an entry is valid JSON");
        line.push(b'\n');
        let mut state = self.0.lock();
        if let Ok(Err(error)) = state.as_mut().map(|output| output.write_all(&line)) {
            *state = Err(error);
        }
    }

    pub(crate) fn flush_entries(&self) -> io::Result<()> {
        self.0.lock().as_mut().map_err(|error| io::Error::other(error.to_string()))?.flush()
    }
}
