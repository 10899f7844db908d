//! What the mount knows of the pages that the kernel caches.

pub(crate) mod overwrites;
