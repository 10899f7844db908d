//! `truckee resolve`.

use anyhow::{Context, Result};
use truckee_client::{Error, PendingWrite, Unavailable, Version};

use crate::options::GlobalOptions;
use crate::output::print_version;
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;

/// Decides a write that ended with exit code 5
///
/// If the write is applied, it prints the version's number and exits with 0. If not, it exits with
/// 3, and the write may be repeated. Both answers are final.
#[derive(clap::Args)]
pub struct Arguments {
    /// A write capability, @FILE or ALIAS:path
    target: Target,
    /// The identifier in the write's error message
    pending_write: PendingWrite,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let pending = self.pending_write;
        run_client(options, Workload::Edit, async |client| {
            // Failing to find the file says nothing of the write, so exit code 4 would mislead.
            let file = open_target(client, &self.target).await.map_err(|error| {
                match error.chain().find_map(|cause| cause.downcast_ref::<Unavailable>()).cloned() {
                    Some(cause) => Error::Indeterminate { pending, cause }.into(),
                    _ => error,
                }
            })?;
            if !file.resolve_write(pending).await? {
                let (base, current) = (Version(pending.version.0 - 1), pending.version);
                return Err(Error::Conflict { base, current })
                    .context(format!("write {pending} is not applied"));
            }
            print_version(pending.version);
            Ok(())
        })
    }
}
