//! `truckee salvage`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use truckee_client::Version;

use crate::options::GlobalOptions;
use crate::output::print_message;
use crate::progress::Progress;
use crate::session::{Workload, run_client};
use crate::target::Target;
use crate::transfer::mode::OWNER_READ_WRITE;
use crate::transfer::{AttributePolicy, LocalTarget};

/// Copies out the newest version that any k shares can rebuild. It may not be the latest
#[derive(clap::Args)]
pub struct Arguments {
    /// A read or write capability, @FILE or ALIAS:path
    target: Target,
    /// The local file, or - for standard output. A failure leaves a regular file unchanged
    file: PathBuf,
    /// Copies out the version that this server holds, which selects one branch of a forked file
    #[arg(long, value_name = "SERVER")]
    branch_of: Option<String>,
    /// Copies out this version, which may be a retained one
    #[arg(long, value_name = "VERSION", conflicts_with = "branch_of")]
    at_version: Option<u64>,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Transfer, async |client| {
            // A later version may have a narrower mode than the salvaged one.
            let policy = AttributePolicy::Restrict { source_mode: OWNER_READ_WRITE };
            let destination = LocalTarget::open(&self.file).await?.into_destination(policy)?;
            let capability = self.target.resolve_capability(client).await?;
            let salvaged = match (&self.branch_of, self.at_version.map(Version)) {
                (None, Some(version)) => client.salvage_version(&capability, version).await?,
                (None, None) => client.salvage_file(&capability).await?,
                (Some(name), _) => {
                    let roster = client.get_pool().get_roster();
                    let entry = roster.servers.iter().find(|entry| entry.name == *name);
                    let entry =
                        entry.with_context(|| format!("the roster has no server {name:?}"))?;
                    client.salvage_branch(&capability, entry.id).await?
                }
            };
            let (version, size) = (salvaged.get_version(), salvaged.get_size());
            let progress = Progress::start("Salvaging", Some(size));
            let (mut chunks, mut offset) = (salvaged.stream_contents(), 0);
            while let Some(chunk) = chunks.try_next().await? {
                offset += chunk.data.len() as u64 + chunk.hole_bytes;
                destination.write_bytes(chunk.data).await?;
                destination.write_zeros(chunk.hole_bytes).await?;
                progress.set_position(offset, size);
            }
            drop(progress);
            destination.finish().await?;
            print_message(format_args!(
                "Salvaged version {version} ({size} bytes, verified); {} servers hold shares. It may \
                 not be the latest version, because no quorum confirmed it.",
                salvaged.holder_count
            ));
            if salvaged.highest_known_version > version && self.at_version.is_none() {
                print_message(format_args!(
                    "warning: version {} exists, but too few of its blocks are reachable",
                    salvaged.highest_known_version
                ));
            }
            Ok(())
        })
    }
}
