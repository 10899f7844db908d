//! Tests the transport through its public interface.

mod support;
mod tls;
