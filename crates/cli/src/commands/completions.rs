//! `truckee completions`.

use anyhow::Result;
use clap::CommandFactory;
use clap_complete::Shell;

use crate::options::GlobalOptions;
use crate::output::print_line;

/// Prints a shell's completion script
#[derive(clap::Args)]
pub struct Arguments {
    /// The shell
    shell: Shell,
}

impl Arguments {
    pub fn run(self, _options: &GlobalOptions) -> Result<()> {
        // The generator panics on a failed write, so it writes to memory.
        let mut script = Vec::new();
        clap_complete::generate(
            self.shell,
            &mut crate::Arguments::command(),
            "truckee",
            &mut script,
        );
        print_line(String::from_utf8(script)?.trim_end())
    }
}
