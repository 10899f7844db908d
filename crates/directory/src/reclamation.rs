//! Frees the files of creators that have died.
//!
//! Clocks only choose when. A claim and the creator's change exclude each other, so a file is either
//! named or freed.

use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::time::sleep;
use truckee_client::{Capability, Error as ClientError, Unavailable};

use crate::creation::{CreationRecord, RENEWAL_INTERVAL};
use crate::entry::KeySpace;
use crate::page::Record;
use crate::purge::{MAX_CONCURRENT_FILES, delete_file};
use crate::{Directory, Error, MAX_LIST_ENTRIES, Result};

/// A creator that renews nothing for this long counts as dead.
const OBSERVATION_PERIOD: Duration = RENEWAL_INTERVAL.saturating_mul(3);

/// Returns whether a failed search shows that the file has no version. Such a file has shares in
/// many racks, so one would be among three quarters of the servers. A wrong answer only wastes space.
fn is_discarded(cause: &Unavailable) -> bool {
    let silent_count = cause.failures.iter().filter(|(_, failure)| failure.is_transient()).count();
    4 * silent_count <= cause.failures.len()
}

/// Returns whether a repetition would meet one of the failures again, such as that of a missing share.
fn has_permanent_failure(cause: &Unavailable) -> bool {
    cause.failures.iter().any(|(_, failure)| !failure.is_transient())
}

impl Directory {
    /// Frees the unfinished creations in this directory whose creators are dead, and returns their
    /// number. If there is any, it waits 15 s for their renewals.
    pub async fn reclaim_creations(&self) -> Result<usize> {
        let expired_count = self.reclaim_expired_creations(self.fetch_cutoff_ms().await?).await?.0;
        let records = self.list_creations().await?;
        if !records.is_empty() {
            sleep(OBSERVATION_PERIOD).await;
        }
        Ok(expired_count + self.reclaim_records(records).await?)
    }

    /// Frees the creations that expire by `now_ms`. Returns their number and the next expiry time.
    pub(crate) async fn reclaim_expired_creations(
        &self,
        now_ms: u64,
    ) -> Result<(usize, Option<u64>)> {
        let mut total_count = 0;
        loop {
            let (mut expired, mut expiry_times) = (Vec::new(), Vec::new());
            for record in self.list_creations().await? {
                match self.get_sealer()?.unseal_value::<CreationRecord>(&record.value)?.expiry_ms {
                    expiry_ms if expiry_ms <= now_ms => expired.push(record),
                    expiry_ms => expiry_times.push(expiry_ms),
                }
            }
            let expired_count = expired.len();
            if expired_count == MAX_LIST_ENTRIES {
                expiry_times.push(now_ms + 1);
            }
            let reclaimed_count = self.reclaim_records(expired).await?;
            total_count += reclaimed_count;
            // A record that was renewed meanwhile must stay in the schedule. That includes the last
            // renewal of a dead creator, which the claim itself may have completed.
            if reclaimed_count == expired_count {
                return Ok((total_count, expiry_times.into_iter().min()));
            }
        }
    }

    async fn list_creations(&self) -> Result<Vec<Record>> {
        self.get_sealer()?;
        let start = KeySpace::Creation.build_key(&[]);
        self.read_tree(|tree| tree.scan_values(&start, MAX_LIST_ENTRIES)).await
    }

    async fn reclaim_records(&self, records: Vec<Record>) -> Result<usize> {
        let results = stream::iter(records).map(|record| self.reclaim_record(record));
        let results: Vec<bool> = results.buffered(MAX_CONCURRENT_FILES).try_collect().await?;
        Ok(results.into_iter().filter(|is_reclaimed| *is_reclaimed).count())
    }

    /// Frees the file of `record`, unless the record has been renewed or removed.
    async fn reclaim_record(&self, record: Record) -> Result<bool> {
        let Some(key) = self.claim_creation(record.key.to_vec(), Some(record.value)).await? else {
            return Ok(false);
        };
        let capability = Capability::Write(key);
        self.delete_unfinished_file(&capability).await?;
        self.remove_creation(capability.get_file_id()).await.map(|()| true)
    }

    /// Deletes the file of a creation record. Servers may have discarded it for lack of a version.
    pub(crate) async fn delete_unfinished_file(&self, capability: &Capability) -> Result<()> {
        match self.directories.get_client().open_file(capability).await {
            Err(ClientError::Unavailable(cause)) if is_discarded(&cause) => Ok(()),
            Err(ClientError::Deleted) => Ok(()),
            Ok(file) if file.is_creation_abandoned().await => Ok(()),
            Ok(file) => match delete_file(&file).await {
                // Servers that were down at its creation have no share, so its deletion may never get a quorum.
                Err(Error::Client(ClientError::Unavailable(cause)))
                    if has_permanent_failure(&cause) && file.has_no_version().await =>
                {
                    Ok(())
                }
                result => result,
            },
            Err(error) => Err(error.into()),
        }
    }
}
