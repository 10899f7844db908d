//! A one-server grid and a scriptable handler.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use truckee_format::{
    FileId, RangeData, RecordRun, SegmentRange, SigningKey, StagingId, Version, View,
};
use truckee_protocol::{
    Credential, FileRequest, Reply, Request, Response, Role, Roster, ServerEntry, ServerId,
    ServerState, SignedCredential, SignedRoster, StagingStep, VerifiedRoster,
};
use truckee_transport::{
    Caller, Handler, MemoryNetwork, NoticeSender, Outcome, Pool, PoolOptions, RosterCell,
};

pub const AUTHORITY: u8 = 1;
pub const SERVER: u8 = 2;
pub const CLIENT: u8 = 3;
pub const FILE: u8 = 4;
pub const OTHER: u8 = 5;

pub fn create_key(seed: u8) -> Arc<SigningKey> {
    Arc::new(SigningKey::from_seed([seed; 32]))
}

pub fn get_server_id() -> ServerId {
    ServerId(create_key(SERVER).get_public_key())
}

pub fn create_entry(seed: u8, address: &str) -> ServerEntry {
    ServerEntry {
        id: ServerId(create_key(seed).get_public_key()),
        name: format!("server-{seed}"),
        address: address.into(),
        rack: "rack".into(),
        state: ServerState::Active,
        weight: 1,
        host: None,
    }
}

pub fn sign_roster(serial: u64, edit: impl FnOnce(&mut Roster)) -> SignedRoster {
    let servers = vec![create_entry(SERVER, "memory:1")];
    let mut roster = Roster { serial, servers, revoked_keys: Vec::new(), feature_level: 0 };
    edit(&mut roster);
    create_key(AUTHORITY).sign_record(roster)
}

pub fn create_cell(signed: SignedRoster) -> RosterCell {
    RosterCell::new(VerifiedRoster::new(create_key(AUTHORITY).get_public_key(), signed).unwrap())
}

pub fn issue_credential(signer: u8, holder: u8, role: Role) -> Option<SignedCredential> {
    let key = create_key(holder).get_public_key();
    Some(create_key(signer).sign_record(Credential::new(key, role, "test")))
}

pub fn create_file_request(request: FileRequest) -> Request {
    static FILE_ID: LazyLock<FileId> = LazyLock::new(|| FileId(create_key(FILE).get_public_key()));
    Request::File(*FILE_ID, request)
}

pub fn create_pattern(byte_count: usize) -> Vec<u8> {
    (0..byte_count).map(|index| (index % 251) as u8).collect()
}

/// Returns a request that carries `byte_count` bytes.
pub fn create_upload(byte_count: usize) -> Request {
    let run = RecordRun { first_segment: 0, records: create_pattern(byte_count).into() };
    create_file_request(FileRequest::Stage {
        staging_id: StagingId(1),
        step: StagingStep::Append(run),
    })
}

pub fn create_read(segment_count: u64) -> Request {
    let (view, range) = (View::Version(Version(1)), SegmentRange::new(0, segment_count));
    create_file_request(FileRequest::ReadRange {
        view,
        root: None,
        range,
        omissions: Default::default(),
    })
}

pub fn create_range_reply(byte_count: usize) -> Response {
    Ok(Reply::Range(RangeData { records: create_pattern(byte_count).into(), ..Default::default() }))
}

/// Returns an upload's bytes, and `Done` for any other request.
pub fn echo_request(request: &Request) -> Outcome {
    Outcome::Ready(Ok(match request {
        Request::File(_, FileRequest::Stage { step: StagingStep::Append(run), .. }) => {
            Reply::Range(RangeData { records: run.records.clone(), ..Default::default() })
        }
        _ => Reply::Done,
    }))
}

type Responder = Box<dyn Fn(&Request) -> Outcome + Send + Sync>;

/// Records every request, and answers it with a closure.
pub struct RecordingHandler {
    pub calls: Mutex<Vec<(Caller, Request)>>,
    responder: Responder,
    /// It numbers the connections.
    notices: NoticeSender,
}

impl RecordingHandler {
    pub fn new(responder: impl Fn(&Request) -> Outcome + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            calls: Mutex::default(),
            responder: Box::new(responder),
            notices: NoticeSender::default(),
        })
    }

    pub fn count_calls(&self) -> usize {
        self.calls.lock().len()
    }
}

impl Handler for RecordingHandler {
    fn handle_request(&self, caller: &Caller, request: Request) -> Outcome {
        let outcome = (self.responder)(&request);
        self.calls.lock().push((*caller, request));
        outcome
    }

    fn get_notice_sender(&self) -> NoticeSender {
        self.notices.clone()
    }
}

pub fn reply_after(delay: Duration, response: Response) -> Outcome {
    Outcome::Pending(tokio::time::sleep(delay).map(|()| response).boxed())
}

/// A server on a memory network.
pub struct Grid {
    pub network: MemoryNetwork,
    pub roster: RosterCell,
    pub handler: Arc<RecordingHandler>,
}

impl Grid {
    pub fn new(responder: impl Fn(&Request) -> Outcome + Send + Sync + 'static) -> Self {
        let roster = create_cell(sign_roster(1, |_| {}));
        let grid = Self {
            network: MemoryNetwork::new(),
            roster,
            handler: RecordingHandler::new(responder),
        };
        grid.start_server();
        grid
    }

    pub fn start_server(&self) {
        self.network.add_server(get_server_id(), self.roster.clone(), self.handler.clone());
    }

    pub fn create_pool_for(&self, key: u8, credential: Option<SignedCredential>) -> Pool {
        let network = self.network.create_endpoint(create_key(key).get_public_key());
        Pool::new(network, credential, create_cell(sign_roster(1, |_| {})), PoolOptions::default())
    }

    pub fn create_pool(&self) -> Pool {
        self.create_pool_for(CLIENT, issue_credential(AUTHORITY, CLIENT, Role::Client))
    }
}
