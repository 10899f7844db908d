//! What the archived grids hold.

use std::ops::Range;

use crate::common::Grid;

/// One more than a file's shares, so that a share can move.
pub const SERVER_COUNT: usize = 11;
pub const DELETED_CAPABILITY_PATH: &str = "files/deleted.write";
pub const TOMBSTONED_CAPABILITY_PATH: &str = "files/tombstoned.write";
pub const REVOKED_CONFIG_PATH: &str = "credentials/former-client/client.toml";
pub const NOTES_TEXT: &[u8] = b"take two\n";
pub const TRASHED_TEXT: &[u8] = b"take one\n";
pub const SYMLINK_TARGET: &str = "shots/notes.txt";

/// A manager has moved one of its shares, so its placement has epoch 1.
pub const MOVED_FILE: StoredFile = StoredFile {
    name: "moved",
    size: 8000,
    encoding_options: &["-k4", "-n9", "-f1", "--segment-size=8KiB"],
    checkpointed_writes: &[Write { offset: 0, length: 8000, seed: 1 }],
    logged_writes: &[],
};

pub const FILES: [StoredFile; 3] = [
    MOVED_FILE,
    StoredFile {
        name: "sparse",
        size: 60 << 30,
        encoding_options: &[],
        checkpointed_writes: &[
            Write { offset: 0, length: 4096, seed: 2 },
            Write { offset: 40 << 30, length: 200, seed: 3 },
        ],
        logged_writes: &[Write { offset: 1000, length: 100, seed: 4 }],
    },
    StoredFile {
        name: "logged",
        size: 3000,
        encoding_options: &[],
        checkpointed_writes: &[],
        logged_writes: &[Write { offset: 10, length: 2990, seed: 6 }],
    },
];

/// Six of its shares have accepted `UNCOMMITTED_WRITE` as version 3, which has no root.
pub const UNCOMMITTED_CAPABILITY_PATH: &str = "files/uncommitted.write";
/// Since format 2. The servers have certified `UNCOMMITTED_WRITE` as version 3, without the writer.
pub const RECOVERED_CAPABILITY_PATH: &str = "files/recovered.write";
/// Since format 4. It has `NOTES_TEXT`, and a client held its exclusive lease when the grid was killed.
pub const LEASED_CAPABILITY_PATH: &str = "files/leased.write";
/// Since format 4. A mount has replaced its `TRASHED_TEXT` with `NOTES_TEXT`. Format 4 has the former in
/// the trash, and format 5 in a retained version.
pub const SAVED_TARGET: &str = "saves:saved.txt";
/// Since format 5. Its version `VERSION_NAME` has the first of `HISTORY_WRITES` and the first of
/// `ATTRIBUTE_VALUES`. Each of `SNAPSHOT_NAMES` follows one more write. Only the logs have the second.
pub const HISTORY_TARGET: &str = "history:scene";
pub const HISTORY_WRITES: [Write; 4] = [
    Write { offset: 0, length: 5000, seed: 10 },
    Write { offset: 100, length: 100, seed: 11 },
    Write { offset: 4500, length: 100, seed: 12 },
    Write { offset: 150, length: 100, seed: 13 },
];
pub const VERSION_NAME: &str = "approved";
pub const SNAPSHOT_NAMES: [&str; 2] = ["checkpointed", "logged"];
pub const ATTRIBUTE_NAME: &[u8] = b"user.take";
pub const ATTRIBUTE_VALUES: [&[u8]; 2] = [b"one", b"two"];
/// Since format 5. It had `TRASHED_TEXT`, and only the first snapshot keeps it.
pub const PURGED_TARGET: &str = "history:purged.txt";
/// Since format 5. Racing writers have submitted `BUSY_ENTRY_COUNT` links to a committer, so it has receipts.
pub const BUSY_CAPABILITY_PATH: &str = "files/busy.write";
pub const BUSY_ENTRY_COUNT: usize = 15;
/// Since format 5. `sync` has copied the local `SYNC_SOURCE_PATH`, which has `NOTES_TEXT`, to it.
pub const SYNC_TARGET: &str = "history:synced.txt";
pub const SYNC_SOURCE_PATH: &str = "files/synced.txt";
/// Since format 5. It expires in 2999.
pub const EXPIRING_CONFIG_PATH: &str = "credentials/freelancer/client.toml";
pub const COMMITTED_WRITE: Write = Write { offset: 0, length: 4096, seed: 7 };
pub const UNCOMMITTED_WRITE: Write = Write { seed: 8, ..COMMITTED_WRITE };

/// A file without a directory entry.
pub struct StoredFile {
    pub name: &'static str,
    pub size: u64,
    pub encoding_options: &'static [&'static str],
    /// The writes before the last checkpoint. If it is empty, the file exists only in the logs.
    pub checkpointed_writes: &'static [Write],
    /// The writes that only the logs hold.
    pub logged_writes: &'static [Write],
}

impl StoredFile {
    /// Returns the path of its capability, where `access` is `write`, `read` or `verify`.
    pub fn get_capability_path(&self, access: &str) -> String {
        format!("files/{}.{access}", self.name)
    }

    /// Returns the path of the output of `truckee stat --json` for its last version.
    pub fn get_status_path(&self) -> String {
        format!("files/{}.json", self.name)
    }

    /// Returns its write capability as a command's `TARGET`.
    pub fn get_target(&self) -> String {
        format!("@{}", self.get_capability_path("write"))
    }
}

/// A write whose bytes are a function of `seed` and their offset.
#[derive(Clone, Copy)]
pub struct Write {
    pub offset: u64,
    pub length: u64,
    pub seed: u64,
}

impl Write {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }

    pub fn build_data(&self) -> Vec<u8> {
        self.get_range().map(|offset| compute_byte(&[*self], offset)).collect()
    }

    /// Writes to `target`, and returns the new version.
    pub fn apply(&self, grid: &Grid, target: &str) -> u64 {
        let arguments = ["write", target, "--offset", &self.offset.to_string()];
        grid.run_with_input(&arguments, &self.build_data()).expect_json()
    }
}

/// Returns the byte at `offset` after `writes`. A written byte is never 0.
pub fn compute_byte(writes: &[Write], offset: u64) -> u8 {
    let last_write = writes.iter().rfind(|write| write.get_range().contains(&offset));
    last_write.map_or(0, |write| ((offset + write.seed) % 251 + 1) as u8)
}
