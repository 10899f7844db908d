//! Directories: mutable files that map names to capabilities. `docs/directory-internals.md`
//! specifies the stored format and the transactions.
//!
//! ```no_run
//! use truckee_directory::{Attributes, Directories, DirectoryOptions, FileKind, Precondition};
//!
//! # async fn run(client: truckee_client::Client) -> truckee_directory::Result<()> {
//! let directories = Directories::new(client, DirectoryOptions::default());
//! let root = directories.create_root(Attributes::new(FileKind::Directory)).await?;
//! let (_, shots) = root.create_directory(b"shots", Attributes::new(FileKind::Directory)).await?;
//! root.create_file(b"notes.txt", Attributes::new(FileKind::File), "first take").await?;
//! root.rename_entry(b"notes.txt", &shots, b"notes.txt", Precondition::Absent).await?;
//! # Ok(())
//! # }
//! ```
//!
//! Every lookup and listing sees all changes that were acknowledged before it began. A change
//! retries its conflicts, and shares a version with concurrent changes through the same
//! [`Directories`]. A long-running program should spawn [`Directory::run_trash_collector`].

mod allocator;
mod ancestry;
mod attributes;
mod backoff;
mod bulk;
mod change;
mod creation;
mod decision;
mod directories;
mod directory;
mod displacement;
mod entry;
mod entry_commit;
mod error;
mod extensions;
mod file_intent;
mod file_leases;
mod grid_time;
mod intent;
mod journals;
mod lineage;
mod marker;
mod name;
mod ownership;
mod page;
mod path;
mod pending_change;
mod profile;
mod purge;
mod purge_split;
mod reclamation;
mod rename;
mod reservation;
mod resolution;
mod restore;
mod schedule;
mod schedule_file;
mod scratch;
mod snapshots;
mod store;
mod subtree_state;
mod sync_tag;
mod transaction;
mod transaction_id;
mod trash;
mod trash_search;
mod tree;
mod tree_purge;
mod tree_removal;
mod version_summary;

pub use attributes::{
    Attributes, FileKind, READ_ONLY_REASON, check_modifiable, copy_metadata, is_read_only_mode,
    mark_modified, mark_rewritten, touch_metadata,
};
pub use bulk::{BulkOperation, list_main_names};
pub use creation::Creation;
pub use directories::{Directories, DirectoryOptions, FileHold};
pub use directory::{Directory, MAX_LIST_ENTRIES};
pub use displacement::Precondition;
pub use entry::{Entry, EntrySummary, NewEntry};
pub use error::{Error, Result};
pub use extensions::ExtensionDigest;
pub use file_intent::{RenameId, find_rename_id};
pub use lineage::Lineage;
pub use name::{MAX_NAME_BYTES, encode_name, escape_name, split_path, validate_name};
pub use ownership::{OwnedFile, Owner};
pub use pending_change::PendingChange;
pub use profile::{MIN_ARCHIVE_FILE_BYTES, Profile};
pub use purge::PurgeReport;
pub use sync_tag::{SourceFingerprint, SyncTag};
pub use trash::{TrashId, TrashedEntry};
pub use tree_removal::TreePreconditions;
pub use truckee_client::Clock;
pub use version_summary::{VersionSummary, format_time};
