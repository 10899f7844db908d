//! What a client's disk cache saves, and that no state of it changes a result.

use tempfile::TempDir;
use truckee_client::{Edit, Error};
use truckee_disk_cache::DiskCache;
use truckee_format::{Capability, ReadKey};
use truckee_testkit::run_simulation;

use super::*;

/// Opens the file as a new process would.
async fn open_with_cache(
    fixture: &Fixture,
    directory: &TempDir,
    capacity_bytes: Option<u64>,
) -> (File, Arc<DiskCache>) {
    let client = fixture.create_client(Role::Client, Vec::new());
    let cache = DiskCache::open(directory.path(), capacity_bytes).unwrap();
    client.set_disk_cache(cache.clone());
    (fixture.open_read_only(&client).await, cache)
}

/// Returns the servers' share of a new process's read: pinned, or with a round for each `call_bytes`.
async fn measure_reopening(fixture: &Fixture, directory: &TempDir, call_bytes: Option<u64>) -> f64 {
    let read_file = async {
        let (file, cache) = open_with_cache(fixture, directory, None).await;
        match call_bytes {
            Some(call_bytes) => fixture.verify_with_rounds(&file, call_bytes).await,
            None => fixture.verify_pinned(&file).await,
        }
        cache.flush_stores().await;
    };
    fixture.measure_server_ratio(read_file).await
}

#[test]
fn reopening_moves_one_percent_also_after_small_edits() {
    for call_bytes in [None, Some(MIB), Some(1_000_000), Some(4 * MIB)] {
        run_simulation(async {
            let (mut fixture, directory) =
                (Fixture::start(32 * MIB + 5).await, TempDir::new().unwrap());
            let cold_ratio = measure_reopening(&fixture, &directory, call_bytes).await;
            assert!((1.0..1.2).contains(&cold_ratio), "{cold_ratio}");
            for edit_offset in [None, Some(0), Some(7 * MIB - 1), Some(32 * MIB - 4091)] {
                if let Some(offset) = edit_offset {
                    fixture.edit_file(offset, 4096).await;
                }
                let ratio = measure_reopening(&fixture, &directory, call_bytes).await;
                println!(
                    "call_bytes = {call_bytes:?}, edit_offset = {edit_offset:?}: {ratio:.4} after {cold_ratio:.3}"
                );
                assert!(ratio < 0.01);
            }
        });
    }
}

#[test]
fn damaged_cache_is_bypassed_and_then_refilled() {
    type Damage = fn(Vec<u8>, &[u8]) -> Vec<u8>;
    let damages: [Damage; 7] = [
        |bytes, _| {
            bytes
                .iter()
                .enumerate()
                .map(|(index, byte)| byte ^ u8::from(index % 9973 == 0))
                .collect()
        },
        |bytes, _| bytes[..bytes.len() / 2].to_vec(),
        |bytes, _| vec![0; bytes.len()],
        |bytes, _| vec![1; bytes.len()],
        |bytes, _| vec![255; bytes.len()],
        // One slot of the default encoding, so that valid records lie at other positions.
        |bytes, _| bytes.into_iter().skip(3 * 1505).collect(),
        |_, other_bytes| other_bytes.to_vec(),
    ];
    run_simulation(async {
        let (fixture, directory) = (Fixture::start(9 * MIB).await, TempDir::new().unwrap());
        measure_reopening(&fixture, &directory, None).await;
        for (index, damage_file) in damages.into_iter().enumerate() {
            let paths = list_cache_files(directory.path());
            let contents = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
            for (index, path) in paths.iter().enumerate() {
                fs::write(
                    path,
                    damage_file(contents[index].clone(), &contents[(index + 1) % paths.len()]),
                )
                .unwrap();
            }
            let call_bytes = index.is_multiple_of(2).then_some(MIB);
            assert!(
                measure_reopening(&fixture, &directory, call_bytes).await > 0.3,
                "damage {index}"
            );
            assert!(
                measure_reopening(&fixture, &directory, call_bytes).await < 0.01,
                "damage {index}"
            );
        }
    });
}

#[test]
fn running_process_refills_a_deleted_directory() {
    run_simulation(async {
        let (fixture, directory) = (Fixture::start(4 * MIB).await, TempDir::new().unwrap());
        let (file, cache) = open_with_cache(&fixture, &directory, None).await;
        for _ in 0..2 {
            fs::remove_dir_all(&directory).unwrap();
            fixture.verify_pinned(&file).await;
            cache.flush_stores().await;
        }
        assert!(fixture.measure_server_ratio(fixture.verify_pinned(&file)).await < 0.01);
    });
}

#[test]
fn processes_that_share_a_full_cache_keep_its_size_and_the_newest_data() {
    run_simulation(async {
        let (fixture, directory) = (Fixture::start(48 * MIB).await, TempDir::new().unwrap());
        let first = open_with_cache(&fixture, &directory, Some(16 * MIB)).await;
        let processes = [first, open_with_cache(&fixture, &directory, None).await];
        for (index, expected) in fixture.contents.chunks(MIB as usize).enumerate() {
            let (file, cache) = &processes[index % 2];
            assert!(file.read(index as u64 * MIB, MIB).await.unwrap().data == expected);
            cache.flush_stores().await;
            assert!(measure_used_bytes(directory.path()) <= 16 * MIB);
        }
        assert!(fixture.measure_server_ratio(processes[0].0.read(47 * MIB, MIB)).await < 0.001);
        tokio::join!(
            fixture.verify_pinned(&processes[0].0),
            fixture.verify_pinned(&processes[1].0)
        );
    });
}

#[test]
fn cache_holds_no_plaintext_and_serves_no_wrong_key() {
    run_simulation(async {
        let (fixture, directory) = (Fixture::start(MIB).await, TempDir::new().unwrap());
        measure_reopening(&fixture, &directory, None).await;
        assert!(measure_used_bytes(directory.path()) > MIB);
        for path in list_cache_files(directory.path()) {
            assert_eq!(path.metadata().unwrap().mode() & 0o077, 0);
            let bytes = fs::read(path).unwrap();
            assert!(
                fixture
                    .contents
                    .chunks(4096)
                    .all(|it| memchr::memmem::find(&bytes, &it[..16]).is_none())
            );
        }
        let client = fixture.create_client(Role::Client, Vec::new());
        client.set_disk_cache(DiskCache::open(directory.path(), None).unwrap());
        let capability = Capability::Read(
            fixture.writer.get_capability().get_file_id(),
            ReadKey::from_secret([1; 32]),
        );
        let file = client.open_file(&capability).await.unwrap();
        for _ in 0..2 {
            assert!(matches!(file.read(0, MIB).await, Err(Error::WrongKey)));
        }
    });
}

#[test]
fn file_that_is_being_edited_is_not_stored() {
    run_simulation(async {
        let (mut fixture, directory) = (Fixture::start(16 * MIB).await, TempDir::new().unwrap());
        let (file, cache) = open_with_cache(&fixture, &directory, None).await;
        for index in 0..64 {
            fixture.edit_file(index * 4096, 4096).await;
            file.read(index * MIB / 4, MIB / 4).await.unwrap();
        }
        cache.flush_stores().await;
        assert!(measure_used_bytes(directory.path()) < 2 * MIB);
        sleep(11 * SECOND).await;
        fixture.verify_pinned(&file).await;
        cache.flush_stores().await;
        assert!(measure_used_bytes(directory.path()) > 16 * MIB);
    });
}

#[test]
fn random_reads_of_old_and_new_versions_match_a_byte_model() {
    let encodings = [(3, 10, 4096), (5, 12, 65_536), (3, 10, 1 << 20)];
    for (needed_count, total_count, segment_bytes) in encodings {
        run_simulation(async {
            let encoding = Encoding::new(needed_count, total_count, 2, segment_bytes).unwrap();
            let mut fixture = Fixture::start_with_encoding(6 * MIB, encoding).await;
            let (directory, mut random) = (TempDir::new().unwrap(), fixture.grid.fork_generator());
            let (old_file, _) = open_with_cache(&fixture, &directory, None).await;
            let (old_reader, old_contents) =
                (old_file.pin_latest().await.unwrap(), fixture.contents.clone());
            for step in 0..60 {
                let mut choose_range = || {
                    let (offset, max_length) = (
                        random.generate_in(0..=4 * MIB),
                        random.choose_item(&[9000, MIB / 4, 2 * MIB]),
                    );
                    (offset, random.generate_in(1..=max_length) as usize)
                };
                let (offset, length) = choose_range();
                if step % 10 == 9 {
                    fixture.writer.commit(Edit::new().set_size(offset)).await.unwrap();
                    fixture.writer.commit(Edit::new().set_size(6 * MIB)).await.unwrap();
                    fixture.contents[offset as usize..].fill(0);
                } else {
                    fixture.edit_file(offset, length).await;
                }
                let (file, _) = open_with_cache(&fixture, &directory, None).await;
                for _ in 0..4 {
                    let (offset, length) = choose_range();
                    let (new, old) = tokio::join!(
                        file.read(offset, length as u64),
                        old_reader.read(offset, length as u64)
                    );
                    assert!(
                        new.unwrap().data == fixture.contents[offset as usize..][..length],
                        "step {step}"
                    );
                    assert!(
                        old.unwrap() == old_contents[offset as usize..][..length],
                        "step {step}"
                    );
                }
            }
        });
    }
}
