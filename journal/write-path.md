# The writer: one task, no tree cache, and definite errors

## Problem

An edit has to take two round trips, also on a cold 60 GB file, and every failure has to be one of
three outcomes that a caller can act on.

## Options

**Sibling hashes.** A writer needs up to 30 siblings to compute the new root. We considered caching the
tree in the client. A 60 GB file has 1 GB of hashes, so the cache would need eviction, and invalidation
whenever another writer commits. Asking two of the ten servers to send the proof with their acceptance
costs about 2 KB of the edit's traffic and no state. We chose that, and did not build the cache. If
both provers are late, a separate hedged request fetches the proof.

**Carrying the parent root.** The first plan sent it only when the previous commit had not gone out
alone, with a resend when a server said that it was behind. Always sending it costs about 300 bytes a
server and removes that path. It also makes W acceptances of version v + 1 the acknowledgement of v.

**Who drives the protocol.** If the caller's future drove it, dropping that future would abandon a
batch that holds other callers' edits. A task is spawned when the queue becomes non-empty and exits when
it drains, so an idle file costs no task.

**A stale session.** A handle that stays open while another client writes and leaves would report a
conflict on its next edit, although nothing raced. Asking for a fresh promise before each edit would
add a round trip. Instead the writer proposes optimistically, and treats a loss as a conflict only if it
had learned the head after the batch began. Reapplying is safe, since the lost proposal's version has a
root with another write id.

**A full disk.** A refusal that arrives after the proposal has left can only be `Indeterminate`. Worse,
with four servers full and six holding the proposal, no takeover may discard it and none can complete
it, so even a truncation would be stuck. Servers therefore report `has_space = false` while they still
have a reserve, and the writer refuses before it proposes. If disks fill suddenly, the writer commits an
empty version when takeover allows it, which turns the outcome into a definite error.

## Wrong guesses

- The formula for W that we started from lets W fall below k + f (5-of-10 with f = 3 gives 7). A
  property test of the takeover rule showed three liars getting a complete proposal discarded. W now has
  k + f as a fourth bound. The default encoding is unaffected.
- A reader's reduced write-back (R servers, on grids where two racks leave fewer than W) first raised
  the same "confirmed" mark that writers wait on. A write of the same client could then have been
  acknowledged on R servers. Readers now have a mark of their own.
- Waiters for a commit first shared a tokio `watch` channel, which wakes them in random order and so
  would break the replay of a seed. `Notify` wakes in order.
