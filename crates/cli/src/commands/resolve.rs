//! `truckee resolve`.

use anyhow::{Context, Result, ensure};
use truckee_client::{Client, Error, PendingWrite, Unavailable, Version};
use truckee_directory::{Error as DirectoryError, PendingChange};

use crate::directories::build_directories;
use crate::exit::{UnappliedChange, find_cause};
use crate::options::GlobalOptions;
use crate::output::print_version;
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;

/// Decides a write that ended with exit code 5
///
/// If the write is applied, it prints the version's number, if it has one, and exits with 0. If not, it exits with
/// 3, and the write may be repeated. Both answers are final.
#[derive(clap::Args)]
pub struct Arguments {
    /// A write capability, @FILE or ALIAS:path
    target: Target,
    /// The identifier in the write's error message
    pending_write: PendingChange,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Edit, async |client| {
            let result = match self.pending_write {
                PendingChange::Write(pending) => self.resolve_write(client, pending).await,
                PendingChange::Sealed(_) => self.resolve_change(client).await,
            };
            // Failing to find the file says nothing of the write, so exit code 4 would mislead.
            result.map_err(|error| match find_cause::<Unavailable>(&error).cloned() {
                Some(cause) => self.build_unresolved_error(cause),
                None => error,
            })
        })
    }

    fn build_unresolved_error(&self, cause: Unavailable) -> anyhow::Error {
        match self.pending_write.clone() {
            PendingChange::Write(pending) => Error::Indeterminate { pending, cause }.into(),
            pending => {
                let cause = Box::new(Error::Unavailable(cause).into());
                DirectoryError::Undecided { pending, cause }.into()
            }
        }
    }

    async fn resolve_write(&self, client: &Client, pending: PendingWrite) -> Result<()> {
        if !open_target(client, &self.target).await?.resolve_write(pending).await? {
            let (base, current) = (Version(pending.version.0 - 1), pending.version);
            return Err(Error::Conflict { base, current })
                .context(format!("write {pending} is not applied"));
        }
        print_version(pending.version);
        Ok(())
    }

    async fn resolve_change(&self, client: &Client) -> Result<()> {
        let directory = self.target.open_directory(&build_directories(client)).await?;
        let is_applied = directory.resolve_change(&self.pending_write).await?;
        ensure!(is_applied, UnappliedChange(self.pending_write.clone()));
        Ok(())
    }
}
