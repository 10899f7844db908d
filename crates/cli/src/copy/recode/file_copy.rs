//! Replaces one file by a copy with its attributes, holes and retained versions.

use std::sync::Arc;

use anyhow::Result;
use truckee_client::{Edit, Encoding, Error, File, RetainedVersion, TreeLevel, VersionView};
use truckee_directory::{Attributes, Directory, Entry, Precondition, SyncTag, copy_metadata};

use super::Recoder;
use crate::copy::differences::list_differences;
use crate::copy::node::{Description, NodeVersion};
use crate::copy::open_file::{Data, OpenFile};
use crate::copy::predecessors::build_first_metadata;
use crate::copy::sync::{build_tag_for_copy, is_race};
use crate::copy::{Node, spawn_visit};
use crate::exit::find_cause;
use crate::profile::resolve_profile;

/// How often a file is copied while other clients change it.
const MAX_ATTEMPT_COUNT: usize = 3;

fn get_grid_version(description: &Description) -> (&File, &VersionView) {
    let NodeVersion::Grid(file, view) = &description.version else {
        unreachable!("the file is on a grid");
    };
    (file, view)
}

/// Returns whether `error` means that another client saved the file or freed one of its versions.
fn is_retryable(error: &anyhow::Error) -> bool {
    is_race(error) || matches!(find_cause(error), Some(Error::VersionNotRetained { .. }))
}

impl Recoder {
    /// Recodes the file that `entry` of `parent` owns. Returns `false` if it already has the encoding.
    pub(super) async fn replace_file(
        self: &Arc<Self>,
        parent: &Directory,
        entry: &Entry,
    ) -> Result<bool> {
        let (recoder, parent, entry) = (self.clone(), parent.clone(), entry.clone());
        let replace_with_retries = async move {
            for _ in 1..MAX_ATTEMPT_COUNT {
                match recoder.attempt_replacement(&parent, &entry).await {
                    Err(error) if is_retryable(&error) => {}
                    result => return result,
                }
            }
            recoder.attempt_replacement(&parent, &entry).await
        };
        spawn_visit(Box::pin(replace_with_retries)).await
    }

    async fn attempt_replacement(&self, parent: &Directory, entry: &Entry) -> Result<bool> {
        let file = parent.open_file(entry).await?;
        let size = file.get_status().await?.size;
        let encoding =
            resolve_profile(self.profile, parent.get_directories().get_client(), Some(size))?;
        if file.get_encoding() == encoding {
            return Ok(false);
        }
        let _permit = self.engine.acquire_transfer_permit(size).await?;
        // The replacement checks this too, but only after the whole file is copied.
        parent.check_unused(entry).await?;
        let latest = Node::from_entry(parent, entry.clone()).open_file(size).await?;
        Box::pin(self.replace_version((parent, entry), &latest, encoding)).await?;
        Ok(true)
    }

    /// Copies `latest` and the earlier versions, and replaces `entry` unless its file has a later one.
    async fn replace_version(
        &self,
        (parent, entry): (&Directory, &Entry),
        latest: &OpenFile,
        encoding: Encoding,
    ) -> Result<()> {
        let links = self.references.list_links(entry.file_id)?;
        let (file, view) = get_grid_version(&latest.description);
        let (mut versions, version) = (file.list_versions().await?, view.get_status().version);
        versions.retain(|retained| retained.version < version);
        let precondition = Precondition::Version(entry.file_id, version);
        let creation = parent.begin_conversion(entry, precondition, encoding).await?;
        creation.get_file().set_scratch(file.is_scratch());
        self.raise_version_retention(parent, &versions);
        let slot = (parent, &entry.name[..]);
        if let Err(error) = self.write_history(slot, creation.get_file(), latest, &versions).await {
            creation.discard_file().await;
            return Err(error);
        }
        self.steps.record_step();
        creation.redirect_links(links).link_file().await?;
        Ok(())
    }

    /// Makes the automatic versions of all later copies last at least as long as each of `versions`.
    fn raise_version_retention(&self, parent: &Directory, versions: &[RetainedVersion]) {
        let compute_retention =
            |it: &RetainedVersion| it.expiry_time?.duration_since(it.replaced_time).ok();
        let mut retention = self.version_retention.lock();
        *retention = versions.iter().filter_map(compute_retention).fold(*retention, Ord::max);
        parent.get_directories().get_client().set_version_retention(*retention);
    }

    /// Commits the retained `versions` to `copy`, oldest first, and then `latest`, whose entry is at `slot`.
    #[expect(
        clippy::disallowed_methods,
        reason = "the copy has no name yet, and gets its versions from the source"
    )]
    async fn write_history(
        &self,
        slot: (&Directory, &[u8]),
        copy: &File,
        latest: &OpenFile,
        versions: &[RetainedVersion],
    ) -> Result<()> {
        let ((file, view), mut previous) = (get_grid_version(&latest.description), None);
        let metadata = build_first_metadata(file, latest.description.attributes).await?;
        let mut copy_version = copy.commit(Edit::new().set_metadata(metadata)).await?.version;
        for original @ RetainedVersion { version, name, .. } in versions.iter().rev() {
            let reader = file.open_version(*version).await?;
            let description = Description::from_view(file.clone(), reader.to_view()).await?;
            let first_byte = reader.read(0, 1).await?;
            let source = OpenFile { description, data: Data::Pinned(reader.into()) };
            let level = match self.write_version(copy, &source, previous, None).await? {
                Some(level) => level,
                None => get_grid_version(&source.description).1.fetch_tree_level(None).await?,
            };
            // A separate edit retains the version even if the next one only appends.
            let retaining_edit = Edit::new().write(0, first_byte).retain_copy_of(original);
            match name {
                Some(name) => _ = copy.keep_version(name).await?,
                None => _ = copy.commit(retaining_edit).await?,
            }
            copy_version = copy.get_status().await?.version;
            previous = Some((source, level));
        }
        let tag =
            build_tag_for_copy(slot, (file, view.get_status()), copy_version.get_next()).await?;
        self.write_version(copy, latest, previous, tag).await.map(drop)
    }

    /// Commits `source` to `copy`. If that equals `previous`, it writes only the differences, and returns
    /// the hashes of `source`.
    #[expect(
        clippy::disallowed_methods,
        reason = "the copy has no name yet, and gets its versions from the source"
    )]
    async fn write_version(
        &self,
        copy: &File,
        source: &OpenFile,
        previous: Option<(OpenFile, TreeLevel)>,
        tag: Option<SyncTag>,
    ) -> Result<Option<TreeLevel>> {
        let (view, size) = (get_grid_version(&source.description).1, source.description.size);
        let mut metadata = copy_metadata(&view.get_status().metadata);
        if let Some(tag) = tag {
            metadata = tag.replace_in_metadata(Attributes::from_metadata(&metadata), &metadata);
        }
        let mut settings = Edit::new().set_metadata(metadata);
        let attributes = source.description.extended_attributes.clone();
        let previous_attributes = previous.as_ref().map(|it| &it.0.description.extended_attributes);
        if previous_attributes.map_or(!attributes.is_empty(), |previous| *previous != attributes) {
            settings = settings.update_extended_attributes(move |stored| {
                stored.clone_from(&attributes);
                Ok(())
            });
        }
        let (mut ranges, mut base, mut level) = (Vec::from_iter(Some(0..size)), None, None);
        if let Some((previous, previous_level)) = &previous {
            let level = level.insert(view.fetch_tree_level(Some(previous_level)).await?);
            let candidates = level.list_changed_ranges(previous_level, size);
            ranges = list_differences(source, previous, &candidates, true, |_| {}).await?;
            base = Some(copy.fetch_latest_view().await?);
        }
        copy.commit(
            self.engine.stage_ranges((copy, base.as_ref()), source, &ranges, settings).await?,
        )
        .await?;
        Ok(level)
    }
}
