//! Failures that simulations and real machines found. Seeds change with the code, so each is a
//! scenario.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, Encoding, Error, StreamPosition};
use truckee_format::ShareIndex;
use truckee_protocol::{FileRequest, Request};
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler};

use crate::support::{
    KIB, MIB, RawManager, assert_contents, assert_shares_sound, create_filled_file, drop_request,
    drop_requests, reopen_file, start_grid,
};

/// The read failed as unavailable, which invites the caller to try again forever.
#[test]
fn pinned_read_reports_a_deletion() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 16 * KIB).await;
        let reader = reopen_file(&grid, &file).await.pin_latest().await.unwrap();
        file.delete().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let result = reader.read(0, KIB).await;
        assert!(matches!(result, Err(Error::Deleted)), "{result:?}");
    });
}

/// Each lost connection dropped its share from the upload for good, so a few resets failed it.
#[test]
fn streamed_write_survives_connection_resets() {
    run_simulation(async {
        let grid = start_grid(4, 0);
        let (client, data) = (grid.create_client(), grid.fork_generator().generate_bytes(24 << 20));
        let file = client.create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
        let (network, node) = (grid.get_network(), client.process.get_node());
        let reset_connections = async {
            // The ten shares of the whole write take 90 MiB.
            for sent_mib in [10, 30, 50, 70] {
                while network.get_traffic(node).sent_bytes < sent_mib * MIB {
                    sleep(Duration::from_millis(1)).await;
                }
                network.reset_connections(node, 100);
            }
            Ok(())
        };
        let write = file.write_stream(StreamPosition::Replace, &data[..], Edit::new());
        futures::future::try_join(write, reset_connections).await.unwrap();
        assert_contents(&file, &data).await;
        assert_shares_sound(&file).await;
    });
}

/// One silent server used up the wait for all slow ones, so a healthy share that was a few
/// milliseconds late was dropped too, and the upload had no server left to spare.
#[test]
fn silent_server_costs_a_streamed_write_only_its_own_share() {
    run_simulation(async {
        let grid = start_grid(5, 0);
        let (client, data) = (grid.create_client(), grid.fork_generator().generate_bytes(24 << 20));
        let file = client.create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
        let (network, holders) = (grid.get_network(), grid.list_holders(&file));
        network.isolate_nodes(&[grid.get_node(holders[0])]);
        network.set_extra_delay(grid.get_node(holders[1]), Duration::from_millis(10));
        let kill_server = async {
            while network.get_traffic(client.process.get_node()).sent_bytes < 60 * MIB {
                sleep(Duration::from_millis(1)).await;
            }
            grid.kill_server(holders[2]);
            Ok(())
        };
        let write = file.write_stream(StreamPosition::Replace, &data[..], Edit::new());
        futures::future::try_join(write, kill_server).await.unwrap();
        assert_contents(&file, &data).await;
    });
}

/// The write failed as unavailable, because servers said that they had no share.
#[test]
fn streamed_write_reports_a_deletion() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (client, data) = (grid.create_client(), vec![1; 24 << 20]);
        let file = client.create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
        let rival = reopen_file(&grid, &file).await;
        let delete_file = async {
            while grid.get_network().get_traffic(client.process.get_node()).sent_bytes < 10 * MIB {
                sleep(Duration::from_millis(1)).await;
            }
            rival.delete().await.unwrap()
        };
        let write = file.write_stream(StreamPosition::Replace, &data[..], Edit::new());
        let (result, _) = futures::future::join(write, delete_file).await;
        assert!(matches!(result, Err(Error::Deleted)), "{result:?}");
    });
}

/// Each request restarted the other manager's copy, so neither finished and the file stayed degraded.
#[test]
fn target_finishes_its_copy_while_another_manager_asks_for_another_share() {
    run_simulation(async {
        let grid = start_grid(40, 0);
        let (file, _) = create_filled_file(&grid, 4 * MIB).await;
        let (holders, manager) = (grid.list_holders(&file), RawManager::create(&grid, &file));
        let target =
            grid.list_servers().into_iter().find(|server| !holders.contains(server)).unwrap();
        let placement = manager.inspect_share(&grid, holders[0]).await.placement;
        let prepare_share =
            |index| manager.prepare_target(&grid, target, &placement, ShareIndex(index));
        for _ in 0..100 {
            assert_eq!(prepare_share(0).await.share_index, ShareIndex(0));
            assert_eq!(prepare_share(1).await.share_index, ShareIndex(0));
            sleep(Duration::from_millis(50)).await;
        }
        let version = file.get_status().await.unwrap().version;
        assert_eq!(prepare_share(0).await.acceptor.applied_version, version);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(prepare_share(1).await.share_index, ShareIndex(1));
    });
}

/// Resolution used a reader's reduced write-back quorum. It reported a write as applied while only
/// R shares had the root, and a later read from the other shares returned the previous version.
#[test]
fn resolution_requires_the_root_on_a_write_quorum() {
    run_simulation(async {
        // With 5 racks, W is 8 and R is 5.
        let grid = crate::finality::start_classic_grid(5, 0);
        let (file, _) = create_filled_file(&grid, 4 * KIB).await;
        let holders = grid.list_holders(&file);
        let drop_commits = |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(_, FileRequest::Commit { root, .. }) if root.version.0 == 2 => {
                drop_request()
            }
            request => handler.handle_request(caller, request),
        };
        for server in &holders[5..] {
            grid.set_interceptor(*server, Some(Arc::new(drop_commits)));
        }
        let data = vec![1; 4096];
        let Err(Error::Indeterminate { pending, .. }) = file.write(0, data.clone()).await else {
            panic!("expected an indeterminate write with the root on 5 shares")
        };
        let read_without_first_shares = async || {
            let client = grid.create_client();
            let nodes: Vec<_> = holders[..5].iter().map(|server| grid.get_node(*server)).collect();
            grid.get_network().block_direction(&[client.process.get_node()], &nodes);
            client.open_file(file.get_capability()).await.unwrap().get_status().await.unwrap()
        };
        let resolution = file.resolve_write(pending).await;
        assert!(read_without_first_shares().await.version < pending.version);
        assert!(matches!(resolution, Err(Error::Indeterminate { .. })), "{resolution:?}");

        holders.iter().for_each(|server| grid.set_interceptor(*server, None));
        assert!(file.resolve_write(pending).await.unwrap());
        assert_eq!(read_without_first_shares().await.version, pending.version);
        assert_contents(&file, &data).await;
    });
}

/// A dead writer's last root was on four servers, which had dropped the version before it. The read
/// quorum missed them, and too few of its servers returned data. The retry chose the same version.
#[test]
fn read_moves_to_a_root_that_only_a_refusal_has_shown() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, mut contents) = create_filled_file(&grid, 4 * KIB).await;
        let holders = grid.list_holders(&file);
        let (ahead, behind) = holders.split_at(4);
        drop_requests(&grid, behind, |request| matches!(request, FileRequest::Commit { .. }));
        let writer = grid.create_client();
        let writer_file = writer.open_file(file.get_capability()).await.unwrap();
        // Readers see a fast proposal without its root, so the write must be classic.
        writer_file.force_classic_proposals(true);
        writer_file.write(0, vec![7; 100]).await.unwrap_err();
        contents[..100].fill(7);
        grid.get_network().isolate_nodes(&[writer.process.get_node()]);
        sleep(Duration::from_secs(120)).await;

        behind.iter().for_each(|server| grid.set_interceptor(*server, None));
        drop_requests(&grid, ahead, |request| matches!(request, FileRequest::ReadHead(_)));
        let withhold_data = |handler: &dyn Handler, caller: &Caller, mut request: Request| {
            match &mut request {
                Request::File(_, FileRequest::ReadHead(request)) => request.range = None,
                Request::File(_, FileRequest::ReadRange { .. }) => return drop_request(),
                _ => {}
            }
            handler.handle_request(caller, request)
        };
        for server in &behind[..4] {
            grid.set_interceptor(*server, Some(Arc::new(withhold_data)));
        }
        assert_contents(&reopen_file(&grid, &file).await, &contents).await;
    });
}
