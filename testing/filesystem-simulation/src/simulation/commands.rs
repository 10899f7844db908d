//! Makes and records the calls that a mount lacks: those of `truckee ln`, `cp`, `rm -r` and `trash`.

use rustix::io::Errno;
use truckee_client::{Edit, File};
use truckee_directory::{
    Attributes, Directory, Entry, Error, FileKind, NewEntry, Precondition, TrashId, TrashedEntry,
};
use truckee_mount::Failure;

use super::{decode_object_id, encode_object_id};
use crate::checker::{Call, ClientId, INITIAL_MODE, Id, Kind, Name, Outcome, Removal};
use crate::workload::{Mix, Random, Recorder, Result, encode_blocks};

/// A directory, and its descriptor in the history.
pub(super) type OpenDirectory = (Id, Directory);

/// A client of the directory library.
#[derive(Clone)]
pub(super) struct CommandClient {
    pub(super) id: ClientId,
    pub(super) recorder: Recorder,
    pub(super) root: OpenDirectory,
}

fn convert_error(error: Error) -> Errno {
    Errno::from_raw_os_error(Failure::from(error).0.code())
}

/// Returns the model's identifier for the file of `entry`.
pub(super) async fn fetch_object_id(
    parent: &Directory,
    entry: &Entry,
) -> truckee_directory::Result<Id> {
    let status = parent.open_file(entry).await?.get_status().await?;
    let group_id = Attributes::from_metadata(&status.metadata).group_id;
    Ok(group_id.and_then(decode_object_id).expect("every file keeps the group of its creation"))
}

/// Runs `change` with the identifier of `trashed`. The model knows only its file, so `change` is repeated if that is
/// in the trash of `parent` under another identifier, as after a removal that has committed late.
async fn change_trashed_entry<T, F: Future<Output = truckee_directory::Result<T>>>(
    parent: &Directory,
    trashed: &TrashedEntry,
    change: impl Fn(TrashId) -> F,
) -> truckee_directory::Result<T> {
    let result = change(trashed.id).await;
    if trashed.entry.is_link() || !matches!(result, Err(Error::NotFound(_))) {
        return result;
    }
    let trash = parent.list_trash().await.unwrap_or_default();
    let is_owner =
        |it: &&TrashedEntry| it.entry.file_id == trashed.entry.file_id && !it.entry.is_link();
    match trash.iter().find(is_owner).filter(|it| it.id != trashed.id) {
        Some(current) => change(current.id).await,
        None => result,
    }
}

impl CommandClient {
    async fn record_change<T, F>(&self, call: Call, request: impl FnOnce(Id) -> F) -> Result<()>
    where
        F: Future<Output = truckee_directory::Result<T>>,
    {
        let request = |id| async move { request(id).await.map_err(convert_error) };
        self.recorder.record_call((self.id, call), request, |_| Outcome::Done).await.map(drop)
    }

    pub(super) async fn look_up_entry(
        &self,
        parent: &OpenDirectory,
        name: Name,
    ) -> Result<(Id, Entry)> {
        let request =
            |_| async { parent.1.get_entry(&name.to_bytes()).await.map_err(convert_error) };
        let describe_entry = |entry: &Entry| match entry.kind {
            FileKind::Directory => Outcome::Found(Kind::Directory, None),
            _ => Outcome::Found(Kind::File, None),
        };
        let call = Call::LookUp((parent.0, name));
        self.recorder.record_call((self.id, call), request, describe_entry).await
    }

    async fn choose_directory(&self, mix: Mix, random: &mut Random) -> Result<OpenDirectory> {
        let mut directory = self.root.clone();
        for name in mix.choose_path(random) {
            let (id, entry) = match self.look_up_entry(&directory, name).await {
                Err(Errno::NOENT) => break,
                result => result?,
            };
            directory = (id, directory.1.open_directory(&entry).await.map_err(convert_error)?);
        }
        Ok(directory)
    }

    pub(super) async fn link_entry(
        &self,
        (parent, name): (&OpenDirectory, Name),
        (new_parent, new_name): (&OpenDirectory, Name),
    ) -> Result<()> {
        let (source, entry) = self.look_up_entry(parent, name).await?;
        let request = |_| async {
            let link =
                NewEntry { kind: entry.kind, capability: entry.get_capability()?, is_owner: false };
            new_parent.1.insert_entry(&new_name.to_bytes(), &link, Precondition::Absent).await
        };
        self.record_change(Call::Link(source, (new_parent.0, new_name)), request).await
    }

    async fn put_file(&self, parent: &OpenDirectory, name: Name) -> Result<()> {
        let blocks = vec![self.recorder.allocate_number(), self.recorder.allocate_number()];
        let data = encode_blocks(&blocks);
        let request = |id| async move {
            let group_id = Some(encode_object_id(id));
            let attributes =
                Attributes { mode: INITIAL_MODE, group_id, ..Attributes::new(FileKind::File) };
            let edit = Edit::new().write(0, data).set_metadata(attributes.to_metadata());
            let write_file = async move |file: &File| file.commit(edit).await;
            parent
                .1
                .store_file(&name.to_bytes(), FileKind::File, Precondition::Any, write_file)
                .await
        };
        self.record_change(Call::Put((parent.0, name), blocks), request).await
    }

    async fn purge_entry(
        &self,
        parent: &OpenDirectory,
        object: Id,
        trashed: &TrashedEntry,
    ) -> Result<()> {
        let purge_entry = |id| async move {
            match parent.1.purge_entry(id).await {
                // In the model a purge takes effect when it begins, and frees its files at any later time.
                Ok(true) | Err(Error::Incomplete(_)) => Ok(()),
                Ok(false) => Err(Error::NotFound(Vec::new())),
                Err(error) => Err(error),
            }
        };
        let request = |_| change_trashed_entry(&parent.1, trashed, purge_entry);
        self.record_change(Call::Purge(object, parent.0), request).await
    }

    /// Restores or purges a random entry of the trash of `parent`.
    async fn change_trash(&self, parent: &OpenDirectory, random: &mut Random) -> Result<()> {
        let trash = parent.1.list_trash().await.map_err(convert_error)?;
        let trashed = random.find_item(&trash).ok_or(Errno::NOENT)?;
        let object = fetch_object_id(&parent.1, &trashed.entry).await.map_err(convert_error)?;
        let build_call = match (random.generate_bool(50), trashed.entry.is_link()) {
            (true, false) => return self.purge_entry(parent, object, &trashed).await,
            // Purging a link must change nothing in the model.
            (true, true) => {
                return parent.1.purge_entry(trashed.id).await.map(drop).map_err(convert_error);
            }
            (false, false) => Call::Restore,
            (false, true) => Call::RestoreLink,
        };
        let name = Name(Name::from_bytes(&trashed.entry.name).0, random.generate_in(0..=2) as u32);
        let restore_entry = |id| async move { parent.1.restore_entry(id, &name.to_bytes()).await };
        let request = |_| change_trashed_entry(&parent.1, &trashed, restore_entry);
        self.record_change(build_call(object, (parent.0, name)), request).await
    }

    /// Runs one random command. It stops at its first failure.
    pub(super) async fn run_command(&self, mix: Mix, random: &mut Random) -> Result<()> {
        let parent = self.choose_directory(mix, random).await?;
        let kind = match mix {
            Mix::Directories | Mix::Moves => Kind::Directory,
            Mix::Everything => random.choose_item(&[Kind::File, Kind::Directory]),
            _ => Kind::File,
        };
        let name = Mix::choose_name(kind, random);
        match random.generate_index(8) {
            0 => self.put_file(&parent, Mix::choose_name(Kind::File, random)).await,
            1 if mix.uses_whole_tree() => {
                let new_parent = self.choose_directory(mix, random).await?;
                self.link_entry((&parent, name), (&new_parent, Mix::choose_name(kind, random)))
                    .await
            }
            2 if mix.uses_whole_tree() => {
                let request =
                    |_| async { parent.1.remove_tree(&name.to_bytes(), Precondition::Any).await };
                self.record_change(Call::Remove((parent.0, name), Removal::Tree), request).await
            }
            _ => self.change_trash(&parent, random).await,
        }
    }
}
