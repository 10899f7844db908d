//! Tests the transport through its public interface.

mod limits;
mod pool;
mod rosters;
mod support;
mod tls;
