//! What a server needs to know of its log in order to detect a rollback or a hung disk.

use std::time::{Duration, UNIX_EPOCH};

use crate::{Store, StoreError};

impl Store {
    /// Returns the position up to which all mutations are durable. It never falls while the store is open.
    pub fn get_durable_position(&self) -> u64 {
        self.get_context().log.get_durable_position().0
    }

    /// Returns the position of the last mutation, which may not be durable yet.
    pub fn get_last_position(&self) -> u64 {
        self.get_context().log.get_last_position().0
    }

    /// Returns the error that has stopped the store.
    pub fn get_failure(&self) -> Option<StoreError> {
        self.get_context().log.check_health().err()
    }

    /// Returns the position up to which the log was complete when the store was opened. It is at least
    /// every earlier durable position, unless the disk has lost synced writes.
    pub fn get_recovered_position(&self) -> u64 {
        self.get_context().log.get_recovered_position().0
    }

    /// Returns whether a damaged log has made the store lose its latest mutations, of unknown shares.
    /// That stays true, also after restarts, until [`Store::clear_rollback`].
    pub fn is_rolled_back(&self) -> bool {
        self.get_context().log.is_rolled_back()
    }

    /// Call this before [`Store::run`], once the rollback is durably recorded elsewhere. Blocks.
    pub fn clear_rollback(&self) -> Result<(), StoreError> {
        self.get_context().log.clear_rollback()
    }

    /// Returns the creation time of the log file since the Unix epoch, if the file system records it.
    pub fn get_log_creation_time(&self) -> Option<Duration> {
        self.get_context().log.get_creation_time()?.duration_since(UNIX_EPOCH).ok()
    }
}
