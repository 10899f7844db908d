//! Rival writers, outages and dead exports.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use truckee_testkit::run_simulation;

use crate::fixture::*;

#[test]
fn rival_write_fails_all_later_writes_but_not_reads() {
    run_simulation(async {
        let mut fixture = Fixture::start(8192).await;
        let mut client = fixture.connect_client(true).await;
        client.write_range(0, b"export").await.unwrap();
        fixture.file.break_leases().await.unwrap();
        let rival = fixture.file.write(6, "rival").await.unwrap();
        for client in [&mut client, &mut fixture.connect_client(false).await] {
            assert_eq!(client.write_range(0, &[1; 4096]).await, Err(EIO));
            assert_eq!(client.run_command(TRIM, 0, 0, 4096).await, Err(EIO));
            assert_eq!(client.read_range(0, 11).await.unwrap(), b"exportrival");
            assert_eq!(client.write_range(0, b"again").await, Err(EIO));
        }
        assert_eq!(fixture.file.get_status().await.unwrap().content_id, rival.content_id);

        fixture.reopen_export(fixture.file.get_capability().clone()).await;
        assert_eq!(fixture.connect_client(true).await.write_range(0, b"new").await, Ok(()));
        assert_eq!(client.write_range(0, b"old").await, Err(EIO));
    });
}

/// The partition starts at each stage of the write. The messages in flight are lost or arrive late.
#[test]
fn write_outlasts_a_partition_at_any_moment() {
    run_simulation(async {
        let fixture = Fixture::start(1 << 20).await;
        let (mut client, network) =
            (fixture.connect_client(true).await, fixture.grid.get_network());
        network.set_extra_delay(fixture.export_node, Duration::from_millis(4));
        let mut delayed_count = 0;
        for index in 0..60 {
            let (start_time, data) = (Instant::now(), [index as u8 + 1; 4096]);
            client.send_write(index * 4096, &data).await;
            sleep(Duration::from_millis(index / 2)).await;
            network.isolate_nodes(&[fixture.export_node]);
            if index % 2 == 0 {
                network.reset_connections(fixture.export_node, 100);
            }
            let early_reply = timeout(Duration::from_secs(20), client.receive_reply(0)).await;
            network.heal_partitions();
            let (_, result) = match early_reply {
                Ok(reply) => reply,
                Err(_) => client.receive_reply(0).await,
            };
            assert_eq!(result, Ok(vec![]), "write {index}");
            assert!(fixture.file.read(index * 4096, 4096).await.unwrap().data == data[..]);
            delayed_count += u64::from(start_time.elapsed() > Duration::from_secs(20));
            sleep(Duration::from_secs(10)).await;
            client.write_range(255 * 4096, &data).await.unwrap();
        }
        assert!((10..60).contains(&delayed_count), "{delayed_count}");
    });
}

#[test]
fn writes_with_unknown_outcomes_retain_no_further_version() {
    run_simulation(async {
        let fixture = Fixture::start(8192).await;
        let (mut client, network) =
            (fixture.connect_client(true).await, fixture.grid.get_network());
        network.set_extra_delay(fixture.export_node, Duration::from_millis(4));
        client.write_range(0, &[1; 4096]).await.unwrap();
        for delay_ms in 0..12 {
            client.send_write(0, &[2; 4096]).await;
            sleep(Duration::from_millis(delay_ms)).await;
            network.isolate_nodes(&[fixture.export_node]);
            let early_reply = timeout(Duration::from_secs(20), client.receive_reply(0)).await;
            network.heal_partitions();
            if early_reply.is_err() {
                client.receive_reply(0).await.1.unwrap();
            }
            sleep(Duration::from_secs(10)).await;
            client.write_range(0, &[3; 4096]).await.unwrap();
        }
        let versions = fixture.file.list_versions().await.unwrap();
        assert_eq!(Vec::from_iter(versions.iter().map(|it| it.version)), [EXPORT_VERSION]);
    });
}

#[test]
fn long_outage_fails_requests_and_the_export_recovers() {
    run_simulation(async {
        let fixture = Fixture::start(8192).await;
        let mut client = fixture.connect_client(true).await;
        client.write_range(0, b"before").await.unwrap();
        let holders = fixture.grid.list_holders(&fixture.file);
        holders[..5].iter().for_each(|server| fixture.grid.kill_server(*server));
        let start_time = Instant::now();
        assert_eq!(client.write_range(0, b"during").await, Err(EIO));
        assert!((OUTAGE_TIMEOUT..2 * OUTAGE_TIMEOUT).contains(&start_time.elapsed()));
        assert_eq!(client.read_range(0, 6).await, Err(EIO));

        fixture.grid.start_stopped_servers();
        assert_eq!(client.write_range(0, b"after!").await, Ok(()));
        assert_eq!(fixture.file.read(0, 6).await.unwrap().data, "after!");
    });
}

#[test]
fn unfinished_write_of_a_killed_export_is_no_rival() {
    run_simulation(async {
        let mut fixture = Fixture::start(8192).await;
        let mut outcomes = BTreeSet::new();
        // Which shares get the proposal is random, so a sweep may miss the rare outcome.
        for write_count in (0..16).flat_map(|_| 0..24) {
            if write_count == 0 && outcomes.contains(&(1, 2)) {
                break;
            }
            let mut client = fixture.connect_client(true).await;
            client.write_range(0, &[1; 4096]).await.unwrap();
            fixture.grid.get_network().kill_after_writes(fixture.export_node, write_count);
            client.send_write(0, &[2; 4096]).await;
            sleep(Duration::from_secs(1)).await;
            drop(client);
            let before = fixture.file.read(0, 1).await.unwrap().data[0];
            fixture.reopen_export(fixture.file.get_capability().clone()).await;
            outcomes.insert((before, fixture.file.read(0, 1).await.unwrap().data[0]));
        }
        // (1, 2) is a write that only the next export's start completed.
        assert_eq!(outcomes, [(1, 1), (1, 2), (2, 2)].into());
    });
}

/// The new export's first takeover misses the three holders, and its second one finds them.
#[test]
fn proposal_on_three_shares_is_no_rival_after_an_outage() {
    run_simulation(async {
        let mut fixture = Fixture::start(8192).await;
        let mut client = fixture.connect_client(true).await;
        client.write_range(0, &[1; 4096]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let servers = fixture.grid.list_holders(&fixture.file);
        let (holders, others) = servers.split_at(3);
        let other_nodes: Vec<_> = others.iter().map(|it| fixture.grid.get_node(*it)).collect();
        fixture.grid.get_network().block_direction(&[fixture.export_node], &other_nodes);
        client.send_write(0, &[2; 4096]).await;
        sleep(Duration::from_millis(100)).await;
        fixture.grid.get_network().kill_after_writes(fixture.export_node, 0);
        holders.iter().for_each(|server| fixture.grid.kill_server(*server));

        fixture.reopen_export(fixture.file.get_capability().clone()).await;
        let mut client = fixture.connect_client(true).await;
        assert_eq!(client.read_range(0, 1).await.unwrap(), [1]);
        others[..3].iter().for_each(|server| fixture.grid.kill_server(*server));
        sleep(Duration::from_secs(1)).await;
        client.send_write(4096, &[3; 4096]).await;
        sleep(Duration::from_secs(1)).await;
        holders.iter().for_each(|server| fixture.grid.start_server(*server));
        assert_eq!(client.receive_reply(0).await.1, Ok(vec![]));
        assert_eq!(client.read_range(4095, 2).await.unwrap(), [1, 3]);
    });
}

#[test]
fn full_disks_give_enospc_and_writes_resume_with_space() {
    run_simulation(async {
        let fixture = Fixture::start(1 << 30).await;
        let mut client = fixture.connect_client(true).await;
        client.write_range(0, &[1; 8192]).await.unwrap();
        let disks =
            fixture.grid.list_servers().into_iter().map(|index| fixture.grid.get_disk(index));
        let disks: Vec<_> = disks.collect();
        disks.iter().for_each(|disk| disk.set_capacity(disk.get_allocated_bytes() + (1 << 20)));
        let mut offset = 1 << 20;
        let errno = loop {
            match client.write_range(offset, &[2; 1 << 18]).await {
                Ok(()) => offset += 1 << 18,
                Err(errno) => break errno,
            }
        };
        assert_eq!(errno, ENOSPC);
        assert_eq!(client.read_range(offset - 1, 2).await.unwrap(), [2, 0]);
        assert_eq!(client.run_command(TRIM, 0, 4096, 4096).await, Ok(vec![]));
        assert_eq!(client.read_range(4095, 2).await.unwrap(), [1, 0]);

        disks.iter().for_each(|disk| disk.set_capacity(1 << 40));
        sleep(Duration::from_secs(30)).await;
        assert_eq!(client.write_range(0, &[3; 4096]).await, Ok(()));
    });
}
