//! One `truckee nbd` process, and one connection that all callers share.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::sync::{Arc, mpsc};

use bytes::{Buf, BufMut};
use parking_lot::Mutex;

use super::{ClientSettings, Interface, ReadReply, WriteFailure, WriteRequest};
use crate::history::WriteOutcome;
use crate::process::Process;

const FIXED_NEWSTYLE_WITHOUT_ZEROES: u32 = 3;
const OPTION_EXPORT_NAME: u32 = 1;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
const COMMAND_READ: u16 = 0;
const COMMAND_WRITE: u16 = 1;

/// The data or the error number.
type Reply = Result<Vec<u8>, u32>;
/// The expected data length and the reply's receiver, by cookie. It is `None` after the end.
type PendingRequests = Mutex<Option<HashMap<u64, (usize, mpsc::Sender<Reply>)>>>;

struct Connection {
    stream: TcpStream,
    pending: Arc<PendingRequests>,
}

pub struct NbdExport {
    settings: ClientSettings,
    file_index: usize,
    process: Mutex<Option<Process>>,
    connection: Mutex<Option<Connection>>,
}

fn dispatch_replies(mut stream: TcpStream, pending: &PendingRequests) -> io::Result<()> {
    loop {
        let mut header = [0; 16];
        stream.read_exact(&mut header)?;
        let mut fields = &header[..];
        assert_eq!(fields.get_u32(), SIMPLE_REPLY_MAGIC);
        let (errno, cookie) = (fields.get_u32(), fields.get_u64());
        let (length, sender) = pending.lock().as_mut().unwrap().remove(&cookie).unwrap();
        let mut data = vec![0; if errno == 0 { length } else { 0 }];
        stream.read_exact(&mut data)?;
        sender.send(if errno == 0 { Ok(data) } else { Err(errno) }).unwrap();
    }
}

impl Connection {
    fn open(address: &str) -> io::Result<Self> {
        let mut stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        let mut handshake = Vec::new();
        handshake.put_u32(FIXED_NEWSTYLE_WITHOUT_ZEROES);
        handshake.put_slice(b"IHAVEOPT");
        handshake.put_u32(OPTION_EXPORT_NAME);
        handshake.put_u32(0);
        // The greeting, and then the export's size and flags.
        stream.read_exact(&mut [0; 18])?;
        stream.write_all(&handshake)?;
        stream.read_exact(&mut [0; 10])?;
        let pending = Arc::new(Mutex::new(Some(HashMap::new())));
        let (input, shared_pending) = (stream.try_clone()?, pending.clone());
        std::thread::spawn(move || {
            let _ = dispatch_replies(input, &shared_pending);
            *shared_pending.lock() = None;
        });
        Ok(Self { stream, pending })
    }
}

impl NbdExport {
    pub fn start(settings: ClientSettings, file_index: usize) -> Self {
        let (process, connection) = Default::default();
        let export = Self { settings, file_index, process, connection };
        export.restart_process();
        export
    }

    /// Kills the export while requests are in flight, and connects to a new one.
    pub fn restart_process(&self) {
        self.process.lock().take().iter_mut().for_each(Process::send_kill_signal);
        // New requests wait for the new connection.
        let mut connection = self.connection.lock();
        let capability = &self.settings.capabilities[self.file_index];
        let mut command = self.settings.build_command(&["nbd", capability, "--listen=127.0.0.1:0"]);
        let log_path = self.settings.config_path.with_extension("log");
        let mut process = Process::start(&mut command, log_path);
        *connection = Some(Connection::open(&process.wait_for_address()).unwrap());
        *self.process.lock() = Some(process);
    }

    /// Returns `None` if the connection ended before the reply. It panics on an error reply: the
    /// export retries for 60 s, which is longer than every fault.
    fn send_request(&self, command: u16, bytes: Range<usize>, data: &[u8]) -> Option<Vec<u8>> {
        let (cookie, (sender, receiver)) = (rand::random(), mpsc::channel());
        let mut request = Vec::new();
        request.put_u32(REQUEST_MAGIC);
        request.put_u16(0);
        request.put_u16(command);
        request.put_u64(cookie);
        request.put_u64(bytes.start as u64);
        request.put_u32(bytes.len() as u32);
        request.put_slice(data);
        {
            let mut guard = self.connection.lock();
            let Connection { stream, pending } = guard.as_mut()?;
            pending.lock().as_mut()?.insert(cookie, (bytes.len() - data.len(), sender));
            stream.write_all(&request).ok()?;
        }
        let reply = receiver.recv().ok()?;
        Some(reply.unwrap_or_else(|errno| panic!("NBD command {command} got error {errno}")))
    }
}

impl Interface for NbdExport {
    fn read_range(&self, _file_index: usize, bytes: Range<usize>) -> Result<ReadReply, String> {
        let data = self.send_request(COMMAND_READ, bytes, &[]).ok_or("the connection ended")?;
        Ok(ReadReply { version: None, data })
    }

    fn write_range(&self, request: WriteRequest) -> Result<WriteOutcome, WriteFailure> {
        let bytes = request.offset..request.offset + request.data.len();
        let reply = self.send_request(COMMAND_WRITE, bytes, &request.data);
        Ok(reply.map_or(WriteOutcome::Unknown, |_| WriteOutcome::Applied { version: None }))
    }

    fn resolve_write(&self, _file_index: usize, _pending_write: &str) -> Option<bool> {
        unreachable!("the export resolves its own writes")
    }

    fn kill_process(&self) {
        *self.process.lock() = None;
    }
}
