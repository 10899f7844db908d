//! Histories generated from a byte vector pass, and fail once one returned byte is changed.

use truckee_checker::*;

struct Generator {
    counter: u64,
    max_offset: u64,
}

impl Generator {
    fn draw_below(&mut self, limit: u64) -> u64 {
        self.counter += 1;
        let mut bytes = [0; 8];
        fill_bytes(self.counter, 0, &mut bytes);
        u64::from_le_bytes(bytes) % limit
    }

    fn draw_step(&mut self) -> Step {
        let (offset, length, seed) =
            (self.draw_below(self.max_offset), self.draw_below(300), self.counter);
        match self.draw_below(20) {
            0 => Step::SetSize { size: self.max_offset / 2 + offset / 2 },
            1 | 2 => Step::Append { length, seed },
            3 | 4 => Step::Zero { offset, length },
            _ => Step::Write { offset, length, seed },
        }
    }
}

fn apply_step(file: &mut Vec<u8>, step: Step) {
    let size = file.len() as u64;
    match step {
        Step::Write { length: 0, .. } => {}
        Step::Write { offset, length, seed } => {
            file.resize(size.max(offset + length) as usize, 0);
            file[offset as usize..][..length as usize]
                .copy_from_slice(&generate_bytes(seed, length));
        }
        Step::Append { length, seed } => file.extend(generate_bytes(seed, length)),
        Step::Zero { offset, length } => {
            file[offset.min(size) as usize..(offset + length).min(size) as usize].fill(0)
        }
        Step::SetSize { size } => file.resize(size as usize, 0),
        Step::Delete => file.clear(),
        Step::Restore { .. } => unreachable!("the generator restores no version"),
    }
}

/// One write in `death_period` has no outcome, and half of those are applied at a later version.
fn generate_history(
    seed: u64,
    operation_count: u64,
    max_offset: u64,
    death_period: u64,
) -> History {
    let mut generator = Generator { counter: seed << 32, max_offset };
    let recorder = Recorder::default();
    let (mut file, mut version, mut orphaned_steps) = (Vec::new(), 0, None);
    for time_ns in (0..operation_count).map(|index| index * 10) {
        if generator.draw_below(2) == 0 {
            let offset = generator.draw_below(max_offset);
            let bytes =
                &file[file.len().min(offset as usize)..file.len().min(offset as usize + 4096)];
            let handle = recorder.begin_read(0, 0, time_ns, offset, 4096, None);
            recorder.finish_read(
                handle,
                time_ns + 5,
                ReadOutcome::from_bytes(version, file.len() as u64, bytes),
            );
            continue;
        }
        if generator.draw_below(2) == 0
            && let Some(steps) = orphaned_steps.take()
        {
            version += 1;
            Vec::into_iter(steps).for_each(|step| apply_step(&mut file, step));
        }
        let steps: Vec<_> = (0..=generator.draw_below(2)).map(|_| generator.draw_step()).collect();
        let handle = recorder.begin_write(time_ns, 0, time_ns, steps.clone(), None);
        if generator.draw_below(death_period) > 0 {
            version += 1;
            steps.into_iter().for_each(|step| apply_step(&mut file, step));
            recorder.finish_write(
                handle,
                time_ns + 5,
                WriteOutcome::Acknowledged { version, size: file.len() as u64 },
            );
        } else if generator.draw_below(2) == 0 {
            orphaned_steps = Some(steps);
        } else {
            version += generator.draw_below(2);
        }
    }
    recorder.take_history()
}

#[test]
fn accepts_short_histories_with_many_dead_writers() {
    for seed in 0..3000 {
        let history = generate_history(seed, 100, 8000, 5);
        check_history(&history, Level::Linearizable)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn accepts_long_histories() {
    for seed in 0..3 {
        let history = generate_history(seed, 200_000, 4 << 20, 1000);
        check_history(&history, Level::Linearizable)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn rejects_any_changed_read() {
    for seed in 0..300 {
        let mut history = generate_history(seed, 60, 8000, 8);
        let hashes =
            history.operations.iter_mut().filter_map(|operation| match &mut operation.action {
                Action::Read(Read { outcome: ReadOutcome::Returned { data, .. }, .. }) => {
                    data.chunk_hashes.first_mut()
                }
                _ => None,
            });
        *hashes.last().expect("a read returned bytes") ^= 1;
        let violation = check_history(&history, Level::Promises).unwrap_err();
        assert_eq!(violation.kind, ViolationKind::WrongData, "seed {seed}");
    }
}
