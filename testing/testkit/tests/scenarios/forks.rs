//! Two roots for one version, and forged roots in a share's history.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::sleep;
use truckee_client::{Error, File};
use truckee_format::{SignedRoot, Version};
use truckee_protocol::{FileRequest, Fork, Refusal, Reply, Request};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Lane, Outcome};

use crate::old_disks::{
    ACKNOWLEDGED, FIRST, create_current_file, fetch_sync_status, hide_write, kill_servers,
    start_servers, trust_disks,
};
use crate::support::{assert_contents, reopen_file, start_grid, wait_until_current};

const RIVAL: &[u8] = b"diverged";
/// The version that `hide_write` hides.
const FORKED_VERSION: Version = Version(3);

/// An operator wrongly trusts old disks, on which a rival then writes `write_count` versions. Returns
/// the handle that wrote the first branch, and the holders, of which the last three have it.
async fn create_fork(grid: &SimulatedGrid, write_count: usize) -> (File, Vec<usize>) {
    let (file, holders) = create_current_file(grid).await;
    hide_write(grid, &file, &holders[..3], &holders[3..7]).await;
    trust_disks(grid, &holders[..7]).await;
    let rival = reopen_file(grid, &file).await;
    for _ in 0..write_count {
        rival.write(0, RIVAL).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    (file, holders)
}

#[track_caller]
fn assert_forked<T>(result: Result<T, Error>) {
    let error = result.err();
    assert!(matches!(error, Some(Error::Forked { version: FORKED_VERSION })), "{error:?}");
}

async fn fetch_history(grid: &SimulatedGrid, server: usize, file: &File) -> Vec<Arc<SignedRoot>> {
    let newest = file.get_status().await.unwrap().version;
    let request = FileRequest::GetRoots { newest, count: 100 };
    let request = Request::File(file.get_capability().get_file_id(), request);
    let (client, server) = (grid.create_client(), grid.get_server_id(server));
    match client.get_pool().send(server, Lane::Interactive, request, None).await {
        Ok(Ok(Reply::Roots(roots))) => roots,
        other => panic!("expected roots, got {other:?}"),
    }
}

#[test]
fn fork_fails_every_operation_and_keeps_both_branches() {
    for (write_count, is_deleted) in [(1, false), (2, false), (5, false), (1, true), (5, true)] {
        run_simulation(async {
            let grid = start_grid(10, write_count as u64);
            let (file, holders) = create_fork(&grid, write_count).await;
            if is_deleted {
                reopen_file(&grid, &file).await.delete().await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
            grid.start_stopped_servers();
            for _ in 0..2 {
                sleep(Duration::from_secs(30)).await;
                for server in &holders {
                    assert_eq!(fetch_sync_status(&grid, *server, None).await.forks.len(), 1);
                }
                assert_forked(reopen_file(&grid, &file).await.read(0, 100).await);
                assert_forked(reopen_file(&grid, &file).await.write(0, FIRST).await);
                assert_forked(reopen_file(&grid, &file).await.check().await);
                holders.iter().for_each(|server| grid.start_server(*server));
            }
            let (client, capability) = (grid.create_client(), file.get_capability());
            assert_forked(client.salvage_file(capability).await);
            let rival_branch = (!is_deleted).then_some((holders[0], RIVAL));
            for (server, expected) in rival_branch.into_iter().chain([(holders[9], ACKNOWLEDGED)]) {
                let salvaged = client.salvage_branch(capability, grid.get_server_id(server)).await;
                let chunk = salvaged.unwrap().stream_contents().try_next().await.unwrap().unwrap();
                assert_eq!(chunk.data, expected);
            }
        });
    }
}

#[test]
fn client_that_knows_the_other_root_reports_the_fork() {
    run_simulation(async {
        let grid = start_grid(10, 7);
        let (file, holders) = create_fork(&grid, 1).await;
        assert_forked(file.get_status().await);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(fetch_sync_status(&grid, holders[0], None).await.forks.len(), 1);
    });
}

#[test]
fn liar_cannot_invent_a_fork() {
    run_simulation(async {
        let grid = start_grid(10, 8);
        let (file, holders) = create_current_file(&grid).await;
        let history = fetch_history(&grid, holders[0], &file).await;
        let mut forged = history[0].clone();
        Arc::make_mut(&mut forged).content.size += 1;
        for (server, other) in holders.iter().zip([forged, history[1].clone()]) {
            let fork = Fork::Roots([other, history[0].clone()]);
            let refuse = move |_: &dyn Handler, _: &Caller, _: Request| {
                Outcome::Ready(Err(Refusal::Forked(fork.clone())))
            };
            grid.set_interceptor(*server, Some(Arc::new(refuse)));
        }
        grid.start_server(holders[2]);
        for _ in 0..5 {
            file.write(0, ACKNOWLEDGED).await.unwrap();
            assert_contents(&reopen_file(&grid, &file).await, ACKNOWLEDGED).await;
        }
        assert_eq!(fetch_sync_status(&grid, holders[2], None).await.forks, []);
    });
}

#[test]
fn liar_cannot_plant_history_roots_with_bad_signatures() {
    run_simulation(async {
        let grid = start_grid(10, 9);
        let (file, holders) = create_current_file(&grid).await;
        grid.kill_server(holders[0]);
        for _ in 0..6 {
            file.write(0, ACKNOWLEDGED).await.unwrap();
        }
        let forged_count = Arc::new(AtomicUsize::new(0));
        let counter = forged_count.clone();
        let corrupt_signatures = move |handler: &dyn Handler, caller: &Caller, request: Request| {
            let mut outcome = handler.handle_request(caller, request);
            if let Outcome::Ready(Ok(Reply::Roots(roots))) = &mut outcome {
                counter.fetch_add(roots.len() - 1, Ordering::Relaxed);
                roots.iter_mut().skip(1).for_each(|root| {
                    Arc::make_mut(root).proof =
                        truckee_format::RootProof::Signature(truckee_format::Signature([1; 64]))
                });
            }
            outcome
        };
        for server in &holders[2..] {
            grid.set_interceptor(*server, Some(Arc::new(corrupt_signatures.clone())));
        }
        grid.start_server(holders[0]);
        wait_until_current(&file).await;
        sleep(Duration::from_secs(5)).await;
        assert!(forged_count.load(Ordering::Relaxed) > 0);
        let expected = fetch_history(&grid, holders[1], &file).await;
        assert!(fetch_history(&grid, holders[0], &file).await == expected);
    });
}

#[test]
fn fork_outlasts_a_restart_without_the_other_branch() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, holders) = create_fork(&grid, 1).await;
        grid.start_stopped_servers();
        sleep(Duration::from_secs(30)).await;
        kill_servers(&grid, &holders);
        start_servers(&grid, &holders[..7]);
        sleep(Duration::from_secs(120)).await;
        assert_eq!(fetch_sync_status(&grid, holders[0], None).await.forks.len(), 1);
        assert_forked(reopen_file(&grid, &file).await.read(0, 100).await);
    });
}

#[test]
fn replaced_holders_reveal_a_hidden_write_when_they_return() {
    for write_count in [0, 5] {
        run_simulation(async {
            let grid = start_grid(10, 1);
            let (file, holders) = create_fork(&grid, write_count).await;
            (10..13).for_each(|rack_index| _ = grid.add_server(rack_index));
            let (manager, client) = grid.create_manager();
            client.process.spawn_task(async move { manager.run().await });
            sleep(Duration::from_secs(1800)).await;
            let moved = reopen_file(&grid, &file).await;
            assert!(grid.list_holders(&moved).iter().all(|it| !holders[7..].contains(it)));
            client.process.kill_process();
            grid.start_stopped_servers();
            sleep(Duration::from_secs(120)).await;
            let result = reopen_file(&grid, &file).await.read(0, 100).await;
            match write_count {
                0 => assert_eq!(result.unwrap().data, ACKNOWLEDGED),
                _ => assert_forked(result),
            }
        });
    }
}
