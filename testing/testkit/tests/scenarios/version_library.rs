//! Retained versions through the library: which edits retain, what that costs, and the operations on them.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use tokio::time::sleep;
use truckee_client::{
    DEFAULT_VERSION_RETENTION, Edit, Encoding, Error, File, Retention, ShareState, StreamPosition,
    Version,
};
use truckee_format::View;
use truckee_protocol::{FileRequest, Reply, Request, Role};
use truckee_testkit::{GridOptions, Lie, SimulatedGrid, Strategy, WallClock, run_simulation};
use truckee_transport::{Caller, Handler};

use crate::liars::install_liars;
use crate::round_trips::{count_round_trips, start_uniform_grid};
use crate::support::{
    KIB, MIB, RACK_COUNTS, assert_contents, assert_shares_sound, create_filled_file, drop_requests,
    map_response, reopen_file, start_grid, wait_until_current,
};

fn start_save() -> Edit {
    Edit::new().retain_parent(Retention::Always)
}

async fn save_segment(file: &File, byte: u8) {
    file.commit(start_save().write(0, vec![byte; 4096])).await.unwrap();
}

async fn list_numbers(file: &File) -> Vec<u64> {
    file.list_versions().await.unwrap().iter().map(|retained| retained.version.0).collect()
}

async fn assert_version(file: &File, version: u64, expected: &[u8]) {
    let reader = file.open_version(Version(version)).await.unwrap();
    assert!(reader.read(0, u64::MAX).await.unwrap() == expected, "version {version} differs");
}

/// Makes `servers` pass each reply through `convert`.
fn convert_replies(grid: &SimulatedGrid, servers: &[usize], convert: fn(&Request, &mut Reply)) {
    let intercept = move |handler: &dyn Handler, caller: &Caller, request: Request| {
        map_response(handler.handle_request(caller, request.clone()), move |mut response| {
            response.iter_mut().for_each(|reply| convert(&request, reply));
            response
        })
    };
    servers.iter().for_each(|server| grid.set_interceptor(*server, Some(Arc::new(intercept))));
}

#[test]
fn each_mode_retains_only_what_it_names() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (own, _) = create_filled_file(&grid, 64 * KIB).await;
        let other = reopen_file(&grid, &own).await;
        let start_edit = || Edit::new().retain_parent(Retention::AfterOtherClient);
        let cases = [
            (&own, start_edit().write(0, "own bytes"), false),
            (&other, Edit::new().set_metadata("mode"), false),
            (&own, start_edit().write(0, "still own bytes"), false),
            (&other, Edit::new().write(0, "colleague"), false),
            (&own, start_edit().append("append"), false),
            (&own, start_edit().write(0, "first overwrite"), true),
            (&own, start_edit().write(0, "second overwrite"), false),
            (&own, start_edit().set_size(32 * KIB), true),
            (&own, start_edit().set_size(0).write(0, vec![1; 40_000]), true),
            (&own, start_save().set_size(MIB).append("growth"), false),
            (&own, start_save().zero(0, 1), true),
            (&own, start_save().set_size(0), true),
            (&own, start_save().write(0, "over an empty file"), false),
        ];
        let mut expected = Vec::new();
        for (index, (file, edit, is_retaining)) in cases.into_iter().enumerate() {
            let parent = file.read(0, 2 * MIB).await.unwrap();
            let retained_version = file.commit(edit).await.unwrap().retained_version;
            assert_eq!(retained_version, is_retaining.then_some(parent.version), "case {index}");
            expected.extend(is_retaining.then_some(parent));
        }
        let numbers: Vec<_> = expected.iter().rev().map(|parent| parent.version.0).collect();
        assert_eq!(list_numbers(&other).await, numbers);
        for parent in expected {
            assert_version(&own, parent.version.0, &parent.data).await;
        }
        assert_eq!(other.list_versions().await.unwrap()[0].writer.as_deref(), Some("vm"));
    });
}

/// Returns the round trips of edits after a creation, an own edit, two pauses and a colleague's edit.
async fn measure_round_trips(rack_count: usize, retention: Retention) -> Vec<u128> {
    let grid = start_uniform_grid(rack_count);
    let build_edit = || Edit::new().retain_parent(retention).write(0, vec![1; 4096]);
    let file = grid.create_client().allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
    file.commit(build_edit().set_size(MIB)).await.unwrap();
    let (colleague, mut counts) = (reopen_file(&grid, &file).await, Vec::new());
    colleague.check().await.unwrap();
    for (file, pause_seconds) in
        [(&file, 0), (&file, 0), (&file, 2), (&file, 100), (&colleague, 3), (&file, 3)]
    {
        sleep(Duration::from_secs(pause_seconds)).await;
        counts
            .push(count_round_trips(async { _ = file.commit(build_edit()).await.unwrap() }).await);
    }
    let expected_count = if retention == Retention::Always { counts.len() } else { 0 };
    assert_eq!(list_numbers(&file).await.len(), expected_count);
    counts
}

#[test]
fn retaining_adds_no_round_trip() {
    for rack_count in RACK_COUNTS {
        let [plain, retaining] = [Retention::Never, Retention::Always]
            .map(|retention| run_simulation(measure_round_trips(rack_count, retention)));
        assert_eq!(retaining, plain, "rack_count {rack_count}");
    }
}

#[test]
fn queued_save_retains_the_result_of_the_edit_before_it() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 3).await;
        let edits = [Edit::new().write(0, "one"), start_save().write(0, "two")];
        let edits = edits.into_iter().chain([start_save().write(0, "six")]);
        let receipts = join_all(edits.map(|edit| file.commit(edit))).await;
        for (receipt, expected) in receipts[1..].iter().zip(["one", "two"]) {
            let version = receipt.as_ref().unwrap().retained_version.unwrap();
            assert_version(&file, version.0, expected.as_bytes()).await;
        }
        let disjoint_saves = (0..3).map(|offset| file.commit(start_save().write(offset, "x")));
        for receipt in join_all(disjoint_saves).await {
            assert_eq!(receipt.unwrap().retained_version, Some(Version(4)));
        }
    });
}

#[test]
fn racing_writers_retain_every_version_that_they_replace() {
    for (seed, rack_count) in (0..8).zip(RACK_COUNTS.into_iter().cycle()) {
        run_simulation(async {
            let grid = start_grid(rack_count, seed);
            let (file, _) = create_filled_file(&grid, 1).await;
            let run_writer = async |writer_index: u8| {
                let (writer, mut saves) = (reopen_file(&grid, &file).await, Vec::new());
                for byte in 4 * writer_index..4 * writer_index + 4 {
                    let edit = start_save().write(0, vec![byte]).retry_on_conflict().append("+");
                    saves.push((writer.commit(edit).await.unwrap().version, byte));
                }
                saves
            };
            for (version, byte) in join_all((0..3).map(run_writer)).await.concat() {
                let reader = file.open_version(version).await.unwrap();
                assert_eq!(reader.read(0, 1).await.unwrap(), vec![byte], "seed {seed}");
            }
        });
    }
}

#[test]
fn keep_and_restore_move_no_data_with_two_racks_down() {
    for rack_count in [10, 40] {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, contents) = create_filled_file(&grid, 12 * MIB + 5).await;
            let holders = grid.list_holders(&file);
            wait_until_current(&file).await;
            holders[..2].iter().for_each(|server| grid.kill_server(*server));
            let replacement = grid.fork_generator().generate_bytes(5 * MIB as usize);
            let settings = start_save().set_metadata("current");
            file.write_stream(StreamPosition::Replace, &replacement[..], settings).await.unwrap();

            let restorer = reopen_file(&grid, &file).await;
            let initial_bytes = grid.get_network().count_sent_bytes();
            assert_eq!(restorer.keep_version("approved").await.unwrap(), Version(2));
            let receipt = restorer.restore_version(Version(1), Edit::new()).await.unwrap();
            sleep(Duration::from_secs(5)).await;
            let byte_count = grid.get_network().count_sent_bytes() - initial_bytes;
            assert!(byte_count < 256 * KIB, "{byte_count} bytes were sent");
            assert_eq!((receipt.version, receipt.size), (Version(4), contents.len() as u64));
            assert_eq!(file.get_status().await.unwrap().metadata, b"current");
            assert_contents(&file, &contents).await;
            assert_eq!(list_numbers(&file).await, [3, 2, 1]);

            grid.start_stopped_servers();
            assert_shares_sound(&file).await;
            holders[2..4].iter().for_each(|server| grid.kill_server(*server));
            assert_version(&file, 2, &replacement).await;
            file.restore_version(Version(3), Edit::new()).await.unwrap();
            assert_contents(&restorer, &replacement).await;
        });
    }
}

#[test]
fn takeover_settles_an_unfinished_restore() {
    for (rack_count, holder_count) in [4, 10].into_iter().flat_map(|it| [(it, 2), (it, 5), (it, 7)])
    {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, contents) = create_filled_file(&grid, 10 * MIB).await;
            file.commit(start_save().set_size(0).write(0, "short")).await.unwrap();
            let servers = &grid.list_holders(&file)[holder_count..];
            drop_requests(&grid, servers, |request| {
                matches!(request, FileRequest::Propose { .. } | FileRequest::Promise { .. })
            });
            let result = file.restore_version(Version(1), Edit::new()).await;
            servers.iter().for_each(|server| grid.set_interceptor(*server, None));
            let colleague = reopen_file(&grid, &file).await;
            let is_applied = match result {
                Err(Error::Indeterminate { pending, .. }) => {
                    colleague.resolve_write(pending).await.unwrap()
                }
                result => result.map(|_| true).unwrap(),
            };
            assert_contents(&colleague, if is_applied { &contents } else { b"short" }).await;
            assert_eq!(list_numbers(&colleague).await, [2, 1][usize::from(!is_applied)..]);
            assert_shares_sound(&colleague).await;
        });
    }
}

#[test]
fn liars_change_no_retained_version() {
    use Lie::*;
    for lie in [CorruptBlocks, CorruptRoots, ReplayVersions, DenyHistory, RefuseArbitrarily] {
        run_simulation(async {
            let grid = start_grid(10, lie as u64);
            let (file, contents) = create_filled_file(&grid, 64 * KIB).await;
            install_liars(&grid, &grid.list_holders(&file)[..2], &Strategy::from_lie(lie));
            for byte in 0..3 {
                save_segment(&reopen_file(&grid, &file).await, byte).await;
                assert_version(&reopen_file(&grid, &file).await, 1, &contents).await;
            }
            file.restore_version(Version(1), Edit::new()).await.unwrap();
            assert_eq!(list_numbers(&file).await, [4, 3, 2, 1], "{lie:?}");
            assert_contents(&file, &contents).await;
        });
    }
}

#[test]
fn ended_version_is_an_error_and_never_other_bytes() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 8 * KIB).await;
        save_segment(&file, 1).await;
        // The client's cache now has the latest version of this range.
        file.read(0, 4 * KIB).await.unwrap();
        let reader = file.open_version(Version(1)).await.unwrap();
        assert!(reader.read(0, 4 * KIB).await.unwrap() == contents[..4096]);
        assert!(file.read(0, 4 * KIB).await.unwrap().data == vec![1; 4096]);
        reopen_file(&grid, &file).await.delete_version(Version(1)).await.unwrap();
        // Servers serve any replaced version for a few seconds.
        sleep(Duration::from_secs(60)).await;
        for result in [
            reader.read(0, 4 * KIB).await.map(drop),
            file.open_version(Version(1)).await.map(drop),
            file.open_version(Version(2)).await.map(drop),
            file.open_version(Version(99)).await.map(drop),
            file.restore_version(Version(1), Edit::new()).await.map(drop),
            file.delete_version(Version(1)).await,
        ] {
            assert!(matches!(result, Err(Error::VersionNotRetained { .. })), "{result:?}");
        }
        assert_eq!(file.get_status().await.unwrap().version, Version(3));
    });
}

#[test]
fn stale_writer_deletes_a_version_that_a_colleague_has_retained() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 8 * KIB).await;
        save_segment(&reopen_file(&grid, &file).await, 1).await;
        file.delete_version(Version(1)).await.unwrap();
        assert!(list_numbers(&file).await.is_empty());
    });
}

#[test]
fn expiry_follows_the_median_clock_and_spares_named_versions() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 8 * KIB).await;
        (8..10).for_each(|server| grid.kill_server(server));
        convert_replies(&grid, &[0, 1], |_, reply| {
            if let Reply::Time { unix_ms } | Reply::Promised { unix_ms, .. } = reply {
                *unix_ms = 0;
            }
        });
        file.keep_version("approved").await.unwrap();
        save_segment(&file, 1).await;
        save_segment(&reopen_file(&grid, &file).await, 2).await;
        let (clock, margin) = (grid.get_wall_clock(), Duration::from_secs(60));
        for retained in file.list_versions().await.unwrap() {
            assert!(clock.get_time().duration_since(retained.replaced_time).unwrap() < margin);
        }
        clock.advance_time(DEFAULT_VERSION_RETENTION - margin);
        assert_eq!(list_numbers(&file).await, [3, 2, 1]);
        clock.advance_time(margin);
        assert_eq!(list_numbers(&file).await, [1]);
        let result = file.open_version(Version(2)).await.map(drop);
        assert!(matches!(result, Err(Error::VersionNotRetained { .. })), "{result:?}");
        assert_version(&file, 1, &contents).await;
    });
}

#[test]
fn read_capability_needs_a_history_credential() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 8 * KIB).await;
        save_segment(&file, 1).await;
        let capability = file.get_capability().to_read().unwrap();
        let reviewer = grid.create_client().open_file(&capability).await.unwrap();
        let result = reviewer.open_version(Version(1)).await.map(drop);
        assert!(matches!(result, Err(Error::HistoryForbidden)), "{result:?}");
        let report = reviewer.verify(|_, _| {}).await.unwrap();
        assert!(report.is_healthy() && report.skips_retained_blocks, "{report:?}");
        let backup = grid.create_client_with_role(Role::HistoryClient);
        assert_version(&backup.open_file(&capability).await.unwrap(), 1, &contents).await;
    });
}

#[test]
fn verification_finds_a_corrupt_retained_version() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 8 * KIB).await;
        save_segment(&file, 1).await;
        assert_shares_sound(&file).await;
        convert_replies(&grid, &grid.list_holders(&file)[..1], |request, reply| {
            if let Request::File(_, FileRequest::ReadRange { view: View::Retained(_), .. }) =
                request
                && let Reply::Range(data) = reply
            {
                data.records.0 = vec![7; data.records.len()].into();
            }
        });
        let report = file.verify(|_, _| {}).await.unwrap();
        assert_eq!(report.retained_versions, [Version(1)]);
        assert_eq!(report.shares[0].state, ShareState::Corrupt);
        assert!(report.shares[1..].iter().all(|share| share.state == ShareState::Current));
    });
}

#[test]
fn truncation_retains_nothing_if_over_f_servers_are_full() {
    for (full_count, is_retained) in [(2, true), (3, false)] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, _) = create_filled_file(&grid, MIB).await;
            (8..10).for_each(|server| grid.kill_server(server));
            convert_replies(&grid, &Vec::from_iter(0..full_count), |_, reply| {
                if let Reply::Promised { has_space, .. } = reply {
                    *has_space = false;
                }
            });
            let edit = start_save().set_size(0).free_space_if_full();
            let receipt = reopen_file(&grid, &file).await.commit(edit).await.unwrap();
            assert_eq!(receipt.retained_version.is_some(), is_retained);
        });
    }
}

#[test]
fn deletion_frees_automatic_and_named_versions() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 12 * MIB).await;
        file.keep_version("approved").await.unwrap();
        file.commit(start_save().set_size(0)).await.unwrap();
        let reader = file.open_version(Version(1)).await.unwrap();
        sleep(Duration::from_secs(120)).await;
        assert!(grid.get_store_usage(0).record_bytes >= 4 * MIB);
        reopen_file(&grid, &file).await.delete().await.unwrap();
        sleep(Duration::from_secs(120)).await;
        assert_eq!(grid.get_store_usage(0).record_bytes, 0);
        assert!(matches!(reader.read(0, 1).await, Err(Error::Deleted)));
    });
}

#[test]
fn cached_reads_and_edits_follow_random_restores() {
    for seed in 0..8 {
        run_simulation(async {
            let grid = start_grid(RACK_COUNTS[seed % 4], seed as u64);
            let (file, contents) = create_filled_file(&grid, 40 * KIB).await;
            let clients = [reopen_file(&grid, &file).await, file];
            // The contents of each version, from version 0 on.
            let (mut models, mut random) = (vec![Vec::new(), contents], grid.fork_generator());
            for _ in 0..80 {
                let file = &clients[random.generate_index(2)];
                let (mut model, numbers) =
                    (models.last().unwrap().clone(), list_numbers(file).await);
                let offset = random.generate_in(0..=50 * KIB).saturating_sub(10 * KIB) as usize;
                let edit = match random.generate_index(3) {
                    0 if !numbers.is_empty() => {
                        let version = random.choose_item(&numbers);
                        model = models[version as usize].clone();
                        assert_version(file, version, &model).await;
                        file.stage_restore(Version(version), Edit::new()).await.unwrap()
                    }
                    1 => {
                        model.resize(offset, 0);
                        start_save().set_size(offset as u64)
                    }
                    _ => {
                        let data = random.generate_bytes(5000);
                        model.resize(model.len().max(offset + data.len()), 0);
                        model[offset..][..data.len()].copy_from_slice(&data);
                        start_save().write(offset as u64, data)
                    }
                };
                assert_eq!(file.commit(edit).await.unwrap().version.0, models.len() as u64);
                for reader in &clients {
                    assert!(reader.read(0, 64 * KIB).await.unwrap().data == model, "seed {seed}");
                }
                if model.is_empty() {
                    file.keep_version("empty").await.unwrap();
                    models.push(Vec::new());
                }
                models.push(model);
            }
        });
    }
}

/// Starts a grid at feature level 0, where five whole replacements cause an eviction.
fn start_grid_with_short_lists() -> SimulatedGrid {
    SimulatedGrid::start(GridOptions { feature_level: 0, ..GridOptions::default() })
}

#[test]
fn failed_saves_evict_neither_colleagues_nor_the_last_complete_version() {
    run_simulation(async {
        let grid = start_grid_with_short_lists();
        let (own, _) = create_filled_file(&grid, 100).await;
        let colleague = reopen_file(&grid, &own).await;
        let rewrite_file = async |file: &File| {
            file.commit(start_save().set_size(0).write(0, vec![1; 100])).await.unwrap()
        };
        let mut expected = Vec::new();
        for _ in 0..3 {
            expected.push(colleague.write(0, vec![2; 100]).await.unwrap().version.0);
            for _ in 0..6 {
                rewrite_file(&own).await;
            }
        }
        expected.push(rewrite_file(&own).await.version.0);
        for _ in 0..20 {
            own.record_failed_save(&rewrite_file(&own).await).await.unwrap();
        }
        expected.reverse();
        assert_eq!(list_numbers(&colleague).await[1..], expected);
    });
}

#[test]
fn failed_saves_of_a_file_with_attributes_keep_the_last_complete_version() {
    run_simulation(async {
        let grid = start_grid_with_short_lists();
        let (file, _) = create_filled_file(&grid, 100).await;
        let rewrite_file =
            async || file.commit(start_save().set_size(0).write(0, vec![1; 100])).await.unwrap();
        rewrite_file().await;
        let complete_version = rewrite_file().await.version.0;
        for index in 0..20 {
            let receipt = rewrite_file().await;
            let edit = Edit::new().update_extended_attributes(move |attributes| {
                attributes.insert(b"user.job".to_vec(), vec![index]);
                Ok(())
            });
            file.commit(edit).await.unwrap();
            file.record_failed_save(&receipt).await.unwrap();
        }
        assert!(list_numbers(&file).await.contains(&complete_version));
    });
}

#[test]
fn emptied_file_is_thinned_at_its_next_write() {
    run_simulation(async {
        let grid = start_grid_with_short_lists();
        let (file, _) = create_filled_file(&grid, 100).await;
        for save_count in 1..8 {
            file.commit(start_save().set_size(0)).await.unwrap();
            assert_eq!(list_numbers(&file).await.len(), save_count.min(5));
            file.append(vec![1; 100]).await.unwrap();
            assert_eq!(list_numbers(&file).await.len(), save_count.min(4));
        }
    });
}

#[test]
fn salvage_falls_back_to_a_retained_version() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 8 * KIB).await;
        save_segment(&file, 1).await;
        sleep(Duration::from_secs(60)).await;
        (3..10).for_each(|server| grid.kill_server(server));
        convert_replies(&grid, &[0], |request, reply| {
            if let Request::File(_, FileRequest::ReadRange { view: View::Version(_), .. }) = request
            {
                *reply = Reply::Done;
            }
        });
        let salvaged = grid.create_client().salvage_file(file.get_capability()).await.unwrap();
        assert_eq!(
            (salvaged.get_version(), salvaged.highest_known_version),
            (Version(1), Version(2))
        );
        assert!(salvaged.stream_contents().next().await.unwrap().unwrap().data == contents);
    });
}
