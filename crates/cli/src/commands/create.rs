//! `truckee create`.

use anyhow::Result;

use crate::options::{EncodingOptions, GlobalOptions};
use crate::output::print_new_capability;
use crate::session::{Workload, run_client};
use crate::units::parse_size;

/// Makes a sparse file and prints its write capability
#[derive(clap::Args)]
pub struct Arguments {
    /// The initial size. The file reads as zeros, which take no space
    #[arg(long, default_value = "0", value_parser = parse_size)]
    size: u64,
    #[command(flatten)]
    encoding: EncodingOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let encoding = self.encoding.to_encoding()?;
        run_client(options, Workload::Edit, async |client| {
            print_new_capability(client.create_file(encoding, self.size).await?.get_capability())
        })
    }
}
