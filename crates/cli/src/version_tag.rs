//! Names one version of one file, as `stat` prints it and `--if-version` takes it.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, ensure};
use truckee_client::{File, FileId, Version};

use crate::exit::{OtherFile, UsageError};
use crate::target::Target;

const FILE_ID_DIGIT_COUNT: usize = 16;

/// `VERSION` or `VERSION-ID`, where `ID` is the start of the file's identifier.
#[derive(Clone)]
pub struct VersionTag {
    pub version: Version,
    id_prefix: Option<String>,
}

impl VersionTag {
    pub fn new(version: Version, file_id: FileId) -> Self {
        Self { version, id_prefix: Some(file_id.to_string()[..FILE_ID_DIGIT_COUNT].into()) }
    }

    /// Fails if the tag names no file, although `target` can come to name another one. No file that
    /// has a name is at version 0.
    pub fn check_target(&self, target: &Target) -> Result<()> {
        let message = "an alias or a path can come to name another file with this version, so \
                       --if-version needs the tag that `truckee stat` prints, such as 7-9f2c41d07be35a68";
        ensure!(
            self.id_prefix.is_some() || self.version == Version(0) || target.is_self_contained(),
            UsageError(message.into())
        );
        Ok(())
    }

    /// Returns the version, unless the tag names another file than `file`.
    pub fn get_version_of(&self, file: &File) -> Result<Version> {
        let is_match = self.check_file(file.get_capability().get_file_id()).is_ok();
        ensure!(is_match, "the tag {self} names another file than the target");
        Ok(self.version)
    }

    /// Fails if the tag names another file than `file_id`.
    pub fn check_file(&self, file_id: FileId) -> Result<()> {
        let is_match = |prefix: &String| file_id.to_string().starts_with(prefix);
        ensure!(self.id_prefix.as_ref().is_none_or(is_match), OtherFile);
        Ok(())
    }
}

impl FromStr for VersionTag {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (version, id_prefix) =
            text.split_once('-').map_or((text, None), |(version, id)| (version, Some(id)));
        let is_valid_id = |id: &str| {
            id.len() >= FILE_ID_DIGIT_COUNT && id.bytes().all(|byte| byte.is_ascii_hexdigit())
        };
        let version = version.parse().ok().filter(|_| id_prefix.is_none_or(is_valid_id));
        let version =
            version.ok_or("expected a version such as 7, or a tag such as 7-9f2c41d07be35a68")?;
        Ok(Self { version: Version(version), id_prefix: id_prefix.map(str::to_ascii_lowercase) })
    }
}

impl fmt::Display for VersionTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.version)?;
        self.id_prefix.iter().try_for_each(|prefix| write!(formatter, "-{prefix}"))
    }
}
