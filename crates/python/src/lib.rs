//! `truckee._native`: blocking calls into the client library. The public API is in `python/truckee`,
//! and `docs/python.md` is its manual.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod append_buffer;
mod client;
mod commit;
mod draft;
mod error;
mod file;
mod location;
mod lock;
mod overlay;
mod reader;
mod runtime;
mod status;
mod unsettled;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::{
        append_buffer::AppendBuffer, client::Client, draft::Draft, file::File, location::Location,
        lock::Lock, reader::Reader,
    };

    #[pymodule_export]
    const MAX_EDIT_BYTES: usize = truckee_client::MAX_EDIT_BYTES;
}
