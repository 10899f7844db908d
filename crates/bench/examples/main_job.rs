//! The load of `crates/python/benchmarks/main_job.py`, through the library on one event loop.
//!
//! Usage: `main_job TASK_COUNT`, with `TRUCKEE_CONFIG` set.

use std::error::Error;
use std::time::Instant;

use bytes::Bytes;
use futures::future::join_all;
use rand::distr::{Distribution, weighted::WeightedIndex};
use truckee_client::{Client, Edit, Encoding, File, StreamPosition};

const FILE_BYTES: usize = 64 << 20;
const OPERATION_COUNT: usize = 5000;
const SIZE_WEIGHTS: [u32; 7] = [30, 20, 15, 12, 10, 8, 5];

struct Job {
    file: File,
    contents: Vec<u8>,
    /// Each has an offset, a length, and the data of a write.
    operations: Vec<(usize, usize, Option<Bytes>)>,
}

fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

async fn prepare_job(client: &Client) -> Result<Job, Box<dyn Error>> {
    let file = client.create_file(Encoding::default(), 0).await?;
    let (contents, shifts) = (generate_bytes(FILE_BYTES), WeightedIndex::new(SIZE_WEIGHTS)?);
    file.write_stream(StreamPosition::Replace, &contents[..], Edit::new()).await?;
    let build_operation = |shift: usize| {
        let length = 4096 << shift;
        let offset = (rand::random::<f64>().powi(3) * (FILE_BYTES - length) as f64) as usize;
        (
            offset / 4096 * 4096,
            length,
            rand::random_bool(0.2).then(|| generate_bytes(length).into()),
        )
    };
    let shifts = shifts.sample_iter(rand::rng()).take(OPERATION_COUNT);
    Ok(Job { file, contents, operations: shifts.map(build_operation).collect() })
}

async fn run_job(Job { file, mut contents, operations }: Job) -> truckee_client::Result<File> {
    for (offset, length, data) in operations {
        let expected = &mut contents[offset..offset + length];
        match data {
            None => assert!(file.read_bytes(offset as u64, length as u64).await?.0 == *expected),
            Some(data) => {
                file.write(offset as u64, data.clone()).await?;
                expected.copy_from_slice(&data);
            }
        }
    }
    Ok(file)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let task_count: usize = std::env::args().nth(1).ok_or("expected TASK_COUNT")?.parse()?;
    let (client, mut jobs) = (Client::from_config_file(None)?, Vec::new());
    for _ in 0..task_count {
        jobs.push(prepare_job(&client).await?);
    }
    let start_time = Instant::now();
    let results = join_all(jobs.into_iter().map(|job| tokio::spawn(run_job(job)))).await;
    let rate = (task_count * OPERATION_COUNT) as f64 / start_time.elapsed().as_secs_f64();
    println!("{rate:.0} operations/s");
    for result in results {
        result??.delete().await?;
    }
    client.flush_requests().await;
    Ok(())
}
