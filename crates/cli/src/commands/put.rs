//! `truckee put`.

use std::path::PathBuf;

use anyhow::Result;
use truckee_client::StreamPosition;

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
    /// The file to replace atomically. The new version's number is printed
    #[arg(conflicts_with = "encoding")]
    target: Option<Target>,
    #[command(flatten)]
    encoding: EncodingOptions,
    #[command(flatten)]
    conflict: ConflictOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let encoding = self.encoding.to_encoding()?;
        run_client(options, Workload::Transfer, async |client| {
            let source = Source::open(&self.file).await?;
            let Some(target) = &self.target else {
                let file = source.write_to_new_file(client, encoding).await?;
                return print_new_capability(file.get_capability());
            };
            let (file, settings) = (open_target(client, target).await?, self.conflict.to_edit());
            let receipt = source.write_to_file(&file, StreamPosition::Replace, settings).await?;
            print_version(receipt.version);
            Ok(())
        })
    }
}
