//! SIGINT, SIGTERM and SIGHUP.

use std::fs;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use anyhow::{Context, Result};
use nix::sys::signal::SigSet;
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::process::Signal;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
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
/// Neither has SIGXFSZ, so a write past the limit on file sizes fails with `EFBIG`.
pub fn listen_for_shutdown() -> Result<impl Future<Output = Interrupted> + Send + 'static> {
    drop((install_handler(Signal::HUP)?, install_handler(Signal::XFSZ)?));
    listen_for_signals(vec![Signal::INT, Signal::TERM])
}

fn list_cancelling_signals() -> Vec<Signal> {
    let mut signals = vec![Signal::INT, Signal::TERM];
    signals.extend((is_hangup_ignored() == Some(false)).then_some(Signal::HUP));
    signals
}

/// Runs `future`, and on SIGINT, SIGTERM or SIGHUP drops it, so that its destructors clean up.
pub async fn cancel_on_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let interruption = listen_for_signals(list_cancelling_signals())?;
    tokio::select! {
        biased;
        result = future => result,
        interrupted = interruption => Err(interrupted.into()),
    }
}

/// The signals that cancel a command, kept pending until they are read. Unlike a handler, which runs
/// on some thread at some later time, this shows every signal that has been sent.
pub struct PendingSignals(SignalFd);

impl PendingSignals {
    /// Blocks the signals for good. Call it before the process has another thread, and start no child
    /// process afterwards: both inherit the mask.
    pub fn block_signals() -> Result<Self> {
        let signals =
            list_cancelling_signals().into_iter().map(|signal| signal.as_raw().try_into());
        let mask = signals.collect::<Result<Vec<nix::sys::signal::Signal>, _>>()?;
        let mask = SigSet::from_iter(mask);
        mask.thread_block()?;
        Ok(Self(SignalFd::with_flags(&mask, SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC)?))
    }

    /// Like [`cancel_on_signal`], but never resumes `future` once a signal has been sent.
    pub async fn run_until_signal<T>(self, future: impl Future<Output = Result<T>>) -> Result<T> {
        #[expect(unsafe_code, reason = "tokio has no safe registration of a descriptor")]
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces or closes it before the drop.
        let descriptor = unsafe { AsyncFd::register_with_interest(self.0, Interest::READABLE) }?;
        let mut future = pin!(future);
        poll_fn(|context| {
            while let Poll::Ready(guard) = descriptor.poll_read_ready(context) {
                guard?.clear_ready();
            }
            match descriptor.get_ref().read_signal()? {
                Some(info) => {
                    let signal = Signal::from_named_raw(info.ssi_signo as i32);
                    Poll::Ready(Err(Interrupted(signal.context("unknown signal")?).into()))
                }
                None => future.as_mut().poll(context),
            }
        })
        .await
    }
}

/// Suspends a future of [`PendingSignals::run_until_signal`], which ends here if a signal has been sent.
pub async fn check_signals() {
    tokio::task::yield_now().await;
}
