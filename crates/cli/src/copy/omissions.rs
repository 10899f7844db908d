//! Counts the properties of the source that a copy lacks, and warns of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::process::{getegid, geteuid};
use truckee_client::ExtendedAttributes;
use truckee_directory::Attributes;

use super::extended_attributes::USER_PREFIX;
use crate::output::{escape_path, print_message};

const SET_ID_BITS: u16 = 0o6000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Property {
    Owner,
    AccessControlList,
    ExtendedAttributes,
    HardLink,
    GridLink,
    SetIdBits,
}

impl Property {
    fn describe_omission(self) -> &'static str {
        match self {
            Self::Owner => "the owner or group was not copied",
            Self::AccessControlList => "ACLs were not copied",
            Self::ExtendedAttributes => "extended attributes other than user.* were not copied",
            Self::HardLink => "hard links became separate copies",
            Self::GridLink => "links became separate copies",
            Self::SetIdBits => "set-ID bits were not copied",
        }
    }
}

/// The number of entries that have lost each property, and the lowest of their paths.
#[derive(Default)]
pub(super) struct Omissions(Mutex<BTreeMap<Property, (u64, PathBuf)>>);

impl Omissions {
    pub(super) fn record_omission(&self, property: Property, path: &Path) {
        let mut omissions = self.0.lock();
        let (entry_count, example) = omissions.entry(property).or_insert_with(|| (0, path.into()));
        *entry_count += 1;
        if path < example.as_path() {
            *example = path.into();
        }
    }

    fn record_owner(&self, path: &Path, user_id: Option<u32>, group_id: Option<u32>) {
        if user_id.is_some_and(|id| id != geteuid().as_raw())
            || group_id.is_some_and(|id| id != getegid().as_raw())
        {
            self.record_omission(Property::Owner, path);
        }
    }

    /// Records what an upload of the local `path` omits.
    pub(super) fn record_upload(&self, path: &Path, metadata: &Metadata) -> io::Result<()> {
        self.record_owner(path, Some(metadata.uid()), Some(metadata.gid()));
        if !metadata.is_dir() && metadata.nlink() > 1 {
            self.record_omission(Property::HardLink, path);
        }
        // The command's own argument may be a link that `metadata` has followed.
        match if metadata.is_symlink() { xattr::list(path) } else { xattr::list_deref(path) } {
            Err(error) if error.kind() == ErrorKind::Unsupported => {}
            names => self.record_attribute_names(path, names?.map(OsStringExt::into_vec)),
        }
        Ok(())
    }

    fn record_attribute_names(&self, path: &Path, names: impl Iterator<Item = impl AsRef<[u8]>>) {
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

    /// Records what a download to the local `path` omits.
    pub(super) fn record_download(
        &self,
        path: &Path,
        attributes: &Attributes,
        extended_attributes: &ExtendedAttributes,
    ) {
        self.record_attribute_names(path, extended_attributes.keys());
        self.record_owner(path, attributes.user_id, attributes.group_id);
        if attributes.mode & SET_ID_BITS != 0 {
            self.record_omission(Property::SetIdBits, path);
        }
    }

    pub(super) fn print_warnings(&self) {
        for (property, (entry_count, example)) in &*self.0.lock() {
            let others = match entry_count - 1 {
                0 => String::new(),
                other_count => format!(" and {other_count} more"),
            };
            let (omission, example) = (property.describe_omission(), escape_path(example));
            print_message(format_args!("warning: {omission}: '{example}'{others}"));
        }
    }
}
