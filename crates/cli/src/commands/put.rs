//! `truckee put`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use truckee_client::{Encoding, File, StreamPosition};
use truckee_directory::{Directories, DirectoryOptions, FileKind, Precondition};

use crate::directories::purge_expired_trash;
use crate::exit::{LostRace, UsageError};
use crate::options::{ConflictOptions, EncodingOptions, GlobalOptions};
use crate::output::{print_new_capability, print_version};
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;
use crate::transfer::Source;

/// Uploads a new file and prints its write capability, or replaces a file's contents
#[derive(clap::Args)]
pub struct Arguments {
    /// The local file, or - for standard input
    file: PathBuf,
    /// The file to replace atomically, or a new ALIAS:path/name. The version's number is printed
    target: Option<Target>,
    #[command(flatten)]
    encoding: EncodingOptions,
    #[command(flatten)]
    conflict: ConflictOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let encoding = self.encoding.to_encoding()?;
        let check_encoding = || {
            let message = "the encoding options cannot be used with an existing target";
            ensure!(encoding == Encoding::default(), UsageError(message.into()));
            Ok(())
        };
        if self.target.as_ref().is_some_and(Target::is_self_contained) {
            check_encoding()?;
        }
        run_client(options, Workload::Transfer, async |client| {
            let source = Source::open(&self.file).await?;
            let Some(target) = &self.target else {
                let file = source.write_to_new_file(client, encoding).await?;
                return print_new_capability(file.get_capability());
            };
            let directories = Directories::new(
                client.clone(),
                DirectoryOptions { encoding, ..Default::default() },
            );
            let write_source = async |file: &File| {
                source.write_to_file(file, StreamPosition::Replace, self.conflict.to_edit()).await
            };
            let Some((parent, name)) = target.open_parent(&directories).await? else {
                check_encoding()?;
                print_version(write_source(&open_target(client, target).await?).await?.version);
                return Ok(());
            };
            let receipt = match parent.find_entry(&name).await? {
                Some(entry) => {
                    check_encoding()?;
                    write_source(&parent.open_file(&entry).await?).await?
                }
                None => {
                    ensure!(!target.has_trailing_slash(), truckee_directory::Error::NotFound(name));
                    let result = parent.store_file(
                        &name,
                        FileKind::File,
                        Precondition::Absent,
                        write_source,
                    );
                    result.await.map_err(LostRace::from_creation)?.1
                }
            };
            print_version(receipt.version);
            purge_expired_trash(&parent).await;
            Ok(())
        })
    }
}
