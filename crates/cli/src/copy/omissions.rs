//! Counts the properties of the source that a copy lacks, and warns of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rustix::process::{getegid, geteuid};

use super::extended_attributes::USER_PREFIX;
use crate::output::{escape_path, print_message};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    Owner,
    AccessControlList,
    ExtendedAttributes,
    UserAttributes,
    HardLink,
    GridLink,
    SetIdBits,
    Encoding,
}

impl Property {
    fn describe_omission(self, path: &Path) -> String {
        let omission = match self {
            Self::Owner => "the owner or group was not copied",
            Self::AccessControlList => "ACLs were not copied",
            Self::ExtendedAttributes => "extended attributes other than user.* were not copied",
            Self::UserAttributes => "the destination cannot store the extended attributes",
            Self::HardLink => "hard links became separate copies",
            Self::GridLink => "links became separate copies",
            Self::SetIdBits => "set-ID bits were not copied",
            Self::Encoding => "the grid has too few servers or racks to keep the encoding",
        };
        format!("warning: {omission}: '{}'", escape_path(path))
    }
}

#[derive(Default)]
pub struct Omissions {
    /// The number of entries that have lost each property, and the lowest of their paths.
    counts: Mutex<BTreeMap<Property, (u64, PathBuf)>>,
    /// If it is set, each omission is printed above it at once.
    bar: Option<ProgressBar>,
}

impl Omissions {
    pub fn with_immediate_warnings(bar: ProgressBar) -> Self {
        Self { bar: Some(bar), ..Self::default() }
    }

    pub fn record_omission(&self, property: Property, path: &Path) {
        if let Some(bar) = &self.bar {
            bar.suspend(|| print_message(property.describe_omission(path)));
        }
        let mut counts = self.counts.lock();
        let (entry_count, example) = counts.entry(property).or_insert_with(|| (0, path.into()));
        *entry_count += 1;
        if path < example.as_path() {
            *example = path.into();
        }
    }

    /// Records an owner or a group other than those of this process.
    pub fn record_owner(&self, path: &Path, user_id: Option<u32>, group_id: Option<u32>) {
        if user_id.is_some_and(|id| id != geteuid().as_raw())
            || group_id.is_some_and(|id| id != getegid().as_raw())
        {
            self.record_omission(Property::Owner, path);
        }
    }

    /// Records the extended attributes that an upload of the local `path` omits.
    pub fn record_local_attributes(&self, path: &Path, metadata: &Metadata) -> Result<()> {
        // The command's own argument may be a link that `metadata` has followed.
        let names =
            match if metadata.is_symlink() { xattr::list(path) } else { xattr::list_deref(path) } {
                Err(error) if error.kind() == ErrorKind::Unsupported => return Ok(()),
                result => result.context("cannot list its extended attributes")?,
            };
        self.record_attribute_names(path, names.map(OsStringExt::into_vec));
        Ok(())
    }

    /// Records those `names` of extended attributes that a local file neither gives nor gets.
    pub fn record_attribute_names(
        &self,
        path: &Path,
        names: impl Iterator<Item = impl AsRef<[u8]>>,
    ) {
        let classify_name = |name: &[u8]| match name {
            // SELinux labels every file, by the policy of the machine that stores it.
            b"security.selinux" => None,
            _ if name.starts_with(USER_PREFIX) => None,
            b"system.posix_acl_access" | b"system.posix_acl_default" | b"system.nfs4_acl" => {
                Some(Property::AccessControlList)
            }
            _ => Some(Property::ExtendedAttributes),
        };
        let properties = names.filter_map(|name| classify_name(name.as_ref()));
        for property in BTreeSet::from_iter(properties) {
            self.record_omission(property, path);
        }
    }

    pub fn count_omissions(&self) -> u64 {
        self.counts.lock().values().map(|(entry_count, _)| entry_count).sum()
    }

    /// Prints one warning for each property.
    pub fn print_warnings(&self) {
        for (property, (entry_count, example)) in &*self.counts.lock() {
            let others = match entry_count - 1 {
                0 => String::new(),
                other_count => format!(" and {other_count} more"),
            };
            print_message(property.describe_omission(example) + &others);
        }
    }
}
