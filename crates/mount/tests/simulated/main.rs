//! File data through a [`truckee_mount::Volume`] on a simulated grid.

mod acknowledgement;
mod buffered_state;
mod deadlines;
mod drops;
mod large_writes;
mod links;
mod lock_ends;
mod locks;
mod lost_locks;
mod mapped_pages;
mod page_cache;
mod paths;
mod process;
mod recovery;
mod round_trips;
mod scans;
mod sequential_reads;
mod split_calls;
mod stale_descriptors;
mod stale_saves;
mod support;
mod trash;
mod unchecked_saves;
mod unfinished_rewrites;
mod uploads;
mod waiting;
