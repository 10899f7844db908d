//! Admission, revocation and the spread of rosters.

use std::time::Duration;

use tokio::time::sleep;
use truckee_protocol::{Reply, Role, Roster, RosterError, ServerEntry, ServerState};
use truckee_transport::*;

use crate::support::*;

#[test]
fn cell_adopts_only_a_newer_roster_from_its_authority() {
    let cell = create_cell(sign_roster(2, |_| {}));
    let changes = cell.subscribe();
    let forged = create_key(OTHER).sign_record(sign_roster(9, |_| {}).content);
    assert_eq!(cell.offer_roster(forged), Err(RosterError::WrongSignature));
    assert_eq!(cell.offer_roster(sign_roster(2, |roster| roster.servers.clear())), Ok(false));
    assert!(!changes.has_changed().unwrap());
    assert_eq!(cell.offer_roster(sign_roster(3, |_| {})), Ok(true));
    assert_eq!((cell.get().serial, changes.borrow().serial), (3, 3));
}

#[tokio::test(start_paused = true)]
async fn only_valid_credentials_and_live_servers_are_admitted() {
    let grid = Grid::new(echo_request);
    let revoked_key = create_key(OTHER).get_public_key();
    grid.roster
        .offer_roster(sign_roster(2, |roster| roster.revoked_keys.push(revoked_key)))
        .unwrap();
    for (key, credential, expected) in [
        (CLIENT, issue_credential(AUTHORITY, CLIENT, Role::Manager), Ok(Role::Manager)),
        (SERVER, None, Ok(Role::Server)),
        (CLIENT, None, Err(Rejection::UnknownServer)),
        (CLIENT, issue_credential(OTHER, CLIENT, Role::Client), Err(Rejection::WrongAuthority)),
        (CLIENT, issue_credential(AUTHORITY, FILE, Role::Client), Err(Rejection::WrongKey)),
        (CLIENT, issue_credential(AUTHORITY, CLIENT, Role::Server), Err(Rejection::WrongRole)),
        (OTHER, issue_credential(AUTHORITY, OTHER, Role::Client), Err(Rejection::Revoked)),
    ] {
        let response = grid.create_pool_for(key, credential).probe(get_server_id()).await;
        let role = grid.handler.calls.lock().pop().map(|(caller, _)| caller.role);
        assert_eq!(role, expected.ok());
        assert_eq!(response.err(), expected.err().map(CallError::Rejected));
    }
}

#[tokio::test(start_paused = true)]
async fn rosters_precede_later_frames_in_both_directions() {
    let grid = Grid::new(echo_request);
    let long_lived = grid.create_pool();
    for serial in 2..10 {
        let pool = if serial < 6 { grid.create_pool() } else { long_lived.clone() };
        let cells = [pool.get_roster_cell(), grid.roster.clone()];
        cells[serial as usize % 2].offer_roster(sign_roster(serial, |_| {})).unwrap();
        pool.probe(get_server_id()).await.unwrap().unwrap();
        assert_eq!(cells.map(|cell| cell.get().serial), [serial; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn large_roster_spreads_over_idle_connections() {
    let grid = Grid::new(echo_request);
    let pools = [grid.create_pool(), grid.create_pool()];
    for pool in &pools {
        pool.probe(get_server_id()).await.unwrap().unwrap();
    }
    // At every limit, a roster is larger than the largest request.
    let roster = sign_roster(2, |roster| {
        roster.revoked_keys = vec![create_key(OTHER).get_public_key(); 32768];
        roster.servers.extend((1..8192_u16).map(|index| {
            let mut entry = create_largest_entry(index);
            entry.id.0.0[..2].copy_from_slice(&index.to_le_bytes());
            entry
        }));
    });
    pools[0].get_roster_cell().offer_roster(roster).unwrap();
    sleep(Duration::from_millis(1)).await;
    assert_eq!(pools[1].get_roster().serial, 2);
}

#[tokio::test(start_paused = true)]
async fn server_sends_another_the_roster_only_if_it_is_needed_for_a_request() {
    let grid = Grid::new(echo_request);
    let pool = grid.create_pool_for(SERVER, None);
    pool.probe(get_server_id()).await.unwrap().unwrap();
    let cells = [pool.get_roster_cell(), grid.roster.clone()];
    let sign_large_roster = |serial| {
        sign_roster(serial, |roster| {
            roster.revoked_keys = vec![create_key(OTHER).get_public_key(); 100]
        })
    };
    for cell in &cells {
        cell.offer_roster(sign_large_roster(2)).unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    pool.probe(get_server_id()).await.unwrap().unwrap();
    let traffic = pool.get_traffic();
    assert!(traffic.bytes_sent + traffic.bytes_received < 1000, "{traffic:?}");
    for (serial, cell) in (3..).zip(&cells) {
        cell.offer_roster(sign_large_roster(serial)).unwrap();
        sleep(Duration::from_millis(1)).await;
        pool.probe(get_server_id()).await.unwrap().unwrap();
        assert_eq!(cells.each_ref().map(RosterCell::get_serial), [serial; 2]);
    }
}

fn create_largest_entry(index: u16) -> ServerEntry {
    let entry = create_entry(OTHER, &format!("{index:0258}:1"));
    ServerEntry {
        name: format!("{index:064}"),
        rack: "r".repeat(64),
        host: Some("h".repeat(64)),
        ..entry
    }
}

#[tokio::test(start_paused = true)]
async fn new_server_is_admitted_by_the_roster_that_it_brings() {
    let grid = Grid::new(echo_request);
    let pool = grid.create_pool_for(OTHER, None);
    let roster = sign_roster(2, |roster| roster.servers.push(create_entry(OTHER, "memory:2")));
    pool.get_roster_cell().offer_roster(roster).unwrap();
    assert_eq!(pool.probe(get_server_id()).await, Ok(Ok(Reply::Done)));
    assert_eq!(grid.roster.get().serial, 2);
}

#[tokio::test(start_paused = true)]
async fn revoking_a_credential_closes_its_connection_but_finishes_started_requests() {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let grid = Grid::new(move |_| {
        let sender = sender.clone();
        Outcome::Pending(Box::pin(async move {
            sleep(Duration::from_secs(10)).await;
            sender.send(()).unwrap();
            Ok(Reply::Done)
        }))
    });
    let pool = grid.create_pool();
    let response = pool.probe(get_server_id());
    sleep(Duration::from_millis(1)).await;
    let key = create_key(CLIENT).get_public_key();
    grid.roster.offer_roster(sign_roster(2, |roster| roster.revoked_keys.push(key))).unwrap();
    assert_eq!(response.await, Err(CallError::Rejected(Rejection::Revoked)));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(receiver.try_recv(), Ok(()));
}

#[tokio::test(start_paused = true)]
async fn lost_server_is_disconnected() {
    let grid = Grid::new(|_| reply_after(Duration::from_secs(10), Ok(Reply::Done)));
    let (pool, server) = (grid.create_pool(), get_server_id());
    let response = pool.probe(server);
    sleep(Duration::from_millis(1)).await;
    let roster = sign_roster(2, |roster| roster.servers[0].state = ServerState::Lost);
    pool.get_roster_cell().offer_roster(roster).unwrap();
    assert_eq!(response.await, Err(CallError::RevokedServer));
    assert_eq!(pool.probe(server).await, Err(CallError::RevokedServer));
    assert_eq!(pool.estimate_latency(server), None);
}

/// The side with `serial` 2 has a permanent change that the other side's roster 3 lacks.
#[tokio::test(start_paused = true)]
async fn connection_fails_if_the_newer_roster_undoes_a_permanent_change() {
    let add_server = |roster: &mut Roster| roster.servers.push(create_entry(OTHER, "memory:2"));
    let finalize = |roster: &mut Roster| roster.feature_level = 1;
    type RosterEdit<'a> = &'a dyn Fn(&mut Roster);
    let cases: [(RosterEdit, RosterEdit); 4] = [
        (&finalize, &|_| {}),
        (&|roster| roster.revoked_keys.push(create_key(OTHER).get_public_key()), &|_| {}),
        (
            &|roster| (add_server(roster), roster.servers[1].state = ServerState::Lost).0,
            &add_server,
        ),
        (&|roster| (add_server(roster), finalize(roster)).0, &finalize),
    ];
    for (index, (edit_older, edit_newer)) in cases.into_iter().enumerate() {
        for is_server_older in [true, false] {
            let grid = Grid::new(echo_request);
            let pool = grid.create_pool();
            let mut cells = [pool.get_roster_cell(), grid.roster.clone()];
            cells.rotate_left(is_server_older.into());
            cells[0].offer_roster(sign_roster(2, edit_older)).unwrap();
            cells[1].offer_roster(sign_roster(3, edit_newer)).unwrap();
            let message = pool.probe(get_server_id()).await.expect_err("diverged").to_string();
            assert!(message.contains("two copies of the grid's directory"), "{index}: {message}");
            assert_eq!(cells.each_ref().map(RosterCell::get_serial), [2, 3]);
            assert!(!is_server_older || grid.handler.calls.lock().is_empty());
        }
    }
}

/// Bug 352. The handshake compares only serials, so the client would apply the retention rules of level 0.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the client has connected with a lower feature level")]
async fn client_with_an_equal_serial_is_refused_or_gets_the_feature_level() {
    let grid = Grid::new(echo_request);
    let pool = grid.create_pool();
    grid.roster.offer_roster(sign_roster(2, |roster| roster.feature_level = 1)).unwrap();
    pool.get_roster_cell().offer_roster(sign_roster(2, |_| {})).unwrap();
    let is_connected = pool.probe(get_server_id()).await.is_ok();
    let has_level = pool.get_roster().feature_level == 1;
    assert!(has_level || !is_connected, "the client has connected with a lower feature level");
}
