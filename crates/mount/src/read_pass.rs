//! Keeps a sequential read from offset 0 to the end of the file, a *pass*, out of a later rewrite.
//!
//! Each request of a pass gets the latest version, unless another client has replaced all contents. The
//! pass then finishes in the last version that it has read.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use bytes::Bytes;
use fuser::Errno;
use parking_lot::Mutex;
use truckee_client::{Prefetcher, ReadSource, VersionView};
use truckee_directory::Attributes;

use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::open_file::OpenFile;

/// A pass of up to this many bytes also continues in a rewrite that has kept them.
const MAX_HASHED_BYTES: u64 = 256 << 10;

/// A buffered reader consumes the first empty read with its last bytes, and reads once more.
const MAX_EMPTY_READ_COUNT: usize = 2;

#[derive(Clone)]
struct Pass {
    view: VersionView,
    /// It reads `view`, unless the pass has reached its end or the mount had a lease.
    pinned_reader: Option<Arc<Prefetcher>>,
    /// The number of bytes returned.
    end: u64,
    /// It has all of those bytes, if they are at most [`MAX_HASHED_BYTES`].
    hasher: Box<blake3::Hasher>,
    is_superseded: bool,
    /// The reads at `end` that have returned nothing.
    empty_read_count: usize,
    /// The session's count at its start. Any write on this mount ends it.
    write_count: u64,
}

/// The unfinished pass of one descriptor.
#[derive(Default)]
pub(crate) struct PassTracker(Mutex<Option<Pass>>);

impl PassTracker {
    pub(crate) fn end_pass(&self) {
        self.0.lock().take();
    }
}

fn get_rewrite_time(view: &VersionView) -> Option<SystemTime> {
    Attributes::from_metadata(&view.get_status().metadata).rewrite_time
}

impl Pass {
    /// Returns whether `newer`, another client's version, has been rewritten with other bytes.
    async fn is_superseded_by(&self, newer: &VersionView) -> Result<bool> {
        Ok(get_rewrite_time(newer) != get_rewrite_time(&self.view)
            && (self.end > MAX_HASHED_BYTES
                || blake3::hash(&newer.read(0, self.end).await?) != self.hasher.finalize()))
    }

    async fn read_own_version(&self, bytes: Range<u64>) -> Result<Bytes> {
        match &self.pinned_reader {
            _ if bytes.start >= self.view.get_status().size => Ok(Bytes::new()),
            Some(reader) => Ok(reader.read_range(bytes).await?.1),
            None => Err(Errno::ESTALE.into()),
        }
    }
}

impl OpenFile {
    /// Serves the request of `thread` for `bytes`.
    pub(crate) async fn read_in_pass(
        &self,
        thread: ThreadId,
        bytes: Range<u64>,
    ) -> Result<(VersionView, Bytes)> {
        let Self { session, reader, runs, .. } = self;
        let mut pass = {
            let slot = &mut *self.passes.0.lock();
            let write_count = session.write_count.load(Ordering::Relaxed);
            slot.take_if(|pass| (pass.end, pass.write_count) != (bytes.start, write_count));
            slot.clone()
        };
        let mut latest = None;
        if !pass.as_ref().is_some_and(|pass| pass.is_superseded) {
            latest = Some(runs.read_range(session, reader, thread, bytes.clone()).await?);
        }
        if let (Some(pass), Some((view, _))) = (&mut pass, &latest)
            && !session.is_current(pass.view.get_status())
        {
            pass.is_superseded = Box::pin(pass.is_superseded_by(view)).await?;
        }
        let (view, data) = match (&pass, latest) {
            (Some(pass), _) if pass.is_superseded => {
                (pass.view.clone(), Box::pin(pass.read_own_version(bytes.clone())).await?)
            }
            (_, latest) => latest.expect("only a superseded pass skips the read"),
        };
        let continues = pass.is_some() || (bytes.start == 0 && !data.is_empty());
        let pass = continues.then(|| self.advance_pass(pass, &view, &data));
        *self.passes.0.lock() = pass.filter(|pass| pass.empty_read_count < MAX_EMPTY_READ_COUNT);
        Ok((view, data))
    }

    /// Returns a reader of `view` that shares its pin with the file's other passes, because servers
    /// limit the pins of one file.
    fn share_pin(&self, view: &VersionView) -> Arc<Prefetcher> {
        let slot = &mut *self.session.pass_pin.lock();
        let pin =
            slot.upgrade().filter(|pin| pin.get_status().version == view.get_status().version);
        let pin = pin.unwrap_or_else(|| Arc::new(view.request_pin()));
        *slot = Arc::downgrade(&pin);
        Arc::new(Prefetcher::new(ReadSource::Pinned(pin), self.session.get_prefetch_budget()))
    }

    /// Returns `previous`, or a new pass, after it has returned `data` from `view`.
    fn advance_pass(&self, previous: Option<Pass>, view: &VersionView, data: &[u8]) -> Pass {
        let mut pass = previous.unwrap_or_else(|| Pass {
            view: view.clone(),
            pinned_reader: None,
            end: 0,
            hasher: Box::default(),
            is_superseded: false,
            empty_read_count: 0,
            write_count: self.session.write_count.load(Ordering::Relaxed),
        });
        pass.end += data.len() as u64;
        pass.empty_read_count = if data.is_empty() { pass.empty_read_count + 1 } else { 0 };
        if pass.end <= MAX_HASHED_BYTES {
            pass.hasher.update(data);
        }
        let is_same = pass.view.get_status().content_id == view.get_status().content_id;
        let needs_pin = pass.end < view.get_status().size
            && !self.session.inspect_state(|state| state.has_lease());
        let pin_view = || self.runs.find_pin(view).unwrap_or_else(|| self.share_pin(view));
        let pinned_reader =
            pass.pinned_reader.filter(|_| is_same).or_else(|| needs_pin.then(pin_view));
        Pass { view: view.clone(), pinned_reader, ..pass }
    }
}
