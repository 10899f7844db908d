//! What an operation reports when an outage begins in its middle.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::Error as ClientError;
use truckee_directory::Precondition::{Absent, Any};
use truckee_directory::{Directory, Error, FileKind, Result};
use truckee_testkit::run_simulation;

use crate::support::*;

/// Runs `operation`, and pauses five of the root's servers from `delay` until its end.
async fn run_with_outage<T>(
    fixture: &Fixture,
    delay: Duration,
    operation: impl Future<Output = T>,
) -> T {
    let set_paused = |is_paused| {
        for server in &fixture.grid.list_holders(fixture.root.get_file())[..5] {
            fixture.grid.get_network().set_paused(fixture.grid.get_node(*server), is_paused);
        }
    };
    let pause_servers = async {
        sleep(delay).await;
        set_paused(true);
        std::future::pending().await
    };
    let output = tokio::select! {
        biased;
        output = pause_servers => output,
        output = operation => output,
    };
    set_paused(false);
    output
}

async fn is_applied<T>(directory: &Directory, result: Result<T>) -> bool {
    match result {
        Err(Error::Client(ClientError::Indeterminate { pending, .. })) => {
            directory.get_file().resolve_write(pending).await.unwrap()
        }
        result => result.is_ok(),
    }
}

#[test]
fn refused_change_does_not_inherit_the_pending_write_of_its_batch() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        let files = [create_file(root, "first").await, create_file(root, "second").await];
        let links = files.each_ref().map(|file| build_link(file.get_capability(), FileKind::File));
        let insertions = async {
            let [first, second] =
                links.each_ref().map(|link| root.insert_entry(b"link", link, Absent));
            tokio::join!(biased; first, second)
        };
        let (first, second) = run_with_outage(&fixture, Duration::ZERO, insertions).await;
        assert!(first.as_ref().is_err_and(Error::is_indeterminate), "{first:?}");
        let outcomes = [is_applied(root, first).await, is_applied(root, second).await];
        assert_eq!(outcomes, [true, false]);
        assert_eq!(root.get_entry(b"link").await.unwrap().file_id, get_file_id(&files[0]));
    });
}

/// Starts an outage at each millisecond of `operation`, which adds or removes the name `entry`.
fn assert_definite_errors_change_nothing(
    prepare: impl AsyncFn(&Directory),
    operation: impl AsyncFn(&Directory) -> Result<()>,
) {
    let mut changed_after_error = BTreeSet::new();
    for delay_ms in 0.. {
        let is_finished = run_simulation(async {
            let fixture = Fixture::start(0).await;
            let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
            prepare(&root).await;
            let names = list_names(&root).await;
            let delay = Duration::from_millis(delay_ms);
            let Err(error) = run_with_outage(&fixture, delay, operation(&root)).await else {
                return true;
            };
            sleep(Duration::from_secs(10)).await;
            let is_changed = list_names(&fixture.root).await != names;
            assert!(error.is_indeterminate() || !is_changed, "delay_ms={delay_ms}: {error}");
            changed_after_error.insert(is_changed);
            false
        });
        if is_finished {
            break;
        }
    }
    assert_both_outcomes(changed_after_error);
}

#[test]
fn deletion_is_indeterminate_once_the_name_is_removed() {
    assert_definite_errors_change_nothing(
        async |root| drop(create_file(root, "entry").await),
        async |root| root.delete_entry(&root.get_entry(b"entry").await?).await,
    );
}

#[test]
fn restoration_is_indeterminate_once_the_name_is_back() {
    let remove_directory = async |root: &Directory| {
        let directory = create_directory(root, "entry").await;
        create_file(&directory, "child").await;
        directory.remove_file(b"child", Any).await.unwrap();
        root.remove_directory(b"entry").await.unwrap();
    };
    assert_definite_errors_change_nothing(remove_directory, async |root| {
        root.restore_tree(root.list_trash().await?[0].id, b"entry").await.map(drop)
    });
}
