//! No client's clock, and no minority of the servers' clocks, shortens a retention period.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use truckee_client::Edit;
use truckee_directory::Precondition::Any;
use truckee_directory::{Attributes, Directories, Directory, TrashedEntry};
use truckee_testkit::{GridOptions, SimulatedClient, WallClock, run_simulation};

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

const MONTH_SECONDS: i64 = 30 * 86_400;

/// Shifts the clocks of the first `server_count` servers, and makes four of them answer first.
fn shift_server_clocks(fixture: &Fixture, server_count: usize, offset_seconds: i64) {
    let (grid, network) = (&fixture.grid, fixture.grid.get_network());
    (0..server_count).for_each(|it| network.set_clock_offset(grid.get_node(it), offset_seconds));
    (4..10).for_each(|it| network.set_extra_delay(grid.get_node(it), Duration::from_millis(5)));
}

async fn connect_shifted_client(
    fixture: &Fixture,
    offset_seconds: i64,
) -> (SimulatedClient, Directory) {
    let (client, root) = fixture.connect_client(LONG_RETENTION).await;
    fixture.grid.get_network().set_clock_offset(client.process.get_node(), offset_seconds);
    (client, root)
}

/// Asserts that the root's one trash entry lasts for most of a retention period from now.
async fn assert_retained(fixture: &Fixture) {
    fixture.grid.get_wall_clock().advance_time(LONG_RETENTION * 9 / 10);
    let (_collector, root) = fixture.connect_client(LONG_RETENTION).await;
    assert_eq!(root.purge_expired_trash().await.purged_count, 0);
    assert_eq!(root.list_restorable_entries().await.unwrap().len(), 1);
}

async fn assert_expires(fixture: &Fixture, duration: Duration) {
    fixture.grid.get_wall_clock().advance_time(duration);
    assert_eq!(purge_trash(&fixture.connect_client(LONG_RETENTION).await.1).await, 1);
}

#[test]
fn fast_clocks_purge_nothing() {
    for (server_count, client_offset_seconds) in [(4, MONTH_SECONDS), (10, 0)] {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            let (_remover, root) = fixture.connect_client(LONG_RETENTION).await;
            create_file(&root, "scene").await;
            root.remove_file(b"scene", Any).await.unwrap();
            shift_server_clocks(&fixture, server_count, MONTH_SECONDS);
            let (_collector, root) = connect_shifted_client(&fixture, client_offset_seconds).await;
            assert_eq!(purge_trash(&root).await, 0, "server_count={server_count}");
        });
    }
}

#[test]
fn slow_clocks_at_a_removal_shorten_no_retention() {
    for (server_count, client_offset_seconds) in [(4, -MONTH_SECONDS), (10, 0)] {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            create_file(&fixture.root, "scene").await;
            shift_server_clocks(&fixture, server_count, -MONTH_SECONDS);
            let (_remover, root) = connect_shifted_client(&fixture, client_offset_seconds).await;
            root.remove_file(b"scene", Any).await.unwrap();
            shift_server_clocks(&fixture, server_count, 0);
            assert_retained(&fixture).await;
            assert_expires(&fixture, LONG_RETENTION / 5).await;
        });
    }
}

#[test]
fn pause_at_any_step_of_a_removal_shortens_no_retention() {
    let mut paused_count = 0;
    for delay_ms in 0..30 {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            let (remover, root) = fixture.connect_client(LONG_RETENTION).await;
            create_file(&fixture.root, "scene").await;
            let (network, node) = (fixture.grid.get_network(), remover.process.get_node());
            let removal =
                remover.process.spawn_task(async move { root.remove_file(b"scene", Any).await });
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            if removal.is_finished() {
                return;
            }
            network.set_paused(node, true);
            let is_named = list_names(&fixture.root).await == ["scene"];
            // A hypervisor stops all clocks of the remover.
            fixture.grid.get_wall_clock().advance_time(30 * DAY);
            network.set_clock_offset(node, -MONTH_SECONDS);
            network.set_paused(node, false);
            removal.await.unwrap().unwrap();
            if is_named {
                paused_count += 1;
                assert_retained(&fixture).await;
                assert_expires(&fixture, LONG_RETENTION / 5).await;
            }
        });
    }
    assert!(paused_count >= 2, "paused_count={paused_count}");
}

#[test]
fn wrong_clock_of_a_removed_files_writer_shortens_no_retention() {
    for offset_seconds in [-MONTH_SECONDS, MONTH_SECONDS] {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            let (_remover, root) = fixture.connect_client(LONG_RETENTION).await;
            let file = create_file(&root, "scene").await;
            root.remove_file(b"scene", Any).await.unwrap();
            fixture.grid.get_wall_clock().advance_time(LONG_RETENTION * 9 / 10);
            let (writer, root) = connect_shifted_client(&fixture, offset_seconds).await;
            let (file, write_time) = (
                writer.open_file(file.get_capability()).await.unwrap(),
                writer.get_pool().get_wall_time(),
            );
            let edit = Edit::new().write(0, "saved");
            let edit = Attributes::update_in_edit(edit, move |it| it.change_time = write_time);
            root.get_directories().commit_edit(&file, edit).await.unwrap();
            assert_retained(&fixture).await;
            assert_expires(&fixture, 31 * DAY).await;
        });
    }
}

#[test]
fn restore_takes_the_last_removal_although_an_earlier_one_has_a_later_time() {
    run_simulation(async {
        let (fixture, mut last_file_id) = (Fixture::start(0).await, None);
        for offset_seconds in [90, 0] {
            shift_server_clocks(&fixture, 10, offset_seconds);
            let (_remover, root) = connect_shifted_client(&fixture, offset_seconds).await;
            last_file_id = Some(create_file(&root, "scene").await.get_capability().get_file_id());
            root.remove_file(b"scene", Any).await.unwrap();
        }
        let trashed = fixture.root.find_restorable_entry(b"scene", None).await.unwrap();
        assert_eq!(trashed.map(|trashed| trashed.entry.file_id), last_file_id);
    });
}

/// Release 0.3.0 cannot decode a trash record with a directory's version.
#[test]
fn trash_of_feature_level_zero_has_no_versions_and_is_ordered_by_time() {
    run_simulation(async {
        let options = GridOptions { feature_level: 0, ..GridOptions::default() };
        let (fixture, mut file_ids) = (Fixture::from_options(options).await, Vec::new());
        for offset_seconds in [90, 0] {
            let (_remover, root) = connect_shifted_client(&fixture, offset_seconds).await;
            file_ids.push(create_file(&root, "scene").await.get_capability().get_file_id());
            root.remove_file(b"scene", Any).await.unwrap();
        }
        let trash = fixture.root.list_restorable_entries().await.unwrap();
        assert_eq!(Vec::from_iter(trash.iter().map(|trashed| trashed.entry.file_id)), file_ids);
    });
}

#[test]
fn removal_with_a_fast_clock_delays_no_purge_of_a_later_one() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let shots = create_directory(&fixture.root, "shots").await;
        let (_, file) = (create_file(&shots, "first").await, create_file(&shots, "second").await);
        let (remover, root) = connect_shifted_client(&fixture, MONTH_SECONDS).await;
        // The purge of the creation records would visit the directory too.
        fixture.grid.get_wall_clock().advance_time(DAY);
        tokio::time::sleep(Duration::from_secs(100)).await;
        purge_trash(&fixture.root).await;
        let shots = open_path(&root, "shots").await;
        shots.remove_file(b"first", Any).await.unwrap();
        fixture.grid.get_network().set_clock_offset(remover.process.get_node(), 0);
        shots.remove_file(b"second", Any).await.unwrap();
        fixture.grid.get_wall_clock().advance_time(LONG_RETENTION + DAY);
        let (_collector, root) = fixture.connect_client(LONG_RETENTION).await;
        assert_eq!(purge_trash(&root).await, 1);
        assert!(is_deleted(&file).await);
    });
}

/// Stops all clocks of `client` for `duration`, as a hypervisor's pause can.
fn stop_clocks(fixture: &Fixture, client: &SimulatedClient, duration: Duration) {
    let (network, node) = (fixture.grid.get_network(), client.process.get_node());
    network.stop_boot_clock(node, duration);
    fixture.grid.get_wall_clock().advance_time(duration);
    network.set_clock_offset(node, -(duration.as_secs() as i64));
}

#[test]
fn write_to_a_removed_file_after_a_stop_of_the_clocks_gets_a_whole_period() {
    // After the longer idle time the write has a round of its own.
    for idle_duration in [Duration::from_millis(100), Duration::from_secs(5)] {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            let (_remover, root) = fixture.connect_client(LONG_RETENTION).await;
            let file = create_file(&root, "scene").await;
            root.remove_file(b"scene", Any).await.unwrap();
            let (writer, root) = fixture.connect_client(LONG_RETENTION).await;
            let file = writer.open_file(file.get_capability()).await.unwrap();
            let append_bytes = async || {
                let write_time = writer.get_pool().get_wall_time();
                let edit = Edit::new().append("saved");
                let edit = Attributes::update_in_edit(edit, move |it| it.change_time = write_time);
                root.get_directories().commit_edit(&file, edit).await.unwrap();
            };
            file.get_status().await.unwrap();
            append_bytes().await;
            tokio::time::sleep(idle_duration).await;
            stop_clocks(&fixture, &writer, LONG_RETENTION * 9 / 10);
            append_bytes().await;
            assert_retained(&fixture).await;
        });
    }
}

/// Kills `remover` just after it has committed a removal, and checks that the entry has not expired.
async fn kill_remover_after_its_commit(fixture: &Fixture, remover: &SimulatedClient) {
    while list_names(&fixture.root).await == ["scene"] {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    remover.process.kill_process();
    let (_collector, root) = fixture.connect_client(LONG_RETENTION).await;
    assert_eq!(purge_trash(&root).await, 0, "the removal has got no retention period");
}

fn start_slow_removal(fixture: &Fixture, remover: &SimulatedClient, root: Directory) {
    fixture
        .grid
        .get_network()
        .set_extra_delay(remover.process.get_node(), Duration::from_millis(100));
    remover.process.spawn_task(async move { root.remove_file(b"scene", Any).await });
}

#[test]
fn removal_after_a_read_that_shows_a_stop_of_the_clocks_needs_no_second_stamp() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (remover, root) = fixture.connect_client(LONG_RETENTION).await;
        create_file(&root, "scene").await;
        root.get_entry(b"scene").await.unwrap();
        stop_clocks(&fixture, &remover, 30 * DAY);
        root.get_entry(b"scene").await.unwrap();
        start_slow_removal(&fixture, &remover, root);
        kill_remover_after_its_commit(&fixture, &remover).await;
    });
}

/// Commits a removal 30 days after its stamp, kills the remover, and checks the entry's retention period.
async fn check_late_removal(fixture: Fixture) {
    create_file(&fixture.root, "scene").await;
    let (remover, root) = fixture.connect_client(LONG_RETENTION).await;
    root.fetch_grid_time().await.unwrap();
    start_slow_removal(&fixture, &remover, root);
    tokio::time::sleep(Duration::from_millis(1)).await;
    fixture.grid.get_wall_clock().advance_time(30 * DAY);
    kill_remover_after_its_commit(&fixture, &remover).await;
    assert_retained(&fixture).await;
    assert_expires(&fixture, LONG_RETENTION / 5).await;
}

#[test]
fn remover_that_is_paused_during_a_removal_and_then_dies_shortens_no_retention() {
    run_simulation(async { check_late_removal(Fixture::start(0).await).await });
}

/// Kills the remover of `scene` between its two writes, and returns the unconfirmed entry.
async fn leave_unconfirmed_entry(fixture: &Fixture, path: &str) -> TrashedEntry {
    let (remover, root) = fixture.connect_client(LONG_RETENTION).await;
    start_slow_removal(fixture, &remover, open_path(&root, path).await);
    let directory = open_path(&fixture.root, path).await;
    while directory.list_trash().await.unwrap().is_empty() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    remover.process.kill_process();
    let trashed = directory.list_trash().await.unwrap().remove(0);
    assert!(trashed.is_unconfirmed, "{trashed:?}");
    trashed
}

#[test]
fn restored_tree_omits_an_earlier_removal_that_a_purge_has_confirmed() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (clock, shots) =
            (fixture.grid.get_wall_clock(), create_directory(&fixture.root, "shots").await);
        create_file(&shots, "scene").await;
        create_file(&shots, "take").await;
        let unconfirmed = leave_unconfirmed_entry(&fixture, "shots").await;
        clock.advance_time(LONG_RETENTION / 2);
        let (_remover, root) = fixture.connect_client(LONG_RETENTION).await;
        open_path(&root, "shots").await.remove_file(b"take", Any).await.unwrap();
        root.remove_directory(b"shots").await.unwrap();
        clock.advance_time(LONG_RETENTION * 6 / 10);
        let (_collector, root) = fixture.connect_client(LONG_RETENTION).await;
        assert_eq!(purge_trash(&root).await, 0);

        root.restore_tree(root.list_trash().await.unwrap()[0].id, b"shots").await.unwrap();
        assert_eq!(list_names(&shots).await, ["take"]);
        let confirmed = shots.list_trash().await.unwrap().remove(0);
        assert!(!confirmed.is_unconfirmed, "{confirmed:?}");
        assert_eq!(confirmed.get_removal_time(), unconfirmed.get_removal_time());
    });
}

#[test]
fn write_to_a_file_whose_removal_a_purge_has_confirmed_gets_one_period() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let file = create_file(&create_directory(&fixture.root, "shots").await, "scene").await;
        leave_unconfirmed_entry(&fixture, "shots").await;
        let count_purges_after = async |duration| {
            fixture.grid.get_wall_clock().advance_time(duration);
            purge_trash(&fixture.connect_client(LONG_RETENTION).await.1).await
        };
        assert_eq!(count_purges_after(LONG_RETENTION * 11 / 10).await, 0);
        assert_eq!(count_purges_after(LONG_RETENTION / 2).await, 0);
        let (writer, root) = fixture.connect_client(LONG_RETENTION).await;
        let file = writer.open_file(file.get_capability()).await.unwrap();
        let (edit, write_time) = (Edit::new().append("saved"), writer.get_pool().get_wall_time());
        let edit = Attributes::update_in_edit(edit, move |it| it.change_time = write_time);
        root.get_directories().commit_edit(&file, edit).await.unwrap();
        assert_eq!(count_purges_after(LONG_RETENTION * 11 / 10).await, 1);
    });
}

/// Bug 117: release 0.3.0 cannot decode an unconfirmed entry.
#[test]
#[should_panic(expected = "the removal has got no retention period")]
fn paused_remover_at_feature_level_zero_shortens_no_retention() {
    let options = GridOptions { feature_level: 0, ..GridOptions::default() };
    run_simulation(async { check_late_removal(Fixture::from_options(options).await).await });
}

#[test]
fn slow_clock_of_a_removed_files_creator_shortens_no_retention() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (writer, writer_root) = connect_shifted_client(&fixture, -MONTH_SECONDS).await;
        let file = create_file(&writer_root, "scene").await;
        let (_remover, root) = fixture.connect_client(LONG_RETENTION).await;
        root.remove_file(b"scene", Any).await.unwrap();
        let duration = LONG_RETENTION * 9 / 10;
        fixture.grid.get_network().suspend_machines(duration);
        fixture.grid.get_wall_clock().advance_time(duration);
        let write_time = writer.get_pool().get_wall_time();
        let edit = Edit::new().append("saved").retain_parent(truckee_client::Retention::Never);
        let edit = Attributes::update_in_edit(edit, move |it| it.change_time = write_time);
        writer_root.get_directories().commit_edit(&file, edit).await.unwrap();
        assert_retained(&fixture).await;
    });
}

/// A file's creator has no reading of its servers' clocks.
#[test]
fn write_by_a_removed_files_creator_after_a_stop_of_the_clocks_gets_a_whole_period() {
    // After the longer idle time the write has a round of its own.
    let idle_durations = [Duration::ZERO, Duration::from_secs(5)];
    for (idle_duration, has_read) in
        idle_durations.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            let (writer, writer_root) = fixture.connect_client(LONG_RETENTION).await;
            let file = create_file(&writer_root, "scene").await;
            let append_bytes = async || {
                let write_time = writer.get_pool().get_wall_time();
                let edit =
                    Edit::new().append("saved").retain_parent(truckee_client::Retention::Never);
                let edit = Attributes::update_in_edit(edit, move |it| it.change_time = write_time);
                writer_root.get_directories().commit_edit(&file, edit).await.unwrap();
            };
            append_bytes().await;
            let (_remover, root) = fixture.connect_client(LONG_RETENTION).await;
            root.remove_file(b"scene", Any).await.unwrap();
            tokio::time::sleep(idle_duration).await;
            stop_clocks(&fixture, &writer, LONG_RETENTION * 2);
            if has_read {
                file.get_status().await.unwrap();
            }
            append_bytes().await;
            assert_retained(&fixture).await;
        });
    }
}
