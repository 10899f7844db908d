//! A snapshot shows each file as it was, whatever happens to the file and its servers afterwards.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, Encoding, Error, Retention};
use truckee_protocol::{MAX_SNAPSHOT_COUNT, Role};
use truckee_testkit::{Coalition, Liar, Lie, Strategy, run_simulation};

use super::support::*;
use crate::support::*;

#[test]
fn snapshot_outlasts_every_change_that_a_writer_can_make() {
    for rack_count in RACK_COUNTS {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, mut contents) = create_filled_file(&grid, MIB).await;
            let mut expected_contents = Vec::new();
            for step in 0..7 {
                assert_eq!(create_snapshot(&grid, &step.to_string()).await, 0);
                expected_contents.push(contents.clone());
                match step {
                    0 => write_random_bytes(&grid, &file, &mut contents, 100, 5000).await,
                    1 => {}
                    2 => {
                        let other_file = reopen_file(&grid, &file).await;
                        write_random_bytes(&grid, &other_file, &mut contents, 0, MIB).await
                    }
                    3 => {
                        contents.clear();
                        file.commit(Edit::new().set_size(0).retain_parent(Retention::Always))
                            .await
                            .unwrap();
                        assert_eq!(file.list_versions().await.unwrap().len(), 1);
                        file.delete_all_versions().await.unwrap();
                        assert_eq!(file.list_versions().await.unwrap(), []);
                    }
                    4 | 5 => {
                        contents.extend(b"ransom");
                        file.append("ransom").await.unwrap();
                        assert_shares_sound(&file).await;
                    }
                    _ => drop(reopen_file(&grid, &file).await.delete().await.unwrap()),
                }
            }
            sleep(Duration::from_secs(900)).await;
            for rack in ["rack-0", "rack-1"] {
                grid.list_rack_servers(rack).into_iter().for_each(|it| grid.kill_server(it));
            }
            for (step, expected) in expected_contents.iter().enumerate() {
                assert_snapshot_contents(&grid, &file, &step.to_string(), expected).await;
            }
            assert_eq!(list_snapshot_names(&grid).await.len(), 7);
        });
    }
}

#[test]
fn open_reader_outlasts_the_replacement_and_ends_with_the_snapshot() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, MIB).await;
        create_snapshot(&grid, "before").await;
        let old_file = open_in_snapshot(&grid, &file, "before").await.unwrap();
        assert_contents(&old_file, &contents).await;
        assert!(matches!(old_file.write(0, "x").await, Err(Error::PermissionDenied { .. })));
        file.delete().await.unwrap();
        sleep(Duration::from_secs(100)).await;
        assert_contents(&old_file, &contents).await;
        delete_snapshot(&grid, "before").await;
        sleep(Duration::from_secs(1)).await;
        let result = old_file.read(0, MIB).await.map(drop);
        assert!(matches!(result, Err(Error::SnapshotNotFound { .. })), "{result:?}");
    });
}

#[test]
fn later_file_is_not_in_the_snapshot() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let allocated_file = grid.create_client().allocate_file(Encoding::default()).await.unwrap();
        create_snapshot(&grid, "before").await;
        allocated_file.write(0, "late").await.unwrap();
        for file in [allocated_file, create_filled_file(&grid, KIB).await.0] {
            let result = open_in_snapshot(&grid, &file, "before").await.map(drop);
            assert!(matches!(result, Err(Error::NotInSnapshot { .. })), "{result:?}");
        }
    });
}

#[test]
fn read_capability_does_not_reveal_what_was_cut_after_the_snapshot() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 8 * KIB).await;
        create_snapshot(&grid, "before").await;
        let capability = file.get_capability().to_read().unwrap();
        let read_as = async |role| {
            let client = grid.create_client_with_role(role).open_snapshot("before").await?;
            Ok::<_, Error>(client.open_file(&capability).await?.read(0, MIB).await?.data)
        };
        assert_eq!(read_as(Role::Client).await.unwrap(), contents);
        file.set_size(1).await.unwrap();
        assert!(matches!(read_as(Role::Client).await, Err(Error::HistoryForbidden)));
        assert_eq!(read_as(Role::HistoryClient).await.unwrap(), contents);
    });
}

/// Three silent members make the first read commit an empty version.
#[test]
fn read_capability_reads_a_snapshot_after_a_read_with_the_write_capability() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 8 * KIB).await;
        wait_until_current(&file).await;
        create_snapshot(&grid, "before").await;
        (0..3).for_each(|server| grid.kill_server(server));
        assert_snapshot_contents(&grid, &file, "before", &contents).await;
        let status = reopen_file(&grid, &file).await.get_status().await.unwrap();
        assert_eq!(status.version, truckee_client::Version(2));
        // Servers keep a replaced version readable for about two seconds.
        tokio::time::sleep(std::time::Duration::from_secs(30)).await;
        let capability = file.get_capability().to_read().unwrap();
        let read_snapshot = async || {
            let client = grid.create_client().open_snapshot("before").await?;
            Ok::<_, Error>(client.open_file(&capability).await?.read(0, MIB).await?.data)
        };
        assert_eq!(read_snapshot().await.unwrap(), contents);
        reopen_file(&grid, &file).await.write(0, "after").await.unwrap();
        wait_for_publication().await;
        assert!(matches!(read_snapshot().await, Err(Error::HistoryForbidden)));
    });
}

#[test]
fn two_liars_change_no_snapshot() {
    for &lie in Lie::list_all() {
        run_simulation(async {
            println!("{lie:?}");
            let (grid, coalition) = (start_grid(10, 0), Coalition::default());
            let (file, mut contents) = create_filled_file(&grid, 64 * KIB).await;
            for server in [3, 7] {
                grid.install_liar(
                    server,
                    Liar::new(Strategy::from_lie(lie), &coalition, grid.fork_generator()),
                );
                grid.get_network().reset_connections(grid.get_node(server), 100);
            }
            write_random_bytes(&grid, &file, &mut contents, 0, 4 * KIB).await;
            create_snapshot(&grid, "before").await;
            assert_snapshot_contents(&grid, &file, "before", &contents).await;
            file.write(0, "after").await.unwrap();
            assert_snapshot_contents(&grid, &file, "before", &contents).await;
        });
    }
}

#[test]
fn deleted_file_stays_in_the_snapshot_while_all_its_servers_are_replaced() {
    run_simulation(async {
        let grid = start_grid(24, 0);
        let (file, contents) = create_filled_file(&grid, MIB).await;
        create_snapshot(&grid, "before").await;
        file.delete().await.unwrap();
        start_manager(&grid);
        for servers in grid.list_holders(&file).chunks(2) {
            servers.iter().for_each(|server| grid.kill_server(*server));
            sleep(Duration::from_secs(300)).await;
        }
        assert_snapshot_contents(&grid, &file, "before", &contents).await;
    });
}

#[test]
fn file_has_a_version_for_each_snapshot_up_to_the_limit() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 1).await;
        let build_name = |index: usize| format!("{index:064}");
        for index in 0..MAX_SNAPSHOT_COUNT + 2 {
            file.write(0, vec![index as u8]).await.unwrap();
            if let Some(oldest_index) = index.checked_sub(MAX_SNAPSHOT_COUNT) {
                let error = create_manager(&grid).0.create_snapshot("excess").await.unwrap_err();
                assert_eq!(
                    error.to_string(),
                    "the grid would have 129 snapshots; the limit is 128"
                );
                delete_snapshot(&grid, &build_name(oldest_index)).await;
            }
            create_snapshot(&grid, &build_name(index)).await;
        }
        file.delete().await.unwrap();
        for index in 2..MAX_SNAPSHOT_COUNT + 2 {
            assert_snapshot_contents(&grid, &file, &build_name(index), &[index as u8]).await;
        }
    });
}
