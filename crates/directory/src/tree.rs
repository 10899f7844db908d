//! A B+tree over one version's pages. It does no I/O: an operation that needs a page that is not
//! loaded stops with its index, and the caller loads it and runs the operation again.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use truckee_client::{BootTime, Expiry, Version};

use crate::Error;
use crate::intent::{BlockingIntent, IntentContext};
use crate::page::{DirectoryState, MAX_RECORD_BYTES, PAGE_BYTES, Page, PageIndex, Record};

/// The records that a scan expects in a leaf, when it estimates how many leaves to load at once.
const RECORDS_PER_LEAF: usize = 12;

pub(crate) type Pages = BTreeMap<PageIndex, Arc<Page>>;

type Keys = BTreeSet<Vec<u8>>;

/// Why an operation on a [`Tree`] stopped.
#[derive(Debug)]
pub(crate) enum Interruption {
    MissingPages(BTreeSet<PageIndex>),
    Blocked(BlockingIntent),
    Failed(Error),
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub(crate) type TreeResult<T> = Result<T, Interruption>;

/// Uncommitted changes on top of the loaded pages. An interrupted change leaves it inconsistent, so
/// each runs on a clone.
#[derive(Clone)]
pub(crate) struct Tree<'a> {
    loaded_pages: &'a Pages,
    /// The version of the loaded pages.
    version: Version,
    loaded_page_count: PageIndex,
    pub(crate) context: IntentContext,
    pub(crate) changed_pages: Pages,
    pub(crate) page_count: PageIndex,
    /// Whether a change affects the listing, and so the modification time.
    pub(crate) has_changed_names: bool,
    /// The time from which servers must refuse the changes.
    pub(crate) expiry_time: Option<BootTime>,
    /// The expiries of the changes that a lease protects.
    pub(crate) lease_expiries: Vec<Expiry>,
    /// If set, the keys that the tree and its clones have read or written. A scan or a read of the
    /// version replaces them with `None`.
    access_log: Option<Rc<RefCell<Option<Keys>>>>,
}

fn find_child_position(page: &Page, key: &[u8]) -> usize {
    page.records.partition_point(|record| record.key <= key) - 1
}

fn search_leaf(page: &Page, key: &[u8]) -> Result<usize, usize> {
    page.records.binary_search_by(|record| record.key.as_ref().cmp(key))
}

/// Moves the upper half of `page` to a new page, and returns the shortest key that separates them.
fn split_page(page: &mut Page) -> (Bytes, Page) {
    let (half_bytes, mut byte_count) = (page.count_bytes() / 2, 0);
    let is_in_left_half = |record: &&Record| {
        byte_count += record.count_bytes();
        byte_count <= half_bytes
    };
    let position = page.records.iter().take_while(is_in_left_half).count();
    let mut records = page.records.split_off(position);
    let separator = if page.level > 0 {
        std::mem::take(&mut records[0].key)
    } else {
        let (left, right) = (&page.records[position - 1].key, &records[0].key);
        right.slice(..=left.iter().zip(right).take_while(|(left, right)| left == right).count())
    };
    (separator, Page { level: page.level, records, ..Page::default() })
}

impl<'a> Tree<'a> {
    pub(crate) fn new(loaded_pages: &'a Pages, page_count: PageIndex, version: Version) -> Self {
        let (context, changed_pages, has_changed_names, access_log) = Default::default();
        Self {
            loaded_pages,
            version,
            loaded_page_count: page_count,
            context,
            changed_pages,
            page_count,
            has_changed_names,
            expiry_time: None,
            lease_expiries: Vec::new(),
            access_log,
        }
    }

    pub(crate) fn limit_expiry(&mut self, time: BootTime) {
        self.expiry_time = Some(self.expiry_time.map_or(time, |other| other.min(time)));
    }

    /// Returns the tree of the loaded pages.
    pub(crate) fn to_unchanged(&self) -> Self {
        Self::new(self.loaded_pages, self.loaded_page_count, self.version)
    }

    /// Makes the tree record its accesses, for [`Self::take_accessed_keys`].
    pub(crate) fn with_access_log(self) -> Self {
        Self { access_log: Some(Rc::new(Some(Keys::new()).into())), ..self }
    }

    /// Returns the recorded keys, unless an operation has depended on more than them and the state.
    pub(crate) fn take_accessed_keys(&self) -> Option<Keys> {
        self.access_log.as_ref()?.take()
    }

    fn invalidate_access_log(&self) {
        self.take_accessed_keys();
    }

    /// Returns the version of the loaded pages.
    pub(crate) fn get_version(&self) -> Version {
        self.invalidate_access_log();
        self.version
    }

    /// Like [`Self::get_version`], for a change that stays valid if another client applies it to a later version.
    pub(crate) fn get_planning_version(&self) -> Version {
        self.version
    }

    /// Returns whether the tree is that of `version`, with no change on top.
    pub(crate) fn is_at_version(&self, version: Version) -> bool {
        self.get_version() == version && self.changed_pages.is_empty()
    }

    /// Rewrites the root page of a changed tree in the current format, so that a client of an older
    /// release refuses the whole directory.
    pub(crate) fn upgrade_format(&mut self) -> TreeResult<()> {
        if !self.changed_pages.is_empty() && self.get_page(0)?.has_old_format {
            self.get_page_mut(0)?.has_old_format = false;
        }
        Ok(())
    }

    fn get_page(&self, index: PageIndex) -> TreeResult<&Arc<Page>> {
        if index >= self.page_count {
            return Err(Error::Malformed("a page index is past the end of the file").into());
        }
        let page = self.changed_pages.get(&index).or_else(|| self.loaded_pages.get(&index));
        page.ok_or_else(|| Interruption::MissingPages([index].into()))
    }

    fn get_page_mut(&mut self, index: PageIndex) -> TreeResult<&mut Page> {
        let page = self.get_page(index)?.clone();
        Ok(Arc::make_mut(self.changed_pages.entry(index).or_insert(page)))
    }

    fn get_child_page(&self, parent: &Page, position: usize) -> TreeResult<&Arc<Page>> {
        let child = self.get_page(parent.records[position].get_child())?;
        if child.level + 1 != parent.level || child.records.is_empty() {
            return Err(Error::Malformed("a child page is empty or has the wrong level").into());
        }
        Ok(child)
    }

    /// Returns the branches above the leaf for `key`, each with its child's position, and the leaf.
    fn find_leaf(&self, key: &[u8]) -> TreeResult<(Vec<(PageIndex, usize)>, PageIndex)> {
        if let Some(log) = &self.access_log {
            log.borrow_mut().iter_mut().for_each(|keys| _ = keys.insert(key.to_vec()));
        }
        let (mut path, mut index, mut page) = (Vec::new(), 0, self.get_page(0)?);
        while page.level > 0 {
            let position = find_child_position(page, key);
            path.push((index, position));
            index = page.records[position].get_child();
            page = self.get_child_page(page, position)?;
        }
        Ok((path, index))
    }

    /// Stops with the next missing page of each of `keys`, so that they are loaded together.
    pub(crate) fn require_leaves<'k>(
        &self,
        keys: impl IntoIterator<Item = &'k [u8]>,
    ) -> TreeResult<()> {
        let mut missing_pages = BTreeSet::new();
        for key in keys {
            match self.find_leaf(key) {
                Err(Interruption::MissingPages(indexes)) => missing_pages.extend(indexes),
                result => drop(result?),
            }
        }
        if missing_pages.is_empty() {
            Ok(())
        } else {
            Err(Interruption::MissingPages(missing_pages))
        }
    }

    pub(crate) fn get_header_state(&self) -> TreeResult<DirectoryState> {
        Ok(self.get_page(0)?.state)
    }

    pub(crate) fn set_header_state(&mut self, state: DirectoryState) -> TreeResult<()> {
        if self.get_header_state()? != state {
            self.get_page_mut(0)?.state = state;
        }
        Ok(())
    }

    pub(crate) fn get_record(&self, key: &[u8]) -> TreeResult<Option<Record>> {
        let leaf = self.get_page(self.find_leaf(key)?.1)?;
        Ok(search_leaf(leaf, key).ok().map(|position| leaf.records[position].clone()))
    }

    /// Returns the first `limit` records after the key `after` that share its first byte.
    pub(crate) fn scan_records(&self, after: &[u8], limit: usize) -> TreeResult<Vec<Record>> {
        self.invalidate_access_log();
        let mut records = Vec::new();
        self.scan_page(self.get_page(0)?, after, limit, true, &mut records)?;
        Ok(records)
    }

    /// Returns whether the scan continues after this subtree.
    fn scan_page(
        &self,
        page: &Page,
        after: &[u8],
        limit: usize,
        is_leftmost: bool,
        output: &mut Vec<Record>,
    ) -> TreeResult<bool> {
        let is_in_range = |record: &Record| record.key.first() <= after.first();
        if page.level == 0 {
            for record in
                page.records.iter().skip_while(|record| is_leftmost && record.key <= after)
            {
                // Ascending keys bound the scan even if several branches share a child.
                if record.key <= output.last().map_or(after, |last| &last.key) {
                    return Err(Error::Malformed("the keys are not ascending").into());
                }
                if output.len() == limit || !is_in_range(record) {
                    return Ok(false);
                }
                output.push(record.clone());
            }
            return Ok(output.len() < limit);
        }
        let first_position = find_child_position(page, after);
        for position in first_position..page.records.len() {
            if !is_in_range(&page.records[position]) {
                return Ok(false);
            }
            let child = match self.get_child_page(page, position) {
                Err(Interruption::MissingPages(_)) if page.level == 1 => {
                    let siblings = page.records[position..].iter();
                    let missing = siblings
                        .take_while(|record| is_in_range(record))
                        .take((limit - output.len()) / RECORDS_PER_LEAF + 1)
                        .map(Record::get_child)
                        .filter(|index| self.get_page(*index).is_err());
                    return Err(Interruption::MissingPages(missing.collect()));
                }
                result => result?,
            };
            let is_leftmost = is_leftmost && position == first_position;
            if !self.scan_page(child, after, limit, is_leftmost, output)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(crate) fn put_record(&mut self, record: Record) -> TreeResult<()> {
        let key = &record.key.clone();
        if key.len() + record.value.len() > MAX_RECORD_BYTES {
            return Err(Error::Malformed("a record is over the size limit").into());
        }
        let (mut path, mut index) = self.find_leaf(key)?;
        let leaf = self.get_page_mut(index)?;
        match search_leaf(leaf, key) {
            Ok(position) => leaf.records[position] = record,
            Err(position) => leaf.records.insert(position, record),
        }
        while self.get_page(index)?.count_bytes() > PAGE_BYTES {
            let (separator, right) = split_page(self.get_page_mut(index)?);
            let right = Record::for_child(separator, self.allocate_page(right)?);
            if let Some((parent, position)) = path.pop() {
                self.get_page_mut(parent)?.records.insert(position + 1, right);
                index = parent;
            } else {
                let root = self.get_page_mut(0)?;
                let records = std::mem::take(&mut root.records);
                let left = Page { level: root.level, records, ..Page::default() };
                let left = Record::for_child(Bytes::new(), self.allocate_page(left)?);
                let root = self.get_page_mut(0)?;
                (root.level, root.records) = (root.level + 1, vec![left, right]);
            }
        }
        Ok(())
    }

    /// Removes `key` if it exists. Empty pages are freed; pages that are not empty are not merged.
    pub(crate) fn remove_record(&mut self, key: &[u8]) -> TreeResult<()> {
        let (mut path, mut index) = self.find_leaf(key)?;
        let Ok(position) = search_leaf(self.get_page(index)?, key) else { return Ok(()) };
        self.get_page_mut(index)?.records.remove(position);
        while self.get_page(index)?.records.is_empty() {
            let Some((parent, position)) = path.pop() else {
                self.get_page_mut(0)?.level = 0;
                break;
            };
            self.free_page(index)?;
            let records = &mut self.get_page_mut(parent)?.records;
            records.remove(position);
            if let Some(first) = records.first_mut() {
                first.key.clear();
            }
            index = parent;
        }
        self.collapse_root()
    }

    /// Replaces a root that has one child with that child. A lone leaf truncates the file.
    fn collapse_root(&mut self) -> TreeResult<()> {
        loop {
            let root = self.get_page(0)?;
            if root.level == 0 && self.page_count > 1 {
                self.get_page_mut(0)?.next_free = 0;
                self.changed_pages.split_off(&1);
                self.page_count = 1;
                return Ok(());
            }
            if root.level == 0 || root.records.len() > 1 {
                return Ok(());
            }
            let (index, child) =
                (root.records[0].get_child(), self.get_child_page(root, 0)?.clone());
            self.free_page(index)?;
            let root = self.get_page_mut(0)?;
            (root.level, root.records) = (child.level, child.records.clone());
        }
    }

    fn allocate_page(&mut self, page: Page) -> TreeResult<PageIndex> {
        let mut index = self.get_page(0)?.next_free;
        if index == 0 {
            index = self.page_count;
            self.page_count += 1;
        } else {
            let free_page = self.get_page(index)?.clone();
            if !free_page.records.is_empty() {
                return Err(Error::Malformed("a page on the free list is in use").into());
            }
            self.get_page_mut(0)?.next_free = free_page.next_free;
        }
        self.changed_pages.insert(index, Arc::new(page));
        Ok(index)
    }

    fn free_page(&mut self, index: PageIndex) -> TreeResult<()> {
        let next_free = std::mem::replace(&mut self.get_page_mut(0)?.next_free, index);
        self.changed_pages.insert(index, Arc::new(Page { next_free, ..Page::default() }));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The encoded pages of a file.
    struct StoredTree(Vec<Bytes>);

    impl StoredTree {
        /// Runs `operation` as the store does, loading only the pages that it asks for.
        fn run_operation<T>(
            &mut self,
            operation: impl Fn(&mut Tree) -> TreeResult<T>,
        ) -> crate::Result<T> {
            let mut pages = Pages::new();
            loop {
                let mut tree = Tree::new(&pages, self.0.len() as PageIndex, Version(1));
                match operation(&mut tree) {
                    Ok(output) => {
                        self.0.resize(tree.page_count as usize, Bytes::new());
                        for (index, page) in tree.changed_pages {
                            self.0[index as usize] = page.encode();
                        }
                        return Ok(output);
                    }
                    Err(Interruption::Blocked(_)) => return Err(Error::Malformed("an intent")),
                    Err(Interruption::Failed(error)) => return Err(error),
                    Err(Interruption::MissingPages(indexes)) => {
                        assert!(!indexes.is_empty());
                        for index in indexes {
                            let bytes = self.0.get(index as usize).cloned().unwrap_or_default();
                            assert!(pages.insert(index, Arc::new(Page::decode(bytes)?)).is_none());
                        }
                    }
                }
            }
        }
    }

    /// A long common prefix makes separators long, so that a few hundred keys need three levels.
    fn build_key(number: u16) -> Vec<u8> {
        [&[(number % 3) as u8][..], &[b'k'; 253], &number.to_be_bytes()].concat()
    }

    fn build_full_tree() -> StoredTree {
        let mut stored = StoredTree(vec![Page::default().encode()]);
        for number in 0..200 {
            stored.run_operation(|tree| tree.put_value(&build_key(number), vec![0; 700])).unwrap();
        }
        assert!(Page::decode(stored.0[0].clone()).unwrap().level >= 2);
        stored
    }

    #[test]
    fn freed_pages_are_reused() {
        let mut stored = build_full_tree();
        let page_count = stored.0.len();
        for number in 200..3000 {
            stored.run_operation(|tree| tree.remove_value(&build_key(number - 200))).unwrap();
            stored.run_operation(|tree| tree.put_value(&build_key(number), vec![0; 700])).unwrap();
        }
        assert!(stored.0.len() < page_count + 20, "{page_count} pages became {}", stored.0.len());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn tree_matches_a_map(
            steps in prop::collection::vec((0..400_u16, prop::option::weighted(0.7, 0..=768_usize)), 0..900),
            limit in 1..200_usize,
        ) {
            let (mut stored, mut model) = (StoredTree(vec![Page::default().encode()]), BTreeMap::new());
            let removals = (0..400).map(|number| (number * 7 % 400, None));
            for (number, length) in steps.into_iter().chain(removals) {
                let key = build_key(number);
                let value = stored.run_operation(|tree| tree.get_value(&key)).unwrap();
                prop_assert_eq!(value.map(Vec::from), model.remove(&key));
                model.extend(length.map(|length| (key.clone(), vec![number as u8; length])));
                stored.run_operation(|tree| match model.get(&key) {
                    Some(value) => tree.put_value(&key, value.clone()),
                    None => tree.remove_value(&key),
                }).unwrap();
                let records = stored.run_operation(|tree| tree.scan_records(&key, limit)).unwrap();
                let expected = model.keys().filter(|other| **other > key && other[0] == key[0]);
                prop_assert!(records.iter().map(|record| &record.key).eq(expected.take(limit)));
            }
            prop_assert_eq!(stored.0.len(), 1);
        }

        #[test]
        fn corrupt_pages_cause_no_panic_or_endless_loop(
            corruptions in prop::collection::vec((0..100_usize, prop_oneof![3..20_usize, 0..600_usize], 0..60_u8), 1..40),
        ) {
            let mut stored = build_full_tree();
            for (index, offset, byte) in corruptions {
                let index = index % stored.0.len();
                let mut bytes = stored.0[index].to_vec();
                bytes[offset] = byte;
                stored.0[index] = bytes.into();
            }
            for number in 0..250 {
                let _ = stored.run_operation(|tree| tree.scan_records(&[(number % 3) as u8], 100));
                let _ = stored.run_operation(|tree| tree.remove_value(&build_key(number)));
                let _ = stored.run_operation(|tree| tree.put_value(&build_key(number * 2), vec![0; 768]));
            }
        }
    }
}
