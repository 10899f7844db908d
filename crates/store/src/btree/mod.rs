//! A copy-on-write B+ tree that each checkpoint updates with one sorted batch.
//!
//! journal/store-index.md says why it is not an embedded database.

#[cfg(test)]
mod tests;

use std::marker::PhantomData;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::{BlockKind, BlockPointer};
use crate::checkpoint::Transaction;
use crate::reader::{Reader, run_inline};
use crate::{Result, StoreError};

/// A page with more bytes of entries is split.
const MAX_PAGE_BYTES: usize = 4000;
/// A balanced tree needs over 10^12 insertions to get a leaf at this depth. Earlier releases left
/// unbalanced trees of any depth, and a change that reaches this depth rebuilds all branches.
const REBUILD_DEPTH: usize = 8;
/// A longer path is a cycle.
const MAX_DEPTH: usize = 1024;

pub(crate) trait Item:
    Clone + BorshSerialize + BorshDeserialize + Send + Sync + 'static
{
}

impl<T: Clone + BorshSerialize + BorshDeserialize + Send + Sync + 'static> Item for T {}

type Entries<K, V> = Vec<(K, V)>;
/// The lowest key and the pointer of each of consecutive pages.
type Children<K> = Entries<K, BlockPointer>;
type Changes<K, V> = [(K, Option<V>)];

/// Which pages replace a rewritten branch.
#[derive(Clone, Copy, PartialEq)]
enum Rewrite {
    /// Branches of the same height, even with one child, so that all leaves keep one depth.
    Subtree,
    /// Its children. It has no sibling, so the height of the whole tree may change.
    Root,
    /// All leaves under it.
    Leaves,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Page<K, V> {
    Leaf(Entries<K, V>),
    Branch(Children<K>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct BTree<K, V> {
    root: Option<BlockPointer>,
    entry_type: PhantomData<(K, V)>,
}

impl<K, V> Default for BTree<K, V> {
    fn default() -> Self {
        Self { root: None, entry_type: PhantomData }
    }
}

/// Visits pages depth first, in ascending order of key.
pub(crate) struct Cursor<K, V> {
    /// Each page with its depth.
    stack: Vec<(BlockPointer, usize)>,
    after: Option<K>,
    value_type: PhantomData<V>,
}

impl<K: Item + Ord + Copy, V: Item> Cursor<K, V> {
    /// Returns the next page's pointer and its entries. A branch has none.
    pub async fn read_next_page(
        &mut self,
        reader: &Reader,
    ) -> Result<Option<(BlockPointer, Entries<K, V>)>> {
        let (Some((pointer, depth)), after) = (self.stack.pop(), self.after) else {
            return Ok(None);
        };
        let entries = match &*BTree::<K, V>::load_page(reader, pointer, depth).await? {
            Page::Leaf(entries) => {
                entries.iter().filter(|entry| Some(entry.0) > after).cloned().collect()
            }
            Page::Branch(children) => {
                let count = children.partition_point(|child| Some(child.0) <= after);
                let later = children[count.saturating_sub(1)..].iter();
                self.stack.extend(later.rev().map(|child| (child.1, depth + 1)));
                Vec::new()
            }
        };
        Ok(Some((pointer, entries)))
    }
}

impl<K: Item + Ord + Copy, V: Item> BTree<K, V> {
    /// Stops the store if the page is unreadable, since a missing entry could free live data. Scrubbing
    /// only reports it.
    async fn load_page(
        reader: &Reader,
        pointer: BlockPointer,
        depth: usize,
    ) -> Result<Arc<Page<K, V>>> {
        let page = reader.load_block::<Page<K, V>>(BlockKind::IndexPage, pointer).await?;
        let is_valid = |page: &Arc<Page<K, V>>| {
            depth < MAX_DEPTH && !matches!(&**page, Page::Branch(children) if children.is_empty())
        };
        let error = StoreError::Corrupt("both copies of an index page are invalid");
        page.filter(is_valid).ok_or_else(|| {
            if reader.skips_cache { error } else { reader.context.log.record_failure(error) }
        })
    }

    pub async fn get_value(&self, reader: &Reader, key: K) -> Result<Option<V>> {
        let entry = self.find_floor_entry(reader, key).await?;
        Ok(entry.filter(|entry| entry.0 == key).map(|entry| entry.1))
    }

    /// Returns the entry with the highest key that is at most `key`.
    pub async fn find_floor_entry(&self, reader: &Reader, key: K) -> Result<Option<(K, V)>> {
        let (Some(mut pointer), mut depth) = (self.root, 0) else { return Ok(None) };
        loop {
            match &*Self::load_page(reader, pointer, depth).await? {
                Page::Leaf(entries) => {
                    let count = entries.partition_point(|entry| entry.0 <= key);
                    return Ok(entries[..count].last().cloned());
                }
                Page::Branch(children) => {
                    let count = children.partition_point(|child| child.0 <= key);
                    (pointer, depth) = (children[count.saturating_sub(1)].1, depth + 1);
                }
            }
        }
    }

    /// Returns the first `limit` entries above `after`.
    pub async fn list_entries(
        &self,
        reader: &Reader,
        after: Option<K>,
        limit: usize,
    ) -> Result<Entries<K, V>> {
        let (mut found, mut cursor) = (Vec::new(), self.open_cursor(after));
        while found.len() < limit
            && let Some((_, entries)) = cursor.read_next_page(reader).await?
        {
            found.extend(entries.into_iter().take(limit - found.len()));
        }
        Ok(found)
    }

    /// Returns a cursor over the pages that can have keys above `after`.
    pub fn open_cursor(&self, after: Option<K>) -> Cursor<K, V> {
        let stack = Vec::from_iter(self.root.map(|root| (root, 0)));
        Cursor { stack, after, value_type: PhantomData }
    }

    /// Returns an upper bound of the number of pages. It reads one path. Blocks.
    pub fn estimate_page_count(&self, reader: &Reader) -> Result<u64> {
        let (mut next_page, mut depth, mut row_count, mut page_count) = (self.root, 0, 1u64, 0u64);
        while let Some(pointer) = next_page.take() {
            page_count = page_count.saturating_add(row_count);
            if let Page::Branch(children) = &*run_inline(Self::load_page(reader, pointer, depth))?
                && let Some(child) = children.first()
            {
                let max_child_count = MAX_PAGE_BYTES.div_ceil(borsh::object_length(child)?);
                let child_count = if depth == 0 { children.len() } else { max_child_count };
                row_count = row_count.saturating_mul(child_count as u64);
                (next_page, depth) = (Some(child.1), depth + 1);
            }
        }
        Ok(page_count)
    }

    /// Applies `changes`, whose keys ascend. `None` removes a key. Blocks.
    pub fn apply_changes(
        &mut self,
        transaction: &mut Transaction,
        changes: &Changes<K, V>,
    ) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let mut pages = match self.root {
            Some(root) if Self::reaches_rebuild_depth(&transaction.reader, root, 0, changes)? => {
                Self::rewrite_page(transaction, root, 0, changes, Rewrite::Leaves)?
            }
            Some(root) => Self::rewrite_page(transaction, root, 0, changes, Rewrite::Root)?,
            None => Self::write_pages(transaction, merge_entries(&[], changes), Page::Leaf)?,
        };
        while pages.len() > 1 {
            pages = Self::write_pages(transaction, pages, Page::Branch)?;
        }
        self.root = pages.pop().map(|(_, pointer)| pointer);
        Ok(())
    }

    /// Returns whether the path of one of `changes` has a page at [`REBUILD_DEPTH`].
    fn reaches_rebuild_depth(
        reader: &Reader,
        pointer: BlockPointer,
        depth: usize,
        changes: &Changes<K, V>,
    ) -> Result<bool> {
        if depth == REBUILD_DEPTH {
            return Ok(true);
        }
        if let Page::Branch(children) = &*run_inline(Self::load_page(reader, pointer, depth))? {
            for (child, own) in split_changes(children, changes) {
                if !own.is_empty() && Self::reaches_rebuild_depth(reader, child.1, depth + 1, own)?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the pages that replace the one at `pointer`.
    fn rewrite_page(
        transaction: &mut Transaction,
        pointer: BlockPointer,
        depth: usize,
        changes: &Changes<K, V>,
        rewrite: Rewrite,
    ) -> Result<Children<K>> {
        let page = run_inline(Self::load_page(&transaction.reader, pointer, depth))?;
        if let (Page::Leaf(entries), []) = (&*page, changes) {
            return Ok(Vec::from_iter(entries.first().map(|entry| (entry.0, pointer))));
        }
        transaction.free_block(BlockKind::IndexPage, pointer);
        let children = match &*page {
            Page::Branch(children) => children,
            Page::Leaf(entries) => {
                return Self::write_pages(transaction, merge_entries(entries, changes), Page::Leaf);
            }
        };
        let child_rewrite = match rewrite {
            Rewrite::Root if children.len() > 1 => Rewrite::Subtree,
            rewrite => rewrite,
        };
        let mut new_children = Vec::with_capacity(children.len());
        for (child, own) in split_changes(children, changes) {
            if own.is_empty() && rewrite != Rewrite::Leaves {
                new_children.push(child);
            } else {
                let pages = Self::rewrite_page(transaction, child.1, depth + 1, own, child_rewrite);
                new_children.extend(pages?);
            }
        }
        match rewrite {
            Rewrite::Subtree => Self::write_pages(transaction, new_children, Page::Branch),
            Rewrite::Root | Rewrite::Leaves => Ok(new_children),
        }
    }

    /// Writes `entries` as the fewest pages, of about equal size.
    fn write_pages<T: Item>(
        transaction: &mut Transaction,
        entries: Entries<K, T>,
        build_page: fn(Entries<K, T>) -> Page<K, V>,
    ) -> Result<Children<K>> {
        let total_bytes = borsh::object_length(&entries)?;
        let page_bytes = total_bytes.div_ceil(total_bytes.div_ceil(MAX_PAGE_BYTES));
        let (mut pages, mut entries) = (Vec::new(), entries.into_iter().peekable());
        while let Some(&(first_key, _)) = entries.peek() {
            let (mut page_entries, mut byte_count) = (Vec::new(), 0);
            while let Some(entry) = entries.next_if(|_| byte_count < page_bytes) {
                byte_count += borsh::object_length(&entry)?;
                page_entries.push(entry);
            }
            let page = build_page(page_entries);
            pages.push((first_key, transaction.write_cached_block(BlockKind::IndexPage, page)?));
        }
        Ok(pages)
    }
}

/// Iterates over `children`, each with the changes in its key range.
fn split_changes<'a, K: Ord + Copy, V>(
    children: &'a Children<K>,
    mut changes: &'a Changes<K, V>,
) -> impl Iterator<Item = ((K, BlockPointer), &'a Changes<K, V>)> {
    children.iter().enumerate().map(move |(index, child)| {
        let next = children.get(index + 1);
        let count = changes.partition_point(|change| next.is_none_or(|next| change.0 < next.0));
        (*child, changes.split_off(..count).expect("the count is in range"))
    })
}

fn merge_entries<K: Ord + Copy, V: Clone>(
    entries: &[(K, V)],
    changes: &Changes<K, V>,
) -> Entries<K, V> {
    let is_changed = |key: &K| changes.binary_search_by_key(key, |change| change.0).is_ok();
    let mut merged: Vec<_> =
        entries.iter().filter(|entry| !is_changed(&entry.0)).cloned().collect();
    merged.extend(changes.iter().filter_map(|(key, value)| Some((*key, value.clone()?))));
    merged.sort_by_key(|entry| entry.0);
    merged
}
