//! Writes the contents of an open file to a grid.

use std::io::Seek;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use tokio_util::io::InspectReader;
use truckee_client::{
    Edit, Encoding, Error, File, MAX_UNSTAGED_BYTES, StreamPosition, VersionView,
};
use truckee_directory::{Directory, Precondition};
use truckee_protocol::RackLayout;

use super::node::{Description, NodeVersion};
use super::omissions::Property;
use super::open_file::{Data, Extents, OpenFile, skip_holes};
use super::{Engine, Node};
use crate::profile::resolve_profile;
use crate::transfer::sparse::has_holes;

fn convert_source_error(error: std::io::Error) -> Error {
    error.downcast().unwrap_or_else(|error| Error::Source(Arc::new(error)))
}

/// Returns the encoding of `node`, unless that is its grid's default.
pub fn find_custom_encoding(node: &Node, description: &Description) -> Option<Encoding> {
    let (Node::Grid(directories, _), NodeVersion::Grid(file, _)) = (node, &description.version)
    else {
        return None;
    };
    let default = directories.get_client().resolve_encoding(Encoding::default()).ok();
    Some(file.get_encoding()).filter(|encoding| Some(*encoding) != default)
}

/// Returns whether `encoding` is weak on the roster of `client`, although the default is not.
pub(super) fn is_weaker_than_default(client: &truckee_client::Client, encoding: Encoding) -> bool {
    let layout = RackLayout::from_roster(&client.get_pool().get_roster());
    let default = client.resolve_encoding(Encoding::default());
    !layout.is_fully_durable(&encoding)
        && default.is_ok_and(|default| layout.is_fully_durable(&default))
}

impl Engine {
    /// Returns the encoding of a new file of `size` bytes at `path`, in `parent`. It keeps
    /// the `custom` one of its source or predecessor if the grid can place it.
    pub(super) async fn choose_encoding(
        &self,
        parent: &Directory,
        path: &std::path::Path,
        size: u64,
        custom: Option<Encoding>,
    ) -> Result<Encoding> {
        let client = parent.get_directories().get_client();
        if let Some(profile) = self.profile {
            return resolve_profile(profile, client, Some(size));
        }
        if let Some(custom) = custom {
            let layout = RackLayout::from_roster(&client.get_pool().get_roster());
            if layout.compute_quorums(&custom).is_ok() && !is_weaker_than_default(client, custom) {
                return Ok(custom);
            }
            self.omissions.record_omission(Property::Encoding, path);
        }
        Ok(parent.choose_encoding(Some(size)).await?)
    }

    /// Adds the data of `extents` to the progress bar.
    pub(super) fn track_extents(&self, extents: Extents) -> Extents {
        let counter = self.progress.get_bar();
        extents
            .inspect_ok(move |(_, data)| {
                data.iter().for_each(|data| counter.inc(data.len() as u64))
            })
            .boxed()
    }

    /// Uploads the `ranges` of `source`, and returns the edit that makes `base` equal to it. Without a
    /// `base`, `file` has no version yet.
    pub(super) async fn stage_ranges(
        &self,
        (file, base): (&File, Option<&VersionView>),
        source: &OpenFile,
        ranges: &[Range<u64>],
        settings: Edit,
    ) -> Result<Edit, Error> {
        let size = source.description.size;
        let mut extents = self.track_extents(source.data.stream_ranges(ranges));
        if ranges.iter().map(|it| it.end - it.start).sum::<u64>() > MAX_UNSTAGED_BYTES as u64 {
            return match base {
                Some(base) => Box::pin(file.stage_extents(base, size, extents, settings)).await,
                None => Box::pin(file.stage_replacement(size, skip_holes(extents), settings)).await,
            };
        }
        let mut edit = settings.set_size(size);
        while let Some((range, data)) = extents.try_next().await.map_err(convert_source_error)? {
            edit = match data {
                Some(data) => edit.write(range.start, data),
                None => edit.zero(range.start, range.end - range.start),
            };
        }
        Ok(edit)
    }

    async fn stage_first_version(
        &self,
        file: &File,
        source: &OpenFile,
        settings: Edit,
    ) -> Result<Edit, Error> {
        if let (Data::Local(local_file), NodeVersion::Local(metadata)) =
            (&source.data, &source.description.version)
            && !has_holes(metadata)
        {
            let duplicate = local_file.as_ref().rewind().and_then(|()| local_file.try_clone());
            let duplicate = tokio::fs::File::from(duplicate.map_err(convert_source_error)?);
            let reader = InspectReader::new(duplicate, |it| self.progress.add_bytes(it.len()));
            return Box::pin(file.stage_stream(StreamPosition::Replace, reader, settings)).await;
        }
        let range = 0..source.description.size;
        self.stage_ranges((file, None), source, &[range], settings).await
    }

    /// Stores `source` as a new file under `name`, with the metadata of `settings`. `prepare_commit` runs
    /// once all data is read.
    pub(super) async fn create_file(
        &self,
        (parent, name, precondition): (&Directory, &[u8], Precondition),
        source: &OpenFile,
        encoding: Encoding,
        settings: Edit,
        prepare_commit: impl AsyncFnOnce(&File) -> Result<(), Error>,
    ) -> Result<File> {
        let kind = source.description.attributes.kind;
        let creation =
            parent.begin_creation_with_encoding(name, kind, precondition, encoding).await?;
        let write_data = async {
            let edit = self.stage_first_version(creation.get_file(), source, settings).await?;
            prepare_commit(creation.get_file()).await?;
            parent.get_directories().commit_edit(creation.get_file(), edit).await
        };
        let result = write_data.await;
        Ok(creation.store_and_link(async move |_| result).await?.0)
    }
}
