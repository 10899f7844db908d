//! `truckee put`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tokio::task::spawn_blocking;
use truckee_client::{Encoding, File, StreamPosition};
use truckee_directory::{Directories, DirectoryOptions, Error, FileKind};

use crate::directories::{TrashOptions, purge_expired_trash};
use crate::exit::{LostRace, UsageError};
use crate::options::{ConflictOptions, EncodingOptions, GlobalOptions};
use crate::output::print_version;
use crate::session::{Workload, run_client};
use crate::target::Target;
use crate::transfer::Source;
use crate::unnamed::create_unnamed_file;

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
    #[command(flatten)]
    trash: TrashOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let encoding = self.encoding.to_encoding()?;
        let check_encoding = || {
            let message = "the encoding options cannot be used with an existing target";
            ensure!(
                encoding == Encoding::default() && self.encoding.profile.is_none(),
                UsageError(message.into())
            );
            Ok(())
        };
        if self.target.as_ref().is_some_and(Target::is_self_contained) {
            check_encoding()?;
        }
        let (mut source, settings) = (Source::open(&self.file)?, self.conflict.to_edit());
        let Some(target) = &self.target else {
            let size = source.measure_size(self.encoding.profile.unwrap_or_default())?;
            let choose_encoding =
                |client: &_| Ok(self.encoding.resolve_profile(client, size)?.unwrap_or(encoding));
            let stage_edit = async |file: &File| source.stage_first_version(file, settings).await;
            return create_unnamed_file(options, Workload::Transfer, choose_encoding, stage_edit);
        };
        self.conflict.check_target(target)?;
        run_client(options, Workload::Transfer, async |client| {
            let directories = Directories::new(
                client.clone(),
                DirectoryOptions { encoding, ..self.trash.apply_retention(client) },
            );
            let Some((parent, name)) = target.open_parent(&directories).await? else {
                check_encoding()?;
                let file = self.conflict.open_target(client, target).await?;
                let edit = source.stage_edit(&file, StreamPosition::Replace, settings).await?;
                print_version(directories.commit_edit(&file, edit).await?.version);
                return Ok(());
            };
            let mut parent_names = target.list_names()?;
            parent_names.pop();
            let receipt = match parent.find_entry(&name).await? {
                Some(entry) => {
                    check_encoding()?;
                    let file = parent.open_file(&entry).await?;
                    self.conflict.check_file(&file)?;
                    let edit = source.stage_edit(&file, StreamPosition::Replace, settings).await?;
                    match parent.commit_to_entry(&parent_names, &entry, edit).await {
                        // An indeterminate write is resolved on the file, and not on its parent.
                        Err(Error::Client(error)) => return Err(error.into()),
                        result => result?,
                    }
                }
                None => {
                    ensure!(!target.has_trailing_slash(), Error::NotFound(name));
                    let profile = self.encoding.profile.unwrap_or(parent.fetch_profile().await?);
                    let measure_size =
                        move || source.measure_size(profile).map(|size| (source, size));
                    let (source, size) = spawn_blocking(measure_size).await??;
                    let encoding = match self.encoding.resolve_profile(client, size)? {
                        Some(encoding) => encoding,
                        None => parent.choose_encoding(size).await?,
                    };
                    let write_source = async |file: &File| {
                        let edit = source.stage_first_version(file, settings).await?;
                        directories.commit_edit(file, edit).await
                    };
                    let precondition = self.conflict.get_creation_precondition();
                    let result = async {
                        let creation = parent
                            .begin_creation_with_encoding(
                                &name,
                                FileKind::File,
                                precondition,
                                encoding,
                            )
                            .await?;
                        creation
                            .require_parent_path(&parent_names)
                            .store_and_link(write_source)
                            .await
                    };
                    result.await.map_err(LostRace::from_creation)?.1
                }
            };
            print_version(receipt.version);
            purge_expired_trash(&parent).await;
            Ok(())
        })
    }
}
