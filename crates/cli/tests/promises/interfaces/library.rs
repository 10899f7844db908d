//! One long-lived `truckee_client::Client`.

use std::ops::Range;

use tokio::runtime::{Builder, Runtime};
use truckee_client::{Client, ClientOptions, Edit, Error, File, Version};
use truckee_config::ClientConfig;
use truckee_format::Entropy;

use super::{ClientSettings, Interface, ReadReply, WriteFailure, WriteRequest};
use crate::history::WriteOutcome;

pub struct Library {
    client: Client,
    capabilities: Vec<String>,
    runtime: Runtime,
}

impl Library {
    pub fn connect(settings: ClientSettings) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let config = ClientConfig::load(&settings.config_path).unwrap();
        let pool = runtime.block_on(async { config.connect_pool() }).unwrap();
        let options = ClientOptions { timeout: settings.timeout };
        let client = Client::new(pool, Entropy::from_system(), options);
        Self { client, capabilities: settings.capabilities, runtime }
    }

    pub fn run_on_file<T>(
        &self,
        file_index: usize,
        operation: impl AsyncFnOnce(File) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let capability = self.capabilities[file_index].parse().unwrap();
        self.runtime.block_on(async { operation(self.client.open_file(&capability).await?).await })
    }
}

fn expect_unavailable(error: Error) -> String {
    assert!(matches!(error, Error::Unavailable(_)), "unexpected error: {error}");
    error.to_string()
}

impl Interface for Library {
    fn read_range(&self, file_index: usize, bytes: Range<usize>) -> Result<ReadReply, String> {
        let read = async |file: File| file.read(bytes.start as u64, bytes.len() as u64).await;
        let result = self.run_on_file(file_index, read).map_err(expect_unavailable)?;
        Ok(ReadReply { version: Some(result.version.0), data: result.data.into() })
    }

    fn write_range(&self, request: WriteRequest) -> Result<WriteOutcome, WriteFailure> {
        let edit = Edit::new().write(request.offset as u64, request.data);
        let edit = match request.base_version {
            Some(base) => edit.if_version(Version(base)),
            None if request.retries_conflicts => edit.retry_on_conflict(),
            None => edit,
        };
        match self.run_on_file(request.file_index, async |file| file.commit(edit).await) {
            Ok(receipt) => Ok(WriteOutcome::Applied { version: Some(receipt.version.0) }),
            Err(Error::Conflict { .. }) => Ok(WriteOutcome::Conflict),
            Err(Error::Indeterminate { pending, cause }) => Err(WriteFailure::Indeterminate {
                pending_write: pending.to_string(),
                message: cause.to_string(),
            }),
            Err(error) => Err(WriteFailure::Unavailable { message: expect_unavailable(error) }),
        }
    }

    fn resolve_write(&self, file_index: usize, pending_write: &str) -> Option<bool> {
        let pending = pending_write.parse().unwrap();
        match self.run_on_file(file_index, async |file| file.resolve_write(pending).await) {
            Ok(is_applied) => Some(is_applied),
            Err(Error::Indeterminate { .. } | Error::Unavailable(_)) => None,
            Err(error) => panic!("unexpected error from resolve_write: {error}"),
        }
    }
}
