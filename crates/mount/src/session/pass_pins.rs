//! The versions of one file that sequential reads keep pinned.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use truckee_client::{PinnedReader, Version, VersionView};

/// The versions of one file that passes keep pinned. The servers' limit is shared with other clients,
/// and a program that has only read a header may never finish its pass.
const MAX_PIN_COUNT: usize = 64;
/// How long a pass with one request waits for its pin, so that reading only a header sends none. Servers
/// normally keep a replaced version for 2 s.
const PIN_DELAY: Duration = Duration::from_millis(50);

enum PinState {
    Deferred(Box<VersionView>),
    Requested(Arc<PinnedReader>),
    Evicted,
}

/// The pin that all passes in one version share, until it is evicted.
pub(crate) struct SharedPin {
    version: Version,
    state: Mutex<PinState>,
}

impl SharedPin {
    /// Sends the pin if it was deferred. Returns its reader, unless it is evicted.
    pub(crate) fn request_reader(&self) -> Option<Arc<PinnedReader>> {
        let state = &mut *self.state.lock();
        let reader = match state {
            PinState::Deferred(view) => Arc::new(view.request_pin()),
            PinState::Requested(reader) => return Some(reader.clone()),
            PinState::Evicted => return None,
        };
        *state = PinState::Requested(reader.clone());
        Some(reader)
    }
}

/// The pins of one file's passes, the oldest first.
#[derive(Default)]
pub(crate) struct PassPins(Mutex<VecDeque<Weak<SharedPin>>>);

impl PassPins {
    /// Returns the pin of `view`. A new one uses the result of `find_reader`, or else is deferred.
    pub(crate) fn share_pin(
        &self,
        view: &VersionView,
        find_reader: impl FnOnce() -> Option<Arc<PinnedReader>>,
    ) -> Arc<SharedPin> {
        let (pins, version) = (&mut *self.0.lock(), view.get_status().version);
        pins.retain(|pin| pin.strong_count() > 0);
        if let Some(pin) = pins.iter().filter_map(Weak::upgrade).find(|it| it.version == version) {
            return pin;
        }
        if pins.len() == MAX_PIN_COUNT
            && let Some(oldest) = pins.pop_front().and_then(|pin| pin.upgrade())
        {
            *oldest.state.lock() = PinState::Evicted;
        }
        let state = find_reader()
            .map_or_else(|| PinState::Deferred(view.clone().into()), PinState::Requested);
        let pin = Arc::new(SharedPin { version, state: Mutex::new(state) });
        let weak_pin = Arc::downgrade(&pin);
        pins.push_back(weak_pin.clone());
        tokio::spawn(async move {
            sleep(PIN_DELAY).await;
            weak_pin.upgrade().and_then(|pin| pin.request_reader());
        });
        pin
    }
}
