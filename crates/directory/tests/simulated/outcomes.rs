//! What an operation reports when an outage begins in its middle.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use truckee_client::Error as ClientError;
use truckee_directory::Precondition::{Absent, Any};
use truckee_directory::{Directory, Error, FileKind, PendingChange, Result};
use truckee_testkit::{GridOptions, run_simulation};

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
        let (client, root) = &fixture.connect_client(Duration::ZERO).await;
        let files = [create_file(root, "first").await, create_file(root, "second").await];
        let links = files.each_ref().map(|file| build_link(file.get_capability(), FileKind::File));
        let insertions = async {
            let [first, second] =
                links.each_ref().map(|link| root.insert_entry(b"link", link, Absent));
            tokio::join!(biased; first, second)
        };
        // The servers accept the proposal, and five of their replies are lost.
        let servers = &fixture.grid.list_holders(root.get_file())[..5];
        let nodes = Vec::from_iter(servers.iter().map(|server| fixture.grid.get_node(*server)));
        fixture.grid.get_network().block_direction(&nodes, &[client.process.get_node()]);
        let (first, second) = insertions.await;
        fixture.grid.get_network().heal_partitions();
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

/// Resolves the text of the pending change of `error` on a new client. Returns whether it is sealed,
/// and whether it is applied.
async fn assert_resolution_is_final(fixture: &Fixture, name: &str, error: &Error) -> [bool; 2] {
    let pending = error.get_pending_change().unwrap().to_string().parse().unwrap();
    let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
    let is_applied = root.resolve_change(&pending).await.unwrap();
    for _ in 0..2 {
        assert_eq!(root.find_entry(name.as_bytes()).await.unwrap().is_some(), is_applied, "{name}");
        sleep(Duration::from_secs(10)).await;
        assert_eq!(root.resolve_change(&pending).await.unwrap(), is_applied, "{name}");
    }
    let other = create_directory(&root, &format!("{name}.other")).await;
    assert_error!(
        other.resolve_change(&pending).await,
        Error::Client(ClientError::Rejected { .. })
    );
    [matches!(pending, PendingChange::Sealed(_)), is_applied]
}

#[test]
fn undecided_move_can_be_resolved() {
    let mut has_sealed_change = false;
    for delay_ms in 0.. {
        let is_finished = run_simulation(async {
            let fixture = Fixture::start(0).await;
            let (root, source) = (&fixture.root, create_directory(&fixture.root, "source").await);
            create_file(&source, "entry").await;
            let rename = source.rename_entry(b"entry", root, b"entry", Absent);
            match run_with_outage(&fixture, Duration::from_millis(delay_ms), rename).await {
                Err(error) if error.is_indeterminate() => {
                    has_sealed_change |=
                        assert_resolution_is_final(&fixture, "entry", &error).await[0];
                    false
                }
                result => result.is_ok(),
            }
        });
        if is_finished {
            break;
        }
    }
    assert!(has_sealed_change);
}

/// A listing decides no unfinished write, so only a resolution or the error's kind tells the outcome.
#[test]
fn reported_outcome_of_an_interrupted_tree_removal_outlasts_a_later_write() {
    [6, 10].into_iter().for_each(assert_tree_removals_report_their_outcomes);
}

fn assert_tree_removals_report_their_outcomes(rack_count: usize) {
    let mut resolved_outcomes = BTreeSet::new();
    for delay_ms in 0.. {
        let is_finished = run_simulation(async {
            let fixture = Fixture::from_options(GridOptions::from_rack_count(rack_count)).await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            create_file(&create_directory(&root, "entry").await, "child").await;
            let (delay, removal) =
                (Duration::from_millis(delay_ms), root.remove_tree(b"entry", Any));
            let Err(error) = run_with_outage(&fixture, delay, removal).await else { return true };
            client.process.kill_process();
            let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
            let is_removed = match error.get_pending_change() {
                Some(pending) => {
                    let is_applied = root.resolve_change(&pending).await.unwrap();
                    resolved_outcomes.insert(is_applied);
                    is_applied
                }
                None => error.is_indeterminate(),
            };
            for name in ["first", "second"] {
                let entry = root.find_entry(b"entry").await.unwrap();
                assert_eq!(entry.is_none(), is_removed, "delay_ms={delay_ms}: {error}");
                create_file(&root, name).await;
                sleep(Duration::from_secs(30)).await;
            }
            false
        });
        if is_finished {
            break;
        }
    }
    assert!(!resolved_outcomes.is_empty(), "no outage has interrupted the decision");
}

#[test]
fn forwarded_change_can_be_resolved() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..4 {
        run_simulation(async {
            let fixture = Fixture::start(seed).await;
            let link = build_link(fixture.root.get_capability(), FileKind::File);
            let insert_until_error = async |index| {
                let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
                for name in (0..).map(|round| format!("{index}.{round}")) {
                    if let Err(error) = root.insert_entry(name.as_bytes(), &link, Absent).await {
                        return (name, error);
                    }
                }
                unreachable!()
            };
            let insertions = join_all((0..8).map(insert_until_error));
            let delay = Duration::from_millis(700 + seed);
            for (name, error) in run_with_outage(&fixture, delay, insertions).await {
                if error.is_indeterminate()
                    && let [true, is_applied] =
                        assert_resolution_is_final(&fixture, &name, &error).await
                {
                    outcomes.insert(is_applied);
                }
            }
        });
    }
    assert_both_outcomes(outcomes);
}
