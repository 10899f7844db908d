//! The restore of a tree skips a journal only if the process that had locked its database has removed it.

use libc::{O_CREAT, O_RDWR};
use truckee_directory::Directories;
use truckee_testkit::run_simulation;

use crate::process::Process;
use crate::support::Fixture;

async fn list_restorable_names(fixture: &Fixture) -> Vec<String> {
    let client = fixture.grid.create_client();
    let directories = Directories::new((*client).clone(), Default::default());
    let root = directories.open_root(&fixture.root).await.unwrap();
    let trash = root.list_removed_entries().await.unwrap().into_iter();
    let mut names = Vec::from_iter(trash.map(|it| String::from_utf8(it.entry.name).unwrap()));
    names.sort();
    names
}

#[test]
fn journal_is_restorable_unless_the_lock_holder_has_removed_it() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volume = fixture.start_volume().await;
        let holder = Process::new(&volume, 1);
        for (main_name, remover_pid) in [("committed", 1), ("interrupted", 2)] {
            let database = holder.open_file(main_name, O_RDWR | O_CREAT).await.unwrap();
            database.lock_file().await;
            for suffix in ["-journal", "-wal", ".bak"] {
                let name = format!("{main_name}{suffix}");
                holder.write_file(&name, "pages").await.unwrap();
                Process::new(&volume, remover_pid).remove_file(&name).await.unwrap();
            }
        }
        let expected =
            ["committed.bak", "interrupted-journal", "interrupted-wal", "interrupted.bak"];
        assert_eq!(list_restorable_names(&fixture).await, expected);
    });
}

/// Bug 294: up to the journal's removal, the mount gets the requests of a commit.
#[test]
#[should_panic(expected = "the journal of the open transaction is skipped")]
fn journal_is_restorable_if_the_lock_holder_removes_its_database_too() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volume = fixture.start_volume().await;
        let holder = Process::new(&volume, 1);
        holder.open_file("db", O_RDWR | O_CREAT).await.unwrap().lock_file().await;
        holder.write_file("db-journal", "pages").await.unwrap();
        for name in ["db-journal", "db"] {
            holder.remove_file(name).await.unwrap();
        }
        let names = list_restorable_names(&fixture).await;
        assert!(names != ["db"], "the journal of the open transaction is skipped");
        assert_eq!(names, ["db", "db-journal"]);
    });
}
