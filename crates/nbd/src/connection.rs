//! Takes one connection through the handshake and into the transmission phase.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::transmission::serve_requests;
use crate::wire::{
    ExportInfo, GREETING, Handshake, HandshakeStep, OPTION_HEADER_BYTES, OptionHeader, Session,
};
use crate::{Export, ReceiveQueueProbe, SendQueueProbe};

/// The time that a client has to reach the transmission phase.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the negotiated session, or `None` if the client aborts.
async fn negotiate_session(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    export: ExportInfo,
) -> io::Result<Option<Session>> {
    let exchange_options = async {
        stream.write_all(GREETING).await?;
        let mut handshake = Handshake::new(export, stream.read_u32().await?)?;
        loop {
            let mut header = [0; OPTION_HEADER_BYTES];
            stream.read_exact(&mut header).await?;
            let OptionHeader { option, length } = OptionHeader::parse(&header)?;
            let (mut data, mut replies) = (vec![0; length as usize], Vec::new());
            stream.read_exact(&mut data).await?;
            let step = handshake.handle_option(option, &data, &mut replies)?;
            stream.write_all(&replies).await?;
            match step {
                HandshakeStep::Continue => {}
                HandshakeStep::Transmit(session) => return Ok(Some(session)),
                HandshakeStep::Close => return Ok(None),
            }
        }
    };
    let message = || format!("the handshake did not finish within {HANDSHAKE_TIMEOUT:?}");
    let result = timeout(HANDSHAKE_TIMEOUT, exchange_options).await;
    result.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, message()))?
}

/// Serves `export` on `stream` until the client leaves, or until `shutdown` is cancelled and the
/// running requests are answered.
pub async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    export: &Export,
    shutdown: &CancellationToken,
) -> io::Result<()> {
    serve_network_connection(stream, None, Box::new(|| None), export, shutdown).await
}

/// Like [`serve_connection`]. A stream that can deliver requests after its client has closed it
/// needs a `probe`. `receive_probe` orders unread requests among the writes of other connections.
pub async fn serve_network_connection(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    probe: Option<SendQueueProbe>,
    receive_probe: ReceiveQueueProbe,
    export: &Export,
    shutdown: &CancellationToken,
) -> io::Result<()> {
    let connection = export.write_order.register_connection();
    let negotiate = async {
        let info = export.fetch_info().await.map_err(io::Error::other)?;
        negotiate_session(&mut stream, info).await
    };
    match shutdown.run_until_cancelled(negotiate).await.transpose()?.flatten() {
        Some(session) => {
            serve_requests(stream, probe, receive_probe, export, (connection, session), shutdown)
                .await
        }
        None => Ok(()),
    }
}
