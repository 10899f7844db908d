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
/// The failure of a read of such a file without two of its holders.
const READ_QUORUM_ERROR: &str = "needs 6 of the servers and got 5";
/// A new manager has refilled all missing shares after this time.
const REPAIR_DURATION: Duration = Duration::from_secs(120);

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

/// Kills `servers` and returns the result of `read`.
///
/// A file with only [`MIN_SHARE_COUNT`] shares has no read quorum without two of them until its repair (bug 386).
/// After that failure alone, a manager runs with all servers up, and `read` must succeed without the same `servers`.
pub(super) async fn read_without_servers<T, F: Future<Output = anyhow::Result<T>>>(
    grid: &SimulatedGrid,
    servers: &[usize],
    read: impl Fn() -> F,
) -> anyhow::Result<T> {
    let needs_repair = list_shares(grid).await?.values().any(|shares| {
        shares.len() == MIN_SHARE_COUNT && servers.iter().all(|it| shares.contains_key(it))
    });
    let kill_servers = || servers.iter().for_each(|server| grid.kill_server(*server));
    kill_servers();
    match read().await {
        Err(error) if needs_repair && format!("{error:#}").contains(READ_QUORUM_ERROR) => {
            tracing::info!("running a manager after: {error:#}");
        }
        result => return result,
    }
    grid.start_stopped_servers();
    let (manager, client) = grid.create_manager();
    client.process.spawn_task(async move { manager.run().await });
    sleep(REPAIR_DURATION).await;
    client.process.kill_process();
    kill_servers();
    read().await
}

/// Advances the wall clock past the expiry of every unfinished creation.
pub(super) fn expire_creations(grid: &SimulatedGrid) {
    grid.get_wall_clock().advance_time(Duration::from_hours(2));
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use truckee_client::Encoding;
    use truckee_testkit::{GridOptions, run_simulation};

    use super::*;

    /// Creates a file without `missing_count` servers, and reads it without two of its holders.
    fn check_read_count(missing_count: usize, expected_read_count: usize) {
        run_simulation(async {
            let grid = SimulatedGrid::start(GridOptions::default());
            (0..missing_count).for_each(|server| grid.kill_server(server));
            let creator = grid.create_client();
            let file = creator.create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
            creator.process.kill_process();
            grid.start_stopped_servers();
            sleep(Duration::from_secs(30)).await;
            let read_count = Cell::new(0);
            let read_file = || async {
                read_count.set(read_count.get() + 1);
                let mut killed_servers = grid.list_servers();
                killed_servers.retain(|server| !grid.is_running(*server));
                assert_eq!(killed_servers, [8, 9]);
                let reader = grid.create_client();
                Ok(reader.open_file(file.get_capability()).await?.read(0, 1).await?)
            };
            read_without_servers(&grid, &[8, 9], read_file).await.unwrap();
            assert_eq!(read_count.get(), expected_read_count);
        });
    }

    #[test]
    fn only_a_file_with_seven_shares_is_repaired_before_its_read() {
        check_read_count(1, 1);
        check_read_count(3, 2);
    }

    /// Bug 386: the first read writes the root back, and a server without a share cannot store it.
    #[test]
    #[should_panic(expected = "committing the root needs 7 of the servers and got 6")]
    fn file_that_two_servers_have_missed_is_readable_without_two_others() {
        check_read_count(2, 1);
    }
}
