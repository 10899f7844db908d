//! Serves the requests that go through a descriptor of a regular file.

mod descriptors;
mod outdated_pins;
mod page_caching;
mod reads;
mod rewrite_waits;
mod versions;
mod writes;
