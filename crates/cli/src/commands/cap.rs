//! `truckee cap`.

use anyhow::{Context, Result};

use crate::options::GlobalOptions;
use crate::output::print_line;
use crate::session::{Workload, run_client};
use crate::target::Target;

/// Prints a target's capability, or a weaker one. Only a path makes it contact the grid
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("kind").required(true))]
pub struct Arguments {
    /// A capability, @FILE or ALIAS:path
    target: Target,
    /// The capability that also changes the file, or everything in the directory
    #[arg(long, group = "kind")]
    write: bool,
    /// The capability that reads and checks the file
    #[arg(long, group = "kind")]
    read: bool,
    /// The capability that checks the file but cannot decrypt it
    #[arg(long, group = "kind")]
    verify: bool,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let capability = match self.target.is_self_contained() {
            true => self.target.load_capability()?,
            false => run_client(options, Workload::Query, async |client| {
                self.target.resolve_capability(client).await
            })?,
        };
        if self.write {
            capability.get_write_key().context("--write needs a write capability as TARGET")?;
            return print_line(capability.expose_text());
        }
        let derived = if self.verify { Some(capability.to_verify()) } else { capability.to_read() };
        let derived =
            derived.context("cannot derive a read capability from a verify capability")?;
        print_line(derived.expose_text())
    }
}
