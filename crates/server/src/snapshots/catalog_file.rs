//! The file that holds the catalog and the votes on it. A full disk must still delete snapshots, so
//! the file is allocated once, and each save overwrites the older of its two slots.
//!
//! A slot is a checksum and a Borsh byte string: a format version, a generation and the state.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Hash, VersionByte, encode_to_vec, hash_record};
use truckee_protocol::{CatalogRegister, SignedCatalog};
use truckee_store::{Disk, DiskFile, StoreError, is_data_loss};

use crate::rollback::state_file::run_disk_job;

const CATALOG_PATH: &str = "snapshots";
/// Above two catalogs and three credentials at their limits.
const SLOT_BYTES: usize = 40 << 10;
const SLOT_COUNT: u64 = 2;

type FormatVersion = VersionByte<1>;

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct CatalogState {
    pub(super) catalog: Option<Arc<SignedCatalog>>,
    pub(super) register: CatalogRegister,
}

pub(super) struct CatalogFile {
    disk: Arc<dyn Disk>,
    /// The number of saves.
    generation: u64,
    state: CatalogState,
}

fn get_slot_offset(generation: u64) -> u64 {
    generation % SLOT_COUNT * SLOT_BYTES as u64
}

/// Returns the generation and the state in the slot `index`, unless it is empty, torn or unreadable.
fn read_slot(file: &dyn DiskFile, index: u64) -> Result<Option<(u64, CatalogState)>, StoreError> {
    let mut bytes = vec![0; SLOT_BYTES];
    match file.read_at(get_slot_offset(index), &mut bytes) {
        Err(error) if is_data_loss(&error) => return Ok(None),
        result => result?,
    }
    let slot = <(Hash, Vec<u8>)>::deserialize(&mut &bytes[..]).ok();
    let Some((_, content)) =
        slot.filter(|(checksum, content)| hash_record(CATALOG_PATH, content) == *checksum)
    else {
        return Ok(None);
    };
    match borsh::from_slice::<(FormatVersion, _)>(&content) {
        Ok((_, slot)) => Ok(Some(slot)),
        Err(cause) => {
            Err(StoreError::from_decode_error(format_args!("the file {CATALOG_PATH}"), cause))
        }
    }
}

/// Durably writes the slot of `generation`. Blocks.
fn write_slot(disk: &dyn Disk, generation: u64, state: &CatalogState) -> io::Result<()> {
    let content = encode_to_vec(&(FormatVersion::default(), generation, state));
    let bytes = encode_to_vec(&(hash_record(CATALOG_PATH, &content), content));
    if bytes.len() > SLOT_BYTES {
        let message =
            format!("the catalog's state has {} bytes; the limit is {SLOT_BYTES}", bytes.len());
        return Err(io::Error::other(message));
    }
    if generation == 1 {
        disk.create_file(CATALOG_PATH)?.resize_allocation(SLOT_COUNT * SLOT_BYTES as u64)?;
        disk.sync_directory("")?;
    }
    let file = disk.open_file(CATALOG_PATH)?;
    file.write_at(get_slot_offset(generation), &bytes)?;
    file.sync_data()
}

impl CatalogFile {
    pub(super) fn open(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let mut slots = Vec::new();
        match disk.open_file(CATALOG_PATH) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => {
                let file = result?;
                // The previous process may have been killed between its write and its sync.
                file.sync_data()?;
                for index in 0..SLOT_COUNT {
                    slots.extend(read_slot(&*file, index)?);
                }
            }
        }
        let (generation, state) = slots.into_iter().max_by_key(|slot| slot.0).unwrap_or_default();
        Ok(Self { disk, generation, state })
    }

    /// Returns the last saved state.
    pub(super) fn get_state(&self) -> &CatalogState {
        &self.state
    }

    pub(super) async fn save_state(&mut self, state: CatalogState) -> io::Result<()> {
        if state == self.state {
            return Ok(());
        }
        self.write_next_slot(state).await
    }

    async fn write_next_slot(&mut self, state: CatalogState) -> io::Result<()> {
        let generation = self.generation + 1;
        let job = move |disk: &dyn Disk| write_slot(disk, generation, &state).map(|()| state);
        self.state = run_disk_job(&self.disk, job).await?;
        self.generation = generation;
        Ok(())
    }

    /// Saves the state again if its slot is corrupt, since the next start would take the older one.
    pub(super) async fn scrub_slot(&mut self) -> io::Result<()> {
        let generation = self.generation;
        let job = move |disk: &dyn Disk| {
            let slot = read_slot(&*disk.open_file(CATALOG_PATH)?, generation);
            Ok(slot.map_err(io::Error::other)?.is_some_and(|slot| slot.0 == generation))
        };
        if generation == 0 || run_disk_job(&self.disk, job).await? {
            return Ok(());
        }
        tracing::warn!(path = CATALOG_PATH, "found a corrupt file in the data directory");
        self.write_next_slot(self.state.clone()).await
    }
}
