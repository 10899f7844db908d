# Open: a liar blocks a shared holder's write

**Found by** the simulation, in seeds 92079030 and 102033716, and managed seed 93001598.

**Symptom.** A client with a shared lease wrote to the file, and got "unavailable: settling an earlier write". Nothing was written, and no answer was wrong.

**Cause.** Its lease had raced with another client's proposal, and got exactly R fences, one of them from a liar. In the holder's takeover, the liar claimed the proposal or
sent no valid report. The other reports could not exclude it. Repeating it would change the file under the lease, so the write fails.

**Why it is open.** The fences exclude the proposal only while the lease lasts. The same reports arise if the lease has expired and the proposal is decided, with liars
among those that deny it. A writer that relied on its clock here could replace an acknowledged write. A renewal proves nothing either, since the liar can refuse it.
We built no fix. The file is writable again once the lease ends.

**Test.** The expected failure `takeover_finishes_with_all_reports`. The managed seed's schedule has changed since.
