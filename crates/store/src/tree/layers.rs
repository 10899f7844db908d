//! The files of one share: their names, cached reads and space accounting.

use std::io;
use std::ops::{BitAnd, BitOr, Not};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Encoding, FileId, NodeId, ShareIndex};

use super::layout::Layout;
use super::{Location, Pointer, Tile};
use crate::context::{Context, OpenDirectory, build_shard_path};
use crate::disk::{DiskFile, PAGE_BYTES};
use crate::error::is_data_loss;
use crate::{LogPosition, Result, StoreError};

/// A subset of a share's 64 layers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LayerSet(u64);

impl LayerSet {
    pub const EMPTY: Self = Self(0);

    pub fn from_layer(layer: u8) -> Self {
        Self(1 << layer)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn count_layers(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn list_layers(self) -> impl Iterator<Item = u8> {
        (0..64).filter(move |layer| self.0 >> layer & 1 == 1)
    }
}

impl BitOr for LayerSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for LayerSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Not for LayerSet {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}

impl FromIterator<LayerSet> for LayerSet {
    fn from_iter<I: IntoIterator<Item = Self>>(sets: I) -> Self {
        sets.into_iter().fold(Self::EMPTY, BitOr::bitor)
    }
}

/// Parses the name of a layer or history file into file id, incarnation and layer.
pub(crate) fn parse_file_name(name: &str) -> Option<(FileId, LogPosition, Option<u8>)> {
    let parts: Vec<&str> = name.split('.').collect();
    let layer = match parts[..] {
        [_, _, "history"] => None,
        [_, _, layer, "layer"] => Some(layer.parse().ok().filter(|layer| *layer < 64)?),
        _ => return None,
    };
    Some((parts[0].parse().ok()?, LogPosition(parts[1].parse().ok()?), layer))
}

/// A file that is being written. Dropping it adds the file's growth to the store's usage.
pub(crate) struct FileUpdate<'a> {
    context: &'a Context,
    file: Arc<dyn DiskFile>,
    initial_bytes: u64,
}

impl<'a> FileUpdate<'a> {
    pub fn begin(context: &'a Context, file: Arc<dyn DiskFile>) -> Result<Self> {
        Ok(Self { context, initial_bytes: file.get_allocated_bytes()?, file })
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_at(offset, bytes)?;
        self.context.data_written_bytes.add_amount(bytes.len() as u64);
        Ok(())
    }

    pub fn start_writeback(&self, offset: u64, length: u64) -> io::Result<()> {
        self.file.start_writeback(offset, length)
    }

    pub fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        self.file.punch_hole(offset, length)
    }

    pub fn sync_data(&self) -> Result<()> {
        self.context.log.require_success(self.file.sync_data())
    }

    /// Removes a layer or history file and subtracts it from the store's usage.
    pub fn remove_file(context: &Context, path: &str) -> Result<()> {
        let allocated_bytes = match context.open_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?.get_allocated_bytes()?,
        };
        context.disk.remove_file(path)?;
        context.data_bytes.subtract_amount(allocated_bytes);
        Ok(())
    }
}

impl Drop for FileUpdate<'_> {
    fn drop(&mut self) {
        if let Ok(allocated_bytes) = self.file.get_allocated_bytes() {
            self.context.data_bytes.add_amount(allocated_bytes);
            self.context.data_bytes.subtract_amount(self.initial_bytes);
        }
    }
}

/// The immutable identity of a share, through which its files are accessed.
pub(crate) struct ShareFiles {
    pub context: Arc<Context>,
    pub file_id: FileId,
    /// The position of the share's creation. It separates its files from a removed predecessor's.
    pub incarnation: LogPosition,
    pub encoding: Encoding,
    pub share_index: ShareIndex,
    /// Identifies this loaded object in the caches.
    pub serial: u64,
}

impl ShareFiles {
    pub(super) fn get_layout(&self) -> Layout {
        Layout { record_bytes: self.encoding.record_bytes() }
    }

    pub fn get_shard(&self) -> u8 {
        self.file_id.0.0[0]
    }

    pub fn build_path(&self, suffix: &str) -> String {
        let directory = build_shard_path(self.get_shard());
        format!("{directory}/{}.{}.{suffix}", self.file_id, self.incarnation.0)
    }

    fn build_layer_path(&self, layer: u8) -> String {
        self.build_path(&format!("{layer}.layer"))
    }

    /// Opens the directory of the share's files, creating it if necessary.
    pub fn open_directory(&self) -> Result<OpenDirectory<'_>> {
        self.context.create_shard(self.get_shard())?;
        self.context.open_directory(&build_shard_path(self.get_shard()))
    }

    pub fn open_layer(&self, layer: u8) -> io::Result<Arc<dyn DiskFile>> {
        if let Some(file) = self.context.layer_files.get_value((self.serial, layer)) {
            return Ok(file);
        }
        let file = self.context.open_file(&self.build_layer_path(layer))?;
        self.context.layer_files.insert_value((self.serial, layer), file.clone());
        Ok(file)
    }

    /// Creates an empty layer file, replacing one that a crash left behind.
    pub fn create_layer(&self, layer: u8) -> Result<Arc<dyn DiskFile>> {
        self.context.create_shard(self.get_shard())?;
        self.remove_layer(layer)?;
        Ok(self.context.create_file(&self.build_layer_path(layer))?)
    }

    pub fn remove_layer(&self, layer: u8) -> Result<()> {
        self.close_layer(layer);
        FileUpdate::remove_file(&self.context, &self.build_layer_path(layer))
    }

    pub fn close_layer(&self, layer: u8) {
        self.context.layer_files.remove_value((self.serial, layer));
    }

    /// Returns the disk space of a layer, or `None` if its file is missing.
    pub fn get_layer_bytes(&self, layer: u8) -> Result<Option<u64>> {
        match self.open_layer(layer) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some(result?.get_allocated_bytes()?)),
        }
    }

    /// Fills `buffer` from the layer at `location`. Unreadable bytes are damage to `node`.
    pub(super) fn read_bytes(
        &self,
        node: NodeId,
        location: Location,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<()> {
        if location == Location::LOST {
            return Err(StoreError::Damaged { node });
        }
        match self.open_layer(location.get_layer()).and_then(|file| file.read_at(offset, buffer)) {
            Err(error) if is_data_loss(&error) => Err(StoreError::Damaged { node }),
            result => Ok(result?),
        }
    }

    /// Returns the tile of `node`. `skips_cache` forces a read from the disk.
    pub(super) fn load_tile(
        &self,
        node: NodeId,
        pointer: Pointer,
        skips_cache: bool,
    ) -> Result<Arc<Tile>> {
        let key = (self.serial, node, pointer.location);
        let matches_pointer = |tile: &Arc<Tile>| tile.get_hash(1) == pointer.hash;
        if skips_cache {
            self.context.tiles.remove_value(key);
        } else if let Some(tile) = self.context.tiles.get_value(key).filter(matches_pointer) {
            return Ok(tile);
        }
        let offset = self.get_layout().locate_tile(node, pointer.location.get_slot());
        let mut page = [0; PAGE_BYTES];
        self.read_bytes(node, pointer.location, offset, &mut page)?;
        let tile =
            self.context.require_known_format(Tile::decode_page(&page, offset, self.file_id))?;
        let tile =
            tile.map(Arc::new).filter(matches_pointer).ok_or(StoreError::Damaged { node })?;
        self.context.tiles.insert_value(key, tile.clone());
        Ok(tile)
    }
}
