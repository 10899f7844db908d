//! Uses the one repetition of a path walk that Linux makes after a call has failed with `ESTALE`.
//!
//! No request says whether its path was relative, or whether a lookup belongs to an `open` or to a
//! rename. The repeated walk shows both. Unmapped threads share one ID, so their repetitions cannot be
//! recognized.

use fuser::{Errno, FileHandle, INodeNo, OpenAccMode, OpenFlags};
use futures::future::join_all;
use rustix::fs::OFlags;
use truckee_client::FileId;

use crate::errno::{Failure, Result};
use crate::inode::directory_link::parse_target_name;
use crate::inode::{Location, Node};
use crate::kernel::ThreadId;
use crate::open_file::has_flag;
use crate::volume::Volume;
use crate::volume::recent_paths::RefusedOpen;

impl Node {
    /// Returns whether this directory is known to have lost the name under which it was looked up.
    async fn is_moved(&self) -> bool {
        let Location { directory: Some(parent), entry: (_, name), .. } = &*self.get_location()
        else {
            return false;
        };
        let result = parent.to_cached().find_entry(parse_target_name(name).unwrap_or(name)).await;
        result.is_ok_and(|entry| entry.is_none_or(|entry| entry.file_id != self.get_file_id()))
    }
}

impl Volume {
    /// Returns whether an `open` by `caller` of `file_id` in `parent` can still be repeated.
    pub(crate) fn can_repeat_open(
        &self,
        caller: ThreadId,
        parent: INodeNo,
        file_id: FileId,
    ) -> bool {
        let refusals = self.refused_opens.lock();
        caller != ThreadId::UNMAPPED
            && !refusals.peek(&caller.0).is_some_and(|it| it.matches_entry(parent, file_id))
    }

    /// Returns how many directories are between `location` and the nearest one that has moved, if any.
    async fn find_moved_ancestor(&self, location: &Location) -> Option<usize> {
        let ancestors = self.list_ancestors(location);
        let results = join_all(ancestors.iter().map(|ancestor| ancestor.is_moved())).await;
        results.into_iter().position(|is_moved| is_moved)
    }

    /// Runs `change`, a rename from `parent` to `new_parent` or a creation in both. Below a moved directory
    /// it first fails with `ESTALE`, so that it runs there only for a relative path.
    pub(crate) async fn run_entry_change<T>(
        &self,
        [parent, new_parent]: [INodeNo; 2],
        caller: ThreadId,
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if caller == ThreadId::UNMAPPED {
            return change.await;
        }
        let nodes = [self.get_node(parent)?, self.get_node(new_parent)?];
        let file_id = nodes[1].get_file_id();
        let locations = nodes.map(|node| node.locate_child(b""));
        let distinct_locations = &locations[usize::from(parent == new_parent)..];
        let depths =
            join_all(distinct_locations.iter().map(|it| self.find_moved_ancestor(it))).await;
        let can_repeat = self.repeated_changes.lock().pop(&caller.0).is_none()
            && self.can_repeat_open(caller, parent, file_id);
        if depths.iter().any(Option::is_some) {
            // A repeated creation needs it too, if it opens a file that another client has just created.
            self.refused_opens.lock().put(caller.0, RefusedOpen { file_id, parent });
            if can_repeat {
                return Err(Errno::ESTALE.into());
            }
        }
        let process = self.kernel.get_process_id(caller);
        for (location, depth) in distinct_locations.iter().zip(depths) {
            match depth {
                Some(depth) => self.moved_depths.lock().put((process, location.parent), depth),
                None => self.moved_depths.lock().pop(&(process, location.parent)),
            };
        }
        let result = change.await;
        if !can_repeat || result.is_ok() {
            self.refused_opens.lock().pop(&caller.0);
        }
        result
    }

    /// Returns whether `caller` must open another node instead of `node`, which lookups now return.
    async fn redirect_open(&self, node: &Node, access: OpenAccMode, caller: ThreadId) -> bool {
        let Some(session) = self.write_back.find_session(node.get_file_id()) else { return false };
        let keeps_size = |node: &Node| self.find_pass_size(node) > Some(session.get_size());
        let target = session.redirect_open(node, access, caller, keeps_size).await;
        target.is_some_and(|target| self.nodes.lock().attach_node(&target))
    }

    /// Opens the regular file `number`. If that pins a later version than its lookup has found, it corrects
    /// the kernel's size, at which `sendfile` and asynchronous reads end.
    pub async fn open_file(
        &self,
        number: INodeNo,
        flags: OpenFlags,
        caller: ThreadId,
    ) -> Result<FileHandle> {
        if flags.acc_mode() != OpenAccMode::O_WRONLY
            && !has_flag(flags, OFlags::TRUNC)
            && let Ok(node) = self.get_node(number)
        {
            self.wait_for_marked_rewrite(&node, caller).await?;
        }
        let handle = self.open_inode(number, flags, caller).await?;
        if let Ok(open_file) = self.open_files.get_handle(handle)
            && let Some(size) = open_file.node.get_pin().map(|pin| pin.get_status().size)
            && let Err(failure) =
                Box::pin(open_file.session.verify_pinned_size(&open_file.node, size)).await
        {
            Box::pin(self.release_file(handle)).await;
            return Err(failure);
        }
        Ok(handle)
    }

    /// Like [`Self::open_file`], but starts no probe, so its caller may hold a directory's lock.
    pub(crate) async fn open_inode(
        &self,
        number: INodeNo,
        flags: OpenFlags,
        caller: ThreadId,
    ) -> Result<FileHandle> {
        if let Some(node) = self.find_version_node(number) {
            return Box::pin(self.open_version(&node, flags)).await;
        }
        let node = self.get_node(number)?;
        let (location, file_id) = (self.find_opened_location(&node, caller), node.get_file_id());
        let can_repeat = self.can_repeat_open(caller, location.parent, file_id);
        let refusal = self.refused_opens.lock().pop(&caller.0).filter(|_| !can_repeat);
        let access = match flags.acc_mode() {
            OpenAccMode::O_RDONLY if has_flag(flags, OFlags::TRUNC) => OpenAccMode::O_RDWR,
            access => access,
        };
        let validate_walk = async {
            let (result, moved_depth) = tokio::join!(
                biased;
                self.validate_lookup(&node),
                self.find_moved_ancestor(&location),
            );
            let is_redirected = result.is_ok() && self.redirect_open(&node, access, caller).await;
            // The session recognizes the repetitions of unmapped threads itself.
            let must_repeat = match caller {
                ThreadId::UNMAPPED => is_redirected,
                _ => {
                    can_repeat
                        && (is_redirected
                            || result.is_err()
                            || moved_depth.is_some()
                            || node.is_alias)
                }
            };
            if must_repeat {
                // The repetition must not fail for another cause.
                let shared_node = self.nodes.lock().find_shared_node(&node);
                if let Some(shared_node) = shared_node.filter(|_| access != OpenAccMode::O_RDONLY) {
                    self.check_unpinned(&shared_node)?;
                }
                return result.and(Err(Errno::ESTALE.into()));
            }
            // A path through the moved directory's old name leads elsewhere the second time.
            let is_relative = refusal.is_some_and(|refusal| refusal.parent == location.parent);
            result.map(|()| moved_depth.filter(|_| is_relative))
        };
        let result = match Box::pin(validate_walk).await {
            Ok(max_depth) => self.open_node(&node, (flags, access), caller, max_depth).await,
            Err(failure) => Err(failure),
        };
        // It can fail before its truncation, as in its check of a cached lookup.
        if let Err(failure @ Failure(Errno::EIO)) = result
            && has_flag(flags, OFlags::TRUNC)
        {
            let opener = (self.kernel.get_process_id(caller), &location.entry);
            self.record_refused_rewrite(opener, failure);
        }
        let next_refusal = match result {
            Err(Failure(Errno::ESTALE)) if can_repeat => {
                Some(RefusedOpen { file_id, parent: location.parent })
            }
            // The same request opens the file again after a wait for its lock.
            Err(Failure(Errno::EBUSY)) if has_flag(flags, OFlags::TRUNC) => refusal,
            _ => None,
        };
        next_refusal.map(|refusal| self.refused_opens.lock().put(caller.0, refusal));
        result
    }
}
