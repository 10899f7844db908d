//! `truckee check`.

use anyhow::{Result, ensure};
use serde_json::json;
use truckee_client::{CheckReport, ShareHealth, ShareLocation, ShareState};

use crate::options::GlobalOptions;
use crate::output::{print_json, print_line, print_message, print_table};
use crate::progress::Progress;
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;

/// Reports each share's state, and exits with 0 only if all are current and sound
#[derive(clap::Args)]
pub struct Arguments {
    /// Any capability of the file, or @FILE
    target: Target,
    /// Also reads every block of every share and verifies it
    #[arg(long)]
    verify: bool,
    /// Prints JSON
    #[arg(long)]
    json: bool,
}

/// Returns the state's name and its detail, which may be empty.
fn describe_state(state: &ShareState) -> (&'static str, String) {
    match state {
        ShareState::Current => ("current", String::new()),
        ShareState::Stale(version) => ("stale", format!("has version {version}")),
        ShareState::LacksRetained(version) => {
            ("stale", format!("lacks retained version {version}"))
        }
        ShareState::Joining => ("joining", String::new()),
        ShareState::Missing => ("missing", String::new()),
        ShareState::Corrupt => ("corrupt", String::new()),
        ShareState::Unreachable(reason) => ("unreachable", reason.clone()),
    }
}

fn print_json_report(report: &CheckReport) -> Result<()> {
    let describe_share = |share: &ShareHealth| {
        let ShareLocation { index, server, rack } = &share.location;
        let (state, detail) = describe_state(&share.state);
        json!({ "index": index.0, "server": server, "rack": rack, "state": state, "detail": detail })
    };
    print_json(&json!({
        "version": report.version.0,
        "size": report.size,
        "retained_versions": report.retained_versions.iter().map(|it| it.0).collect::<Vec<_>>(),
        "skips_retained_blocks": report.skips_retained_blocks,
        "healthy": report.is_healthy(),
        "shares": report.shares.iter().map(describe_share).collect::<Vec<_>>(),
    }))
}

fn print_text_report(report: &CheckReport) -> Result<()> {
    let build_row = |share: &ShareHealth| {
        let ShareLocation { index, server, rack } = share.location.clone();
        let (state, detail) = describe_state(&share.state);
        [index.to_string(), server, rack, format!("{state} {detail}")]
    };
    print_line(format_args!("version: {}\n", report.version))?;
    print_table(["SHARE", "SERVER", "RACK", "STATE"], report.shares.iter().map(build_row))
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let workload = if self.verify { Workload::Transfer } else { Workload::Query };
        let report = run_client(options, workload, async |client| {
            let file = open_target(client, &self.target).await?;
            if !self.verify {
                return Ok(file.check().await?);
            }
            let progress = Progress::start("Verifying", Some(0));
            Ok(file.verify(|offset, size| progress.set_position(offset, size)).await?)
        })?;
        if self.json { print_json_report(&report) } else { print_text_report(&report) }?;
        if report.skips_retained_blocks {
            print_message(
                "warning: the blocks of retained versions are not verified; that needs a write \
                 capability, or a credential issued with --read-history",
            );
        }
        let unhealthy = report.shares.iter().filter(|share| share.state != ShareState::Current);
        ensure!(
            report.is_healthy(),
            "{} of {} shares are not current and sound",
            unhealthy.count(),
            report.shares.len()
        );
        Ok(())
    }
}
