//! Sends `tracing` events to standard error.

use std::io;

use anyhow::{Context, Result};
use clap::ValueEnum;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

const FILTER_VARIABLE: &str = "TRUCKEE_LOG";

/// The format of log lines.
#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Installs the process's subscriber. `TRUCKEE_LOG` is its filter, and the default is `info`.
pub fn install_subscriber(format: LogFormat) -> Result<()> {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var(FILTER_VARIABLE)
        .from_env()
        .with_context(|| format!("invalid {FILTER_VARIABLE}"))?
        // It warns of each optional request that the kernel probes for.
        .add_directive("fuser=error".parse()?);
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .with_ansi(false)
        // Reporting a failed write to standard error would panic.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => builder.init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}
