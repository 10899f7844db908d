//! An HTTP/1.1 gateway to files and directories. `docs/http.md` is its manual.
//!
//! A URL may hold a capability, so nothing here logs a URL or repeats it in a response.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod body;
mod conditions;
mod entries;
mod failure;
mod file_locks;
mod gateway;
mod guard;
mod range;
mod read;
mod route;
mod server;
mod write;

pub use gateway::{AliasResolver, CapabilityRecorder, Gateway, GatewayOptions, Limits};

type Request = hyper::http::request::Parts;
type Body = http_body_util::combinators::UnsyncBoxBody<bytes::Bytes, truckee_client::Error>;
type Response = hyper::Response<Body>;
type Result<T, E = failure::Failure> = std::result::Result<T, E>;
