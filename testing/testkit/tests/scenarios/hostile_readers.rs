//! A client without the file's key cannot use leases to block writers for good.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use truckee_client::LeaseMode::{Exclusive, Shared};
use truckee_client::{Error, File};
use truckee_protocol::{
    ClientId, Epoch, FileRequest, LeaseClaim, LeaseRequest, MAX_FILE_LEASES, MIN_READER_EXCLUSION,
    Refusal, Reply, Request, Response,
};
use truckee_testkit::{SimulatedClient, SimulatedGrid, run_simulation};
use truckee_transport::Lane;

use crate::support::{create_filled_file, reopen_file, start_grid};

/// Sends `request` to all servers of `file` without its key, and returns the first one's response.
async fn send_without_key(
    grid: &SimulatedGrid,
    client: &SimulatedClient,
    file: &File,
    request: LeaseRequest,
) -> Response {
    let request = FileRequest::Lease { epoch: Epoch::default(), request };
    let request = Request::File(file.get_capability().get_file_id(), request);
    let send_request = |server| {
        client.get_pool().send(grid.get_server_id(server), Lane::Interactive, request.clone(), None)
    };
    join_all(grid.list_holders(file).into_iter().map(send_request)).await.remove(0).unwrap()
}

async fn fetch_claim(grid: &SimulatedGrid, client: &SimulatedClient, file: &File) -> LeaseClaim {
    match send_without_key(grid, client, file, LeaseRequest::List).await {
        Ok(Reply::Leases(claims)) => LeaseClaim::clone(&claims[0]),
        other => panic!("expected a list of leases, got {other:?}"),
    }
}

#[test]
fn each_break_excludes_a_returning_reader_for_twice_as_long() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, _) = create_filled_file(&grid, 4).await;
        let capability = file.get_capability().to_read().unwrap();
        let acquire_as_reader = async || {
            grid.create_client().open_file(&capability).await.unwrap().acquire_lease(Shared).await
        };
        for factor in [1, 2, 4] {
            let lease = acquire_as_reader().await.unwrap();
            assert!(matches!(file.write(0, "lost").await, Err(Error::Leased { .. })));
            file.break_leases().await.unwrap();
            sleep(factor * MIN_READER_EXCLUSION - Duration::from_secs(1)).await;
            assert!(lease.is_lost());
            assert!(matches!(acquire_as_reader().await, Err(Error::Leased { .. })));
            file.write(0, "next").await.unwrap();
            reopen_file(&grid, &file).await.acquire_lease(Shared).await.unwrap().release().await;
            sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn reader_that_fills_the_table_leaves_room_for_writers() {
    run_simulation(async {
        let grid = start_grid(10, 2);
        let ((file, _), reader) = (create_filled_file(&grid, 4).await, grid.create_client());
        let handle = reader.open_file(&file.get_capability().to_read().unwrap()).await.unwrap();
        let _lease = handle.acquire_lease(Shared).await.unwrap();
        let claim = fetch_claim(&grid, &reader, &file).await;
        let renewals = (1..=MAX_FILE_LEASES as u64).map(ClientId).map(|client_id| {
            let request = LeaseRequest::Renew(Arc::new(LeaseClaim { client_id, ..claim.clone() }));
            send_without_key(&grid, &reader, &file, request)
        });
        assert!(
            join_all(renewals).await.iter().any(|it| matches!(it, Err(Refusal::Overloaded(_))))
        );
        file.break_leases().await.unwrap();
        file.acquire_lease(Exclusive).await.unwrap();
    });
}

#[test]
fn reader_with_the_writers_credential_cannot_change_its_lease() {
    run_simulation(async {
        let grid = start_grid(10, 3);
        let ((other, _), client) = (create_filled_file(&grid, 4).await, grid.create_client());
        let file = client.open_file(other.get_capability()).await.unwrap();
        let lease = file.acquire_lease(Exclusive).await.unwrap();
        let claim = fetch_claim(&grid, &client, &file).await;
        let (client_id, generation) = (claim.client_id, u64::MAX);
        let renewal =
            LeaseRequest::Renew(Arc::new(LeaseClaim { generation, mode: Shared, ..claim }));
        let release = LeaseRequest::Release { client_id, generation };
        send_without_key(&grid, &client, &file, release).await.unwrap();
        let response = send_without_key(&grid, &client, &file, renewal.clone()).await;
        assert_eq!(response, Err(Refusal::Forbidden));
        assert_eq!(other.list_leases().await.unwrap()[0].mode, Exclusive);

        lease.release().await;
        send_without_key(&grid, &client, &file, renewal).await.unwrap();
        file.acquire_lease(Exclusive).await.unwrap();
    });
}
