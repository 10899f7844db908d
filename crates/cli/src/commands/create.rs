//! `truckee create`.

use anyhow::{Result, ensure};
use truckee_client::{Edit, File};
use truckee_directory::{Directories, DirectoryOptions, FileKind, Precondition, mark_modified};

use crate::options::{EncodingOptions, GlobalOptions};
use crate::session::{Workload, run_client};
use crate::target::Target;
use crate::units::parse_size;
use crate::unnamed::create_unnamed_file;

/// Makes a sparse file and prints its write capability
#[derive(clap::Args)]
pub struct Arguments {
    /// A new ALIAS:path/name that owns the file. The capability is then not printed
    target: Option<Target>,
    /// The initial size. The file reads as zeros, which take no space
    #[arg(long, default_value = "0", value_parser = parse_size)]
    size: u64,
    #[command(flatten)]
    encoding: EncodingOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let encoding = self.encoding.to_encoding()?;
        // An empty file is created to be filled, so its final size is unknown.
        let size = Some(self.size).filter(|size| *size > 0);
        let Some(target) = &self.target else {
            let build_edit = async |_: &File| Ok(Edit::new().set_size(self.size));
            let choose_encoding =
                |client: &_| Ok(self.encoding.resolve_profile(client, size)?.unwrap_or(encoding));
            return create_unnamed_file(options, Workload::Edit, choose_encoding, build_edit);
        };
        run_client(options, Workload::Edit, async |client| {
            let settings = DirectoryOptions { encoding, ..Default::default() };
            let (parent, name) =
                target.require_parent(&Directories::new(client.clone(), settings)).await?;
            ensure!(
                !target.has_trailing_slash(),
                "expected a file's path, without a trailing slash"
            );
            let set_size = async |file: &File| {
                let edit = mark_modified(Edit::new().set_size(self.size));
                parent.get_directories().commit_edit(file, edit).await
            };
            let encoding = match self.encoding.resolve_profile(client, size)? {
                Some(encoding) => encoding,
                None => parent.choose_encoding(size).await?,
            };
            let creation = parent.begin_creation_with_encoding(
                &name,
                FileKind::File,
                Precondition::Absent,
                encoding,
            );
            creation.await?.store_and_link(set_size).await?;
            Ok(())
        })
    }
}
