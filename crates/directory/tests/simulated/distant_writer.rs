//! A distant writer that commits through a name gets its turn beside a busy rival.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use truckee_client::Edit;
use truckee_directory::Precondition;
use truckee_testkit::run_simulation;

use crate::support::{Fixture, LONG_RETENTION, create_directory, create_file};

/// `delay` is the latency of each direction.
fn assert_writes_by_path_commit(delay: Duration) {
    run_simulation(async {
        let fixture = Fixture::start(1).await;
        let rival = create_file(&fixture.root, "f").await;
        let (client, root) = fixture.connect_client(LONG_RETENTION).await;
        let entry = root.get_entry(b"f").await.unwrap();
        let file = root.open_file(&entry).await.unwrap();
        let network = fixture.grid.get_network();
        network.set_extra_delay(client.process.get_node(), delay);
        let build_edit = || Edit::new().write(0, "new").retry_on_conflict();
        root.commit_to_entry(&[], &entry, build_edit()).await.unwrap();
        let write_continuously = async {
            loop {
                rival.commit(build_edit()).await.unwrap();
                sleep(Duration::from_millis(20)).await;
            }
        };
        let write_from_a_distance = async {
            let max_duration = 600 * delay;
            sleep(Duration::from_millis(200)).await;
            let result = timeout(max_duration, file.commit(build_edit())).await;
            result.expect("the commit by capability timed out").unwrap();
            for _ in 0..5 {
                sleep(Duration::from_secs(3)).await;
                let result =
                    timeout(max_duration, root.commit_to_entry(&[], &entry, build_edit())).await;
                result.expect("commit_to_entry took over 300 round trips").unwrap();
            }
        };
        tokio::select! {
            biased;
            () = write_from_a_distance => {}
            _ = write_continuously => {}
        }
    });
}

#[test]
fn busy_rival_does_not_starve_a_distant_writer_by_path() {
    assert_writes_by_path_commit(Duration::from_millis(50));
}

#[test]
fn busy_rival_does_not_starve_a_writer_by_path_with_a_round_trip_of_600_ms() {
    assert_writes_by_path_commit(Duration::from_millis(300));
}

#[test]
fn busy_rival_does_not_starve_a_distant_change_of_a_directory() {
    run_simulation(async {
        let fixture = Fixture::start(1).await;
        let (client, root) = fixture.connect_client(LONG_RETENTION).await;
        let network = fixture.grid.get_network();
        network.set_extra_delay(client.process.get_node(), Duration::from_millis(50));
        let change_continuously = async {
            for index in 0.. {
                create_file(&fixture.root, &format!("near-{index}")).await;
                sleep(Duration::from_millis(40)).await;
            }
        };
        let change_from_a_distance = async {
            for name in ["far-0", "far-1", "far-2"] {
                let result = timeout(Duration::from_secs(30), create_directory(&root, name)).await;
                result.expect("create_directory did not finish within 30 s");
            }
        };
        tokio::select! {
            biased;
            () = change_from_a_distance => {}
            () = change_continuously => {}
        }
    });
}

#[test]
fn steady_rival_does_not_starve_a_change_whose_reads_take_over_a_second() {
    for delay_ms in [250, 550] {
        run_simulation(async {
            let fixture = Fixture::start(1).await;
            let (_near_client, near_root) = fixture.connect_client(LONG_RETENTION).await;
            for index in 0..40 {
                create_file(&near_root, &format!("shot-{index}")).await;
            }
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let network = fixture.grid.get_network();
            network.set_extra_delay(client.process.get_node(), Duration::from_millis(delay_ms));
            let change_continuously = async {
                loop {
                    create_file(&near_root, "near").await;
                    near_root.remove_file(b"near", Precondition::Any).await.unwrap();
                    sleep(Duration::from_millis(100)).await;
                }
            };
            let change = timeout(Duration::from_millis(400 * delay_ms), async {
                create_directory(&root, "far").await;
                root.remove_file(b"shot-1", Precondition::Any).await.unwrap();
            });
            tokio::select! {
                biased;
                result = change => assert!(result.is_ok(), "a delay of {delay_ms} ms starves"),
                () = change_continuously => {}
            }
        });
    }
}
