//! Injects faults into clients, the network and racks.

use std::time::Duration;

use strum::VariantArray;
use tokio::time::sleep;
use truckee_testkit::{PowerLoss, SimulatedGrid};

use super::machine::Machine;
use crate::workload::Random;

#[derive(Clone, Copy, Debug, VariantArray, strum::IntoStaticStr)]
pub(super) enum Fault {
    KillClient,
    /// Kills a client inside a write to the network, so that only some servers get a request.
    KillClientInWrite,
    PauseClient,
    IsolateClient,
    /// Servers receive a client's requests, and some or all of their replies are delayed.
    BlockReplies,
    ResetConnections,
    LoseTwoRacks,
    /// Too many racks lose power for any read or write.
    LoseQuorum,
    /// The clocks skip two hours, and a collector frees the files that live clients are creating.
    ExpireCreations,
}

/// The faults that interrupt one client.
pub(super) const CLIENT_FAULTS: &[Fault] = &[
    Fault::KillClient,
    Fault::KillClientInWrite,
    Fault::PauseClient,
    Fault::IsolateClient,
    Fault::BlockReplies,
    Fault::ResetConnections,
];

/// Injects a random fault at a random time, and returns once it has ended.
pub(super) async fn inject_fault(
    grid: &SimulatedGrid,
    machines: &[Machine],
    mut random: Random,
) -> Fault {
    sleep(Duration::from_millis(random.generate_in(0..=400))).await;
    let fault = random.choose_item(Fault::VARIANTS);
    let machine = &machines[random.generate_index(machines.len())];
    apply_fault(grid, machine, fault, random).await;
    fault
}

/// Injects `fault`, into `machine` if it concerns a client, and returns once it has ended.
pub(super) async fn apply_fault(
    grid: &SimulatedGrid,
    machine: &Machine,
    fault: Fault,
    mut random: Random,
) {
    let (network, client) = (grid.get_network(), [machine.process.get_node()]);
    // The longest durations exceed a request's timeout and a lease's lifetime.
    let duration =
        Duration::from_millis(random.choose_item(&[100, 1500, 4000, 9000, 25_000, 25_000]));
    let servers = grid.list_servers();
    let server_nodes: Vec<_> = servers.iter().map(|server| grid.get_node(*server)).collect();
    tracing::info!("fault {fault:?}: client {}, {duration:?}", machine.commands.id);
    match fault {
        Fault::KillClient => machine.process.kill_process(),
        Fault::KillClientInWrite => {
            network.kill_after_writes(client[0], random.generate_in(0..=60));
            sleep(Duration::from_secs(1)).await;
            machine.process.kill_process();
        }
        Fault::PauseClient => {
            network.set_paused(client[0], true);
            sleep(duration).await;
            network.set_paused(client[0], false);
        }
        Fault::IsolateClient | Fault::BlockReplies => {
            let count = random.choose_item(&[3, 5, servers.len(), servers.len()]);
            let sources = random.choose_subset(&server_nodes, count);
            let destinations = if let Fault::IsolateClient = fault { &sources[..] } else { &[] };
            network.block_direction(&sources, &client);
            network.block_direction(&client, destinations);
            sleep(duration).await;
            network.unblock_direction(&sources, &client);
            network.unblock_direction(&client, destinations);
        }
        Fault::ExpireCreations => {
            expire_creations(grid);
            let root = &machine.commands.root.1;
            machine.run_until_killed(async { drop(root.purge_expired_trash().await) }).await;
        }
        Fault::ResetConnections => network.reset_connections(client[0], 80),
        Fault::LoseTwoRacks | Fault::LoseQuorum => {
            // Each rack has one server.
            let count = if let Fault::LoseTwoRacks = fault { 2 } else { 5 };
            let lost = random.choose_subset(&servers, count);
            lost.iter().for_each(|server| grid.cut_power(*server, PowerLoss::TearUnsynced));
            sleep(duration).await;
            lost.iter().for_each(|server| grid.start_server(*server));
        }
    }
    tracing::info!("fault {fault:?} has ended");
}

/// Advances the wall clock past the expiry of every unfinished creation.
pub(super) fn expire_creations(grid: &SimulatedGrid) {
    grid.get_wall_clock().advance_time(Duration::from_hours(2));
}
