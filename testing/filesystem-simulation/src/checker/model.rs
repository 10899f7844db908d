//! The sequential file system: its state, and the effect of each successful call.

use std::collections::BTreeMap;
use std::rc::Rc;

use super::{
    Block, Call, Change, ClientId, Id, Kind, Location, Name, Operation, Outcome, ROOTS, Removal,
    Replacement,
};

/// The mode of every new object.
pub const INITIAL_MODE: u16 = 0o700;

/// What keeps an object alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Owner {
    Root,
    /// An entry of this directory.
    Entry(Id),
    /// The trash of this directory.
    Trash(Id),
    /// Nothing: the object and all that it owns may be freed at any time.
    Purged,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Object {
    pub(super) kind: Kind,
    pub(super) owner: Owner,
    blocks: Vec<Block>,
    mode: u16,
    /// The client that replaced this file. No other client may change it.
    pub(super) replacer: Option<ClientId>,
    /// Whether a save has moved this file to a backup name.
    pub(super) is_backup: bool,
    /// The client of the last change of the contents, if that has kept some of them.
    editor: Option<ClientId>,
    /// Whether this directory was removed as empty, so that it must stay empty.
    is_closed: bool,
}

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Entry {
    pub(super) object: Id,
    pub(super) is_link: bool,
    /// The client that gave the object this name.
    pub(super) author: ClientId,
}

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Descriptor {
    pub(super) object: Id,
    client: ClientId,
    /// The blocks that [`Call::ReadBase`] has returned, or that the file's creator has written. It is
    /// `None` once the file has shrunk, or one of its names has changed.
    base_block_count: Option<usize>,
    /// Whether another client has changed the contents since the lookup or [`Call::ReadBase`].
    is_outdated: bool,
    /// Like `is_outdated`, but it also counts an update that left the same contents.
    pub(super) may_conflict: bool,
    /// Whether another client's save has since made the last change to the file's only name.
    pub(super) is_displaced: bool,
    /// Whether another client has since extended the file's name in its directory. In a shared
    /// process, another thread's read can make that a backup rename.
    pub(super) has_extended_name: bool,
}

#[derive(Clone, Default, Hash)]
pub(super) struct Model {
    pub(super) objects: BTreeMap<Id, Rc<Object>>,
    /// The keys hold objects, unlike the locations of a [`Call`].
    pub(super) entries: BTreeMap<Location, Entry>,
    pub(super) descriptors: BTreeMap<Id, Descriptor>,
}

fn require_condition(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model {
    pub(super) fn new() -> Self {
        let mut model = Self::default();
        for root in ROOTS {
            model.add_object(root, Kind::Directory, Vec::new());
            model.bind_descriptor(root, root, 0);
        }
        model
    }

    fn add_object(&mut self, id: Id, kind: Kind, blocks: Vec<Block>) {
        let (owner, mode) = (Owner::Root, INITIAL_MODE);
        let object = Object {
            kind,
            owner,
            blocks,
            mode,
            replacer: None,
            is_backup: false,
            editor: None,
            is_closed: false,
        };
        self.objects.insert(id, Rc::new(object));
    }

    fn bind_descriptor(&mut self, id: Id, object: Id, client: ClientId) {
        let descriptor = Descriptor {
            object,
            client,
            base_block_count: Some(0),
            is_outdated: false,
            may_conflict: false,
            is_displaced: false,
            has_extended_name: false,
        };
        self.descriptors.insert(id, descriptor);
    }

    fn get_object_mut(&mut self, id: Id) -> &mut Object {
        Rc::make_mut(self.objects.get_mut(&id).expect("objects are never removed"))
    }

    pub(super) fn resolve_descriptor(&self, descriptor: Id) -> Id {
        self.descriptors[&descriptor].object
    }

    pub(super) fn resolve_location(&self, (descriptor, name): Location) -> Location {
        (self.resolve_descriptor(descriptor), name)
    }

    pub(super) fn find_entry(&self, location: Location) -> Option<Entry> {
        self.entries.get(&self.resolve_location(location)).copied()
    }

    pub(super) fn list_entries(&self, directory: Id) -> impl Iterator<Item = (Name, Entry)> {
        let keys = (directory, Name('\0', 0))..(directory + 1, Name('\0', 0));
        self.entries.range(keys).map(|((_, name), entry)| (*name, *entry))
    }

    /// Returns `object` and each directory that owns it, directly or not.
    pub(super) fn list_ancestors(&self, object: Id) -> impl Iterator<Item = Id> {
        std::iter::successors(Some(object), |id| match self.objects[id].owner {
            Owner::Entry(parent) | Owner::Trash(parent) => Some(parent),
            Owner::Root | Owner::Purged => None,
        })
    }

    pub(super) fn is_in_trash(&self, object: Id, directory: Id) -> bool {
        let owner = Owner::Trash(self.resolve_descriptor(directory));
        self.objects.get(&object).is_some_and(|object| object.owner == owner)
    }

    pub(super) fn owns_entries(&self, entry: Entry) -> bool {
        !entry.is_link && self.list_entries(entry.object).next().is_some()
    }

    /// Returns the state after `operation`, or `None` if its outcome is impossible in this state.
    /// An operation whose outcome is unknown is applied as a success.
    pub(super) fn apply_operation(&self, operation: &Operation) -> Option<Self> {
        let Operation { id, client, call, outcome, .. } = operation;
        if let Outcome::Refused(refusal) = outcome {
            return self.allows_refusal(operation, *refusal).then(|| self.clone());
        }
        require_condition(self.allows_result(call, outcome))?;
        let mut next = self.clone();
        next.apply_call(*id, *client, call)?;
        Some(next)
    }

    fn allows_result(&self, call: &Call, outcome: &Outcome) -> bool {
        let get_object = |descriptor| &self.objects[&self.resolve_descriptor(descriptor)];
        match (call, outcome) {
            (Call::LookUp(location), Outcome::Found(kind, object)) => {
                self.find_entry(*location).is_some_and(|entry| {
                    self.objects[&entry.object].kind == *kind
                        && object.is_none_or(|object| object == entry.object)
                })
            }
            (Call::List(directory), Outcome::Names(names)) => {
                let entries = self.list_entries(self.resolve_descriptor(*directory));
                entries.map(|(name, _)| name).eq(names.iter().copied())
            }
            (Call::ListTrash(directory), Outcome::Objects(objects)) => {
                self.objects.keys().filter(|id| self.is_in_trash(**id, *directory)).eq(objects)
            }
            (Call::Read(file) | Call::ReadBase(file), Outcome::Blocks(blocks)) => {
                get_object(*file).blocks == *blocks
            }
            (Call::Stat(file), Outcome::Status(block_count, mode)) => {
                (get_object(*file).blocks.len(), get_object(*file).mode) == (*block_count, *mode)
            }
            (Call::CheckBase(..), Outcome::Done) => true,
            (_, Outcome::Done | Outcome::Unknown) => !call.is_read_only(),
            _ => false,
        }
    }

    fn apply_call(&mut self, id: Id, client: ClientId, call: &Call) -> Option<()> {
        let build_entry = |object, is_link| Entry { object, is_link, author: client };
        match *call {
            Call::List(_) | Call::ListTrash(_) | Call::Read(_) | Call::Stat(_) => {}
            Call::LookUp(location) => {
                self.bind_descriptor(id, self.find_entry(location)?.object, client);
            }
            Call::ReadBase(file) => {
                let Descriptor { object, base_block_count, .. } = self.descriptors[&file];
                self.bind_descriptor(file, object, client);
                self.descriptors.get_mut(&file)?.base_block_count =
                    base_block_count.map(|_| self.objects[&object].blocks.len());
            }
            Call::CheckBase(location, base) => self.check_base(self.find_entry(location)?, base)?,
            Call::Create(location, kind) => {
                self.add_object(id, kind, Vec::new());
                self.bind_descriptor(id, id, client);
                self.insert_entry(location, build_entry(id, false))?;
            }
            Call::Put(location, ref blocks) => {
                self.add_object(id, Kind::File, blocks.clone());
                self.replace_entry(location, build_entry(id, false))?;
            }
            Call::Link(source, location) => {
                self.insert_entry(location, build_entry(self.resolve_descriptor(source), true))?;
            }
            Call::Remove(location, removal) => self.remove_entry(location, removal)?,
            Call::Rename(source, target, replacement) => {
                self.rename_entry(client, source, target, replacement)?;
            }
            Call::Update(file, ref change) => {
                // A rewrite of the backup would be a second successful save of one version.
                let is_save = matches!(change, Change::Rewrite(blocks) if !blocks.is_empty());
                require_condition(!(is_save && self.descriptors[&file].is_displaced))?;
                let Descriptor { base_block_count, is_outdated, .. } = self.descriptors[&file];
                let overwrites_base =
                    matches!(*change, Change::Write(index, _) if Some(index) < base_block_count);
                require_condition(!(overwrites_base && is_outdated))?;
                let object = self.resolve_descriptor(file);
                // The descriptor of a creation has the identifier of its object.
                let is_creator = file == object;
                let has_foreign_edit = self.objects[&object].editor.is_some_and(|id| id != client);
                let has_base = base_block_count > Some(0);
                require_condition(!(is_save && is_creator && has_base && has_foreign_edit))?;
                self.update_file(client, object, change)?;
                if is_creator && matches!(change, Change::Write(0, _)) && !is_outdated {
                    self.descriptors.get_mut(&file)?.base_block_count = Some(1);
                }
            }
            Call::Restore(object, location) => {
                require_condition(self.is_in_trash(object, location.0))?;
                let restored = self.get_object_mut(object);
                (restored.replacer, restored.is_closed) = (None, false);
                self.insert_entry(location, build_entry(object, false))?;
            }
            Call::RestoreLink(object, location) => {
                self.objects.get(&object)?;
                self.insert_entry(location, build_entry(object, true))?;
            }
            Call::Purge(object, directory) => {
                // A purge may finish one that another client has begun.
                let is_purged = self.objects.get(&object)?.owner == Owner::Purged;
                require_condition(is_purged || self.is_in_trash(object, directory))?;
                self.get_object_mut(object).owner = Owner::Purged;
            }
        }
        Some(())
    }

    fn forget_bases(&mut self, object: Id) {
        for descriptor in self.descriptors.values_mut().filter(|it| it.object == object) {
            descriptor.base_block_count = None;
        }
    }

    fn insert_entry(&mut self, location: Location, entry: Entry) -> Option<()> {
        self.forget_bases(entry.object);
        let (directory, name) = self.resolve_location(location);
        require_condition(!self.objects[&directory].is_closed)?;
        if !entry.is_link {
            require_condition(self.list_ancestors(directory).all(|id| id != entry.object))?;
            self.get_object_mut(entry.object).owner = Owner::Entry(directory);
        }
        for descriptor in self.descriptors.values_mut() {
            descriptor.is_displaced &= descriptor.object != entry.object;
        }
        require_condition(self.entries.insert((directory, name), entry).is_none())
    }

    fn remove_entry(&mut self, location: Location, removal: Removal) -> Option<()> {
        let (directory, name) = self.resolve_location(location);
        let entry = self.entries.remove(&(directory, name))?;
        self.forget_bases(entry.object);
        let kind = self.objects[&entry.object].kind;
        require_condition(match removal {
            Removal::File => kind == Kind::File,
            Removal::EmptyDirectory => kind == Kind::Directory && !self.owns_entries(entry),
            Removal::Tree => true,
        })?;
        if !entry.is_link {
            let object = self.get_object_mut(entry.object);
            object.owner = Owner::Trash(directory);
            object.is_closed = removal == Removal::EmptyDirectory;
        }
        Some(())
    }

    fn replace_entry(&mut self, location: Location, entry: Entry) -> Option<()> {
        match (self.find_entry(location), self.objects[&entry.object].kind) {
            (None, _) => {}
            (Some(_), Kind::Directory) => self.remove_entry(location, Removal::EmptyDirectory)?,
            (Some(replaced), Kind::File) => {
                self.remove_entry(location, Removal::File)?;
                if !replaced.is_link {
                    self.get_object_mut(replaced.object).replacer = Some(entry.author);
                }
            }
        }
        self.insert_entry(location, entry)
    }

    /// Requires that `entry` has no change that another client made after the read through `base`.
    fn check_base(&self, entry: Entry, base: Id) -> Option<()> {
        let base = self.descriptors[&base];
        require_condition(match entry.object == base.object {
            true => !base.is_outdated,
            false => entry.author == base.client,
        })
    }

    fn record_backup(&mut self, client: ClientId, object: Id) {
        self.get_object_mut(object).is_backup = true;
        let has_link = self.entries.values().any(|entry| entry.object == object && entry.is_link);
        for descriptor in self.descriptors.values_mut() {
            descriptor.is_displaced |=
                descriptor.object == object && descriptor.client != client && !has_link;
        }
    }

    fn rename_entry(
        &mut self,
        client: ClientId,
        source: Location,
        target: Location,
        replacement: Replacement,
    ) -> Option<()> {
        let moved = self.find_entry(source)?;
        if let Some(replaced) = self.find_entry(target) {
            require_condition(replacement != Replacement::Nothing)?;
            if replaced.object == moved.object {
                if self.resolve_location(source) == self.resolve_location(target) {
                    return Some(());
                }
                require_condition(replaced.is_link)?;
            }
            if let Replacement::Base(base) = replacement {
                self.check_base(replaced, base)?;
            }
        }
        self.replace_entry(target, Entry { author: client, ..moved })?;
        if self.resolve_location(source).0 == self.resolve_location(target).0
            && target.1.to_bytes().starts_with(&source.1.to_bytes())
        {
            for descriptor in self.descriptors.values_mut() {
                descriptor.has_extended_name |=
                    descriptor.object == moved.object && descriptor.client != client;
            }
        }
        if let Replacement::Backup(base) = replacement {
            require_condition(
                moved.object == self.resolve_descriptor(base) || moved.author == client,
            )?;
            self.record_backup(client, moved.object);
        }
        self.entries.remove(&self.resolve_location(source)).map(drop)
    }

    fn update_file(&mut self, client: ClientId, id: Id, change: &Change) -> Option<()> {
        let file = self.get_object_mut(id);
        if let Change::SetMode(mode) = *change {
            file.mode = mode;
            return Some(());
        }
        let old_blocks = file.blocks.clone();
        match *change {
            Change::Write(index, block) => {
                file.blocks.resize(old_blocks.len().max(index + 1), 0);
                file.blocks[index] = block;
            }
            Change::Append(block) => file.blocks.push(block),
            Change::Truncate(block_count) => file.blocks.resize(block_count, 0),
            Change::Rewrite(ref blocks) => file.blocks.clone_from(blocks),
            Change::Increment(old_block, new_block) => {
                require_condition(old_blocks == [old_block])?;
                file.blocks = vec![new_block];
            }
            Change::SetMode(_) => unreachable!("a change of mode has returned"),
        }
        let has_changed = file.blocks != old_blocks;
        file.editor = matches!(change, Change::Append(_) | Change::Write(1.., _)).then_some(client);
        require_condition(!has_changed || file.replacer.is_none_or(|id| id == client))?;
        if file.blocks.len() < old_blocks.len() {
            self.forget_bases(id);
        }
        for descriptor in self.descriptors.values_mut() {
            if descriptor.object == id && descriptor.client != client {
                descriptor.is_outdated |= has_changed;
                descriptor.may_conflict = true;
            }
        }
        Some(())
    }

    /// Describes the objects that the descriptors of `call` refer to.
    pub(super) fn describe_arguments(&self, call: &Call) -> String {
        let describe_descriptor = |descriptor| {
            let id = self.descriptors.get(&descriptor)?.object;
            let entries: Vec<_> = self.list_entries(id).collect();
            Some(format!("  #{descriptor} is object {id}: {:?} {entries:?}\n", self.objects[&id]))
        };
        call.list_descriptors().into_iter().filter_map(describe_descriptor).collect()
    }
}
