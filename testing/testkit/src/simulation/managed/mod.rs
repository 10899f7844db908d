//! The randomized simulation with managers: the same clients and faults, while shares move.
//!
//! An operator also kills and pauses managers, and drains, re-racks, wipes and loses servers.

mod healing;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::time::sleep;
use truckee_checker::check_history;
use truckee_manager::{Manager, ManagerOptions};
use truckee_protocol::{Quorums, Role, Roster, ServerState, select_servers};

use super::faults::Fault;
use super::workload::run_clients;
use super::{Event, Plan, Profile, Report, World};
use crate::{Random, SimulatedClient, run_simulation};

/// The servers beyond those of the plan, which give moves their targets.
const SPARE_SERVER_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Action {
    KillManager,
    PauseManager,
    DrainServer,
    UndrainServers,
    RerackServer,
    WipeServer,
    LoseServer,
}

struct Operator {
    world: Arc<World>,
    random: Random,
    options: ManagerOptions,
    /// Every manager so far, dead or alive.
    managers: Vec<(SimulatedClient, Arc<Manager>)>,
    manager_count: usize,
    /// The reliable servers that the operator has wiped or lost.
    destroyed_servers: BTreeSet<usize>,
}

fn generate_plan(seed: u64) -> Plan {
    let (mut plan, mut random) = (Plan::generate(seed), Random::from_seed(!seed));
    if plan.encoding.total_shares() <= 12 {
        plan.grid.rack_count = plan.grid.rack_count.min(12);
    }
    plan.grid.server_count = 10_usize.next_multiple_of(plan.grid.rack_count) + SPARE_SERVER_COUNT;
    plan.unreliable_count = plan.encoding.tolerated_liars();
    plan.max_think_ms = random.choose_item(&[100, 1000, 3000]);
    plan.operation_count += 10;
    plan.allows_deletion = random.generate_bool(20);
    // It tells the checker of an outage, which a move may end.
    plan.faults.retain(|fault| *fault != Fault::DenyQuorum);
    plan.faults.push(Fault::ResetConnections);
    plan
}

impl Operator {
    fn create_manager(&self) -> (SimulatedClient, Arc<Manager>) {
        let client = self.world.grid.create_client_with_role(Role::Manager);
        let (pool, entropy) = (client.get_pool().clone(), client.get_entropy().clone());
        let (key, credential) = (client.key.clone(), client.credential.clone());
        let manager = Manager::new(pool, key, credential, entropy, self.options.clone());
        (client, manager.expect("the role is Manager"))
    }

    fn list_live_managers(&self) -> Vec<SimulatedClient> {
        let clients = self.managers.iter().map(|(client, _)| client.clone());
        clients.filter(|client| client.process.is_alive()).collect()
    }

    fn start_managers(&mut self) {
        for _ in self.list_live_managers().len()..self.manager_count {
            let (client, manager) = self.create_manager();
            self.managers.push((client.clone(), manager.clone()));
            client.process.spawn_task(async move { manager.run().await });
        }
    }

    /// Signs a roster, and gives it to one manager, from which it spreads.
    fn update_roster(&mut self, edit: impl FnOnce(&mut Roster)) {
        let roster = self.world.grid.update_roster(edit);
        if let Some(client) = self.random.find_item(&self.list_live_managers()) {
            client.get_pool().get_roster_cell().offer_roster(roster).expect("the roster is valid");
        }
    }

    /// Adds a server to the rack of `server`, and gives `server` the `state`.
    fn replace_server(&mut self, server: usize, state: ServerState) {
        let rack = self.world.grid.get_rack(server);
        let added = self.world.grid.add_server(0);
        self.world.observer.observe_server(&self.world.grid, added, None);
        self.update_roster(|roster| {
            (roster.servers[server].state, roster.servers[added].rack) = (state, rack)
        });
    }

    fn undrain_servers(&mut self) {
        self.update_roster(|roster| {
            let draining = roster.servers.iter_mut().filter(|it| it.state == ServerState::Draining);
            draining.for_each(|entry| entry.state = ServerState::Active);
        });
    }

    /// Returns whether R shares and k honest holders of every version outlive one more server.
    fn may_destroy_server(&self) -> bool {
        let (plan, quorums) = (&self.world.plan, self.world.files[0].quorums);
        let limit = (plan.encoding.total_shares() - usize::from(quorums.read))
            .min(usize::from(quorums.write) - plan.encoding.needed_shares())
            // Spreading over more racks lowers W to its minimum.
            .min(plan.encoding.tolerated_liars() * 2);
        plan.profile != Profile::Tolerable
            && self.destroyed_servers.len() + plan.unreliable_count < limit
    }

    /// Returns whether clients can still place new files without `server`.
    fn may_drain_server(&self, server: usize) -> bool {
        let (roster, encoding) = (self.world.grid.get_roster(), self.world.plan.encoding);
        let mut active: Vec<_> = roster.servers.iter().collect();
        active.remove(server);
        active.retain(|entry| entry.state == ServerState::Active);
        let selected = select_servers(&active, &[], encoding.total_shares());
        selected.len() == encoding.total_shares()
            && Quorums::compute(&encoding, selected.iter().map(|entry| &*entry.rack)).is_ok()
    }

    async fn run_actions(&mut self) -> std::convert::Infallible {
        let (world, action_count) = (self.world.clone(), self.random.generate_in(2..=7) as usize);
        let mut actions =
            self.random.choose_subset(clap::ValueEnum::value_variants(), action_count);
        actions.push(Action::DrainServer);
        let (grid, network) = (&world.grid, world.grid.get_network());
        for _ in 0..12 {
            self.start_managers();
            sleep(self.random.generate_delay(world.plan.max_think_ms * 2)).await;
            let action = self.random.choose_item(&actions);
            let server = self.random.choose_item(&world.files[0].holders);
            let manager = self.random.find_item(&self.list_live_managers());
            let node = manager.map(|client| client.process.get_node());
            let is_active = grid.get_roster().servers[server].state == ServerState::Active;
            tracing::info!(?action, server, ?node);
            match (action, node) {
                (Action::KillManager, Some(node)) => {
                    network.kill_after_writes(node, self.random.generate_in(0..=200))
                }
                (Action::PauseManager, Some(node)) => {
                    network.set_paused(node, true);
                    let (network, duration) = (network.clone(), self.random.generate_delay(30_000));
                    tokio::spawn(async move {
                        sleep(duration).await;
                        network.set_paused(node, false);
                    });
                }
                (Action::DrainServer, _) if is_active && self.may_drain_server(server) => self
                    .update_roster(|roster| roster.servers[server].state = ServerState::Draining),
                (Action::UndrainServers, _) => self.undrain_servers(),
                (Action::RerackServer, _) => self.update_roster(|roster| {
                    roster.servers[server].rack = format!("new-rack-{server}")
                }),
                (Action::WipeServer, _) if self.may_destroy_server() => {
                    self.destroyed_servers.insert(server);
                    world.restore_disk(server, None);
                }
                // The server keeps running, as one does that was only cut off.
                (Action::LoseServer, _) if is_active && self.may_destroy_server() => {
                    self.destroyed_servers.insert(server);
                    self.replace_server(server, ServerState::Lost);
                }
                _ => {}
            }
        }
        self.start_managers();
        std::future::pending().await
    }
}

async fn run_plan(plan: Plan) -> Result<Report> {
    tracing::info!(?plan);
    let world = World::create(plan).await.context("creating the files")?;
    let mut random = world.grid.fork_generator();
    if matches!(world.plan.profile, Profile::MinimalQuorums | Profile::Tolerable) {
        super::faults::install_liars(&world, &mut random);
    }
    let options = ManagerOptions {
        repair_delay: Duration::from_millis(random.choose_item(&[0, 1000, 4000])),
        audit_interval: Duration::from_millis(random.choose_item(&[500, 5000])),
        repair_window: Duration::ZERO,
        large_grid_shares: if world.plan.grid.server.min_compared_shares == 0 {
            0
        } else {
            u64::MAX
        },
        ..ManagerOptions::default()
    };
    let mut operator = Operator {
        world: world.clone(),
        manager_count: random.generate_in(1..=3) as usize,
        random,
        options,
        managers: Vec::new(),
        destroyed_servers: BTreeSet::new(),
    };
    let workload = tokio::select! {
        biased;
        result = try_join_all((0..world.plan.client_count).map(|_| run_clients(&world))) => result,
        never = operator.run_actions() => match never {},
    };
    let liveness = match workload {
        Ok(_) => operator.repair_grid().await.context("repairing after the faults"),
        Err(error) => Err(error),
    };
    // A safety violation is reported first, because it can explain a loss of liveness.
    let mut placements = world.observer.list_placements();
    placements.retain(|placement| placement.epoch.0 > 0);
    let level = world.get_level();
    check_history(&world.build_history(), level)?;
    world.observer.check_invariants(level)?;
    world.check_snapshot_reads()?;
    liveness?;
    let mut coverage = world.coverage.lock().clone();
    coverage.add_events(Event::PlacementChanged, placements.len() as u64);
    Ok(Report { trace_digest: world.grid.get_network().get_trace_digest(), coverage })
}

/// Like [`super::run_seed`], with managers that move shares amid the faults.
///
/// # Panics
///
/// If the production code panics.
pub fn run_managed_seed(seed: u64) -> Result<Report> {
    run_simulation(run_plan(generate_plan(seed)))
}

/// Like [`run_managed_seed`], with more than f old disks in place of the liars.
pub fn run_managed_old_disk_seed(seed: u64) -> Result<Report> {
    run_simulation(run_plan(generate_plan(seed).add_old_disks(seed)))
}
