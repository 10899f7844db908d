//! A simulated grid with one export, and a raw client. The numbers are the specification's, so that
//! they check the server's constants.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::{Buf, BufMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::task::JoinHandle;
use tokio_util::io::{InspectReader, InspectWriter};
use tokio_util::sync::CancellationToken;
use truckee_client::{Capability, Encoding, Error, File, Version};
use truckee_nbd::{Export, ExportOptions, ReceiveStatus, SendQueueProbe, serve_network_connection};
use truckee_testkit::{GridOptions, Node, SimulatedGrid};

pub const READ: u16 = 0;
pub const WRITE: u16 = 1;
pub const DISCONNECT: u16 = 2;
pub const FLUSH: u16 = 3;
pub const TRIM: u16 = 4;
pub const WRITE_ZEROES: u16 = 6;
pub const BLOCK_STATUS: u16 = 7;

pub const EPERM: u32 = 1;
pub const EIO: u32 = 5;
pub const EINVAL: u32 = 22;
pub const ENOSPC: u32 = 28;

/// The version after the file's creation and the export's fence.
pub const EXPORT_VERSION: Version = Version(2);
pub const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// A small odd size, so that both directions have partial transfers.
const SOCKET_BUFFER_BYTES: usize = 9001;

pub struct Fixture {
    pub grid: SimulatedGrid,
    /// The file, through another client than the export's.
    pub file: File,
    pub export_node: Node,
    pub shutdown: CancellationToken,
    pub socket_buffer_bytes: usize,
    /// Makes the next connection one of TCP.
    pub probe: Cell<Option<SendQueueProbe>>,
    /// Makes the unread byte count of later connections unknown, as with a closed TCP window.
    pub is_flow_controlled: bool,
    export: Arc<Export>,
}

pub async fn open_export(
    grid: &SimulatedGrid,
    capability: &Capability,
) -> Result<(Arc<Export>, Node), Error> {
    open_export_with_sharing(grid, capability, false).await
}

async fn open_export_with_sharing(
    grid: &SimulatedGrid,
    capability: &Capability,
    is_shared: bool,
) -> Result<(Arc<Export>, Node), Error> {
    let client = grid.create_client();
    let options = ExportOptions { is_read_only: false, outage_timeout: OUTAGE_TIMEOUT };
    let export =
        Export::open(&client, client.open_file(capability).await.unwrap(), options).await?;
    let export = if is_shared { export.allow_shared_writes() } else { export };
    Ok((Arc::new(export), client.process.get_node()))
}

impl Fixture {
    pub async fn start(size: u64) -> Self {
        Self::start_with_sharing(size, false).await
    }

    /// Starts an export that all connections may write.
    pub async fn start_shared(size: u64) -> Self {
        Self::start_with_sharing(size, true).await
    }

    pub async fn start_with_sharing(size: u64, is_shared: bool) -> Self {
        let grid = SimulatedGrid::start(GridOptions::default());
        let file = grid.create_client().create_file(Encoding::default(), size).await.unwrap();
        let (export, export_node) =
            open_export_with_sharing(&grid, file.get_capability(), is_shared).await.unwrap();
        Self {
            grid,
            file,
            export,
            export_node,
            shutdown: CancellationToken::new(),
            socket_buffer_bytes: SOCKET_BUFFER_BYTES,
            probe: Cell::default(),
            is_flow_controlled: false,
        }
    }

    /// Makes later connections go to a new export on a new client.
    pub async fn reopen_export(&mut self, capability: Capability) {
        (self.export, self.export_node) = open_export(&self.grid, &capability).await.unwrap();
    }

    /// Makes later connections go to an export of a new file of this size, with `outage_timeout`.
    pub async fn reopen_with_timeout(&mut self, outage_timeout: Duration) {
        let (client, size) = (self.grid.create_client(), self.export.get_info().size);
        self.file = client.create_file(Encoding::default(), size).await.unwrap();
        let options = ExportOptions { is_read_only: false, outage_timeout };
        self.export = Arc::new(Export::open(&client, self.file.clone(), options).await.unwrap());
        self.export_node = client.process.get_node();
    }

    /// Connects, checks the greeting and sends `client_flags`.
    pub async fn start_handshake(&self, client_flags: u32) -> RawClient {
        let probe = self.probe.take();
        let (stream, server_stream) = tokio::io::duplex(self.socket_buffer_bytes);
        let unread_bytes = Arc::new(AtomicU64::new(0));
        let (writer_count, reader_count) = (unread_bytes.clone(), unread_bytes.clone());
        let record_write: WriteCallback =
            Box::new(move |bytes| _ = writer_count.fetch_add(bytes.len() as u64, SeqCst));
        let stream = InspectWriter::new(stream, record_write);
        let server_stream = InspectReader::new(server_stream, move |bytes: &[u8]| {
            reader_count.fetch_sub(bytes.len() as u64, SeqCst);
        });
        let is_count_known = !self.is_flow_controlled;
        let receive_probe = Box::new(move || {
            is_count_known.then(|| ReceiveStatus {
                unread_bytes: unread_bytes.load(SeqCst),
                is_flow_controlled: false,
            })
        });
        let (export, shutdown) = (self.export.clone(), self.shutdown.clone());
        let server = tokio::spawn(async move {
            serve_network_connection(server_stream, probe, receive_probe, &export, &shutdown).await
        });
        let mut client = RawClient { stream, server, size: 0, flags: 0 };
        assert_eq!(client.read_bytes(18).await, b"NBDMAGICIHAVEOPT\0\x03");
        client.stream.write_u32(client_flags).await.unwrap();
        client
    }

    /// Connects and enters the transmission phase, with `base:allocation` if `is_structured`.
    pub async fn connect_client(&self, is_structured: bool) -> RawClient {
        let mut client = self.start_handshake(3).await;
        if is_structured {
            assert_eq!(client.exchange_option(8, &[]).await.len(), 1);
            let replies = client.exchange_option(10, &encode_queries(&["base:allocation"])).await;
            assert_eq!(replies[0], (4, b"\0\0\0\x01base:allocation".to_vec()));
        }
        let replies = client.exchange_option(7, &[0; 6]).await;
        let mut info = &replies[0].1[..];
        assert_eq!(info.get_u16(), 0);
        (client.size, client.flags) = (info.get_u64(), info.get_u16());
        client
    }
}

/// Returns the data of a metadata context option for the default export.
pub fn encode_queries(queries: &[&str]) -> Vec<u8> {
    let mut data = vec![0; 4];
    data.put_u32(queries.len() as u32);
    for query in queries {
        data.put_u32(query.len() as u32);
        data.put_slice(query.as_bytes());
    }
    data
}

pub fn encode_request(command: u16, flags: u16, cookie: u64, offset: u64, length: u32) -> Vec<u8> {
    let mut bytes = vec![0x25, 0x60, 0x95, 0x13];
    bytes.put_u16(flags);
    bytes.put_u16(command);
    bytes.put_u64(cookie);
    bytes.put_u64(offset);
    bytes.put_u32(length);
    bytes
}

type WriteCallback = Box<dyn FnMut(&[u8]) + Send + Sync>;

pub struct RawClient {
    pub stream: InspectWriter<DuplexStream, WriteCallback>,
    server: JoinHandle<io::Result<()>>,
    pub size: u64,
    pub flags: u16,
}

impl RawClient {
    pub async fn read_bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.stream.read_exact(&mut bytes).await.unwrap();
        bytes
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
    }

    pub async fn send_option(&mut self, option: u32, data: &[u8]) {
        let length = (data.len() as u32).to_be_bytes();
        self.send_bytes(&[b"IHAVEOPT", &option.to_be_bytes()[..], &length, data].concat()).await;
    }

    /// Returns the type and data of each reply to an option.
    pub async fn exchange_option(&mut self, option: u32, data: &[u8]) -> Vec<(u32, Vec<u8>)> {
        self.send_option(option, data).await;
        let mut replies: Vec<(u32, Vec<u8>)> = Vec::new();
        while replies.last().is_none_or(|(reply_type, _)| (2..=4).contains(reply_type)) {
            let mut header = &self.read_bytes(20).await[..];
            assert_eq!((header.get_u64(), header.get_u32()), (0x3e889045565a9, option));
            replies.push((header.get_u32(), self.read_bytes(header.get_u32() as usize).await));
        }
        replies
    }

    /// Returns the next reply's cookie, and its content or error number. A simple reply that
    /// succeeds has `simple_data_bytes` of content.
    pub async fn receive_reply(&mut self, simple_data_bytes: u32) -> (u64, Result<Vec<u8>, u32>) {
        let mut header = &self.read_bytes(16).await[..];
        let (magic, field, cookie) = (header.get_u32(), header.get_u32(), header.get_u64());
        if magic == 0x67446698 {
            return match field {
                0 => (cookie, Ok(self.read_bytes(simple_data_bytes as usize).await)),
                errno => (cookie, Err(errno)),
            };
        }
        assert_eq!((magic, field >> 16), (0x668e33ef, 1), "expected a final chunk");
        let length = self.stream.read_u32().await.unwrap();
        let mut payload = &self.read_bytes(length as usize).await[..];
        let result = match field as u16 {
            0 if payload.is_empty() => Ok(Vec::new()),
            1 if payload.len() > 8 => Ok(payload[8..].to_vec()),
            5 if payload.get_u32() == 1 => Ok(payload.to_vec()),
            0x8001 => {
                let errno = payload.get_u32();
                assert_eq!(usize::from(payload.get_u16()), payload.len());
                Err(errno)
            }
            chunk_type => panic!("invalid chunk of type {chunk_type}"),
        };
        (cookie, result)
    }

    /// Sends a request that has no payload, and waits for its result.
    pub async fn run_command(
        &mut self,
        command: u16,
        flags: u16,
        offset: u64,
        length: u32,
    ) -> Result<Vec<u8>, u32> {
        self.send_bytes(&encode_request(command, flags, !offset, offset, length)).await;
        let (cookie, result) = self.receive_reply(if command == READ { length } else { 0 }).await;
        assert_eq!(cookie, !offset);
        result
    }

    pub async fn read_range(&mut self, offset: u64, length: u32) -> Result<Vec<u8>, u32> {
        self.run_command(READ, 0, offset, length).await
    }

    /// Sends a write whose cookie is `offset`.
    pub async fn send_write(&mut self, offset: u64, data: &[u8]) {
        self.send_bytes(&encode_request(WRITE, 0, offset, offset, data.len() as u32)).await;
        self.send_bytes(data).await;
    }

    pub async fn write_range(&mut self, offset: u64, data: &[u8]) -> Result<(), u32> {
        self.send_write(offset, data).await;
        self.receive_reply(0).await.1.map(drop)
    }

    /// Returns the length and the state flags of each extent.
    pub async fn list_extents(&mut self, flags: u16, offset: u64, length: u32) -> Vec<(u32, u32)> {
        let bytes = self.run_command(BLOCK_STATUS, flags, offset, length).await.unwrap();
        bytes.chunks(8).map(|mut extent| (extent.get_u32(), extent.get_u32())).collect()
    }

    /// Checks that the server closes without another byte, and returns its error message.
    pub async fn wait_for_close(mut self) -> Result<(), String> {
        assert_eq!(self.stream.read(&mut [0]).await.unwrap(), 0);
        self.server.await.unwrap().map_err(|error| error.to_string())
    }
}
