//! Writers that compete for versions, and also die and pause.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use truckee_client::{ClientOptions, Edit, Encoding, Error, Version};
use truckee_format::Ballot;
use truckee_protocol::{FileRequest, Refusal, Request, Role};
use truckee_testkit::{GridOptions, Latency, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler};

use crate::support::{
    RACK_COUNTS, assert_contents, assert_shares_sound, drop_requests, map_response, reopen_file,
    start_grid,
};

const WRITER_COUNT: u8 = 6;

#[test]
fn exactly_one_conditional_writer_wins() {
    for (seed, rack_count) in RACK_COUNTS.into_iter().cycle().take(24).enumerate() {
        run_simulation(async {
            let grid = start_grid(rack_count, seed as u64);
            let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
            let handles = join_all((0..WRITER_COUNT).map(|_| reopen_file(&grid, &file))).await;
            for base in 1..=5 {
                let commit_edit = async |writer: u8| {
                    let edit = Edit::new().write(0, vec![writer; 5000]).if_version(Version(base));
                    match handles[usize::from(writer)].commit(edit).await {
                        Ok(receipt) => Some((writer, receipt.version)),
                        Err(Error::Conflict { .. }) => None,
                        Err(error) => panic!("seed {seed}: {error}"),
                    }
                };
                let outcomes = join_all((0..WRITER_COUNT).map(commit_edit)).await;
                let winners: Vec<_> = outcomes.into_iter().flatten().collect();
                let [(winner, version)] = winners[..] else { panic!("seed {seed}: {winners:?}") };
                assert_eq!(version, Version(base + 1));
                assert_contents(&file, &[winner; 5000]).await;
            }
        });
    }
}

/// Each writer appends two-byte tags, so the file lists the winner of every version in order.
async fn race_appenders(rack_count: usize, seed: u64) -> usize {
    let grid = start_grid(rack_count, seed);
    let (network, mut random) = (grid.get_network(), grid.fork_generator());
    let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
    let outcomes = Arc::new(Mutex::new(BTreeMap::new()));
    let (mut nodes, mut tasks) = (Vec::new(), Vec::new());
    for writer in 0..WRITER_COUNT {
        let (client, outcomes) = (grid.create_client(), outcomes.clone());
        let handle = client.open_file(file.get_capability()).await.unwrap();
        nodes.push(client.process.get_node());
        tasks.push(client.process.spawn_task(async move {
            for sequence in 0..8 {
                let outcome = handle.append(vec![writer, sequence]).await;
                outcomes.lock().insert([writer, sequence], outcome);
            }
        }));
    }
    for node in &nodes[..2] {
        network.kill_after_writes(*node, random.generate_in(0..=150));
    }
    for _ in 0..6 {
        let node = random.choose_item(&nodes);
        sleep(random.generate_delay(60)).await;
        network.set_paused(node, true);
        sleep(random.generate_delay(12_000)).await;
        network.set_paused(node, false);
    }
    join_all(tasks).await;

    file.commit(Edit::new().retry_on_conflict()).await.unwrap();
    let contents = file.read(0, 4096).await.unwrap().data;
    let tags = contents.as_chunks::<2>().0;
    let outcomes = std::mem::take(&mut *outcomes.lock());
    for (tag, outcome) in &outcomes {
        let positions: Vec<_> = (0..tags.len()).filter(|index| tags[*index] == *tag).collect();
        match outcome {
            Ok(receipt) => {
                assert_eq!(positions, [receipt.size as usize / 2 - 1], "seed {seed}");
                assert_eq!(receipt.version.0, receipt.size / 2 + 1, "seed {seed}");
            }
            Err(Error::Indeterminate { pending, .. }) => {
                let is_applied = file.resolve_write(*pending).await.unwrap();
                assert_eq!(positions.len(), usize::from(is_applied), "seed {seed}");
            }
            Err(error) => assert!(positions.is_empty(), "seed {seed}: applied after {error}"),
        }
    }
    assert_shares_sound(&file).await;
    outcomes.values().filter(|outcome| matches!(outcome, Err(Error::Conflict { .. }))).count()
}

#[test]
fn failed_writes_never_appear_when_writers_die_and_pause() {
    for rack_count in RACK_COUNTS {
        let conflict_counts = (0..16).map(|seed| run_simulation(race_appenders(rack_count, seed)));
        assert!(conflict_counts.sum::<usize>() > 0, "no race on {rack_count} racks");
    }
}

/// After a backoff, a writer's ballot was always below those that its rivals had used meanwhile, so
/// one of four busy writers timed out about once in 100 writes.
#[test]
fn busy_rivals_starve_no_writer() {
    for (seed, rack_count) in RACK_COUNTS.into_iter().cycle().take(8).enumerate() {
        run_simulation(async {
            let grid = SimulatedGrid::start(GridOptions {
                seed: seed as u64,
                latency: Latency { jitter: Duration::from_millis(30), ..Latency::default() },
                max_disk_delay: Duration::from_millis(20),
                ..GridOptions::from_rack_count(rack_count)
            });
            let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
            grid.kill_server(grid.list_holders(&file)[0]);
            let end_time = Instant::now() + Duration::from_secs(20);
            let run_writer = async |_| {
                let handle = reopen_file(&grid, &file).await;
                while Instant::now() < end_time {
                    let result = handle.write(0, "edit").await;
                    let is_decided = matches!(result, Ok(_) | Err(Error::Conflict { .. }));
                    assert!(is_decided, "seed {seed}: {result:?}");
                    handle.get_status().await.unwrap();
                }
            };
            join_all((0..4).map(run_writer)).await;
        });
    }
}

#[test]
fn two_hundred_retrying_writers_all_succeed() {
    run_simulation(async {
        let grid = SimulatedGrid::start(GridOptions {
            latency: Latency { jitter: Duration::from_millis(10), ..Latency::default() },
            max_disk_delay: Duration::from_millis(10),
            ..GridOptions::from_rack_count(10)
        });
        let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
        let start_time = Instant::now();
        let run_writer = async |writer: u8| {
            let edit = Edit::new().write(writer.into(), vec![writer]).retry_on_conflict();
            reopen_file(&grid, &file).await.commit(edit).await.err()
        };
        let errors: Vec<_> =
            join_all((0..200).map(run_writer)).await.into_iter().flatten().collect();
        println!("simulated duration: {:?}", start_time.elapsed());
        assert!(errors.is_empty(), "{} writers failed, the first with {}", errors.len(), errors[0]);
        assert_contents(&file, &Vec::from_iter(0..200)).await;
    });
}

#[test]
fn edit_is_not_rejected_for_metadata_that_another_writer_has_replaced() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
        let edit = Edit::new().update_metadata(|metadata| match metadata {
            b"writable" => Ok(metadata.to_vec()),
            _ => Err(Error::Rejected { reason: "the file is read-only" }),
        });
        assert!(matches!(file.commit(edit.clone()).await, Err(Error::Rejected { .. })));
        reopen_file(&grid, &file).await.commit(Edit::new().set_metadata("writable")).await.unwrap();
        file.commit(edit).await.unwrap();
    });
}

/// A path may name another file by the time that its indeterminate write is resolved.
#[test]
fn pending_write_is_not_resolved_against_another_file() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let client = grid.create_client();
        let file = client.create_file(Encoding::default(), 0).await.unwrap();
        let other_file = client.create_file(Encoding::default(), 0).await.unwrap();
        let silent_servers = &grid.list_holders(&file)[6..];
        drop_requests(&grid, silent_servers, |_| true);
        let result = file.write(0, "edit").await;
        let Err(Error::Indeterminate { pending, .. }) = result else { panic!("{result:?}") };
        drop_requests(&grid, silent_servers, |_| false);
        let pending = pending.to_string().parse().unwrap();
        assert!(matches!(other_file.resolve_write(pending).await, Err(Error::Rejected { .. })));
        assert!(file.resolve_write(pending).await.unwrap());
    });
}

/// `Contended` would state that the write is not applied, although a later takeover commits it.
#[test]
fn resolution_that_rivals_keep_preempting_stays_indeterminate() {
    for seed in 0..8 {
        run_simulation(async {
            let grid = start_grid(10, seed);
            let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
            let holders = grid.list_holders(&file);
            drop_requests(&grid, &holders[6..], |_| true);
            let result = file.write(0, "edit").await;
            let Err(Error::Indeterminate { pending, .. }) = result else { panic!("{result:?}") };
            for server in &holders {
                let key = file.get_capability().get_write_key().unwrap().get_signing_key().clone();
                let preempt_ballot =
                    move |handler: &dyn Handler, caller: &Caller, request: Request| {
                        let Request::File(_, FileRequest::Promise { ballot, .. }) = &request else {
                            return handler.handle_request(caller, request);
                        };
                        let rival = key
                            .sign_record(Ballot { counter: ballot.counter + 1, writer_id: 1 })
                            .into();
                        let outcome = handler.handle_request(caller, request);
                        map_response(outcome, |_| Err(Refusal::Preempted(rival)))
                    };
                grid.set_interceptor(*server, Some(Arc::new(preempt_ballot)));
                // Busy servers extend the deadline past the limit on contention.
                grid.get_disk(*server).set_max_delay(Duration::from_secs(6));
            }
            let options = ClientOptions { timeout: Duration::from_secs(6) };
            let client = grid.create_custom_client(Role::Client, options);
            let resolver = client.open_file(file.get_capability()).await.unwrap();
            let result = resolver.resolve_write(pending).await;
            assert!(matches!(result, Err(Error::Indeterminate { .. })), "{result:?}");
            drop_requests(&grid, &holders, |_| false);
            holders.iter().for_each(|server| grid.get_disk(*server).set_max_delay(Duration::ZERO));
            assert!(file.resolve_write(pending).await.unwrap());
        });
    }
}
