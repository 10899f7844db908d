//! Servers that lie to the manager.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use truckee_client::{Encoding, Version};
use truckee_format::{Entropy, FileId, SigningKey};
use truckee_manager::{ManagerOptions, MoveReason};
use truckee_protocol::{
    Epoch, FileRequest, Incarnation, Member, MembershipState, Placement, PlacementCertificate,
    Refusal, Reply, Request, Role, ServerStatus, ShareSummary,
};
use truckee_testkit::{Coalition, Liar, Lie, PowerLoss, SimulatedGrid, Strategy, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

fn install_liars(grid: &SimulatedGrid, servers: &[usize], strategy: &Strategy) {
    let coalition = Coalition::default();
    for server in servers {
        grid.set_interceptor(
            *server,
            Some(Liar::new(strategy.clone(), &coalition, grid.fork_generator())),
        );
        grid.get_network().reset_connections(grid.get_node(*server), 100);
    }
}

/// Returns whether any of 20 new files gets a share on `server`.
async fn is_placed_on(grid: &SimulatedGrid, server: usize) -> bool {
    let files = ModeledFile::create_many(grid, 20, KIB).await;
    files.iter().any(|modeled| grid.list_holders(&modeled.file).contains(&server))
}

#[test]
fn servers_that_alter_data_are_named_with_evidence_and_replaced() {
    let lies = [Lie::CorruptBlocks, Lie::ForgeSegments, Lie::SwapPositions];
    for (lie, percent) in lies.into_iter().flat_map(|lie| [(lie, 100), (lie, 30)]) {
        run_simulation(async {
            let grid = start_grid(14, 14, percent);
            let files = ModeledFile::create_many(&grid, 3, 64 * KIB).await;
            let mut liars = grid.list_holders(&files[0].file)[..2].to_vec();
            liars.sort_unstable();
            install_liars(&grid, &liars, &Strategy { percent, ..Strategy::from_lie(lie) });
            let manager = SimulatedManager::start(&grid);
            wait_until("both are caught", async || manager.list_quarantined_servers() == liars)
                .await;
            sleep(REPAIR_DELAY).await;
            wait_until_healthy(&grid).await;
            // Another process learns the evidence through the manager's announcement.
            let status = survey_grid(&grid).await;
            for server in liars.iter().map(|server| &status.servers[*server]) {
                let evidence = server.evidence.as_ref().unwrap();
                let names_file = |it: &ModeledFile| {
                    evidence.contains(&it.file.get_capability().get_file_id().to_string())
                };
                assert!(files.iter().any(names_file), "{evidence}");
                assert!(
                    evidence.contains("version 1 segment ")
                        && evidence.contains(": expected hash "),
                    "{evidence}"
                );
                assert_eq!(server.assigned_shares, 0);
            }
            for modeled in &files {
                modeled.assert_intact(&grid).await;
            }
        });
    }
}

#[test]
fn quarantined_servers_do_not_count_toward_a_write_quorum() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create(&grid, 32 * KIB).await;
        install_liars(&grid, &[0, 1], &Strategy::from_lie(Lie::CorruptBlocks));
        let manager = SimulatedManager::start(&grid);
        wait_until("both are caught", async || manager.list_quarantined_servers() == [0, 1]).await;
        sleep(REPAIR_DELAY).await;
        for (server, expected_count) in [(2, 0), (3, 1)] {
            grid.kill_server(server);
            assert_eq!(survey_grid(&grid).await.files.unwritable, expected_count);
        }
    });
}

#[test]
fn quarantine_outlasts_a_restart_of_its_manager() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let modeled = ModeledFile::create(&grid, 32 * KIB).await;
        let liars = &grid.list_holders(&modeled.file)[..1];
        install_liars(&grid, liars, &Strategy::from_lie(Lie::CorruptBlocks));
        let client = grid.create_client_with_role(Role::Manager);
        // The second run is shorter than a probe interval.
        for run_seconds in [60.0, 0.5, 5.0] {
            let manager = SimulatedManager::from_client(client.clone(), build_manager_options());
            let Err(_) = timeout(Duration::from_secs_f64(run_seconds), manager.run()).await;
            assert_eq!(manager.list_quarantined_servers(), liars);
            assert!(!modeled.list_holders(&grid).await.contains(&liars[0]));
            sleep(Duration::from_secs(600)).await;
            assert!(survey_grid(&grid).await.managers.is_empty());
        }
    });
}

#[test]
fn clients_avoid_a_quarantined_server_after_every_process_has_restarted() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let modeled = ModeledFile::create(&grid, 32 * KIB).await;
        let liar = grid.list_holders(&modeled.file)[0];
        install_liars(&grid, &[liar], &Strategy::from_lie(Lie::CorruptBlocks));
        let manager = SimulatedManager::start(&grid);
        wait_until("the liar is caught", async || manager.list_quarantined_servers() == [liar])
            .await;
        sleep(REPAIR_DELAY).await;
        manager.client.process.kill_process();
        (0..20).for_each(|server| grid.cut_power(server, PowerLoss::DropUnsynced));
        grid.start_stopped_servers();
        sleep(Duration::from_secs(600)).await;

        assert!(!is_placed_on(&grid, liar).await);
        let status = survey_grid(&grid).await;
        assert!(status.managers.is_empty() && status.servers[liar].evidence.is_some());
        publish_roster(&grid, |roster| roster.revoked_keys.push(manager.client.credential.key))
            .await;
        assert!(is_placed_on(&grid, liar).await);
        assert!(survey_grid(&grid).await.servers[liar].evidence.is_none());
    });
}

#[test]
fn two_liars_cannot_keep_clients_off_an_honest_server() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let honest_server = grid.get_server_id(10);
        let accuse = move |handler: &dyn Handler, caller: &Caller, request: Request| match handler
            .handle_request(caller, request)
        {
            Outcome::Ready(Ok(Reply::Status(status))) => {
                Outcome::Ready(Ok(Reply::Status(ServerStatus { has_quarantines: true, ..status })))
            }
            Outcome::Ready(Ok(Reply::Quarantines(_))) => {
                Outcome::Ready(Ok(Reply::Quarantines(vec![honest_server; 10])))
            }
            outcome => outcome,
        };
        (0..2).for_each(|server| grid.set_interceptor(server, Some(Arc::new(accuse))));
        assert!(is_placed_on(&grid, 10).await);
    });
}

#[test]
fn liars_on_a_busy_file_are_named() {
    let evasive_lies = vec![Lie::CorruptBlocks, Lie::DenyHistory, Lie::ReplayVersions];
    for lies in [vec![Lie::WithholdReplies], evasive_lies] {
        run_simulation(async {
            let grid = start_grid(10, 10, 0);
            let modeled = ModeledFile::create(&grid, 32 * KIB).await;
            install_liars(&grid, &[9], &Strategy { lies, percent: 100, is_per_caller: false });
            let manager = SimulatedManager::start(&grid);
            wait_until("the liar is named", async || {
                for _ in 0..2 {
                    modeled.file.write(0, "take").await.unwrap();
                    sleep(Duration::from_millis(100)).await;
                }
                manager.list_quarantined_servers() == [9]
            })
            .await;
        });
    }
}

#[test]
fn no_lie_stops_a_repair_or_evicts_an_honest_server() {
    for (seed, lie) in (0..).zip(Lie::list_all()) {
        run_simulation(async {
            println!("{lie:?}");
            let grid = start_grid(14, 14, seed);
            let mut modeled = ModeledFile::create(&grid, 32 * KIB).await;
            let holders = grid.list_holders(&modeled.file);
            let (liars, dead, honest) = (&holders[..2], holders[2], &holders[3..]);
            install_liars(&grid, liars, &Strategy::from_lie(*lie));
            grid.kill_server(dead);
            let manager = SimulatedManager::start(&grid);
            for step in 0..60 {
                modeled.contents[step] = 0;
                modeled.file.write(step as u64, vec![0]).await.unwrap();
                sleep(Duration::from_secs(2)).await;
            }
            assert!(manager.list_quarantined_servers().iter().all(|server| liars.contains(server)));
            assert!(manager.count_all_moves() <= 3, "{:?}", manager.get_progress());
            let file = modeled.reopen_file(&grid).await;
            assert!(!grid.list_holders(&file).contains(&dead));
            assert_eq!(grid.list_holders(&file)[3..], *honest);
            assert!(file.read(0, 32 * KIB).await.unwrap().data == modeled.contents);
        });
    }
}

/// Passes each page of the listing of `server` through `edit`.
fn edit_listing(
    grid: &SimulatedGrid,
    server: usize,
    edit: impl Fn(Option<FileId>, &mut Vec<ShareSummary>) + Send + Sync + 'static,
) {
    let intercept = move |handler: &dyn Handler, caller: &Caller, request: Request| {
        let Request::ListShares { after } = request else {
            return handler.handle_request(caller, request);
        };
        let Outcome::Ready(Ok(Reply::Shares(mut page))) = handler.handle_request(caller, request)
        else {
            panic!("a listing is answered at once");
        };
        edit(after, &mut page);
        Outcome::Ready(Ok(Reply::Shares(page)))
    };
    grid.set_interceptor(server, Some(Arc::new(intercept)));
}

#[test]
fn false_listings_neither_hide_a_file_nor_move_honest_shares() {
    let edits: [fn(&mut Vec<ShareSummary>); 5] = [
        Vec::clear,
        |page| page.iter_mut().for_each(|summary| summary.deleted = true),
        |page| page.iter_mut().for_each(|summary| summary.latest_version = Version(0)),
        |page| {
            page.iter_mut()
                .for_each(|it| (it.latest_version, it.stored_bytes) = (Version(u64::MAX), u64::MAX))
        },
        |page| {
            page.iter_mut()
                .for_each(|it| Arc::make_mut(&mut it.placement).content.placement.epoch = Epoch(9))
        },
    ];
    for edit in edits {
        run_simulation(async {
            let grid = start_grid(12, 12, 0);
            let modeled = ModeledFile::create(&grid, 32 * KIB).await;
            let holders = grid.list_holders(&modeled.file);
            holders[..2]
                .iter()
                .for_each(|server| edit_listing(&grid, *server, move |_, page| edit(page)));
            grid.kill_server(holders[2]);
            let manager = SimulatedManager::start(&grid);
            sleep(Duration::from_secs(60)).await;
            assert_eq!((manager.count_moves(MoveReason::Dead), manager.count_all_moves()), (1, 1));
            assert_eq!(survey_grid(&grid).await.files.total, 1);
            modeled.assert_intact(&grid).await;
        });
    }
}

#[test]
fn endless_listing_of_invented_files_is_cut_off() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let modeled = ModeledFile::create(&grid, 32 * KIB).await;
        let (roster, entropy) = (grid.get_roster(), Entropy::from_seed([0; 32]));
        let invent_file = |_| {
            let key = SigningKey::generate(&entropy);
            let members =
                roster.servers[..10].iter().map(|it| Member::new(it, Incarnation::CREATED));
            let file_id = FileId(key.get_public_key());
            let placement =
                Placement::new(file_id, Epoch(0), Encoding::default(), 1, members.collect());
            let certificate = PlacementCertificate { placement: placement.unwrap(), manager: None };
            ShareSummary {
                placement: Arc::new(key.sign_record(certificate)),
                membership_state: MembershipState::Voting,
                latest_version: Version(1),
                applied_version: Version(1),
                size: 1,
                stored_bytes: 1 << 40,
                deleted: false,
                needs_write_back: false,
                has_finality: false,
                has_open_proposal: false,
                retained_bytes: 0,
                retention: Default::default(),
                is_uploading: false,
                pinned_versions: Vec::new(),
            }
        };
        let mut invented: Vec<_> = (0..1000).map(invent_file).collect();
        invented.sort_by_key(|summary| summary.placement.file_id);
        let (invented, page_count) = (Arc::new(invented), Arc::new(AtomicU64::new(0)));
        for server in 0..2 {
            let (invented, page_count) = (invented.clone(), page_count.clone());
            edit_listing(&grid, server, move |after, page| {
                page_count.fetch_add(1, Ordering::Relaxed);
                let rest =
                    invented.iter().filter(|summary| Some(summary.placement.file_id) > after);
                *page = rest.take(2).cloned().collect();
            });
        }
        let status = survey_grid(&grid).await;
        assert!(page_count.load(Ordering::Relaxed) < 40);
        assert!(
            status.can_lose_two_racks && status.files.total == 1 && status.files.unconfirmed > 0
        );

        let manager = SimulatedManager::start(&grid);
        grid.kill_server(grid.list_holders(&modeled.file).into_iter().max().unwrap());
        sleep(Duration::from_secs(60)).await;
        assert_eq!((manager.count_all_moves(), manager.list_quarantined_servers()), (1, vec![]));
    });
}

#[test]
fn target_that_stalls_or_only_claims_to_copy_is_passed_over() {
    for claims_success in [false, true] {
        run_simulation(async {
            let grid = start_grid(10, 10, 0);
            let modeled = ModeledFile::create(&grid, 32 * KIB).await;
            let liar = grid.add_server(10);
            let intercept =
                move |handler: &dyn Handler, caller: &Caller, request: Request| match request {
                    Request::File(_, FileRequest::ReadRange { .. }) => {
                        Outcome::Ready(Err(Refusal::Damaged))
                    }
                    Request::File(_, FileRequest::PrepareTarget { .. }) if !claims_success => {
                        Outcome::Ready(Err(Refusal::Overloaded("requests".into())))
                    }
                    request => handler.handle_request(caller, request),
                };
            grid.set_interceptor(liar, Some(Arc::new(intercept)));
            // The honest target shares a rack with a member, so it is the second choice.
            let honest = grid.add_server(1);
            grid.kill_server(0);
            let manager = SimulatedManager::start(&grid);
            sleep(Duration::from_secs(120)).await;
            let holders = modeled.list_holders(&grid).await;
            assert!(holders.contains(&honest) && !holders.contains(&liar));
            assert_eq!(manager.count_all_moves(), 1);
        });
    }
}

#[test]
fn server_that_drops_every_share_cannot_cause_endless_moves() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create(&grid, 32 * KIB).await;
        let intercept = |handler: &dyn Handler, caller: &Caller, request: Request| match request {
            Request::ListShares { .. } => Outcome::Ready(Ok(Reply::Shares(Vec::new()))),
            Request::File(_, FileRequest::Inspect) if caller.role == Role::Manager => {
                Outcome::Ready(Err(Refusal::NoSuchShare))
            }
            request => handler.handle_request(caller, request),
        };
        let options =
            ManagerOptions { audit_interval: Duration::from_secs(60), ..build_manager_options() };
        let manager = SimulatedManager::start_with_options(&grid, options);
        let mut was_quarantined = false;
        for _ in 0..200 {
            wipe_server(&grid, 0);
            grid.set_interceptor(0, Some(Arc::new(intercept)));
            sleep(Duration::from_secs(5)).await;
            was_quarantined |= manager.list_quarantined_servers() == [0];
        }
        assert!(was_quarantined);
        assert!(manager.count_all_moves() <= 10, "{:?}", manager.get_progress());
    });
}
