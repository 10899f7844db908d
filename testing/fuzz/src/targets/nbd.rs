//! An NBD client's bytes, from the handshake on, to an export of a real file.

use std::time::Duration;

use tokio_util::sync::CancellationToken;
use truckee_nbd::{Export, ExportOptions, serve_connection};
use truckee_testkit::SimulatedGrid;

use super::{STREAM_BUFFER_BYTES, exchange_bytes};
use crate::Verdict;
use crate::fixture::{build_grid_options, get_encoding, run_with_timeout};

const EXPORT_BYTES: u64 = 100_000;

fn encode_option(option: u32, data: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT", &option.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat()
}

fn encode_request(command: u16, flags: u16, offset: u64, length: u32) -> Vec<u8> {
    let (magic, cookie) = (0x2560_9513_u32.to_be_bytes(), [command as u8; 8]);
    let [flags, command] = [flags, command].map(u16::to_be_bytes);
    [&magic[..], &flags, &command, &cookie, &offset.to_be_bytes(), &length.to_be_bytes()].concat()
}

pub(super) fn build_corpus() -> Vec<Vec<u8>> {
    let query = b"\0\0\0\0\0\0\0\x01\0\0\0\x0fbase:allocation";
    // LIST, STRUCTURED_REPLY, LIST_META_CONTEXT, SET_META_CONTEXT, INFO and GO; or EXPORT_NAME.
    let options: [(u32, &[u8]); 6] =
        [(3, b""), (8, b""), (9, query), (10, query), (6, b"\0\0\0\0\0\x01\0\x03"), (7, &[0; 6])];
    let handshakes =
        [options.map(|(option, data)| encode_option(option, data)).concat(), encode_option(1, b"")];
    // WRITE, READ, FLUSH, TRIM, WRITE_ZEROES, BLOCK_STATUS and DISC.
    let requests = [
        [encode_request(1, 1, 4090, 12), b"twelve bytes".into()].concat(),
        encode_request(0, 0, 1, 9000),
        encode_request(3, 0, 0, 0),
        encode_request(4, 0, 100, 20_000),
        encode_request(6, 2, EXPORT_BYTES - 5000, 5000),
        encode_request(7, 0, 0, EXPORT_BYTES as u32),
        encode_request(2, 0, 0, 0),
    ];
    handshakes.map(|handshake| [vec![0, 0, 0, 3], handshake, requests.concat()].concat()).into()
}

/// Accepted if the connection ends without an error. No command may change the file's size.
pub(super) fn serve_stream(bytes: &[u8]) -> Verdict {
    run_with_timeout(async {
        let grid = SimulatedGrid::start(build_grid_options());
        let client = grid.create_client();
        let file = client.create_file(get_encoding(), EXPORT_BYTES).await.unwrap();
        let options =
            ExportOptions { is_read_only: false, outage_timeout: Duration::from_secs(60) };
        let export = Export::open(&client, file.clone(), options).await.unwrap();
        let ((peer, stream), shutdown) =
            (tokio::io::duplex(STREAM_BUFFER_BYTES), CancellationToken::new());
        let serve = serve_connection(stream, &export, &shutdown);
        let (result, _) = tokio::join!(biased; serve, exchange_bytes(peer, bytes));
        assert_eq!(file.get_status().await.unwrap().size, EXPORT_BYTES);
        result.is_ok().into()
    })
}
