//! Binds listening sockets and accepts their connections, for every service.

mod accept;
mod bind;

pub use accept::{accept_tcp_connection, accept_unix_connection};
pub use bind::{bind_listeners, bind_service_listener, retry_bind};
