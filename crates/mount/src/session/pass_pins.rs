//! The versions of one file that sequential reads keep pinned.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use truckee_client::{PinnedReader, Version};

/// The versions of one file that passes keep pinned. The servers' limit is shared with other clients,
/// and a program that has only read a header may never finish its pass.
const MAX_PIN_COUNT: usize = 64;

/// The pin that all passes in one version share, until it is evicted.
pub(crate) struct SharedPin {
    pub(crate) version: Version,
    pub(crate) reader: Mutex<Option<Arc<PinnedReader>>>,
}

/// The pins of one file's passes, the oldest first.
#[derive(Default)]
pub(crate) struct PassPins(Mutex<VecDeque<Weak<SharedPin>>>);

impl PassPins {
    /// Returns the pin of `version`, for which it may call `request_pin`.
    pub(crate) fn share_pin(
        &self,
        version: Version,
        request_pin: impl FnOnce() -> Arc<PinnedReader>,
    ) -> Arc<SharedPin> {
        let pins = &mut *self.0.lock();
        pins.retain(|pin| pin.strong_count() > 0);
        if let Some(pin) = pins.iter().filter_map(Weak::upgrade).find(|it| it.version == version) {
            return pin;
        }
        if pins.len() == MAX_PIN_COUNT
            && let Some(oldest) = pins.pop_front().and_then(|pin| pin.upgrade())
        {
            oldest.reader.lock().take();
        }
        let pin = Arc::new(SharedPin { version, reader: Mutex::new(Some(request_pin())) });
        pins.push_back(Arc::downgrade(&pin));
        pin
    }
}
