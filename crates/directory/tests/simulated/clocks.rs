//! Retention follows the median of the servers' clocks.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use truckee_directory::Precondition::Any;
use truckee_directory::{Directories, Directory};
use truckee_testkit::{SimulatedClient, WallClock, run_simulation};

use crate::support::*;

const DAY: Duration = Duration::from_hours(24);

/// Opens the root on a client whose own clock, and those of two servers, show `time`.
async fn connect_skewed_client(
    fixture: &Fixture,
    time: SystemTime,
) -> (SimulatedClient, Directory) {
    let client = fixture.grid.create_client();
    for server in 0..2 {
        let shift = move |_| time.duration_since(SystemTime::UNIX_EPOCH).unwrap();
        fixture.shift_server_clock(server, &client, shift);
    }
    let directories =
        Directories::with_clock((*client).clone(), Default::default(), Arc::new(move || time));
    (client, directories.open_root(fixture.root.get_capability()).await.unwrap())
}

#[test]
fn wrong_clocks_of_clients_and_two_servers_do_not_change_the_retention() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let file = create_file(&create_directory(&fixture.root, "shots").await, "scene").await;
        (8..10).for_each(|server| fixture.grid.kill_server(server));
        let clock = fixture.grid.get_wall_clock();
        let (_remover, root) = connect_skewed_client(&fixture, clock.get_time() - 30 * DAY).await;
        open_path(&root, "shots").await.remove_file(b"scene", Any).await.unwrap();
        for (day_count, expected_count) in [(0, 0), (6, 0), (1, 1)] {
            clock.advance_time(day_count * DAY);
            let (_collector, root) =
                connect_skewed_client(&fixture, clock.get_time() + 30 * DAY).await;
            assert_eq!(purge_trash(&root).await, expected_count);
        }
        assert!(is_deleted(&file).await);
    });
}

#[test]
fn client_reads_the_servers_clocks_again_after_a_suspend() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_remover, root) = fixture.connect_client(LONG_RETENTION).await;
        create_file(&root, "scene").await;
        fixture.grid.get_network().suspend_machines(DAY);
        fixture.grid.get_wall_clock().advance_time(DAY);
        root.remove_file(b"scene", Any).await.unwrap();
        assert_eq!(purge_trash(&fixture.root).await, 0);
    });
}
