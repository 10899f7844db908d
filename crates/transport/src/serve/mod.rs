//! The serving side: admits a caller, then passes its requests to a handler.

mod admission;
mod budget;
mod caller_levels;
mod connection;
mod monitor;
mod notices;
mod request;

pub use budget::ServeBudget;
pub use caller_levels::{ADMIN_CREDENTIAL_NAME, CallerLevels};
pub use notices::NoticeSender;

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use truckee_format::PublicKey;
use truckee_protocol::{ConnectionId, Credential, Request, Response, Role};

use crate::wire::{Channel, ProofCache};
use crate::{Link, RosterCell};
use connection::Connection;

/// The authenticated sender of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The role of its credential, or `Server` for a live member of the roster.
    pub role: Role,
    /// The key that it proved in the handshake.
    pub key: PublicKey,
    /// Whether it proved the key of this request's file.
    pub is_writer: bool,
    /// Its connection, for [`NoticeSender::send_notice`].
    pub connection_id: ConnectionId,
}

/// A handler's answer to one request.
#[allow(clippy::large_enum_variant, reason = "boxing would allocate for every response")]
pub enum Outcome {
    /// The response.
    Ready(Response),
    /// A future that the connection's task polls, even after the caller has disconnected.
    Pending(BoxFuture<'static, Response>),
}

/// A handler's token for an admitted request. It is dropped when the response is ready.
pub type RequestPermit = Box<dyn Send>;

/// A handler's decision on when a request may start.
pub enum Admission {
    /// At once.
    Granted(Option<RequestPermit>),
    /// When this future completes.
    Queued(BoxFuture<'static, Option<RequestPermit>>),
}

/// Answers requests.
pub trait Handler: Send + Sync + 'static {
    /// Starts `request`. The requests of one connection arrive in the order in which they were sent.
    /// If the request expects no response, the outcome is dropped.
    fn handle_request(&self, caller: &Caller, request: Request) -> Outcome;

    /// Returns the sender through which the handler reaches its callers.
    fn get_notice_sender(&self) -> NoticeSender {
        NoticeSender::default()
    }

    /// Records that `caller` has connected. A server has no `credential`.
    fn open_connection(&self, _caller: &Caller, _credential: Option<&Credential>) {}

    /// Records that the connection of `caller` has closed.
    fn close_connection(&self, _caller: &Caller) {}

    /// Decides when `request`, and so any later request of its connection, is dispatched.
    fn admit_request(&self, _caller: &Caller, _request: &Request) -> Admission {
        Admission::Granted(None)
    }

    /// Returns whether requests are waiting for long. Every active caller is then told.
    fn is_busy(&self) -> bool {
        false
    }

    /// Returns how long requests have been waiting without any of them finishing.
    fn get_stall_duration(&self) -> Duration {
        Duration::ZERO
    }
}

/// Serves `link` until it closes. All links of one server share clones of one `budget`.
pub async fn serve_link(
    link: Link,
    roster: RosterCell,
    handler: Arc<dyn Handler>,
    budget: ServeBudget,
) {
    let key = link.peer_key;
    let mut channel = Channel::new(link.stream, roster);
    let (role, credential) =
        match Box::pin(admission::admit_caller(&mut channel, key, &budget)).await {
            Ok(admitted) => admitted,
            Err(error) => return tracing::debug!(caller = ?key, %error, "caller not admitted"),
        };
    let credential = credential.map(|signed| signed.content);
    let credential_name = credential.as_ref().map_or("", |credential| &credential.name);
    let levels = channel.roster.get_caller_levels();
    let is_admin = role == Role::Manager && credential_name == ADMIN_CREDENTIAL_NAME;
    let _token = (role != Role::Server && !is_admin)
        .then(|| levels.add_connection(key, credential_name, channel.caller_level));
    let notices = handler.get_notice_sender().add_connection();
    let caller = Caller { role, key, connection_id: notices.connection_id, is_writer: false };
    handler.open_connection(&caller, credential.as_ref());
    let proofs = ProofCache::new(link.channel_binding);
    Connection::new(channel, caller, proofs, handler, notices, budget.open_account(key))
        .with_expiry(credential.and_then(|credential| credential.expiry_unix_seconds))
        .run_until_closed()
        .await;
}
