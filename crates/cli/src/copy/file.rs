//! Copies one file or symbolic link.

use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::symlink;
use std::{fs, io};

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use tokio::io::AsyncRead;
use tokio::task::spawn_blocking;
use tokio_util::io::StreamReader;
use truckee_client::{Edit, Error as ClientError, File, StreamPosition};
use truckee_directory::{Attributes, Directory, Error, FileKind, Precondition, is_read_only_mode};

use super::{Copier, MAX_SMALL_FILE_BYTES, Node, Slot};
use crate::transfer::{AttributePolicy, LatestVersion, LocalTarget, sync_parent};

const MAX_SYMLINK_BYTES: u64 = 4096;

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
                    return self.upload_file(&text[..], attributes, slot).await;
                }
                ensure!(metadata.is_file(), "it is not a regular file, directory or symbolic link");
                let _permit = acquire_permit(metadata.len()).await;
                return self
                    .upload_file(tokio::fs::File::open(path).await?, attributes, slot)
                    .await;
            }
        };
        let file = self.directories.get_client().open_file(capability).await?;
        let version = LatestVersion::open(&file).await?;
        let (attributes, size) =
            (Attributes::from_metadata(&version.get_status().metadata), version.get_status().size);
        ensure!(
            attributes.kind != FileKind::Directory,
            "its entry and its attributes differ in type"
        );
        let _permit = acquire_permit(size).await;
        let Slot::Local(path) = slot else {
            let chunks = version.stream_bytes().map_err(io::Error::other);
            return self.upload_file(StreamReader::new(chunks), attributes, slot).await;
        };
        if attributes.kind == FileKind::Symlink {
            ensure!(
                size <= MAX_SYMLINK_BYTES,
                "the link's target is over {MAX_SYMLINK_BYTES} bytes"
            );
            let text = version.stream_bytes().try_collect::<Vec<_>>().await?.concat();
            symlink(OsStr::from_bytes(&text), &path)?;
            return Ok(spawn_blocking(move || sync_parent(&path)).await??);
        }
        let policy =
            AttributePolicy::Preserve { attributes, replaces_read_only: self.replaces_read_only };
        let destination = LocalTarget::open(&path).await?.into_destination(policy)?;
        destination.write_version(&version).await?;
        destination.finish().await
    }

    async fn upload_file(
        &self,
        data: impl AsyncRead + Unpin,
        attributes: Attributes,
        slot: Slot,
    ) -> Result<()> {
        let Slot::Entry(parent, name) = slot else { bail!("the destination needs a name") };
        ensure!(
            self.replaces_read_only || !is_read_only_file(&parent, &name).await?,
            "the destination's mode is read-only; use --force"
        );
        let write_data = async |file: &File| {
            let settings = Edit::new().set_metadata(attributes.to_metadata());
            file.write_stream(StreamPosition::Replace, data, settings).await
        };
        parent
            .store_file(&name, attributes.kind, Precondition::Any, write_data)
            .await
            .map(drop)
            .map_err(Error::into)
    }
}
