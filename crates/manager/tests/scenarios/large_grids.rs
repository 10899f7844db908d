//! Grids with many servers or many files.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use truckee_client::Encoding;
use truckee_format::{Entropy, Version, WriteKey};
use truckee_protocol::{
    Epoch, Incarnation, MAX_LISTED_SHARES, Member, MembershipState, Placement,
    PlacementCertificate, Reply, Request, ServerState, ShareSummary,
};
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

#[test]
fn open_file_is_found_behind_many_servers_of_a_higher_rank() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let old_servers = grid.list_servers();
        (10..20).for_each(|rack_index| _ = grid.add_server(rack_index));
        let (client, manager) = (grid.create_client(), SimulatedManager::start(&grid));
        let file = client.open_file(modeled.file.get_capability()).await.unwrap();
        set_server_states(&grid, &old_servers, ServerState::Draining).await;
        wait_until("the shares have moved", async || manager.count_all_moves() == 10).await;
        wait_until_healthy(&grid).await;
        manager.client.process.kill_process();
        old_servers.iter().for_each(|server| grid.kill_server(*server));
        let heavy_servers: Vec<_> = (0..140).map(|_| grid.add_server(20)).collect();
        publish_roster(&grid, |roster| {
            heavy_servers.iter().for_each(|server| roster.servers[*server].weight = u32::MAX)
        })
        .await;
        client.get_pool().probe(grid.get_server_id(10)).await.unwrap().unwrap();
        assert_eq!(client.get_pool().get_roster().servers.len(), 160);
        assert!(file.read(0, 512 * KIB).await.unwrap().data == modeled.contents);
    });
}

/// Scans ten servers that each take `page_delay` for a page of 20, beside `empty_count` empty servers.
fn assert_long_listings_are_read(page_delay: Duration, empty_count: usize) {
    const FILE_COUNT: u64 = 20 * MAX_LISTED_SHARES as u64;
    run_simulation(async {
        let (grid, entropy) = (start_grid(10, 10, 0), Entropy::from_seed([1; 32]));
        let roster = grid.get_roster();
        let build_summary = |_| {
            let key = WriteKey::generate(&entropy);
            let members = roster.servers.iter().map(|it| Member::new(it, Incarnation::CREATED));
            let (file_id, encoding) = (key.get_file_id(), Encoding::THREE_OF_TEN);
            let placement =
                Placement::new(file_id, Epoch(0), encoding, roster.serial, members.collect());
            let certificate = PlacementCertificate { placement: placement.unwrap(), manager: None };
            let summary = ShareSummary {
                placement: Arc::new(key.get_signing_key().sign_record(certificate)),
                membership_state: MembershipState::Voting,
                latest_version: Version(1),
                applied_version: Version(1),
                size: 0,
                stored_bytes: 0,
                deleted: false,
                needs_write_back: false,
                has_finality: false,
                has_open_proposal: false,
                retained_bytes: 0,
                retention: Default::default(),
                is_uploading: false,
                pinned_versions: Vec::new(),
            };
            (file_id, summary)
        };
        let summaries: BTreeMap<_, _> = (0..FILE_COUNT).map(build_summary).collect();
        let list_shares = Arc::new(move |handler: &dyn Handler, caller: &Caller, request| {
            let Request::ListShares { after } = request else {
                return handler.handle_request(caller, request);
            };
            let later = summaries
                .range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
            let page = later.take(MAX_LISTED_SHARES as usize).map(|(_, it)| it.clone());
            let reply = Reply::Shares(page.collect());
            Outcome::Pending(Box::pin(async move {
                sleep(page_delay).await;
                Ok(reply)
            }))
        });
        (0..10).for_each(|server| grid.set_interceptor(server, Some(list_shares.clone())));
        (0..empty_count).for_each(|rack_index| _ = grid.add_server(rack_index));
        let operator = SimulatedManager::create(&grid, Default::default());
        let status = operator.visit_files(|_| {}).await;
        assert_eq!((status.files.total, status.unlisted_server_count), (FILE_COUNT, 0));
    });
}

#[test]
fn listings_of_over_sixteen_pages_are_read_to_their_end() {
    assert_long_listings_are_read(Duration::ZERO, 0);
}

#[test]
fn slow_listings_are_read_although_most_servers_are_empty() {
    assert_long_listings_are_read(Duration::from_secs(1), 12);
}

#[test]
fn one_run_re_signs_all_placements_of_a_busy_grid() {
    run_simulation(async {
        let grid = start_grid(20, 60, 0);
        let files = ModeledFile::create_many(&grid, 60, 4 * KIB).await;
        let old = SimulatedManager::start(&grid);
        set_server_states(&grid, &Vec::from_iter(0..10), ServerState::Draining).await;
        let is_drained = async || {
            survey_grid(&grid).await.servers[..10].iter().all(|it| it.assigned_shares == 0)
        };
        wait_until("the servers are drained", is_drained).await;
        wait_until_healthy(&grid).await;
        old.client.process.kill_process();
        let write_file = async |modeled: &ModeledFile| {
            loop {
                modeled.file.write(0, modeled.contents.clone()).await.unwrap();
                sleep(Duration::from_millis(20)).await;
            }
        };
        let (operator, key) =
            (SimulatedManager::create(&grid, Default::default()), old.client.credential.key);
        let report = tokio::select! {
            biased;
            _ = join_all(files.iter().map(write_file)) => unreachable!(),
            report = operator.resign_placements(key) => report,
        };
        assert!(report.failures.is_empty() && report.changed_count > 30, "{report:?}");
        publish_roster(&grid, |roster| roster.revoked_keys.push(key)).await;
        for modeled in &files {
            assert!(
                modeled.reopen_file(&grid).await.read(0, 4 * KIB).await.unwrap().data
                    == modeled.contents
            );
        }
    });
}

#[test]
fn file_with_only_a_write_quorum_of_shares_is_reported_and_completed() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        sleep(Duration::from_secs(5)).await;
        let disks = [0, 1, 2].map(|server| grid.get_disk(server));
        disks.iter().for_each(|disk| disk.set_capacity(disk.get_allocated_bytes()));
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let (status, _manager) = (survey_grid(&grid).await, SimulatedManager::start(&grid));
        assert!(status.files.degraded == 1 && !status.can_lose_two_racks);

        grid.kill_server(9);
        assert_eq!(survey_grid(&grid).await.files.unwritable, 1);
        grid.start_server(9);
        disks.iter().for_each(|disk| disk.set_capacity(1 << 40));
        wait_until_healthy(&grid).await;
        grid.kill_server(9);
        modeled.file.write(0, "next").await.unwrap();
    });
}
