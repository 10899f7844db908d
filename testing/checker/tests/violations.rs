//! Each check accepts a correct history and rejects one that differs from it in one result.

use truckee_checker::ViolationKind::*;
use truckee_checker::*;

const SIZE: u64 = 64;

/// A history of one file, in which each operation takes 5 ns and starts 10 ns after the last.
#[derive(Clone)]
struct Script(History);

fn build_step(seed: u64) -> Step {
    Step::Write { offset: 0, length: SIZE, seed }
}

fn acknowledge_version(version: u64) -> WriteOutcome {
    WriteOutcome::Acknowledged { version, size: SIZE }
}

impl Script {
    /// Starts with version 1, which holds the bytes of seed 1.
    fn new() -> Self {
        Self(History::default()).add_write(0, 1, acknowledge_version(1))
    }

    fn add_action(mut self, client: u64, action: Action) -> Self {
        let start_ns = 10 * self.0.operations.len() as u64;
        self.0.operations.push(Operation {
            client,
            file: 0,
            start_ns,
            end_ns: start_ns + 5,
            clock_error_ns: 0,
            action,
        });
        self
    }

    fn add_steps(
        self,
        client: u64,
        steps: &[Step],
        base_version: Option<u64>,
        outcome: WriteOutcome,
    ) -> Self {
        self.add_action(
            client,
            Action::Write(Write { steps: steps.to_vec(), base_version, outcome }),
        )
    }

    fn add_write(self, client: u64, seed: u64, outcome: WriteOutcome) -> Self {
        self.add_steps(client, &[build_step(seed)], None, outcome)
    }

    fn add_outcome(self, client: u64, pinned_version: Option<u64>, outcome: ReadOutcome) -> Self {
        self.add_action(
            client,
            Action::Read(Read { offset: 0, length: 1000, pinned_version, outcome }),
        )
    }

    fn add_read(self, client: u64, version: u64, seed: u64) -> Self {
        self.add_outcome(
            client,
            None,
            ReadOutcome::from_bytes(version, SIZE, &generate_bytes(seed, SIZE)),
        )
    }

    /// Makes the operation at `index` last until all others have ended.
    fn extend_operation(mut self, index: usize) -> Self {
        self.0.operations[index].end_ns = 1000;
        self
    }

    fn find_violation(&self, level: Level) -> Option<ViolationKind> {
        check_history(&self.0, level).err().map(|violation| violation.kind)
    }

    #[track_caller]
    fn assert_result(&self, expected: Option<ViolationKind>) {
        assert_eq!(self.find_violation(Level::Linearizable), expected);
    }
}

#[test]
fn detects_stale_read_unless_clock_error_explains_it() {
    let script = Script::new().add_write(0, 2, acknowledge_version(2));
    script.clone().add_read(1, 2, 2).assert_result(None);
    let mut stale = script.add_read(1, 1, 1);
    stale.assert_result(Some(StaleRead));
    assert_eq!(stale.find_violation(Level::Integrity), None);
    stale.0.operations[2].clock_error_ns = 5;
    stale.assert_result(None);
}

#[test]
fn detects_lost_write() {
    Script::new()
        .add_write(0, 2, acknowledge_version(2))
        .add_read(1, 3, 1)
        .assert_result(Some(LostWrite));
}

#[test]
fn detects_mixed_versions_and_corruption_at_every_level() {
    let mixed = [&generate_bytes(1, SIZE)[..32], &generate_bytes(2, SIZE)[32..]].concat();
    let mut corrupted = generate_bytes(2, SIZE);
    corrupted[63] ^= 1;
    for bytes in [mixed, corrupted] {
        let script = Script::new().add_write(0, 2, acknowledge_version(2)).add_outcome(
            1,
            None,
            ReadOutcome::from_bytes(2, SIZE, &bytes),
        );
        script.assert_result(Some(WrongData));
        assert_eq!(script.find_violation(Level::Integrity), Some(WrongData));
    }
}

#[test]
fn detects_wrong_sizes() {
    let bytes = generate_bytes(1, SIZE - 1);
    for size in [SIZE, SIZE - 1] {
        Script::new()
            .add_outcome(1, None, ReadOutcome::from_bytes(1, size, &bytes))
            .assert_result(Some(WrongSize));
    }
    let append = [Step::Append { length: 1, seed: 2 }];
    Script::new()
        .add_steps(0, &append, None, acknowledge_version(2))
        .assert_result(Some(WrongSize));
}

#[test]
fn pinned_read_may_be_old_but_must_match_its_version() {
    let script = Script::new().add_write(0, 2, acknowledge_version(2));
    let outcome = ReadOutcome::from_bytes(1, SIZE, &generate_bytes(1, SIZE));
    script.clone().add_outcome(0, Some(1), outcome.clone()).assert_result(None);
    script.add_outcome(0, Some(2), outcome).assert_result(Some(WrongPinnedVersion));
}

#[test]
fn detects_version_that_does_not_increase() {
    Script::new().add_write(0, 2, acknowledge_version(1)).assert_result(Some(VersionNotIncreasing));
    Script::new()
        .add_read(1, 2, 2)
        .add_write(0, 2, acknowledge_version(2))
        .assert_result(Some(VersionNotIncreasing));
}

#[test]
fn only_concurrent_writes_of_one_client_share_a_version() {
    let build_script = |client| {
        Script::new().add_write(0, 2, acknowledge_version(2)).extend_operation(1).add_write(
            client,
            3,
            acknowledge_version(2),
        )
    };
    build_script(0).add_read(1, 2, 3).assert_result(None);
    build_script(0).add_read(1, 2, 2).assert_result(Some(LostWrite));
    let fork = build_script(1).add_read(2, 2, 2).add_read(3, 2, 3);
    fork.assert_result(Some(DuplicateVersion));
    assert_eq!(fork.find_violation(Level::Integrity), None);
}

#[test]
fn detects_ignored_condition() {
    Script::new()
        .add_steps(0, &[build_step(2)], Some(1), acknowledge_version(2))
        .assert_result(None);
    Script::new()
        .add_steps(0, &[build_step(2)], Some(1), acknowledge_version(3))
        .assert_result(Some(ConditionIgnored));
}

#[test]
fn rejected_writes_never_appear() {
    let build_indeterminate =
        |version, resolution| WriteOutcome::Indeterminate { version: Some(version), resolution };
    for (outcome, expected) in [
        (WriteOutcome::Conflict, Some(ConflictingWriteApplied)),
        (build_indeterminate(2, Some(Resolution::NotApplied)), Some(ConflictingWriteApplied)),
        (WriteOutcome::Refused, Some(RefusedWriteApplied)),
        (build_indeterminate(3, None), Some(WrongData)),
        (build_indeterminate(2, None), None),
        (WriteOutcome::WriterDied, None),
    ] {
        let script = Script::new().add_write(1, 2, outcome);
        script.clone().add_read(2, 2, 1).assert_result(None);
        script.add_read(2, 2, 2).assert_result(expected);
    }
}

#[test]
fn resolved_write_counts_as_acknowledged() {
    let resolve_at = |time_ns| WriteOutcome::Indeterminate {
        version: Some(2),
        resolution: Some(Resolution::Applied { time_ns }),
    };
    Script::new().add_write(1, 2, resolve_at(25)).add_read(2, 1, 1).assert_result(None);
    Script::new().add_write(1, 2, resolve_at(15)).add_read(2, 1, 1).assert_result(Some(StaleRead));
}

#[test]
fn write_of_dead_writer_is_applied_at_most_once() {
    let script = Script::new()
        .add_write(1, 2, WriteOutcome::WriterDied)
        .add_write(0, 3, acknowledge_version(2))
        .add_read(2, 3, 2);
    script.assert_result(None);
    script.clone().add_read(2, 3, 3).assert_result(Some(WrongData));
    script.add_write(0, 4, acknowledge_version(4)).add_read(2, 5, 2).assert_result(Some(LostWrite));
}

#[test]
fn detects_success_during_outage() {
    let build_script = |prevents_reads| {
        Script::new().add_action(1, Action::Outage { prevents_reads }).extend_operation(1)
    };
    build_script(false)
        .add_read(1, 1, 1)
        .add_write(0, 2, acknowledge_version(2))
        .assert_result(None);
    build_script(true).add_read(1, 1, 1).assert_result(Some(SuccessWithoutQuorum));
    build_script(false)
        .add_write(1, 2, acknowledge_version(2))
        .assert_result(Some(SuccessWithoutQuorum));
}

#[test]
fn detects_reads_that_go_back() {
    let script = Script::new().add_write(0, 2, WriteOutcome::WriterDied).add_read(1, 2, 2);
    let other_client = script.clone().add_read(2, 1, 1);
    other_client.assert_result(Some(NotLinearizable));
    assert_eq!(other_client.find_violation(Level::Promises), None);
    assert_eq!(script.add_read(1, 1, 1).find_violation(Level::Promises), Some(NonMonotonicRead));
}

#[test]
fn deletion_is_real_and_final() {
    let delete_file = |outcome| Script::new().add_steps(0, &[Step::Delete], None, outcome);
    let deleted = delete_file(WriteOutcome::Acknowledged { version: 2, size: 0 });
    deleted.clone().add_outcome(1, None, ReadOutcome::Deleted).assert_result(None);
    deleted.add_write(1, 2, acknowledge_version(3)).assert_result(Some(Resurrection));
    delete_file(WriteOutcome::WriterDied)
        .add_outcome(1, None, ReadOutcome::Deleted)
        .add_read(2, 1, 1)
        .assert_result(Some(Resurrection));
    delete_file(WriteOutcome::Refused)
        .add_outcome(1, None, ReadOutcome::Deleted)
        .assert_result(Some(FalseDeletion));
    Script::new().add_outcome(1, None, ReadOutcome::Deleted).assert_result(Some(FalseDeletion));
}

#[test]
fn json_lines_round_trip() {
    let history = Script::new().add_write(1, 2, WriteOutcome::WriterDied).add_read(1, 1, 1).0;
    let mut output = Vec::new();
    history.write_json_lines(&mut output).unwrap();
    let text = format!("\u{feff}{}", String::from_utf8(output).unwrap().replace('\n', "\r\n\r\n"));
    assert_eq!(History::read_json_lines(text.as_bytes()).unwrap(), history);
    let error = History::read_json_lines(format!("{text}{{").as_bytes()).unwrap_err();
    assert_eq!(error.line_number, 7);
}

#[test]
fn restore_yields_exactly_the_contents_of_its_version() {
    let script = Script::new()
        .add_write(1, 2, WriteOutcome::WriterDied)
        .add_write(0, 3, acknowledge_version(3))
        .add_write(2, 4, WriteOutcome::WriterDied)
        .add_outcome(0, Some(2), ReadOutcome::from_bytes(2, SIZE, &generate_bytes(2, SIZE)))
        .add_steps(0, &[Step::Restore { version: 2 }], None, acknowledge_version(5));
    script.clone().add_read(0, 5, 2).assert_result(None);
    script.clone().add_read(0, 5, 1).assert_result(Some(WrongData));
    for seed in [3, 4] {
        script.clone().add_read(0, 5, seed).assert_result(Some(LostWrite));
    }
}
