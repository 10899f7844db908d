//! The list of prepared files. Its text has one line a file: a write capability and a version.

use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use truckee_client::{Capability, Version};

/// A file that is full of generated content.
#[derive(Clone, Debug)]
pub(crate) struct PreparedFile {
    pub(crate) capability: Capability,
    /// The version that the preparation made.
    pub(crate) version: Version,
}

/// The files of a benchmark. The texts of several manifests can be concatenated.
#[derive(Clone, Debug, Default)]
pub struct Manifest {
    pub(crate) files: Vec<PreparedFile>,
}

impl Manifest {
    /// Returns the text form, which holds write capabilities.
    pub fn expose_text(&self) -> String {
        let format_line =
            |file: &PreparedFile| format!("{} {}\n", file.capability.expose_text(), file.version);
        self.files.iter().map(format_line).collect()
    }
}

fn parse_line(line: &str) -> Result<PreparedFile> {
    let (capability, version) =
        line.split_once(char::is_whitespace).context("expected a capability and a version")?;
    let capability: Capability = capability.parse()?;
    ensure!(capability.get_write_key().is_some(), "expected a write capability");
    let version = version.trim().parse().context("the version is not a number")?;
    Ok(PreparedFile { capability, version: Version(version) })
}

impl FromStr for Manifest {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (mut files, mut file_ids) = (Vec::new(), std::collections::BTreeSet::new());
        let lines = text.lines().map(|line| line.trim_start_matches('\u{feff}').trim());
        for (line, number) in lines.zip(1..).filter(|(line, _)| !line.is_empty()) {
            let file = parse_line(line).with_context(|| format!("line {number}"))?;
            ensure!(file_ids.insert(file.capability.get_file_id()), "line {number} repeats a file");
            files.push(file);
        }
        ensure!(!files.is_empty(), "the manifest lists no file");
        Ok(Self { files })
    }
}

/// One process's share of a manifest: the files whose index modulo `count` is `index`.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Part {
    index: usize,
    count: usize,
}

impl Part {
    /// All files.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub(crate) fn contains_file(&self, file_index: usize) -> bool {
        file_index % self.count == self.index
    }
}

impl std::fmt::Display for Part {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

impl FromStr for Part {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once('/').map(|(index, count)| (index.parse(), count.parse())) {
            Some((Ok(index), Ok(count))) if index < count => Ok(Self { index, count }),
            _ => bail!("expected INDEX/COUNT with INDEX from 0 to COUNT - 1, such as 0/4"),
        }
    }
}
