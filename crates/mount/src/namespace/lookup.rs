//! Resolves names to inodes.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileAttr, INodeNo};
use truckee_directory::{Directory, Entry, Error, FileKind, MAX_NAME_BYTES};

use crate::errno::{Failure, Result};
use crate::inode::attributes::InodeAttributes;
use crate::inode::directory_link::{is_directory_link, parse_target_name};
use crate::inode::{Content, Location, Node, ShownVersions};
use crate::kernel::ThreadId;
use crate::namespace::rename::MAX_ATTEMPT_COUNT;
use crate::session::kernel_cache::MAX_PROBE_WAIT;
use crate::versions::node::VersionNode;
use crate::versions::table::is_version_number;
use crate::volume::Volume;

/// The longest target of a symbolic link that the kernel accepts.
const MAX_LINK_TARGET_BYTES: u64 = 4095;

type FetchedEntry = (Entry, Content, InodeAttributes);

impl Volume {
    /// Counts one lookup of `name` in `parent`, which has found `entry`. The `ino` of the result is the
    /// node's number. With `may_alias`, a file gets another node under each other entry, because
    /// Linux would skip a rename between a file's owning entry and its link.
    pub(crate) fn register_node(
        &self,
        (parent, name): (&Node, &[u8]),
        (entry, content, snapshot): FetchedEntry,
        may_alias: bool,
    ) -> (Arc<Node>, FileAttr) {
        let (key, location) = (parent.build_child_key(&entry), parent.locate_child(name));
        let key = match content.kind {
            FileKind::Symlink if snapshot.is_deleted => key.to_deleted(),
            _ if name == entry.name => key,
            _ => key.to_link_target(),
        };
        let mut nodes = self.nodes.lock();
        if let Some(node) = nodes.find_node(&key)
            && self.needs_new_node(&node, (&location, entry.is_owner), snapshot)
        {
            nodes.detach_node(&node);
        }
        let is_alias =
            may_alias && nodes.find_node(&key).is_some_and(|node| node.has_other_entry(&location));
        let node = nodes.register_lookup(key, content, &location, is_alias);
        node.record_location(location, entry.is_owner);
        // The file may have been restored from the trash.
        node.state.lock().is_replaced_locally = false;
        let file_attr = FileAttr { ino: node.number, ..self.build_file_attr(&node, snapshot) };
        (node, file_attr)
    }

    /// Returns whether a lookup that has found `snapshot` at `location` must not return `node`.
    fn needs_new_node(
        &self,
        node: &Node,
        (location, is_owner): (&Location, bool),
        snapshot: InodeAttributes,
    ) -> bool {
        let modes = self.list_access_modes(node);
        // Writable mappings must share their pages, and another link is rarely a renamed one.
        let may_be_mapped = modes.iter().any(|(_, can_read, can_write)| *can_read && *can_write);
        let has_only_readers = modes.iter().all(|(.., can_write)| !can_write);
        // Any readers of such an inode were opened beside a writer, and keep it from having a pin.
        let lacks_pin =
            self.options.pins_open_files && node.get_pin().is_none() && has_only_readers;
        // Only an inode with one version is read through the page cache.
        let has_other_version = node.kind == FileKind::File
            && node.state.lock().shown_versions.add_version(snapshot.version)
                == ShownVersions::Several;
        // A reply that is discarded for its size leaves the old mode, by which Linux then checks the `open`.
        let has_other_permissions = node.state.lock().has_other_permissions(snapshot.attributes);
        let has_other_permissions = has_other_permissions
            && self.options.allows_other_users
            && node.kind == FileKind::File
            && !(self.write_back.find_session(node.get_file_id()))
                .is_some_and(|it| it.inspect_state(|state| state.has_writable_mapping()));
        // Without probes, a second new size would fail the page reads of the sizes between the two.
        let has_unprobed_size =
            node.state.lock().kernel_size.has_other_unprobed_size(snapshot.size);
        (node.is_renamed_to(location, is_owner) && (is_owner || !may_be_mapped))
            || has_other_permissions
            || has_unprobed_size
            || (lacks_pin && (!modes.is_empty() || has_other_version))
            || self.has_old_pages(node, snapshot)
            // A new descriptor's size and pages would reach a copy of the older version.
            || self.find_pass_size(node) > Some(snapshot.size)
|| (has_only_readers && self.has_superseded_listing(node))
    }

    /// Gives the file of `entry` a new node if it is closed and has another entry. That stands in for an
    /// alias, which needs the caller's thread ID.
    fn detach_closed_node(&self, parent: &Node, entry: &Entry) {
        if let Some(node) = self.find_entry_node(parent, entry)
            && node.has_other_entry(&parent.locate_child(&entry.name))
            && self.list_access_modes(&node).is_empty()
        {
            self.nodes.lock().detach_node(&node);
        }
    }

    /// The kernel keeps one size and one page cache for an inode, so each version in use needs its own.
    fn has_old_pages(&self, node: &Node, snapshot: InodeAttributes) -> bool {
        let session = self.write_back.find_session(node.get_file_id());
        node.get_pin().is_some_and(|pin| Some(pin.get_status().version) != snapshot.version)
            || session.is_some_and(|session| session.detach_stale_inode(node.number, snapshot))
    }

    /// Reads the entry `name` and the status of its file, in at most one round trip if the entry is
    /// cached. A deleted file appears as a dangling symbolic link, which can be listed and removed.
    async fn fetch_entry(&self, directory: &Directory, name: &[u8]) -> Result<FetchedEntry, Error> {
        let fetch_content = |entry: Entry| async move {
            let content = match entry.kind {
                FileKind::Directory => directory.open_directory(&entry).await.map(Content::from),
                kind => (directory.open_file(&entry).await).map(|file| Content {
                    kind,
                    file,
                    directory: None,
                }),
            };
            match content {
                // A tombstone has no placement, and so no handle.
                Err(error) if error.is_deleted() => {}
                content => {
                    let content = content?;
                    let snapshot = self.fetch_attributes(&content.file.to_cached()).await?;
                    if !snapshot.is_deleted || entry.kind == FileKind::Directory {
                        return Ok((entry, content, snapshot));
                    }
                }
            }
            let (kind, file) = (FileKind::Symlink, directory.get_file().clone());
            let snapshot = InodeAttributes { is_deleted: true, ..InodeAttributes::default() };
            Ok((entry, Content { kind, file, directory: None }, snapshot))
        };
        directory.follow_entry(name, fetch_content).await
    }

    /// Like [`Self::fetch_entry`], but also finds the unlisted target of a directory link.
    async fn fetch_child(&self, directory: &Directory, name: &[u8]) -> Result<FetchedEntry> {
        if let Some(link_name) = parse_target_name(name) {
            match self.fetch_entry(directory, link_name).await {
                Ok(link) if is_directory_link(&link.0) => return Ok(link),
                Ok(_) | Err(Error::NotFound(_)) if name.len() <= MAX_NAME_BYTES => {}
                Ok(_) => return Err(Errno::ENOENT.into()),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(self.fetch_entry(directory, name).await?)
    }

    /// Returns `fetched_entry`, the result for `name` of a lookup that has begun at `namespace_sequence_number`,
    /// or repeats that if this mount's own rename has overtaken it. Its node would have the old name, and take that
    /// rename for another client's. Nothing may be awaited between this and [`Self::register_node`].
    async fn order_lookup(
        &self,
        (parent, directory, name): (&Node, &Directory, &[u8]),
        mut fetched_entry: FetchedEntry,
        mut namespace_sequence_number: u64,
    ) -> Result<FetchedEntry> {
        let (bases, location) = (&self.write_back.bases, parent.locate_child(name));
        for _ in 0..MAX_ATTEMPT_COUNT {
            let entry = &fetched_entry.0;
            // The servers show a rename before it returns. A new node would hide the source's from it.
            let node = self.find_entry_node(parent, entry);
            if node.is_some_and(|it| it.is_renamed_to(&location, entry.is_owner)) {
                Box::pin(self.write_back.entry_changes.wait_for_changes(&location.entry)).await;
            }
            if !bases.lock().is_reassigned(
                &location.entry,
                entry.file_id,
                namespace_sequence_number,
            ) {
                break;
            }
            namespace_sequence_number = bases.lock().namespace_sequence_number;
            fetched_entry = Box::pin(self.fetch_child(directory, name)).await?;
        }
        Ok(fetched_entry)
    }

    /// Resolves `name` in `parent`. The kernel then holds one more reference to the inode.
    pub async fn look_up_entry(
        &self,
        parent: INodeNo,
        name: &[u8],
        caller: ThreadId,
    ) -> Result<FileAttr> {
        let node = match self.find_version_node(parent) {
            Some(parent) => Box::pin(parent.find_child(name)).await?,
            None => match self.look_up_stored_entry(parent, name, caller).await {
                Err(Failure(Errno::ENOENT)) => {
                    Box::pin(self.find_versions_root(parent, name)).await?.ok_or(Errno::ENOENT)?
                }
                result => return result,
            },
        };
        Box::pin(self.register_version_node(parent, name, node)).await
    }

    async fn look_up_stored_entry(
        &self,
        parent: INodeNo,
        name: &[u8],
        caller: ThreadId,
    ) -> Result<FileAttr> {
        let parent = self.get_node(parent)?;
        let directory = parent.get_directory()?;
        let unleased_entry = (directory.find_last_seen_entry(name))
            .filter(|entry| !self.directories.get_client().has_cache_lease(entry.file_id));
        // A file without a lease needs a round anyway. That spares `open` one if it confirms the directory's
        // lease, or else includes the directory.
        let unleased_file = unleased_entry.as_ref().filter(|entry| entry.kind == FileKind::File);
        let confirming_node = (unleased_file
            .and_then(|entry| self.find_entry_node(&parent, entry)))
        .filter(|node| node.file.can_confirm_lease(&parent.file));
        let has_round = unleased_file.is_some();
        let needs_lease = !has_round || confirming_node.is_some() || !parent.has_cache_lease();
        let directory = if needs_lease { &directory.to_cached() } else { directory };
        let start_time = self.directories.get_client().get_pool().get_boot_time();
        let namespace_sequence_number = self.write_back.bases.lock().namespace_sequence_number;
        let (result, (), ()) = tokio::join!(
            biased;
            self.fetch_child(directory, name),
            self.renew_path(caller, &parent, unleased_entry.as_ref().map(|entry| entry.file_id)),
            self.lease_scanned_entries(&parent, unleased_entry),
        );
        let is_cached = !has_round
            || confirming_node
                .is_some_and(|it| !it.file.has_confirmed_lease(&parent.file, start_time));
        if needs_lease {
            parent.record_lease_outcome();
        }
        let finish_lookup = async {
            let fetched_entry = result?;
            // A working directory may be in a tree that went to the trash with all its entries.
            directory.check_active().await?;
            let lookup = (&*parent, directory, name);
            self.order_lookup(lookup, fetched_entry, namespace_sequence_number).await
        };
        // A failed walk is not repeated again, also if it ends with a creation or a rename.
        let fetched_entry = Box::pin(finish_lookup).await.inspect_err(|_| {
            if self.refused_opens.lock().pop(&caller.0).is_some() {
                self.repeated_changes.lock().put(caller.0, ());
            }
        })?;
        let may_alias = self.can_repeat_open(caller, parent.number, fetched_entry.0.file_id);
        if caller == ThreadId::UNMAPPED {
            self.detach_closed_node(&parent, &fetched_entry.0);
        }
        let (node, file_attr) = self.register_node((&parent, name), fetched_entry, may_alias);
        self.protect_pass_size(&node, file_attr.size)?;
        // A later version or a local write may have overtaken the lookup.
        let session = self.write_back.find_session(node.get_file_id());
        let mut may_resize = self.find_pass_size(&node) <= Some(file_attr.size);
        if let Some(session) = session.filter(|_| may_resize && node.has_other_size(file_attr.size))
        {
            may_resize = Box::pin(session.needs_probe(&node, file_attr.size)).await;
        }
        Box::pin(node.prepare_reply(&*self.kernel, (file_attr.size, may_resize), MAX_PROBE_WAIT))
            .await?;
        node.record_lease_outcome();
        node.state.lock().is_lookup_cached = is_cached;
        self.recent_paths.lock().record_lookup(caller, parent.number, node.number);
        if node.kind == FileKind::File {
            self.file_lookups.lock().put(caller.0, (node.number, parent.locate_child(name)));
        }
        Ok(file_attr)
    }

    /// Repeats a cached lookup of the regular file `node` in one round, for its `open`. It relies on the
    /// directory's lease only if the servers' clocks in that round confirm it.
    ///
    /// If another client has taken the name from the file, it fails with `ESTALE`, and Linux walks the
    /// path once more. That walk cannot fail likewise: a directory gets no lease just after a change.
    pub(crate) async fn validate_lookup(&self, node: &Node) -> Result<()> {
        if !node.state.lock().is_lookup_cached {
            return Ok(());
        }
        let Location { entry: (_, ref name), parent, .. } = *node.get_location();
        let is_node =
            |entry: Option<Entry>| entry.is_some_and(|entry| entry.file_id == node.get_file_id());
        let parent = self.get_node(parent).ok();
        let check_entry = async {
            let Some(parent) = &parent else { return Ok(()) };
            let directory = parent.get_directory()?;
            let was_leased = !parent.state.lock().is_lease_declined;
            // This mount's own changes keep the directory's lease.
            if was_leased
                && is_node(directory.find_last_seen_entry(name))
                && !is_node(directory.find_entry(name).await?)
                && !parent.has_cache_lease()
            {
                return Err(Errno::ESTALE.into());
            }
            Ok(())
        };
        let check_file =
            async { Ok::<_, Failure>(self.fetch_attributes(&node.file.to_uncached()).await?) };
        let Some(parent) = parent.as_ref().filter(|it| node.file.can_confirm_lease(&it.file))
        else {
            return tokio::try_join!(biased; check_entry, check_file).map(drop);
        };
        let start_time = self.directories.get_client().get_pool().get_boot_time();
        check_file.await?;
        match node.file.has_confirmed_lease(&parent.file, start_time) {
            true => Ok(()),
            false => check_entry.await,
        }
    }

    /// Drops `count` of the kernel's references to inode `number`.
    pub fn forget_lookups(&self, number: INodeNo, count: u64) {
        match is_version_number(number) {
            true => self.forget_version_lookups(number, count),
            false => self.nodes.lock().forget_lookups(number, count),
        }
    }

    /// Returns the target of the symbolic link `number`.
    pub async fn read_link(&self, number: INodeNo) -> Result<Bytes> {
        let (virtual_target, file) = match self.find_version_node(number).as_deref() {
            Some(VersionNode::Snapshot(node)) => (node.find_virtual_target(), node.file.clone()),
            _ => {
                let node = self.get_node(number)?;
                (node.find_virtual_target().map(Bytes::from), node.file.clone())
            }
        };
        if let Some(target) = virtual_target {
            return Ok(target);
        }
        let result = file.to_cached().read(0, MAX_LINK_TARGET_BYTES).await?;
        if result.size > MAX_LINK_TARGET_BYTES {
            return Err(Errno::ENAMETOOLONG.into());
        }
        Ok(result.data)
    }
}
