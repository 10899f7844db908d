//! The operations of a history, and their JSON Lines form.

use std::io::{self, BufRead};

use serde::{Deserialize, Serialize};

use crate::ReadData;

/// One change of a write. Its data is [`crate::generate_bytes`] of `seed` and `length`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Step {
    /// Writes at `offset` and extends the file if needed. A `length` of 0 changes nothing.
    Write { offset: u64, length: u64, seed: u64 },
    /// Writes at the end of the file.
    Append { length: u64, seed: u64 },
    /// Zeroes a range, and never extends the file.
    Zero { offset: u64, length: u64 },
    /// Truncates the file, or extends it with zeros.
    SetSize { size: u64 },
    /// Replaces the contents and the size with those of an earlier `version`, which a read has returned.
    Restore { version: u64 },
    /// Makes this version the last, with size 0.
    Delete,
}

/// The later answer to whether an indeterminate write was applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resolution {
    /// The write holds its version.
    Applied {
        /// When the answer arrived. From then on the write counts as acknowledged.
        time_ns: u64,
    },
    /// The write is not applied and never will be.
    NotApplied,
}

/// What the writer was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteOutcome {
    /// The write is durable.
    Acknowledged {
        /// Concurrent unconditional writes of one client may share it. They apply in issue order.
        version: u64,
        /// The file size directly after this write.
        size: u64,
    },
    /// Another write won. This one must never appear.
    Conflict,
    /// The write was refused, for example for lack of a quorum. It must never appear.
    Refused,
    /// The file is deleted. The write must never appear.
    Deleted,
    /// The write may be applied, now or later.
    Indeterminate {
        /// The only version that the write can hold, if it is known.
        version: Option<u64>,
        /// The later answer, if there was one.
        resolution: Option<Resolution>,
    },
    /// No outcome arrived. The write may be applied at any later version, or never.
    WriterDied,
}

/// What the reader was told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadOutcome {
    /// The part of the requested range that lies within the file.
    Returned {
        /// The version that was read.
        version: u64,
        /// The file size at that version.
        size: u64,
        /// The bytes.
        data: ReadData,
    },
    /// The file is deleted.
    Deleted,
    /// The read failed, or never returned.
    Failed,
}

impl ReadOutcome {
    /// Returns the outcome of a read that returned `bytes`.
    pub fn from_bytes(version: u64, size: u64, bytes: &[u8]) -> Self {
        Self::Returned { version, size, data: ReadData::from_bytes(bytes) }
    }
}

/// An atomic list of steps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The changes, in order.
    pub steps: Vec<Step>,
    /// The version whose direct successor a conditional write must be.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_version: Option<u64>,
    /// The result.
    pub outcome: WriteOutcome,
}

/// A range read. A `length` of 0 records an observation of only the version and size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// The first requested byte.
    pub offset: u64,
    /// The number of requested bytes.
    pub length: u64,
    /// The version that was requested, or `None` for the latest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pinned_version: Option<u64>,
    /// The result.
    pub outcome: ReadOutcome,
}

/// What happened during an operation's interval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// The client wrote.
    Write(Write),
    /// The client read.
    Read(Read),
    /// The test kept the client from a write quorum, so no write within the interval may succeed.
    Outage {
        /// Whether the client also lacked a read quorum.
        prevents_reads: bool,
    },
}

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// Identifies a client instance. A restarted client needs a new number.
    pub client: u64,
    /// Identifies the file.
    pub file: u64,
    /// A time before the call. One client's concurrent writes must be issued in this order.
    pub start_ns: u64,
    /// A time after the return, or `u64::MAX` if there was none.
    pub end_ns: u64,
    /// The most by which the client's clock differs from a clock common to all clients.
    #[serde(default)]
    pub clock_error_ns: u64,
    /// The request and its outcome.
    pub action: Action,
}

impl Operation {
    pub(crate) fn get_earliest_start(&self) -> u64 {
        self.start_ns.saturating_sub(self.clock_error_ns)
    }

    pub(crate) fn get_latest_end(&self) -> u64 {
        self.end_ns.saturating_add(self.clock_error_ns)
    }

    pub(crate) fn get_write(&self) -> Option<&Write> {
        if let Action::Write(write) = &self.action { Some(write) } else { None }
    }

    /// Returns the read and its version, if it succeeded.
    pub(crate) fn get_returned_read(&self) -> Option<(&Read, u64)> {
        match &self.action {
            Action::Read(read @ Read { outcome: ReadOutcome::Returned { version, .. }, .. }) => {
                Some((read, *version))
            }
            _ => None,
        }
    }

    /// Returns the version of a write that is known to be applied, and when its client knew it.
    pub(crate) fn get_acknowledgement(&self) -> Option<(u64, u64)> {
        match self.get_write()?.outcome {
            WriteOutcome::Acknowledged { version, .. } => Some((version, self.end_ns)),
            WriteOutcome::Indeterminate {
                version: Some(version),
                resolution: Some(Resolution::Applied { time_ns }),
            } => Some((version, time_ns)),
            _ => None,
        }
    }
}

impl Write {
    /// Returns whether the writer was told that the write will never be applied.
    pub(crate) fn is_rejected(&self) -> bool {
        matches!(
            self.outcome,
            WriteOutcome::Conflict
                | WriteOutcome::Refused
                | WriteOutcome::Deleted
                | WriteOutcome::Indeterminate { resolution: Some(Resolution::NotApplied), .. }
        )
    }
}

/// Operations in any order. Concatenate the histories of several machines to merge them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// The operations.
    pub operations: Vec<Operation>,
}

/// A line of a history could not be read.
#[derive(Debug, thiserror::Error)]
#[error("line {line_number} of the history is invalid: {cause}")]
pub struct ParseError {
    /// Counted from 1.
    pub line_number: usize,
    /// The I/O or syntax error.
    pub cause: io::Error,
}

impl History {
    /// Writes one JSON object for each operation and line.
    pub fn write_json_lines(&self, mut output: impl io::Write) -> io::Result<()> {
        for operation in &self.operations {
            serde_json::to_writer(&mut output, operation)?;
            output.write_all(b"\n")?;
        }
        output.flush()
    }

    /// Reads what [`Self::write_json_lines`] wrote. Blank lines and byte order marks are skipped.
    pub fn read_json_lines(input: impl BufRead) -> Result<Self, ParseError> {
        let mut operations = Vec::new();
        for (line, line_number) in input.lines().zip(1..) {
            let wrap_error = |cause| ParseError { line_number, cause };
            let line = line.map_err(wrap_error)?;
            let text = line.trim_start_matches('\u{feff}').trim();
            if !text.is_empty() {
                operations
                    .push(serde_json::from_str(text).map_err(|error| wrap_error(error.into()))?);
            }
        }
        Ok(Self { operations })
    }
}
