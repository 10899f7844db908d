//! Syncs one file or symbolic link.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, symlink};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use borsh::BorshSerialize;
use futures::{StreamExt, TryStreamExt};
use truckee_client::{Edit, Encoding, Error, Retention, Version};
use truckee_directory::{
    Directory, Error as DirectoryError, FileKind, Precondition, SourceFingerprint, SyncTag,
};
use truckee_format::encode_to_vec;

use super::content_digest::{ContentDigest, ContentHasher, compute_content_digest};
use super::destination::{DestinationDirectory, History, LocalDirectory, Location};
use super::links::LINK_FINGERPRINT;
use super::mappings::{compute_tmpfs_digest, write_protect_mappings};
use super::properties::{Properties, convert_time};
use super::report::{Action, UnsupportedType};
use super::{Pair, Synchronizer};
use crate::copy::Node;
use crate::copy::differences::list_differences;
use crate::copy::mounts::{check_not_placeholder, is_in_grid_mount, is_mounted_link};
use crate::copy::node::{Description, GridOrigin, NodeVersion};
use crate::copy::open_file::{Data, OpenFile, skip_holes, stream_pieces};
use crate::copy::upload::find_custom_encoding;
use crate::exit::{ChangedDestination, find_cause, ignore_deleted};
use crate::profile::resolve_profile;
use crate::transfer::Destination;

/// How often a file is compared and copied while its source or its destination changes.
const MAX_ATTEMPT_COUNT: usize = 3;

pub fn compute_digest(value: &impl BorshSerialize) -> SourceFingerprint {
    *blake3::hash(&encode_to_vec(value)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// No program can set the change time, so a write that restores the modification time shows too.
pub fn compute_local_fingerprint(metadata: &Metadata) -> SourceFingerprint {
    let times = [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec()];
    compute_digest(&(metadata.ino(), metadata.len(), times))
}

/// Returns a value that changes with the contents of `source`.
pub fn compute_fingerprint(source: &Description) -> SourceFingerprint {
    match &source.version {
        NodeVersion::Local(metadata) => compute_local_fingerprint(metadata),
        NodeVersion::Grid(file, view) => {
            let content_id = view.get_status().content_id.to_string();
            compute_digest(&(file.get_capability().get_file_id(), content_id))
        }
    }
}

/// Returns when a write to the file with `metadata` is sure to get another change time.
fn compute_next_tick(metadata: &Metadata) -> SystemTime {
    let granularity_ms = if metadata.ctime_nsec() == 0 { 2000 } else { 20 };
    let change_time = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
    let change_time = UNIX_EPOCH.checked_add(change_time).unwrap_or(UNIX_EPOCH);
    change_time.min(SystemTime::now()) + Duration::from_millis(granularity_ms)
}

/// Opens `node` so that any write after this call changes its fingerprint.
async fn open_source(node: &Node, expected_size: u64) -> Result<OpenFile> {
    let start_time = SystemTime::now();
    let open_file = async || {
        write_protect_mappings(node).await?;
        node.open_file(expected_size).await
    };
    let source = open_file().await?;
    let NodeVersion::Local(metadata) = &source.description.version else { return Ok(source) };
    let Ok(delay) = compute_next_tick(metadata).duration_since(start_time) else {
        return Ok(source);
    };
    tokio::time::sleep(delay).await;
    let reopened = open_file().await?;
    let [before, after] = [&source, &reopened].map(|file| compute_fingerprint(&file.description));
    ensure!(before == after, build_unstable_source_error());
    Ok(reopened)
}

fn build_unstable_source_error() -> Error {
    Error::Source(
        io::Error::new(io::ErrorKind::ResourceBusy, "it changed while it was read").into(),
    )
}

/// Fails if the local file `node` has changed since it was opened as `source`.
fn check_source(node: &Node, source: &OpenFile) -> Result<(), Error> {
    let (Node::Local(path, _), FileKind::File) = (node, node.get_kind()) else { return Ok(()) };
    let metadata = match &source.data {
        Data::Local(file) => file.metadata(),
        _ => path.metadata(),
    };
    let metadata = metadata.map_err(|error| Error::Source(error.into()))?;
    match compute_local_fingerprint(&metadata) == compute_fingerprint(&source.description) {
        true => Ok(()),
        false => Err(build_unstable_source_error()),
    }
}

/// Returns whether `error` means that either file changed during the attempt. A write that a killed
/// sync left half finished has the same effect.
pub fn is_race(error: &anyhow::Error) -> bool {
    use truckee_directory::Error::{AlreadyExists, Client, EntryChanged};
    // A read of a local file ends early if the file has shrunk.
    let is_short_read = |error: &io::Error| error.kind() == io::ErrorKind::UnexpectedEof;
    let is_client_race = |error: &Error| match error {
        Error::Source(cause) => cause.kind() == io::ErrorKind::ResourceBusy || is_short_read(cause),
        error => matches!(error, Error::Conflict { .. } | Error::Replaced),
    };
    match find_cause(error) {
        Some(AlreadyExists(_) | EntryChanged(_)) => true,
        Some(Client(error)) => is_client_race(error),
        _ => {
            find_cause(error).is_some_and(is_client_race)
                || error.downcast_ref().is_some_and(is_short_read)
                || matches!(find_cause(error), Some(ChangedDestination { is_concurrent: true }))
        }
    }
}

/// Returns the condition that the grid's entry is still `existing`, in the state `description`.
pub fn build_precondition(
    existing: Option<&Node>,
    description: Option<&Description>,
) -> Precondition {
    match (existing.and_then(Node::get_file_id), description.map(|it| &it.version)) {
        (None, _) => Precondition::Absent,
        (Some(file_id), Some(NodeVersion::Grid(_, view))) => {
            Precondition::Contents(file_id, view.get_status().content_id)
        }
        (Some(file_id), _) => Precondition::File(file_id),
    }
}

/// Returns whether `node` has contents of its own, unlike a link, a directory or a device.
fn has_own_contents(node: &Node) -> bool {
    match node {
        Node::Local(_, metadata) => metadata.is_file() || metadata.is_symlink(),
        Node::Grid(..) => !node.is_link() && !node.is_directory(),
    }
}

fn has_hard_links(file: &Description) -> bool {
    matches!(&file.version, NodeVersion::Local(metadata) if metadata.nlink() > 1)
}

/// Returns whether the other names of the local file `existing` would get the new properties of `source` too.
fn changes_other_names(source: &Description, existing: &Description) -> bool {
    has_hard_links(existing)
        && !Properties::from_source(source, true).matches_except_owner(existing)
}

/// Returns whether `node`, which is in the state `existing`, is a link in a mount whose file would get the new
/// properties of `source`.
fn changes_linked_file(source: &Description, (node, existing): (&Node, &Description)) -> bool {
    matches!(node, Node::Local(path, metadata)
        if Properties::from_source(source, true).changes_local_file(existing)
            && is_mounted_link(path, metadata))
}

/// Returns the recorded fingerprint of a file in a mount that had the contents of its source without a sync
/// having created it. It may be a link, so its properties are never changed in place.
pub fn compute_adopted_fingerprint(source: SourceFingerprint) -> SourceFingerprint {
    compute_digest(&(source, "adopted"))
}

/// One attempt to sync one file.
struct Attempt<'a> {
    synchronizer: &'a Synchronizer,
    parent: &'a DestinationDirectory,
    pair: &'a Pair,
    /// The source's contents before the attempt, if its times do not show every change.
    source_digest: Option<ContentDigest>,
}

impl Synchronizer {
    /// Returns whether a file with `history` may be replaced or removed only with `--force`. A missing record
    /// does not show that the file is a mere copy.
    fn is_protected(&self, history: History) -> bool {
        !self.options.force && !matches!(history, History::Unmodified(_))
    }

    /// Describes the entry `existing`, unless it has no contents of its own or its file is deleted.
    pub(super) async fn describe_existing(
        &self,
        parent: &DestinationDirectory,
        name: &OsStr,
        existing: Option<&Node>,
    ) -> Result<Option<(Description, History)>> {
        let Some(node) = existing.filter(|node| has_own_contents(node)) else { return Ok(None) };
        self.source_nodes.check_not_source(node)?;
        let Some(description) = ignore_deleted(Box::pin(node.fetch_description()).await)? else {
            return Ok(None);
        };
        let history = parent.fetch_history(name, &description).await?;
        Ok(Some((description, history)))
    }

    /// Fails if replacing `existing` needs `--force`. Otherwise returns the condition for that on a grid.
    pub(super) async fn check_replaceable(
        &self,
        parent: &DestinationDirectory,
        name: &OsStr,
        existing: &Node,
    ) -> Result<Precondition> {
        self.destination_links.record_displacement(existing);
        ensure!(
            self.options.force || !Box::pin(self.is_foreign_link(existing)).await?,
            ChangedDestination::default()
        );
        let state = self.describe_existing(parent, name, Some(existing)).await?;
        if let Some((_, history)) = &state {
            ensure!(!self.is_protected(*history), ChangedDestination::default());
        }
        Ok(build_precondition(Some(existing), state.as_ref().map(|state| &state.0)))
    }

    /// Replaces `pair.existing` with a copy of `source`.
    pub(super) async fn copy_open_file(
        &self,
        parent: &DestinationDirectory,
        pair: &Pair,
        source: &OpenFile,
    ) -> Result<()> {
        Attempt { synchronizer: self, parent, pair, source_digest: None }
            .write_new_file(source, None)
            .await
    }

    /// Returns the change, or `None` if the copy was up to date.
    pub(super) async fn sync_file(
        &self,
        parent: &DestinationDirectory,
        mut pair: Pair,
    ) -> Result<Option<Action>> {
        ensure!(pair.source.is_link() || has_own_contents(&pair.source), UnsupportedType);
        // An earlier release may have left a current copy of it, so this attempt need not open it.
        if let Node::Local(path, metadata) = &pair.source {
            check_not_placeholder(path, metadata)?;
        }
        self.record_source_omissions(&parent.path.join(&pair.name), &pair.source)?;
        let mut attempt_count = 1;
        loop {
            let attempt = async {
                let source_digest = Box::pin(compute_tmpfs_digest(&pair.source)).await?;
                Attempt { synchronizer: self, parent, pair: &pair, source_digest }
                    .run_attempt()
                    .await
            };
            match attempt.await {
                Err(error) if attempt_count < MAX_ATTEMPT_COUNT && is_race(&error) => {
                    attempt_count += 1
                }
                result => return result,
            }
            pair.existing = parent.refresh_child(&pair.name, pair.existing.as_ref()).await?;
        }
    }
}

impl Attempt<'_> {
    /// Like [`check_source`], and also fails if the contents of `source` no longer have `source_digest`.
    async fn check_source_contents(&self, source: &OpenFile) -> Result<(), Error> {
        if let Some(expected_digest) = self.source_digest {
            let digest = Box::pin(compute_content_digest(source)).await;
            if digest.map_err(|error| Error::Source(error.into()))? != expected_digest {
                return Err(build_unstable_source_error());
            }
        }
        check_source(&self.pair.source, source)
    }

    /// Returns the fingerprint that the record of a copy of `source` has.
    fn compute_recorded_fingerprint(&self, source: &Description) -> SourceFingerprint {
        let fingerprint = compute_fingerprint(source);
        self.source_digest.map_or(fingerprint, |digest| compute_digest(&(fingerprint, digest)))
    }

    fn build_tag(&self, version: Version, source: SourceFingerprint) -> SyncTag {
        SyncTag::new(version, self.parent.compute_entry_digest(&self.pair.name), source)
    }

    fn build_properties(&self, source: &Description) -> Properties {
        let properties = Properties::from_source(source, self.parent.is_local);
        let path = self.parent.path.join(&self.pair.name);
        properties.record_omissions(source, &path, &self.synchronizer.engine.omissions);
        properties
    }

    /// Returns whether the profile requires a new file, since `existing` has another encoding.
    fn needs_new_encoding(&self, source: &Description, existing: &Description) -> Result<bool> {
        let (Some(profile), NodeVersion::Grid(file, _), Some(parent)) = (
            self.synchronizer.options.profile,
            &existing.version,
            self.parent.get_grid_directory(),
        ) else {
            return Ok(false);
        };
        Ok(resolve_profile(profile, parent.get_directories().get_client(), Some(source.size))?
            != file.get_encoding())
    }

    async fn run_attempt(&self) -> Result<Option<Action>> {
        let (Self { synchronizer, parent, .. }, Pair { name, source, existing }) =
            (self, self.pair);
        let Some(existing_node) = existing else {
            return Box::pin(self.sync_contents(open_source(source, 0).await?, None)).await;
        };
        if Box::pin(synchronizer.is_foreign_link(existing_node)).await?
            && Box::pin(self.keep_foreign_link(existing_node)).await?
        {
            return Ok(None);
        }
        let (description, state) = tokio::try_join!(
            Box::pin(source.fetch_description()),
            synchronizer.describe_existing(parent, name, existing.as_ref())
        )?;
        let fingerprint = self.compute_recorded_fingerprint(&description);
        if let Some((existing, history @ History::Unmodified(recorded))) = &state
            && (*recorded == fingerprint
                || (*recorded == compute_adopted_fingerprint(fingerprint)
                    && !Properties::from_source(&description, true).changes_local_file(existing)))
            && !self.needs_new_encoding(&description, existing)?
            && !changes_other_names(&description, existing)
            && !changes_linked_file(&description, (existing_node, existing))
        {
            return Box::pin(self.sync_properties((&description, *recorded), existing, *history))
                .await;
        }
        let open_existing = async {
            let Some((existing, _)) = &state else { return Ok(None) };
            existing_node.open_file(existing.size).await.map(Some)
        };
        let (source, existing) = tokio::try_join!(
            Box::pin(open_source(source, description.size)),
            Box::pin(open_existing)
        )?;
        Box::pin(self.sync_contents(source, existing)).await
    }

    /// Returns whether `link`, which no sync has made, stays because it has the contents of the source. A download
    /// makes a separate file of such a link.
    async fn keep_foreign_link(&self, link: &Node) -> Result<bool> {
        let existing = match link.open_file(0).await {
            // The link may lead to a recoded file.
            Err(_) if self.synchronizer.options.force => return Ok(false),
            result => result?,
        };
        let source = open_source(&self.pair.source, 0).await?;
        let (new, old) = (&source.description, &existing.description);
        let _permit = self.synchronizer.engine.acquire_transfer_permit(new.size).await?;
        let candidates = Vec::from_iter(Some(0..new.size));
        let is_equal = (new.attributes.kind, new.size) == (old.attributes.kind, old.size)
            && list_differences(&source, &existing, &candidates, false, |_| {}).await?.is_empty();
        ensure!(is_equal || self.synchronizer.options.force, ChangedDestination::default());
        if is_equal {
            self.synchronizer.destination_links.record_kept_link(link);
        }
        Ok(is_equal)
    }

    /// Commits `edit` to the existing file, unless that has left its path in `directory` since the listing.
    async fn commit_update(&self, directory: &Directory, edit: Edit) -> Result<(), DirectoryError> {
        let Some(Node::Grid(_, GridOrigin::Entry(entry))) = &self.pair.existing else {
            unreachable!("an existing file on a grid has an entry");
        };
        self.synchronizer.report.steps.record_step();
        Box::pin(directory.commit_to_entry(&self.parent.names, entry, edit)).await.map(drop)
    }

    /// Updates the properties of `existing`, which has the contents of `source`, and records `fingerprint`.
    async fn sync_properties(
        &self,
        (source, fingerprint): (&Description, SourceFingerprint),
        existing: &Description,
        history: History,
    ) -> Result<Option<Action>> {
        let (Self { synchronizer, parent, .. }, name) = (self, &self.pair.name);
        let properties = self.build_properties(source);
        let mut is_changed = !properties.matches_description(existing);
        let reverts_change = (is_changed && history == History::Modified)
            || properties.drops_extended_attribute(existing);
        ensure!(
            !reverts_change || !synchronizer.is_protected(history),
            ChangedDestination::default()
        );
        match (&parent.location, &existing.version) {
            _ if synchronizer.options.dry_run => {}
            (Location::Grid(_), _)
                if !is_changed && history == History::Unmodified(fingerprint) => {}
            (Location::Grid(directory), NodeVersion::Grid(_, view)) => {
                let base = view.get_status().version;
                let tag = self.build_tag(Version(base.0 + 1), fingerprint);
                let edit = properties
                    .build_edit(Some(existing), tag, false)
                    .require_direct_successor(base);
                match self.commit_update(directory, edit).await {
                    // Only the tag is out of date.
                    Err(DirectoryError::Client(Error::Leased { .. })) if !is_changed => {}
                    result => result?,
                }
            }
            (Location::Local(directory), NodeVersion::Local(metadata)) => {
                let (path, local_path) = (parent.path.join(name), directory.path.join(name));
                let copy = (fingerprint, directory.fetch_content_digest(name, metadata).await);
                let mut metadata = metadata.clone();
                if is_changed {
                    directory.check_path()?;
                    let current = compute_local_fingerprint(&local_path.symlink_metadata()?);
                    let is_current = current == compute_local_fingerprint(&metadata);
                    ensure!(is_current, ChangedDestination { is_concurrent: true });
                    let time = convert_time(source.attributes.modification_time)?;
                    directory
                        .records
                        .lock()
                        .record_attribute_change(name, &metadata, copy, time)?;
                    is_changed = synchronizer.apply_local_properties(
                        &properties,
                        (&path, &local_path),
                        existing,
                    )?;
                    metadata = local_path.symlink_metadata()?;
                }
                directory.records.lock().record_file(name, &metadata, copy, false)?;
            }
            _ => {}
        }
        Ok(is_changed.then_some(Action::SetAttributes))
    }

    async fn sync_contents(
        &self,
        source: OpenFile,
        existing: Option<OpenFile>,
    ) -> Result<Option<Action>> {
        let (Self { synchronizer, parent, pair, .. }, description) = (self, &source.description);
        let size = existing.iter().fold(description.size, |size, it| size.max(it.description.size));
        let _permit = synchronizer.engine.acquire_transfer_permit(size).await?;
        let history = match &existing {
            Some(existing) => parent.fetch_history(&pair.name, &existing.description).await?,
            None => History::Unrecorded,
        };
        let is_dry_run = synchronizer.options.dry_run;
        let candidates = Box::pin(synchronizer.level_cache.find_candidates(
            parent,
            description,
            history,
            is_dry_run,
        ))
        .await?;
        let action = match &existing {
            Some(existing) => {
                self.update_file(&source, existing, history, &candidates.ranges).await?
            }
            None => {
                Box::pin(self.write_new_file(&source, None)).await?;
                Some(if pair.existing.is_some() { Action::Update } else { Action::Create })
            }
        };
        candidates.delete_obsolete_level();
        Ok(action)
    }

    /// Makes `existing`, which has `history` and can differ only in `candidates`, a copy of `source`.
    async fn update_file(
        &self,
        source: &OpenFile,
        existing: &OpenFile,
        history: History,
        candidates: &[Range<u64>],
    ) -> Result<Option<Action>> {
        let (Self { synchronizer, parent, pair, .. }, new, old) =
            (self, &source.description, &existing.description);
        let is_protected = synchronizer.is_protected(history);
        let has_same_kind = new.attributes.kind == old.attributes.kind;
        let may_be_equal = has_same_kind && new.size == old.size;
        ensure!(may_be_equal || !is_protected, ChangedDestination::default());
        let is_reusable = has_same_kind && !self.needs_new_encoding(new, old)?;
        // A download would read each differing range twice.
        let is_exact =
            is_reusable && !(is_protected || parent.is_local || synchronizer.options.dry_run);
        let ranges =
            Box::pin(list_differences(source, existing, candidates, is_exact, |byte_count| {
                synchronizer.report.add_compared_bytes(byte_count)
            }))
            .await?;
        let is_equal = may_be_equal && ranges.is_empty();
        let may_be_link =
            matches!(&pair.existing, Some(Node::Local(path, it)) if is_in_grid_mount(path, it));
        let is_shared = changes_other_names(new, old)
            || (may_be_link && Properties::from_source(new, true).changes_local_file(old))
            || (has_hard_links(old) && history == History::Unmodified(LINK_FINGERPRINT));
        if is_equal && is_reusable && !is_shared {
            self.check_source_contents(source).await?;
            let fingerprint = self.compute_recorded_fingerprint(new);
            let fingerprint =
                if may_be_link { compute_adopted_fingerprint(fingerprint) } else { fingerprint };
            return Box::pin(self.sync_properties((new, fingerprint), old, history)).await;
        }
        ensure!(!is_protected, ChangedDestination::default());
        if let Some(owner @ Node::Grid(..)) = &pair.existing {
            synchronizer.destination_links.record_displacement(owner);
            Box::pin(synchronizer.detach_extra_links(owner, existing, Some(&pair.source))).await?;
        }
        match (&parent.location, &old.version) {
            _ if synchronizer.options.dry_run
                || !is_reusable
                || new.attributes.kind != FileKind::File =>
            {
                Box::pin(self.write_new_file(source, Some(old))).await?
            }
            (Location::Grid(directory), NodeVersion::Grid(file, view)) => {
                let base = view.get_status().version;
                let tag =
                    self.build_tag(Version(base.0 + 1), self.compute_recorded_fingerprint(new));
                let settings = self.build_properties(new).build_edit(Some(old), tag, true);
                let settings =
                    settings.require_direct_successor(base).retain_parent(Retention::Always);
                let edit = synchronizer
                    .engine
                    .stage_ranges((file, Some(view)), source, &ranges, settings)
                    .await?;
                self.check_source_contents(source).await?;
                self.commit_update(directory, edit).await?;
            }
            (Location::Local(directory), _) => {
                let (mut pieces, mut position) = (Vec::new(), 0);
                for range in ranges.into_iter().chain(Some(new.size..new.size)) {
                    pieces.push((existing.data.clone(), position..range.start.min(old.size)));
                    position = range.end;
                    pieces.push((source.data.clone(), range));
                }
                pieces.retain(|(_, range)| !range.is_empty());
                Box::pin(self.write_local_file(directory, source, pieces)).await?;
            }
            _ => unreachable!("a file is where its directory is"),
        }
        Ok(Some(Action::Update))
    }

    fn find_custom_encoding(
        &self,
        source: &Description,
        existing: Option<&Description>,
    ) -> Option<Encoding> {
        find_custom_encoding(&self.pair.source, source)
            .or_else(|| find_custom_encoding(self.pair.existing.as_ref()?, existing?))
    }

    /// Writes all of `source` to a new file, which replaces the entry in the state `existing`.
    async fn write_new_file(
        &self,
        source: &OpenFile,
        existing: Option<&Description>,
    ) -> Result<()> {
        let (Self { synchronizer, parent, pair, .. }, description) = (self, &source.description);
        let directory = match &parent.location {
            Location::Grid(directory) if !synchronizer.options.dry_run => directory,
            Location::Local(directory) if !synchronizer.options.dry_run => {
                let pieces = vec![(source.data.clone(), 0..description.size)];
                return self.write_local_file(directory, source, pieces).await;
            }
            _ => {
                self.build_properties(description);
                return Ok(());
            }
        };
        let path = parent.path.join(&pair.name);
        let custom_encoding = self.find_custom_encoding(description, existing);
        let encoding = synchronizer
            .engine
            .choose_encoding(directory, &path, description.size, custom_encoding)
            .await?;
        let tag = self.build_tag(Version(1), self.compute_recorded_fingerprint(description));
        let settings = self.build_properties(description).build_edit(None, tag, false);
        let slot =
            (directory, pair.name.as_bytes(), build_precondition(pair.existing.as_ref(), existing));
        let prepare_commit = async |_: &_| {
            self.check_source_contents(source)
                .await
                .map(|()| synchronizer.report.steps.record_step())
        };
        synchronizer
            .engine
            .create_file(slot, source, encoding, settings, prepare_commit)
            .await
            .map(drop)
    }

    /// Replaces the local entry with a copy of `source`, whose data is in `pieces`.
    async fn write_local_file(
        &self,
        directory: &LocalDirectory,
        source: &OpenFile,
        pieces: Vec<(Data, Range<u64>)>,
    ) -> Result<()> {
        let (Self { synchronizer, parent, pair, .. }, description) = (self, &source.description);
        let path = parent.path.join(&pair.name);
        let (destination, temporary_path) = match description.attributes.kind {
            FileKind::Symlink => {
                let link_target = source.get_link_target()?;
                directory.create_temporary(|path| symlink(&link_target, path).map(|()| None))?
            }
            _ => directory.create_temporary(|temporary_path| {
                let file = fs::File::options()
                    .write(true)
                    .create_new(true)
                    .mode(0o600)
                    .open(temporary_path)?;
                file.set_len(description.size)?;
                Ok(Some(Destination::from_new_file(file, &path)))
            })?,
        };
        let contents = match &destination {
            Some(destination) => {
                let mut hasher = ContentHasher::default();
                let extents = skip_holes(synchronizer.engine.track_extents(stream_pieces(pieces)))
                    .inspect_ok(|(offset, data)| hasher.add_extent(*offset, data));
                destination.write_extents(extents.boxed(), 0..description.size).await?;
                hasher.finish_digest()
            }
            None => compute_content_digest(source).await?,
        };
        let written = Description::from_local(&temporary_path, temporary_path.symlink_metadata()?)?;
        let properties = self.build_properties(description);
        synchronizer.apply_local_properties(&properties, (&path, &temporary_path), &written)?;
        if let Some(destination) = destination {
            destination.finish().await?;
        }
        let slot = (pair.name.as_os_str(), pair.existing.as_ref());
        directory
            .install_file(temporary_path, slot, (compute_fingerprint(description), Some(contents)))
            .await
    }
}
