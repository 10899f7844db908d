//! An NBD client with simple replies and any number of requests in flight.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::sync::{mpsc, oneshot};

/// The flags `FIXED_NEWSTYLE` and `NO_ZEROES`, and `NBD_OPT_EXPORT_NAME` with the empty name.
const EXPORT_SELECTION: &[u8] = b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\0";
const GREETING_BYTES: usize = 18;
/// The export's size and transmission flags.
const EXPORT_INFO_BYTES: usize = 10;
const REQUEST_HEADER_BYTES: usize = 28;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
const CMD_READ: u16 = 0;
const CMD_WRITE: u16 = 1;
const CMD_DISC: u16 = 2;
const FLAG_FUA: u16 = 1;

struct PendingReply {
    /// The length of the data that follows a reply without an error.
    data_bytes: usize,
    sender: oneshot::Sender<io::Result<Bytes>>,
}

struct Request {
    command: u16,
    range: Range<u64>,
    payload: Bytes,
    reply: PendingReply,
}

/// The unanswered requests, by cookie.
type PendingReplies = Mutex<HashMap<u64, PendingReply>>;

/// One connection. The driver's limit on operations in flight bounds its queue.
pub(crate) struct NbdConnection(mpsc::UnboundedSender<Request>);

fn encode_header(command: u16, cookie: u64, range: Range<u64>) -> [u8; REQUEST_HEADER_BYTES] {
    let mut header = [0; REQUEST_HEADER_BYTES];
    let mut output = &mut header[..];
    output.put_u32(REQUEST_MAGIC);
    output.put_u16(if command == CMD_WRITE { FLAG_FUA } else { 0 });
    output.put_u16(command);
    output.put_u64(cookie);
    output.put_u64(range.start);
    output.put_u32((range.end - range.start) as u32);
    header
}

async fn send_requests(
    mut writer: WriteHalf<'_>,
    mut requests: mpsc::UnboundedReceiver<Request>,
    pending_replies: &PendingReplies,
) -> io::Result<()> {
    let mut cookie = 0;
    while let Some(Request { command, range, payload, reply }) = requests.recv().await {
        pending_replies.lock().insert(cookie, reply);
        let header = encode_header(command, cookie, range);
        writer.write_all_buf(&mut Buf::chain(&header[..], payload)).await?;
        cookie += 1;
    }
    writer.write_all(&encode_header(CMD_DISC, cookie, 0..0)).await
}

async fn receive_replies(reader: ReadHalf<'_>, pending_replies: &PendingReplies) -> io::Result<()> {
    let mut reader = BufReader::new(reader);
    loop {
        let (magic, errno, cookie) =
            (reader.read_u32().await?, reader.read_i32().await?, reader.read_u64().await?);
        let reply = pending_replies.lock().remove(&cookie);
        let Some(reply) = reply.filter(|_| magic == SIMPLE_REPLY_MAGIC) else {
            let message = format!("unexpected reply with magic {magic:#x} and cookie {cookie}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        };
        let result = if errno == 0 {
            let mut data = vec![0; reply.data_bytes];
            reader.read_exact(&mut data).await?;
            Ok(data.into())
        } else {
            Err(io::Error::from_raw_os_error(errno))
        };
        _ = reply.sender.send(result);
    }
}

impl NbdConnection {
    pub(super) async fn connect_socket(path: &Path) -> io::Result<Self> {
        let mut socket = UnixStream::connect(path).await?;
        socket.read_exact(&mut [0; GREETING_BYTES]).await?;
        socket.write_all(EXPORT_SELECTION).await?;
        socket.read_exact(&mut [0; EXPORT_INFO_BYTES]).await?;
        let (sender, requests) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let ((reader, writer), pending_replies) = (socket.split(), PendingReplies::default());
            let result = tokio::select! {
                result = send_requests(writer, requests, &pending_replies) => result,
                result = receive_replies(reader, &pending_replies) => result,
            };
            if let Err(error) = result {
                tracing::debug!(%error, "an NBD connection failed");
            }
        });
        Ok(Self(sender))
    }

    async fn execute_request(
        &self,
        command: u16,
        range: Range<u64>,
        payload: Bytes,
    ) -> io::Result<Bytes> {
        let (sender, receiver) = oneshot::channel();
        let data_bytes = if command == CMD_READ { (range.end - range.start) as usize } else { 0 };
        let reply = PendingReply { data_bytes, sender };
        _ = self.0.send(Request { command, range, payload, reply });
        receiver.await.map_err(|_| io::ErrorKind::NotConnected)?
    }

    pub(super) async fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.execute_request(CMD_READ, range, Bytes::new()).await
    }

    pub(super) async fn write_durably(&self, offset: u64, data: Bytes) -> io::Result<()> {
        self.execute_request(CMD_WRITE, offset..offset + data.len() as u64, data).await.map(drop)
    }
}
