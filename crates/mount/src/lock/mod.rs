//! Locked ranges, their waiters, and the leases that they need.

pub(crate) mod checked_files;
pub(crate) mod contention;
pub(crate) mod locked_files;
pub(crate) mod reservation;
pub(crate) mod table;
pub(crate) mod waits;
