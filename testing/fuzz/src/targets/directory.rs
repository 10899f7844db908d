//! Directory operations on a file that another holder of its write capability has filled.

use futures::TryStreamExt;
use truckee_client::Edit;
use truckee_directory::{Directory, FileKind, NewEntry, Precondition, Result};

use crate::Verdict;
use crate::fixture::{TREE, build_link_name, open_directories, run_with_timeout};

pub(super) fn build_corpus() -> Vec<Vec<u8>> {
    vec![TREE.pages.clone()]
}

async fn use_trash(root: &Directory) -> Result<()> {
    for entry in root.list_trash().await?.iter().take(2) {
        assert!(entry.get_removal_time().max(entry.get_expiry_time()) >= std::time::UNIX_EPOCH);
        root.restore_entry(entry.id, entry.id.to_string().as_bytes()).await?;
    }
    Ok(())
}

/// Accepted if every operation succeeds.
pub(super) fn use_pages(pages: &[u8]) -> Verdict {
    run_with_timeout(async {
        let grid = TREE.image.start_grid();
        let file = grid.create_client().open_file(&TREE.capability).await.unwrap();
        file.commit(Edit::new().write(0, pages.to_vec()).set_size(pages.len() as u64))
            .await
            .unwrap();
        let Ok(root) = open_directories(&grid).open_root(&TREE.capability).await else {
            return Verdict::Rejected;
        };
        let listing = root.stream_entries().try_for_each(async |entry| {
            entry.to_summary();
            entry.get_capability().map(drop)
        });
        let mut results = vec![listing.await, use_trash(&root).await];
        // Concurrent changes share a version. They split some pages, and then empty others.
        let capability = TREE.file_capability.clone();
        let link = NewEntry { kind: FileKind::File, capability, is_owner: false };
        let insert = async |index| {
            root.insert_entry(&build_link_name(index), &link, Precondition::Any).await.map(drop)
        };
        results.extend(futures::future::join_all((24..44).map(insert)).await);
        let remove = async |index| {
            root.remove_file(&build_link_name(index), Precondition::Any).await.map(drop)
        };
        results.extend(futures::future::join_all((12..44).map(remove)).await);
        results.push(root.rename_entry(b"file", &root, b"renamed", Precondition::Any).await);
        results.push(root.remove_directory(b"directory").await.map(drop));
        root.purge_expired_trash().await;
        results.iter().all(Result::is_ok).into()
    })
}
