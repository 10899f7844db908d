use truckee_format::SigningKey;

use super::WorkClass::{BulkWrite, Repair, Scrub, SmallRead, SmallWrite, UrgentRepair};
use super::*;

fn build_work(class: WorkClass, caller: u8) -> Work {
    Work {
        class,
        key: SigningKey::from_seed([caller; 32]).get_public_key(),
        connection_id: Some(ConnectionId(caller.into())),
        byte_count: if class.is_small() { 2 << 10 } else { 1 << 20 },
        is_foreground: class.is_small(),
    }
}

/// Starts `work` until its window is full, and returns how often that was.
fn fill_window(queues: &mut FairQueues<u8>, work: &Work, now: Instant) -> usize {
    (0..).take_while(|_| queues.try_start_work(work, 0.0, now)).count()
}

#[test]
fn windows_shrink_only_while_somebody_else_sends_small_requests() {
    let now = Instant::now();
    for (class, expected_counts) in [(SmallRead, [456, 15, 456]), (BulkWrite, [8, 1, 8])] {
        let counts = [(1, Duration::ZERO), (2, Duration::ZERO), (2, FOREGROUND_DURATION)].map(
            |(sender, age)| {
                let mut queues = FairQueues::default();
                assert!(queues.try_start_work(&build_work(SmallWrite, sender), 0.0, now));
                fill_window(&mut queues, &build_work(class, 1), now + age)
            },
        );
        assert_eq!(counts, expected_counts, "{class:?}");
    }
}

#[test]
fn upload_yields_to_its_own_credential_only_while_small_requests_continue() {
    for (caller, request_seconds, expected_count) in
        [(1, &[9][..], 8), (1, &[0, 9], 8), (1, &[8, 9], 1), (2, &[9], 1)]
    {
        let (mut queues, start_time) = (FairQueues::default(), Instant::now());
        let read = Work { connection_id: Some(ConnectionId(7)), ..build_work(SmallRead, caller) };
        for seconds in request_seconds {
            assert!(queues.try_start_work(&read, 0.0, start_time + Duration::from_secs(*seconds)));
        }
        let (upload, now) = (build_work(BulkWrite, 1), start_time + Duration::from_secs(10));
        let count = fill_window(&mut queues, &upload, now);
        assert_eq!(count, expected_count, "caller={caller} request_seconds={request_seconds:?}");
    }
}

#[test]
fn credentials_get_equal_bytes_whatever_their_backlog_and_request_size() {
    let (mut queues, now) = (FairQueues::default(), Instant::now());
    let (large, small) =
        (build_work(BulkWrite, 1), Work { byte_count: 256 << 10, ..build_work(BulkWrite, 2) });
    queues.try_start_work(&build_work(SmallRead, 3), 0.0, now);
    (0..1000).for_each(|_| queues.queue_work(large, 0, now));
    (0..100).for_each(|_| queues.queue_work(small, 1, now));
    let mut start_counts = [0; 2];
    for _ in 0..50 {
        for (work, index) in queues.start_waiting_work(BulkWrite, 0.0, now, |_| false) {
            start_counts[index] += 1;
            queues.finish_work(&work, now, now);
        }
    }
    assert_eq!(start_counts, [10, 40]);
}

#[test]
fn light_writer_passes_a_greedy_one_that_waits_for_a_checkpoint() {
    let (mut queues, now) = (FairQueues::default(), Instant::now());
    let [greedy, light] = [1, 2].map(|caller| build_work(SmallWrite, caller));
    assert!(queues.try_start_work(&greedy, 0.9, now));
    assert!(queues.try_start_work(&build_work(BulkWrite, 1), 0.9, now), "bulk work starves");
    assert!(!queues.try_start_work(&build_work(BulkWrite, 1), 0.9, now));
    queues.queue_work(greedy, 1, now);
    queues.queue_work(light, 2, now);
    for (fill, elapsed_ms, expected) in
        [(0.95, 0, vec![2]), (0.95, 50, vec![]), (1.0, 9000, vec![]), (0.9, 9000, vec![1])]
    {
        let time = now + Duration::from_millis(elapsed_ms);
        let started = queues.start_waiting_work(SmallWrite, fill, time, |_| false);
        assert_eq!(started.iter().map(|it| it.1).collect::<Vec<u8>>(), expected);
        assert_eq!(queues.is_busy(time), elapsed_ms > 250);
    }
}

#[test]
fn background_work_pauses_by_its_class_only_beside_a_foreground() {
    let (start_time, service_time) = (Instant::now(), Duration::from_millis(10));
    for (class, has_foreground, expected_pause_ms) in
        [(Repair, false, 0), (UrgentRepair, true, 0), (Repair, true, 10), (Scrub, true, 150)]
    {
        let (mut queues, end_time) = (FairQueues::<u8>::default(), start_time + service_time);
        let read = Work { is_foreground: has_foreground, ..build_work(SmallRead, 1) };
        let work = Work { connection_id: None, ..build_work(class, 0) };
        assert!([read, work].iter().all(|work| queues.try_start_work(work, 0.0, start_time)));
        queues.finish_work(&work, start_time, end_time);
        let pause_ms = (0..)
            .find(|ms| queues.try_start_work(&work, 0.0, end_time + Duration::from_millis(*ms)));
        assert_eq!(pause_ms, Some(expected_pause_ms), "{class:?}");
    }
}

#[test]
fn bulk_pauses_follow_the_delay_of_another_credential() {
    let (mut queues, mut now) = (FairQueues::<u8>::default(), Instant::now());
    let (edit, bulk) = (build_work(SmallWrite, 1), build_work(BulkWrite, 2));
    let millisecond = Duration::from_millis(1);
    // In each cycle one edit overlaps a bulk write of 10 ms, and another takes 1 ms in its pause.
    for (overlapping_ms, expected_pause_ms) in [(2, 10), (9, 70), (2, 10)] {
        let mut pause_ms = 0;
        for _ in 0..16_000 {
            assert!([edit, bulk].iter().all(|work| queues.try_start_work(work, 0.0, now)));
            queues.finish_work(&edit, now, now + overlapping_ms * millisecond);
            let end_time = now + 10 * millisecond;
            queues.finish_work(&bulk, now, end_time);
            assert!(queues.try_start_work(&edit, 0.0, end_time));
            queues.finish_work(&edit, end_time, end_time + millisecond);
            now = queues.classes[BulkWrite as usize].resume_time.unwrap();
            assert!(!queues.try_start_work(&bulk, 0.0, now - millisecond));
            pause_ms = (now - end_time).as_millis();
        }
        assert_eq!(pause_ms, expected_pause_ms, "edits of {overlapping_ms} ms");
    }
}

#[test]
fn repair_slows_down_only_while_it_delays_small_requests() {
    let (mut queues, mut now) = (FairQueues::<u8>::default(), Instant::now());
    let edit = build_work(SmallWrite, 1);
    let copy = Work { connection_id: None, ..build_work(Repair, 0) };
    for (is_repairing, edit_ms, expected_factor) in
        [(false, 1, 1.0), (true, 2, 1.0), (true, 9, 7.0), (true, 2, 1.0)]
    {
        for _ in 0..25_000 {
            for work in [copy, edit].iter().skip((!is_repairing).into()) {
                assert!(queues.try_start_work(work, 0.0, now));
                queues.finish_work(work, now, now + Duration::from_millis(edit_ms));
            }
            now += Duration::from_millis(100);
        }
        assert_eq!(
            queues.repair_pacer.get_pause_factor(),
            expected_factor,
            "edits of {edit_ms} ms"
        );
        let Some(resume_time) = queues.classes[Repair as usize].resume_time else { continue };
        let pause = resume_time - queues.classes[Repair as usize].last_finish_time.unwrap();
        assert_eq!(pause, Duration::from_millis(edit_ms * expected_factor as u64));
    }
}
