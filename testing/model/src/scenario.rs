//! The configuration and the bounds of one exploration.

use crate::Mutation;

/// The placement that one manager proposes.
#[derive(Clone, Debug)]
pub struct Move {
    /// The epoch to decide. Moves with the same epoch race.
    pub epoch: u8,
    /// The share index and rack of each new server. The other members are those of the first
    /// move of the previous epoch.
    pub targets: Vec<(u8, u8)>,
    /// The indexes whose wiped servers return with a new incarnation.
    pub reincarnated_indexes: Vec<u8>,
}

/// Whether a server that restarts on an old disk learns of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rollbacks {
    /// A witness always tells it.
    #[default]
    Detected,
    /// No witness answers it.
    Undetected,
    /// Over f witnesses answer, but their positions are older than the disk.
    Witnessed,
    /// No witness answers, and over L members are silent in each round that counts its old disk.
    UndetectedInLargeOutage,
    /// Its memory is restored too, so it neither restarts nor syncs.
    WithMemory,
}

/// The bodies that writers create where the placement supports fast proposals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Bodies {
    /// All are classic.
    #[default]
    Classic,
    /// All are fast, or have the kind that the product selects where the racks do not allow that.
    Fast,
    /// The kinds alternate, between writers and between one writer's bodies.
    Mixed,
    /// The first writer's are legacy ones, which W acceptances decide. The others' are fast.
    Legacy,
}

/// What a new client can do once faults stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Availability {
    /// A read returns.
    Readable,
    /// A read returns, and a write is acknowledged.
    Writable,
    /// A read returns, and a deletion commits.
    Deletable,
}

/// A grid, the processes that use one file on it, and the faults that may occur.
#[derive(Clone, Debug, Default)]
pub struct Scenario {
    /// k.
    pub needed_shares: u8,
    /// f.
    pub tolerated_liars: u8,
    /// The rack of each share in epoch 0. Its length is N.
    pub racks: Vec<u8>,
    /// W and R of a grid that is too small to survive two racks. By default the product computes them.
    pub quorums: Option<(u8, u8)>,
    /// The servers that lie. The targets of `moves` are numbered from N.
    pub liars: Vec<usize>,
    /// Whether liars serve invalid blocks in every audit. Once faults stop, they then claim the last
    /// proposal or confirmation, instead of reporting nothing.
    pub has_false_holders: bool,
    /// The servers with full disks, each with the first version whose blocks do not fit.
    pub full_disks: Vec<(usize, u64)>,
    /// Whether a writer withdraws a write that too many of those refuse.
    pub withdraws_writes: bool,
    /// Whether each write of the first writer expires after its first ballot.
    pub has_expiring_writes: bool,
    /// The servers with a sealed staging of every body, which accept it in a recovery without a fetch.
    pub staged_servers: Vec<usize>,
    /// The number of writes and of ballots for each writer.
    pub writers: Vec<(u8, u8)>,
    /// The kind of their bodies.
    pub bodies: Bodies,
    /// Whether the first writer is the creator, which starts with ballot counter 0 and no promise.
    pub has_creator: bool,
    /// Whether the first writer's last write deletes the file.
    pub has_deletion: bool,
    /// Whether that write only truncates the file to size 0.
    pub truncates_instead: bool,
    /// Whether writes retain their parents, except each writer's third to last.
    pub retains_versions: bool,
    /// The servers whose clocks are past the expiry of every retained version. Two honest ones end it.
    pub expired_clock_servers: Vec<usize>,
    /// The number of snapshot catalogs: they create snapshot 1, create snapshot 2 and delete snapshot 1.
    /// The last one that is created is *the scenario's snapshot*.
    pub catalog_count: u8,
    /// The number of reads of that snapshot.
    pub snapshot_read_count: u8,
    /// The number of reads by one reader, which remembers nothing between them.
    pub read_count: u8,
    /// The number of reads by the first writer's client, which knows its own proposal and roots. If
    /// there are any, the freshness invariant also covers the reads of every other writer's client.
    pub own_read_count: u8,
    /// The number of recoveries that honest members coordinate.
    pub recovery_count: u8,
    /// The number of recoveries whose coordinator invents its reports, and so uses any ballot.
    pub forged_recovery_count: u8,
    /// If set, the keys of epoch 0 sign certificates after a move, for any body that at most this many
    /// honest servers hold.
    pub max_forged_holder_count: Option<usize>,
    /// Whether shares retain replaced votes for audits. That multiplies the states.
    pub has_audits: bool,
    /// One move for each manager.
    pub moves: Vec<Move>,
    /// The number of ballots for each manager.
    pub manager_ballot_count: u8,
    /// Whether former members free their data.
    pub has_release: bool,
    /// Whether they do so as early as they would for a move's target that replaces them.
    pub replaces_retired_shares: bool,
    /// The shares that may lose their disk, expire, or never be created.
    pub wipe_count: u8,
    /// The servers that may die and be marked lost in the roster.
    pub loss_count: u8,
    /// The number of restarts that lose only what was not synced.
    pub power_loss_count: u8,
    /// The number of restarts on an old disk.
    pub rollback_count: u8,
    /// Whether an old disk may have any earlier state, rather than only the initial one.
    pub has_snapshots: bool,
    /// Whether a server may be rolled back while a round counts its reply.
    pub allows_rollbacks_within_rounds: bool,
    /// Whether servers detect an old disk.
    pub rollbacks: Rollbacks,
    /// Whether restarted shares wait for silent members, with a timeout that outlasts the run.
    pub awaits_all_members: bool,
    /// The number of steps after which a random run ends, so that its processes die in mid-operation.
    pub max_step_count: Option<usize>,
    /// The servers that are silent from the end of a random run, when progress is checked.
    pub silent_servers: Vec<usize>,
    /// What must work then. By default it follows from the number of faults.
    pub expected_availability: Option<Availability>,
    /// The unsafe variant to run, if any.
    pub mutation: Option<Mutation>,
}
