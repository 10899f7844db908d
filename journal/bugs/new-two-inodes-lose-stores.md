# Two inodes of one file overwrote each other's stores

**Found by:** a model tester.

**Symptom:** A file had two links. Two programs on one mount mapped it, both `msync` calls succeeded, and only the second store was kept.

**Cause:** A lookup under another link counted as a rename, and gave a new inode with its own pages. Each write-back replaced the whole page.

**Fix:** Another link does not replace an inode that may be mapped for writing. After a real rename, one inode's write-back drops the other's pages,
and a page that was dirty in both is refused with `ESTALE`.

**What failed:** Merging the two pages would need a copy of each page as it was read.

**Cost:** While a linked file is open for reading and writing, Linux treats a rename between two of its links as done, as for hard links.

**Test:** `mappings::mappings_of_a_file_with_two_links_share_their_pages` in `crates/cli/tests/mount`, and
`mapped_pages::page_of_an_older_inode_does_not_revert_a_store_through_the_newer_one` in `crates/mount/tests/simulated`.
