//! `getxattr`, `listxattr`, `setxattr` and `removexattr`.

use std::time::SystemTime;

use fuser::{Errno, INodeNo, XattrFlags};
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, Error, ExtendedAttributes};

use crate::errno::{Failure, Result};
use crate::kernel::ThreadId;
use crate::lock::contention::RELEASE_DELAY;
use crate::versions::node::VersionNode;
use crate::volume::Volume;
use crate::write::attribute_change::AttributeChange;

/// An empty extended attribute of each scratch directory in a snapshot, whose listing omits its scratch
/// files. `listxattr` does not return it, so no copy gets it.
pub const PARTIAL_LISTING_ATTRIBUTE: &str = "user.truckee.partial_listing";

/// With the name of a link appended, an empty extended attribute of the link's directory. A link has the inode of
/// its file, so nothing else distinguishes it. `listxattr` does not return it.
pub const LINK_ATTRIBUTE_PREFIX: &str = "user.truckee.link.";

const EXISTS_REASON: &str = "the extended attribute exists";
const MISSING_REASON: &str = "the extended attribute does not exist";

/// Any writer can store any name, so the mount exposes none that the kernel interprets. That also
/// answers the queries for `security.capability`, SELinux labels and ACLs without a round trip.
fn check_name(name: &[u8]) -> Result<()> {
    if name.starts_with(b"user.") || name == b"security.NTACL" {
        Ok(())
    } else {
        Err(Errno::EOPNOTSUPP.into())
    }
}

/// Returns the edit that sets `name`, or removes it if `value` is `None`.
fn build_edit(name: Vec<u8>, value: Option<Vec<u8>>, flags: XattrFlags) -> Edit {
    let must_exist = value.is_none() || flags.contains(XattrFlags::XATTR_REPLACE);
    Edit::new().update_extended_attributes(move |attributes| {
        let previous = match &value {
            Some(value) => attributes.insert(name.clone(), value.clone()),
            None => attributes.remove(&name),
        };
        match previous {
            Some(_) if flags.contains(XattrFlags::XATTR_CREATE) => {
                Err(Error::Rejected { reason: EXISTS_REASON })
            }
            None if must_exist => Err(Error::Rejected { reason: MISSING_REASON }),
            _ => Ok(()),
        }
    })
}

fn convert_error(error: Error) -> Failure {
    match error {
        Error::Rejected { reason: EXISTS_REASON } => Errno::EEXIST.into(),
        Error::Rejected { reason: MISSING_REASON } => Errno::ENODATA.into(),
        Error::TooLarge { .. } => Errno::ENOSPC.into(),
        error => error.into(),
    }
}

impl Volume {
    async fn read_extended_attributes(&self, number: INodeNo) -> Result<ExtendedAttributes> {
        if let Some(node) = self.find_version_node(number) {
            return Ok(match *node {
                VersionNode::Contents(_) | VersionNode::Snapshot(_) => {
                    node.open_reader().await?.to_view().read_extended_attributes().await?
                }
                _ => ExtendedAttributes::new(),
            });
        }
        let node = self.get_node(number)?;
        if let Some(pin) = node.get_pin() {
            return Ok(pin.to_view().read_extended_attributes().await?);
        }
        // The changes are read first, because a commit may move them to the stored attributes.
        let session = self.write_back.find_session(node.get_file_id());
        let changes = session.map(|it| it.get_extended_attribute_changes()).unwrap_or_default();
        let mut attributes = node.file.to_cached().read_extended_attributes().await?;
        changes.update_attributes(&mut attributes);
        Ok(attributes)
    }

    /// Returns the value of the extended attribute `name` of inode `number`.
    pub async fn get_extended_attribute(&self, number: INodeNo, name: &[u8]) -> Result<Vec<u8>> {
        check_name(name)?;
        if name == PARTIAL_LISTING_ATTRIBUTE.as_bytes()
            && let Some(VersionNode::Snapshot(node)) = self.find_version_node(number).as_deref()
            && node.has_partial_listing().await?
        {
            return Ok(Vec::new());
        }
        if let Some(entry_name) = name.strip_prefix(LINK_ATTRIBUTE_PREFIX.as_bytes())
            && let Ok(node) = self.get_node(number)
            && let Ok(directory) = node.get_directory()
            && Box::pin(directory.find_entry(entry_name)).await?.is_some_and(|it| it.is_link())
        {
            return Ok(Vec::new());
        }
        Ok(Box::pin(self.read_extended_attributes(number))
            .await?
            .remove(name)
            .ok_or(Errno::ENODATA)?)
    }

    /// Returns the names of the extended attributes of inode `number`, each followed by NUL.
    pub async fn list_extended_attributes(&self, number: INodeNo) -> Result<Vec<u8>> {
        let names = self.read_extended_attributes(number).await?.into_keys();
        Ok(names
            .filter(|name| check_name(name).is_ok())
            .flat_map(|name| name.into_iter().chain([0]))
            .collect())
    }

    /// Sets the extended attribute `name` of inode `number`, or removes it if `value` is `None`. The
    /// change becomes part of an unfinished rewrite by `caller`, and is otherwise durable when this
    /// returns. Like a write, it waits for another client's lease.
    pub async fn set_extended_attribute(
        &self,
        number: INodeNo,
        name: Vec<u8>,
        value: Option<Vec<u8>>,
        flags: XattrFlags,
        caller: ThreadId,
    ) -> Result<()> {
        check_name(&name)?;
        let node = self.get_node(number)?;
        if !node.is_writable() {
            return Err(Errno::EACCES.into());
        }
        let edit = build_edit(name.clone(), value.clone(), flags);
        if let Some(session) = self.write_back.find_session(node.get_file_id()) {
            // After a refused save, its attributes must not reach the contents that it has not replaced.
            session.find_writer(caller).await?;
            if session.inspect_state(|state| state.has_rewrite()) {
                let attributes = Box::pin(self.read_extended_attributes(number)).await?;
                edit.check_extended_attributes(&attributes).map_err(convert_error)?;
                if session.buffer_extended_attribute(caller, &name, value.as_deref())? {
                    return Ok(());
                }
            }
            session.flush_overwrites(number).await?;
        }
        let change = AttributeChange { change_time: Some(SystemTime::now()), ..Default::default() };
        let edit = change.extend_edit(edit, SystemTime::UNIX_EPOCH).retry_on_conflict();
        let deadline = Instant::now() + self.directories.get_options().busy_timeout;
        loop {
            let edit =
                edit.clone().set_expiry(Box::pin(self.check_attribute_locks(&node, caller)).await?);
            let pause = match self.write_back.find_session(node.get_file_id()) {
                Some(session) => Some(session.pause_commits().await?),
                None => None,
            };
            let commit = self.directories.commit_attribute_edit(&node.file, edit);
            let Err(error) = Box::pin(commit).await else { return Ok(()) };
            drop(pause);
            match error {
                Error::Leased { .. } if Instant::now() < deadline => sleep(RELEASE_DELAY).await,
                error => return Err(convert_error(error)),
            }
        }
    }
}
