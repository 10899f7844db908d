//! One minimal input for each defect that fuzzing has found, or is unlikely to find. None depends
//! on a seed.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::timeout;
use truckee_format::{Ballot, Encoding, FileId, PublicKey, ShareIndex};
use truckee_fuzz::{Verdict, find_target};
use truckee_protocol::{Epoch, FileRequest, Reply, Request};
use truckee_store::{Disk, MemoryDisk, Result, Store, StoreError, StoreOptions};
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Lane, Outcome};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const FILE_ID: FileId = FileId(PublicKey([7; 32]));
/// A frame's checksum, length and format version.
const FRAME_HEADER_BYTES: u64 = 13;
const FIRST_BATCH_OFFSET: u64 = 8192;
const BATCH_HEADER_BYTES: u64 = FRAME_HEADER_BYTES + 44;

/// Returns a disk with one share, which is in the log or in its header.
async fn create_disk(is_checkpointed: bool) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    let store = Store::open(Arc::new(disk.clone()), StoreOptions::build_small()).unwrap();
    let share = store.create_share(FILE_ID, Encoding::default(), ShareIndex(9), Default::default());
    let position = share.unwrap().lock().get_log_position();
    let maintenance = tokio::spawn(store.run());
    store.wait_until_durable(position).await.unwrap();
    if is_checkpointed {
        store.wait_until_checkpointed().await.unwrap();
    }
    maintenance.abort();
    disk
}

fn read_bytes(disk: &MemoryDisk, path: &str, offset: u64, length: u64) -> Vec<u8> {
    let mut bytes = vec![0; length as usize];
    disk.open_file(path).unwrap().read_at(offset, &mut bytes).unwrap();
    bytes
}

fn read_integer(disk: &MemoryDisk, path: &str, offset: u64, length: u64) -> u64 {
    let bytes = read_bytes(disk, path, offset, length);
    bytes.iter().rfold(0, |value, byte| value << 8 | u64::from(*byte))
}

/// Writes `value` at `field_offset` in the content of a frame, and recomputes the checksum.
fn patch_frame(disk: &MemoryDisk, path: &str, offset: u64, field_offset: u64, value: &[u8]) {
    let is_batch = offset >= FIRST_BATCH_OFFSET;
    let seed = if is_batch {
        read_integer(disk, path, FRAME_HEADER_BYTES, 8)
    } else if path == "log" {
        0
    } else {
        offset
    };
    let file = disk.open_file(path).unwrap();
    file.write_at(offset + FRAME_HEADER_BYTES + field_offset, value).unwrap();
    let covered = read_bytes(disk, path, offset + 8, read_integer(disk, path, offset + 8, 4) - 8);
    file.write_at(offset, &xxh3_64_with_seed(&covered, seed).to_le_bytes()).unwrap();
}

fn load_share_index(disk: MemoryDisk) -> Result<Option<ShareIndex>> {
    let store = Store::open(Arc::new(disk), StoreOptions::build_small())?;
    Ok(store.get_share(FILE_ID)?.map(|share| share.get_share_index()))
}

#[test]
fn superblock_with_an_impossible_field_is_skipped() {
    // The ring's size, the start offset and the open position.
    for field_offset in [8, 16, 24] {
        run_simulation(async {
            let disk = create_disk(false).await;
            patch_frame(&disk, "log", 0, field_offset, &[0xff; 8]);
            assert_eq!(load_share_index(disk).unwrap(), Some(ShareIndex(9)));
        });
    }
}

#[test]
fn batch_with_an_impossible_field_counts_as_corrupt() {
    // The first position, the length of the entries and that of the file list.
    for (field_offset, value) in [(8, &[0xff; 8][..]), (8, &[0; 8]), (20, &[1; 4]), (24, &[1; 4])] {
        run_simulation(async {
            let disk = create_disk(false).await;
            patch_frame(&disk, "log", FIRST_BATCH_OFFSET, field_offset, value);
            assert_eq!(load_share_index(disk).unwrap(), None);
        });
    }
}

#[test]
fn header_with_a_share_index_of_n_is_lost() {
    run_simulation(async {
        let disk = create_disk(true).await;
        // It follows the block's kind and stamp, the file identifier, a position and the encoding.
        patch_frame(&disk, "metadata.0", 4096, 9 + 32 + 8 + 7, &[10]);
        assert!(matches!(load_share_index(disk), Err(StoreError::StateLost { .. })));
    });
}

#[test]
fn logged_creation_with_a_share_index_of_n_is_corrupt() {
    run_simulation(async {
        let (disk, offset) = (create_disk(false).await, FIRST_BATCH_OFFSET + BATCH_HEADER_BYTES);
        // It follows the file identifier, the entry's tag and the encoding.
        disk.open_file("log").unwrap().write_at(offset + 32 + 1 + 7, &[10]).unwrap();
        let length = read_integer(&disk, "log", FIRST_BATCH_OFFSET + FRAME_HEADER_BYTES + 20, 4);
        let salt = read_integer(&disk, "log", FRAME_HEADER_BYTES, 8);
        let checksum = xxh3_64_with_seed(&read_bytes(&disk, "log", offset, length), salt);
        patch_frame(&disk, "log", FIRST_BATCH_OFFSET, 28, &checksum.to_le_bytes());
        assert!(matches!(load_share_index(disk), Err(StoreError::Corrupt(_))));
    });
}

#[test]
fn control_record_whose_placement_has_fewer_than_n_members_is_no_share() {
    let target = find_target("control_record").unwrap();
    let mut control = target.build_corpus().remove(0);
    // N follows two format versions, the file identifier, the epoch and k.
    control[2 + 32 + 8 + 1] += 1;
    assert_eq!(target.check_input(&control, None).unwrap().0, Verdict::Rejected);
}

#[test]
fn write_ends_after_a_promise_of_the_highest_ballot() {
    run_simulation(async {
        let grid = SimulatedGrid::start(GridOptions::default());
        let client = grid.create_client();
        let file = client.create_file(Encoding::default(), 0).await.unwrap();
        let key = file.get_capability().get_write_key().unwrap();
        let ballot = Ballot { counter: u64::MAX, writer_id: u128::MAX };
        let ballot = key.get_signing_key().sign_record(ballot).into();
        let request =
            Request::File(key.get_file_id(), FileRequest::Promise { epoch: Epoch(0), ballot });
        for server in grid.list_servers() {
            let (server, key) = (grid.get_server_id(server), Some(key.get_signing_key()));
            let response = client.get_pool().send(server, Lane::Interactive, request.clone(), key);
            response.await.unwrap().unwrap();
        }
        let result = timeout(Duration::from_secs(600), file.write(0, "data")).await;
        assert!(result.unwrap().is_err());
    });
}

#[test]
fn entity_tag_with_white_space_is_malformed() {
    for (headers, expected) in [
        ("If-Match: \"1 2\"", Verdict::Rejected),
        ("If-None-Match: \"1\r\nIf-None-Match: 2\"", Verdict::Rejected),
        ("Range: bytes=99999-\r\nIf-Range: \"1\t2\"", Verdict::Accepted),
    ] {
        let common = "GET /alias/f HTTP/1.1\r\nHost: [::1]\r\nAuthorization: Bearer t";
        let request = format!("{common}\r\n{headers}\r\n\r\n");
        let result = find_target("http").unwrap().check_input(request.as_bytes(), None);
        assert_eq!(result.unwrap().0, expected, "{headers}");
    }
}

#[test]
fn salvage_ignores_a_reported_share_index_beyond_a_share_set() {
    let forge_index = |handler: &dyn Handler, caller: &Caller, request: Request| {
        let response = match handler.handle_request(caller, request) {
            Outcome::Ready(response) => std::future::ready(response).boxed(),
            Outcome::Pending(future) => future,
        };
        let forged = response.map(|mut response| {
            if let Ok(Reply::Share(report)) = &mut response {
                report.share_index = ShareIndex(32);
            }
            response
        });
        Outcome::Pending(forged.boxed())
    };
    run_simulation(async {
        let grid = SimulatedGrid::start(GridOptions::default());
        let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
        let version = file.write(0, "data").await.unwrap().version;
        (0..7).for_each(|server| grid.set_interceptor(server, Some(Arc::new(forge_index))));
        let salvaged = grid.create_client().salvage_file(file.get_capability()).await.unwrap();
        assert_eq!(salvaged.get_version(), version);
    });
}
