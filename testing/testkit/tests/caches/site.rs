//! What site caches spare the servers, and how clients get past a faulty one.

use futures::future::join_all;
use futures::{StreamExt, stream};
use tempfile::TempDir;
use tokio::time::Instant;
use truckee_client::Edit;
use truckee_disk_cache::DiskCache;
use truckee_format::{Hash, SegmentRange, ShareIndex, View};
use truckee_protocol::{CacheRequest, FileRequest, ProvenRange, Refusal, Reply, Request, ServerId};
use truckee_quorum::RemoteFile;
use truckee_site_cache::SiteCache;
use truckee_testkit::{InterceptorSlot, run_simulation};
use truckee_transport::{Caller, Handler, Lane, Outcome, serve_link};

use super::*;

struct RunningCache {
    process: Process,
    entry: ServerEntry,
    interceptor: InterceptorSlot,
    directory: TempDir,
}

impl RunningCache {
    fn start(fixture: &Fixture, capacity_bytes: u64) -> Self {
        let (process, pool) = fixture.start_process(Role::HistoryClient, Vec::new());
        let (directory, interceptor) = (TempDir::new().unwrap(), InterceptorSlot::default());
        let id = ServerId(pool.get_credential().unwrap().key);
        let entry = ServerEntry { id, ..fixture.grid.get_roster().servers[0].clone() };
        let (roster, budget) = (pool.get_roster_cell(), SiteCache::create_budget());
        let disk = DiskCache::open(directory.path(), Some(capacity_bytes)).unwrap();
        let handler =
            interceptor.wrap_handler(Arc::new(SiteCache::new(pool, fixture.fork_entropy(), disk)));
        process.accept_links(move |link| {
            serve_link(link, roster.clone(), handler.clone(), budget.clone())
        });
        Self { process, entry, interceptor, directory }
    }

    /// Delays each reply by `delay`, and passes it through `alter_reply`.
    fn alter_replies(&self, delay: Duration, alter_reply: fn(&mut ProvenRange)) {
        let intercept_request = move |handler: &dyn Handler, caller: &Caller, request| {
            let Outcome::Pending(response) = handler.handle_request(caller, request) else {
                unreachable!()
            };
            Outcome::Pending(Box::pin(async move {
                let mut response = response.await;
                if let Ok(Reply::ProvenRange(proven)) = &mut response {
                    alter_reply(proven);
                }
                sleep(delay).await;
                response
            }))
        };
        self.interceptor.set_interceptor(Some(Arc::new(intercept_request)));
    }
}

async fn open_through(fixture: &Fixture, caches: &[RunningCache]) -> File {
    let entries = caches.iter().map(|cache| cache.entry.clone()).collect();
    fixture.open_read_only(&fixture.create_client(Role::Client, entries)).await
}

async fn measure_duration(operation: impl Future) -> Duration {
    let start_time = Instant::now();
    operation.await;
    start_time.elapsed()
}

#[test]
fn servers_send_a_file_once_to_many_readers_also_after_an_edit() {
    for cache_count in [1, 3] {
        run_simulation(async {
            let mut fixture = Fixture::start(24 * MIB).await;
            let caches =
                Vec::from_iter((0..cache_count).map(|_| RunningCache::start(&fixture, 64 * MIB)));
            for max_ratio in [1.3, 0.1] {
                let read_file = async |index| {
                    let file = open_through(&fixture, &caches).await;
                    match index % 4 {
                        0 => fixture.verify_with_rounds(&file, 1_000_000).await,
                        _ => fixture.verify_pinned(&file).await,
                    }
                };
                let ratio = fixture
                    .measure_server_ratio(stream::iter(0..24).for_each_concurrent(16, read_file))
                    .await;
                println!("cache_count = {cache_count}: {ratio:.3}");
                assert!(ratio < max_ratio);
                fixture.edit_file(5 * MIB, 4096).await;
            }
            let used_bytes =
                Vec::from_iter(caches.iter().map(|it| measure_used_bytes(it.directory.path())));
            assert!(used_bytes.iter().sum::<u64>() < 30 * MIB, "{used_bytes:?}");
            assert!(used_bytes.iter().filter(|bytes| **bytes > MIB).count() >= cache_count.min(2));
        });
    }
}

#[test]
fn slow_link_to_the_servers_causes_no_duplicate_downloads() {
    run_simulation(async {
        let fixture = Fixture::start(16 * MIB).await;
        let caches = [RunningCache::start(&fixture, 64 * MIB)];
        let files = join_all((0..8).map(|_| open_through(&fixture, &caches))).await;
        for server in fixture.grid.list_servers() {
            fixture
                .grid
                .get_network()
                .set_link_rate(fixture.grid.get_node(server), Some(8_000_000));
        }
        let ratio = fixture
            .measure_server_ratio(join_all(files.iter().map(|it| fixture.verify_pinned(it))))
            .await;
        assert!(ratio < 2.0, "{ratio}");
    });
}

#[test]
fn lying_cache_changes_no_result_and_is_then_avoided() {
    let lies: [fn(&mut ProvenRange); 12] = [
        |it| {
            it.runs[0].records[2].1 =
                [&[!it.runs[0].records[2].1[0]], &it.runs[0].records[2].1[1..]].concat().into()
        },
        |it| it.runs[0].records[1] = it.runs[0].records[0].clone(),
        |it| it.runs[0].records[1].0 = ShareIndex(200),
        |it| it.runs[0].records[1].1.0.truncate(7),
        |it| it.runs[0].records.truncate(2),
        |it| it.runs[0].segments = SegmentRange::new(it.range.start + 1, it.range.end + 1),
        |it| it.runs.clear(),
        |it| it.runs.push(it.runs[0].clone()),
        |it| (it.leaves, it.runs) = (vec![Hash::HOLE; it.leaves.len()], Vec::new()),
        |it| it.leaves.truncate(1),
        |it| it.siblings.truncate(1),
        |it| it.range.end -= 1,
    ];
    run_simulation(async {
        let fixture = Fixture::start(3 * MIB).await;
        let caches = [RunningCache::start(&fixture, 64 * MIB)];
        let count_cache_bytes =
            || fixture.grid.get_network().get_traffic(caches[0].process.get_node()).sent_bytes;
        for (index, alter_reply) in lies.into_iter().enumerate() {
            caches[0].alter_replies(Duration::ZERO, alter_reply);
            let (file, start_bytes) = (open_through(&fixture, &caches).await, count_cache_bytes());
            fixture.verify_pinned(&file).await;
            let middle_bytes = count_cache_bytes();
            fixture.verify_pinned(&file).await;
            assert!(
                start_bytes < middle_bytes && middle_bytes == count_cache_bytes(),
                "lie {index}"
            );
        }
    });
}

#[test]
fn slow_cache_delays_only_the_first_reads_and_is_used_again_later() {
    for (delay, call_bytes) in [(SECOND / 2, MIB / 8), (3 * SECOND, MIB), (1000 * SECOND, MIB)] {
        run_simulation(async {
            let fixture = Fixture::start(8 * MIB).await;
            let caches = [RunningCache::start(&fixture, 64 * MIB)];
            let file = open_through(&fixture, &caches).await;
            fixture.verify_pinned(&file).await;
            sleep(5 * SECOND).await;
            caches[0].alter_replies(delay, |_| {});
            let duration = measure_duration(fixture.verify_with_rounds(&file, call_bytes)).await;
            assert!(duration < 2 * SECOND, "{duration:?}");
            caches[0].interceptor.set_interceptor(None);
            sleep(5 * SECOND).await;
            assert!(
                fixture.measure_server_ratio(fixture.verify_with_rounds(&file, call_bytes)).await
                    < 0.05
            );
        });
    }
}

#[test]
fn reads_outlast_a_cache_that_is_killed_paused_or_cut_off_from_the_servers() {
    type Fault = fn(&SimulatedGrid, &Process);
    let faults: [(Fault, u32); 4] = [
        (|_, process| process.kill_process(), 1),
        (|grid, process| grid.get_network().cut_power(process.get_node()), 5),
        (|grid, process| grid.get_network().set_paused(process.get_node(), true), 5),
        (
            |grid, process| {
                let servers =
                    Vec::from_iter(grid.list_servers().into_iter().map(|it| grid.get_node(it)));
                grid.get_network().block_direction(&servers, &[process.get_node()]);
            },
            12,
        ),
    ];
    for (index, (inject_fault, max_seconds)) in faults.into_iter().enumerate() {
        run_simulation(async {
            let fixture = Fixture::start(32 * MIB).await;
            let caches = [RunningCache::start(&fixture, 64 * MIB)];
            let files = join_all((0..3).map(|_| open_through(&fixture, &caches))).await;
            let run_fault = async {
                while fixture
                    .grid
                    .get_network()
                    .get_traffic(caches[0].process.get_node())
                    .sent_bytes
                    < 4 * MIB
                {
                    sleep(SECOND / 1000).await;
                }
                inject_fault(&fixture.grid, &caches[0].process);
            };
            let reads =
                measure_duration(join_all(files.iter().map(|file| fixture.verify_pinned(file))));
            let start_bytes = fixture.count_server_bytes();
            let (duration, ()) = tokio::join!(reads, run_fault);
            assert!(
                fixture.count_server_bytes() - start_bytes > 64 * MIB,
                "fault {index} came too late"
            );
            assert!(duration < max_seconds * SECOND, "fault {index}: {duration:?}");
        });
    }
}

#[test]
fn full_cache_still_shares_concurrent_fetches() {
    run_simulation(async {
        let fixture = Fixture::start(16 * MIB).await;
        let caches = [RunningCache::start(&fixture, MIB)];
        let files = join_all((0..8).map(|_| open_through(&fixture, &caches))).await;
        let ratio = fixture
            .measure_server_ratio(join_all(files.iter().map(|it| fixture.verify_pinned(it))))
            .await;
        assert!(ratio < 2.0, "{ratio}");
        assert!(measure_used_bytes(caches[0].directory.path()) <= MIB);
    });
}

#[test]
fn cached_history_is_served_only_to_those_whom_the_servers_would_serve() {
    run_simulation(async {
        let fixture = Fixture::start(MIB).await;
        let caches = [RunningCache::start(&fixture, 64 * MIB)];
        let capability = fixture.writer.get_capability();
        let [reviewer, backup] = [Role::Client, Role::HistoryClient]
            .map(|role| fixture.start_process(role, vec![caches[0].entry.clone()]).1);
        let (file_id, deadline) = (capability.get_file_id(), Instant::now() + SECOND);
        let remote = RemoteFile::locate(&reviewer, &fixture.fork_entropy(), file_id, deadline)
            .await
            .unwrap();
        let root = remote.read_latest(None, deadline).await.unwrap().root.unwrap();
        let request_range = async |pool: &Pool, view, segment_count, is_writer: bool| {
            let (tree_root, range) = (root.tree_root, SegmentRange::new(0, segment_count));
            let request = CacheRequest {
                view,
                root: None,
                tree_root,
                range,
                needs_records: true,
                is_probe: false,
            };
            let request = Request::File(file_id, FileRequest::ReadThroughCache(request.into()));
            let key =
                capability.get_write_key().filter(|_| is_writer).map(|it| it.get_signing_key());
            pool.send(caches[0].entry.id, Lane::Bulk, request, key).await.unwrap().map(drop)
        };
        let [old_view, retained_view] = [View::Version(root.version), View::Retained(root.version)];
        for view in [old_view, retained_view] {
            assert_eq!(request_range(&reviewer, view, 256, false).await, Ok(()));
        }
        for segment_count in [0, 257] {
            let result = request_range(&reviewer, old_view, segment_count, false).await;
            assert!(matches!(result, Err(Refusal::Invalid(_))), "{result:?}");
        }

        assert_eq!(fixture.writer.keep_version("uncut").await.unwrap(), root.version);
        let new_version = fixture.writer.commit(Edit::new().set_size(1)).await.unwrap().version;
        sleep(30 * SECOND).await;
        // Two liars confirm every tree.
        let tree_root = root.tree_root;
        let confirm_tree = move |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(_, FileRequest::GetNodes { .. }) => {
                Outcome::Ready(Ok(Reply::Nodes(vec![tree_root])))
            }
            request => handler.handle_request(caller, request),
        };
        for server in &fixture.grid.list_holders(&fixture.writer)[..2] {
            fixture.grid.set_interceptor(*server, Some(Arc::new(confirm_tree)));
        }
        assert_eq!(request_range(&backup, retained_view, 256, false).await, Ok(()));
        assert_eq!(request_range(&reviewer, retained_view, 256, true).await, Ok(()));
        for view in [retained_view, old_view, View::Version(new_version), View::Accepted(tree_root)]
        {
            assert!(request_range(&reviewer, view, 256, false).await.is_err(), "{view:?}");
        }
        fixture.writer.delete_all_versions().await.unwrap();
        sleep(30 * SECOND).await;
        assert!(request_range(&backup, retained_view, 256, false).await.is_err());
    });
}

#[test]
fn thousand_clients_cost_the_servers_one_copy_and_their_rounds() {
    run_simulation(async {
        let fixture = Fixture::start(MIB / 4).await;
        let cache = RunningCache::start(&fixture, 64 * MIB);
        let read_file = async |_| {
            let client = fixture.create_client(Role::Client, vec![cache.entry.clone()]);
            let file = client.open_file(fixture.writer.get_capability()).await.unwrap();
            // The client knows no root yet.
            fixture.verify_with_rounds(&file, MIB / 4).await;
            file.pin_latest().await.unwrap();
        };
        let reads = stream::iter(0..1000).for_each_concurrent(None, read_file);
        let bytes_per_client =
            fixture.measure_server_ratio(reads).await * (MIB / 4) as f64 / 1000.0;
        println!("{bytes_per_client:.0} bytes for each client");
        assert!(bytes_per_client < 16_000.0);
    });
}
