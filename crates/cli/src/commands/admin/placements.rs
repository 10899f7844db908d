//! Gives many files new placements: `admin recover`, and the step before a manager is revoked.

use anyhow::{Result, ensure};
use truckee_format::PublicKey;
use truckee_manager::BatchReport;

use super::files::describe_listing_gap;
use super::session::AdminSession;
use crate::output::print_message;

/// The failed files that a report names.
const MAX_LISTED_FAILURES: usize = 100;

fn print_failures(report: &BatchReport) {
    for (file_id, error) in report.failures.iter().take(MAX_LISTED_FAILURES) {
        print_message(format_args!("file {file_id}: {error}"));
    }
}

/// Re-places the files that have lost their write quorum.
pub async fn recover_files(session: &AdminSession) -> Result<()> {
    // A server that lacks the roster still counts the lost ones, and would refuse to hand over.
    session.publish_roster().await?;
    let report = session.manager.recover_files().await;
    print_failures(&report);
    print_message(format_args!("Recovered {} files.", report.changed_count));
    ensure!(
        report.failures.is_empty(),
        "{} files are not recovered. Remove the causes above and run this again; a file with too \
         few shares needs `truckee salvage`",
        report.failures.len()
    );
    let status = session.manager.get_status();
    ensure!(
        status.files.unopenable == 0,
        "{} files have a revoked signer, and stay unreadable; run `truckee admin credential revoke` \
         for that manager's key again",
        status.files.unopenable
    );
    ensure!(
        status.is_inventory_complete,
        "{} servers did not answer, so files may have been missed; start them or mark them lost",
        report.unlisted_server_count
    );
    Ok(())
}

/// Replaces the placements that the manager with `key` has signed, which its revocation would
/// invalidate. Unless `is_forced`, it fails if some may remain.
pub async fn resign_placements(
    session: &AdminSession,
    key: PublicKey,
    is_forced: bool,
) -> Result<()> {
    let check_condition = |is_met: bool, problem: String| {
        ensure!(
            is_met || is_forced,
            "{problem}. The credential is not revoked; --force overrides this"
        );
        if !is_met {
            print_message(format_args!("warning: {problem}"));
        }
        Ok(())
    };
    if !is_forced {
        print_message("Checking for 12 s that no manager with this key runs");
        check_condition(
            !session.manager.is_manager_running(key).await,
            "that manager ran within the last 20 s; stop it first".into(),
        )?;
    }
    let report = session.manager.resign_placements(key).await;
    print_failures(&report);
    print_message(format_args!("Re-signed the placements of {} files.", report.changed_count));
    check_condition(
        report.failures.is_empty(),
        format!(
            "{} files are not re-signed, and could then only be salvaged",
            report.failures.len()
        ),
    )?;
    let gap = describe_listing_gap(&session.manager.get_status());
    check_condition(gap.is_none(), gap.unwrap_or_default())
}

/// Signs again the placements that still have the signature of the revoked manager with `key`. One
/// that was paused or partitioned may have moved files until the servers got the roster.
pub async fn restore_placements(session: &AdminSession, key: PublicKey) -> Result<()> {
    let report = session.manager.restore_placements(key).await;
    print_failures(&report);
    if report.changed_count > 0 {
        print_message(format_args!(
            "Restored {} files that had its signature.",
            report.changed_count
        ));
    }
    ensure!(
        report.failures.is_empty(),
        "{} files still have the revoked signature and cannot be opened; run this again",
        report.failures.len()
    );
    Ok(())
}
