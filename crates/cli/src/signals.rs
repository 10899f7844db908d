//! SIGINT, SIGTERM and SIGHUP.

use std::fs;
use std::future::poll_fn;
use std::task::Poll;

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::signal::unix::{self, SignalKind};

/// A signal ended the command.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by signal {}", .0.as_raw())]
pub struct Interrupted(pub Signal);

/// The handler stays installed after the result is dropped, and then discards the signal.
fn install_handler(signal: Signal) -> Result<(Signal, unix::Signal)> {
    let receiver = unix::signal(SignalKind::from_raw(signal.as_raw()));
    Ok((signal, receiver.with_context(|| format!("cannot handle signal {}", signal.as_raw()))?))
}

/// Installs handlers now, and returns a future of the first of `signals`.
fn listen_for_signals(signals: Vec<Signal>) -> Result<impl Future<Output = Interrupted>> {
    let mut receivers = signals.into_iter().map(install_handler).collect::<Result<Vec<_>>>()?;
    Ok(poll_fn(move |context| {
        for (signal, receiver) in &mut receivers {
            if receiver.poll_recv(context).is_ready() {
                return Poll::Ready(Interrupted(*signal));
            }
        }
        Poll::Pending
    }))
}

/// Returns whether the process ignores SIGHUP, as it does under `nohup`.
fn is_hangup_ignored() -> Option<bool> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"))?;
    Some(u128::from_str_radix(mask.trim(), 16).ok()? & (1 << (Signal::HUP.as_raw() - 1)) != 0)
}

/// Returns a future of a service's first SIGINT or SIGTERM. It needs a runtime.
///
/// From now on SIGHUP has no effect, because log rotation and reload scripts send it to services.
pub fn listen_for_shutdown() -> Result<impl Future<Output = Interrupted> + Send + 'static> {
    drop(install_handler(Signal::HUP)?);
    listen_for_signals(vec![Signal::INT, Signal::TERM])
}

/// Runs `future`, and on SIGINT, SIGTERM or SIGHUP drops it, so that its destructors clean up.
pub async fn cancel_on_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let mut signals = vec![Signal::INT, Signal::TERM];
    signals.extend((is_hangup_ignored() == Some(false)).then_some(Signal::HUP));
    let interruption = listen_for_signals(signals)?;
    tokio::select! {
        biased;
        result = future => result,
        interrupted = interruption => Err(interrupted.into()),
    }
}
