//! Sends `tracing` events to standard error.

use std::sync::Arc;
use std::{fmt, io};

use anyhow::{Context, Result};
use clap::ValueEnum;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, Layer, layer};

use crate::log_queue::LogQueue;

const FILTER_VARIABLE: &str = "TRUCKEE_LOG";
const ABORTED_REPLY_MESSAGE: &str =
    "Failed to send FUSE reply: No such file or directory (os error 2)";

/// The format of log lines.
#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Drops the error that `fuser` logs when the kernel refuses a reply with `ENOENT`. That only means
/// that the request was aborted, as the release of each just closed file is by an unmount.
struct AbortedReplyFilter;

impl<S: Subscriber> Layer<S> for AbortedReplyFilter {
    fn event_enabled(&self, event: &Event<'_>, _context: layer::Context<'_, S>) -> bool {
        let mut is_aborted_reply = false;
        if *event.metadata().level() == Level::ERROR {
            event.record(&mut |_: &Field, value: &dyn fmt::Debug| {
                is_aborted_reply |= format!("{value:?}") == ABORTED_REPLY_MESSAGE;
            });
        }
        !is_aborted_reply
    }
}

/// Runs `command` with a subscriber. A service logs through a [`LogQueue`].
pub fn run_with_logging(
    format: LogFormat,
    is_service: bool,
    command: impl FnOnce() -> Result<()>,
) -> Result<()> {
    if !is_service {
        install_subscriber(format, BoxMakeWriter::new(io::stderr))?;
        return command();
    }
    let queue = LogQueue::start_thread(io::stderr()).context("cannot start the log's thread")?;
    let queue = Arc::new(queue);
    install_subscriber(format, BoxMakeWriter::new(queue.clone()))?;
    let result = command();
    queue.flush_lines();
    result
}

/// Installs the process's subscriber. `TRUCKEE_LOG` is its filter, and the default is `info`.
fn install_subscriber(format: LogFormat, writer: BoxMakeWriter) -> Result<()> {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var(FILTER_VARIABLE)
        .from_env()
        .with_context(|| format!("invalid {FILTER_VARIABLE}"))?
        // It warns of each optional request that the kernel probes for.
        .add_directive("fuser=error".parse()?);
    let output = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .with_ansi(false)
        // Reporting a failed write to standard error would panic.
        .log_internal_errors(false);
    let output = match format {
        LogFormat::Text => output.boxed(),
        LogFormat::Json => output.json().flatten_event(true).boxed(),
    };
    // `filter` is outermost, so that its level disables the other events at their call sites.
    tracing_subscriber::registry().with(output).with(AbortedReplyFilter).with(filter).init();
    Ok(())
}
