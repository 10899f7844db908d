//! Copies extended attributes. A local file gives and gets only those of the `user` namespace, because
//! the others grant privileges or describe one machine.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;

use truckee_client::{Edit, ExtendedAttributes};
use truckee_directory::escape_name;
use xattr::FileExt;

use crate::output::{escape_path, print_message};

pub(super) const USER_PREFIX: &[u8] = b"user.";

/// Returns the extended attributes of the local file or directory `path`.
pub(super) fn read_local_attributes(path: &Path) -> io::Result<ExtendedAttributes> {
    let mut attributes = ExtendedAttributes::new();
    let names = match xattr::list_deref(path) {
        Err(error) if error.kind() == ErrorKind::Unsupported => return Ok(attributes),
        result => result?,
    };
    for name in names.filter(|name| name.as_bytes().starts_with(USER_PREFIX)) {
        attributes.extend(xattr::get_deref(path, &name)?.map(|value| (name.into_vec(), value)));
    }
    Ok(attributes)
}

/// Adds `attributes` to `file`, whose final name is `path`. A file system without any causes a warning.
pub(super) fn write_local_attributes(
    file: &File,
    path: &Path,
    attributes: &ExtendedAttributes,
) -> io::Result<()> {
    for (name, value) in attributes.iter().filter(|(name, _)| name.starts_with(USER_PREFIX)) {
        let Err(error) = file.set_xattr(OsStr::from_bytes(name), value) else { continue };
        let message = format!(
            "cannot set the extended attribute '{}' of {}: {error}",
            escape_name(name),
            escape_path(path)
        );
        if error.kind() != ErrorKind::Unsupported {
            return Err(io::Error::new(error.kind(), message));
        }
        print_message(format_args!("warning: {message}"));
    }
    Ok(())
}

/// Makes `edit` add `attributes` to those of its file.
pub(super) fn add_extended_attributes(edit: Edit, attributes: ExtendedAttributes) -> Edit {
    if attributes.is_empty() {
        return edit;
    }
    edit.update_extended_attributes(move |stored| {
        stored.extend(attributes.clone());
        Ok(())
    })
}
