//! Extended attributes through edits, retention, moves and the loss of racks.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::sleep;
use truckee_client::{
    ContentId, Edit, Encoding, Error, ExtendedAttributes, File, MAX_FILE_BYTES, Retention,
};
use truckee_protocol::ServerState;
use truckee_testkit::{SimulatedGrid, run_simulation};

use crate::support::{SimulatedManager, set_server_states, start_grid, wait_until};

const MAX_SIZE: u64 = MAX_FILE_BYTES - (1 << 20);

fn build_attributes(value_bytes: usize) -> ExtendedAttributes {
    [(b"user.a".to_vec(), (0..value_bytes).map(|index| (index % 251) as u8).collect())].into()
}

fn build_replacement(attributes: ExtendedAttributes) -> Edit {
    Edit::new().update_extended_attributes(move |stored| {
        stored.clone_from(&attributes);
        Ok(())
    })
}

async fn create_file(grid: &SimulatedGrid, segment_bytes: u64) -> File {
    let encoding = Encoding::THREE_OF_TEN.with_segment_bytes(segment_bytes).unwrap();
    let file = grid.create_client().allocate_file(encoding).await.unwrap();
    file.commit(build_replacement(build_attributes(65536)).write(0, "contents")).await.unwrap();
    file
}

async fn reopen_file(grid: &SimulatedGrid, file: &File) -> File {
    grid.create_client().open_file(file.get_capability()).await.unwrap()
}

async fn assert_attributes(grid: &SimulatedGrid, file: &File, expected: ExtendedAttributes) {
    assert!(reopen_file(grid, file).await.read_extended_attributes().await.unwrap() == expected);
}

#[test]
fn attributes_and_contents_change_independently() {
    for segment_bytes in [4096, 1 << 20] {
        run_simulation(async {
            let grid = start_grid(10, 10, 0);
            let file = create_file(&grid, segment_bytes).await;
            let content_id = file.get_status().await.unwrap().content_id;
            for attributes in
                [build_attributes(1), ExtendedAttributes::new(), build_attributes(9000)]
            {
                let receipt = file.commit(build_replacement(attributes.clone())).await.unwrap();
                assert_eq!(receipt.content_id, content_id);
                assert_attributes(&grid, &file, attributes).await;
            }
            assert_ne!(file.write(0, "C").await.unwrap().content_id, content_id);
            assert_eq!(file.read(0, 100).await.unwrap().data, "Contents");
            assert_eq!(file.set_size(0).await.unwrap().content_id, ContentId::EMPTY);
            assert_attributes(&grid, &file, build_attributes(9000)).await;

            assert!(matches!(file.set_size(MAX_SIZE + 1).await, Err(Error::TooLarge { .. })));
            file.set_size(MAX_SIZE).await.unwrap();
            let reader = file.pin_latest().await.unwrap();
            assert_eq!(reader.list_data_ranges(0, u64::MAX, 9).await.unwrap(), []);
            assert_eq!(file.get_data_bytes(reader.get_status().version), Some(0));
            file.commit(build_replacement(ExtendedAttributes::new())).await.unwrap();
            file.set_size(MAX_FILE_BYTES).await.unwrap();
            assert!(file.read(MAX_SIZE, 1 << 20).await.unwrap().data == vec![0; 1 << 20]);
            let result = file.commit(build_replacement(build_attributes(1))).await;
            assert!(matches!(result, Err(Error::TooLarge { .. })), "{result:?}");
        });
    }
}

#[test]
fn invalid_attributes_fail_the_whole_edit() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let file = create_file(&grid, 4096).await;
        let build_named = |name: &[u8]| ExtendedAttributes::from([(name.to_vec(), Vec::new())]);
        for (attributes, expected) in [
            (build_named(b""), "name is empty"),
            (build_named(b"a\0b"), "contains NUL"),
            (build_named(&[b'a'; 256]), "name is 256"),
            (build_attributes(65537), "value is 65537"),
            ([b"a", b"b"].map(|name| (name.to_vec(), vec![0; 65536])).into(), "limit of 131072"),
        ] {
            let error = file.commit(build_replacement(attributes).write(0, "X")).await.unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
        assert_eq!(file.read(0, 100).await.unwrap().data, "contents");
        assert_attributes(&grid, &file, build_attributes(65536)).await;
    });
}

#[test]
fn racing_clients_lose_no_attribute() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let file = create_file(&grid, 4096).await;
        let add_attribute = async |byte| {
            let edit = Edit::new().update_extended_attributes(move |stored| {
                stored.insert(vec![byte], Vec::new());
                Ok(())
            });
            reopen_file(&grid, &file).await.commit(edit.retry_on_conflict()).await
        };
        try_join_all((1..=6).map(add_attribute)).await.unwrap();
        assert_eq!(file.read_extended_attributes().await.unwrap().len(), 7);
    });
}

#[test]
fn edits_and_reads_do_not_transfer_attributes() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let (file, mut byte_counts) = (create_file(&grid, 4096).await, Vec::new());
        let reader = reopen_file(&grid, &file).await;
        for attributes in [ExtendedAttributes::new(), build_attributes(65536)] {
            file.commit(build_replacement(attributes)).await.unwrap();
            reader.read(0, 4096).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let initial_bytes = grid.get_network().count_sent_bytes();
            for byte in 0..50 {
                file.write(0, vec![byte; 4096]).await.unwrap();
                assert!(reader.read(0, 4096).await.unwrap().data == vec![byte; 4096]);
            }
            byte_counts.push((grid.get_network().count_sent_bytes() - initial_bytes) / 50);
        }
        println!("bytes of an edit and a read, without and with attributes: {byte_counts:?}");
        assert!(byte_counts[1] < byte_counts[0] + 1024);
    });
}

#[test]
fn current_and_retained_attributes_survive_moves_and_two_racks() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let (file, manager) = (create_file(&grid, 4096).await, SimulatedManager::start(&grid));
        let edit =
            build_replacement(build_attributes(5000)).set_size(0).retain_parent(Retention::Always);
        let version = file.commit(edit).await.unwrap().retained_version.unwrap();
        let servers = grid.list_holders(&file);
        set_server_states(&grid, &servers, ServerState::Draining).await;
        wait_until("all shares have moved", async || manager.count_all_moves() >= 10).await;
        sleep(Duration::from_secs(120)).await;
        let file = reopen_file(&grid, &file).await;
        file.get_status().await.unwrap();
        for server in servers.iter().chain(&grid.list_holders(&file)[..2]) {
            grid.kill_server(*server);
        }
        assert!(file.read_extended_attributes().await.unwrap() == build_attributes(5000));
        let view = file.open_version(version).await.unwrap().to_view();
        assert!(view.read_extended_attributes().await.unwrap() == build_attributes(65536));
        file.restore_version(version, Edit::new()).await.unwrap();
        assert!(file.read_extended_attributes().await.unwrap() == build_attributes(65536));
        assert_eq!(file.read(0, 100).await.unwrap().data, "contents");
        file.commit(Edit::new().delete_file()).await.unwrap();
        assert!(matches!(file.read_extended_attributes().await, Err(Error::Deleted)));
    });
}
