//! Leases that reach at most f honest servers, so that every write quorum needs a liar.

use super::*;
use crate::support::drop_request;

/// Runs a client that dies after `servers` have granted its shared lease.
async fn run_dying_reader(fixture: &Fixture, servers: &[usize]) {
    let (grid, reader) = (&fixture.grid, fixture.grid.create_client());
    let file = reader.open_file(fixture.rival.get_capability()).await.unwrap();
    let mut unreached = fixture.servers.clone();
    unreached.retain(|server| !servers.contains(server));
    drop_requests(grid, &unreached, |request| matches!(request, FileRequest::Lease { .. }));
    reader.process.spawn_task(async move { file.acquire_lease(Shared).await.map(drop) });
    sleep(SECOND / 10).await;
    reader.process.kill_process();
    drop_requests(grid, &unreached, |_| false);
}

#[test]
fn write_outlasts_one_leased_share_beside_a_liar_that_only_promises() {
    run_simulation(async {
        let fixture = Fixture::start_with_racks(4, 60).await;
        run_dying_reader(&fixture, &fixture.servers[..1]).await;
        drop_requests(&fixture.grid, &fixture.servers[9..], |request| {
            matches!(request, FileRequest::Propose { .. } | FileRequest::Confirm { .. })
        });
        fixture.holder.write(0, vec![1; 4096]).await.map_err(|error| error.to_string()).unwrap();
    });
}

#[test]
fn shared_lease_outlasts_a_dead_writer_and_two_fences_beside_two_liars() {
    run_simulation(async {
        let fixture = Fixture::start(61).await;
        run_dying_reader(&fixture, &fixture.servers[8..]).await;
        fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), 6).await;
        let claim_proposal = |handler: &dyn Handler, caller: &Caller, request: Request| {
            let Request::File(_, FileRequest::Lease { .. } | FileRequest::ReadHead(_)) = request
            else {
                return drop_request();
            };
            map_response(handler.handle_request(caller, request), |mut response| {
                if let Ok(Reply::LeaseUpdated { fence_version, .. }) = &mut response {
                    *fence_version = Version(2);
                }
                response
            })
        };
        let file = fixture.open_file(true).await;
        for server in &fixture.servers[6..8] {
            fixture.grid.set_interceptor(*server, Some(Arc::new(claim_proposal)));
        }
        file.acquire_lease(Shared).await.map(drop).map_err(|error| error.to_string()).unwrap();
    });
}
