//! The `TARGET` argument.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, Result, bail};
use truckee_client::{Capability, Client};
use truckee_directory::{Directories, Directory, split_path};

use crate::UsageError;
use crate::aliases::{AliasStore, is_alias_name};

/// Far above the longest capability with surrounding white space.
const MAX_CAPABILITY_FILE_BYTES: u64 = 64 << 10;

/// Names a file. Parsing never fails, so the argument parser never repeats the text.
#[derive(Clone)]
pub struct Target(OsString);

/// The part of a target that gives a capability.
enum Origin<'a> {
    /// The text of a capability.
    Literal(&'a [u8]),
    /// `@FILE`: a file that holds a capability.
    File(&'a Path),
    Alias(&'a str),
}

impl From<OsString> for Target {
    fn from(text: OsString) -> Self {
        Self(text)
    }
}

impl Target {
    /// Returns the origin, and the path that follows it after `:` or `/`.
    fn split_origin(&self) -> (Origin<'_>, &[u8]) {
        let text = self.0.as_bytes();
        if let Some(path) = text.strip_prefix(b"@") {
            return (Origin::File(OsStr::from_bytes(path).as_ref()), &[]);
        }
        let Some(index) = text.iter().position(|byte| b":/".contains(byte)) else {
            return (Origin::Literal(text), &[]);
        };
        let origin = match str::from_utf8(&text[..index]) {
            Ok(name) if text[index] == b':' && is_alias_name(name) => Origin::Alias(name),
            _ => Origin::Literal(&text[..index]),
        };
        (origin, &text[index + 1..])
    }

    /// Returns the text as a local path, unless it has the form of a target.
    pub fn to_local_path(&self) -> Option<&Path> {
        let is_local =
            matches!(self.split_origin().0, Origin::Literal(text) if !text.starts_with(b"tk1"));
        is_local.then_some(self.0.as_ref())
    }

    /// Returns the target without its path.
    pub fn to_origin(&self) -> Self {
        match self.split_origin().0 {
            Origin::Literal(text) => Self(OsStr::from_bytes(text).into()),
            Origin::File(_) => self.clone(),
            Origin::Alias(name) => Self(format!("{name}:").into()),
        }
    }

    /// Returns the text as it was given.
    pub fn expose_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    /// Returns the names that lead from the origin to the file.
    pub fn list_names(&self) -> Result<Vec<Vec<u8>>> {
        Ok(split_path(self.split_origin().1)?)
    }

    /// Returns whether the target ends with a slash or a `.` component, which requires a directory.
    pub fn has_trailing_slash(&self) -> bool {
        match self.split_origin() {
            (Origin::File(_), _) => false,
            (_, path) => self.0.as_bytes().ends_with(b"/") || path == b"." || path.ends_with(b"/."),
        }
    }

    /// Returns whether [`Target::load_capability`] can do without a grid.
    pub fn is_self_contained(&self) -> bool {
        matches!(self.split_origin(), (Origin::Literal(_) | Origin::File(_), []))
    }

    /// Returns the capability of a target that has no alias and no path.
    pub fn load_capability(&self) -> Result<Capability> {
        match self.split_origin() {
            (origin @ (Origin::Literal(_) | Origin::File(_)), []) => origin.load_capability(None),
            _ => bail!("expected a capability or @FILE, without an alias or a path"),
        }
    }

    /// Returns the capability at the end of the path.
    pub async fn resolve_capability(&self, client: &Client) -> Result<Capability> {
        match self.open_parent(&Directories::new(client.clone(), Default::default())).await? {
            Some((parent, name)) => Ok(parent.get_entry(&name).await?.get_capability()?),
            None => self.split_origin().0.load_capability(Some(client)),
        }
    }

    /// Opens the directory that the target names.
    pub async fn open_directory(&self, directories: &Directories) -> Result<Directory> {
        self.open_names(directories, &self.list_names()?).await
    }

    /// Opens the directory that holds the last name of the path, if there is a path.
    pub async fn open_parent(
        &self,
        directories: &Directories,
    ) -> Result<Option<(Directory, Vec<u8>)>> {
        let mut names = self.list_names()?;
        let Some(name) = names.pop() else {
            if self.has_trailing_slash() {
                let capability =
                    self.split_origin().0.load_capability(Some(directories.get_client()))?;
                directories.check_trailing_slash(&capability).await?;
            }
            return Ok(None);
        };
        let parent = self.open_names(directories, &names).await?;
        if self.has_trailing_slash() {
            parent.check_trailing_slash(&name).await?;
        }
        Ok(Some((parent, name)))
    }

    /// Like [`Target::open_parent`], for a command that needs a path.
    pub async fn require_parent(&self, directories: &Directories) -> Result<(Directory, Vec<u8>)> {
        let message = "expected a target with a path, such as ALIAS:path/name";
        self.open_parent(directories).await?.ok_or(UsageError(message.into()).into())
    }

    /// Opens the directory that `names` lead to from the target's origin.
    pub async fn open_names(
        &self,
        directories: &Directories,
        names: &[Vec<u8>],
    ) -> Result<Directory> {
        let capability = self.split_origin().0.load_capability(Some(directories.get_client()))?;
        Ok(directories.open_root(&capability).await?.open_path(names).await?)
    }
}

impl Origin<'_> {
    fn load_capability(&self, client: Option<&Client>) -> Result<Capability> {
        match self {
            Self::Literal(text) if !text.starts_with(b"tk1") => String::from_utf8_lossy(text)
                .parse()
                .context("the target is not a capability, @FILE or ALIAS:path"),
            Self::Literal(text) => Ok(String::from_utf8_lossy(text).parse()?),
            Self::File(path) => read_capability(path)
                .with_context(|| format!("cannot read a capability from {}", path.display())),
            Self::Alias(name) => {
                AliasStore::open(client.context("an alias needs a grid")?)?.load_alias(name)
            }
        }
    }
}

/// Parses the capability in the file at `path`.
pub fn read_capability(path: &Path) -> Result<Capability> {
    let mut text = String::new();
    File::open(path)?.take(MAX_CAPABILITY_FILE_BYTES).read_to_string(&mut text)?;
    Ok(text.parse()?)
}
