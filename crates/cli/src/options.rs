//! Options that several commands share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use truckee_client::{Client, ClientOptions, Edit, Encoding, File, PinnedReader};
use truckee_directory::{Precondition, Profile, mark_modified};

use crate::exit::UsageError;
use crate::logging::LogFormat;
use crate::output::print_message;
use crate::profile::{build_profile_parser, resolve_profile};
use crate::session::open_target;
use crate::target::Target;
use crate::units::{parse_size, parse_timeout};
use crate::version_tag::VersionTag;

/// The options of every command.
#[derive(Args, Clone)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// The configuration file [default: $TRUCKEE_CONFIG, then truckee/client.toml in the user's
    /// configuration directory]
    #[arg(long, global = true, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// How long one step of an operation waits for servers [default: 7s]
    #[arg(long, global = true, value_name = "DURATION", value_parser = parse_timeout)]
    #[arg(env = "TRUCKEE_TIMEOUT")]
    pub timeout: Option<Duration>,
    /// The format of log lines on standard error. $TRUCKEE_LOG is their filter
    #[arg(long, global = true, value_name = "FORMAT", env = "TRUCKEE_LOG_FORMAT")]
    #[arg(default_value = "text")]
    pub log_format: LogFormat,
}

impl GlobalOptions {
    /// Returns the client library's settings.
    pub fn get_client_options(&self) -> ClientOptions {
        let mut options = ClientOptions::default();
        options.timeout = self.timeout.unwrap_or(options.timeout);
        options
    }
}

/// The coding parameters of a new file.
#[derive(Args)]
#[group(id = "encoding")]
pub struct EncodingOptions {
    /// k: the number of shares that rebuild the file [default: 3 with -n; otherwise chosen with N
    /// to survive two racks and f liars]
    #[arg(long, short = 'k', value_name = "K")]
    needed_shares: Option<u8>,
    /// N: the number of shares, each on its own server [default: 10 with -k or on nine or more
    /// racks; otherwise chosen with k]
    #[arg(long, short = 'n', value_name = "N")]
    total_shares: Option<u8>,
    /// f: the number of lying servers under which reads stay fresh and a version has one winner
    #[arg(long, short = 'f', value_name = "F")]
    #[arg(default_value_t = Encoding::default().tolerated_liars() as u8)]
    tolerated_liars: u8,
    /// The unit of encryption and coding: a power of two from 4KiB to 1MiB
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    #[arg(default_value_t = Encoding::default().segment_bytes() as u64)]
    segment_size: u64,
    /// Chooses the encoding by name. A directory passes it to its new files [default: that of the parent directory]
    #[arg(long, value_name = "NAME", value_parser = build_profile_parser())]
    #[arg(conflicts_with_all = ["needed_shares", "total_shares", "tolerated_liars", "segment_size"])]
    pub profile: Option<Profile>,
}

impl EncodingOptions {
    /// Validates the parameters. Without `-k` and `-n`, the result is adaptive. It warns of one that
    /// stores more than the default.
    pub fn to_encoding(&self) -> Result<Encoding, UsageError> {
        let Self { needed_shares, total_shares, tolerated_liars, segment_size, .. } = *self;
        let needed = needed_shares.unwrap_or(Encoding::THREE_OF_TEN.needed_shares() as u8);
        let total = total_shares.unwrap_or(Encoding::THREE_OF_TEN.total_shares() as u8);
        let encoding = Encoding::new(needed, total, tolerated_liars, segment_size)
            .map_err(|error| UsageError(error.to_string()))?;
        let is_explicit = needed_shares.is_some() || total_shares.is_some();
        let [expansion, default_expansion] = [encoding, Encoding::THREE_OF_TEN]
            .map(|it| it.disk_segment_bytes() as f64 / it.segment_bytes() as f64);
        if expansion > default_expansion {
            print_message(format_args!(
                "warning: {} with {} segments stores {expansion:.2} bytes for each byte, and 3-of-10 stores \
                 {default_expansion:.2}; a larger -k or --segment-size, or --profile archive, stores less",
                encoding.format_counts(),
                ByteSize(segment_size)
            ));
        }
        Ok(if is_explicit { encoding } else { encoding.with_adaptive_counts() })
    }

    /// Returns the encoding that `--profile` gives a file of `size` bytes, if that option is set.
    pub fn resolve_profile(&self, client: &Client, size: Option<u64>) -> Result<Option<Encoding>> {
        self.profile.map(|profile| resolve_profile(profile, client, size)).transpose()
    }
}

/// The version that a command reads.
#[derive(Args)]
pub struct VersionOptions {
    /// Reads this retained version instead of the latest. `version list` prints the numbers
    #[arg(long, value_name = "VERSION")]
    at_version: Option<VersionTag>,
}

impl VersionOptions {
    /// Opens the selected version of `file`, or returns `None` for the latest.
    pub async fn open_version(&self, file: &File) -> Result<Option<PinnedReader>> {
        let Some(tag) = &self.at_version else { return Ok(None) };
        Ok(Some(file.open_version(tag.get_version_of(file)?).await?))
    }
}

/// How a write treats other writers.
#[derive(Args)]
#[group(id = "conflict", multiple = false, requires = "target")]
pub struct ConflictOptions {
    /// Fails with a conflict unless the file has this version. An alias or a path needs the tag that
    /// `stat` prints, which also names the file
    #[arg(long, value_name = "VERSION")]
    if_version: Option<VersionTag>,
    /// If another writer wins the version, applies the write to that writer's version
    #[arg(long)]
    retry: bool,
}

impl ConflictOptions {
    /// Fails if the condition cannot protect `target`.
    pub fn check_target(&self, target: &Target) -> Result<()> {
        self.if_version.as_ref().map_or(Ok(()), |tag| tag.check_target(target))
    }

    /// Fails with a conflict if the condition names another file than `file`.
    pub fn check_file(&self, file: &File) -> Result<()> {
        let file_id = file.get_capability().get_file_id();
        self.if_version.as_ref().map_or(Ok(()), |tag| tag.check_file(file_id))
    }

    /// Opens the file of `target`, if the condition allows that file.
    pub async fn open_target(&self, client: &Client, target: &Target) -> Result<File> {
        self.check_target(target)?;
        let file = open_target(client, target).await?;
        self.check_file(&file).map(|()| file)
    }

    /// Returns the condition on a name that was free. `--retry` replaces a rival's new file.
    pub fn get_creation_precondition(&self) -> Precondition {
        if self.retry { Precondition::Any } else { Precondition::Absent }
    }

    /// Returns an edit with these settings and no steps. It sets the modification time, and refuses
    /// a directory.
    pub fn to_edit(&self) -> Edit {
        let edit = match &self.if_version {
            Some(tag) => Edit::new().if_version(tag.version),
            None if self.retry => Edit::new().retry_on_conflict(),
            None => Edit::new(),
        };
        mark_modified(edit)
    }
}
