//! Checks that a server never signs a position on one store once another has been able to take shares.
//!
//! - The server may stop at any step, and start without a record on either of two stores.
//! - A witness may lose power at any step, and then holds what it has saved. A reply may be lost.
//! - A faulty witness lies or was reinstalled: it confirms each position, and reports none.

use std::collections::HashSet;

use truckee_format::PublicKey;
use truckee_protocol::ServerId;
use truckee_protocol::machine::first_start::{FirstStart, HeldPosition, StoreStatus};

use crate::hashed::compute_hash;

/// An unsafe variant of the first start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FirstStartMutation {
    /// A witness confirms a first position before it has saved it.
    ReplyBeforeSave,
    /// A store takes shares before its witnesses have confirmed a position.
    SharesBeforeRegistration,
}

/// The witnesses of one exploration.
#[derive(Clone, Copy, Debug)]
pub struct FirstStartScenario {
    /// The number of witnesses.
    pub witness_count: u8,
    /// The number of those that are faulty.
    pub faulty_count: usize,
    /// The unsafe variant to run, if any.
    pub mutation: Option<FirstStartMutation>,
}

#[derive(Clone, Default, Hash)]
struct FirstStartState {
    store_index: usize,
    machine: FirstStart,
    /// The store whose position each witness has saved.
    saved_stores: Vec<Option<usize>>,
    store_with_shares: Option<usize>,
}

impl FirstStartScenario {
    fn list_successors(&self, state: &FirstStartState) -> Vec<FirstStartState> {
        let witnesses =
            Vec::from_iter((0..self.witness_count).map(|it| ServerId(PublicKey([it; 32]))));
        let restart_server = |store_index| FirstStartState {
            store_index,
            machine: FirstStart::default(),
            ..state.clone()
        };
        let mut successors = vec![state.clone(), restart_server(0), restart_server(1)];
        successors[0].machine.finish_round(&witnesses, |_| ());
        let sent_store = state.machine.get_status().permits_signing().then_some(state.store_index);
        for (index, witness) in witnesses.into_iter().enumerate() {
            let (mut next, held_store) = (state.clone(), state.saved_stores[index].or(sent_store));
            // A power loss directly after the reply leaves the least behind.
            if index >= self.faulty_count
                && self.mutation != Some(FirstStartMutation::ReplyBeforeSave)
            {
                next.saved_stores[index] = held_store;
            }
            successors.push(next.clone());
            let held = match held_store {
                None => HeldPosition::Absent,
                Some(store_index) if store_index == state.store_index => HeldPosition::OfThisStore,
                Some(_) => HeldPosition::OfAnotherStore,
            };
            next.machine.handle_reply(witness, held);
            successors.push(next);
        }
        successors
    }

    /// Returns the number of states in which a store takes shares, or `None` if the server can then sign a
    /// position on the other store.
    pub fn explore_all_states(&self) -> Option<usize> {
        let saved_stores = vec![None; self.witness_count.into()];
        let mut states = vec![FirstStartState { saved_stores, ..Default::default() }];
        let (mut fingerprints, mut serving_count) = (HashSet::new(), 0);
        while let Some(mut state) = states.pop() {
            let status = state.machine.get_status();
            if status.permits_signing() {
                state.store_with_shares.is_none_or(|it| it == state.store_index).then_some(())?;
                if status == StoreStatus::Established
                    || self.mutation == Some(FirstStartMutation::SharesBeforeRegistration)
                {
                    state.store_with_shares = Some(state.store_index);
                    serving_count += 1;
                }
            }
            let successors = self.list_successors(&state).into_iter();
            states.extend(successors.filter(|it| fingerprints.insert(compute_hash(it))));
        }
        Some(serving_count)
    }
}
