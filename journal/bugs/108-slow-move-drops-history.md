# A move over slow links dropped a file's history

**Found by** a model tester of the write protocol.

**Symptom.** After a drain of all members at a round trip of 0.6 s, `resolve` never decided a write that was 20 versions old.

**Cause.** The copy of the history had a timeout of 500 ms, ran once, and ignored its error. The former members then freed the only copies.

**Fix.** A move's target uses the normal timeout of 5 s. It joins only afterwards, and its predecessor's release waits for that. Each scrubbing pass also fills any gap from the peers.
A member keeps the short timeout, because its repair task must soon catch up again.

**What remains.** No report shows a gap, so a move still drops the history if that fetch fails on every target. `resolve` then stays unavailable, and gives no wrong outcome.

**Cost.** A silent peer can delay a target by 5 s if nobody else has the roots. A gap that no peer can fill costs one round of requests in each pass.

**Test.** `targets_on_slow_links_copy_the_history`.
