//! Chooses what a process does. There are so few names that most programs race with another.

use std::collections::BTreeSet;

use rustix::io::Errno;

use super::calls::Descriptor;
use super::{FileSystem, Process, Random, Result};
use crate::checker::{Call, Change, INITIAL_MODE, Id, Kind, Name, Replacement};

/// The directory of the first root that the second root has a link to.
pub const SHARED_NAME: Name = Name('d', 0);
/// The file of the first root that programs change only under a lock. The second has a link to it.
pub const COUNTER_NAME: Name = Name('c', 0);

#[derive(Clone, Copy)]
enum Program {
    List,
    Read,
    Stat,
    Create(Kind),
    Remove(Kind),
    Rename(Kind),
    Write,
    Append,
    Truncate,
    Rewrite,
    SetMode,
    Increment,
    /// Reads a file, writes a temporary file and renames that over it.
    Save,
    /// Reads a file, and overwrites one block through a new descriptor.
    SaveInPlace,
    /// Creates a file, and later rewrites it without reading it.
    SaveTwice,
    /// Like `Save`, without the read.
    Replace,
    /// Reads a file, renames it to a backup name and creates a new one.
    SaveWithBackup,
    /// Renames an entry to the one name that its competitors choose too.
    Claim(Kind),
}

/// A set of programs. A narrow one makes its races frequent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Mix {
    /// Creates, renames and removes files.
    FileNames,
    /// Creates, moves and removes directories, and creates files in them.
    Directories,
    /// Moves directories into each other.
    Moves,
    /// Writes, truncates, rewrites and changes modes.
    Contents,
    /// Appends and changes modes.
    Appends,
    /// Increments a counter under a lock.
    Locks,
    /// Saves by rename or in place, and appends.
    Saves,
    /// All of the others.
    Everything,
    /// Saves with a backup or in place, and claims entries by rename.
    Backups,
}

impl Mix {
    fn choose_program(self, random: &mut Random) -> Program {
        use Kind::{Directory, File};
        use Program::*;
        let programs: &[Program] = match self {
            Self::FileNames => {
                &[Create(File), Create(File), Rename(File), Rename(File), Remove(File), List, Read]
            }
            Self::Directories => &[
                Create(Directory),
                Create(Directory),
                Remove(Directory),
                Remove(Directory),
                Rename(Directory),
                Create(File),
                Remove(File),
                List,
            ],
            Self::Moves => &[Create(Directory), Rename(Directory), Rename(Directory), List],
            Self::Contents => &[Write, Append, Truncate, Rewrite, SetMode, Read, Read, Stat],
            Self::Appends => &[Append, Append, Append, SetMode, Read, Stat],
            Self::Locks => &[Increment],
            Self::Saves => &[Save, Save, SaveInPlace, Replace, Append, Append, SetMode, Read, Read],
            Self::Backups => &[
                SaveWithBackup,
                SaveWithBackup,
                SaveWithBackup,
                Rewrite,
                Rewrite,
                Append,
                Read,
                Claim(File),
                Create(File),
                SaveTwice,
                Claim(Directory),
                Create(Directory),
            ],
            Self::Everything => {
                let mix = random.choose_item(<Self as strum::VariantArray>::VARIANTS);
                return mix.choose_program(random);
            }
        };
        random.choose_item(programs)
    }

    /// Returns whether the programs use any directory, and not only [`SHARED_NAME`].
    pub fn uses_whole_tree(self) -> bool {
        matches!(self, Self::FileNames | Self::Directories | Self::Moves | Self::Everything)
    }

    /// Returns the names that lead to a directory. It may not exist.
    pub(crate) fn choose_path(self, random: &mut Random) -> Vec<Name> {
        if !self.uses_whole_tree() || random.generate_bool(25) {
            return vec![SHARED_NAME];
        }
        let depth = random.choose_item(&[0, 0, 1, 1, 1, 2, 2, 3]);
        (0..depth).map(|_| Self::choose_name(Kind::Directory, random)).collect()
    }

    pub(crate) fn choose_name(kind: Kind, random: &mut Random) -> Name {
        Name(if kind == Kind::File { 'f' } else { 'd' }, random.choose_item(&[0, 0, 0, 1, 1, 2]))
    }
}

impl<F: FileSystem> Process<F> {
    /// Fills the empty first root. Returns descriptors of [`SHARED_NAME`] and [`COUNTER_NAME`].
    pub async fn create_initial_tree(mut self) -> Result<[Id; 2]> {
        let root = self.open_root();
        self.create_directory(&root, SHARED_NAME).await?;
        self.create_directory(&root, Name('d', 1)).await?;
        let shared = self.look_up_entry(&root, SHARED_NAME).await?;
        for index in 0..2 {
            self.create_directory(&shared, Name('d', index)).await?;
            self.create_file(&shared, Name('f', index)).await?;
        }
        Ok([shared.id, self.create_file(&root, COUNTER_NAME).await?])
    }

    /// Lists every directory and reads every file below the root. The history has any failure.
    pub async fn read_tree(self) {
        let (mut visited, mut pending) = (BTreeSet::new(), vec![self.open_root()]);
        while let Some(directory) = pending.pop() {
            for name in self.list_names(&directory).await.unwrap_or_default() {
                let Ok(child) = self.look_up_entry(&directory, name).await else { continue };
                if child.inode.kind == Kind::File {
                    let _ = self.observe_file(&child, Call::Read(child.id)).await;
                    let _ = self.observe_file(&child, Call::Stat(child.id)).await;
                } else if visited.insert(child.inode.object.map_or(child.inode.number, u64::from)) {
                    pending.push(child);
                }
            }
        }
    }

    /// Runs one program of `mix`. It stops at its first failure, which the history has.
    pub async fn run_program(mut self, mix: Mix) {
        let program = mix.choose_program(&mut self.random);
        let _ = Box::pin(self.execute_program(program, mix)).await;
    }

    /// Follows a random path as far as it exists.
    async fn choose_directory(&mut self, mix: Mix) -> Result<Descriptor<F>> {
        let mut directory = self.open_root();
        for name in mix.choose_path(&mut self.random) {
            match self.look_up_entry(&directory, name).await {
                Err(Errno::NOENT) => break,
                result => directory = result?,
            }
        }
        Ok(directory)
    }

    async fn execute_program(&mut self, program: Program, mix: Mix) -> Result<()> {
        let parent = match program {
            Program::Increment => self.open_root(),
            _ => self.choose_directory(mix).await?,
        };
        let name = match program {
            Program::Increment => COUNTER_NAME,
            Program::Create(kind)
            | Program::Claim(kind)
            | Program::Remove(kind)
            | Program::Rename(kind) => Mix::choose_name(kind, &mut self.random),
            _ => Mix::choose_name(Kind::File, &mut self.random),
        };
        // A backup name appends a digit, which an index of 0 does not allow.
        let needs_backup_name =
            mix == Mix::Backups || matches!(program, Program::SaveWithBackup | Program::Claim(_));
        let name = Name(name.0, name.1.max(needs_backup_name.into()));
        let backup_name = Name(name.0, 10 * name.1);
        let client = self.client.clone();
        let recorder = &client.recorder;
        let change = match program {
            Program::List => return self.list_names(&parent).await.map(drop),
            Program::Read | Program::Stat => {
                let _guard = client.base_lock.read().await;
                let file = self.look_up_entry(&parent, name).await?;
                let build_call = if let Program::Read = program { Call::Read } else { Call::Stat };
                return self.observe_file(&file, build_call(file.id)).await.map(drop);
            }
            Program::Create(Kind::File) => return self.create_file(&parent, name).await.map(drop),
            Program::Create(Kind::Directory) => return self.create_directory(&parent, name).await,
            Program::Remove(kind) => return self.remove_entry(&parent, name, kind).await,
            Program::Rename(kind) => {
                let new_parent = self.choose_directory(mix).await?;
                let target = (&new_parent, Mix::choose_name(kind, &mut self.random));
                let replacement = match self.random.generate_bool(75) {
                    true => Replacement::Anything,
                    false => Replacement::Nothing,
                };
                return self.rename_entry((&parent, name), target, replacement).await;
            }
            Program::Increment => {
                let counter = self.look_up_entry(&parent, name).await?;
                return self.increment_counter(&counter).await;
            }
            Program::Claim(_) => {
                let target = (&parent, backup_name);
                return self.rename_entry((&parent, name), target, Replacement::Anything).await;
            }
            Program::Save | Program::SaveWithBackup => {
                let _guard =
                    if F::IS_SHARED_PROCESS { Some(client.base_lock.write().await) } else { None };
                let base = self.look_up_entry(&parent, name).await?;
                if !self.observe_file(&base, Call::ReadBase(base.id)).await? {
                    return Ok(());
                }
                if let Program::Save = program {
                    return self.replace_file(&parent, name, Replacement::Base(base.id)).await;
                }
                self.move_to_backup(&parent, [name, backup_name], base.id).await?;
                return self.create_file(&parent, name).await.map(drop);
            }
            // In a shared process, another thread's read or lock may let the write pass.
            Program::SaveInPlace if F::IS_SHARED_PROCESS => return Ok(()),
            Program::SaveInPlace => {
                let base = self.look_up_entry(&parent, name).await?;
                if self.observe_file(&base, Call::ReadBase(base.id)).await? {
                    self.file_system.sleep_for(self.random.generate_delay(100)).await;
                    let change =
                        Change::Write(self.random.generate_index(3), recorder.allocate_number());
                    self.update_file(&base, change).await;
                }
                return Ok(());
            }
            // In a shared process, another thread's read may let the rewrite pass.
            Program::SaveTwice if F::IS_SHARED_PROCESS => return Ok(()),
            Program::SaveTwice => {
                _ = self.remove_entry(&parent, name, Kind::File).await;
                let id = self.create_file(&parent, name).await?;
                self.file_system.sleep_for(self.random.generate_delay(500)).await;
                let file = self.look_up_entry(&parent, name).await?;
                if file.inode.object == Some(id) {
                    let change = Change::Rewrite(vec![recorder.allocate_number()]);
                    self.update_file(&Descriptor { id, ..file }, change).await;
                }
                return Ok(());
            }
            Program::Replace => {
                return self.replace_file(&parent, name, Replacement::Anything).await;
            }
            Program::Write => {
                Change::Write(self.random.generate_index(5), recorder.allocate_number())
            }
            Program::Append => Change::Append(recorder.allocate_number()),
            Program::Truncate => Change::Truncate(self.random.generate_index(5)),
            Program::Rewrite => {
                let indexes = 0..self.random.generate_in(1..=4);
                Change::Rewrite(indexes.map(|_| recorder.allocate_number()).collect())
            }
            Program::SetMode => {
                Change::SetMode(INITIAL_MODE | self.random.generate_in(1..=0o77) as u16)
            }
        };
        let file = self.look_up_entry(&parent, name).await?;
        self.update_file(&file, change).await;
        Ok(())
    }

    async fn replace_file(
        &mut self,
        parent: &Descriptor<F>,
        name: Name,
        replacement: Replacement,
    ) -> Result<()> {
        let temporary_name = Name('t', self.client.recorder.allocate_number());
        self.create_file(parent, temporary_name).await?;
        match self.rename_entry((parent, temporary_name), (parent, name), replacement).await {
            Ok(()) => Ok(()),
            Err(_) => self.remove_entry(parent, temporary_name, Kind::File).await,
        }
    }
}
