//! Locked updates of large records, and saves and copies of a sparse file.

use std::sync::Arc;

use rustix::fs::OFlags;
use rustix::io::Errno;
use strum::VariantArray;

use super::checks::{Ledger, MIB, Target, encode_generation, list_asset_extents};
use super::{DataCalls, Method};
use crate::workload::{Random, Result};

/// Each call on a record has two maximal requests.
const RECORD_BYTES: usize = 2 * MIB;
const RECORD_COUNT: usize = 3;

/// What a program does at each step.
#[derive(Clone, Copy, Debug)]
pub enum Role {
    /// Under a lock file, it reads the next record through a lasting descriptor, and replaces it through another.
    Updater,
    /// Rewrites the asset.
    Saver,
    /// Copies the asset or reads a record, without a lock.
    Reader,
    /// Like `Reader`, with asynchronous calls. Those end at the size of any cached pages, so it has its own mount.
    AsynchronousReader,
    /// Like `Reader`, but only copies the asset.
    Copier,
    /// Like `Copier`, but calls no `fstat` and skips no holes.
    CopierWithoutStatus,
    /// Like `AsynchronousReader`, but only copies the asset.
    AsynchronousCopier,
}

impl Role {
    /// The programs of one grid, each with the index of its mount. Readers see no buffered write.
    pub const ASSIGNMENTS: [(Self, usize); 7] = [
        (Self::Updater, 0),
        (Self::Updater, 1),
        (Self::Saver, 0),
        (Self::AsynchronousReader, 3),
        (Self::AsynchronousReader, 3),
        (Self::Reader, 2),
        (Self::Reader, 2),
    ];
    /// The number of those mounts.
    pub const MOUNT_COUNT: usize = 4;
    /// The categories of reads that those programs make.
    pub const CATEGORY_COUNT: usize = 12;
}

/// One process.
pub struct Program<C: DataCalls> {
    calls: C,
    ledger: Arc<Ledger>,
    random: Random,
    /// An updater's read-only descriptor.
    records: Option<C::File>,
    record_index: usize,
    /// Whether it also checks a copy whose `close` fails with `ESTALE`.
    pub(crate) checks_unclosed_copies: bool,
}

impl<C: DataCalls> Program<C> {
    /// Returns a program that has no file open.
    pub fn new(calls: C, ledger: Arc<Ledger>, mut random: Random) -> Self {
        Self {
            calls,
            ledger,
            record_index: random.generate_index(RECORD_COUNT),
            random,
            records: None,
            checks_unclosed_copies: false,
        }
    }

    /// Opens `name`, runs `operation`, and closes the file.
    async fn run_on_file<T>(
        &self,
        name: &str,
        flags: OFlags,
        operation: impl AsyncFnOnce(&C::File) -> Result<T>,
    ) -> Result<T> {
        let file = self.calls.open_file(name, flags).await?;
        let result = Box::pin(operation(&file)).await;
        self.calls.close_file(file).await.and(result)
    }

    /// Creates and fills the files. It precedes the steps of all programs.
    pub async fn create_files(&self) -> Result<()> {
        for name in ["lock", "records", "asset"] {
            self.run_on_file(name, OFlags::WRONLY | OFlags::CREATE, async |_| Ok(())).await?;
        }
        for index in 0..RECORD_COUNT {
            self.write_record(index, Method::Synchronous).await?;
        }
        self.save_asset(Method::Synchronous).await
    }

    /// Runs one step of `role`.
    pub async fn run_step(&mut self, role: Role) -> Result<()> {
        let method = self.random.choose_item(match role {
            Role::Reader | Role::Copier | Role::CopierWithoutStatus => {
                &[Method::Synchronous, Method::PageCache]
            }
            Role::AsynchronousReader | Role::AsynchronousCopier => &[Method::Asynchronous],
            _ => Method::VARIANTS,
        });
        self.record_index = (self.record_index + 1) % RECORD_COUNT;
        match (role, self.random.generate_index(3)) {
            (Role::Updater, _) => Box::pin(self.update_record(method)).await,
            (Role::Saver, _) => self.save_asset(method).await,
            (Role::Reader | Role::AsynchronousReader, 0) => self.read_unlocked_record(method).await,
            (Role::CopierWithoutStatus, _) => self.copy_asset(method, false, false).await,
            (_, index) => self.copy_asset(method, true, index == 1).await,
        }
    }

    async fn write_record(&self, index: usize, method: Method) -> Result<()> {
        let generation = self.ledger.begin_write();
        let (offset, data) =
            (get_record_offset(index), encode_generation(generation, RECORD_BYTES));
        let write_data = async |file: &C::File| {
            if self.calls.write_range(file, offset, &data, method).await? < RECORD_BYTES {
                return Err(Errno::IO);
            }
            self.ledger.record_full_write(generation);
            Ok(())
        };
        self.run_on_file("records", OFlags::WRONLY, write_data).await?;
        self.ledger.record_acknowledgement(Target::Record(index), generation);
        Ok(())
    }

    /// Runs `read`, and checks its result against what was acknowledged before.
    async fn check_read(
        &self,
        category: String,
        target: Target,
        read: impl Future<Output = Result<Vec<u8>>>,
    ) -> Result<()> {
        let min_generation =
            self.ledger.find_acknowledged(target).expect("create_files has succeeded");
        self.ledger.check_read(category, target, min_generation, &read.await?);
        Ok(())
    }

    async fn read_record(&self, file: &C::File, method: Method) -> Result<Vec<u8>> {
        self.calls
            .read_range(file, get_record_offset(self.record_index), RECORD_BYTES, method)
            .await
    }

    async fn update_record(&mut self, method: Method) -> Result<()> {
        let records = match self.records.take() {
            Some(records) => records,
            None => self.calls.open_file("records", OFlags::RDONLY).await?,
        };
        let update = async |lock: &C::File| {
            self.calls.lock_file(lock).await?;
            let target = Target::Record(self.record_index);
            self.check_read(
                format!("{method:?} locked read"),
                target,
                self.read_record(&records, method),
            )
            .await?;
            self.write_record(self.record_index, method).await
        };
        let result = self.run_on_file("lock", OFlags::RDWR, update).await;
        self.records = Some(records);
        result
    }

    async fn read_unlocked_record(&self, method: Method) -> Result<()> {
        let read = self.run_on_file("records", OFlags::RDONLY, async |file| {
            self.read_record(file, method).await
        });
        self.check_read(format!("{method:?} read"), Target::Record(self.record_index), read).await
    }

    async fn save_asset(&self, method: Method) -> Result<()> {
        let generation = self.ledger.begin_write();
        let write_extents = async |file: &C::File| {
            for extent in list_asset_extents(generation) {
                let data = encode_generation(generation, extent.len());
                self.calls.write_range(file, extent.start as u64, &data, method).await?;
            }
            Ok(())
        };
        self.run_on_file("asset", OFlags::WRONLY | OFlags::TRUNC, write_extents).await?;
        self.ledger.record_acknowledgement(Target::Asset, generation);
        Ok(())
    }

    /// Returns the start and the end of each extent.
    async fn list_extents(&self, file: &C::File) -> Result<Vec<[u64; 2]>> {
        let (mut extents, mut end) = (Vec::new(), 0);
        loop {
            let start = match self.calls.seek_extent(file, end, true).await {
                Err(Errno::NXIO) => return Ok(extents),
                result => result?,
            };
            end = self.calls.seek_extent(file, start, false).await?;
            extents.push([start, end]);
        }
    }

    /// Reads up to the end of the file, or with `skips_holes` the extents that it has listed first.
    async fn copy_asset(&self, method: Method, calls_fstat: bool, skips_holes: bool) -> Result<()> {
        let copy_file = async |file: &C::File| {
            if calls_fstat {
                self.calls.get_size(file).await?;
            }
            let extents =
                if skips_holes { self.list_extents(file).await? } else { vec![[0, u64::MAX]] };
            let mut copy = Vec::new();
            for [start, end] in extents {
                copy.resize(start as usize, 0);
                while let length @ 1.. = MIB.min(end as usize - copy.len()) {
                    match self.calls.read_range(file, copy.len() as u64, length, method).await? {
                        data if data.is_empty() => break,
                        data => copy.extend(data),
                    }
                }
            }
            Ok(copy)
        };
        let category = format!("{method:?} {}", if skips_holes { "sparse copy" } else { "copy" });
        // A program may ignore the result of `close`.
        let copy = async {
            let file = self.calls.open_file("asset", OFlags::RDONLY).await?;
            let result = Box::pin(copy_file(&file)).await;
            match self.calls.close_file(file).await {
                Err(Errno::STALE) if self.checks_unclosed_copies => result,
                close_result => close_result.and(result),
            }
        };
        self.check_read(category, Target::Asset, copy).await
    }
}

/// No record is at offset 0, where a write would begin a save of the whole file.
fn get_record_offset(index: usize) -> u64 {
    (MIB + index * RECORD_BYTES) as u64
}
