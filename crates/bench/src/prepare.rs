//! Creates and deletes the files of a benchmark.

use std::io;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio_util::io::StreamReader;
use truckee_client::{Client, Edit, Encoding, StreamPosition};

use crate::content::{Content, SECTOR_BYTES, Tag};
use crate::manifest::PreparedFile;
use crate::scan::retry_transient_errors;
use crate::{Manifest, Workers};

const CHUNK_BYTES: u64 = 1 << 20;

async fn prepare_file(
    client: &Client,
    encoding: Encoding,
    size: u64,
) -> truckee_client::Result<PreparedFile> {
    let file = client.allocate_file(encoding).await?;
    let capability = file.get_capability().clone();
    let content = Content::for_file(capability.get_file_id());
    let chunks = (0..size).step_by(CHUNK_BYTES as usize).map(|start| {
        let data = content.generate_data(start..size.min(start + CHUNK_BYTES), Tag::PREPARED);
        io::Result::Ok(Bytes::from(data))
    });
    let source = StreamReader::new(stream::iter(chunks));
    let receipt = file.write_stream(StreamPosition::Replace, source, Edit::new()).await?;
    Ok(PreparedFile { capability, version: receipt.version })
}

/// Creates `file_count` files, writes all `size` bytes of each, and adds them to `manifest`.
///
/// After an error, `manifest` has the files that were finished, so that they can be deleted.
pub async fn prepare_files(
    workers: &Workers,
    manifest: &mut Manifest,
    file_count: usize,
    size: u64,
    encoding: Encoding,
) -> Result<()> {
    ensure!(
        size > 0 && size.is_multiple_of(SECTOR_BYTES as u64),
        "the file size {size} is not a positive multiple of {SECTOR_BYTES}"
    );
    let start_upload = |index| {
        let create_client = workers.create_client.clone();
        workers.spawn_task(index, async move {
            let client = create_client();
            let result = retry_transient_errors(|| prepare_file(&client, encoding, size)).await;
            result.with_context(|| format!("cannot prepare file {index}"))
        })
    };
    let mut uploads = stream::iter(0..file_count)
        .map(start_upload)
        .buffer_unordered(workers.get_transfer_limit());
    while let Some(file) = uploads.try_next().await? {
        manifest.files.push(file);
    }
    Ok(())
}

/// Deletes the files of `manifest` that still exist.
pub async fn delete_files(workers: &Workers, manifest: &Manifest) -> Result<()> {
    let client = (workers.create_client)();
    let delete_file = async |(index, file): (usize, &PreparedFile)| match async {
        client.open_file(&file.capability).await?.delete().await
    }
    .await
    {
        Ok(_) | Err(truckee_client::Error::Deleted) => Ok(()),
        Err(error) => Err(error).with_context(|| format!("cannot delete file {index}")),
    };
    let deletions = stream::iter(manifest.files.iter().enumerate()).map(delete_file);
    deletions.buffer_unordered(workers.get_transfer_limit()).try_collect().await
}
