//! Ends the faults, and demands that the grid works again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::time::{Instant, sleep};
use truckee_checker::{Level, Step, generate_bytes};
use truckee_client::{ClientOptions, Edit, Error, ShareState};
use truckee_protocol::{FileRequest, LEASE_LIFETIME, Refusal, Request};
use truckee_transport::Lane;

use super::faults::{Fault, rot_disk};
use super::rollback_bound::check_fork_alarms;
use super::workload::{Actor, RecordedFile};
use super::world::SimulatedFile;
use super::{Event, Profile, World};

/// The time that servers get after the faults, in which stalled connections time out.
pub(super) const QUIESCENCE_TIME: Duration = Duration::from_secs(6);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// The most bytes of a file that the final read covers from its start.
const MAX_FINAL_READ_BYTES: u64 = 6 << 20;

/// Ends every fault but the lies.
pub(super) fn heal_grid(world: &World) -> Result<()> {
    tracing::info!("healing");
    let (grid, network, mut state) = (&world.grid, world.grid.get_network(), world.state.lock());
    state.fault_tasks.drain(..).for_each(|task| task.abort());
    world.observer.cancel_triggers();
    network.heal_partitions();
    for server in grid.list_servers() {
        network.set_paused(grid.get_node(server), false);
        network.set_extra_delay(grid.get_node(server), Duration::ZERO);
        grid.get_disk(server).cancel_faults();
        grid.get_disk(server).set_capacity(1 << 40);
    }
    drop(state);
    restart_stopped_servers(world)
}

pub(super) fn remove_liars(world: &World) {
    tracing::info!("removing the liars");
    for server in &world.unreliable_servers {
        world.observer.observe_server(&world.grid, *server, None);
        world.grid.get_network().reset_connections(world.grid.get_node(*server), 100);
    }
}

/// Restarts the servers that a fault has stopped, and fails if one has stopped for another reason.
///
/// A store stops only at its next disk job after a failure, which can be after the healing.
pub(super) fn restart_stopped_servers(world: &World) -> Result<()> {
    for (server, error) in world.grid.take_exit_errors() {
        tracing::info!(server, error, "had stopped");
        world.count_event(Event::ServerStopped);
        ensure!(world.is_expected_exit(server, &error), "server {server} stopped: {error}");
        // A store without an index page opens, and stops again when it reads that page.
        if world.has_lost_both_copies(server, &error) {
            world.restore_disk(server, None);
        }
    }
    world.grid.start_stopped_servers();
    for (server, error) in world.grid.take_exit_errors() {
        ensure!(
            world.has_lost_both_copies(server, &error),
            "server {server} does not start: {error}"
        );
        // An operator replaces a disk whose store does not open.
        world.restore_disk(server, None);
    }
    Ok(())
}

/// Treats a deleted file as a success with no value.
fn ignore_deletion<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Deleted) => Ok(None),
        result => result.map(Some),
    }
}

/// Reads, writes and resolves through a new client. Each must succeed at its first attempt.
pub(super) async fn check_progress(
    world: &World,
    file_index: usize,
    file: &RecordedFile<'_>,
) -> Result<()> {
    ignore_deletion(file.read_range(0, 8192).await?).context("reading after the faults")?;
    if world.plan.uses_leases {
        sleep(LEASE_LIFETIME).await;
    }
    let (length, seed) = (100, world.advance_clock());
    let edit = Edit::new().append(generate_bytes(seed, length)).retry_on_conflict();
    let result =
        file.record_write(vec![Step::Append { length, seed }], None, file.file.commit(edit));
    ignore_deletion(result.await?).context("writing after the faults")?;
    let open_writes = world.state.lock().open_writes.clone();
    for write in open_writes.into_iter().filter(|write| write.file_index == file_index) {
        file.resolve_write(write).await?.context("resolving after the faults")?;
    }
    Box::pin(file.check_snapshots()).await?;
    file.check_retained_versions().await
}

async fn check_convergence(
    world: &World,
    file_index: usize,
    file: &RecordedFile<'_>,
) -> Result<()> {
    let has_staged_writes = world.plan.staged_write_count > 0;
    let length = if has_staged_writes { MAX_FINAL_READ_BYTES } else { 2 * world.plan.hot_bytes };
    let Some(read) = ignore_deletion(file.read_range(0, length).await?)? else { return Ok(()) };
    for offset in [50 << 30, read.size.saturating_sub(64 << 10)] {
        file.read_range(offset, 64 << 10).await??;
    }
    let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
    loop {
        let report = file.file.verify(|_, _| {}).await?;
        let mut states = world.files[file_index].holders.iter().zip(&report.shares);
        let Some((server, share)) = states.find(|(server, share)| match share.state {
            ShareState::Current => false,
            ShareState::Missing => !world.may_lack_share(**server, &world.files[file_index]),
            _ => true,
        }) else {
            return Ok(());
        };
        if Instant::now() >= deadline {
            bail!(
                "server {server} has not converged on version {}: {:?}",
                report.version,
                share.state
            );
        }
        sleep(Duration::from_secs(2)).await;
        restart_stopped_servers(world)?;
    }
}

/// Returns the holders of `file` that say that they have no share.
async fn list_missing_holders(
    world: &World,
    actor: &Actor,
    file: &SimulatedFile,
) -> Result<Vec<usize>> {
    let mut missing_holders = Vec::new();
    for server in &file.holders {
        let request = Request::File(file.capability.get_file_id(), FileRequest::Locate);
        let server_id = world.grid.get_server_id(*server);
        match actor.client.get_pool().send(server_id, Lane::Interactive, request, None).await? {
            Ok(_) => {}
            Err(Refusal::NoSuchShare) => missing_holders.push(*server),
            Err(refusal) => bail!("server {server} {refusal}"),
        }
    }
    Ok(missing_holders)
}

/// Checks that each creation has left a write quorum of shares, and that the file is readable
/// unless faults have removed some of them since. No manager replaces a share here.
async fn check_side_files(world: &Arc<World>) -> Result<()> {
    let side_files = std::mem::take(&mut world.state.lock().side_files);
    // An earlier client may still be backing off from a former liar, which the quorum can need.
    let actor = Actor::create(world, ClientOptions::default());
    for (file, size) in side_files {
        let mut missing_holders = list_missing_holders(world, &actor, &file).await?;
        let spare_count = file.holders.len() - usize::from(file.quorums.write);
        // Over f rolled-back shares need R others, or else an operator.
        let is_intact = |server: &&usize| {
            !missing_holders.contains(server) && !world.unreliable_servers.contains(server)
        };
        let needs_operator = world.plan.profile == Profile::OldDisks
            && file.holders.iter().filter(is_intact).count() < file.quorums.read.into();
        if missing_holders.len() <= spare_count && !needs_operator {
            let status = actor.client.open_file(&file.capability).await?.get_status().await?;
            ensure!(
                (status.version.0, status.size) == (1, size),
                "{status:?}, expected size {size}"
            );
        }
        missing_holders.retain(|server| !world.may_lack_share(*server, &file));
        // Only the unreliable servers fail under tolerable faults, so all others must have a share.
        let is_complete = world.plan.profile != Profile::Tolerable
            || missing_holders.iter().all(|server| world.unreliable_servers.contains(server));
        ensure!(
            missing_holders.len() <= spare_count && is_complete,
            "the servers {missing_holders:?} have no share"
        );
    }
    Ok(())
}

pub(super) async fn check_recovery(world: &Arc<World>) -> Result<()> {
    heal_grid(world)?;
    world.coverage.lock().add_events(Event::LieTold, world.coalition.get_lie_count());
    let verdict_within_bound = world.state.lock().verdict_within_bound.clone();
    if let Some(verdict) = verdict_within_bound {
        verdict.map_err(anyhow::Error::msg).context("before the old disks exceeded their bound")?;
        return check_fork_alarms(world).await;
    } else if world.get_level() == Level::Integrity {
        return Ok(());
    }
    // Liars keep lying at first, unless their silence alone could deny a write quorum.
    let keeps_liars = world.unreliable_servers.len() <= world.count_spare_servers();
    if !keeps_liars {
        remove_liars(world);
    }
    sleep(QUIESCENCE_TIME).await;
    restart_stopped_servers(world)?;
    if world.plan.faults.contains(&Fault::RotData) {
        // By now a checkpoint has usually put the data where rot can reach it.
        rot_disk(world, world.unreliable_servers[0], false, &mut world.grid.fork_generator());
    }
    let actor = Actor::create(world, ClientOptions::default());
    for index in 0..world.files.len() {
        check_progress(world, index, &actor.open_file(index).await?).await?;
    }
    remove_liars(world);
    for index in 0..world.files.len() {
        let file = actor.open_file(index).await?;
        check_convergence(world, index, &file).await.context("converging after the faults")?;
    }
    check_side_files(world).await.context("reading a file created amid the faults")
}
