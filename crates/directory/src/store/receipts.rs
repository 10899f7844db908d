//! Decides each submitted change set once, however often and to whomever it is delivered. It does no I/O.
//!
//! The version that applies or rejects a change set also stores its *receipt*.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_client::{BootTime, Version};
use truckee_format::encode_to_vec;

use super::change_set::ChangeSet;
use crate::entry::{KeySpace, decode_value};
use crate::tree::{Tree, TreeResult};

/// The versions for which a receipt is kept, and within which a change set can be decided.
const RECEIPT_VERSION_COUNT: u64 = 4096;
/// The receipts of one version are one record, which holds at least this many.
pub(super) const MAX_VERSION_RECEIPTS: usize = 64;
/// Expired receipts are removed in one of this many versions, so that the others write fewer pages.
const EXPIRY_INTERVAL: u64 = 16;

/// A paused committer or a replay must not apply a dead client's request after its locks have expired.
pub(super) const REQUEST_LIFETIME: Duration = Duration::from_secs(4);

pub(super) type RequestId = u64;

/// A change set that its client has submitted.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct ChangeRequest {
    pub(super) id: RequestId,
    /// A version that existed before the first submission.
    pub(super) base_version: Version,
    /// The grid time after which the request is rejected.
    pub(super) deadline_ms: u128,
    pub(super) change_set: ChangeSet,
}

/// The final result of a [`ChangeRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Verdict {
    Applied,
    /// A record that it had read has changed, or its deadline has passed. It is never applied.
    Rejected,
    /// No later version applies it, but an earlier one may have.
    Expired,
}

type Receipts = Vec<(RequestId, Verdict)>;

fn build_receipt_key(version: Version) -> Vec<u8> {
    KeySpace::Receipt.build_key(&version.0.to_be_bytes())
}

impl Tree<'_> {
    fn find_verdict(&self, request: &ChangeRequest) -> TreeResult<Option<Verdict>> {
        if self.get_version().0.saturating_sub(request.base_version.0) >= RECEIPT_VERSION_COUNT {
            return Ok(Some(Verdict::Expired));
        }
        let after = build_receipt_key(request.base_version);
        for record in self.scan_records(&after, RECEIPT_VERSION_COUNT as usize)? {
            let receipts: Receipts = decode_value(&record.value)?;
            if let Some((_, verdict)) = receipts.iter().find(|(id, _)| *id == request.id) {
                return Ok(Some(*verdict));
            }
        }
        Ok(None)
    }

    fn remove_expired_receipts(&mut self) -> TreeResult<()> {
        let last_key =
            build_receipt_key(Version(self.get_version().0.saturating_sub(RECEIPT_VERSION_COUNT)));
        let records =
            self.scan_records(&KeySpace::Receipt.build_key(&[]), 4 * EXPIRY_INTERVAL as usize)?;
        let mut expired = records.iter().take_while(|record| record.key <= last_key);
        expired.try_for_each(|record| self.remove_record(&record.key))
    }

    /// Returns the verdict of `request`, after applying or rejecting it if it has none. `times` has the
    /// current grid time and boot time. The version expires with a request that it applies.
    pub(super) fn decide_request(
        &mut self,
        request: &ChangeRequest,
        times: Option<(Duration, BootTime)>,
    ) -> TreeResult<Verdict> {
        if let Some(verdict) = self.find_verdict(request)? {
            return Ok(verdict);
        }
        let verdict = if let Some((grid_time, boot_time)) = times
            && let remaining_ms @ 1.. = request.deadline_ms.saturating_sub(grid_time.as_millis())
            && self.apply_change_set(&request.change_set)?
        {
            let remaining_ms = remaining_ms.min(REQUEST_LIFETIME.as_millis()) as u64;
            self.limit_expiry(boot_time + Duration::from_millis(remaining_ms));
            Verdict::Applied
        } else {
            Verdict::Rejected
        };
        let key = build_receipt_key(self.get_version().get_next());
        let mut receipts: Receipts =
            self.get_value(&key)?.map_or(Ok(Vec::new()), |value| decode_value(&value))?;
        if receipts.is_empty() && self.get_version().0.is_multiple_of(EXPIRY_INTERVAL) {
            self.remove_expired_receipts()?;
        }
        receipts.push((request.id, verdict));
        self.put_value(&key, encode_to_vec(&receipts)).map(|()| verdict)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::{DirectoryState, Page, PageIndex};
    use crate::tree::Pages;

    const KEY: &[u8] = b"\0name";
    const OTHER_KEY: &[u8] = b"\0other";

    struct VersionedTree {
        pages: Pages,
        page_count: PageIndex,
        version: Version,
        next_id: RequestId,
    }

    impl VersionedTree {
        fn new() -> Self {
            Self {
                pages: [(0, Page::default().into())].into(),
                page_count: 1,
                version: Version(1),
                next_id: 0,
            }
        }

        fn get_tree(&self) -> Tree<'_> {
            Tree::new(&self.pages, self.page_count, self.version)
        }

        fn plan_request(&mut self, change: impl Fn(&mut Tree) -> TreeResult<()>) -> ChangeRequest {
            self.next_id += 1;
            let mut tree = self.get_tree().with_access_log();
            change(&mut tree).unwrap();
            let change_set = tree.take_change_set().unwrap().unwrap();
            ChangeRequest {
                id: self.next_id,
                base_version: self.version,
                deadline_ms: 1,
                change_set,
            }
        }

        fn commit_request(&mut self, request: &ChangeRequest) -> Verdict {
            let mut tree = self.get_tree();
            let verdict = tree.decide_request(request, Some(Default::default())).unwrap();
            let Tree { changed_pages, page_count, .. } = tree;
            self.pages.extend(changed_pages);
            (self.page_count, self.version) = (page_count, self.version.get_next());
            verdict
        }

        fn apply_change(&mut self, change: impl Fn(&mut Tree) -> TreeResult<()>) -> ChangeRequest {
            let request = self.plan_request(change);
            assert_eq!(self.commit_request(&request), Verdict::Applied);
            request
        }
    }

    #[test]
    fn replayed_request_changes_nothing_at_any_later_version() {
        let mut stored = VersionedTree::new();
        let rejected = stored.plan_request(|tree| tree.put_value(KEY, vec![1]));
        let applied = stored.apply_change(|tree| tree.put_value(KEY, vec![2]));
        assert_eq!(stored.commit_request(&rejected), Verdict::Rejected);
        // Both requests' conditions hold again.
        stored.apply_change(|tree| tree.remove_value(KEY));
        while stored.version.0 < RECEIPT_VERSION_COUNT + 20 * EXPIRY_INTERVAL {
            for (request, verdict) in [(&applied, Verdict::Applied), (&rejected, Verdict::Rejected)]
            {
                let (mut tree, is_expired) =
                    (stored.get_tree(), stored.version.0 > RECEIPT_VERSION_COUNT);
                let expected = if is_expired { Verdict::Expired } else { verdict };
                assert_eq!(
                    tree.decide_request(request, Some(Default::default())).unwrap(),
                    expected
                );
                assert!(tree.changed_pages.is_empty());
            }
            stored.apply_change(|tree| tree.put_value(OTHER_KEY, vec![]));
        }
        let receipts =
            stored.get_tree().scan_records(&KeySpace::Receipt.build_key(&[]), 1 << 20).unwrap();
        assert!(receipts.len() as u64 <= RECEIPT_VERSION_COUNT + EXPIRY_INTERVAL);
    }

    #[test]
    fn request_is_rejected_if_a_key_that_it_only_read_or_the_state_has_changed() {
        for changes_state in [false, true] {
            let mut stored = VersionedTree::new();
            // A failed change reads through a clone that is then dropped.
            let request = stored.plan_request(|tree| {
                tree.clone().get_value(OTHER_KEY).and(tree.put_value(KEY, vec![1]))
            });
            stored.apply_change(|tree| match changes_state {
                true => tree.set_state(DirectoryState::Removed),
                false => tree.put_value(OTHER_KEY, vec![]),
            });
            assert_eq!(stored.commit_request(&request), Verdict::Rejected);
            assert_eq!(stored.get_tree().get_value(KEY).unwrap(), None);
        }
    }

    #[test]
    fn change_that_reads_a_range_or_the_version_has_no_change_set() {
        let stored = VersionedTree::new();
        for reads_version in [false, true] {
            let mut tree = stored.get_tree().with_access_log();
            assert!(if reads_version {
                tree.is_at_version(Version(1))
            } else {
                !tree.has_entries().unwrap()
            });
            assert!(tree.take_change_set().unwrap().is_none());
        }
    }
}
