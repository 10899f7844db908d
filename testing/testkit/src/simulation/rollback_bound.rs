//! Decides whether old disks have exceeded the limits of docs/rollbacks.md, and checks what is promised
//! past them: integrity, and an alarm for every fork.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep};
use truckee_checker::check_history;
use truckee_client::{ClientOptions, Error};
use truckee_protocol::{Reply, Request, Role, ServerId};
use truckee_transport::Lane;

use super::recovery::{QUIESCENCE_TIME, restart_stopped_servers};
use super::workload::Actor;
use super::world::SimulatedFile;
use super::{Event, World};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long after the end of a fault a server's peers may still be backing off from it.
const RECONNECTION_TIME: Duration = Duration::from_millis(500);

/// Returns whether the old disks may hide a version of `file` of which `holder_count` intact holders
/// answer, none with its root.
fn may_hide_version(world: &World, file: &SimulatedFile, holder_count: usize) -> bool {
    let write_quorum = usize::from(file.quorums.write);
    let max_silent_count =
        (file.holders.len() - write_quorum).max(file.quorums.two_rack_shares.into());
    holder_count < world.plan.encoding.needed_shares()
        && holder_count + max_silent_count + world.unreliable_servers.len() >= write_quorum
}

/// Watches the grid from a rollback until every old disk has voted again.
///
/// If the faults exceed the bound meanwhile, it first checks the run so far against every promise.
pub(super) async fn watch_bound(world: &World) {
    let (grid, rollback_time) = (&world.grid, Instant::now());
    let mut silence_times = BTreeMap::new();
    while world.state.lock().verdict_within_bound.is_none() {
        let impaired_servers = world.state.lock().impaired_servers.concat();
        let mut servers = grid.list_servers();
        for server in
            servers.iter().filter(|it| impaired_servers.contains(it) || !grid.is_running(**it))
        {
            silence_times.insert(*server, Instant::now());
        }
        servers.retain(|server| !world.unreliable_servers.contains(server));
        let (is_exceeded, have_all_voted) = world.observer.inspect_ledger(|ledger| {
            // A server that has just returned is silent for a peer until it has answered that peer.
            let is_exceeded_for = |peer: Option<ServerId>| {
                let answering_servers = servers.iter().filter(|server| {
                    let key = peer.map(|peer| (grid.get_server_id(**server), peer));
                    silence_times.get(server).is_none_or(|time| {
                        time.elapsed() > RECONNECTION_TIME
                            || key.and_then(|key| ledger.report_times.get(&key)) > Some(time)
                    })
                });
                let start_times =
                    answering_servers.map(|it| (grid.get_server_id(*it), grid.get_start_time(*it)));
                let start_times = start_times.collect();
                world.files.iter().any(|file| {
                    let file_id = file.capability.get_file_id();
                    let counts =
                        ledger.count_rootless_holders(file_id, rollback_time, &start_times);
                    let is_promise_known = ledger.is_highest_ballot_promised(
                        file_id,
                        rollback_time,
                        start_times.keys(),
                    );
                    counts.into_iter().any(|count| may_hide_version(world, file, count))
                        || (!is_promise_known && may_hide_version(world, file, 0))
                })
            };
            let mut old_disks = world.unreliable_servers.iter().map(|it| grid.get_server_id(*it));
            // Every limit needs an undetected rollback.
            let is_undetected = |id| ledger.unsuspected_times.get(&id) > Some(&rollback_time);
            let is_exceeded = old_disks.clone().any(is_undetected)
                && old_disks.clone().map(Some).chain([None]).any(is_exceeded_for);
            (is_exceeded, old_disks.all(|id| ledger.vote_times.get(&id) > Some(&rollback_time)))
        });
        if have_all_voted {
            return;
        } else if is_exceeded {
            tracing::info!("the old disks exceed the bound");
            world.count_event(Event::RollbackBoundExceeded);
            let verdict = check_history(&world.build_history(), world.get_level())
                .map_err(anyhow::Error::from)
                .and_then(|_| world.observer.check_invariants(world.get_level()));
            world.state.lock().verdict_within_bound =
                Some(verdict.map_err(|error| format!("{error:#}")));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Checks the healed grid: each file whose intact servers have made two branches durable must show as
/// forked on all its servers, before any client has used it, and must refuse reads and writes.
pub(super) async fn check_fork_alarms(world: &Arc<World>) -> Result<()> {
    for _ in 0..2 {
        sleep(QUIESCENCE_TIME).await;
        restart_stopped_servers(world)?;
    }
    let old_disks: Vec<_> =
        world.unreliable_servers.iter().map(|it| world.grid.get_server_id(*it)).collect();
    let manager = world.grid.create_client_with_role(Role::Manager);
    let actor = Actor::create(world, ClientOptions::default());
    for file in &world.files {
        let file_id = file.capability.get_file_id();
        if !world.observer.inspect_ledger(|ledger| ledger.has_durable_fork(file_id, &old_disks)) {
            continue;
        }
        for server in &file.holders {
            let (id, request) = (world.grid.get_server_id(*server), Request::GetSyncStatus(None));
            let reply = manager.get_pool().send(id, Lane::Interactive, request, None).await??;
            let has_alarm = matches!(&reply, Reply::SyncStatus(status) if status.forks.iter().any(|fork| fork.get_file_id() == file_id));
            ensure!(has_alarm, "server {server} reports no fork of the forked file {file_id}");
        }
        check_refusals(&actor, file).await?;
        world.count_event(Event::ForkAlarm);
    }
    check_overridden_decisions(world, &actor).await
}

/// Writes to each file, which overrides any hidden proposal. If that was decided by servers that still
/// have their votes, the file must then refuse reads and writes.
async fn check_overridden_decisions(world: &World, actor: &Actor) -> Result<()> {
    for file in &world.files {
        let file = actor.client.open_file(&file.capability).await?;
        tracing::info!(result = ?file.fence_writes().await, "wrote past the bound");
    }
    sleep(2 * QUIESCENCE_TIME).await;
    let old_disks = BTreeMap::from_iter(
        (world.state.lock().restorations.iter())
            .map(|it| (world.grid.get_server_id(it.server), it.time)),
    );
    for file in &world.files {
        let file_id = file.capability.get_file_id();
        if world.observer.inspect_ledger(|it| it.has_overridden_decision(file_id, &old_disks)) {
            check_refusals(actor, file).await.context("a decided proposal is overridden")?;
            world.count_event(Event::DecisionOverridden);
        }
    }
    Ok(())
}

async fn check_refusals(actor: &Actor, forked_file: &SimulatedFile) -> Result<()> {
    let file = actor.client.open_file(&forked_file.capability).await?;
    for result in [file.read(0, 1).await.map(drop), file.write(0, vec![0]).await.map(drop)] {
        ensure!(matches!(result, Err(Error::Forked { .. })), "a forked file returned {result:?}");
    }
    Ok(())
}
