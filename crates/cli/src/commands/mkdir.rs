//! `truckee mkdir`.

use anyhow::Result;
use truckee_directory::{Attributes, Directories, DirectoryOptions, FileKind};

use crate::directories::{ensure_directory, purge_expired_trash};
use crate::options::{EncodingOptions, GlobalOptions};
use crate::output::print_new_capability;
use crate::session::{Workload, run_client};
use crate::target::Target;

/// Makes a directory. Without a target, prints the write capability of a new root
#[derive(clap::Args)]
#[command(mut_arg("segment_size", |argument| argument.hide(true)))]
pub struct Arguments {
    /// The new directory, as ALIAS:path/name
    target: Option<Target>,
    /// Makes missing parents too, and accepts an existing directory
    #[arg(long, short, requires = "target")]
    parents: bool,
    #[command(flatten)]
    encoding: EncodingOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let settings =
            DirectoryOptions { encoding: self.encoding.to_encoding()?, ..Default::default() };
        run_client(options, Workload::Edit, async |client| {
            let directories = Directories::new(client.clone(), settings);
            let attributes = Attributes::new(FileKind::Directory);
            let directory = match &self.target {
                None => {
                    return print_new_capability(
                        directories.create_root(attributes).await?.get_capability(),
                    );
                }
                Some(target) if self.parents => {
                    let mut directory = target.open_names(&directories, &[]).await?;
                    for name in target.list_names()? {
                        directory = ensure_directory(&directory, &name).await?;
                    }
                    directory
                }
                Some(target) => {
                    let (parent, name) = target.require_parent(&directories).await?;
                    parent.create_directory(&name, attributes).await?.1
                }
            };
            purge_expired_trash(&directory).await;
            Ok(())
        })
    }
}
