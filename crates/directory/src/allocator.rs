//! Creates the shares of the next file ahead of a sequential series of creations.
//!
//! A spare file has no version. An unused one is released, since `status` would count it as unreadable
//! after its servers fail.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use truckee_client::{Client, Encoding, File, Result};

/// An allocation within this time of the previous one belongs to a series. An older spare is not used,
/// because the servers' state may have changed.
const MAX_SERIES_INTERVAL: Duration = Duration::from_secs(2);

struct Allocation {
    time: Instant,
    encoding: Encoding,
    spare: Option<Spare>,
}

/// The next allocation or the spare's expiry takes it.
type Spare = Arc<Mutex<Option<JoinHandle<Result<File>>>>>;

/// Allocates a file, and releases it unless it is taken within [`MAX_SERIES_INTERVAL`] and before a flush.
fn start_spare(client: &Client, encoding: Encoding) -> Spare {
    let (pool, mut cleanup, client) =
        (client.get_pool(), client.register_cleanup(), client.clone());
    let allocation = pool.spawn_task(async move { client.allocate_file(encoding).await });
    let spare = Arc::new(Mutex::new(Some(allocation)));
    let expiring_spare = spare.clone();
    pool.spawn_task(async move {
        let _ = timeout(MAX_SERIES_INTERVAL, cleanup.wait_for_flush()).await;
        let Some(allocation) = expiring_spare.lock().take() else { return };
        if let Ok(Ok(file)) = allocation.await {
            file.release_allocation();
        }
    });
    spare
}

#[derive(Default)]
pub(crate) struct Allocator {
    previous: Mutex<Option<Allocation>>,
}

impl Allocator {
    /// Like [`Client::allocate_file`]. From the third call of a series on, it takes no round trip.
    pub(crate) async fn allocate_file(&self, client: &Client, encoding: Encoding) -> Result<File> {
        let spare = {
            let (time, mut state) = (Instant::now(), self.previous.lock());
            let previous = state.take().filter(|previous| {
                previous.encoding == encoding && time < previous.time + MAX_SERIES_INTERVAL
            });
            let next_spare = previous.is_some().then(|| start_spare(client, encoding));
            *state = Some(Allocation { time, encoding, spare: next_spare });
            previous.and_then(|previous| previous.spare?.lock().take())
        };
        if let Some(spare) = spare {
            let was_finished = spare.is_finished();
            match spare.await {
                Ok(Ok(file)) => return Ok(file),
                // A second attempt would double the timeout.
                Ok(Err(error)) if !was_finished => return Err(error),
                _ => {}
            }
        }
        client.allocate_file(encoding).await
    }
}
