//! Reads and writes a tree's records through intents. It does no I/O.
//!
//! An intent takes a record's place, and holds its value for each outcome of a transaction. An
//! operation that meets one with an unknown outcome stops with a [`BlockingIntent`].

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use truckee_format::encode_to_vec;

use crate::Error;
use crate::decision::{Outcome, StoredDecision, TransactionId};
use crate::entry::{KeySpace, MoveMarker, Sealer, decode_value, unseal_value};
use crate::page::{DirectoryState, Record};
use crate::tree::{Interruption, Tree, TreeResult};

pub(crate) type Outcomes = BTreeMap<TransactionId, Outcome>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Intent {
    decision: StoredDecision,
    old_value: Option<Vec<u8>>,
    new_value: Option<Vec<u8>>,
    /// Whether `new_value` is sealed with the transaction's commit key.
    is_sealed: bool,
}

impl Intent {
    fn into_value(self, outcome: Outcome) -> crate::Result<Option<Vec<u8>>> {
        match (outcome, self.new_value) {
            (Outcome::Aborted, _) => Ok(self.old_value),
            (Outcome::Committed(key), Some(sealed)) if self.is_sealed => {
                unseal_value(&key.to_read_key(), &sealed).map(Some)
            }
            (Outcome::Committed(_), value) => Ok(value),
        }
    }
}

/// What the caller must deal with before an operation can succeed.
pub(crate) enum BlockingIntent {
    Intent {
        key: Bytes,
        decision: Box<StoredDecision>,
    },
    /// An unfinished rename of format 1.
    Marker {
        name: Vec<u8>,
        marker: MoveMarker,
    },
    /// The operation was planned for entries that have changed since.
    OutdatedPlan,
}

impl fmt::Debug for BlockingIntent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BlockingIntent")
    }
}

impl From<BlockingIntent> for Interruption {
    fn from(blocking_intent: BlockingIntent) -> Self {
        Self::Blocked(blocking_intent)
    }
}

/// Stops the operation, so that it is planned again, unless `is_current`.
pub(crate) fn check_plan(is_current: bool) -> TreeResult<()> {
    if is_current { Ok(()) } else { Err(BlockingIntent::OutdatedPlan.into()) }
}

/// How one operation treats intents.
#[derive(Clone, Default)]
pub(crate) struct IntentContext {
    pub(crate) outcomes: Outcomes,
    /// Whether to read through a *lock*: an intent whose two values are equal.
    pub(crate) ignores_locks: bool,
    /// If set, each write becomes an intent of this transaction.
    pub(crate) decision: Option<StoredDecision>,
    /// Seals the new entries in those intents.
    pub(crate) entry_sealer: Option<Sealer>,
    /// The keys of those intents.
    pub(crate) written_keys: BTreeSet<Bytes>,
}

fn build_state_key() -> Vec<u8> {
    KeySpace::State.build_key(&[])
}

impl Tree<'_> {
    fn resolve_record(&self, record: Record) -> TreeResult<Option<Bytes>> {
        if !record.is_intent {
            return Ok(Some(record.value));
        }
        let intent: Intent = decode_value(&record.value)?;
        let outcome = match self.context.outcomes.get(&intent.decision.id) {
            Some(outcome) => *outcome,
            None if self.context.ignores_locks && intent.old_value == intent.new_value => {
                Outcome::Aborted
            }
            None => Err(BlockingIntent::Intent {
                key: record.key,
                decision: intent.decision.clone().into(),
            })?,
        };
        Ok(intent.into_value(outcome)?.map(Bytes::from))
    }

    pub(crate) fn get_value(&self, key: &[u8]) -> TreeResult<Option<Bytes>> {
        self.get_record(key)?.map_or(Ok(None), |record| self.resolve_record(record))
    }

    /// Returns the first `limit` records after the key `after` that share its first byte.
    pub(crate) fn scan_values(&self, after: &[u8], limit: usize) -> TreeResult<Vec<Record>> {
        self.scan_prefixed_values(&[], after, limit)
    }

    /// Like [`Self::scan_values`], but it stops at the first key that does not start with `prefix`.
    pub(crate) fn scan_prefixed_values(
        &self,
        prefix: &[u8],
        after: &[u8],
        limit: usize,
    ) -> TreeResult<Vec<Record>> {
        let (mut output, mut after) = (Vec::new(), Bytes::copy_from_slice(after));
        loop {
            let missing_count = limit - output.len();
            let mut records = self.scan_records(&after, missing_count)?;
            records.retain(|record| record.key.starts_with(prefix));
            let is_exhausted = records.len() < missing_count;
            for record in records {
                after = record.key.clone();
                let value = self.resolve_record(record)?;
                output.extend(value.map(|value| Record::new(after.clone(), value)));
            }
            if is_exhausted || output.len() == limit {
                return Ok(output);
            }
        }
    }

    pub(crate) fn put_value(&mut self, key: &[u8], value: Vec<u8>) -> TreeResult<()> {
        self.write_value(key, self.get_value(key)?.map(Vec::from), Some(value))
    }

    pub(crate) fn remove_value(&mut self, key: &[u8]) -> TreeResult<()> {
        self.write_value(key, self.get_value(key)?.map(Vec::from), None)
    }

    /// Keeps the record unchanged until the current transaction is decided.
    pub(crate) fn lock_value(&mut self, key: &[u8]) -> TreeResult<()> {
        let value = self.get_value(key)?.map(Vec::from);
        self.write_value(key, value.clone(), value)
    }

    fn write_value(
        &mut self,
        key: &[u8],
        mut old_value: Option<Vec<u8>>,
        new_value: Option<Vec<u8>>,
    ) -> TreeResult<()> {
        let Some(decision) = self.context.decision.clone() else {
            return self.store_value(key, new_value);
        };
        // The caller has read the key, so an intent here is an earlier write of this transaction.
        if let Some(record) = self.get_record(key)?.filter(|record| record.is_intent) {
            old_value = decode_value::<Intent>(&record.value)?.old_value;
        }
        let is_changed_entry = key.starts_with(&[KeySpace::Name as u8]) && old_value != new_value;
        let (new_value, is_sealed) = match (&self.context.entry_sealer, new_value) {
            (Some(sealer), Some(entry)) if is_changed_entry => {
                (Some(sealer.seal_value(&entry)), true)
            }
            (_, value) => (value, false),
        };
        let (key, intent) =
            (Bytes::copy_from_slice(key), Intent { decision, old_value, new_value, is_sealed });
        self.context.written_keys.insert(key.clone());
        self.put_record(Record { key, value: encode_to_vec(&intent).into(), is_intent: true })
    }

    fn store_value(&mut self, key: &[u8], value: Option<Vec<u8>>) -> TreeResult<()> {
        match value {
            Some(value) => self.put_record(Record::new(Bytes::copy_from_slice(key), value.into())),
            None => self.remove_record(key),
        }
    }

    /// Replaces the intent of the transaction `id` at `key`, if it is still there, with its value.
    pub(crate) fn apply_intent(
        &mut self,
        key: &[u8],
        id: TransactionId,
        outcome: Outcome,
    ) -> TreeResult<()> {
        let record = self.get_record(key)?.filter(|record| record.is_intent);
        let intent = record.map(|record| decode_value::<Intent>(&record.value)).transpose()?;
        let Some(intent) = intent.filter(|intent| intent.decision.id == id) else { return Ok(()) };
        self.has_changed_names |= outcome.is_committed()
            && key.starts_with(&[KeySpace::Name as u8])
            && intent.old_value != intent.new_value;
        let mut value = intent.into_value(outcome)?;
        if key == build_state_key() {
            self.set_header_state(decode_value(&value.take().unwrap_or_default())?)?;
        }
        self.store_value(key, value)
    }

    pub(crate) fn get_state(&self) -> TreeResult<DirectoryState> {
        match self.get_header_state()? {
            DirectoryState::InIntent => {
                Ok(decode_value(&self.get_value(&build_state_key())?.unwrap_or_default())?)
            }
            state => Ok(state),
        }
    }

    pub(crate) fn set_state(&mut self, state: DirectoryState) -> TreeResult<()> {
        let old_state = self.get_state()?;
        if self.context.decision.is_none() {
            return self.set_header_state(state);
        }
        let [old_value, new_value] = [old_state, state].map(|state| Some(encode_to_vec(&state)));
        self.write_value(&build_state_key(), old_value, new_value)?;
        self.set_header_state(DirectoryState::InIntent)
    }

    pub(crate) fn check_active(&self) -> TreeResult<()> {
        match self.get_state()? {
            DirectoryState::Active => Ok(()),
            _ => Err(Error::Removed.into()),
        }
    }
}
