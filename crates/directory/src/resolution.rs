//! Runs operations on one directory, and resolves the intents that they meet.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use truckee_client::Version;

use crate::backoff::CONTENTION_TIMEOUT;
use crate::decision::{DECISION_TIMEOUT, Decision, Outcome, StoredDecision, TransactionId};
use crate::entry::Sealer;
use crate::intent::{BlockingIntent, IntentContext, Outcomes};
use crate::tree::{Interruption, Tree, TreeResult};
use crate::{Directory, Error, Result};

/// How often a read starts again because a transaction may have committed after the version that it
/// read. Beyond that, each name in a listing is current, but not all at the same instant.
const MAX_READ_RESTARTS: u32 = 16;
/// How often a read starts again because servers have dropped its version, as they can during a wait for a decision.
const MAX_SUPERSEDED_READS: u32 = 4;

/// Runs `operation` in `context`. At a blocking intent, `tree` is unchanged.
fn catch_blocking_intent<T>(
    tree: &mut Tree,
    context: &IntentContext,
    operation: impl Fn(&mut Tree) -> TreeResult<T>,
) -> TreeResult<Result<T, BlockingIntent>> {
    let mut attempt = tree.clone();
    attempt.context = context.clone();
    let output = match operation(&mut attempt) {
        Err(Interruption::Blocked(blocking_intent)) => return Ok(Err(blocking_intent)),
        result => result?,
    };
    attempt.context = IntentContext::default();
    *tree = attempt;
    Ok(Ok(output))
}

impl Directory {
    /// Runs `operation` on the latest committed state. It waits for no transaction.
    pub(crate) async fn read_tree<T>(
        &self,
        operation: impl Fn(&Tree) -> TreeResult<T>,
    ) -> Result<T> {
        Ok(self.read_versioned_tree(operation).await?.1)
    }

    /// Like [`Self::read_tree`], and also returns the directory's version.
    pub(crate) async fn read_versioned_tree<T>(
        &self,
        operation: impl Fn(&Tree) -> TreeResult<T>,
    ) -> Result<(Version, T)> {
        self.run_read(ReadMode::Committed, operation).await
    }

    /// Like [`Self::read_tree`], but first decides each transaction that it meets, except `own_id`.
    pub(crate) async fn read_settled_tree<T>(
        &self,
        own_id: Option<TransactionId>,
        operation: impl Fn(&Tree) -> TreeResult<T>,
    ) -> Result<T> {
        Ok(self.run_read(ReadMode::Settled { own_id }, operation).await?.1)
    }

    async fn run_read<T>(
        &self,
        mode: ReadMode,
        operation: impl Fn(&Tree) -> TreeResult<T>,
    ) -> Result<(Version, T)> {
        let store = &self.shared.store;
        let mut final_outcomes = Outcomes::new();
        if let ReadMode::Settled { own_id: Some(id) } = mode {
            final_outcomes.insert(id, Outcome::Aborted);
        }
        let (mut restart_count, mut superseded_count) = (0, 0);
        loop {
            let snapshot = store
                .validate_snapshot(self.uses_cache_leases && mode == ReadMode::Committed)
                .await?;
            let version = snapshot.get_version();
            let mut context = IntentContext {
                outcomes: final_outcomes.clone(),
                ignores_locks: mode == ReadMode::Committed,
                ..IntentContext::default()
            };
            loop {
                let read = |mut tree: Tree| {
                    catch_blocking_intent(&mut tree, &context, |tree| operation(tree))
                };
                let blocking_intent = match snapshot.run_operation(read).await {
                    Ok(Ok(output)) => return Ok((version, output)),
                    Ok(Err(blocking_intent)) => blocking_intent,
                    Err(error)
                        if superseded_count < MAX_SUPERSEDED_READS
                            && store.is_superseded(&error, version) =>
                    {
                        superseded_count += 1;
                        break;
                    }
                    Err(error) => return Err(error),
                };
                let is_marker = matches!(blocking_intent, BlockingIntent::Marker { .. });
                let (id, outcome) = Box::pin(self.resolve_for_read(blocking_intent, mode)).await?;
                // A transaction that is undecided now was undecided when the snapshot was current.
                context.outcomes.insert(id, outcome.unwrap_or(Outcome::Aborted));
                final_outcomes.extend(outcome.map(|outcome| (id, outcome)));
                let is_committed = outcome.is_some_and(Outcome::is_committed);
                if is_marker || (is_committed && restart_count < MAX_READ_RESTARTS) {
                    restart_count += 1;
                    break;
                }
            }
        }
    }

    async fn resolve_for_read(
        &self,
        blocking_intent: BlockingIntent,
        mode: ReadMode,
    ) -> Result<(TransactionId, Option<Outcome>)> {
        match (blocking_intent, mode) {
            (BlockingIntent::Intent { decision, .. }, _)
                if let Some(live_client) = self.directories.get_client().get_live_client() =>
            {
                Ok((decision.id, Some(self.read_snapshot_outcome(&decision, live_client).await?)))
            }
            (BlockingIntent::Intent { key, decision }, ReadMode::Committed) => {
                let outcome = match decision.open_decision(self).await? {
                    Some(decision) => decision.read_outcome().await?,
                    None => Some(Outcome::Aborted),
                };
                if let Some(outcome) = outcome.filter(|_| self.is_writable()) {
                    // If the coordinator is dead, this spares later reads the detour.
                    let (directory, id) = (self.clone(), decision.id);
                    tokio::spawn(async move {
                        sleep(DECISION_TIMEOUT).await;
                        let _ = directory.apply_intents([key].into(), id, outcome).await;
                    });
                }
                Ok((decision.id, outcome))
            }
            (BlockingIntent::Intent { key, decision }, ReadMode::Settled { own_id }) => {
                // Two transactions that hold intents may wait for each other. The lower id wins.
                let has_priority =
                    decision.has_record() && own_id.is_some_and(|id| id < decision.id);
                let timeout = if has_priority { Duration::ZERO } else { DECISION_TIMEOUT };
                Ok((decision.id, Some(self.settle_intent(key, &decision, timeout, None).await?)))
            }
            (BlockingIntent::Marker { name, marker }, _) => {
                if self.is_writable()
                    && self.directories.get_client().get_snapshot().is_none()
                    && self.get_root().unseal_destination(&marker).is_some()
                {
                    self.settle_marker(&name, &marker, &self.get_root()).await?;
                }
                Ok((marker.move_id, Some(Outcome::Aborted)))
            }
            (BlockingIntent::OutdatedPlan, _) => unreachable!("a read has no plan"),
        }
    }

    /// Waits up to `timeout` for the intent's transaction, aborts it otherwise, and applies the intent.
    /// `own` is the transaction that the intent blocks, if any.
    async fn settle_intent(
        &self,
        key: Bytes,
        stored: &StoredDecision,
        timeout: Duration,
        own: Option<&Decision>,
    ) -> Result<Outcome> {
        let settle = async {
            let outcome = match (stored.open_decision(self).await?, own) {
                (Some(decision), Some(own)) => {
                    decision.force_rival_outcome(&self.directories, timeout, own).await?
                }
                (Some(decision), None) => {
                    decision.force_outcome(&self.directories, timeout).await?
                }
                (None, _) => Outcome::Aborted,
            };
            self.apply_intents([key].into(), stored.id, outcome).await.map(|()| outcome)
        };
        settle.await.map_err(Error::into_definite)
    }

    /// Replaces the remaining intents of the transaction `id` at `keys` with their final values.
    pub(crate) async fn apply_intents(
        &self,
        keys: BTreeSet<Bytes>,
        id: TransactionId,
        outcome: Outcome,
    ) -> Result<()> {
        let apply = move |tree: &mut Tree| {
            keys.iter().try_for_each(|key| tree.apply_intent(key, id, outcome))
        };
        match self.change_pages(apply).await {
            // A directory that is being purged keeps its intents, and is read through them.
            Err(Error::Removed) => Ok(()),
            result => result,
        }
    }

    async fn change_pages<T: Send + Sync + 'static>(
        &self,
        change: impl Fn(&mut Tree) -> TreeResult<T> + Send + Sync + 'static,
    ) -> Result<T> {
        match self.ignores_freeze {
            true => Box::pin(self.shared.store.change_purge_progress(change)).await,
            false => self.shared.store.change_tree(change).await,
        }
    }

    /// Applies `change` as one version.
    pub(crate) async fn apply_change<T: Send + Sync + 'static>(
        &self,
        change: impl Fn(&mut Tree) -> TreeResult<T> + Clone + Send + Sync + 'static,
    ) -> Result<T> {
        self.run_change(None, change).await?.ok_or(Error::Contended { attempt_count: 1 })
    }

    /// Stores the writes of `change` as intents, and returns their keys. `None` is an outdated plan.
    pub(crate) async fn write_intents(
        &self,
        decision: &Decision,
        change: impl Fn(&mut Tree) -> TreeResult<()> + Clone + Send + Sync + 'static,
    ) -> Result<Option<BTreeSet<Bytes>>> {
        let change =
            move |tree: &mut Tree| change(tree).map(|()| tree.context.written_keys.clone());
        self.run_change(Some(decision), change).await.map_err(Error::into_definite)
    }

    /// Settles whatever blocks `change`, and commits it. Returns `None` if its plan is outdated.
    pub(crate) async fn run_change<T: Send + Sync + 'static>(
        &self,
        decision: Option<&Decision>,
        change: impl Fn(&mut Tree) -> TreeResult<T> + Clone + Send + Sync + 'static,
    ) -> Result<Option<T>> {
        let mut context = IntentContext::default();
        if let Some(decision) = decision {
            let (key, entropy) = (decision.commit_key, self.get_entropy());
            context.outcomes.insert(decision.id, key.map_or(Outcome::Aborted, Outcome::Committed));
            context.entry_sealer =
                key.map(|key| Sealer::from_key(key.to_read_key(), entropy.clone()));
            context.decision = Some(decision.to_stored(self.get_sealer()?)?);
        }
        let (deadline, mut attempt_count) = (Instant::now() + CONTENTION_TIMEOUT, 0);
        while Instant::now() < deadline {
            let (context, change) = (context.clone(), change.clone());
            let attempt = move |tree: &mut Tree| catch_blocking_intent(tree, &context, &change);
            match self.change_pages(attempt).await {
                Ok(Ok(output)) => return Ok(Some(output)),
                Ok(Err(BlockingIntent::OutdatedPlan)) => return Ok(None),
                Ok(Err(BlockingIntent::Intent { key, decision: rival })) => {
                    Box::pin(self.settle_intent(key, &rival, DECISION_TIMEOUT, decision)).await?;
                }
                Ok(Err(BlockingIntent::Marker { name, marker })) => {
                    Box::pin(self.settle_marker(&name, &marker, &self.get_root())).await?;
                }
                Err(Error::Removed) => self.reactivate_directory().await?,
                Err(error) => return Err(error),
            }
            attempt_count += 1;
            if self.shared.store.is_purging() && !self.ignores_freeze {
                return Err(Error::Removed);
            }
        }
        Err(Error::Contended { attempt_count })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadMode {
    Committed,
    Settled { own_id: Option<TransactionId> },
}
