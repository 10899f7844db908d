//! `truckee recode`, beside programs that use the tree.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;

use rustix::io::Errno;
use serde_json::Value;

use crate::common::Outcome;
use crate::harness::{assert_errno, open_read_write, read_range};
use crate::profiles::{ARCHIVE_ENCODING, DEFAULT_ENCODING, Fixture};

const RECODE_TREE: &str = "recode -r main:show --profile archive";
const DESCRIBE_TREE: &str = "find show -printf '%p %y %m %l\\n' | sort
    find show -type f -printf '%p %s %T@\\n' -exec cksum {} + | sort";

fn list_recoded_paths(outcome: Outcome) -> String {
    let mut paths = Vec::from_iter(outcome.expect_text().lines().map(String::from));
    paths.sort();
    paths.join(" ")
}

/// Returns the name and the hash of each retained version of `target`, newest first.
fn read_versions(fixture: &Fixture, target: &str) -> Vec<(Value, blake3::Hash)> {
    let listing: Value = fixture.run_line(&format!("version list {target} --json")).expect_json();
    let read_version = |version: &Value| {
        let line = format!("get {target} - --at-version {}", version["version"]);
        (version["name"].clone(), blake3::hash(&fixture.run_line(&line).expect_bytes()))
    };
    listing["versions"].as_array().unwrap().iter().map(read_version).collect()
}

#[test]
fn tree_keeps_its_contents_attributes_and_versions_also_without_two_racks() {
    let fixture = Fixture::start();
    fixture.run_lines(&[
        "mkdir -p main:show/a",
        "mkdir --scratch main:show/tmp",
        "put large main:show/tmp/cache",
        "create main:show/sparse --size 64MiB",
        "create main:show/a/scene",
        "version keep main:show/a/scene --name empty",
        "put small main:show/a/scene",
        "put large main:show/a/scene",
        "version keep main:show/a/scene --name approved",
    ]);
    fixture.run_script(
        "cd show; seq 400000 > a/scene; seq 300000 > a/scene; echo end >> a/scene; echo note > note
        ln -s note symlink; chmod 440 a/scene; echo end >> sparse",
    );
    xattr::set(fixture.mount.get_path("show/sparse"), "user.note", b"value").unwrap();
    fixture.run_line("snapshot create before").expect_text();
    let (tree, versions) =
        (fixture.run_script(DESCRIBE_TREE), read_versions(&fixture, "main:show/a/scene"));
    assert!(versions.len() >= 4, "{versions:?}");
    fixture.grid.kill_servers(&fixture.grid.list_share_servers("main:show/a/scene")[..2]);
    let large_paths = "main:show/a/scene main:show/sparse main:show/tmp/cache";
    for (profile, encoding) in [("archive", ARCHIVE_ENCODING), ("default", DEFAULT_ENCODING)] {
        let line = format!("recode -r main:show --profile {profile}");
        assert_eq!(list_recoded_paths(fixture.run_line(&line)), large_paths);
        fixture.run_line(&line).expect_failure(0, "recoded files: 0, copied: 0 B");
        assert_eq!(fixture.run_script(DESCRIBE_TREE), tree);
        assert_eq!(read_versions(&fixture, "main:show/a/scene"), versions);
        let value = xattr::get(fixture.mount.get_path("show/sparse"), "user.note").unwrap();
        assert_eq!(value.unwrap(), b"value");
        assert!(fixture.run_line("ls -l main:show/tmp").expect_text().contains("(scratch)"));
        let usage = fixture.run_line("du main:show").expect_text();
        let stored_mib: f64 =
            usage.lines().nth(1).unwrap().split_whitespace().nth(2).unwrap().parse().unwrap();
        assert!(stored_mib < 20.0, "the holes are stored: {usage}");
        fixture.run_line("put large main:show/a/new").expect_text();
        fixture.assert_encodings("show/a/scene show/sparse show/tmp/cache show/a/new", encoding);
        fixture.assert_encodings("show/note show/symlink", DEFAULT_ENCODING);
        fixture.run_line("rm main:show/a/new").expect_text();
    }
    fixture.run_script("cmp show/a/scene .snapshots/before/show/a/scene");
}

#[test]
fn links_follow_the_copy_and_old_capabilities_are_refused() {
    let fixture = Fixture::start();
    fixture.run_lines(&[
        "mkdir main:show",
        "put large main:show/f",
        "alias create other",
        "ln main:show/f main:show/link",
        "ln main:show/f main:link",
        "ln --read-only main:show/f other:link",
    ]);
    fixture.run_line("alias add old main:show/f").expect_text();
    let old = fixture.run_line("alias remove old").expect_text();
    fixture.run_lines(&["recode main:show/f --profile archive", "put small main:link"]);
    for target in ["main:show/f", "main:show/link", "other:link"] {
        fixture.grid.assert_contents(target, b"small");
    }
    fixture.run_line("put small other:link").expect_failure(1, "write capability");
    fixture.run_line(&format!("put small {old}")).expect_failure(3, "replaced");
    for line in [format!("get {old} -"), format!("ln {old} main:late"), format!("stat {old}")] {
        fixture.run_line(&line).expect_failure(3, "replaced");
    }
    fixture.run_line("trash restore main:show/f --as old").expect_text();
    fixture.grid.assert_contents(&old, &fixture.data);
}

#[test]
fn file_that_cannot_be_replaced_is_named_and_the_others_are_recoded() {
    let fixture = Fixture::start();
    fixture.run_line("mkdir main:show").expect_text();
    for name in ["aliased", "linked", "open", "plain"] {
        fixture.run_line(&format!("put large main:show/{name}")).expect_text();
    }
    let root = fixture.run_line("mkdir").expect_text();
    let read_root = fixture.run_line(&format!("cap {root} --read")).expect_text();
    fixture.run_lines(&[
        "alias add file main:show/aliased",
        &format!("ln main:show/linked {root}/link"),
        &format!("alias add foreign {read_root}"),
    ]);
    let mut file = fs::File::create(fixture.mount.get_path("show/open")).unwrap();
    file.write_all(&fixture.data[1..]).unwrap();
    let errors = fixture.run_line(RECODE_TREE).expect_failure(1, "failed entries: 3");
    for message in ["alias 'file'", "link 'foreign:link'", "recode 'main:show/open'"] {
        assert!(errors.contains(message), "{errors}");
    }
    fixture.assert_encodings("show/plain", ARCHIVE_ENCODING);
    file.sync_all().unwrap();
    drop(file);
    fixture.run_lines(&["alias remove file", &format!("alias add writable {root}")]);
    fixture.grid.run_until(&Vec::from_iter(RECODE_TREE.split(' ')), 0, "").expect_text();
    fixture.assert_encodings("show/aliased show/linked show/open", ARCHIVE_ENCODING);
    fixture.grid.assert_contents("main:show/open", &fixture.data[1..]);
    for (arguments, exit_code, message) in [
        ("main:show", 2, "use -r"),
        ("large", 2, "local"),
        ("writable:link", 1, "is a link"),
        ("main:missing", 1, "missing"),
        ("-r foreign:", 1, "write capability"),
        ("-r main:show --search main:missing", 1, "missing"),
    ] {
        fixture
            .run_line(&format!("recode {arguments} --profile archive"))
            .expect_failure(exit_code, message);
    }
}

#[test]
fn descriptor_of_a_recoded_file_can_only_read() {
    let fixture = Fixture::start();
    fixture.run_line("put large main:f").expect_text();
    let file = open_read_write(&fixture.mount.get_path("f"));
    fixture.run_line("recode main:f --profile archive").expect_text();
    assert_errno(file.lock(), Errno::STALE);
    assert_errno(xattr::FileExt::set_xattr(&file, "user.approved", b"yes"), Errno::STALE);
    assert_eq!(read_range(&file, 1 << 20, 100).unwrap(), fixture.data[1 << 20..][..100]);
    let set_mode = |file: &fs::File| file.set_permissions(PermissionsExt::from_mode(0o600));
    assert_errno(set_mode(&file).and_then(|()| file.sync_all()), Errno::STALE);
    fixture.run_script("flock f chmod 600 f");
}

#[test]
fn link_that_the_search_misses_gives_no_old_bytes() {
    let fixture = Fixture::start();
    fixture.run_lines(&["mkdir main:show", "put large main:show/f", "ln main:show/f main:link"]);
    fixture.run_script("cat link > /dev/null");
    fixture.run_lines(&[&format!("{RECODE_TREE} --search main:show"), "put small main:show/f"]);
    fixture.run_line("get main:link -").expect_failure(3, "replaced");
    assert_errno(fs::read(fixture.mount.get_path("link")), Errno::STALE);
    fixture.run_line("snapshot create later").expect_text();
    fixture.run_line("get --snapshot later main:link -").expect_failure(3, "replaced");
    assert_errno(fs::read(fixture.mount.get_path(".snapshots/later/link")), Errno::STALE);
    fixture.run_script("rm link");
}

/// Bug 165: `rm` of such a link needs its `stat`.
#[test]
#[should_panic(expected = "the link shows the old size")]
fn link_that_the_search_misses_gives_no_old_size() {
    let fixture = Fixture::start();
    fixture.run_lines(&["mkdir main:show", "put large main:show/f", "ln main:show/f main:link"]);
    fixture.run_lines(&[&format!("{RECODE_TREE} --search main:show"), "put small main:show/f"]);
    let fetch_size = |name| fixture.mount.get_path(name).metadata().ok().map(|it| it.len());
    let old_size = Some(fixture.data.len() as u64);
    assert_ne!(fetch_size("show/f"), old_size);
    assert_ne!(fetch_size("link"), old_size, "the link shows the old size");
}

#[test]
fn killed_recode_resumes() {
    let fixture = Fixture::start();
    fixture
        .run_script("mkdir show; for index in $(seq 8); do seq $index 300000 > show/$index; done");
    let tree = fixture.run_script(DESCRIBE_TREE);
    let arguments = Vec::from_iter(RECODE_TREE.split(' '));
    for _ in 0..3 {
        let mut process = fixture.grid.build_command(&arguments).spawn().unwrap();
        BufReader::new(process.stdout.take().unwrap()).lines().next();
        process.kill().and_then(|()| process.wait()).unwrap();
        assert_eq!(fixture.run_script(DESCRIBE_TREE), tree);
    }
    assert!(fixture.run_line(RECODE_TREE).expect_text().lines().count() <= 5);
    (1..=8).for_each(|index| fixture.assert_encodings(&format!("show/{index}"), ARCHIVE_ENCODING));
    assert_eq!(fixture.run_script(DESCRIBE_TREE), tree);
}

#[test]
fn concurrent_write_is_carried_over_or_refused() {
    let fixture = Fixture::start();
    fixture.run_lines(&[
        "mkdir main:show",
        "create main:show/f --size 2MiB",
        "ln main:show/f main:link",
    ]);
    let (mut write_count, mut acknowledged_offsets) = (0, Vec::new());
    std::thread::scope(|scope| {
        let recoder = scope.spawn(|| {
            let (mut recode_count, profiles) = (0, ["archive", "default"]);
            while recode_count < 8 {
                let line = format!("recode -r main:show --profile {}", profiles[recode_count % 2]);
                let outcome = fixture.run_line(&line);
                assert!(matches!(outcome.exit_code, Some(0 | 1)), "{outcome:?}");
                recode_count += usize::from(outcome.exit_code == Some(0));
            }
        });
        while !recoder.is_finished() {
            let (offset, path) = (write_count, ["show/f", "link"][write_count / 2 % 2]);
            let is_acknowledged = if write_count % 2 == 0 {
                let arguments = ["write", &format!("main:{path}"), "--offset", &offset.to_string()];
                fixture.grid.run_with_input(&arguments, b"x").exit_code == Some(0)
            } else {
                let file = fs::File::options().write(true).open(fixture.mount.get_path(path));
                let write_byte = |file: fs::File| {
                    std::os::unix::fs::FileExt::write_all_at(&file, b"x", offset as u64)?;
                    file.sync_all()
                };
                file.and_then(write_byte).is_ok()
            };
            acknowledged_offsets.extend(is_acknowledged.then_some(offset));
            write_count += 1;
            // The intervals grow, so that a copy finally completes between two writes.
            std::thread::sleep(std::time::Duration::from_millis(
                write_count as u64 % 8 * write_count as u64,
            ));
        }
    });
    assert!(!acknowledged_offsets.is_empty());
    for target in ["main:show/f", "main:link"] {
        let contents = fixture.run_line(&format!("get {target} -")).expect_bytes();
        for offset in &acknowledged_offsets {
            assert_eq!(contents[*offset], b'x', "{target}, offset {offset}");
        }
    }
}

#[test]
fn copy_keeps_more_whole_replacements_than_edited_versions() {
    let fixture = Fixture::start();
    fixture.run_lines(&["put large main:f"; 21]);
    let versions = read_versions(&fixture, "main:f");
    fixture.run_line("recode main:f --profile archive").expect_text();
    assert_eq!((versions.len(), read_versions(&fixture, "main:f")), (20, versions));
}

#[test]
fn automatic_versions_outlast_a_short_trash_retention() {
    let fixture = Fixture::start();
    fixture.run_line("put large main:f").expect_text();
    fixture.run_line("put large main:f --trash-retention 30d").expect_text();
    let versions = read_versions(&fixture, "main:f");
    fixture.run_line("recode main:f --profile archive --trash-retention 0s").expect_text();
    assert_eq!((versions.len(), read_versions(&fixture, "main:f")), (1, versions));
    let listing = fixture.run_line("version list main:f").expect_text();
    let parse_time = |text| humantime::parse_rfc3339(text).ok();
    let times = Vec::from_iter(listing.split_whitespace().filter_map(parse_time));
    assert_eq!(times[1].duration_since(times[0]).unwrap().as_secs(), 30 * 86400, "{listing}");
}

#[test]
fn restore_of_an_earlier_snapshot_keeps_the_copies_that_links_lead_to() {
    let fixture = Fixture::start();
    let names = ["edited", "removed", "renamed", "single", "swapped", "unchanged"];
    fixture.run_line("mkdir main:show").expect_text();
    for name in names {
        fixture.run_line(&format!("put large main:show/{name}")).expect_text();
        fixture.run_line(&format!("ln main:show/{name} main:{name}")).expect_text();
    }
    fixture.run_lines(&["ln main:show/edited main:show/link", "snapshot create before"]);
    let tree = fixture.run_script(DESCRIBE_TREE);
    for profile in ["archive", "default", "archive"] {
        fixture.run_line(&format!("recode -r main:show --profile {profile}")).expect_text();
    }
    fixture.run_lines(&[
        "put small main:show/edited",
        "put small main:show/single",
        "rm main:show/removed",
        "mv main:show/swapped main:show/other",
        "mv main:show/renamed main:show/swapped",
        "snapshot restore before main:show/single",
        "snapshot restore before main:show",
    ]);
    assert_eq!(fixture.run_line("snapshot restore before main:show").expect_text(), "");
    assert_eq!(fixture.run_script(DESCRIBE_TREE), tree);
    assert_eq!(read_versions(&fixture, "main:edited")[0].1, blake3::hash(b"small"));
    for name in names {
        fixture.assert_encodings(&format!("show/{name}"), ARCHIVE_ENCODING);
        fixture.run_line(&format!("put small main:show/{name}")).expect_text();
        fixture.grid.assert_contents(&format!("main:{name}"), b"small");
    }
    fixture.grid.assert_contents("main:show/link", b"small");
}

#[test]
fn sync_still_knows_which_copies_someone_else_has_changed() {
    let fixture = Fixture::start();
    fixture.run_lines(&[
        "mkdir main:source",
        "put large main:source/edited",
        "put large main:source/kept",
    ]);
    fixture.run_lines(&[
        "sync main:source main:show",
        "version keep main:show/kept --name first",
        "put large main:show/edited",
        RECODE_TREE,
        "rm main:source/edited",
        "put small main:source/kept",
    ]);
    let errors = fixture
        .run_line("sync --delete main:source main:show")
        .expect_failure(1, "failed entries: 1");
    assert!(errors.contains("'edited': conflict"), "{errors}");
    fixture.grid.assert_contents("main:show/edited", &fixture.data);
    fixture.grid.assert_contents("main:show/kept", b"small");
}

#[test]
fn link_in_a_linked_directory_follows_the_copy() {
    let fixture = Fixture::start();
    let shared = fixture.run_line("mkdir").expect_text();
    fixture.run_lines(&[
        "mkdir main:show",
        "put large main:show/f",
        &format!("ln {shared} main:shared"),
        &format!("ln --read-only {shared} main:a"),
        &format!("ln --read-only {shared} main:z"),
        "ln main:show main:shared/cycle",
        "ln main:show/f main:shared/f",
        RECODE_TREE,
        "put small main:show/f",
    ]);
    fixture.grid.assert_contents("main:shared/f", b"small");
}

#[test]
fn log_of_a_copy_has_the_time_of_the_copy() {
    let fixture = Fixture::start();
    let list_times = |target: &str| {
        let log: Value = fixture.run_line(&format!("log {target} --all --json")).expect_json();
        let get_time = |save: &Value| save["time"].as_str().unwrap().to_string();
        Vec::from_iter(log["saves"].as_array().unwrap().iter().map(get_time))
    };
    fixture.run_lines(&["mkdir main:show", "put large main:show/f"]);
    let save_time = list_times("main:show/f").remove(0);
    std::thread::sleep(std::time::Duration::from_secs(1));
    fixture.run_lines(&["cp main:show/f main:copy", "sync main:show main:synced", RECODE_TREE]);
    for target in ["main:copy", "main:synced/f", "main:show/f"] {
        assert!(list_times(target).iter().min().unwrap() > &save_time, "{target}");
    }
}
