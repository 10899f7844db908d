//! A writable file object: a base version, and changes that become its successor at once.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt};
use pyo3::prelude::*;
use rustix::io::Errno;
use tokio::sync::Mutex;
use truckee_client::{
    Edit, Error as ClientError, File, MAX_FILE_BYTES, MAX_UNSTAGED_BYTES, VersionView, WriteReceipt,
};
use truckee_directory::{Error as DirectoryError, FileKind, Precondition, mark_rewritten};

use crate::commit::{OpenFile, check_unchanged, describe_contents};
use crate::error::Result;
use crate::location::GridPath;
use crate::overlay::{Extent, Overlay};
use crate::reader::{VersionReader, allocate_buffer, clip_range};
use crate::runtime::ProcessBound;
use crate::unsettled::Subject;

/// Any this many ranges fit the limit on an edit's runs of segments.
const MAX_UNSTAGED_RANGES: usize = 32;
/// The separate ranges that a file object holds between two commits.
const MAX_RANGES: usize = 1 << 20;
/// The extents that are read at once.
const READ_WINDOW: usize = 16;

fn check_limit(subject: &'static str, actual: u64, limit: u64) -> Result<()> {
    match actual > limit {
        true => Err(ClientError::TooLarge { subject, actual, limit }.into()),
        false => Ok(()),
    }
}

/// Yields `extents` and the ranges `gaps` of `base`, which are both ascending, in one order.
fn merge_base_ranges<'a>(
    extents: impl Iterator<Item = io::Result<Extent>> + Send + 'a,
    gaps: Vec<Range<u64>>,
    base: &'a VersionView,
) -> BoxStream<'a, io::Result<Extent>> {
    let read_gap = move |gap: Range<u64>| async move {
        let data = base.read(gap.start, gap.end - gap.start).await.map_err(io::Error::other)?;
        Ok((gap, data.iter().any(|byte| *byte != 0).then_some(data)))
    };
    let (mut extents, mut gaps) = (extents.peekable(), gaps.into_iter().peekable());
    let reads = std::iter::from_fn(move || {
        let next_extent = extents.peek().and_then(|extent| extent.as_ref().ok());
        match gaps.next_if(|gap| next_extent.is_none_or(|(bytes, _)| gap.start < bytes.start)) {
            Some(gap) => Some(read_gap(gap).boxed()),
            None => Some(std::future::ready(extents.next()?).boxed()),
        }
    });
    stream::iter(reads).buffered(READ_WINDOW).boxed()
}

pub(crate) struct DraftState {
    path: GridPath,
    /// It is `None` until the first commit of a new file.
    base: Option<(OpenFile, VersionReader)>,
    overlay: Overlay,
    has_changes: bool,
    may_exist: bool,
    /// Whether the next commit has the size by which a new file's encoding is chosen.
    is_size_final: bool,
}

impl DraftState {
    /// A missing file needs `is_truncating`, and gets its name at the first commit.
    pub(crate) async fn open(
        path: &GridPath,
        may_exist: bool,
        is_truncating: bool,
    ) -> Result<Mutex<Self>> {
        let base = match path.find_file().await? {
            Some(_) if !may_exist => return Err(path.build_error(Errno::EXIST, "already exists")),
            None if !is_truncating => return Err(path.build_error(Errno::NOENT, "does not exist")),
            None if path.open_parent().await?.0.is_writable() => None,
            None => return Err(ClientError::PermissionDenied { required: "write" }.into()),
            Some((open, status)) => {
                path.check_regular_file(&status)?;
                open.check_writable(&status)?;
                let reader = VersionReader::from_latest(&open, status);
                Some((open, reader))
            }
        };
        let kept_base = base.as_ref().filter(|_| !is_truncating);
        let overlay = Overlay::new(kept_base.map_or(0, |(_, reader)| reader.status.size))?;
        Ok(Mutex::new(Self {
            path: path.clone(),
            base,
            overlay,
            has_changes: is_truncating,
            may_exist,
            is_size_final: false,
        }))
    }

    async fn read_range(&self, offset: u64, length: u64) -> Result<Bytes> {
        self.overlay.check_intact()?;
        let bytes = clip_range(offset, length, self.overlay.get_size());
        let mut buffer = allocate_buffer(&bytes)?;
        if let Some((_, reader)) = &self.base {
            if !self.has_changes {
                return reader.read_range(bytes).await;
            }
            if let Some(range) = self.overlay.find_base_range(&bytes) {
                buffer.resize((range.start - bytes.start) as usize, 0);
                buffer.extend_from_slice(&reader.read_range(range).await?);
            }
        }
        buffer.resize((bytes.end - bytes.start) as usize, 0);
        self.overlay.apply_changes(bytes.start, &mut buffer)?;
        Ok(buffer.into())
    }

    /// Adds the changes to `edit`, and uploads them first if they are large.
    async fn stage_changes(&self, file: &File, mut edit: Edit) -> Result<Edit> {
        let (size, extents) = (self.overlay.get_size(), self.overlay.read_extents());
        let kept_base =
            self.base.as_ref().filter(|_| self.overlay.find_base_range(&(0..size)).is_some());
        if kept_base.is_none() {
            edit = mark_rewritten(edit).set_size(0);
        }
        if self.overlay.count_data_bytes() <= MAX_UNSTAGED_BYTES as u64
            && self.overlay.count_ranges() <= MAX_UNSTAGED_RANGES
        {
            for extent in extents {
                edit = match extent? {
                    (bytes, Some(data)) => edit.write(bytes.start, data),
                    (bytes, None) => edit.zero(bytes.start, bytes.end - bytes.start),
                };
            }
            return Ok(edit.set_size(size));
        }
        let Some((_, reader)) = kept_base else {
            let select_data = |(bytes, data): Extent| Some(bytes.start).zip(data);
            let data = extents.filter_map(move |extent| extent.map(select_data).transpose());
            return Ok(file.stage_replacement(size, stream::iter(data).boxed(), edit).await?);
        };
        let pin = file.pin_latest().await?;
        check_unchanged(&reader.status, pin.get_status())?;
        let gaps = self.overlay.list_joining_ranges(file.get_encoding().segment_bytes() as u64);
        let base = pin.to_view();
        Ok(file.stage_extents(&base, size, merge_base_ranges(extents, gaps, &base), edit).await?)
    }

    async fn create_file(&self) -> Result<(OpenFile, WriteReceipt)> {
        let (parent, name) = self.path.open_parent().await?;
        let convert_lost_race = |error| match error {
            DirectoryError::AlreadyExists(name) if self.may_exist => {
                DirectoryError::EntryChanged(name)
            }
            error => error,
        };
        let size = self.is_size_final.then(|| self.overlay.get_size());
        let creation =
            parent.begin_creation_with_size(name, FileKind::File, Precondition::Absent, size).await;
        let creation =
            creation.map_err(convert_lost_race)?.require_parent_path(self.path.get_parent_names());
        let mut open = OpenFile::new(self.path.connection.clone(), creation.get_file().clone());
        let write_contents = async {
            let edit = self.stage_changes(&open.file, open.start_edit()).await?;
            let result = open.connection.directories.commit_edit(&open.file, edit).await;
            Ok(result.map_err(ClientError::into_definite)?)
        };
        match write_contents.await {
            Ok(receipt) => {
                let subject = Subject::Directory(parent.clone(), None);
                let result = self.path.connection.run_change(subject, creation.link_file()).await;
                let entry = result.map_err(convert_lost_race)?;
                open.required_entry = Some(self.path.require_entry(parent, entry));
                Ok((open, receipt))
            }
            Err(error) => {
                creation.discard_file().await;
                Err(error)
            }
        }
    }

    async fn commit_changes(&mut self) -> Result<()> {
        if !self.has_changes {
            return Ok(());
        }
        self.overlay.check_intact()?;
        let (open, receipt) = match &self.base {
            None => Box::pin(self.create_file()).await?,
            Some((open, reader)) => {
                let edit = self.stage_changes(&open.file, open.start_edit()).await?;
                let receipt = open.commit_edit(Some(&reader.status), edit).await?;
                (self.base.take().expect("this arm has a base").0, receipt)
            }
        };
        let reader = VersionReader::from_latest(&open, describe_contents(&receipt));
        (self.base, self.has_changes) = (Some((open, reader)), false);
        self.overlay.clear_changes();
        Ok(())
    }
}

#[pyclass(frozen, module = "truckee._native")]
pub(crate) struct Draft(pub(crate) ProcessBound<Mutex<DraftState>>);

#[pymethods]
impl Draft {
    fn get_size(&self, python: Python) -> Result<u64> {
        self.0.run_operation(python, |state| async { Ok(state.lock().await.overlay.get_size()) })
    }

    fn read_range(&self, python: Python, offset: u64, length: u64) -> Result<Bytes> {
        self.0.run_blocking_operation(python, |state| async move {
            state.lock().await.read_range(offset, length).await
        })
    }

    fn write_data(&self, python: Python, offset: u64, data: &[u8]) -> Result<()> {
        self.0.run_blocking_operation(python, |state| async move {
            if !data.is_empty() {
                let mut state = state.lock().await;
                let (end, range_count) =
                    (offset.saturating_add(data.len() as u64), state.overlay.count_ranges());
                check_limit("the file size", end, MAX_FILE_BYTES)?;
                check_limit(
                    "the count of unflushed ranges",
                    range_count as u64,
                    MAX_RANGES as u64,
                )?;
                state.overlay.write_data(offset, data)?;
                state.has_changes = true;
            }
            Ok(())
        })
    }

    fn set_size(&self, python: Python, size: u64) -> Result<()> {
        check_limit("the file size", size, MAX_FILE_BYTES)?;
        self.0.run_operation(python, |state| async move {
            let mut state = state.lock().await;
            state.has_changes |= size != state.overlay.get_size();
            state.overlay.set_size(size);
            Ok(())
        })
    }

    fn has_changes(&self, python: Python) -> Result<bool> {
        self.0.run_operation(python, |state| async { Ok(state.lock().await.has_changes) })
    }

    fn mark_size_final(&self, python: Python) -> Result<()> {
        self.0.run_operation(python, |state| async {
            state.lock().await.is_size_final = true;
            Ok(())
        })
    }

    fn commit_changes(&self, python: Python) -> Result<()> {
        self.0.run_blocking_operation(python, |state| async {
            state.lock().await.commit_changes().await
        })
    }

    /// Returns the committed file, with no round trip that could fail after its creation.
    fn get_file(&self, python: Python, requires_path: bool) -> Result<crate::file::File> {
        let result = self.0.derive_value(python, |state| async move {
            let state = state.lock().await;
            let Some((base, _)) = &state.base else {
                return Err(state.path.build_error(Errno::NOENT, "does not exist"));
            };
            let mut open = OpenFile::new(base.connection.clone(), base.file.clone());
            open.required_entry = base.required_entry.clone().filter(|_| requires_path);
            Ok(open)
        });
        result.map(crate::file::File)
    }
}
