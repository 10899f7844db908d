use std::collections::BTreeMap;

use proptest::prelude::*;
use truckee_format::{Entropy, WriteKey};

use super::*;

/// The limit of whole replacements at feature level 0, which short histories reach.
const INITIAL_WHOLE_LIMIT: usize = 4;
const HOUR_MS: u64 = 3_600_000;
const RETENTION_MS: u64 = 7 * 24 * HOUR_MS;

#[derive(Clone, Copy, Debug)]
struct Step {
    client: u8,
    size: u64,
    delay_ms: u64,
    is_whole: bool,
    /// Whether the save fails, and its client records that.
    is_failed: bool,
    /// Whether the version that it replaces may be a part of a save.
    follows_partial: bool,
}

const REWRITE: Step = Step {
    client: 0,
    size: 500,
    delay_ms: 10,
    is_whole: true,
    is_failed: false,
    follows_partial: false,
};

/// One file's history.
#[derive(Default)]
struct History {
    feature_level: u32,
    list: RetainedList,
    now_ms: u64,
    version: u64,
    size: u64,
    tree_root: Hash,
    clients: BTreeMap<u64, u8>,
}

impl History {
    fn from_steps(steps: &[Step]) -> Self {
        let mut history = Self::default();
        steps.iter().for_each(|step| _ = history.apply_step(*step));
        history
    }

    fn describe_head(&self) -> RetainedEntry {
        RetainedEntry {
            version: Version(self.version),
            root_digest: self.tree_root,
            size: self.size,
            writer_name: None,
            replaced_unix_ms: self.now_ms,
            automatic: None,
            name: None,
            stamps: None,
        }
    }

    fn commit_list(&mut self, builder: ListBuilder, client: u8) {
        let list = builder.build_list();
        self.list.check_successor(&list, Version(self.version)).unwrap();
        (self.list, self.version) = (list, self.version + 1);
        self.clients.insert(self.version, client);
    }

    fn apply_change(&mut self, change: ListChange) -> Result<()> {
        let mut builder = ListBuilder::new(&self.list, self.now_ms);
        builder.apply_change(&change, self.describe_head())?;
        self.commit_list(builder, self.clients[&self.version]);
        Ok(())
    }

    fn name_head(&mut self) -> Result<()> {
        let key = WriteKey::from_secret([1; 32]);
        let name = key.get_read_key().seal_name("approved", &Entropy::from_system()).unwrap();
        self.apply_change(ListChange::NameParent(name))
    }

    /// Returns the version that the save writes.
    fn apply_step(&mut self, step: Step) -> u64 {
        self.now_ms += step.delay_ms;
        let mut builder = ListBuilder::new(&self.list, self.now_ms);
        if self.size > 0 {
            let save = Save {
                parent: self.describe_head(),
                parent_tree_root: self.tree_root,
                expiry_unix_ms: self.now_ms + RETENTION_MS,
                is_whole_replacement: step.is_whole,
                may_be_partial: step.follows_partial,
            };
            builder.retain_parent(save);
        }
        let limits = ListLimits::from_feature_level(self.feature_level);
        builder.thin_versions(limits, step.size, None, |entry| {
            match self.clients[&entry.version.0] {
                client if client == step.client => Author::ThisClient,
                _ => Author::OtherName,
            }
        });
        self.commit_list(builder, step.client);
        self.size = step.size;
        self.tree_root.0[..8].copy_from_slice(&self.version.to_le_bytes());
        let (version, tree_root) = (Version(self.version), self.tree_root);
        if step.is_failed {
            self.apply_change(ListChange::RecordFailedSave { version, tree_root }).unwrap();
        }
        version.0
    }

    fn has_version(&self, version: u64) -> bool {
        self.list.find_entry(Version(version)).is_some()
    }

    fn count_whole_replacements(&self) -> usize {
        let automatic = self.list.get_entries().iter().filter_map(|entry| entry.automatic);
        automatic.filter(|automatic| automatic.is_whole_replacement).count()
    }
}

/// Generates up to 60 saves of `client_count` clients. Two such sequences end before any expiry.
fn generate_steps(client_count: u8) -> impl Strategy<Value = Vec<Step>> {
    let size = prop_oneof![Just(0), Just(500), 1..1000u64];
    let delay_ms = prop_oneof![0..3u64, 0..HOUR_MS];
    let fields = (0..client_count, size, delay_ms, any::<bool>(), prop::bool::weighted(0.2));
    let step = fields.prop_map(|(client, size, delay_ms, is_whole, is_failed)| Step {
        client,
        size,
        delay_ms,
        is_whole,
        is_failed,
        follows_partial: false,
    });
    prop::collection::vec(step, 0..60)
}

proptest! {
    #[test]
    fn every_save_retains_its_parent_within_the_limits(steps in generate_steps(4)) {
        let mut history = History::default();
        for step in steps {
            let (parent, parent_size) = (history.version, history.size);
            history.apply_step(step);
            prop_assert_eq!(history.has_version(parent), parent_size > 0);
            let max_count = MAX_AUTOMATIC_VERSIONS + usize::from(step.size == 0);
            prop_assert!(history.list.get_entries().len() <= max_count);
            prop_assert!(history.count_whole_replacements() <= INITIAL_WHOLE_LIMIT + 1);
        }
    }

    #[test]
    fn one_client_keeps_at_most_four_whole_replacements(steps in generate_steps(1)) {
        let history = History::from_steps(&steps);
        let max_count = INITIAL_WHOLE_LIMIT + usize::from(history.size == 0);
        prop_assert!(history.count_whole_replacements() <= max_count);
    }

    #[test]
    fn whole_replacements_stay_until_they_expire(steps in generate_steps(4)) {
        let mut history = History { feature_level: 1, ..History::default() };
        let mut expected = Vec::new();
        for step in steps {
            expected.extend((step.is_whole && history.size > 0).then_some(history.version));
            history.apply_step(step);
            prop_assert!(expected.iter().all(|version| history.has_version(*version)));
            let max_count = MAX_AUTOMATIC_VERSIONS + usize::from(step.size == 0);
            prop_assert!(history.list.get_entries().len() <= expected.len() + max_count);
        }
    }

    #[test]
    fn edits_in_place_evict_no_whole_replacement(steps in generate_steps(4), feature_level in 0..2u32) {
        let mut history = History { feature_level, ..History::default() };
        (0..=INITIAL_WHOLE_LIMIT).for_each(|_| _ = history.apply_step(REWRITE));
        for step in steps {
            history.apply_step(Step { is_whole: false, ..step });
            prop_assert_eq!(history.count_whole_replacements(), INITIAL_WHOLE_LIMIT);
        }
    }

    #[test]
    fn emptying_a_file_evicts_nothing(steps in generate_steps(1)) {
        let mut history = History::from_steps(&steps);
        let entries = history.list.get_entries().to_vec();
        history.apply_step(Step { size: 0, ..REWRITE });
        prop_assert!(entries.iter().all(|entry| history.has_version(entry.version.0)));
    }

    #[test]
    fn failed_rewrites_of_several_steps_keep_the_last_complete_version(steps in generate_steps(4)) {
        let mut history = History::from_steps(&steps);
        let complete_version = history.apply_step(REWRITE);
        for _ in 0..2 * MAX_AUTOMATIC_VERSIONS {
            history.apply_step(REWRITE);
            history.apply_step(Step { is_whole: false, is_failed: true, ..REWRITE });
        }
        prop_assert!(history.has_version(complete_version));
    }

    #[test]
    fn partial_versions_keep_the_last_complete_version(
        earlier in generate_steps(4),
        later in generate_steps(4),
    ) {
        let mut history = History::from_steps(&earlier);
        let complete_version = history.apply_step(REWRITE);
        history.apply_step(REWRITE);
        for step in later {
            history.apply_step(Step { follows_partial: true, ..step });
            prop_assert!(history.has_version(complete_version));
            prop_assert!(history.count_whole_replacements() <= INITIAL_WHOLE_LIMIT + 2);
        }
    }

    #[test]
    fn failed_and_empty_saves_keep_the_last_complete_version(
        earlier in generate_steps(4),
        later in generate_steps(4),
    ) {
        let mut history = History::from_steps(&earlier);
        let complete_version = history.apply_step(REWRITE);
        for step in later {
            history.apply_step(Step { is_failed: step.size > 0, ..step });
            prop_assert!(history.has_version(complete_version));
        }
    }

    #[test]
    fn unrecorded_failed_saves_keep_the_largest_version(
        earlier in generate_steps(4),
        later in generate_steps(4),
    ) {
        let mut history = History::from_steps(&earlier);
        let complete_version = history.apply_step(Step { size: 1000, ..REWRITE });
        for step in later {
            history.apply_step(Step { is_failed: false, ..step });
            prop_assert!(history.has_version(complete_version));
        }
    }

    #[test]
    fn own_saves_keep_the_last_three_versions_of_colleagues(
        earlier in generate_steps(4),
        own_steps in generate_steps(1),
        colleagues in prop::array::uniform3(1..4u8),
    ) {
        let mut history = History::from_steps(&earlier);
        colleagues.into_iter().for_each(|client| _ = history.apply_step(Step { client, ..REWRITE }));
        let entries = history.list.get_entries().iter().rev();
        let complete = entries.filter(|entry| !entry.automatic.unwrap().is_incomplete);
        let versions = [history.version].into_iter().chain(complete.map(|entry| entry.version.0));
        let expected: Vec<_> = versions.filter(|it| history.clients[it] != 0).take(3).collect();
        for step in own_steps {
            history.apply_step(step);
            prop_assert!(expected.iter().all(|version| history.has_version(*version)));
        }
    }

    #[test]
    fn only_deletion_removes_a_named_version(steps in generate_steps(4)) {
        let mut history = History::from_steps(&[REWRITE]);
        history.name_head().unwrap();
        for step in steps {
            history.apply_step(Step { delay_ms: 100 * step.delay_ms, ..step });
        }
        prop_assert!(history.has_version(1));
        history.apply_change(ListChange::Delete(Version(1))).unwrap();
        prop_assert!(!history.has_version(1));
    }
}

#[test]
fn shorter_saves_keep_their_predecessor_beside_a_larger_version() {
    let mut history = History::from_steps(&[Step { size: 900, ..REWRITE }]);
    let complete_version = history.apply_step(REWRITE);
    (0..40).for_each(|index| _ = history.apply_step(Step { size: 437 - index, ..REWRITE }));
    assert!(history.has_version(1) && history.has_version(complete_version));
}

#[test]
fn thinning_keeps_a_version_of_each_order_of_magnitude_of_age() {
    let step = Step { delay_ms: 60_000, is_whole: false, ..REWRITE };
    let history = History::from_steps(&[step; 10_000]);
    let entries = history.list.get_entries().iter().rev();
    let ages: Vec<_> = entries.map(|entry| history.version - entry.version.0).collect();
    assert_eq!((&ages[..3], ages.last()), (&[1, 2, 3][..], Some(&9999)));
    assert!(ages.windows(2).all(|pair| pair[1] <= 10 * pair[0]), "{ages:?}");
}

#[test]
fn automatic_version_expires_at_its_time() {
    let history = History::from_steps(&[REWRITE; 2]);
    let count_entries =
        |age_ms| list_unexpired_entries(&history.list, history.now_ms + age_ms).len();
    assert_eq!((count_entries(RETENTION_MS - 1), count_entries(RETENTION_MS)), (1, 0));
}

#[test]
fn name_past_the_limit_is_refused() {
    let mut history = History::from_steps(&[REWRITE]);
    (0..MAX_NAMED_VERSIONS).for_each(|_| history.name_head().unwrap());
    assert!(matches!(history.name_head(), Err(Error::TooLarge { limit: 32, .. })));
    history.apply_change(ListChange::DeleteAll).unwrap();
    assert!(history.list.is_empty());
}

#[test]
fn slots_beside_colleagues_versions_go_to_the_newest_saves() {
    let mut history = History::from_steps(&[Step { client: 1, ..REWRITE }; 2]);
    (0..5).for_each(|_| _ = history.apply_step(REWRITE));
    let versions = history.list.get_entries().iter().map(|entry| entry.version.0);
    assert_eq!(versions.collect::<Vec<_>>(), [1, 2, 5, 6]);
}

#[test]
fn list_has_room_for_both_limits_and_an_emptied_file() {
    let mut history = History { feature_level: 1, ..History::default() };
    for _ in 0..2 * MAX_WHOLE_REPLACEMENTS {
        history.apply_step(REWRITE);
        history.apply_step(Step { is_whole: false, ..REWRITE });
    }
    history.apply_step(Step { size: 0, ..REWRITE });
    assert_eq!(history.count_whole_replacements(), MAX_WHOLE_REPLACEMENTS + 1);
    assert_eq!(
        history.list.get_entries().len(),
        MAX_WHOLE_REPLACEMENTS + MAX_AUTOMATIC_VERSIONS + 1
    );
}

#[test]
fn steps_of_one_session_displace_only_as_many_saves_as_are_recent() {
    let save = Step { delay_ms: 60_000, is_whole: false, ..REWRITE };
    let mut history = History::from_steps(&[save; MAX_AUTOMATIC_VERSIONS + 1]);
    let step = Step { delay_ms: HOUR_MS, follows_partial: true, ..save };
    (0..40).for_each(|_| _ = history.apply_step(step));
    let saves = (1..=MAX_AUTOMATIC_VERSIONS as u64).filter(|it| history.has_version(*it));
    assert_eq!(saves.count(), MAX_AUTOMATIC_VERSIONS - RECENT_COUNT);
}
