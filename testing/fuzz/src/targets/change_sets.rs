//! The change that another writer of a busy directory submits to its committer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use truckee_client::relay::RelayEvent;
use truckee_directory::{Directory, FileKind, NewEntry, Precondition, Result};
use truckee_format::{EncryptedMetadata, ReadKey, ShareIndex};
use truckee_protocol::{FileRequest, RelayRequest, Request};
use truckee_testkit::SimulatedGrid;

use crate::Verdict;
use crate::fixture::{
    SERVER_COUNT, TREE, build_fixtures, build_link_name, intercept_responses, open_directories,
    run_with_timeout,
};

/// Many times the duration of a commit.
const ANSWER_DELAY: Duration = Duration::from_millis(500);

fn derive_relay_key() -> ReadKey {
    let key = TREE.capability.get_write_key().expect("the fixture can write");
    ReadKey::from_secret(key.derive_key("truckee/2/directory-relay"))
}

async fn insert_link(root: &Directory, index: usize) -> Result<()> {
    let capability = TREE.file_capability.clone();
    let link = NewEntry { kind: FileKind::File, capability, is_owner: false };
    root.insert_entry(&build_link_name(index), &link, Precondition::Any).await.map(drop)
}

/// Returns the root for a client that has just become its committer.
async fn start_committer(grid: &SimulatedGrid) -> Directory {
    let root = open_directories(grid).open_root(&TREE.capability).await.unwrap();
    insert_link(&root, 99).await.unwrap();
    root.get_file().announce_committer();
    sleep(Duration::from_millis(50)).await;
    root
}

/// Returns the plaintext of the submissions of racing writers, one for each length.
pub(super) fn build_corpus() -> Vec<Vec<u8>> {
    build_fixtures();
    let (messages, key) = (Arc::new(Mutex::new(BTreeMap::new())), derive_relay_key());
    let recorded = messages.clone();
    let recorder = intercept_responses(move |request, response| {
        if let Request::File(_, FileRequest::Relay(RelayRequest::Submit(message))) = request {
            let plaintext = key.decrypt_metadata(&EncryptedMetadata(message.clone())).unwrap();
            recorded.lock().entry(plaintext.len()).or_insert(plaintext);
        }
        response
    });
    run_with_timeout(async {
        let grid = TREE.image.start_grid();
        (0..SERVER_COUNT).for_each(|server| grid.set_interceptor(server, Some(recorder.clone())));
        let _committer = start_committer(&grid).await;
        let change_entries = async |index: usize| {
            let root = open_directories(&grid).open_root(&TREE.capability).await.unwrap();
            insert_link(&root, 30 + index).await.unwrap();
            root.remove_file(&build_link_name(12 + index), Precondition::Any).await.unwrap();
            let name = build_link_name(20 + index);
            root.rename_entry(&name, &root, &name[..2], Precondition::Any).await.unwrap();
        };
        join_all((0..3).map(change_entries)).await;
    });
    messages.lock().values().cloned().collect()
}

/// A writer may ruin the directory, but not stop its committer. Accepted if that has answered.
pub(super) fn submit_change(plaintext: &[u8]) -> Verdict {
    run_with_timeout(async {
        let grid = TREE.image.start_grid();
        let (root, client) = (start_committer(&grid).await, grid.create_client());
        let file = client.open_file(&TREE.capability).await.unwrap();
        let has_answer = Arc::new(Mutex::new(false));
        let flag = has_answer.clone();
        let _subscription = client.subscribe_relay(TREE.capability.get_file_id(), move |event| {
            *flag.lock() |= matches!(event, RelayEvent::Answered(..));
        });
        let message = derive_relay_key().encrypt_metadata(plaintext, client.get_entropy());
        file.submit_message(ShareIndex(0), message.0).await;
        sleep(ANSWER_DELAY).await;
        let _may_fail = root.stream_entries().try_collect::<Vec<_>>().await;
        let _may_fail = (insert_link(&root, 98).await, root.list_trash().await);
        (*has_answer.lock()).into()
    })
}
