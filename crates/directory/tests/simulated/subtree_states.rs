//! Collectors finish what an interrupted removal or restore of a tree has left.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use truckee_directory::Directory;
use truckee_directory::Precondition::Any;
use truckee_testkit::{GridOptions, run_simulation};

use crate::faults::run_until_crash;
use crate::support::*;

/// Purges for 3 s on a new client that is 10 ms away, as a command does. Returns whether it has ended.
async fn run_short_purge(fixture: &Fixture) -> bool {
    let (client, root) = fixture.connect_client(LONG_RETENTION).await;
    fixture.grid.get_network().set_extra_delay(client.process.get_node(), Duration::from_millis(5));
    let has_ended = timeout(Duration::from_secs(3), root.purge_expired_trash()).await.is_ok();
    client.process.kill_process();
    has_ended
}

/// Returns whether a client with only the capability of `directory` finds it active.
async fn is_active(fixture: &Fixture, directory: &Directory) -> bool {
    let (_client, root) = fixture.open_capability(directory.get_capability(), LONG_RETENTION).await;
    root.check_active().await.is_ok()
}

#[test]
fn restored_tree_is_open_although_a_collector_has_closed_it_meanwhile() {
    run_simulation(async {
        let mut closed_count = 0;
        for write_count in (0..).step_by(20) {
            let fixture = Fixture::start(0).await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let tree = create_directory(&fixture.root, "tree").await;
            let inner = create_directory(&create_directory(&tree, "shots").await, "inner").await;
            root.remove_tree(b"tree", Any).await.unwrap();
            sleep(Duration::from_secs(40)).await;
            let id = root.list_trash().await.unwrap()[0].id;

            // The restore pauses once it has opened `inner`, and a collector closes that again.
            let (network, node) = (fixture.grid.get_network(), client.process.get_node());
            network.set_extra_delay(node, Duration::from_millis(50));
            let task =
                client.process.spawn_task(async move { root.restore_entry(id, b"tree").await });
            while !is_active(&fixture, &inner).await {}
            network.set_paused(node, true);
            purge_trash(&fixture.root).await;
            network.set_extra_delay(node, Duration::ZERO);
            network.set_paused(node, false);
            let has_finished = run_until_crash(&fixture, &client, write_count, task).await;

            if fixture.root.find_entry(b"tree").await.unwrap().is_some() {
                closed_count += usize::from(!is_active(&fixture, &inner).await);
                let capability = fixture.root.get_capability().to_read().unwrap();
                let (_reader, root) = fixture.open_capability(&capability, LONG_RETENTION).await;
                open_path(&root, "tree/shots/inner").await.check_active().await.unwrap();
                sleep(Duration::from_secs(40)).await;
                purge_trash(&fixture.root).await;
                assert!(is_active(&fixture, &inner).await, "after {write_count} writes");
            }
            if has_finished {
                break;
            }
        }
        assert!(closed_count > 0, "no crash has left the tree closed");
    });
}

#[test]
fn short_purges_finish_checking_a_large_removed_tree() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        let tree = create_directory(&fixture.root, "tree").await;
        for index in 0..15 {
            let shot = create_directory(&tree, &index.to_string()).await;
            for index in 0..20 {
                create_directory(&shot, &index.to_string()).await;
            }
        }
        root.remove_tree(b"tree", Any).await.unwrap();
        sleep(Duration::from_secs(40)).await;
        let mut ended_count = 0;
        for _ in 0..8 {
            ended_count += usize::from(run_short_purge(&fixture).await);
        }
        assert!(ended_count > 0, "every purge starts the check again");
    });
}

/// A purge has 3 s, so it must not wait that long for the dead remover's transaction.
#[test]
fn short_purges_close_a_tree_whose_removal_crashes_at_any_point() {
    assert_short_purges_close_a_crashed_removal(GridOptions::default().feature_level);
}

/// Bug 178: a transaction's identifier has its start time only from feature level 1 on.
#[test]
#[should_panic(expected = "the removed tree is open")]
fn short_purges_at_feature_level_zero_close_a_tree_whose_removal_has_crashed() {
    assert_short_purges_close_a_crashed_removal(0);
}

fn assert_short_purges_close_a_crashed_removal(feature_level: u32) {
    run_simulation(async {
        for write_count in (0..).step_by(15) {
            let options = GridOptions { seed: 0, feature_level, ..GridOptions::default() };
            let fixture = Fixture::from_options(options).await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let tree = create_directory(&fixture.root, "tree").await;
            let inner = create_directory(&create_directory(&tree, "shots").await, "inner").await;
            let remove = async move { root.remove_tree(b"tree", Any).await };
            let has_finished = run_until_crash(&fixture, &client, write_count, remove).await;
            sleep(Duration::from_secs(40)).await;
            for _ in 0..2 {
                run_short_purge(&fixture).await;
            }
            let has_name = fixture.root.find_entry(b"tree").await.unwrap().is_some();
            let is_open = is_active(&fixture, &inner).await;
            assert!(is_open || !has_name, "the tree is closed after {write_count} writes");
            assert!(!is_open || has_name, "the removed tree is open after {write_count} writes");
            if has_finished {
                break;
            }
        }
    });
}
