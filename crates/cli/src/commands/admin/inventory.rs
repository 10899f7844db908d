//! Loads the inventory that `admin init` or `admin add` is given.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use truckee_inventory::{Inventory, parse_inventory};

use crate::output::print_message;
use crate::standard_streams::duplicate_standard_input;
use crate::transfer::STANDARD_STREAM_PATH;

const MAX_INVENTORY_BYTES: u64 = 16 << 20;

/// Reads the inventory at `path`, where `-` is standard input, and prints what it does not use.
pub fn load_inventory(path: &Path) -> Result<Inventory> {
    let read_servers = || {
        let source: Box<dyn Read> = match path == STANDARD_STREAM_PATH {
            true => Box::new(duplicate_standard_input()?),
            false => Box::new(File::open(path)?),
        };
        let mut bytes = Vec::new();
        source.take(MAX_INVENTORY_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= MAX_INVENTORY_BYTES, "over {MAX_INVENTORY_BYTES} bytes");
        parse_inventory(&bytes)
    };
    let inventory = read_servers().with_context(|| format!("inventory {}", path.display()))?;
    for omission in &inventory.omissions {
        print_message(format_args!("warning: inventory {}: {omission}", path.display()));
    }
    Ok(inventory)
}
