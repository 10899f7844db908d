//! Copies one file or symbolic link.

use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::{fs, io};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use tokio::io::AsyncRead;
use tokio::task::spawn_blocking;
use tokio_util::io::StreamReader;
use truckee_client::{Edit, Error as ClientError, ExtendedAttributes, File, StreamPosition};
use truckee_directory::{
    Attributes, Directory, Entry, Error, FileKind, Precondition, is_read_only_mode,
};

use super::extended_attributes::{
    add_extended_attributes, read_local_attributes, write_local_attributes,
};
use super::{Copier, MAX_SMALL_FILE_BYTES, Node, Slot};
use crate::transfer::sparse::{MAX_DENSE_BYTES, is_sparse, stream_extents};
use crate::transfer::{AttributePolicy, LocalTarget, OpenVersion, sync_parent};

const MAX_SYMLINK_BYTES: u64 = 4096;

/// The data of an upload.
enum Contents<'a> {
    Dense(Box<dyn AsyncRead + Send + Unpin + 'a>),
    Sparse { size: u64, extents: BoxStream<'a, io::Result<(u64, Bytes)>> },
}

/// Returns whether the entry `name` owns a file whose mode is read-only.
async fn is_read_only_file(parent: &Directory, name: &[u8]) -> Result<bool> {
    let entry = parent.find_entry(name).await?;
    let Some(entry) = entry.filter(|entry| entry.kind == FileKind::File && !entry.is_link()) else {
        return Ok(false);
    };
    match async { Ok(parent.open_file(&entry).await?.get_status().await?) }.await {
        Err(Error::Client(ClientError::Deleted)) => Ok(false),
        status => Ok(is_read_only_mode(Attributes::from_metadata(&status?.metadata).mode)),
    }
}

impl Copier {
    pub(super) async fn copy_file(&self, source: Node, slot: Slot) -> Result<()> {
        let acquire_permit = async |size| match size > MAX_SMALL_FILE_BYTES {
            true => self.large_file_permits.acquire().await.ok(),
            false => None,
        };
        let capability = match &source {
            Node::Grid(capability, _) => capability,
            Node::Local(path, metadata) => {
                let attributes = source.build_local_attributes(metadata)?;
                if metadata.is_symlink() {
                    let text = fs::read_link(path)?.into_os_string().into_vec();
                    return self
                        .upload_file(
                            Contents::Dense(Box::new(&text[..])),
                            attributes,
                            ExtendedAttributes::new(),
                            slot,
                        )
                        .await;
                }
                ensure!(metadata.is_file(), "it is not a regular file, directory or symbolic link");
                let _permit = acquire_permit(metadata.len()).await;
                let (file, size) = (tokio::fs::File::open(path).await?, metadata.len());
                let contents = match is_sparse(metadata) {
                    true => Contents::Sparse {
                        size,
                        extents: stream_extents(file.into_std().await, size),
                    },
                    false => Contents::Dense(Box::new(file)),
                };
                return self
                    .upload_file(contents, attributes, read_local_attributes(path)?, slot)
                    .await;
            }
        };
        if let Slot::Entry(parent, name) = &slot {
            let is_source =
                |entry: Entry| entry.is_owner && entry.file_id == capability.get_file_id();
            ensure!(
                !parent.find_entry(name).await?.is_some_and(is_source),
                "the source and the destination are the same file"
            );
        }
        let file = self.directories.get_client().open_file(capability).await?;
        let version = OpenVersion::open_latest(&file).await?;
        let (attributes, size) =
            (Attributes::from_metadata(&version.get_status().metadata), version.get_status().size);
        ensure!(
            attributes.kind != FileKind::Directory,
            "its entry and its attributes differ in type"
        );
        let extended_attributes = version.read_extended_attributes().await?;
        let _permit = acquire_permit(size).await;
        let is_link = matches!(slot, Slot::LocalLink(_));
        let (Slot::Local(path) | Slot::LocalLink(path)) = slot else {
            let contents = match &version {
                OpenVersion::Pinned(reader) if size > MAX_DENSE_BYTES => {
                    let extents = reader.stream_extents(0, size).map_err(io::Error::other).boxed();
                    Contents::Sparse { size, extents }
                }
                _ => {
                    let chunks = version.stream_bytes().map_err(io::Error::other);
                    Contents::Dense(Box::new(StreamReader::new(chunks)))
                }
            };
            return self.upload_file(contents, attributes, extended_attributes, slot).await;
        };
        self.omissions.record_download(&path, &attributes, &extended_attributes);
        if attributes.kind == FileKind::Symlink {
            ensure!(
                size <= MAX_SYMLINK_BYTES,
                "the link's target is over {MAX_SYMLINK_BYTES} bytes"
            );
            let text = version.stream_bytes().try_collect::<Vec<_>>().await?.concat();
            let create_link = |path: &Path| symlink(OsStr::from_bytes(&text), path);
            match path.parent().filter(|_| is_link) {
                Some(parent) => {
                    let link = tempfile::Builder::new()
                        .prefix(".truckee-")
                        .make_in(parent, create_link)?;
                    link.persist(&path).map_err(|error| error.error)?;
                }
                None => create_link(&path)?,
            }
            return Ok(spawn_blocking(move || sync_parent(&path)).await??);
        }
        let policy =
            AttributePolicy::Preserve { attributes, replaces_read_only: self.replaces_read_only };
        let target = match is_link {
            true => LocalTarget::from_replaced_link(&path)?,
            false => LocalTarget::open(&path).await?,
        };
        let destination = target.into_destination(policy)?;
        if let Some(file) = destination.get_regular_file() {
            write_local_attributes(file, &path, &extended_attributes)?;
        }
        destination.write_version(&version).await?;
        destination.finish().await
    }

    async fn upload_file(
        &self,
        contents: Contents<'_>,
        attributes: Attributes,
        extended_attributes: ExtendedAttributes,
        slot: Slot,
    ) -> Result<()> {
        let Slot::Entry(parent, name) = slot else { bail!("the destination needs a name") };
        ensure!(
            self.replaces_read_only || !is_read_only_file(&parent, &name).await?,
            "the destination's mode is read-only; use --force"
        );
        let write_data = async |file: &File| {
            let settings = Edit::new().set_metadata(attributes.to_metadata());
            let settings = add_extended_attributes(settings, extended_attributes);
            match contents {
                Contents::Dense(data) => {
                    file.write_stream(StreamPosition::Replace, data, settings).await
                }
                Contents::Sparse { size, extents } => {
                    file.commit(file.stage_replacement(size, extents, settings).await?).await
                }
            }
        };
        parent
            .store_file(&name, attributes.kind, Precondition::Any, write_data)
            .await
            .map(drop)
            .map_err(Error::into)
    }
}
