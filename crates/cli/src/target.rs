//! The `TARGET` argument.

use std::convert::Infallible;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result};
use truckee_client::Capability;

/// Far above the longest capability with surrounding white space.
const MAX_CAPABILITY_FILE_BYTES: u64 = 64 << 10;

/// Names a file. Parsing never fails, so the argument parser never repeats the text.
#[derive(Clone)]
pub enum Target {
    /// The text of a capability.
    Literal(String),
    /// `@FILE`: a file that holds a capability.
    File(PathBuf),
}

impl FromStr for Target {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(match text.strip_prefix('@') {
            Some(path) => Self::File(path.into()),
            None => Self::Literal(text.into()),
        })
    }
}

impl Target {
    /// Returns the capability without contacting the grid.
    pub fn load_capability(&self) -> Result<Capability> {
        match self {
            Self::Literal(text) => Ok(text.parse()?),
            Self::File(path) => read_capability(path)
                .with_context(|| format!("cannot read a capability from {}", path.display())),
        }
    }
}

fn read_capability(path: &Path) -> Result<Capability> {
    let mut text = String::new();
    File::open(path)?.take(MAX_CAPABILITY_FILE_BYTES).read_to_string(&mut text)?;
    Ok(text.parse()?)
}
