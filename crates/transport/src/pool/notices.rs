//! Passes the notices of servers to the users of each file.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::FileId;
use truckee_protocol::{Notice, Request};

use super::peer::{Call, Peer};
use super::{Lane, Pool, Shared};

type Callback = Box<dyn Fn(Notice) + Send + Sync>;

#[derive(Default)]
pub(super) struct Subscribers {
    callbacks: BTreeMap<(FileId, u64), Callback>,
    next_id: u64,
}

/// Ends a subscription when it is dropped.
pub struct NoticeSubscription {
    shared: Arc<Shared>,
    key: (FileId, u64),
}

impl Drop for NoticeSubscription {
    fn drop(&mut self) {
        let _callback = self.shared.subscribers.write().callbacks.remove(&self.key);
    }
}

impl Pool {
    /// Calls `callback` with every notice about `file_id`. It runs on a connection's task, and must
    /// neither block nor change a subscription.
    pub fn subscribe_notices(
        &self,
        file_id: FileId,
        callback: impl Fn(Notice) + Send + Sync + 'static,
    ) -> NoticeSubscription {
        let mut subscribers = self.0.shared.subscribers.write();
        let key = (file_id, subscribers.next_id);
        subscribers.next_id += 1;
        subscribers.callbacks.insert(key, Box::new(callback));
        NoticeSubscription { shared: self.0.shared.clone(), key }
    }
}

impl Peer {
    pub(super) fn deliver_notice(self: &Arc<Self>, file_id: FileId, notice: Notice) {
        let keys = (file_id, 0)..=(file_id, u64::MAX);
        self.shared
            .subscribers
            .read()
            .callbacks
            .range(keys)
            .for_each(|(_, call)| call(notice.clone()));
        // Any holder of the lease is a subscriber, and has now dropped it.
        if let Notice::CacheLeaseRecalled(id) = notice {
            let (call, _) = Call::new(None);
            self.send_request(
                Lane::Interactive,
                call,
                Request::ReleaseCacheLease(file_id, id),
                None,
            );
        }
    }
}
