//! Reports each operation's outcome and latency, for an application's metrics.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::Instant;

use crate::{Client, Error, Result};

/// A step that waits for servers. A long transfer consists of many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum Operation {
    /// Finds a file's servers.
    Locate,
    /// Places a new file.
    Create,
    /// Asks a quorum for the latest version, without data.
    Status,
    /// Asks a quorum for the latest version and reads from it.
    Read,
    /// Reads up to 1 MiB of a known version.
    ReadChunk,
    /// Commits an edit, including its time in the queue.
    Write,
}

/// Receives the result of each finished [`Operation`]. It must not block.
pub trait Observer: Send + Sync + 'static {
    /// Records that `operation` took `latency`, and failed with `error` if there is one.
    fn record_operation(&self, operation: Operation, latency: Duration, error: Option<&Error>);
}

/// The observer of a client and of all its files.
#[derive(Clone, Default)]
pub(crate) struct ObserverCell(Arc<OnceLock<Box<dyn Observer>>>);

/// A running operation. It reads the clock only if there is an observer.
pub(crate) struct Timer<'a>(Option<(&'a dyn Observer, Instant)>);

impl ObserverCell {
    pub(crate) fn start_timer(&self) -> Timer<'_> {
        Timer(self.0.get().map(|observer| (&**observer, Instant::now())))
    }
}

impl Timer<'_> {
    pub(crate) fn record_result<T>(self, operation: Operation, result: Result<T>) -> Result<T> {
        if let Some((observer, start_time)) = self.0 {
            observer.record_operation(operation, start_time.elapsed(), result.as_ref().err());
        }
        result
    }
}

impl Client {
    /// Reports the operations of this client and its files to `observer`.
    ///
    /// # Panics
    ///
    /// If the client already has an observer.
    pub fn set_observer(&self, observer: impl Observer) {
        assert!(self.0.observer.0.set(Box::new(observer)).is_ok(), "the client has an observer");
    }
}
