//! A version expires without a later root, but never by a minority of the clocks.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{DEFAULT_VERSION_RETENTION, Error, Version};
use truckee_protocol::Reply;
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler};

use super::fixture::{FILE_BYTES, Fixture, SWEEP_TIME};
use crate::support::map_response;

fn pass_expiry(fixture: &Fixture) {
    fixture.grid.get_wall_clock().advance_time(DEFAULT_VERSION_RETENTION + Duration::from_secs(1));
}

#[test]
fn automatic_versions_expire_and_named_ones_stay() {
    run_simulation(async {
        let mut fixture = Fixture::start(10).await;
        let (absent_server, server) = (fixture.holders[0], fixture.holders[1]);
        let version_bytes = fixture.measure_record_bytes(server).await;
        fixture.grid.kill_server(absent_server);
        fixture.save_range(0, FILE_BYTES).await;
        fixture.save_range(0, FILE_BYTES).await;
        let named_version = fixture.file.keep_version("approved").await.unwrap();
        pass_expiry(&fixture);
        sleep(SWEEP_TIME).await;
        // It has missed version 2, which its peers have freed.
        fixture.grid.start_server(absent_server);
        sleep(SWEEP_TIME).await;

        fixture.versions = [(named_version, fixture.contents.clone())].into();
        fixture.assert_versions_sound().await;
        for server in [absent_server, server] {
            fixture.assert_sharing(server, version_bytes).await;
            assert_eq!(fixture.inspect_retention(server).await.missing_versions, []);
            assert_eq!(fixture.fetch_health(server).await.describe_problem(), None);
        }
        let result = fixture.file.open_version(Version(2)).await.map(drop);
        assert!(matches!(result, Err(Error::VersionNotRetained { .. })), "{result:?}");
    });
}

#[test]
fn share_frees_a_version_only_if_a_majority_agrees() {
    run_simulation(async {
        let mut fixture = Fixture::start(10).await;
        fixture.save_range(0, FILE_BYTES).await;
        let deny_expiry = |handler: &dyn Handler, caller: &Caller, request| {
            map_response(handler.handle_request(caller, request), |mut response| {
                if let Ok(Reply::PeerShare { report, .. }) = &mut response {
                    report.retention.expired_versions.clear();
                }
                response
            })
        };
        let Fixture { grid, holders, .. } = &fixture;
        holders[5..].iter().for_each(|it| grid.set_interceptor(*it, Some(Arc::new(deny_expiry))));
        pass_expiry(&fixture);
        sleep(SWEEP_TIME).await;
        assert_eq!(fixture.inspect_retention(holders[0]).await.stored_versions, [Version(1)]);
        grid.set_interceptor(holders[5], None);
        sleep(SWEEP_TIME).await;
        assert_eq!(fixture.inspect_retention(holders[0]).await.stored_versions, []);
    });
}

#[test]
fn copies_that_fast_clocks_have_freed_are_rebuilt() {
    run_simulation(async {
        let mut fixture = Fixture::start(10).await;
        fixture.save_range(0, FILE_BYTES).await;
        let Fixture { grid, holders, .. } = &fixture;
        for (offset_seconds, expected) in [(8 * 86_400, &[][..]), (0, &[Version(1)])] {
            for server in &holders[..6] {
                grid.get_network().set_clock_offset(grid.get_node(*server), offset_seconds);
            }
            sleep(3 * SWEEP_TIME).await;
            for server in &holders[..6] {
                assert_eq!(fixture.inspect_retention(*server).await.stored_versions, expected);
            }
        }
        fixture.assert_versions_sound().await;
    });
}
