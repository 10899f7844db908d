//! Small checksummed files in the data directory, each replaced atomically.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::oneshot;
use truckee_format::{VersionByte, encode_to_vec, hash_record};
use truckee_store::{Disk, StoreError, is_data_loss};

/// Above the positions of a full roster, which are the largest contents.
const MAX_FILE_BYTES: u64 = 4 << 20;

type StateVersion = VersionByte<1>;

enum FileContents {
    Missing,
    Corrupt,
    Intact(Vec<u8>),
}

fn read_contents(disk: &dyn Disk, path: &str) -> io::Result<FileContents> {
    let file = match disk.open_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(FileContents::Missing),
        result => result?,
    };
    let mut bytes = vec![0; file.get_length()?.min(MAX_FILE_BYTES) as usize];
    match file.read_at(0, &mut bytes) {
        Err(error) if is_data_loss(&error) => bytes.clear(),
        result => result?,
    }
    let is_intact =
        |(checksum, content): &(&[u8; 32], &[u8])| hash_record(path, content).0 == **checksum;
    let Some((_, content)) = bytes.split_first_chunk().filter(is_intact) else {
        tracing::warn!(path, "found a corrupt file in the data directory");
        return Ok(FileContents::Corrupt);
    };
    Ok(FileContents::Intact(content.to_vec()))
}

/// Returns the contents of `path`, or `None` if the file is missing, corrupt or unreadable. An intact
/// file that does not decode is an error.
pub(crate) fn read_state_file<T: BorshDeserialize>(
    disk: &dyn Disk,
    path: &str,
) -> Result<Option<T>, StoreError> {
    let FileContents::Intact(content) = read_contents(disk, path)? else { return Ok(None) };
    match borsh::from_slice::<(StateVersion, T)>(&content) {
        Ok((_, state)) => Ok(Some(state)),
        Err(cause) => Err(StoreError::from_decode_error(format_args!("the file {path}"), cause)),
    }
}

/// Durably replaces the contents of `path` with `state`. The file's modification time equals its
/// creation time until another program writes it. Blocks.
pub(crate) fn write_state_file(
    disk: &dyn Disk,
    path: &str,
    state: &impl BorshSerialize,
) -> io::Result<()> {
    let temporary_path = format!("{path}.new");
    let file = disk.create_file(&temporary_path)?;
    let content = encode_to_vec(&(StateVersion::default(), state));
    file.write_at(0, &[&hash_record(path, &content).0[..], &content].concat())?;
    if let Some(time) = file.get_times().and_then(|times| times.creation_time) {
        file.set_modification_time(time)?;
    }
    file.sync_data()?;
    disk.rename_file(&temporary_path, path)?;
    disk.sync_directory("")
}

/// Runs [`write_state_file`] off the event loop.
pub(crate) async fn save_state_file(
    disk: &Arc<dyn Disk>,
    path: &'static str,
    state: impl BorshSerialize + Send + 'static,
) -> io::Result<()> {
    run_disk_job(disk, move |disk| write_state_file(disk, path, &state)).await
}

/// Runs `job` off the event loop.
pub(crate) async fn run_disk_job<T: Send + 'static>(
    disk: &Arc<dyn Disk>,
    job: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let ((sender, receiver), job_disk) = (oneshot::channel(), disk.clone());
    disk.run_blocking(Box::new(move || drop(sender.send(job(&*job_disk))))).await;
    receiver.await.map_err(io::Error::other)?
}

/// Returns whether `path` exists, and is unreadable or fails its checksum.
pub(crate) async fn is_state_file_corrupt(disk: &Arc<dyn Disk>, path: &'static str) -> bool {
    let contents = run_disk_job(disk, move |disk| read_contents(disk, path)).await;
    matches!(contents, Ok(FileContents::Corrupt))
}

/// Replaces `path` with `state` if it is corrupt. The caller excludes other saves of that file.
pub(crate) async fn scrub_state_file(
    disk: &Arc<dyn Disk>,
    path: &'static str,
    state: impl BorshSerialize + Send + 'static,
) {
    if is_state_file_corrupt(disk, path).await
        && let Err(error) = save_state_file(disk, path, state).await
    {
        tracing::warn!(%error, path, "cannot replace a corrupt file in the data directory");
    }
}
