//! One long-lived `truckee_client::Client`.

use std::ops::Range;

use tokio::runtime::{Builder, Runtime};
use truckee_client::{Client, ClientOptions, Edit, Error, File, Version};
use truckee_config::ClientConfig;
use truckee_format::Capability;
use truckee_format::Entropy;
use truckee_protocol::{FileRequest, Refusal, Reply, Request, ShareReport};
use truckee_transport::Lane;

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

    /// Returns the reports of the shares that the running server `server_name` has of the files.
    pub fn inspect_shares(&self, server_name: &str) -> Vec<ShareReport> {
        let (pool, _guard) = (self.client.get_pool(), self.runtime.enter());
        let roster = pool.get_roster();
        let server = roster.servers.iter().find(|entry| entry.name == server_name).unwrap().id;
        let inspect_share = |capability: &String| {
            let file_id = capability.parse::<Capability>().unwrap().get_file_id();
            let request = Request::File(file_id, FileRequest::Inspect);
            match self.runtime.block_on(pool.send(server, Lane::Interactive, request, None)) {
                Ok(Ok(Reply::Share(report))) => Some(*report),
                Ok(Err(Refusal::NoSuchShare)) => None,
                response => panic!("cannot inspect a share of {server_name}: {response:?}"),
            }
        };
        self.capabilities.iter().filter_map(inspect_share).collect()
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
