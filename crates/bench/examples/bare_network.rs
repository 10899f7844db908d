//! Sends the studio mix's messages over plain TCP and does nothing else.
//!
//! There is no TLS, coding, hashing or disk, and no hedging, so its latency is what a network allows
//! for this message pattern. Compare it with `truckee bench` at the same rate on the same machines.
//!
//! ```text
//! bare_network serve ADDRESS
//! bare_network load CLIENT_COUNT OPERATIONS_PER_SECOND SECONDS ADDRESS...
//! bare_network repair MIB_PER_SECOND SECONDS ADDRESS...
//! ```
//!
//! In `load`, the address `-` is a server that is down. `repair` runs on each server, and fetches what a
//! target does to rebuild shares at that rate.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::Instant;
use truckee_bench::PreciseTimer;

/// Segment counts and their weights.
const STUDIO_SIZES: [(u32, u32); 7] =
    [(1, 30), (2, 20), (4, 15), (8, 12), (16, 10), (32, 8), (64, 5)];
const RECORD_BYTES: u32 = 1504;
/// The segments in one fetch of a repair.
const REPAIR_SEGMENT_COUNT: u32 = 256;
const WARMUP: Duration = Duration::from_secs(3);

/// The sizes of a request and of its reply, and where to report that reply.
type Call = (u32, u32, oneshot::Sender<()>);

async fn answer_requests(stream: TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    let (mut stream, mut buffer) = (BufReader::new(stream), Vec::new());
    loop {
        let (request_bytes, reply_bytes) = (stream.read_u32().await?, stream.read_u32().await?);
        anyhow::ensure!(request_bytes.max(reply_bytes) <= 1 << 20, "the message is over 1 MiB");
        buffer.resize(request_bytes.max(reply_bytes) as usize, 0);
        stream.read_exact(&mut buffer[..request_bytes as usize]).await?;
        stream.write_all(&buffer[..reply_bytes as usize]).await?;
    }
}

async fn open_connection(address: &str) -> Result<mpsc::UnboundedSender<Call>> {
    let stream = TcpStream::connect(address)
        .await
        .with_context(|| format!("cannot connect to {address}"))?;
    stream.set_nodelay(true)?;
    let (mut reader, mut writer) = stream.into_split();
    let (calls, mut queued_calls) = mpsc::unbounded_channel::<Call>();
    let (sent, mut sent_calls) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Some((request_bytes, reply_bytes, done)) = queued_calls.recv().await {
            let mut frame = [request_bytes.to_be_bytes(), reply_bytes.to_be_bytes()].concat();
            frame.resize(8 + request_bytes as usize, 0);
            writer.write_all(&frame).await.ok()?;
            sent.send((reply_bytes, done)).ok()?;
        }
        Some(())
    });
    tokio::spawn(async move {
        while let Some((reply_bytes, done)) = sent_calls.recv().await {
            reader.read_exact(&mut vec![0; reply_bytes as usize]).await.ok()?;
            // A reply beyond the quorum has no receiver.
            let _ = done.send(());
        }
        Some(())
    });
    Ok(calls)
}

/// Sends one request to each of `connections`, and waits for `quorum` replies.
async fn run_round(
    connections: &[mpsc::UnboundedSender<Call>],
    quorum: usize,
    get_sizes: impl Fn(usize) -> (u32, u32),
) {
    let replies = FuturesUnordered::new();
    for (index, connection) in connections.iter().enumerate() {
        let ((request_bytes, reply_bytes), (done, reply)) = (get_sizes(index), oneshot::channel());
        connection.send((request_bytes, reply_bytes, done)).expect("the server stays up");
        replies.push(reply);
    }
    replies.take(quorum).count().await;
}

async fn run_load(
    client_count: usize,
    rate: f64,
    duration: Duration,
    addresses: &[String],
) -> Result<()> {
    let up_count = addresses.iter().filter(|address| *address != "-").count();
    anyhow::ensure!(up_count >= 8, "an edit needs 8 servers, and only {up_count} are up");
    let mut clients = Vec::new();
    while clients.len() < client_count {
        let chosen: Vec<_> =
            addresses.sample(&mut rand::rng(), 10).filter(|address| *address != "-").collect();
        // Two racks hold at most two shares of a file.
        if chosen.len() < 8 {
            continue;
        }
        let connections = futures::future::try_join_all(
            chosen.into_iter().map(|address| open_connection(address)),
        )
        .await?;
        clients.push(Arc::new(connections));
    }
    let (latencies, mut operations) =
        (Arc::new(Mutex::new([Vec::new(), Vec::new()])), JoinSet::new());
    let (measure_time, mut start_time) = (Instant::now() + WARMUP, Instant::now());
    let mut timer = PreciseTimer::create()?;
    while start_time < measure_time + duration {
        start_time += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
        timer.sleep_until(start_time).await;
        let connections = clients.choose(&mut rand::rng()).context("there is no client")?.clone();
        let data_bytes =
            STUDIO_SIZES.choose_weighted(&mut rand::rng(), |size| size.1)?.0 * RECORD_BYTES;
        let (is_write, latencies) = (rand::random_bool(0.2), latencies.clone());
        operations.spawn(async move {
            if is_write {
                run_round(&connections, 8, |_| (data_bytes + 800, 40)).await;
            } else {
                run_round(&connections[..6], 6, |index| {
                    (90, if index < 3 { data_bytes + 1400 } else { 40 })
                })
                .await;
            }
            if start_time >= measure_time {
                latencies.lock()[usize::from(is_write)].push(start_time.elapsed());
            }
        });
    }
    operations.join_all().await;
    for (name, samples) in ["read", "write"].into_iter().zip(latencies.lock().iter_mut()) {
        samples.sort_unstable();
        let get_ms = |percent: usize| {
            samples
                .get(samples.len().saturating_sub(1) * percent / 100)
                .map_or(0.0, |time| time.as_secs_f64() * 1e3)
        };
        println!("{name} p50 {:.2} p99 {:.2} max {:.2} ms", get_ms(50), get_ms(99), get_ms(100));
    }
    Ok(())
}

async fn run_repair(mib_per_second: f64, duration: Duration, addresses: &[String]) -> Result<()> {
    let sources = addresses.sample(&mut rand::rng(), 6).map(|address| open_connection(address));
    let connections = futures::future::try_join_all(sources).await?;
    let reply_bytes = REPAIR_SEGMENT_COUNT * RECORD_BYTES;
    let period =
        Duration::from_secs_f64(f64::from(reply_bytes) / f64::from(1 << 20) / mib_per_second);
    let (mut interval, end_time) = (tokio::time::interval(period), Instant::now() + duration);
    for sources in connections.chunks(3).cycle().take_while(|_| Instant::now() < end_time) {
        interval.tick().await;
        run_round(sources, 3, |_| (400, reply_bytes)).await;
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [mode, address] if mode == "serve" => {
            let listener = TcpListener::bind(address).await?;
            loop {
                tokio::spawn(answer_requests(listener.accept().await?.0));
            }
        }
        [mode, client_count, rate, seconds, addresses @ ..]
            if mode == "load" && addresses.len() >= 10 =>
        {
            run_load(
                client_count.parse()?,
                rate.parse()?,
                Duration::from_secs(seconds.parse()?),
                addresses,
            )
            .await
        }
        [mode, rate, seconds, addresses @ ..] if mode == "repair" && addresses.len() >= 10 => {
            run_repair(rate.parse()?, Duration::from_secs(seconds.parse()?), addresses).await
        }
        _ => bail!(
            "expected `serve ADDRESS`, or `load CLIENT_COUNT RATE SECONDS` or `repair RATE SECONDS` with at least ten addresses"
        ),
    }
}
