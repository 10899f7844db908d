//! Serves one disk cache to the clients of a site, and fetches each range once for all of them.
//!
//! It has a credential and no file key, and never says which version is the latest. `docs/caches.md` is its manual.

mod confirmations;
mod fetches;
mod handler;
mod process;

pub use handler::SiteCache;
pub use process::run_site_cache;

/// How long one step waits for the servers, besides its waits for the link.
const SERVER_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);
