//! Resolves host names, and opens a TCP connection to the first of their addresses that answers.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

/// How long a connection waits for a lookup before it uses the previous answer.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// RFC 8305's delay between two connection attempts.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The time within which the attempts for all addresses start.
const MAX_TOTAL_ATTEMPT_DELAY: Duration = Duration::from_secs(2);

type Addresses = Arc<[SocketAddr]>;
type Lookup = Shared<BoxFuture<'static, Result<(), Arc<io::Error>>>>;
type Resolver = Box<dyn Fn(String) -> BoxFuture<'static, io::Result<Addresses>> + Send + Sync>;

#[derive(Default)]
struct Entry {
    last_answer: Option<Addresses>,
    /// All connections share it, because it occupies a thread that cannot be cancelled.
    running_lookup: Option<Lookup>,
}

/// The last answer for each `HOST:PORT`. An old one is safe, because the handshake proves the peer's key.
pub(super) struct AddressCache {
    resolver: Resolver,
    entries: Mutex<BTreeMap<String, Entry>>,
}

impl AddressCache {
    pub(super) fn from_system_resolver() -> Self {
        let resolver = |name| async move { Ok(lookup_host(name).await?.collect()) }.boxed();
        Self { resolver: Box::new(resolver), entries: Mutex::default() }
    }

    /// Looks `name` up. It waits for a slow answer, or fails, only if there is no previous one.
    pub(super) async fn refresh_name(self: Arc<Self>, name: String) -> io::Result<()> {
        if name.parse::<SocketAddr>().is_ok() {
            return Ok(());
        }
        let (lookup, has_answer) = {
            let mut entries = self.entries.lock();
            let entry = entries.entry(name.clone()).or_default();
            let lookup = entry.running_lookup.get_or_insert_with(|| self.start_lookup(name));
            (lookup.clone(), entry.last_answer.is_some())
        };
        if has_answer {
            _ = timeout(REFRESH_TIMEOUT, lookup).await;
            return Ok(());
        }
        lookup.await.map_err(io::Error::other)
    }

    fn start_lookup(self: &Arc<Self>, name: String) -> Lookup {
        let cache = self.clone();
        let lookup = async move {
            let result = (cache.resolver)(name.clone()).await;
            let mut entries = cache.entries.lock();
            let entry = entries.entry(name).or_default();
            entry.running_lookup = None;
            entry.last_answer = Some(result?);
            Ok(())
        };
        let lookup = lookup.boxed().shared();
        tokio::spawn(lookup.clone());
        lookup
    }

    /// Returns the literal address `name`, or the last answer for it, which may be empty.
    pub(super) fn get_addresses(&self, name: &str) -> Addresses {
        let find_answer = || self.entries.lock().get(name)?.last_answer.clone();
        name.parse().map_or_else(|_| find_answer().unwrap_or_default(), |address| [address].into())
    }
}

/// Tries `addresses` in order. The next attempt starts when one fails or is late, and the first to succeed wins.
pub(super) async fn connect_any_address(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let delay = ATTEMPT_DELAY.min(MAX_TOTAL_ATTEMPT_DELAY / addresses.len().max(1) as u32);
    let (mut untried, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    let mut last_error = io::Error::other("the host name has no address");
    loop {
        attempts.extend(untried.next().map(TcpStream::connect));
        match timeout(delay, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_elapsed) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::{Instant, sleep};

    use super::*;

    const NAME: &str = "server.test:7400";
    const LOOKUP_DURATION: Duration = Duration::from_secs(5);

    #[tokio::test(start_paused = true)]
    async fn slow_or_failed_lookup_is_shared_and_leaves_the_previous_answer() {
        let [old, new] = [1, 2].map(|host| Addresses::from([([127, 0, 0, host], 7400).into()]));
        let answers = [Ok(old.clone()), Err(io::Error::other("no answer")), Ok(new.clone())];
        let answers = Mutex::new(VecDeque::from(answers));
        let resolver = move |_| {
            let answer = answers.lock().pop_front().expect("at most three lookups start");
            sleep(LOOKUP_DURATION).map(|()| answer).boxed()
        };
        let cache =
            Arc::new(AddressCache { resolver: Box::new(resolver), entries: Mutex::default() });
        let refresh_name = || cache.clone().refresh_name(NAME.into());
        for expected_duration in [LOOKUP_DURATION, REFRESH_TIMEOUT, REFRESH_TIMEOUT] {
            let start_time = Instant::now();
            tokio::try_join!(refresh_name(), refresh_name()).unwrap();
            assert_eq!(start_time.elapsed(), expected_duration);
            assert_eq!(cache.get_addresses(NAME), old);
            sleep(LOOKUP_DURATION).await;
        }
        assert_eq!(cache.get_addresses(NAME), new);
    }

    #[tokio::test]
    async fn silent_and_refusing_addresses_are_skipped() {
        let [silent, refusing] = [(); 2].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        });
        // Linux drops each SYN while the accept queue is full.
        let silent = silent.listen(0).unwrap();
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let live = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses =
            [silent.local_addr(), refusing.local_addr(), live.local_addr()].map(Result::unwrap);
        let stream = timeout(Duration::from_secs(60), connect_any_address(&addresses)).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), addresses[2]);
        let error = connect_any_address(&addresses[1..2]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
