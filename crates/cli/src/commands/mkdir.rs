//! `truckee mkdir`.

use anyhow::Result;
use truckee_directory::{Attributes, Directories, DirectoryOptions, FileKind};

use crate::directories::{check_directory, ensure_directory, purge_expired_trash};
use crate::exit::AppliedSteps;
use crate::options::{EncodingOptions, GlobalOptions};
use crate::output::print_new_capability;
use crate::session::{Workload, run_client};
use crate::target::Target;
use crate::unnamed::create_root_directory;

/// Makes a directory. Without a target, prints the write capability of a new root
#[derive(clap::Args)]
#[command(mut_arg("segment_size", |argument| argument.hide(true)))]
pub struct Arguments {
    /// The new directory, as ALIAS:path/name
    target: Option<Target>,
    /// Makes missing parents too, and accepts an existing directory, whose profile --profile changes
    #[arg(long, short, requires = "target")]
    parents: bool,
    /// Excludes the files that are created below it from all snapshots
    #[arg(long, requires = "target", conflicts_with = "parents")]
    scratch: bool,
    #[command(flatten)]
    encoding: EncodingOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let settings =
            DirectoryOptions { encoding: self.encoding.to_encoding()?, ..Default::default() };
        let Some(target) = &self.target else {
            let profile = self.encoding.profile.unwrap_or_default();
            return create_root_directory(options, settings, profile, print_new_capability);
        };
        run_client(options, Workload::Edit, async |client| {
            let directories = Directories::new(client.clone(), settings);
            let profile = self.encoding.profile;
            self.encoding.resolve_profile(client, None)?;
            let directory = if self.parents {
                let mut directory = target.open_names(&directories, &[]).await?;
                let steps = AppliedSteps::default();
                let names = target.list_names()?;
                for (index, name) in names.iter().enumerate() {
                    let result = ensure_directory(&directory, name, &steps).await;
                    directory = result
                        .map_err(|error| steps.convert_error(error, index + 1 < names.len()))?;
                }
                if !steps.has_step() {
                    check_directory(&directory).await?;
                }
                if let Some(profile) = profile {
                    let result = directory.set_profile(profile).await;
                    result.map_err(|error| steps.convert_error(error.into(), false))?;
                }
                directory
            } else {
                let (parent, name) = target.require_parent(&directories).await?;
                let inherited_profile = parent.fetch_profile().await?;
                let attributes = Attributes {
                    is_scratch_directory: self.scratch || parent.is_scratch().await?,
                    profile: profile.unwrap_or(inherited_profile),
                    ..Attributes::new(FileKind::Directory)
                };
                parent.recreate_directory(&name, attributes).await?.1
            };
            purge_expired_trash(&directory).await;
            Ok(())
        })
    }
}
