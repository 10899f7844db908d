//! `truckee mount` on a grid of processes. `scripts/test` lists the programs that these tests need.

#[path = "../common/mod.rs"]
mod common;

mod aio;
mod asynchronous_calls;
mod atomicity;
mod benchmark;
mod caching;
mod callers;
mod capacity;
mod conflicts;
mod disk_cache;
mod environments;
mod exits;
mod extended_attributes;
mod fast_reads;
mod faults;
mod files;
mod harness;
mod history;
mod identities;
mod linearizability;
mod lock_sizes;
mod locks;
mod mappings;
mod overlapping_copies;
mod page_copies;
mod paths;
mod programs;
mod recovery;
mod releases;
mod renames;
mod samba;
mod saves;
mod shared_bases;
mod sharing;
mod shell;
mod sizes;
mod snapshot_restores;
mod snapshots;
mod sparse;
mod system_calls;
mod tombstones;
mod versions;
mod versions_directory;
mod waits;
