//! The feature levels of a server's callers, which tell an administrator whom an upgrade would reject.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use truckee_format::PublicKey;

/// The name of the credential that each `admin` command issues for itself, and never uses again.
pub const ADMIN_CREDENTIAL_NAME: &str = "admin";
/// Further credentials are not recorded.
const MAX_RECORD_COUNT: usize = 65_536;

/// Marks a caller as connected until it is dropped.
pub(super) type ConnectionToken = Arc<()>;

struct Record {
    credential_name: String,
    connections: Weak<()>,
}

/// Each credential's last feature level since the server's start, and any with which it is connected.
/// Idle clients close their connections, so a record outlasts those.
#[derive(Default)]
pub struct CallerLevels(Mutex<BTreeMap<(PublicKey, u32), Record>>);

impl CallerLevels {
    pub(super) fn add_connection(&self, key: PublicKey, name: &str, level: u32) -> ConnectionToken {
        let mut records = self.0.lock();
        let is_closed = |_: &_, record: &mut Record| record.connections.strong_count() == 0;
        records.extract_if((key, 0)..=(key, u32::MAX), is_closed).for_each(drop);
        let token = records.get(&(key, level)).and_then(|record| record.connections.upgrade());
        let token = token.unwrap_or_default();
        if records.len() < MAX_RECORD_COUNT {
            let record =
                Record { credential_name: name.into(), connections: Arc::downgrade(&token) };
            records.insert((key, level), record);
        }
        token
    }

    /// Returns the names of up to `max_count` credentials that have a level below `level`.
    pub fn list_callers_below(&self, level: u32, max_count: usize) -> Vec<String> {
        let records = self.0.lock();
        let outdated = records.iter().filter(|((_, caller_level), _)| *caller_level < level);
        outdated.map(|(_, record)| record.credential_name.clone()).take(max_count).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credential_is_outdated_until_it_connects_with_only_the_new_level() {
        let (levels, key) = (CallerLevels::default(), PublicKey([1; 32]));
        let old_connection = levels.add_connection(key, "farm", 0);
        drop(levels.add_connection(key, "farm", 1));
        assert_eq!(levels.list_callers_below(1, 9), ["farm"]);
        drop(old_connection);
        drop(levels.add_connection(PublicKey([2; 32]), "backup", 1));
        assert_eq!(levels.list_callers_below(1, 9), ["farm"]);
        drop(levels.add_connection(key, "farm", 1));
        assert!(levels.list_callers_below(1, 9).is_empty());
        assert_eq!(levels.list_callers_below(2, 9), ["farm", "backup"]);
    }
}
