//! Injects faults into clients, the network and racks.

use std::time::Duration;

use strum::VariantArray;
use tokio::time::sleep;
use truckee_testkit::{PowerLoss, SimulatedGrid};

use super::audit::list_shares;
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

/// The write quorum of the simulation's files, and so the fewest servers on which a creation succeeds.
const MIN_SHARE_COUNT: usize = 7;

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

/// Kills two servers, preferably `servers`, but at most one holder of each file that has only [`MIN_SHARE_COUNT`] shares.
/// No manager has given those the others, and their reads need six (bug 386).
pub(super) async fn kill_two_servers(
    grid: &SimulatedGrid,
    servers: Vec<usize>,
) -> anyhow::Result<()> {
    let mut files = list_shares(grid).await?;
    files.retain(|_, shares| shares.len() == MIN_SHARE_COUNT);
    let candidates = [servers, grid.list_servers()].concat();
    let mut pairs =
        candidates.iter().flat_map(|first| candidates.iter().map(|second| [*first, *second]));
    let is_tolerated = |pair: &[usize; 2]| {
        pair[0] != pair[1]
            && !files.values().any(|shares| pair.iter().all(|it| shares.contains_key(it)))
    };
    // If every pair is among the holders of some file, one server is the limit.
    let pair = pairs.find(is_tolerated);
    let killed_servers = pair.as_ref().map_or(&candidates[..1], |pair| pair);
    tracing::info!("killing the servers {killed_servers:?}");
    killed_servers.iter().for_each(|server| grid.kill_server(*server));
    Ok(())
}

/// Advances the wall clock past the expiry of every unfinished creation.
pub(super) fn expire_creations(grid: &SimulatedGrid) {
    grid.get_wall_clock().advance_time(Duration::from_hours(2));
}

#[cfg(test)]
mod tests {
    use truckee_client::Encoding;
    use truckee_testkit::{GridOptions, run_simulation};

    use super::*;

    #[test]
    fn two_killed_servers_leave_a_read_quorum_of_each_file() {
        for (missing_count, expected_servers) in [(2, [8, 9]), (3, [0, 8])] {
            run_simulation(async {
                let grid = SimulatedGrid::start(GridOptions::default());
                (0..missing_count).for_each(|server| grid.kill_server(server));
                let creator = grid.create_client();
                let file = creator.create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
                creator.process.kill_process();
                grid.start_stopped_servers();
                sleep(Duration::from_secs(30)).await;
                kill_two_servers(&grid, vec![8, 9]).await.unwrap();
                let mut killed_servers = grid.list_servers();
                killed_servers.retain(|server| !grid.is_running(*server));
                assert_eq!(killed_servers, expected_servers);
                let reader = grid.create_client();
                reader.open_file(file.get_capability()).await.unwrap().read(0, 1).await.unwrap();
            });
        }
    }
}
