//! A writer with a long round trip gets its turn beside a busy one on the servers' network.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use truckee_client::{Edit, Error};
use truckee_testkit::run_simulation;

use crate::support::{KIB, create_filled_file, reopen_file, start_grid};

#[test]
fn busy_rival_does_not_starve_a_distant_writer() {
    let cases = [(10, 25, 0), (10, 100, 1), (5, 25, 1), (5, 100, 0)];
    for (seed_offset, (rack_count, delay_ms, offset)) in
        (0..4).flat_map(|it| cases.map(|case| (it, case)))
    {
        run_simulation(async {
            let grid = start_grid(rack_count, delay_ms + seed_offset);
            let ((rival, _), client) =
                (create_filled_file(&grid, 16 * KIB).await, grid.create_client());
            let file = client.open_file(rival.get_capability()).await.unwrap();
            let delay = Duration::from_millis(delay_ms);
            grid.get_network().set_extra_delay(client.process.get_node(), delay);
            let build_edit = |offset| Edit::new().write(offset, vec![1; 4096]).retry_on_conflict();
            let write_continuously = async {
                loop {
                    rival.commit(build_edit(8 * KIB)).await.unwrap();
                }
            };
            let write_from_a_distance = async {
                for _ in 0..3 {
                    sleep(Duration::from_millis(200)).await;
                    let result = timeout(200 * delay, file.commit(build_edit(offset))).await;
                    result.expect("the write took over 100 round trips").unwrap();
                }
            };
            tokio::select! {
                biased;
                () = write_from_a_distance => {}
                _ = write_continuously => {}
            }
        });
    }
}

/// Checks that a writer with `delay` in each direction commits within 100 round trips, while a rival
/// sleeps for `pause` between its writes. With `uses_new_clients`, each of those has its own client.
fn assert_distant_write_commits(delay: Duration, pause: Duration, uses_new_clients: bool) {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let ((rival, _), client) =
            (create_filled_file(&grid, 16 * KIB).await, grid.create_client());
        let file = client.open_file(rival.get_capability()).await.unwrap();
        grid.get_network().set_extra_delay(client.process.get_node(), delay);
        let build_edit = |offset| Edit::new().write(offset, vec![1; 4096]).retry_on_conflict();
        let write_repeatedly = async {
            loop {
                if uses_new_clients {
                    let client = grid.create_client();
                    let file = client.open_file(rival.get_capability()).await.unwrap();
                    file.commit(build_edit(8 * KIB)).await.unwrap();
                } else {
                    rival.commit(build_edit(8 * KIB)).await.unwrap();
                }
                sleep(pause).await;
            }
        };
        let write_from_a_distance = async {
            sleep(Duration::from_millis(200)).await;
            let result = timeout(200 * delay, file.commit(build_edit(0))).await;
            result.expect("the write took over 100 round trips").unwrap();
        };
        tokio::select! {
            biased;
            () = write_from_a_distance => {}
            _ = write_repeatedly => {}
        }
    });
}

#[test]
fn rival_that_pauses_for_250_ms_does_not_starve_a_distant_writer() {
    assert_distant_write_commits(Duration::from_millis(200), Duration::from_millis(250), false);
}

#[test]
fn rival_that_pauses_for_150_ms_does_not_starve_a_distant_writer() {
    assert_distant_write_commits(Duration::from_millis(200), Duration::from_millis(150), false);
}

#[test]
fn rival_with_a_new_client_for_each_write_does_not_starve_a_distant_writer() {
    assert_distant_write_commits(Duration::from_millis(50), Duration::from_millis(20), true);
}

#[test]
fn finished_turn_delays_no_later_writer() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, _) = create_filled_file(&grid, 16 * KIB).await;
        let write_promptly = async || {
            let other = reopen_file(&grid, &file).await;
            let result = timeout(Duration::from_millis(100), other.write(0, "next")).await;
            result.expect("the write waited for a finished turn").unwrap();
        };
        file.reserve_turn().await.unwrap();
        file.write(0, "first").await.unwrap();
        write_promptly().await;
        file.reserve_turn().await.unwrap();
        sleep(Duration::from_secs(3)).await;
        write_promptly().await;
    });
}

#[test]
fn unused_turn_delays_a_writer_for_at_most_a_third_of_its_timeout() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, _) = create_filled_file(&grid, 16 * KIB).await;
        let other = reopen_file(&grid, &file).await;
        file.reserve_turn().await.unwrap();
        let start_time = Instant::now();
        other.write(0, "next").await.unwrap();
        let duration = start_time.elapsed();
        assert!((2000..2500).contains(&duration.as_millis()), "{duration:?}");
    });
}

fn assert_slow_writes_commit(bits_per_second: u32) {
    for byte_count in [512 * KIB, 2048 * KIB] {
        run_simulation(async {
            let grid = start_grid(10, 1);
            let ((rival, _), client) =
                (create_filled_file(&grid, 16 * KIB).await, grid.create_client());
            let file = client.open_file(rival.get_capability()).await.unwrap();
            grid.get_network().set_link_rate(client.process.get_node(), Some(bits_per_second));
            let write_repeatedly = async {
                loop {
                    rival.commit(Edit::new().write(0, "near").retry_on_conflict()).await.unwrap();
                    sleep(Duration::from_millis(100)).await;
                }
            };
            let edit = Edit::new().write(0, vec![1; byte_count as usize]).retry_on_conflict();
            tokio::select! {
                biased;
                _ = write_repeatedly => {}
                result = file.commit(edit) => drop(result.expect("the slow writer starved")),
            }
        });
    }
}

#[test]
fn busy_rival_does_not_starve_a_writer_with_a_slow_uplink() {
    assert_slow_writes_commit(4_000_000);
}

#[test]
#[should_panic(expected = "the slow writer starved: Contended")]
fn busy_rival_does_not_starve_a_proposal_of_over_40_seconds() {
    assert_slow_writes_commit(250_000);
}

#[test]
fn unused_extended_turn_neither_fails_a_write_nor_hides_an_outage() {
    // The seed decides which servers the waiting writer polls.
    for (paused_count, seed) in [(0, 1), (10, 1)].into_iter().chain((1..=8).map(|seed| (4, seed))) {
        run_simulation(async {
            let grid = start_grid(10, seed);
            let (file, _) = create_filled_file(&grid, 16 * KIB).await;
            let other = reopen_file(&grid, &file).await;
            file.reserve_turn_for(Duration::MAX).await.unwrap();
            let start_time = Instant::now();
            let pause_servers = async {
                sleep(Duration::from_secs(15)).await;
                (0..paused_count)
                    .for_each(|it| grid.get_network().set_paused(grid.get_node(it), true));
            };
            let (result, ()) = tokio::join!(other.write(0, "next"), pause_servers);
            match (paused_count, result, start_time.elapsed().as_secs()) {
                (0, Ok(_), 39..=40) | (1.., Err(Error::Unavailable(_)), 20..25) => {}
                outcome => panic!("seed {seed}, (paused_count, result, seconds): {outcome:?}"),
            }
        });
    }
}
