//! Prepares a new file for its first version: commits its creation record while servers create its shares.
//!
//! In a series of creations in one directory, the change that names a file also records a *spare* one, so
//! the next creation waits for neither step.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::{Instant, timeout};
use truckee_client::{Encoding, File, Result as ClientResult};
use truckee_format::{Entropy, WriteKey};

use crate::creation::{PendingFile, build_creation_key};
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Error, Lineage, Result};

/// A creation within this time of the previous one continues a series. An older spare is freed, before
/// other clients get cache leases that this change would recall.
const MAX_SERIES_INTERVAL: Duration = Duration::from_millis(500);
/// The creation of a series that first records a spare. An unused spare costs one more change.
const MIN_SERIES_LENGTH: usize = 3;

/// A key whose shares are being created.
pub(crate) struct Reservation {
    pub(crate) key: WriteKey,
    encoding: Encoding,
    start_time: Instant,
    /// If servers fail, the file gets another key.
    allocation: JoinHandle<ClientResult<File>>,
}

#[derive(Default)]
struct SeriesState {
    last_creation: Option<(Instant, Encoding)>,
    length: usize,
    /// A recorded reservation, and the task that removes its record.
    spare: Option<(Reservation, AbortHandle)>,
    /// The length at which the next spare is due.
    next_spare_length: usize,
}

/// This process's recent creations in one directory.
#[derive(Default)]
pub(crate) struct CreationSeries(Mutex<SeriesState>);

impl CreationSeries {
    /// Records the start of a creation, and returns the spare if it can use that.
    fn take_spare(&self, encoding: Encoding) -> Option<Reservation> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let is_usable = |(time, other): (Instant, Encoding)| {
            other == encoding && now < time + MAX_SERIES_INTERVAL
        };
        if !state.last_creation.replace((now, encoding)).is_some_and(is_usable) {
            (state.length, state.next_spare_length) = (0, MIN_SERIES_LENGTH);
        }
        let (spare, expiry) =
            state.spare.take_if(|(spare, _)| is_usable((spare.start_time, spare.encoding)))?;
        expiry.abort();
        state.next_spare_length = 0;
        Some(spare)
    }

    /// Counts a written file, and returns the encoding of a spare that is due. Of several concurrent creations, only one gets it.
    fn claim_next_spare(&self) -> Option<Encoding> {
        let mut state = self.0.lock();
        let (time, encoding) = state.last_creation?;
        state.length += 1;
        let is_due = state.length >= state.next_spare_length && state.spare.is_none();
        (is_due && time.elapsed() < MAX_SERIES_INTERVAL).then(|| {
            state.next_spare_length = usize::MAX;
            encoding
        })
    }
}

impl Directory {
    fn start_reservation(&self, encoding: Encoding, original: Option<Lineage>) -> Reservation {
        let generate_new_key = move |entropy: &Entropy| match original {
            Some(lineage) => lineage.generate_copy_key(entropy),
            None => WriteKey::generate(entropy),
        };
        let (client, key) =
            (self.directories.get_client().clone(), generate_new_key(self.get_entropy()));
        let mut first_key = Some(key.clone());
        let allocation = self.get_file().spawn_task(async move {
            let generate_key =
                || first_key.take().unwrap_or_else(|| generate_new_key(client.get_entropy()));
            client.allocate_file_with_keys(encoding, false, generate_key).await
        });
        Reservation { key, encoding, start_time: Instant::now(), allocation }
    }

    /// Returns a recorded file that has no version, and is a copy of any `original`. It fails if `check` does
    /// on a recent version.
    pub(crate) async fn reserve_file(
        &self,
        encoding: Encoding,
        original: Option<Lineage>,
        check: impl Fn(&Tree) -> TreeResult<()> + Clone + Send + Sync + 'static,
    ) -> Result<PendingFile> {
        if original.is_none()
            && let Some(spare) = self.shared.creation_series.take_spare(encoding)
        {
            let was_finished = spare.allocation.is_finished();
            match self.finish_reservation(spare).await {
                // The servers may have recovered since.
                Err(_) if was_finished => {}
                result => {
                    let pending = result?;
                    if self.shared.store.read_cached_tree(&check).is_none() {
                        self.apply_change(move |tree| check(tree)).await?;
                    }
                    return Ok(pending);
                }
            }
        }
        let reservation = self.start_reservation(encoding, original);
        let add_record = self.plan_creation_record(&reservation.key).await?;
        let change = move |tree: &mut Tree| check(tree).and_then(|()| add_record(tree));
        self.apply_change(change).await.map_err(Error::into_definite)?;
        self.finish_reservation(reservation).await
    }

    /// Waits for the shares of a recorded `reservation`.
    async fn finish_reservation(&self, reservation: Reservation) -> Result<PendingFile> {
        // The task is cancelled only when the runtime shuts down.
        let Ok(result) = reservation.allocation.await else { return std::future::pending().await };
        let recorded_id = reservation.key.get_file_id();
        let file = match result.map_err(Error::from) {
            Ok(file) => file,
            Err(error) => {
                let directory = self.clone();
                let removal = self
                    .get_file()
                    .spawn_task(async move { directory.remove_creation(recorded_id).await });
                // During an outage, waiting would only add a second timeout.
                if !error.is_unavailable() {
                    let _ = removal.await;
                }
                return Err(error);
            }
        };
        let key = file.get_capability().get_write_key().expect("the file was just allocated");
        if key.get_file_id() != recorded_id {
            let add_record = self.plan_creation_record(key).await?;
            let replace_record = move |tree: &mut Tree| {
                tree.remove_value(&build_creation_key(recorded_id)).and_then(|()| add_record(tree))
            };
            self.apply_change(replace_record).await.map_err(Error::into_definite)?;
        }
        Ok(PendingFile::from_recorded_file(self, file))
    }

    /// Starts a reservation if a series needs a spare. The caller records it, and calls [`Self::keep_spare`].
    pub(crate) fn start_spare(&self) -> Option<Reservation> {
        Some(self.start_reservation(self.shared.creation_series.claim_next_spare()?, None))
    }

    /// Offers the recorded `spare` to the next creation. It is freed if none follows, or at a flush.
    pub(crate) fn keep_spare(&self, spare: Reservation) {
        let (directory, file_id) = (self.clone(), spare.key.get_file_id());
        let mut cleanup = self.directories.get_client().register_cleanup();
        let mut state = self.shared.creation_series.0.lock();
        let expiry = self.get_file().spawn_task(async move {
            let _ = timeout(MAX_SERIES_INTERVAL, cleanup.wait_for_flush()).await;
            let unused = (directory.shared.creation_series.0.lock().spare)
                .take_if(|it| it.0.key.get_file_id() == file_id);
            // After a failure, a reclaimer removes the record, for which it opens the file.
            if let Some((spare, _)) = unused
                && directory.remove_creation(file_id).await.is_ok()
                && let Ok(Ok(file)) = spare.allocation.await
            {
                file.release_allocation();
            }
        });
        state.spare =
            Some((Reservation { start_time: Instant::now(), ..spare }, expiry.abort_handle()));
    }
}
