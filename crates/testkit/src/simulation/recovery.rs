//! Ends the faults, and demands that the grid works again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::time::{Instant, sleep};
use truckee_checker::{Level, Step, generate_bytes};
use truckee_client::{ClientOptions, Edit, Error, ShareState};

use super::faults::{Fault, rot_disk};
use super::workload::{Actor, RecordedFile};
use super::{Event, World};
use crate::DiskSnapshot;

/// The time that servers get after the faults, in which stalled connections time out.
const SETTLING_TIME: Duration = Duration::from_secs(6);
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
    for (server, error) in grid.take_exit_errors() {
        tracing::info!(server, error, "had stopped");
        world.count_event(Event::ServerStopped);
        let is_expected = state.failing_servers.contains(&server)
            || state.lossy_servers.contains(&server)
            || error.contains("full");
        ensure!(is_expected, "server {server} stopped: {error}");
    }
    drop(state);
    restart_stopped_servers(world)
}

/// Replaces a disk that has rotted so badly that its store does not open, as an operator would.
pub(super) fn restart_stopped_servers(world: &World) -> Result<()> {
    world.grid.start_stopped_servers();
    for (server, error) in world.grid.take_exit_errors() {
        ensure!(world.state.lock().lossy_servers.contains(&server), "server {server}: {error}");
        world.grid.get_disk(server).restore_snapshot(&DiskSnapshot::default());
        world.grid.start_server(server);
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
    let (length, seed) = (100, world.advance_clock());
    let edit = Edit::new().append(generate_bytes(seed, length)).retry_on_conflict();
    let result =
        file.record_write(vec![Step::Append { length, seed }], None, file.file.commit(edit));
    ignore_deletion(result.await?).context("writing after the faults")?;
    let open_writes = world.state.lock().open_writes.clone();
    for write in open_writes.into_iter().filter(|write| write.file_index == file_index) {
        file.resolve_write(write).await?.context("resolving after the faults")?;
    }
    Ok(())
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
            ShareState::Missing => !world.may_lack_share(**server, file.file.get_capability()),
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

async fn check_side_files(world: &World, actor: &Actor) -> Result<()> {
    // A creation may settle for a write quorum of shares, and no manager replaces a lost one here.
    let may_lose_shares = |capability: &_| {
        world.plan.faults.contains(&Fault::RollBackDisk)
            || world
                .unreliable_servers
                .iter()
                .any(|server| world.may_lack_share(*server, capability))
    };
    let side_files = std::mem::take(&mut world.state.lock().side_files);
    for (capability, size) in side_files.into_iter().filter(|file| !may_lose_shares(&file.0)) {
        let status = actor.client.open_file(&capability).await?.get_status().await?;
        ensure!((status.version.0, status.size) == (1, size), "{status:?}, expected size {size}");
    }
    Ok(())
}

pub(super) async fn check_recovery(world: &Arc<World>) -> Result<()> {
    heal_grid(world)?;
    world.coverage.lock().add_events(Event::LieTold, world.coalition.get_lie_count());
    if world.get_level() == Level::Integrity {
        return Ok(());
    }
    // Liars keep lying at first, unless their silence alone could deny a write quorum.
    let keeps_liars = world.unreliable_servers.len() <= world.count_spare_servers();
    let remove_liars = || {
        tracing::info!("removing the liars");
        for server in &world.unreliable_servers {
            world.grid.set_interceptor(*server, Some(world.observer.wrap_interceptor(None)));
            world.grid.get_network().reset_connections(world.grid.get_node(*server), 100);
        }
    };
    if !keeps_liars {
        remove_liars();
    }
    sleep(SETTLING_TIME).await;
    restart_stopped_servers(world)?;
    if world.plan.faults.contains(&Fault::RotData) {
        // By now a checkpoint has usually put the data where rot can reach it.
        rot_disk(world, world.unreliable_servers[0], false, &mut world.grid.fork_generator());
    }
    let actor = Actor::create(world, ClientOptions::default());
    for index in 0..world.files.len() {
        check_progress(world, index, &actor.open_file(index).await?).await?;
    }
    remove_liars();
    for index in 0..world.files.len() {
        let file = actor.open_file(index).await?;
        check_convergence(world, index, &file).await.context("converging after the faults")?;
    }
    check_side_files(world, &actor).await.context("reading a file created amid the faults")
}
