//! `truckee salvage`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use truckee_client::{Capability, Client, Error, SalvagedVersion, Version};
use truckee_directory::{Directories, Error as DirectoryError, FileKind, escape_name};
use truckee_protocol::ServerId;

use crate::options::GlobalOptions;
use crate::output::print_message;
use crate::progress::Progress;
use crate::session::{Workload, check_regular_file, run_client};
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
    /// Copies out the version that this server holds, which selects one branch of a forked file,
    /// and of each forked directory on its path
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
            let mut selector = BranchSelector::new(client, self.branch_of.as_deref())?;
            let capability = selector.resolve_target(&self.target).await?;
            let salvaged = match (selector.server, self.at_version.map(Version)) {
                (_, Some(version)) => client.salvage_version(&capability, version).await?,
                (Some(server), None) if !selector.has_selected_branch => {
                    client.salvage_branch(&capability, server).await?
                }
                _ => selector.salvage_file(&capability).await?,
            };
            check_regular_file(&salvaged.decrypt_metadata()?)?;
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

/// Salvages the directories and the file of a path, and follows one server's branch of each that is forked.
struct BranchSelector<'a> {
    client: &'a Client,
    server: Option<ServerId>,
    /// Whether a directory was forked. `server` then need not hold a share of the file.
    has_selected_branch: bool,
}

/// Returns whether `error` comes from a directory that is forked or lacks a quorum.
fn is_salvageable(error: &DirectoryError) -> bool {
    matches!(error, DirectoryError::Client(Error::Unavailable(_) | Error::Forked { .. }))
}

impl<'a> BranchSelector<'a> {
    fn new(client: &'a Client, server_name: Option<&str>) -> Result<Self> {
        let roster = client.get_pool().get_roster();
        let find_server = |name: &str| {
            let entry = roster.servers.iter().find(|entry| entry.name == name);
            entry.map(|it| it.id).with_context(|| format!("the roster has no server {name:?}"))
        };
        let server = server_name.map(find_server).transpose()?;
        Ok(Self { client, server, has_selected_branch: false })
    }

    async fn salvage_file(&mut self, capability: &Capability) -> Result<SalvagedVersion, Error> {
        match (self.client.salvage_file(capability).await, self.server) {
            (Err(Error::Forked { .. }), Some(server)) => {
                self.has_selected_branch = true;
                self.client.salvage_branch(capability, server).await
            }
            (result, _) => result,
        }
    }

    /// Like [`Target::resolve_capability`], but salvages each directory that fails a quorum read.
    async fn resolve_target(&mut self, target: &Target) -> Result<Capability> {
        match target.resolve_capability(self.client).await {
            Err(error) if error.downcast_ref().is_some_and(is_salvageable) => {}
            result => return result,
        }
        let directories = Directories::new(self.client.clone(), Default::default());
        let mut capability = target.to_origin().resolve_capability(self.client).await?;
        let names = target.list_names()?;
        for (index, name) in names.iter().enumerate() {
            let lookup = async { directories.open_root(&capability).await?.get_entry(name).await };
            let entry = match lookup.await {
                Err(error) if is_salvageable(&error) => {
                    let escaped_name = escape_name(name);
                    let salvaged = self.salvage_file(&capability).await.with_context(|| {
                        format!("cannot salvage the directory that holds '{escaped_name}'")
                    })?;
                    print_message(format_args!(
                        "warning: looking up '{escaped_name}' in the salvaged version {} of its \
                         directory, which may not be the latest",
                        salvaged.get_version()
                    ));
                    directories.get_salvaged_entry(&capability, &salvaged, name).await?
                }
                result => result?,
            };
            let needs_directory = index + 1 < names.len() || target.has_trailing_slash();
            ensure!(
                !needs_directory || entry.kind == FileKind::Directory,
                DirectoryError::NotDirectory
            );
            capability = entry.get_capability()?;
        }
        Ok(capability)
    }
}
