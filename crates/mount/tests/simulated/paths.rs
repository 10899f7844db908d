//! The round trips and the freshness of path walks under cache leases.

use std::time::Duration;

use fuser::{Errno, FileAttr, INodeNo, OpenFlags, Owner, RenameFlags};
use libc::{O_RDONLY, O_WRONLY};
use tokio::time::sleep;
use truckee_mount::{Creation, ThreadId, Volume};
use truckee_testkit::run_simulation;

use crate::process::Process;
use crate::round_trips::count_round_trips;
use crate::support::{Descriptor, Fixture};

const CALLER: ThreadId = ThreadId(1);
/// After this time all leases have expired, and servers grant new ones on a file that has changed.
const IDLE_DURATION: Duration = Duration::from_secs(10);
const DEEP_PATH: &str = "a/b/c/d/e/f/g/h";

/// Sends the requests of `stat`: a permission check and a lookup for each component.
async fn stat_path(volume: &Volume, path: &str, caller: ThreadId) -> Result<FileAttr, Errno> {
    let mut number = INodeNo::ROOT;
    for name in path.split('/') {
        volume.get_attributes(number, None, caller).await.unwrap();
        let result = volume.look_up_entry(number, name.as_bytes(), caller).await;
        number = result.map_err(|failure| failure.0)?.ino;
    }
    Ok(FileAttr { ino: number, ..volume.get_attributes(number, None, caller).await.unwrap() })
}

async fn create_directory(volume: &Volume, parent: INodeNo, name: &str) -> INodeNo {
    let owner = Owner { uid: 0, gid: 0, supplementary_gid: None };
    let creation = Creation { parent, name: name.into(), mode: 0o755, owner, caller: CALLER };
    volume.create_directory(&creation).await.unwrap().ino
}

#[test]
fn deep_path_costs_one_round_trip_for_each_lease_term_and_is_never_stale() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (writer, (reader, _client)) =
            (fixture.start_volume().await, fixture.start_volume_with_leases(true).await);
        let (mut deepest, missing_path) = (INodeNo::ROOT, format!("{DEEP_PATH}/new"));
        for name in DEEP_PATH.split('/') {
            deepest = create_directory(&writer, deepest, name).await;
        }
        sleep(IDLE_DURATION).await;
        stat_path(&reader, &missing_path, CALLER).await.unwrap_err();
        // The second thread inherits the path of the first.
        for caller in [CALLER, ThreadId(2)] {
            sleep(IDLE_DURATION).await;
            for expected_count in [1, 0] {
                let result = count_round_trips(stat_path(&reader, &missing_path, caller)).await;
                assert_eq!(result, (expected_count, Err(Errno::ENOENT)));
            }
        }
        create_directory(&writer, deepest, "new").await;
        stat_path(&reader, &missing_path, CALLER).await.unwrap();
        let [source, target] = [b"a", b"z"].map(|name| (INodeNo::ROOT, &name[..]));
        let old_number = stat_path(&reader, "a/b", CALLER).await.unwrap().ino;
        writer.rename_entry(source, target, RenameFlags::empty(), CALLER).await.unwrap();
        // Linux may refuse to move the old inode to its new parent.
        assert_ne!(stat_path(&reader, "z/b", CALLER).await.unwrap().ino, old_number);
        assert_eq!(stat_path(&reader, DEEP_PATH, CALLER).await, Err(Errno::ENOENT));
    });
}

#[test]
fn lookups_after_a_listing_share_their_round_trips() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (writer, (reader, _client)) =
            (fixture.start_volume().await, fixture.start_volume_with_leases(true).await);
        for index in 0..200 {
            create_directory(&writer, INodeNo::ROOT, &format!("shot-{index}")).await;
        }
        sleep(IDLE_DURATION).await;
        let (handle, mut names) = (reader.open_listing(INodeNo::ROOT).unwrap(), Vec::new());
        let listing = reader.read_listing(handle, 0, |entry| {
            names.push(String::from_utf8(entry.name.clone()).unwrap());
            false
        });
        listing.await.unwrap();
        assert_eq!(names.len(), 202);
        let stat_entries = async {
            for name in &names[2..] {
                stat_path(&reader, name, CALLER).await.unwrap();
            }
        };
        // The first entry and two batches each locate their files, and read their heads.
        assert_eq!(count_round_trips(stat_entries).await.0, 6);
    });
}

#[test]
fn open_checks_a_cached_lookup_in_one_round_trip() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (writer, (reader, _client)) =
            (fixture.start_volume().await, fixture.start_volume_with_leases(true).await);
        Descriptor::create_file(&writer, "scene", O_WRONLY).await.release_file().await;
        sleep(IDLE_DURATION).await;
        stat_path(&reader, "scene", CALLER).await.unwrap();
        let number = stat_path(&reader, "scene", CALLER).await.unwrap().ino;
        let open_file = || reader.open_file(number, OpenFlags(O_RDONLY), CALLER);
        let (count, result) = count_round_trips(open_file()).await;
        assert_eq!((count, result.is_ok()), (1, true));
        writer.remove_entry(INodeNo::ROOT, b"scene", false, CALLER).await.unwrap();
        assert_eq!(open_file().await.unwrap_err().0, Errno::ESTALE);
        // Linux repeats an open of `/proc/self/fd/N` without a lookup.
        open_file().await.unwrap();
    });
}

async fn write_file(volume: &Volume, name: &str, value: u8) {
    let file = Descriptor::create_file(volume, name, O_WRONLY).await;
    file.write_bytes(0, vec![value; 100_000]).await.and(file.sync_file().await).unwrap();
    file.release_file().await;
}

#[test]
fn open_small_read_and_close_take_twelve_requests() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (writer, (reader, client)) =
            (fixture.start_volume().await, fixture.start_volume_with_leases(true).await);
        write_file(&writer, "idle", 1).await;
        write_file(&writer, "edited", 1).await;
        // Its writer keeps other clients from getting a cache lease.
        let edited = Descriptor::open_file(&writer, "edited", O_WRONLY).await;
        edited.write_bytes(0, "new").await.and(edited.sync_file().await).unwrap();
        let count_requests = async |name| {
            let first_count = client.get_pool().get_traffic().request_count;
            Process::new(&reader, 2).read_file(name).await;
            sleep(Duration::from_millis(100)).await;
            client.get_pool().get_traffic().request_count - first_count
        };
        for name in ["idle", "edited"] {
            count_requests(name).await;
            sleep(IDLE_DURATION).await;
            // The directory needs a new lease.
            let counts = [count_requests(name).await, count_requests(name).await];
            assert_eq!(counts, if name == "idle" { [12, 6] } else { [18, 12] }, "{name}");
        }
    });
}

#[test]
fn open_after_a_pause_of_the_clock_finds_a_save_by_rename() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (writer, (reader, client)) =
            (fixture.start_volume().await, fixture.start_volume_with_leases(true).await);
        write_file(&writer, "scene", 1).await;
        write_file(&writer, "scene@", 2).await;
        for _ in 0..2 {
            sleep(IDLE_DURATION).await;
            assert_eq!(Process::new(&reader, 2).read_file("scene").await[0], 1);
        }
        fixture.grid.get_network().stop_boot_clock(client.process.get_node(), IDLE_DURATION);
        Process::new(&writer, 1).rename_file("scene@", "scene").await.unwrap();
        assert_eq!(Process::new(&reader, 2).read_file("scene").await[0], 2);
    });
}

#[test]
fn read_sets_the_base_of_the_name_that_was_looked_up_before_a_local_rename() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        Descriptor::create_file(&local, "scene", O_WRONLY).await.release_file().await;
        let [scene, moved] = [b"scene", b"moved"].map(|name| (INodeNo::ROOT, &name[..]));
        let editor = ThreadId(2);
        let number = stat_path(&local, "scene", editor).await.unwrap().ino;
        local.rename_entry(scene, moved, RenameFlags::empty(), CALLER).await.unwrap();
        let handle = local.open_file(number, OpenFlags(O_RDONLY), editor).await.unwrap();
        local.read_file(handle, 0, 1, editor).await.unwrap();
        Descriptor::create_file(&remote, "scene", O_WRONLY).await.release_file().await;
        let save = local.rename_entry(moved, scene, RenameFlags::empty(), editor);
        assert_eq!(save.await.unwrap_err().0, Errno::ESTALE);
    });
}
