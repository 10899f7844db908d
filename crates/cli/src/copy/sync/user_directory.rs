//! Recognizes the user's configuration directory. Its aliases may be the only copies of their
//! capabilities, and the command itself writes its records there.

use std::os::unix::fs::MetadataExt;

use truckee_config::get_user_directory;

use crate::copy::Node;

/// The device and the inode number of that directory, if it exists.
pub struct UserDirectory(Option<(u64, u64)>);

impl UserDirectory {
    pub fn load() -> Self {
        let metadata = get_user_directory().ok().and_then(|path| path.metadata().ok());
        Self(metadata.map(|metadata| (metadata.dev(), metadata.ino())))
    }

    pub fn matches_node(&self, node: &Node) -> bool {
        matches!(node, Node::Local(_, it) if it.is_dir() && self.0 == Some((it.dev(), it.ino())))
    }
}
