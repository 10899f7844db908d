//! A storage server process that lies, for tests.

use std::path::PathBuf;
use std::sync::Arc;

use clap::Parser;
use futures::future::try_join_all;
use truckee_config::ServerConfig;
use truckee_format::Entropy;
use truckee_server::{Server, ServerOptions};
use truckee_store::FileSystemDisk;
use truckee_testkit::{Coalition, InterceptorSlot, Liar, Lie, Random, Strategy};
use truckee_transport::TlsListener;

/// Runs the production server on a real disk and socket, and falsifies its answers.
///
/// Prints `listening on ADDRESS` for each server once it accepts connections.
#[derive(Parser)]
struct Arguments {
    /// A server's configuration file. The servers of one process collude.
    #[arg(long = "config", value_name = "FILE", required = true)]
    config_paths: Vec<PathBuf>,
    /// The lies to choose from. The default is all of them.
    #[arg(long, value_delimiter = ',')]
    lies: Vec<Lie>,
    /// The percentage of requests and connections that get a lie.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(..=100))]
    percent: u64,
    /// Gives each caller its own lie, or none. Separate processes agree on which.
    #[arg(long)]
    per_caller: bool,
    /// The seed of the random choices.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

async fn serve_as_liar(config_path: PathBuf, liar: Arc<Liar>) -> anyhow::Result<()> {
    let config = ServerConfig::load(&config_path)?;
    let pool = config.connect_pool()?;
    let (roster, address) =
        (pool.get_roster_cell(), config.get_listen_address(&pool.get_roster())?);
    liar.set_server(config.private_key.clone(), pool.clone());
    let disk = Arc::new(FileSystemDisk::open(&config.data_directory)?);
    let (entropy, options) = (Entropy::from_system(), ServerOptions::default());
    let server = Server::open(config.private_key.clone(), disk, pool, entropy, options)?;
    let listener = TlsListener::bind(address, config.private_key.clone()).await?;
    println!("listening on {}", listener.local_address());
    let slot = InterceptorSlot::default();
    slot.set_interceptor(Some(liar));
    let handler = slot.wrap_handler(server.get_handler());
    tokio::spawn(listener.serve_adapted(roster, handler, move |link| slot.wrap_link(link)));
    Err(server.run().await.into())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Arguments { config_paths, lies, percent, per_caller, seed } = Arguments::parse();
    let lies = if lies.is_empty() { Lie::list_all().to_vec() } else { lies };
    let strategy = Strategy { lies, percent, is_per_caller: per_caller };
    let (coalition, mut random) = (Coalition::default(), Random::from_seed(seed));
    let servers = config_paths.into_iter().map(|path| {
        serve_as_liar(path, Liar::new(strategy.clone(), &coalition, random.fork_generator()))
    });
    try_join_all(servers).await.map(drop)
}
