//! `truckee man-pages`.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::CommandFactory;

use crate::options::GlobalOptions;

/// Writes a man page for each command
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory for the pages, such as ~/.local/share/man/man1
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
}

impl Arguments {
    pub fn run(self, _options: &GlobalOptions) -> Result<()> {
        let directory = &self.output_directory;
        fs::create_dir_all(directory)
            .and_then(|()| clap_mangen::generate_to(crate::Arguments::command(), directory))
            .with_context(|| format!("cannot write man pages to {}", directory.display()))
    }
}
