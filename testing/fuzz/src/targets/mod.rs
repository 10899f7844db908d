//! The list of targets.

mod caches;
mod change_sets;
mod directory;
mod frames;
mod history;
mod http;
mod messages;
mod nbd;
mod replies;
mod reports;
mod requests;
mod server_disk;
mod store;
mod text;

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use crate::Inputs::{self, Corpus, Script};
use crate::{Target, Verdict};

/// A parser may allocate 1 MiB for a length prefix before it has read the bytes.
const PARSER_MIB: usize = 3;
/// A connection may also allocate the largest frame, 5 MiB.
const CONNECTION_MIB: usize = 8;
/// A store may read the largest block, 8 MiB, for a wrong pointer.
const STORE_MIB: usize = 9;
/// Seven servers with their disks, and their clients.
const GRID_MIB: usize = 64;

const fn define_target(
    name: &'static str,
    inputs: Inputs,
    run: fn(&[u8]) -> Verdict,
    max_heap_mib: usize,
) -> Target {
    Target { name, inputs, run, max_heap_bytes: max_heap_mib << 20 }
}

/// Every target.
#[rustfmt::skip]
pub const TARGETS: &[Target] = &[
    define_target("server_frames", Corpus(frames::build_client_streams), frames::serve_stream, CONNECTION_MIB),
    define_target("client_frames", Corpus(frames::build_server_streams), frames::receive_stream, CONNECTION_MIB),
    define_target("released_frames", Corpus(frames::build_released_frames), frames::send_to_both_ends, CONNECTION_MIB),
    define_target("messages", Corpus(messages::build_corpus), messages::decode_message, PARSER_MIB),
    define_target("requests", Script, requests::send_requests, GRID_MIB),
    define_target("replies", Script, replies::mutate_replies, GRID_MIB),
    define_target("store_files", Script, store::open_damaged_disk, STORE_MIB),
    define_target("server_files", Script, server_disk::start_on_damaged_disk, GRID_MIB),
    define_target("control_record", Corpus(server_disk::build_control_corpus), server_disk::load_control, GRID_MIB),
    define_target("directory_pages", Corpus(directory::build_corpus), directory::use_pages, GRID_MIB),
    define_target("change_sets", Corpus(change_sets::build_corpus), change_sets::submit_change, GRID_MIB),
    define_target("history_requests", Script, history::send_requests, GRID_MIB),
    define_target("history_replies", Script, history::mutate_replies, GRID_MIB),
    define_target("history_files", Script, history::start_on_damaged_disk, GRID_MIB),
    define_target("caches", Script, caches::read_through_caches, GRID_MIB),
    define_target("reports", Corpus(reports::build_corpus), reports::parse_report, PARSER_MIB),
    define_target("nbd", Corpus(nbd::build_corpus), nbd::serve_stream, GRID_MIB),
    define_target("http", Corpus(http::build_corpus), http::serve_stream, GRID_MIB),
    define_target("capabilities", Corpus(text::build_capabilities), text::parse_capability, PARSER_MIB),
    define_target("names", Corpus(text::build_names), text::parse_name, PARSER_MIB),
    define_target("config", Corpus(text::build_config_files), text::load_config_file, CONNECTION_MIB),
    define_target("inventory", Corpus(text::build_inventories), text::load_inventory, CONNECTION_MIB),
    define_target("bench", Corpus(text::build_bench_inputs), text::parse_bench_input, PARSER_MIB),
];

/// Returns the target called `name`.
pub fn find_target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}

/// The most output that a target reads before it disconnects.
const MAX_OUTPUT_BYTES: u64 = 1 << 20;
/// A small odd size, so that both directions have partial transfers.
const STREAM_BUFFER_BYTES: usize = 1021;

/// Sends `input` and an end of file on `stream`, and returns what arrives until the peer closes it.
async fn exchange_bytes(stream: DuplexStream, input: &[u8]) -> Vec<u8> {
    let (reader, mut writer) = tokio::io::split(stream);
    let send = async {
        let _is_closed = writer.write_all(input).await;
        let _is_closed = writer.shutdown().await;
        std::future::pending().await
    };
    let (mut output, mut reader) = (Vec::new(), reader.take(MAX_OUTPUT_BYTES));
    tokio::select! {
        biased;
        () = send => {}
        _ = reader.read_to_end(&mut output) => {}
    }
    output
}
