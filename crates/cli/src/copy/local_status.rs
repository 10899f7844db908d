//! Keeps a walk of a local tree inside that tree, while others replace its directories with symbolic links.

use std::fs::{File, Metadata};
use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags, open, openat};

/// The status of a local entry at its listing.
#[derive(Clone)]
pub struct LocalStatus {
    metadata: Arc<Metadata>,
    /// The number of trailing components of its path that come from listings. Only the others may be symbolic links.
    depth: usize,
}

impl From<Metadata> for LocalStatus {
    fn from(metadata: Metadata) -> Self {
        Self { metadata: metadata.into(), depth: 0 }
    }
}

impl Deref for LocalStatus {
    type Target = Metadata;

    fn deref(&self) -> &Metadata {
        &self.metadata
    }
}

fn is_same_inode(metadata: &Metadata, other: &Metadata) -> bool {
    (metadata.dev(), metadata.ino()) == (other.dev(), other.ino())
}

impl LocalStatus {
    /// Returns the status of an entry of this directory, which has `metadata`.
    pub fn build_child_status(&self, metadata: Metadata) -> Self {
        Self { metadata: metadata.into(), depth: self.depth + 1 }
    }

    /// Fails unless `opened`, the result of opening `path`, is the listed inode, or one to which the listed
    /// components lead without a symbolic link. A save by rename or an automount gives another inode.
    pub fn check_opened_inode(&self, path: &Path, opened: &Metadata) -> Result<()> {
        if self.depth == 0 || is_same_inode(self, opened) {
            return Ok(());
        }
        let root =
            path.ancestors().nth(self.depth).context("the path is shorter than its depth")?;
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let mut file = File::from(open(Path::new(".").join(root), flags, Mode::empty())?);
        for name in path.strip_prefix(root)? {
            file = openat(&file, name, flags | OFlags::NOFOLLOW, Mode::empty())?.into();
            ensure!(
                !file.metadata()?.is_symlink(),
                "a symbolic link has replaced it or a directory above it"
            );
        }
        ensure!(is_same_inode(&file.metadata()?, opened), "it was replaced while it was opened");
        Ok(())
    }
}
