//! Mutated replies to the real client, manager and catch-up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use truckee_format::encode_to_vec;
use truckee_protocol::{Request, Response};
use truckee_testkit::{Interceptor, SimulatedGrid};

use crate::Verdict;
use crate::choices::Choices;
use crate::fixture::{CONTENTS, FILES, SERVER_COUNT, intercept_responses, run_with_timeout};
use crate::mutation::{MUTATION_SCRIPT_BYTES, mutate_value};
use crate::workload::{assert_servers_running, read_contents, run_operation};

pub(super) const OPERATION_SCRIPT_BYTES: usize = 32;

type Exchanges = &'static [(Request, Response)];

/// Returns the tags of a request's variants.
pub(super) fn get_request_kind(request: &Request) -> (u8, Option<u8>) {
    match request {
        Request::File(_, file_request) => (0, Some(encode_to_vec(file_request)[0])),
        _ => (encode_to_vec(request)[0], None),
    }
}

fn mutate_response(exchanges: Exchanges, response: &mut Response, choices: &mut Choices) {
    match choices.choose_one_in(6) {
        true => *response = exchanges[choices.choose_index(exchanges.len())].1.clone(),
        false => mutate_value(response, choices),
    }
}

/// Mutates one response in `period`, until `script` is exhausted.
fn create_varying_mutator(
    exchanges: Exchanges,
    script: &[u8],
    period: usize,
) -> Arc<dyn Interceptor> {
    let script = Arc::new(Mutex::new(script.to_vec()));
    intercept_responses(move |_, mut response| {
        let mut script = script.lock();
        let mut choices = Choices(&script);
        if choices.choose_one_in(period) {
            mutate_response(exchanges, &mut response, &mut choices);
        }
        *script = choices.0.to_vec();
        response
    })
}

/// Applies the same mutation to every response to some kinds of request, so that the liars agree.
fn create_constant_mutator(exchanges: Exchanges, mut script: Choices) -> Arc<dyn Interceptor> {
    let kinds: BTreeSet<_> = exchanges.iter().map(|it| get_request_kind(&it.0)).collect();
    let mut scripts = BTreeMap::new();
    for kind in kinds {
        if script.choose_one_in(3) {
            scripts.insert(kind, script.split_script(MUTATION_SCRIPT_BYTES).0.to_vec());
        }
    }
    let scripts = Arc::new(scripts);
    intercept_responses(move |request, mut response| {
        if let Some(script) = scripts.get(&get_request_kind(request)) {
            mutate_response(exchanges, &mut response, &mut Choices(script));
        }
        response
    })
}

/// Makes some servers mutate their responses by `script`, or substitute those of `exchanges`.
pub(super) fn install_liars(
    grid: &SimulatedGrid,
    exchanges: Exchanges,
    script: Choices,
    choices: &mut Choices,
) {
    let mutator = match choices.choose_one_in(2) {
        true => create_constant_mutator(exchanges, script),
        false => create_varying_mutator(exchanges, script.0, choices.choose_item(&[2, 3, 8, 16])),
    };
    let first_liar = choices.choose_index(SERVER_COUNT);
    for index in 0..choices.choose_item(&[1, 2, 4, SERVER_COUNT]) {
        grid.set_interceptor((first_liar + index) % SERVER_COUNT, Some(mutator.clone()));
    }
}

/// Any number of servers may lie, so an operation may fail, but no read may return wrong data.
/// Accepted if every operation succeeds.
pub(super) fn mutate_replies(script: &[u8]) -> Verdict {
    run_with_timeout(async {
        let grid = FILES.image.start_grid();
        let mut script = Choices(script);
        let mut choices = script.split_script(OPERATION_SCRIPT_BYTES);
        install_liars(&grid, &FILES.exchanges, script, &mut choices);
        let Ok(file) = grid.create_client().open_file(&FILES.capability).await else {
            return Verdict::Rejected;
        };
        let mut is_successful = true;
        for _ in 0..3 {
            // A server that misses an operation has to catch up, or is replaced by the manager.
            if choices.choose_one_in(2) {
                grid.kill_server(choices.choose_index(SERVER_COUNT));
            }
            is_successful &= run_operation(&grid, &file, &mut choices).await.is_ok();
            grid.start_stopped_servers();
        }
        let contents = read_contents(&grid, &FILES.capability).await.ok();
        assert!(contents.iter().all(|contents| contents == CONTENTS), "a read returned wrong data");
        assert_servers_running(&grid);
        (is_successful && contents.is_some()).into()
    })
}
