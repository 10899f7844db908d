//! `truckee lock`.

use anyhow::Result;
use serde_json::json;
use truckee_client::{File, LeaseHolder};

use crate::options::GlobalOptions;
use crate::output::{print_json, print_message, print_table};
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;

/// Shows or ends the leases with which mounts and NBD exports lock a file
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Prints who holds a lease on a file
    List {
        /// A capability, @FILE or ALIAS:path
        target: Target,
        /// Prints JSON
        #[arg(long)]
        json: bool,
    },
    /// Ends a file's leases. Their holders get errors from then on. Waits 13 s for their changes in flight. Needs the write capability
    Break {
        /// A capability, @FILE or ALIAS:path
        target: Target,
    },
}

/// Like [`File::list_leases`], but fails for a deleted file, whose servers still answer that request.
async fn list_holders(file: &File) -> Result<Vec<LeaseHolder>> {
    file.check_not_deleted().await?;
    Ok(file.list_leases().await?)
}

fn print_holders(holders: &[LeaseHolder], is_json: bool) -> Result<()> {
    if is_json {
        let describe_holder = |LeaseHolder { credential, host, mode, .. }: &_| json!({ "credential": credential, "host": host, "mode": mode.to_string() });
        let holders: Vec<_> = holders.iter().map(describe_holder).collect();
        return print_json(&json!({ "holders": holders }));
    }
    let build_row = |LeaseHolder { credential, host, mode, .. }: &_| {
        [credential.escape_debug().to_string(), host.escape_debug().to_string(), mode.to_string()]
    };
    print_table(["CREDENTIAL", "HOST", "MODE"], holders.iter().map(build_row))
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Query, async |client| match self.action {
            Action::List { target, json } => {
                print_holders(&list_holders(&open_target(client, &target).await?).await?, json)
            }
            Action::Break { target } => {
                let file = open_target(client, &target).await?;
                let holders = list_holders(&file).await?;
                // An incomplete break may have ended a lease without the wait, so this also waits without a holder.
                file.break_locks().await?;
                for holder in holders {
                    print_message(format_args!("ended the lease of {holder}"));
                }
                Ok(())
            }
        })
    }
}
