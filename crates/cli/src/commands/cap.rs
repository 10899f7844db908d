//! `truckee cap`.

use anyhow::{Context, Result};

use crate::options::GlobalOptions;
use crate::output::print_line;
use crate::target::Target;

/// Prints a weaker capability, without contacting the grid
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("kind").required(true))]
pub struct Arguments {
    /// A capability, or @FILE
    target: Target,
    /// The capability that reads and checks the file
    #[arg(long, group = "kind")]
    read: bool,
    /// The capability that checks the file but cannot decrypt it
    #[arg(long, group = "kind")]
    verify: bool,
}

impl Arguments {
    pub fn run(self, _options: &GlobalOptions) -> Result<()> {
        let capability = self.target.load_capability()?;
        let derived = if self.verify { Some(capability.to_verify()) } else { capability.to_read() };
        let derived =
            derived.context("cannot derive a read capability from a verify capability")?;
        print_line(derived.expose_text())
    }
}
