//! A site cache and a client's disk cache, with mutated requests, replies and files.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tempfile::TempDir;
use truckee_client::{Client, ClientOptions};
use truckee_disk_cache::DiskCache;
use truckee_protocol::{Request, Role, ServerEntry, ServerId};
use truckee_site_cache::SiteCache;
use truckee_testkit::InterceptorSlot;
use truckee_transport::{Caller, Handler, Outcome, Pool, PoolOptions, serve_link};

use crate::Verdict;
use crate::choices::Choices;
use crate::fixture::{CONTENTS, run_with_timeout};
use crate::history::HISTORY;
use crate::mutation::{MUTATION_SCRIPT_BYTES, mutate_in_place, mutate_value};

const CACHE_BYTES: u64 = 64 << 20;
/// Above the shortest read that uses a cache. The file has a hole after [`CONTENTS`].
const READ_BYTES: usize = 128 << 10;

/// Overwrites bytes at the start of one of the cache's files, and may truncate it.
fn mutate_file(cache_directory: &Path, choices: &mut Choices) {
    let entries = fs::read_dir(cache_directory.join("ranges-1")).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    let file = fs::File::options().read(true).write(true).open(choices.choose_item(&paths));
    let (file, mut bytes) = (file.unwrap(), vec![0; READ_BYTES]);
    let length = file.read_at(&mut bytes, 0).unwrap().max(1);
    mutate_in_place(&mut bytes[..length], choices);
    file.write_all_at(&bytes[..length], 0).unwrap();
    if choices.choose_one_in(8) {
        file.set_len(choices.choose_index(length) as u64).unwrap();
    }
}

/// The servers are honest, so each read must succeed. Accepted if the site cache has refused no request.
pub(super) fn read_through_caches(script: &[u8]) -> Verdict {
    run_with_timeout(async {
        let (grid, mut choices) = (HISTORY.image.start_grid(), Choices(script));
        let directories = [(); 2].map(|()| TempDir::new().unwrap());
        let disks = directories.each_ref().map(|it| DiskCache::open(it.path(), Some(CACHE_BYTES)));
        let disks = disks.map(Result::unwrap);
        let host = grid.create_client_with_role(Role::HistoryClient);
        let cache =
            SiteCache::new(host.get_pool().clone(), host.get_entropy().clone(), disks[0].clone());
        let (slot, roster) = (InterceptorSlot::default(), host.get_pool().get_roster_cell());
        let (handler, budget) = (slot.wrap_handler(Arc::new(cache)), SiteCache::create_budget());
        host.process.accept_links(move |link| {
            serve_link(link, roster.clone(), handler.clone(), budget.clone())
        });
        let entry = ServerEntry {
            id: ServerId(host.credential.key),
            ..grid.get_roster().servers[0].clone()
        };
        let has_refused = Arc::new(Mutex::new(false));
        for _ in 0..3 {
            let mutation_index = choices.choose_index(4);
            let mutation = choices.split_script(MUTATION_SCRIPT_BYTES).0.to_vec();
            let has_refused = has_refused.clone();
            let intercept = move |handler: &dyn Handler, caller: &Caller, mut request: Request| {
                let (mutation, has_refused) = (mutation.clone(), has_refused.clone());
                if mutation_index == 1 {
                    mutate_value(&mut request, &mut Choices(&mutation));
                }
                let future = match handler.handle_request(caller, request) {
                    Outcome::Ready(response) => async { response }.boxed(),
                    Outcome::Pending(future) => future,
                };
                Outcome::Pending(Box::pin(future.map(move |mut response| {
                    *has_refused.lock() |= response.is_err();
                    if mutation_index == 2 {
                        mutate_value(&mut response, &mut Choices(&mutation));
                    }
                    response
                })))
            };
            slot.set_interceptor(Some(Arc::new(intercept)));

            let reader = grid.create_client();
            let options = PoolOptions { site_caches: vec![entry.clone()], ..Default::default() };
            let (network, roster) =
                (Arc::new(reader.process.clone()), reader.get_pool().get_roster_cell());
            let pool = Pool::new(network, Some(reader.credential.clone()), roster, options);
            let client = Client::new(pool, reader.get_entropy().clone(), ClientOptions::default());
            if choices.choose_one_in(2) {
                client.set_disk_cache(disks[1].clone());
            }
            let file = client.open_file(&HISTORY.capability.to_read().unwrap()).await.unwrap();
            let data = file.pin_latest().await.unwrap().read(0, READ_BYTES as u64).await.unwrap();
            let (start, hole) = data.split_at(CONTENTS.len());
            assert!(
                start == CONTENTS && hole == vec![0; READ_BYTES - CONTENTS.len()],
                "wrong data"
            );
            for (disk, directory) in disks.iter().zip(&directories) {
                disk.flush_stores().await;
                (0..choices.choose_index(4))
                    .for_each(|_| mutate_file(directory.path(), &mut choices));
            }
        }
        (!*has_refused.lock()).into()
    })
}
