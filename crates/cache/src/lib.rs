//! Caches with a bound other than an entry count, for which [`lru::LruCache`] is enough.

mod handle_cache;
mod weighted_lru;

pub use handle_cache::HandleCache;
pub use weighted_lru::WeightedLru;
