//! SIGINT and SIGTERM.

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

/// A signal ended the command.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by signal {}", .0.as_raw())]
pub struct Interrupted(pub Signal);

/// Installs the handlers now, and returns a future of the first signal. It needs a runtime.
pub fn listen_for_shutdown() -> Result<impl Future<Output = Interrupted> + Send + 'static> {
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
    let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => Interrupted(Signal::INT),
            _ = terminate.recv() => Interrupted(Signal::TERM),
        }
    })
}

/// Runs `future`, and on a signal drops it, so that its destructors clean up.
pub async fn cancel_on_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let shutdown = listen_for_shutdown()?;
    tokio::select! {
        biased;
        result = future => result,
        interrupted = shutdown => Err(interrupted.into()),
    }
}
