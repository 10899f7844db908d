//! Prints what a server, a client and the manager cost in a simulated grid of any size.
//!
//! The grid has 40 racks. Two lose power while servers of a third lie, and the manager repairs the
//! files. Each one-way trip takes 1 or 2 ms. Bandwidth and CPU time cost no simulated time.

mod counters;
mod load;
mod report;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::Encoding;
use truckee_manager::{Manager, ManagerOptions};
use truckee_protocol::Role;
use truckee_testkit::{
    Coalition, GridOptions, Liar, Lie, PowerLoss, SimulatedGrid, Strategy, run_simulation,
};

use counters::CountingInterceptor;
use report::Reporter;

const RACK_COUNT: usize = 40;
const REPAIR_DELAY: Duration = Duration::from_secs(10);
const PHASE_DURATION: Duration = Duration::from_secs(10);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(600);
/// One sweep interval and the time for the sweep.
const IDLE_DURATION: Duration = Duration::from_secs(330);

#[derive(Parser)]
struct Arguments {
    /// The number of servers.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(40..=8192))]
    servers: u16,
    /// The number of clients for each server. Each client has one file.
    #[arg(long, default_value_t = 3)]
    clients_per_server: usize,
    /// The number of 4 KiB segments in a file.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=256))]
    segments: u16,
    /// Half of the longest pause between two operations of a client, in milliseconds. Short pauses
    /// are more likely.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..))]
    interval_ms: u64,
    /// The most servers of the third rack that lie.
    #[arg(long, default_value_t = 6)]
    liars: usize,
    /// The lies to choose from. The default is all of them.
    #[arg(long, value_delimiter = ',')]
    lies: Vec<Lie>,
    /// Ends the run after the repair.
    #[arg(long)]
    repair_only: bool,
    /// Logs what the manager and the servers do.
    #[arg(long)]
    verbose: bool,
    /// Decides every key, delay and lie.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn start_manager(reporter: &mut Reporter) -> Arc<Manager> {
    let client = reporter.grid.create_client_with_role(Role::Manager);
    let (pool, entropy) = (client.get_pool().clone(), client.get_entropy().clone());
    let options = ManagerOptions { repair_delay: REPAIR_DELAY, ..ManagerOptions::default() };
    let manager =
        Manager::new(pool, client.key.clone(), client.credential.clone(), entropy, options)
            .expect("the credential has the manager role");
    let running = manager.clone();
    client.process.spawn_task(async move { running.run().await });
    reporter.node_groups.insert("manager", vec![client.process.get_node()]);
    manager
}

/// Cuts the power of two racks, starts the liars, and waits until the manager has dealt with both.
async fn measure_repair(arguments: &Arguments, reporter: &mut Reporter<'_>, manager: &Manager) {
    let grid = reporter.grid;
    for server in ["rack-0", "rack-1"].iter().flat_map(|rack| grid.list_rack_servers(rack)) {
        grid.cut_power(server, PowerLoss::DropUnsynced);
    }
    let lies = if arguments.lies.is_empty() { Lie::list_all() } else { &arguments.lies };
    let strategy = Strategy { lies: lies.to_vec(), percent: 100, is_per_caller: false };
    let (coalition, mut liars) = (Coalition::default(), grid.list_rack_servers("rack-2"));
    liars.truncate(arguments.liars);
    for server in &liars {
        let liar = Some(Liar::new(strategy.clone(), &coalition, grid.fork_generator()));
        let interceptor = CountingInterceptor { liar, ..reporter.interceptor.clone() };
        grid.set_interceptor(*server, Some(Arc::new(interceptor)));
        grid.get_network().reset_connections(grid.get_node(*server), 100);
    }
    let (start_time, mut naming_times) = (Instant::now(), BTreeMap::new());
    sleep(REPAIR_DELAY).await;
    reporter.finish_phase("two racks down");
    let degraded_count = loop {
        sleep(Duration::from_secs(1)).await;
        let status = manager.get_status();
        for (server, _) in status.servers.iter().enumerate().filter(|it| it.1.evidence.is_some()) {
            assert!(liars.contains(&server), "the honest server {server} is quarantined");
            naming_times.entry(server).or_insert(start_time.elapsed().as_secs());
        }
        tracing::info!(elapsed = ?start_time.elapsed(), status.files.degraded, "repairing");
        let is_stable = naming_times.len() == liars.len()
            && liars.iter().all(|server| status.servers[*server].assigned_shares == 0);
        if (is_stable && status.files.degraded == 0) || start_time.elapsed() >= REPAIR_TIMEOUT {
            break status.files.degraded;
        }
    };
    reporter.finish_phase("repair");
    let progress = manager.get_progress();
    println!("  degraded files: {degraded_count}, moves: {:?}", progress.moved_shares);
    println!("  seconds until each of {} liars was named: {naming_times:?}", liars.len());
}

async fn measure_grid(arguments: Arguments) {
    let (seed, server_count) = (arguments.seed, arguments.servers.into());
    let mut options =
        GridOptions { seed, server_count, ..GridOptions::from_rack_count(RACK_COUNT) };
    options.server.store.log_bytes = 1 << 20;
    options.server.store.share_cache_bytes = 8 << 20;
    let grid = SimulatedGrid::start(options);
    let (servers, start_time) = (grid.list_servers(), Instant::now());
    let (counters, connection_token, samples, previous_bytes) = Default::default();
    let interceptor = CountingInterceptor { counters, connection_token, start_time, liar: None };
    servers.iter().for_each(|it| grid.set_interceptor(*it, Some(Arc::new(interceptor.clone()))));
    let node_groups = [("server", servers.iter().map(|it| grid.get_node(*it)).collect())].into();
    let mut reporter =
        Reporter { grid: &grid, interceptor, samples, node_groups, previous_bytes, start_time };
    reporter.finish_phase("empty grid");

    let client_count = server_count * arguments.clients_per_server;
    let clients: Vec<_> = (0..client_count).map(|_| grid.create_client()).collect();
    reporter.node_groups.insert("client", clients.iter().map(|it| it.process.get_node()).collect());
    let files = join_all(clients.iter().map(async |client| {
        let contents = grid.fork_generator().generate_bytes(usize::from(arguments.segments) << 12);
        let file = client.allocate_file(Encoding::default()).await.expect("the creation failed");
        file.write(0, contents.clone()).await.expect("the first write failed");
        (file, contents)
    }))
    .await;
    reporter.finish_phase("all clients create a file");

    let manager = start_manager(&mut reporter);
    let start_load = |(file, contents)| {
        let (interval, random) =
            (Duration::from_millis(arguments.interval_ms), grid.fork_generator());
        tokio::spawn(load::run_client(file, contents, interval, random, reporter.samples.clone()))
    };
    let loads: Vec<_> = files.iter().cloned().map(start_load).collect();
    sleep(PHASE_DURATION).await;
    reporter.finish_phase("healthy");
    measure_repair(&arguments, &mut reporter, &manager).await;
    if arguments.repair_only {
        return;
    }
    loads.iter().for_each(|load| load.abort());

    let roster = grid.update_roster(|_| {});
    let last_pool = grid.get_server_pool(server_count - server_count % RACK_COUNT - 1);
    last_pool
        .expect("rack-39 has power")
        .get_roster_cell()
        .offer_roster(roster)
        .expect("it is signed");
    sleep(PHASE_DURATION).await;
    reporter.finish_phase("roster change, no load");
    sleep(IDLE_DURATION).await;
    reporter.finish_phase("idle");

    for server in &servers {
        grid.set_interceptor(*server, Some(Arc::new(reporter.interceptor.clone())));
        grid.cut_power(*server, PowerLoss::DropUnsynced);
    }
    servers.iter().for_each(|server| grid.start_server(*server));
    join_all(files.iter().map(async |(file, _)| file.read(0, 1).await.expect("the read failed")))
        .await;
    reporter.finish_phase("all servers restart, until every client has read");
    sleep(PHASE_DURATION).await;
    reporter.finish_phase("after the restart");
}

fn main() {
    let arguments = Arguments::parse();
    if arguments.verbose {
        tracing_subscriber::fmt().without_time().with_max_level(tracing::Level::DEBUG).init();
    }
    run_simulation(measure_grid(arguments));
}
