//! The calls that clients made, and their outcomes.

use std::fmt;

/// Identifies an operation. The object that it creates and the descriptor that it returns have the
/// same identifier.
pub type Id = u32;

/// The objects, and descriptors, of the two root directories that every history starts with.
pub const ROOTS: [Id; 2] = [0, 1];

/// One run of a mount or of a library client.
pub type ClientId = u32;

/// A fixed-size part of a file. Each write has a unique value, and a hole is 0.
pub type Block = u32;

/// A name in a directory, such as `f1`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(pub char, pub u32);

impl Name {
    /// Parses the output of `to_string`. Any other name becomes `?0`, which no model contains.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let parse_name = || {
            let (prefix, digits) = bytes.split_first()?;
            Some(Self(char::from(*prefix), str::from_utf8(digits).ok()?.parse().ok()?))
        };
        parse_name().unwrap_or(Self('?', 0))
    }

    /// Returns the name as a directory stores it.
    pub fn to_bytes(self) -> Vec<u8> {
        self.to_string().into_bytes()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.0, self.1)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A directory and a name in it.
pub type Location = (Id, Name);

/// The type of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// A regular file.
    File,
    /// A directory.
    Directory,
}

/// What a [`Call::Remove`] accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    /// `unlink`.
    File,
    /// `rmdir`.
    EmptyDirectory,
    /// `truckee rm -r`.
    Tree,
}

/// What a [`Call::Rename`] may replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replacement {
    /// Nothing, as with `RENAME_NOREPLACE`.
    Nothing,
    /// Anything, because the process has not read the target.
    Anything,
    /// No change that another client made after the [`Call::ReadBase`] through this descriptor.
    Base(Id),
    /// Anything, but the source must be the file that [`Call::ReadBase`] read through this descriptor.
    Backup(Id),
}

/// An atomic change of one file.
#[derive(Clone, Debug, PartialEq, Eq, strum::IntoStaticStr)]
pub enum Change {
    /// Writes a block at a block index.
    Write(usize, Block),
    /// Writes a block with `O_APPEND`.
    Append(Block),
    /// Sets the block count.
    Truncate(usize),
    /// Opens with `O_TRUNC`, and writes the blocks in separate calls.
    Rewrite(Vec<Block>),
    /// Under an exclusive lock, reads the first block value and replaces it with the second.
    Increment(Block, Block),
    /// `chmod`.
    SetMode(u16),
}

/// A request. Each [`Id`] is a descriptor, unless stated otherwise.
#[derive(Clone, Debug, PartialEq, Eq, strum::IntoStaticStr)]
pub enum Call {
    /// Returns a descriptor for an entry.
    LookUp(Location),
    /// Lists a directory.
    List(Id),
    /// Creates an empty object under a free name, and returns a descriptor for it.
    Create(Location, Kind),
    /// Creates a file with its contents, and replaces any file of that name.
    Put(Location, Vec<Block>),
    /// Adds a name that does not own its object.
    Link(Id, Location),
    /// Removes an entry. An object that it owns goes to the directory's trash.
    Remove(Location, Removal),
    /// Moves the entry at the first location to the second.
    Rename(Location, Location, Replacement),
    /// Reads a whole file.
    Read(Id),
    /// Reads a whole file that the process will replace.
    ReadBase(Id),
    /// The part of a successful [`Replacement::Backup`] rename which finds that no other client has
    /// changed the entry since the [`Call::ReadBase`]. A writer that holds the file open may follow it.
    CheckBase(Location, Id),
    /// Returns a file's block count and mode.
    Stat(Id),
    /// Changes a file. It lasts from `open` until `fsync` or `close` returns.
    Update(Id, Change),
    /// Lists the objects that can be restored from a directory's trash.
    ListTrash(Id),
    /// Moves an object, given by its own identifier, from the trash of the location's directory.
    Restore(Id, Location),
    /// Restores a link to an object, given by its own identifier. The model's trash has no links,
    /// so the call may always find none.
    RestoreLink(Id, Location),
    /// Frees an object, given by its own identifier, in the trash of the second argument.
    Purge(Id, Id),
}

impl Call {
    /// Returns the descriptors that the call uses.
    pub(super) fn list_descriptors(&self) -> Vec<Id> {
        match *self {
            Self::LookUp((id, _))
            | Self::Create((id, _), _)
            | Self::Put((id, _), _)
            | Self::Remove((id, _), _)
            | Self::Restore(_, (id, _))
            | Self::RestoreLink(_, (id, _))
            | Self::List(id)
            | Self::Read(id)
            | Self::ReadBase(id)
            | Self::Stat(id)
            | Self::Update(id, _)
            | Self::ListTrash(id)
            | Self::Purge(_, id) => vec![id],
            Self::Rename(
                (source, _),
                (target, _),
                Replacement::Base(base) | Replacement::Backup(base),
            ) => {
                vec![source, target, base]
            }
            Self::Link(source, (target, _))
            | Self::CheckBase((source, _), target)
            | Self::Rename((source, _), (target, _), _) => {
                vec![source, target]
            }
        }
    }

    /// Returns whether the call never changes a file or a directory.
    pub fn is_read_only(&self) -> bool {
        use Call::{CheckBase, List, ListTrash, LookUp, Read, ReadBase, Stat};
        matches!(
            self,
            CheckBase(..) | LookUp(_) | List(_) | Read(_) | ReadBase(_) | Stat(_) | ListTrash(_)
        )
    }

    /// Returns the name under which statistics count the call.
    pub fn get_category(&self) -> &'static str {
        match self {
            Self::Update(_, change) => change.into(),
            Self::Create(_, Kind::Directory) => "CreateDirectory",
            Self::Remove(_, Removal::EmptyDirectory) => "RemoveDirectory",
            Self::Remove(_, Removal::Tree) => "RemoveTree",
            Self::Rename(_, _, Replacement::Base(_)) => "Save",
            Self::Rename(_, _, Replacement::Backup(_)) => "Backup",
            call => call.into(),
        }
    }
}

/// A failure after which the call must never take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// `ENOENT`.
    NotFound,
    /// `EEXIST`.
    Exists,
    /// `ENOTEMPTY`.
    NotEmpty,
    /// `EISDIR` or `ENOTDIR`.
    WrongKind,
    /// `EINVAL`: a directory would move into its own subtree, or a link onto its object's owning entry.
    Cycle,
    /// `ESTALE`: a conflict, or the object has been freed.
    Stale,
    /// `ESTALE` from `fsync` or `close`, after every `write` reported success.
    Dropped,
    /// `EBUSY`: another client has a lease, or won every attempt.
    Busy,
}

/// The result of a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The change is acknowledged.
    Done,
    /// The entry's type, and its object if the file system reports that.
    Found(Kind, Option<Id>),
    /// A listing, in ascending order.
    Names(Vec<Name>),
    /// The objects in a trash, in ascending order.
    Objects(Vec<Id>),
    /// A file's contents.
    Blocks(Vec<Block>),
    /// A file's block count and mode.
    Status(usize, u16),
    /// The call had no effect.
    Refused(Refusal),
    /// `EIO`, or the client was killed. The call may take effect once, at any later time.
    Unknown,
}

/// What ran beside an operation, which decides the failures that need no cause in the model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Conditions {
    /// Nothing. Every failure needs a cause.
    #[default]
    Sequential,
    /// Other clients, so [`Refusal::Busy`] needs none.
    Concurrent,
    /// Also other threads of its process. Their earlier reads may cause [`Refusal::Stale`] for a
    /// rename, an unlink or an overwrite, so that needs no cause either. They may also turn a
    /// rename that extends a name into a backup rename.
    SharedProcess,
    /// Faults, so only the refusals that describe a directory's entries need one.
    Faulty,
}

/// One call and its outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    /// Unique in the history, and not one of [`ROOTS`].
    pub id: Id,
    /// Who made the call.
    pub client: ClientId,
    /// The request.
    pub call: Call,
    /// The result.
    pub outcome: Outcome,
    /// The logical time before the call.
    pub start_time: u64,
    /// The logical time after the call. It is ignored if `outcome` is unknown.
    pub end_time: u64,
    /// What ran beside it.
    pub conditions: Conditions,
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, client, call, outcome, start_time, end_time, .. } = self;
        write!(
            formatter,
            "#{id} [{start_time}, {end_time}] client {client}: {call:?} -> {outcome:?}"
        )
    }
}
