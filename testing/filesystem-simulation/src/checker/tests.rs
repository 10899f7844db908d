//! Each test pairs a valid history with one that differs in a single outcome.

use super::Call::*;
use super::Outcome::*;
use super::*;

const ROOT: Id = ROOTS[0];
const FILE: Location = (ROOT, Name('f', 0));
const OTHER_FILE: Location = (ROOT, Name('f', 1));
const DIRECTORY: Location = (ROOT, Name('d', 0));
const OTHER_DIRECTORY: Location = (ROOT, Name('d', 1));

#[derive(Clone, Default)]
struct History {
    operations: Vec<Operation>,
    conditions: Conditions,
}

impl History {
    /// Returns a history that has created `FILE`, and the file's descriptor.
    fn create_with_file(conditions: Conditions) -> (Self, Id) {
        let mut history = Self { operations: Vec::new(), conditions };
        let file = history.add_call(1, Create(FILE, Kind::File), Done);
        (history, file)
    }

    /// Adds an operation that starts after all others have ended.
    fn add_call(&mut self, client: ClientId, call: Call, outcome: Outcome) -> Id {
        let id = (ROOTS.len() + self.operations.len()) as Id;
        let (start_time, conditions) = (u64::from(id) * 2, self.conditions);
        let end_time = start_time + 1;
        self.operations.push(Operation {
            id,
            client,
            call,
            outcome,
            start_time,
            end_time,
            conditions,
        });
        id
    }

    /// Adds an operation that overlaps all later ones.
    fn add_slow_call(&mut self, client: ClientId, call: Call, outcome: Outcome) {
        self.add_call(client, call, outcome);
        self.operations.last_mut().unwrap().end_time += 1 << 20;
    }

    /// Asserts that `call` may have the outcome `valid` and not `invalid`, and adds it with `valid`.
    #[track_caller]
    fn assert_outcomes(&mut self, client: ClientId, call: Call, valid: Outcome, invalid: Outcome) {
        let mut invalid_history = self.clone();
        invalid_history.add_call(client, call.clone(), invalid);
        let violation = check_history(&invalid_history.operations).unwrap_err();
        assert!(!violation.reason.contains("configurations"), "{violation}");
        self.add_call(client, call, valid);
        check_history(&self.operations).unwrap();
    }
}

#[test]
fn reads_see_each_acknowledged_change() {
    let (mut history, file) = History::create_with_file(Conditions::Faulty);
    history.add_call(1, Update(file, Change::Write(1, 7)), Done);
    history.assert_outcomes(2, Read(file), Blocks(vec![0, 7]), Blocks(vec![]));
    history.add_call(1, Update(file, Change::Truncate(1)), Done);
    history.add_call(2, Update(file, Change::SetMode(0o711)), Done);
    history.assert_outcomes(2, Stat(file), Status(1, 0o711), Status(1, INITIAL_MODE));
}

#[test]
fn concurrent_appends_take_one_order() {
    let (mut history, file) = History::create_with_file(Conditions::Concurrent);
    history.add_slow_call(1, Update(file, Change::Append(1)), Done);
    history.add_slow_call(2, Update(file, Change::Append(2)), Done);
    history.assert_outcomes(3, Read(file), Blocks(vec![2]), Blocks(vec![2, 2]));
    history.assert_outcomes(4, Read(file), Blocks(vec![2]), Blocks(vec![]));
    history.assert_outcomes(3, Read(file), Blocks(vec![2, 1]), Blocks(vec![1, 2]));
}

#[test]
fn unknown_outcome_applies_late_whole_and_at_most_once() {
    let (mut history, file) = History::create_with_file(Conditions::Faulty);
    history.add_call(1, Update(file, Change::Rewrite(vec![1, 2])), Unknown);
    history.assert_outcomes(2, Read(file), Blocks(vec![]), Blocks(vec![1]));
    history.assert_outcomes(2, Read(file), Blocks(vec![1, 2]), Blocks(vec![1]));
    history.add_call(2, Update(file, Change::Truncate(0)), Done);
    history.assert_outcomes(2, Read(file), Blocks(vec![]), Blocks(vec![1, 2]));
}

#[test]
fn chain_of_unknown_outcomes_is_found_among_unrelated_ones() {
    let (mut history, file) = History::create_with_file(Conditions::Faulty);
    for index in 0..40 {
        history.add_call(3, Create((ROOT, Name('t', index)), Kind::File), Unknown);
    }
    for index in (0..3).rev() {
        let [source, target] = [index, index + 1].map(|index| (ROOT, Name('f', index)));
        history.add_call(1, Rename(source, target, Replacement::Nothing), Unknown);
    }
    let [found, other] = [file, file + 1].map(|id| Found(Kind::File, Some(id)));
    history.assert_outcomes(2, LookUp((ROOT, Name('f', 3))), found, other);
}

#[test]
fn refused_change_is_never_seen() {
    let (mut history, _) = History::create_with_file(Conditions::Faulty);
    history.add_slow_call(
        1,
        Rename(FILE, OTHER_FILE, Replacement::Anything),
        Refused(Refusal::Stale),
    );
    history.assert_outcomes(2, List(ROOT), Names(vec![FILE.1]), Names(vec![OTHER_FILE.1]));
}

#[test]
fn rename_has_one_name_and_one_winner() {
    let (mut history, _) = History::create_with_file(Conditions::Faulty);
    let rename = Rename(FILE, OTHER_FILE, Replacement::Anything);
    history.add_slow_call(1, rename.clone(), Done);
    history.assert_outcomes(2, List(ROOT), Names(vec![FILE.1]), Names(vec![FILE.1, OTHER_FILE.1]));
    history.assert_outcomes(2, rename, Refused(Refusal::NotFound), Done);
}

#[test]
fn rmdir_and_creation_exclude_each_other() {
    let mut history = History::default();
    let directory = history.add_call(1, Create(DIRECTORY, Kind::Directory), Done);
    let (creation, removal) =
        (Create((directory, FILE.1), Kind::File), Remove(DIRECTORY, Removal::EmptyDirectory));
    let mut other_history = history.clone();
    history.add_slow_call(1, creation.clone(), Done);
    history.assert_outcomes(2, removal.clone(), Refused(Refusal::NotEmpty), Done);
    other_history.add_slow_call(2, removal, Done);
    other_history.assert_outcomes(1, creation, Refused(Refusal::NotFound), Done);
}

#[test]
fn concurrent_moves_form_no_cycle() {
    let mut history = History::default();
    let [first, second] = [DIRECTORY, OTHER_DIRECTORY]
        .map(|location| history.add_call(1, Create(location, Kind::Directory), Done));
    let build_move = |source, parent| Rename(source, (parent, Name('d', 9)), Replacement::Anything);
    history.clone().assert_outcomes(
        1,
        build_move(DIRECTORY, second),
        Done,
        Refused(Refusal::Cycle),
    );
    history.add_slow_call(1, build_move(DIRECTORY, second), Done);
    history.assert_outcomes(2, build_move(OTHER_DIRECTORY, first), Refused(Refusal::Cycle), Done);
}

#[test]
fn removing_a_link_leaves_the_original() {
    let mut history = History::default();
    let directory = history.add_call(1, Create(DIRECTORY, Kind::Directory), Done);
    history.add_call(1, Put((directory, FILE.1), vec![1]), Done);
    let link = (ROOTS[1], DIRECTORY.1);
    history.add_call(2, Link(directory, link), Done);
    history.assert_outcomes(
        2,
        Remove(link, Removal::EmptyDirectory),
        Done,
        Refused(Refusal::NotEmpty),
    );
    history.assert_outcomes(2, ListTrash(ROOTS[1]), Objects(vec![]), Objects(vec![directory]));
    history.assert_outcomes(1, List(directory), Names(vec![FILE.1]), Names(vec![]));
}

#[test]
fn overwrite_of_a_stale_base_is_refused() {
    let (mut history, file) = History::create_with_file(Conditions::Concurrent);
    history.add_call(1, Update(file, Change::Append(1)), Done);
    // The model tracks a base only for a descriptor that is newer than the file's last name change.
    let file = history.add_call(1, LookUp(FILE), Found(Kind::File, None));
    history.add_call(1, ReadBase(file), Blocks(vec![1]));
    let other_file = history.add_call(2, LookUp(FILE), Found(Kind::File, None));
    history.add_call(2, Update(other_file, Change::Append(2)), Done);
    history.assert_outcomes(1, Update(file, Change::Write(0, 3)), Refused(Refusal::Stale), Done);
}

#[test]
fn creators_second_save_is_refused_after_another_clients_edit() {
    let (mut history, file) = History::create_with_file(Conditions::Concurrent);
    history.add_call(1, Update(file, Change::Write(0, 1)), Done);
    let save = Update(file, Change::Rewrite(vec![3]));
    history.clone().assert_outcomes(1, save.clone(), Done, Refused(Refusal::Stale));
    let other_file = history.add_call(2, LookUp(FILE), Found(Kind::File, None));
    history.add_call(2, Update(other_file, Change::Append(2)), Done);
    history.assert_outcomes(1, save, Refused(Refusal::Stale), Done);
}

#[test]
fn only_a_link_cannot_move_onto_its_files_other_entry() {
    let (mut history, file) = History::create_with_file(Conditions::Sequential);
    history.add_call(1, Link(file, OTHER_FILE), Done);
    let build_rename = |source, target| Rename(source, target, Replacement::Anything);
    history.assert_outcomes(1, build_rename(OTHER_FILE, FILE), Refused(Refusal::Cycle), Done);
    history.assert_outcomes(1, build_rename(FILE, OTHER_FILE), Done, Refused(Refusal::Cycle));
}

#[test]
fn link_to_an_ancestor_is_renamed_within_its_directory() {
    let mut history = History::default();
    history.add_call(1, Link(ROOT, DIRECTORY), Done);
    let rename = Rename(DIRECTORY, OTHER_DIRECTORY, Replacement::Anything);
    history.assert_outcomes(1, rename, Done, Refused(Refusal::Cycle));
}

#[test]
fn lookup_of_a_link_fails_only_once_its_file_is_freed() {
    let (mut history, file) = History::create_with_file(Conditions::Sequential);
    history.add_call(1, Link(file, OTHER_FILE), Done);
    history.add_call(1, Remove(FILE, Removal::File), Done);
    history.assert_outcomes(
        1,
        LookUp(OTHER_FILE),
        Found(Kind::File, None),
        Refused(Refusal::Stale),
    );
    history.add_call(1, Purge(file, ROOT), Done);
    history.assert_outcomes(
        1,
        LookUp(OTHER_FILE),
        Refused(Refusal::Stale),
        Refused(Refusal::NotFound),
    );
}

#[test]
fn purge_with_an_unknown_outcome_explains_a_stale_link() {
    let (mut history, file) = History::create_with_file(Conditions::Faulty);
    history.add_call(1, Link(file, OTHER_FILE), Done);
    history.add_call(1, Remove(FILE, Removal::File), Done);
    history.add_slow_call(1, Purge(file, ROOT), Unknown);
    history.conditions = Conditions::Sequential;
    history.assert_outcomes(
        2,
        LookUp(OTHER_FILE),
        Refused(Refusal::Stale),
        Refused(Refusal::NotFound),
    );
}

#[test]
fn save_and_append_exclude_each_other() {
    let (mut history, file) = History::create_with_file(Conditions::Concurrent);
    history.add_call(1, ReadBase(file), Blocks(vec![]));
    history.add_call(1, Create(OTHER_FILE, Kind::File), Done);
    let (save, append) =
        (Rename(OTHER_FILE, FILE, Replacement::Base(file)), Update(file, Change::Append(1)));
    history.add_call(2, Update(file, Change::SetMode(0o711)), Done);
    let mut other_history = history.clone();
    history.assert_outcomes(1, save.clone(), Done, Refused(Refusal::Stale));
    history.assert_outcomes(2, append.clone(), Refused(Refusal::Stale), Done);
    other_history.assert_outcomes(2, append, Done, Refused(Refusal::Stale));
    other_history.assert_outcomes(1, save, Refused(Refusal::Stale), Done);
}

#[test]
fn append_conflicts_only_with_another_clients_possible_backup_rename() {
    use Conditions::{Concurrent, SharedProcess};
    for (conditions, client, name_index, is_same_directory, is_valid) in [
        (SharedProcess, 2, 10, true, true),
        (Concurrent, 2, 10, true, false),
        (SharedProcess, 1, 10, true, false),
        (SharedProcess, 2, 2, true, false),
        (SharedProcess, 2, 10, false, false),
    ] {
        let mut history = History { conditions, ..History::default() };
        let file = history.add_call(1, Create(OTHER_FILE, Kind::File), Done);
        let directory = history.add_call(1, Create(DIRECTORY, Kind::Directory), Done);
        let target = (if is_same_directory { ROOT } else { directory }, Name('f', name_index));
        history.add_call(client, Rename(OTHER_FILE, target, Replacement::Anything), Done);
        let set_mode = Update(file, Change::SetMode(0o711));
        history.assert_outcomes(1, set_mode, Done, Refused(Refusal::Stale));
        history.add_call(1, Update(file, Change::Append(1)), Refused(Refusal::Stale));
        assert_eq!(
            check_history(&history.operations).is_ok(),
            is_valid,
            "{:?}",
            history.operations
        );
    }
}

#[test]
fn order_of_many_concurrent_appends_is_found() {
    let (mut history, file) = History::create_with_file(Conditions::Concurrent);
    for block in 1..=20 {
        history.add_slow_call(block, Update(file, Change::Append(block)), Done);
    }
    let descending = Blocks((1..=20).rev().collect());
    history.add_call(1, Read(file), descending);
    check_history(&history.operations).unwrap();
}

#[test]
fn two_increments_of_one_value_are_rejected() {
    let (mut history, file) = History::create_with_file(Conditions::Faulty);
    history.add_call(1, Update(file, Change::Write(0, 1)), Done);
    history.add_slow_call(1, Update(file, Change::Increment(1, 2)), Done);
    history.assert_outcomes(
        2,
        Update(file, Change::Increment(1, 3)),
        Refused(Refusal::Dropped),
        Done,
    );
}

#[test]
fn purge_and_restore_exclude_each_other() {
    let (mut history, file) = History::create_with_file(Conditions::Concurrent);
    history.add_call(1, Remove(FILE, Removal::File), Done);
    history.assert_outcomes(1, ListTrash(ROOT), Objects(vec![file]), Objects(vec![]));
    history.assert_outcomes(1, Read(file), Blocks(vec![]), Refused(Refusal::Stale));
    history.add_slow_call(2, Purge(file, ROOT), Done);
    history.assert_outcomes(3, Restore(file, FILE), Refused(Refusal::NotFound), Done);
    history.assert_outcomes(1, Read(file), Refused(Refusal::Stale), Blocks(vec![1]));
}

#[test]
fn failures_need_a_cause_without_faults() {
    use Refusal::*;
    let (mut history, file) = History::create_with_file(Conditions::Sequential);
    let refusals = [NotFound, Exists, NotEmpty, WrongKind, Cycle, Stale, Dropped, Busy];
    for failure in refusals.map(Refused).into_iter().chain([Unknown]) {
        history.assert_outcomes(1, Update(file, Change::Append(1)), Done, failure.clone());
        let rename = Rename(FILE, OTHER_FILE, Replacement::Nothing);
        history.clone().assert_outcomes(1, rename, Done, failure);
    }
}
