//! Many writers of one directory, whose changes one of them commits.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use truckee_directory::Precondition::{Absent, Any};
use truckee_directory::{Directory, Error, FileKind};
use truckee_protocol::{FileRequest, RelayRequest, Reply, Request};
use truckee_testkit::{SimulatedClient, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

async fn connect_writers(fixture: &Fixture, count: usize) -> Vec<(SimulatedClient, Directory)> {
    join_all((0..count).map(|_| fixture.connect_client(LONG_RETENTION))).await
}

/// Lets `intercept` replace the reply to each relay request on `servers`. Its second argument handles a request.
fn intercept_relays(
    fixture: &Fixture,
    servers: impl IntoIterator<Item = usize>,
    intercept: impl Fn(&Caller, &RelayRequest, &dyn Fn(RelayRequest)) -> Option<Reply>
    + Send
    + Sync
    + 'static,
) {
    let interceptor = Arc::new(move |handler: &dyn Handler, caller: &Caller, request: Request| {
        if let Request::File(file_id, FileRequest::Relay(relay_request)) = &request {
            let handle = |other| {
                drop(
                    handler
                        .handle_request(caller, Request::File(*file_id, FileRequest::Relay(other))),
                )
            };
            if let Some(reply) = intercept(caller, relay_request, &handle) {
                return Outcome::Ready(Ok(reply));
            }
        }
        handler.handle_request(caller, request)
    });
    servers
        .into_iter()
        .for_each(|server| fixture.grid.set_interceptor(server, Some(interceptor.clone())));
}

/// Inserts and removes the link `name` repeatedly. A lost or repeated change fails a later one.
async fn toggle_link(directory: &Directory, name: String, round_count: usize) {
    let link = build_link(directory.get_capability(), FileKind::File);
    for _ in 0..round_count {
        directory.insert_entry(name.as_bytes(), &link, Absent).await.unwrap();
        assert!(directory.to_cached().find_entry(name.as_bytes()).await.unwrap().is_some());
        directory.remove_file(name.as_bytes(), Any).await.unwrap();
        assert!(directory.to_cached().find_entry(name.as_bytes()).await.unwrap().is_none());
    }
}

async fn assert_each_change_applies_once(
    fixture: &Fixture,
    writers: &[(SimulatedClient, Directory)],
    round_count: usize,
) {
    join_all(
        (0..)
            .zip(writers)
            .map(|(index, (_, root))| toggle_link(root, format!("{index}"), round_count)),
    )
    .await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(list_names(&fixture.root).await, [""; 0]);
    assert_eq!(fixture.root.list_trash().await.unwrap().len(), writers.len() * round_count);
}

#[test]
fn requests_for_a_frame_do_not_grow_with_the_number_of_writers() {
    let count_requests = |writer_count: usize| {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            let writers = connect_writers(&fixture, writer_count).await;
            let publish_frames =
                async |(index, (client, root)): (usize, &(SimulatedClient, Directory))| {
                    for frame in 0..4 {
                        let name = format!("{frame}.{index}");
                        create_file(root, &format!("{name}.tmp")).await;
                        root.rename_entry(
                            format!("{name}.tmp").as_bytes(),
                            root,
                            name.as_bytes(),
                            Any,
                        )
                        .await
                        .unwrap();
                    }
                    client.get_pool().get_traffic().request_count as usize
                };
            let counts = join_all(writers.iter().enumerate().map(publish_frames)).await;
            let names = list_names(&fixture.root).await;
            assert!(
                names.len() == 4 * writer_count && names.iter().all(|name| !name.ends_with("tmp"))
            );
            counts.into_iter().sum::<usize>() / names.len()
        })
    };
    let (few_count, many_count) = (count_requests(10), count_requests(100));
    assert!(
        many_count < 200 && many_count < few_count * 3 / 2,
        "{few_count} and {many_count} requests"
    );
}

#[test]
fn one_of_many_forwarded_insertions_of_a_name_succeeds() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let writers = connect_writers(&fixture, 12).await;
        let link = build_link(fixture.root.get_capability(), FileKind::File);
        for round in 0..20 {
            let name = round.to_string();
            let results = join_all(
                writers.iter().map(|(_, root)| root.insert_entry(name.as_bytes(), &link, Absent)),
            )
            .await;
            let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
            assert_eq!(errors.len(), writers.len() - 1);
            assert!(
                errors.iter().all(|error| matches!(error, Error::AlreadyExists(_))),
                "{errors:?}"
            );
        }
    });
}

#[derive(Clone, Copy, Debug)]
enum Lie {
    DropSubmissions,
    DropAnswers,
    CorruptMessages,
    ElectEveryWriter,
    ReplayMessages,
}

#[test]
fn each_change_applies_once_through_two_lying_relays() {
    for lie in [
        Lie::DropSubmissions,
        Lie::DropAnswers,
        Lie::CorruptMessages,
        Lie::ElectEveryWriter,
        Lie::ReplayMessages,
    ] {
        run_simulation(async {
            let fixture = Fixture::start(lie as u64).await;
            let history = Arc::new(Mutex::new(Vec::<RelayRequest>::new()));
            let recorded = history.clone();
            let liars = fixture.grid.list_holders(fixture.root.get_file()).into_iter().take(2);
            intercept_relays(&fixture, liars, move |_, request, handle| {
                recorded.lock().push(request.clone());
                match (lie, request.clone()) {
                    (Lie::DropSubmissions, RelayRequest::Submit(_))
                    | (Lie::DropAnswers, RelayRequest::Answer(..)) => {}
                    (Lie::CorruptMessages, RelayRequest::Submit(mut message)) => {
                        message[60] ^= 1;
                        handle(RelayRequest::Submit(message));
                    }
                    (Lie::ElectEveryWriter, request) => handle(request),
                    (Lie::ReplayMessages, _) => {
                        recorded.lock().iter().rev().step_by(13).take(8).cloned().for_each(handle);
                        return None;
                    }
                    _ => return None,
                }
                Some(Reply::Submitted { is_committer: matches!(lie, Lie::ElectEveryWriter) })
            });
            assert_each_change_applies_once(&fixture, &connect_writers(&fixture, 10).await, 10)
                .await;
            assert!(history.lock().len() > 10, "{lie:?}");
        });
    }
}

#[test]
fn each_change_applies_once_if_the_committer_is_killed_or_paused_at_any_point() {
    for delay_ms in 0..40 {
        run_simulation(async {
            let fixture = Fixture::start(delay_ms).await;
            let writers = connect_writers(&fixture, 6).await;
            let (sender, mut committer) = tokio::sync::watch::channel(None);
            intercept_relays(&fixture, fixture.grid.list_servers(), move |caller, request, _| {
                if matches!(request, RelayRequest::Answer(..)) {
                    sender.send_replace(Some(caller.key));
                }
                None
            });
            let finished_count = Arc::new(AtomicUsize::new(0));
            for (index, (client, root)) in writers.iter().enumerate() {
                let (root, finished_count) = (root.clone(), finished_count.clone());
                client.process.spawn_task(async move {
                    Box::pin(toggle_link(&root, index.to_string(), 20)).await;
                    finished_count.fetch_add(1, Ordering::Relaxed);
                });
            }
            committer.changed().await.unwrap();
            sleep(Duration::from_millis(delay_ms / 2)).await;
            let key = committer.borrow().unwrap();
            let victim_index =
                writers.iter().position(|it| it.0.key.get_public_key() == key).unwrap();
            let (victim, is_killed) = (&writers[victim_index].0.process, delay_ms % 2 == 0);
            let network = fixture.grid.get_network();
            if is_killed {
                victim.kill_process()
            } else {
                network.set_paused(victim.get_node(), true)
            }
            sleep(Duration::from_secs(6)).await;
            assert_eq!(finished_count.load(Ordering::Relaxed), 5, "after {delay_ms} ms");
            network.set_paused(victim.get_node(), false);
            sleep(Duration::from_secs(5)).await;
            let trash = fixture.root.list_trash().await.unwrap();
            for index in (0..6).filter(|index| !is_killed || *index != victim_index) {
                let name = index.to_string().into_bytes();
                assert_eq!(
                    trash.iter().filter(|it| it.entry.name == name).count(),
                    20,
                    "after {delay_ms} ms"
                );
                assert!(fixture.root.find_entry(&name).await.unwrap().is_none());
            }
        });
    }
}

#[test]
fn no_change_that_an_outage_has_refused_is_applied() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..8 {
        run_simulation(async {
            let fixture = Fixture::start(seed).await;
            let writers = connect_writers(&fixture, 8).await;
            let link = build_link(fixture.root.get_capability(), FileKind::File);
            let set_paused = |is_paused| {
                for server in fixture
                    .grid
                    .list_holders(fixture.root.get_file())
                    .into_iter()
                    .skip(seed as usize % 2)
                    .take(5)
                {
                    fixture.grid.get_network().set_paused(fixture.grid.get_node(server), is_paused);
                }
            };
            let insert_until_error =
                async |(index, (_, root)): (usize, &(SimulatedClient, Directory))| {
                    for round in 0.. {
                        let name = format!("{index}.{round}");
                        if let Err(error) = root.insert_entry(name.as_bytes(), &link, Absent).await
                        {
                            return (name, error);
                        }
                    }
                    unreachable!()
                };
            let start_outage = async {
                sleep(Duration::from_millis(700)).await;
                set_paused(true);
                Instant::now()
            };
            let (failures, outage_time) = tokio::join!(
                join_all(writers.iter().enumerate().map(insert_until_error)),
                start_outage
            );
            // An indeterminate commit is then resolved, which takes a second timeout.
            assert!(outage_time.elapsed() < Duration::from_secs(20), "{:?}", outage_time.elapsed());
            set_paused(false);
            sleep(Duration::from_secs(20)).await;
            let names = list_names(&fixture.root).await;
            for (name, error) in failures {
                assert!(error.is_indeterminate() || !names.contains(&name), "{name}: {error}");
                outcomes.insert(error.is_indeterminate());
            }
        });
    }
    assert_both_outcomes(outcomes);
}

#[test]
fn changes_that_cannot_be_forwarded_whole_finish_beside_a_busy_committer() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let writers = connect_writers(&fixture, 5).await;
        let load = join_all(
            (0..)
                .zip(&writers)
                .map(|(index, (_, root))| toggle_link(root, format!("{index}"), usize::MAX)),
        );
        let (root, link) =
            (&fixture.root, &build_link(fixture.root.get_capability(), FileKind::File));
        let changes = async {
            sleep(Duration::from_secs(1)).await;
            // This precondition reads a range of names.
            let (_, precondition) = root.list_extensions(b"scene", None).await.unwrap();
            root.insert_entry(b"scene", link, precondition).await.unwrap();
            // One batch of these exceeds a relayed message.
            let insert_link = async |index| {
                root.insert_entry(format!("{index:x>200}").as_bytes(), link, Absent).await.unwrap()
            };
            join_all((0..200).map(insert_link)).await;
        };
        tokio::select! {
            biased;
            result = timeout(Duration::from_secs(10), Box::pin(changes)) => result.unwrap(),
            _ = load => {}
        }
        assert_eq!(list_names(root).await.iter().filter(|name| name.len() > 1).count(), 201);
    });
}

#[test]
fn delayed_request_of_a_dead_client_is_not_applied() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let writers = connect_writers(&fixture, 4).await;
        let (client, root) = fixture.connect_client(LONG_RETENTION).await;
        let (key, delayed) = (client.key.get_public_key(), Arc::new(Mutex::new(None)));
        let (stored, delivery_time) = (delayed.clone(), Instant::now() + Duration::from_secs(7));
        intercept_relays(&fixture, fixture.grid.list_servers(), move |caller, request, handle| {
            if caller.key == key {
                *stored.lock() = Some(request.clone());
                return Some(Reply::Submitted { is_committer: false });
            }
            if matches!(request, RelayRequest::Submit(_)) && Instant::now() > delivery_time {
                stored.lock().clone().into_iter().for_each(handle);
            }
            None
        });
        let run_load = || {
            let toggles = (0..)
                .zip(&writers)
                .map(|(index, (_, root))| toggle_link(root, format!("{index}"), 40));
            join_all(toggles)
        };
        client.process.spawn_task(async move {
            sleep(Duration::from_millis(500)).await;
            Box::pin(toggle_link(&root, "late".into(), 1)).await;
        });
        let kill_client = async {
            sleep(Duration::from_millis(700)).await;
            client.process.kill_process();
        };
        tokio::join!(run_load(), kill_client);
        tokio::time::sleep_until(delivery_time).await;
        run_load().await;
        assert!(delayed.lock().is_some());
        assert_eq!(list_names(&fixture.root).await, [""; 0]);
    });
}

#[test]
fn delayed_committer_does_not_apply_the_unlink_of_a_dead_client() {
    let mut delayed_count = 0;
    for step in 0..40 {
        run_simulation(async {
            let fixture = Fixture::start(step).await;
            let writers = connect_writers(&fixture, 2).await;
            let [(committer, committer_root), (submitter, root)] = &writers[..] else { panic!() };
            toggle_link(root, "warm".into(), 1).await;
            sleep(Duration::from_secs(2)).await;
            create_file(committer_root, "scene").await;
            committer_root.get_file().announce_committer();
            sleep(Duration::from_millis(50)).await;
            root.get_entry(b"scene").await.unwrap();
            let (sender, mut submission) = tokio::sync::watch::channel(());
            intercept_relays(&fixture, fixture.grid.list_servers(), move |_, request, _| {
                matches!(request, RelayRequest::Submit(_)).then(|| sender.send_replace(()));
                None
            });
            let root = root.clone();
            submitter.process.spawn_task(async move {
                _ = Box::pin(root.remove_file(b"scene", Any)).await;
            });
            submission.changed().await.unwrap();
            submitter.process.kill_process();
            sleep(Duration::from_micros(step * 100)).await;
            let (network, node) = (fixture.grid.get_network(), committer.process.get_node());
            let servers = Vec::from_iter(
                fixture.grid.list_servers().into_iter().map(|it| fixture.grid.get_node(it)),
            );
            network.block_direction(&[node], &servers);
            sleep(Duration::from_millis(100)).await;
            network.set_paused(node, step % 2 == 0);
            sleep(Duration::from_secs(5 + step % 3 * 4)).await;
            let expected_names = list_names(&fixture.root).await;
            delayed_count += expected_names.len();
            network.heal_partitions();
            network.set_paused(node, false);
            sleep(Duration::from_secs(30)).await;
            assert_eq!(list_names(&fixture.root).await, expected_names, "step {step}");
        });
    }
    assert!(delayed_count > 0);
}

#[test]
fn committer_with_an_old_grid_time_applies_a_request() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let writers = connect_writers(&fixture, 2).await;
        let (committer, submitter) = (&writers[0].1, &writers[1].1);
        toggle_link(committer, "first".into(), 1).await;
        sleep(Duration::from_secs(100)).await;
        committer.get_file().announce_committer();
        sleep(Duration::from_millis(50)).await;
        let submission_count = Arc::new(AtomicUsize::new(0));
        let counter = submission_count.clone();
        intercept_relays(&fixture, fixture.grid.list_servers(), move |_, request, _| {
            counter.fetch_add(matches!(request, RelayRequest::Submit(_)).into(), Ordering::Relaxed);
            None
        });
        assert!(submitter.find_entry(b"name").await.unwrap().is_none());
        let link = build_link(submitter.get_capability(), FileKind::File);
        submitter.insert_entry(b"name", &link, Absent).await.unwrap();
        assert_eq!(submission_count.load(Ordering::Relaxed), 1);
    });
}

#[test]
fn paused_creator_keeps_a_named_file_after_its_directory_is_purged() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, network) = (&fixture.root, fixture.grid.get_network().clone());
        let incoming = create_directory(root, "incoming").await;
        let connect_writer = |_| fixture.open_capability(incoming.get_capability(), LONG_RETENTION);
        let writers = join_all((0..4).map(connect_writer)).await;
        let (client, creator) = &writers[0];
        let creation = creator.begin_creation(b"scene", FileKind::File, Absent).await.unwrap();
        let file = creation.get_file().clone();
        file.write(0, "data").await.unwrap();

        let toggle_links = |index: usize| toggle_link(&writers[index].1, format!("{index}"), 40);
        let (key, node) = (client.key.get_public_key(), client.process.get_node());
        let link_file = async {
            sleep(Duration::from_millis(100)).await;
            toggle_link(creator, "0".into(), 3).await;
            let network = network.clone();
            intercept_relays(&fixture, fixture.grid.list_servers(), move |caller, request, _| {
                if caller.key == key {
                    network.set_paused(node, true);
                }
                matches!(request, RelayRequest::Answer { .. }).then_some(Reply::Done)
            });
            let link_task = client.process.spawn_task(creation.link_file());
            sleep(Duration::from_millis(100)).await;
            intercept_relays(&fixture, fixture.grid.list_servers(), |_, _, _| None);
            (link_task,)
        };
        let (_, (link_task,)) = tokio::join!(biased; join_all((1..4).map(toggle_links)), link_file);
        assert!(!link_task.is_finished(), "the creator has not forwarded its change");

        incoming.rename_entry(b"scene", root, b"scene", Absent).await.unwrap();
        root.remove_directory(b"incoming").await.unwrap();
        purge_trash(root).await;
        assert!(is_deleted(incoming.get_file()).await);
        network.set_paused(node, false);
        let result = link_task.await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert!(!is_deleted(&file).await, "the creator has deleted a named file");
        assert!(result.as_ref().err().is_none_or(Error::is_indeterminate), "{result:?}");
    });
}
