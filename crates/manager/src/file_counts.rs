//! Counts a scan's files by what works now, and by what would work after two racks fail.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use truckee_format::{Encoding, ShareIndex};
use truckee_protocol::{Quorums, ServerState, ShareSet, VerifiedRoster};

use crate::VersionCounts;
use crate::file::{Availability, FileKind, FileState, ShareCondition};
use crate::servers::ServerTable;

const MAX_LISTED_FILES: usize = 10;
const MAX_DURABILITY_CLASSES: usize = 64;

/// Counts of files. A share counts if it votes, is current, and its server is not quarantined.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileCounts {
    /// The files that have a version and are not deleted, or are in a snapshot. The fields before `deleted` describe these.
    pub total: u64,
    /// Those with fewer than N shares of their latest or of a retained version, and the deleted files
    /// with fewer that can be repaired.
    pub degraded: u64,
    /// The number of files for each number of further server failures that their data survives.
    /// The key is negative where fewer than k shares are reachable.
    pub by_survivable_failures: BTreeMap<i32, u64>,
    /// The same if every share were sound.
    #[serde(skip)]
    pub(crate) by_max_survivable_failures: BTreeMap<i32, u64>,
    /// Those that lack the voters or the k current shares for a new client's read, are forked, or
    /// have an unfinished write that blocks reads.
    pub unreadable: u64,
    /// Those with fewer than W voters that can store a write now, a fork, or an undecided write.
    pub unwritable: u64,
    /// Those that some two racks would leave with fewer than k shares.
    pub lost_after_two_racks: u64,
    /// Those that some two racks would leave unreadable.
    pub unreadable_after_two_racks: u64,
    /// Those that some two racks would leave unwritable.
    pub unwritable_after_two_racks: u64,
    /// Those whose encoding and racks do not survive two racks and f liars at once.
    pub weak: u64,
    /// What the encodings and racks survive with all shares present, for up to 64 combinations.
    pub by_durability: Vec<DurabilityClass>,
    /// The disk space of their shares that are missing, or on unreachable, quarantined or draining servers,
    /// and of the retained versions of shares that lack one.
    pub unrepaired_bytes: u64,
    /// The ten most endangered of the degraded ones.
    pub most_endangered: Vec<EndangeredFile>,
    /// The deleted files, of which only a last version or a tombstone remains.
    pub deleted: u64,
    /// The repairable ones that some two racks would leave with fewer than W shares, and with
    /// fewer than if all shares were present.
    pub deleted_unrepairable_after_two_racks: u64,
    /// The repairable ones that some two racks would leave with at most f shares.
    pub deleted_lost_after_two_racks: u64,
    /// The files that have no version yet.
    pub unfinished: u64,
    /// The files that at most two servers list and half of their members deny.
    pub unconfirmed: u64,
    /// The files that no client can open, because a revoked manager signed their placement. It
    /// includes the deleted files that still have a quorum.
    pub unopenable: u64,
    /// The retained versions of all files.
    pub versions: VersionCounts,
}

/// The files that have the same share counts and survive the same faults.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurabilityClass {
    /// k and N, such as `3-of-10`.
    pub encoding: String,
    /// The lying or corrupt servers that an acknowledged write survives in addition to any two
    /// racks. It is `None` if servers have changed racks so that two racks alone can lose a write.
    pub survived_liars: Option<usize>,
    /// The number of files.
    pub file_count: u64,
    /// The encoding of one of them.
    #[serde(skip)]
    pub(crate) example: Encoding,
}

impl DurabilityClass {
    /// Says what an acknowledged write to one of the files survives.
    pub fn describe_survival(&self) -> String {
        match self.survived_liars {
            None => "fewer than two racks".into(),
            Some(0) => "two racks, but then no corrupt server".into(),
            Some(1) => "two racks and 1 corrupt server".into(),
            Some(liar_count) => format!("two racks and {liar_count} corrupt servers"),
        }
    }
}

/// A degraded file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EndangeredFile {
    /// The number of further server failures that its data survives.
    pub survivable_failures: i32,
    /// Its identifier, which gives no access to its contents.
    pub file_id: String,
}

impl FileCounts {
    pub(crate) fn add_file(
        &mut self,
        roster: &VerifiedRoster,
        servers: &ServerTable,
        file: &FileState,
    ) {
        *match file.kind {
            _ if file.is_unopenable(roster) => &mut self.unopenable,
            FileKind::Deleted if file.has_data() => &mut self.total,
            FileKind::Live => &mut self.total,
            FileKind::Deleted => &mut self.deleted,
            FileKind::Unfinished => &mut self.unfinished,
            FileKind::Unconfirmed => &mut self.unconfirmed,
        } += 1;
        if file.kind == FileKind::Live || file.has_final_root() {
            self.versions.add_file(roster, servers, file);
        }
        if file.has_revoked_signer || (!file.has_data() && !file.is_repairable_deletion(roster)) {
            return;
        }
        let (placement, trusted) = (&file.placement, file.select_trusted(servers));
        let (encoding, quorums) = (&placement.encoding, placement.quorums);
        let (share_count, needed_count) = (encoding.total_shares(), encoding.needed_shares());
        let count_remaining = |shares| file.count_after_two_racks(roster, shares);
        let incomplete = file.select_incomplete();
        self.degraded += u64::from(trusted.difference(incomplete) != placement.get_all_shares());
        if !file.has_data() {
            let remaining_count = count_remaining(trusted);
            // Nobody can give a deleted file another encoding, so it counts only if it lacks shares.
            let expected_count =
                count_remaining(placement.get_all_shares()).min(quorums.write.into());
            self.deleted_unrepairable_after_two_racks +=
                u64::from(remaining_count < expected_count);
            self.deleted_lost_after_two_racks +=
                u64::from(remaining_count <= encoding.tolerated_liars());
            return;
        }
        let (responsive, writable) = match file.availability {
            Availability::Writable => {
                (file.select_responsive(servers), file.select_writable(servers))
            }
            Availability::ReadOnly | Availability::ReadOnlyInHandover => {
                (file.select_responsive(servers), ShareSet::default())
            }
            Availability::Blocked => Default::default(),
        };
        let current = file.select_shares(&[ShareCondition::Sound]).intersection(responsive);
        let is_readable = |voter_count: usize| match file.needs_write_back && !file.has_finality {
            true => voter_count >= quorums.write.into(),
            false => voter_count >= quorums.read.into(),
        };
        self.unreadable += u64::from(match file.availability {
            Availability::ReadOnlyInHandover => {
                let joining = file.select_shares(&[ShareCondition::Joining]);
                current.union(joining).count_shares() < needed_count
            }
            _ => current.count_shares() < needed_count || !is_readable(responsive.count_shares()),
        });
        self.unwritable += u64::from(!quorums.is_write_quorum(writable));
        self.lost_after_two_racks += u64::from(count_remaining(trusted) < needed_count);
        let reader_count = count_remaining(trusted.intersection(responsive));
        self.unreadable_after_two_racks +=
            u64::from(reader_count < needed_count || !is_readable(reader_count));
        self.unwritable_after_two_racks +=
            u64::from(count_remaining(trusted.intersection(writable)) < quorums.write.into());
        self.add_durability(encoding, file.get_current_quorums(roster));
        let is_on_healthy_server = |index: &ShareIndex| {
            let server = file.get_server(*index);
            roster.get_server(&server).is_some_and(|entry| entry.state == ServerState::Active)
                && servers.get_record(&server).get_evidence().is_none()
        };
        let intact = file.select_voters().union(file.select_lagging());
        let healthy: ShareSet = intact.iter().filter(is_on_healthy_server).collect();
        let unrepaired_bytes =
            file.stored_bytes.saturating_mul((share_count - healthy.count_shares()) as u64);
        let unfetched_bytes = file
            .retained_bytes
            .saturating_mul(healthy.intersection(incomplete).count_shares() as u64);
        self.unrepaired_bytes =
            self.unrepaired_bytes.saturating_add(unrepaired_bytes).saturating_add(unfetched_bytes);
        let survivable_failures = file.count_spare_shares(servers);
        *self.by_survivable_failures.entry(survivable_failures).or_default() += 1;
        *self.by_max_survivable_failures.entry((share_count - needed_count) as i32).or_default() +=
            1;
        if trusted != placement.get_all_shares() {
            let listed = &mut self.most_endangered;
            let index = listed.partition_point(|it| it.survivable_failures <= survivable_failures);
            if index < MAX_LISTED_FILES {
                let file_id = placement.file_id.to_string();
                listed.insert(index, EndangeredFile { survivable_failures, file_id });
                listed.truncate(MAX_LISTED_FILES);
            }
        }
    }

    /// `quorums` has the placement's W, and the L that the roster's racks give.
    fn add_durability(&mut self, example: &Encoding, quorums: Quorums) {
        let survived_liars =
            quorums.survives_two_racks(example).then(|| quorums.count_survived_liars(example));
        self.weak += u64::from(survived_liars != Some(example.tolerated_liars()));
        let (classes, encoding) = (&mut self.by_durability, example.format_counts());
        let key = (survived_liars, &encoding);
        match classes.binary_search_by(|class| (class.survived_liars, &class.encoding).cmp(&key)) {
            Ok(index) => classes[index].file_count += 1,
            Err(index) => {
                let class =
                    DurabilityClass { encoding, survived_liars, file_count: 1, example: *example };
                classes.insert(index, class);
                classes.truncate(MAX_DURABILITY_CLASSES);
            }
        }
    }
}
