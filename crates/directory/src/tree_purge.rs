//! Walks all that a trash entry owns: first to check that no file is in use, then to delete them.
//!
//! A walk saves its position in each directory that it is inside, so purges that are each cut short
//! still finish a tree of any size.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::time::Instant;
use truckee_client::{Edit, Error as ClientError, File};
use truckee_format::encode_to_vec;

use crate::backoff::Backoff;
use crate::entry::decode_value;
use crate::ownership::OWNING_KEY_SPACES;
use crate::page::DirectoryState;
use crate::purge::{MAX_CONCURRENT_FILES, delete_file};
use crate::purge_split::FrozenRecord;
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Entry, Error, FileKind, OwnedFile, Owner, Result, TrashId};

/// The most records that one step of a walk visits.
const PAGE_RECORD_COUNT: usize = 2 * MAX_CONCURRENT_FILES;
/// A shorter walk saves no position.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);

/// Ends the key of the top directory's record of the check's generation.
const GENERATION_TAG: u8 = 2;
/// The position in that record once a lease has stopped the generation.
const BLOCKED_MARK: [u8; 1] = [1];

/// What a walk does to each file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pass {
    /// Fails at a file that is leased or held. It also settles the markers of format 1, which a
    /// frozen directory cannot.
    CheckAll,
    /// The same for a bulk command, which also fails at a link to a leased file.
    CheckWithLinks,
    /// The same for an expired entry. It skips the files that an earlier walk found unused, which
    /// the deletion checks again. Once a lease has stopped it, it checks all files again.
    CheckRemaining,
    /// Freezes each directory, so that no entry can be renamed away, and deletes children before
    /// their parents.
    Delete,
}

/// A record's key, and the file that it owns.
type OwningRecord = (Vec<u8>, Option<OwnedFile>);

/// A directory that the walk is inside.
struct Frame {
    directory: Directory,
    /// The key up to which all records are finished.
    position: Vec<u8>,
    is_position_saved: bool,
    /// The records after `position` that have been read.
    records: VecDeque<OwningRecord>,
}

impl Frame {
    /// Returns the unfinished record at `index`, if it owns a file.
    fn find_record(&self, index: usize) -> Option<FrozenRecord<'_>> {
        let (key, file) = self.records.get(index)?;
        Some(FrozenRecord { directory: &self.directory, key, file: file.as_ref()? })
    }

    fn finish_records(&mut self, record_count: usize) {
        if let Some((key, _)) = self.records.drain(..record_count).next_back() {
            (self.position, self.is_position_saved) = (key, false);
        }
    }
}

/// Reads the first owning records of `directory` after the key `position`.
fn scan_records(
    directory: &Directory,
    tree: &Tree,
    position: &[u8],
) -> TreeResult<VecDeque<OwningRecord>> {
    let mut output = VecDeque::new();
    for key_space in OWNING_KEY_SPACES {
        let start = key_space.build_key(&[]);
        if output.len() < PAGE_RECORD_COUNT && position.first() <= start.first() {
            let limit = PAGE_RECORD_COUNT - output.len();
            for record in tree.scan_values(position.max(&start), limit)? {
                output
                    .push_back((record.key.to_vec(), directory.decode_owned_file(tree, &record)?));
            }
        }
    }
    Ok(output)
}

/// A generation, and a position of it. An empty position precedes all records.
type Progress = (u64, Vec<u8>);

fn read_progress(tree: &Tree, key: &[u8]) -> TreeResult<Progress> {
    Ok(tree.get_value(key)?.map_or(Ok(Progress::default()), |value| decode_value(&value))?)
}

/// Stores `progress` at `key`, unless another client has got further.
async fn advance_progress(directory: &Directory, key: Vec<u8>, progress: Progress) -> Result<()> {
    let store_progress = move |tree: &mut Tree| match read_progress(tree, &key)? < progress {
        true => tree.put_value(&key, encode_to_vec(&progress)),
        false => Ok(()),
    };
    let result = directory.shared.store.change_purge_progress(store_progress).await;
    ignore_deletion(result.map_err(Error::into_definite))
}

/// Treats a deleted file as finished.
fn ignore_deletion(result: Result<()>) -> Result<()> {
    result.or_else(|error| if error.is_deleted() { Ok(()) } else { Err(error) })
}

/// One pass over the files of one trash entry.
pub(crate) struct TreeWalk<'a> {
    /// The directory whose trash has the entry.
    home: &'a Directory,
    id: TrashId,
    pass: Pass,
    /// Only positions of this generation count.
    generation: u64,
    /// Each pass fails at a file that has changed within this period.
    pub(crate) retention: Duration,
}

impl<'a> TreeWalk<'a> {
    pub(crate) fn new(home: &'a Directory, id: TrashId, pass: Pass, retention: Duration) -> Self {
        Self { home, id, pass, generation: 0, retention }
    }

    /// Visits the file that `entry` owns, and all below it.
    pub(crate) async fn visit_tree(mut self, entry: &Entry) -> Result<()> {
        match self.pass {
            Pass::CheckRemaining => ignore_deletion(self.check_in_generations(entry).await),
            Pass::CheckAll | Pass::CheckWithLinks | Pass::Delete => {
                self.visit_remaining(entry).await
            }
        }
    }

    /// A blocked check keeps its positions, so that later ones find the lease at once. Other files may
    /// be leased by the time that it ends, so a new generation then starts from the beginning.
    async fn check_in_generations(&mut self, entry: &Entry) -> Result<()> {
        let (top, key) =
            (self.home.open_directory(entry).await?, self.id.to_progress_key(GENERATION_TAG));
        loop {
            let (generation, mark) = top.read_tree(|tree| read_progress(tree, &key)).await?;
            self.generation = generation;
            match self.visit_remaining(entry).await {
                Ok(()) if mark == BLOCKED_MARK => {
                    advance_progress(
                        &top,
                        key.clone(),
                        (
                            generation
                                .checked_add(1)
                                .ok_or(Error::Malformed("a purge generation is at its maximum"))?,
                            Vec::new(),
                        ),
                    )
                    .await?
                }
                Err(error @ (Error::InUse | Error::Client(ClientError::Leased { .. }))) => {
                    advance_progress(&top, key, (generation, BLOCKED_MARK.into())).await?;
                    return Err(error);
                }
                result => return result,
            }
        }
    }

    async fn visit_remaining(&self, entry: &Entry) -> Result<()> {
        let (capability, owner) = (entry.get_capability()?, Owner::Trash(self.id));
        let top = OwnedFile { capability, kind: entry.kind, owner };
        if top.kind != FileKind::Directory {
            return ignore_deletion(self.visit_file(&top, None).await);
        }
        let mut visited = BTreeSet::from([entry.file_id]);
        let mut frames = Vec::from_iter(self.enter_directory(&top).await?);
        let mut save_time = Instant::now();
        while let Some(frame) = frames.last_mut() {
            match frame.records.front() {
                Some((_, Some(file))) if file.kind == FileKind::Directory => {
                    // The record is finished when it is met again, after the subdirectory's frame.
                    if visited.insert(file.capability.get_file_id()) {
                        let child = self.enter_directory(file).await?;
                        frames.extend(child);
                        continue;
                    }
                    frame.finish_records(1);
                }
                Some(_) => self.visit_leading_files(&mut frames).await?,
                None => {
                    ignore_deletion(self.refill_or_leave(frame).await)?;
                    frames.pop_if(|frame| frame.records.is_empty());
                    continue;
                }
            }
            if save_time.elapsed() >= SAVE_INTERVAL {
                try_join_all(frames.iter_mut().map(|frame| self.save_position(frame))).await?;
                save_time = Instant::now();
            }
        }
        Ok(())
    }

    fn build_position_key(&self) -> Option<Vec<u8>> {
        matches!(self.pass, Pass::CheckRemaining | Pass::Delete)
            .then(|| self.id.to_progress_key(u8::from(self.pass == Pass::Delete)))
    }

    /// Returns `None` if the directory of `file` is deleted.
    async fn enter_directory(&self, file: &OwnedFile) -> Result<Option<Frame>> {
        let Directory { directories, root, .. } = self.home;
        let build_frame = async {
            let directory = directories.open_below_root(&file.capability, Some(root)).await?;
            if self.pass == Pass::Delete {
                directory.apply_change(|tree| tree.set_state(DirectoryState::Purging)).await?;
            }
            if self.pass == Pass::CheckWithLinks {
                Box::pin(directory.check_linked_files()).await?;
            }
            let key = self.build_position_key();
            let read_start = |tree: &Tree| {
                let progress = key.as_ref().map(|key| read_progress(tree, key)).transpose()?;
                let progress = progress.filter(|(generation, _)| *generation == self.generation);
                let (_, position) = progress.unwrap_or_default();
                Ok((scan_records(&directory, tree, &position)?, position))
            };
            let (records, position) = directory.read_settled_tree(None, read_start).await?;
            Ok::<_, Error>(Frame { directory, position, is_position_saved: true, records })
        };
        match build_frame.await {
            Err(error) if error.is_deleted() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Reads the next records of `frame`. If there are none, it finishes the directory itself.
    async fn refill_or_leave(&self, frame: &mut Frame) -> Result<()> {
        let scan = |tree: &Tree| scan_records(&frame.directory, tree, &frame.position);
        frame.records = frame.directory.read_settled_tree(None, scan).await?;
        if frame.records.is_empty() && self.pass == Pass::Delete {
            delete_file(frame.directory.get_file()).await?;
        }
        Ok(())
    }

    /// Visits the records of the last of `frames` that precede its next subdirectory.
    async fn visit_leading_files(&self, frames: &mut [Frame]) -> Result<()> {
        let (frame, ancestors) = frames.split_last_mut().expect("the walk is inside a directory");
        let is_file = |(_, file): &&OwningRecord| {
            file.as_ref().is_none_or(|file| file.kind != FileKind::Directory)
        };
        let record_count = frame.records.iter().take_while(is_file).count();
        let (current, ancestors) = (&*frame, &*ancestors);
        let visits = stream::iter(0..record_count).map(|index| async move {
            let Some(record) = current.find_record(index) else { return Ok(()) };
            match self.visit_file(record.file, Some(&record)).await {
                Err(error @ (Error::InUse | Error::Client(ClientError::Leased { .. })))
                    if self.pass == Pass::Delete =>
                {
                    let path = Vec::from_iter(
                        ancestors.iter().filter_map(|it| it.find_record(0)).chain([record]),
                    );
                    let split = self.home.split_trashed_file(self.id, &path, self.retention);
                    Box::pin(split).await?.then_some(()).ok_or(error)
                }
                result => result,
            }
        });
        visits.buffered(MAX_CONCURRENT_FILES).map(ignore_deletion).try_collect::<()>().await?;
        frame.finish_records(record_count);
        Ok(())
    }

    /// `record` owns `file`, unless the trash entry itself does.
    async fn visit_file(&self, file: &OwnedFile, record: Option<&FrozenRecord<'_>>) -> Result<()> {
        let directories = &self.home.directories;
        if directories.is_held(&file.capability.get_file_id()) {
            return Err(Error::InUse);
        }
        let open_file = || directories.get_client().open_file(&file.capability);
        match (self.pass, &file.owner) {
            (Pass::Delete, Owner::Creation) => {
                self.home.delete_unfinished_file(&file.capability).await
            }
            (Pass::Delete, Owner::Schedule) => delete_file(&open_file().await?).await,
            (Pass::Delete, _) => self.delete_unchanged_file(&open_file().await?, record).await,
            (_, Owner::Creation | Owner::Schedule) => Ok(()),
            _ => self.check_unused(&open_file().await?).await,
        }
    }

    /// Deletes `file` at a version that is older than the retention period. Its check may be days old.
    async fn delete_unchanged_file(
        &self,
        file: &File,
        record: Option<&FrozenRecord<'_>>,
    ) -> Result<()> {
        if self.retention.is_zero() {
            return delete_file(file).await;
        }
        let mut backoff = Backoff::new(self.home.get_entropy());
        loop {
            let status = file.get_status().await?;
            self.home.check_change_time(&status, self.retention).await?;
            if let Some(record) = record
                && !record.is_present().await?
            {
                return Ok(());
            }
            match file.commit(Edit::new().delete_file().if_version(status.version)).await {
                Err(ClientError::Conflict { .. }) => backoff.wait_for_retry().await?,
                result => return Ok(result.map(drop)?),
            }
        }
    }

    async fn check_unused(&self, file: &File) -> Result<()> {
        if let Some(holder) = file.list_leases().await?.pop() {
            return Err(ClientError::Leased { holder }.into());
        }
        if self.retention.is_zero() {
            return Ok(());
        }
        // A writer commits before it releases its lease, so this read must follow the list.
        self.home.check_change_time(&file.get_status().await?, self.retention).await
    }

    async fn save_position(&self, frame: &mut Frame) -> Result<()> {
        let Some(key) = self.build_position_key().filter(|_| !frame.is_position_saved) else {
            return Ok(());
        };
        frame.is_position_saved = true;
        advance_progress(&frame.directory, key, (self.generation, frame.position.clone())).await
    }
}
