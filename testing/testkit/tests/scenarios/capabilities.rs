//! Only a file's writer changes it, and servers never see its plaintext or keys.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use truckee_client::{Capability, Edit, Encoding, Error, File, StreamPosition};
use truckee_format::{
    Signable, Signed, SignedBallot, SignedRoot, SigningKey, StagingId, encode_to_vec,
};
use truckee_protocol::{Epoch, FileRequest, Refusal, Request, StagingStep};
use truckee_store::Disk;
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Lane};

use crate::support::{
    KIB, MIB, RACK_COUNTS, assert_contents, assert_shares_sound, create_filled_file, reopen_file,
    start_grid, write_random_bytes,
};

/// Each request that a server received, with that server's index.
type RequestLog = Arc<Mutex<Vec<(usize, Request)>>>;

fn record_requests(grid: &SimulatedGrid) -> RequestLog {
    let log = RequestLog::default();
    for server in grid.list_servers() {
        let log = log.clone();
        let record_request = move |handler: &dyn Handler, caller: &Caller, request: Request| {
            log.lock().push((server, request.clone()));
            handler.handle_request(caller, request)
        };
        grid.set_interceptor(server, Some(Arc::new(record_request)));
    }
    log
}

/// Returns `content` with the signature of `original`, and with one by the wrong `key`.
fn forge_records<T: Signable + Clone>(
    original: &Signed<T>,
    key: &SigningKey,
    edit: impl FnOnce(&mut T),
) -> [Signed<T>; 2] {
    let mut content = original.content.clone();
    edit(&mut content);
    [Signed::from_parts(content.clone(), original.signature), key.sign_record(content)]
}

/// Returns variants of `request` that would delete, move or block the file if they were obeyed.
fn forge_requests(request: &FileRequest, key: &SigningKey) -> Vec<FileRequest> {
    let epoch = Epoch(0);
    match request {
        FileRequest::Commit { root, .. } | FileRequest::PublishRoot { root, .. } => {
            forge_records(&root.to_signed_record().unwrap(), key, |root| {
                (root.version, root.deleted) = (root.version.get_next(), true);
            })
            .into_iter()
            .map(|root| Arc::new(SignedRoot::from(root)))
            .flat_map(|root| {
                let view = truckee_format::View::Version(root.version);
                [
                    FileRequest::Commit { epoch, root: root.clone() },
                    FileRequest::PublishRoot {
                        epoch,
                        root: root.clone(),
                        siblings: Arc::default(),
                    },
                    FileRequest::Pin { pin_id: 1, root: root.clone() },
                    FileRequest::GetNodes { view, root: Some(root), nodes: Vec::new() },
                ]
            })
            .collect()
        }
        FileRequest::Propose { proposal, payload, .. } => {
            let ballot = Signed::from_parts(proposal.ballot.content, proposal.ballot.signature);
            let ballots = forge_records(&ballot, key, |ballot| ballot.counter = u64::MAX)
                .map(SignedBallot::from);
            let proposals = forge_records(proposal, key, |proposal| proposal.body.deleted = true);
            let build_request = |proposal| FileRequest::Propose {
                cache_lease: None,
                parent_siblings: Arc::default(),
                epoch,
                parent: None,
                proposal: Arc::new(proposal),
                payload: payload.clone(),
                proof_subtrees: Vec::new(),
                expiry_unix_ms: None,
                uses_reserve: false,
            };
            let stage = FileRequest::Stage { staging_id: StagingId(1), step: StagingStep::Begin };
            (ballots.into_iter().map(|ballot| FileRequest::Promise { epoch, ballot }))
                .chain(proposals.map(build_request))
                .chain([stage])
                .collect()
        }
        FileRequest::Create { placement, .. } => forge_records(placement, key, |certificate| {
            certificate.placement.epoch = Epoch(1);
            certificate.placement.members.reverse();
        })
        .map(|forged| FileRequest::InstallPlacement {
            placement: Arc::new(forged),
            previous: Some(placement.clone()),
        })
        .into(),
        _ => Vec::new(),
    }
}

async fn assert_writes_denied(file: &File) {
    let results = [
        file.write(0, "edit").await,
        file.set_size(0).await,
        file.delete().await,
        file.write_stream(StreamPosition::Replace, &b"edit"[..], Edit::new()).await,
    ];
    for result in results {
        assert!(matches!(result, Err(Error::PermissionDenied { .. })), "{result:?}");
    }
}

async fn replay_and_forge_requests(rack_count: usize) {
    let grid = start_grid(rack_count, 0);
    let log = record_requests(&grid);
    let (file, mut model) = create_filled_file(&grid, 16 * KIB).await;
    let writer = reopen_file(&grid, &file).await;
    write_random_bytes(&grid, &writer, &mut model, 100, 5000).await;
    assert_shares_sound(&file).await;
    let (status, locations) = (file.get_status().await.unwrap(), file.list_shares());
    let requests = std::mem::take(&mut *log.lock());

    let (client, capability) = (grid.create_client(), file.get_capability());
    assert_writes_denied(&client.open_file(&capability.to_read().unwrap()).await.unwrap()).await;
    let verifier = client.open_file(&capability.to_verify()).await.unwrap();
    assert_writes_denied(&verifier).await;
    assert!(matches!(verifier.read(0, 1).await, Err(Error::PermissionDenied { .. })));

    let server_pool = grid.get_server_pool(grid.list_holders(&file)[0]).unwrap();
    let mut refused_count = 0;
    for (pool, proof_key) in
        [(client.get_pool(), None), (client.get_pool(), Some(&client.key)), (&server_pool, None)]
    {
        // The newest comes first, so that an obeyed replay would leave an older state behind.
        for (server, request) in requests.iter().rev() {
            let Request::File(file_id, request) = request else { continue };
            let send_request = async |request| {
                let request = Request::File(*file_id, request);
                pool.send(grid.get_server_id(*server), Lane::Interactive, request, proof_key).await
            };
            let response = send_request(request.clone()).await.unwrap();
            if let FileRequest::Create { .. }
            | FileRequest::Promise { .. }
            | FileRequest::Propose { .. } = request
            {
                assert_eq!(response, Err(Refusal::Forbidden));
            }
            for forged in forge_requests(request, &client.key) {
                refused_count += usize::from(send_request(forged).await.unwrap().is_err());
            }
        }
    }
    assert!(refused_count > 100);

    grid.list_servers().into_iter().for_each(|server| grid.start_server(server));
    let reopened = reopen_file(&grid, &file).await;
    assert_eq!(reopened.get_status().await.unwrap(), status);
    assert_contents(&reopened, &model).await;
    assert_shares_sound(&reopened).await;
    assert_eq!(reopened.list_shares(), locations);
    assert_eq!(reopened.write(0, "next").await.unwrap().version, status.version.get_next());
}

#[test]
fn readers_and_servers_cannot_change_a_file() {
    for rack_count in RACK_COUNTS {
        run_simulation(replay_and_forge_requests(rack_count));
    }
}

fn read_whole_disk(disk: &truckee_testkit::MemoryDisk) -> Vec<u8> {
    let read_file = |path: String| {
        let file = disk.open_file(&path).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        [path.into_bytes(), bytes].concat()
    };
    disk.list_paths().into_iter().flat_map(read_file).collect()
}

async fn search_servers_for_secrets(rack_count: usize) {
    const MARKER: &[u8] = b"secret plaintext";
    let grid = start_grid(rack_count, 0);
    let log = record_requests(&grid);
    let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
    let plaintext = MARKER.repeat(4 * MIB as usize / MARKER.len());
    file.write_stream(StreamPosition::Replace, &plaintext[..], Edit::new()).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    file.commit(Edit::new().write(5, MARKER.repeat(999)).set_metadata(MARKER)).await.unwrap();
    assert_shares_sound(&file).await;

    let capability = file.get_capability();
    let Capability::Write(key) = capability else { panic!("expected a write capability") };
    let read_key = blake3::derive_key("truckee/1/read-key", key.expose_secret());
    let texts = [capability.expose_text(), capability.to_read().unwrap().expose_text()];
    let secrets: [&[u8]; 6] = [
        MARKER,
        key.expose_secret(),
        key.get_signing_key().expose_seed(),
        &read_key,
        texts[0].as_bytes(),
        texts[1].as_bytes(),
    ];
    let received = log.lock().iter().flat_map(|(_, request)| encode_to_vec(request)).collect();
    let holders = grid.list_holders(&file);
    let read_disk = |server| (read_whole_disk(&grid.get_disk(server)), holders.contains(&server));
    for (bytes, has_share) in
        grid.list_servers().into_iter().map(read_disk).chain([(received, true)])
    {
        let contains = |needle: &[u8]| memchr::memmem::find(&bytes, needle).is_some();
        assert_eq!(contains(&key.get_file_id().0.0), has_share, "the public file id");
        assert_eq!(secrets.iter().position(|secret| contains(secret)), None);
    }
}

#[test]
fn no_plaintext_or_key_reaches_a_server() {
    for rack_count in RACK_COUNTS {
        run_simulation(search_servers_for_secrets(rack_count));
    }
}
