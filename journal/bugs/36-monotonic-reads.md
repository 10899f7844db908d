# Below ten racks, a read can return an older version than an earlier one

**Found by** the model tester `admitted`.

**Symptom.** A writer died with its root on one server. One reader returned that version while two racks and a third server were down. A later reader, with
other servers down, returned the one before. The version was never acknowledged.

**Cause.** Where two racks can leave fewer than W servers, a reader returns a root that only R have.

**Fix.** None at the time; [bug 74](74-reads-go-back-below-ten-racks.md) has one. The proof below shows that no protocol has monotonic reads under the faults in which these reads succeed.

**What failed.** We preferred the error: a reader needed its root on N - L servers, all that two racks leave. The first read of the expected failure then failed
as unavailable. But a reader cannot tell an acknowledged root from that one, so every file of a five-rack grid was unreadable with two racks down and one
silent server. `liars::acknowledged_write_is_readable_on_five_racks_without_two_and_a_silent_server` failed. A single liar can be that server, and the change also
leaves the bug for liars that answer, and on four racks. So it was undone. Requiring W holders fails every read with two racks down.

**Cost.** None.

**Test.** `reads_are_monotonic_on_five_racks`.

## Proof

Let reads have to finish on the servers S1 alone, and on S2 alone, and let at most f servers be in both. Split a write into steps that each change one server.
Before the first step both reads return the old version, and after the last the new one.

Take the first step after which one of them returns the new version, say that on S1. The step changed a server of S1, or that read would not have noticed it.

| Execution | The writer dies | Then | The read on S2 |
|---|---|---|---|
| A | Before that step | Nothing | Returns the old version, by the choice of the step |
| B | After it | A read on S1 returns the new version. All messages to the servers outside S1 are delayed. The servers in both sets lie, and answer as in A | Gets the same answers |

So the second read of B returns the old version after the new one. The argument uses no rule of this protocol.

| Racks | Such sets exist with |
|---|---|
| 4 | Two racks down for each read. The sets are disjoint, so nobody lies |
| 5 or 6 | Two racks down for each read, and two liars |
| 5 to 9 | Two racks and up to two silent servers, which leave R = 5. The sets are disjoint |
| 10 or more | Six servers each and two liars. Here the read of an unfinished version waits for W servers instead, which two racks leave |

On seven to nine racks, reads could thus be monotonic if they failed beside two racks and one silent server. We keep them available.
