//! File data through a [`truckee_mount::Volume`] on a simulated grid.

mod acknowledgement;
mod locks;
mod paths;
mod round_trips;
mod scans;
mod split_calls;
mod stale_descriptors;
mod support;
mod uploads;
mod waiting;
