# Disks that filled during a write blocked truncation and reads

**Found by** the model tester `admitted`.

**Symptom.** Another program filled four disks while a write was in flight. The file then refused truncation, and with two more racks down also reads.

**Cause.** Six acceptances can be neither excluded nor stored on seven shares. Hash votes finish the version with six copies, which blocks writes, and
they need five holders.

**Fix.** A live writer withdraws the proposal with an empty version, and reports "no space". That is [safe](new-unfinished-withdrawal-looks-like-a-fork.md#the-review)
because only it can sign a root from its own ballot. If the writer has died, or its write is staged, shrinks the file or changes a directory, hash votes finish
the version. A truncation to size 0 may now follow that, as a deletion may.

A later tester found that three full servers and one that was down made each write time out, and then apply. After 0.5 s the writer now withdraws that too, once it knows
the server to be down or slow. A wait of 2 s failed, because the servers' recovery finished the write first.
A mount could not empty such a file, because it first needed an exclusive lease. If full disks refuse that, `truncate` or `ftruncate` to 0 now commits without
one, conditional on the contents. An `open` with `O_TRUNC` still fails with `ENOSPC` and keeps the old contents, since the writes after it could not succeed.

**What failed.** A plain empty version lets two liars raise the fork alarm: they refuse the proposal, and later claim the votes that decide it. So the empty
version's write id names what it withdraws.

**Cost.** None on a grid with space.

**Test.** `live_writer_withdraws_a_write_that_a_write_quorum_cannot_store` and `file_can_be_emptied_after_a_dead_writers_proposal_has_filled_four_disks` in
`hash_votes`, the mount's `drops::file_can_be_emptied_while_full_disks_refuse_its_lease`, and the model's families `withdrawals` and `truncations`.

## What no fix can change

**Reads with two holders down.** Four running servers hold a dead writer's proposal P, four are full and lack it, and two are down.

| Execution | The two that are down | The liars | A read |
|---|---|---|---|
| A | Accepted P | Two of the full servers, which also accepted it. The writer had F votes, and acknowledged P | Must not return the parent |
| B | Never received it | Two of the four holders, which erase P after the read | Must not return P |

The running servers answer alike in both. If the read returns P in B, every later read must too, but two blocks of each segment remain and k is 3. A fifth
copy would decide that, and no running server has space for one. So the read can only fail.
`open_bugs::file_stays_readable_with_four_full_disks_and_two_racks_down` is the expected failure.

**Truncation to another size.** Its version contains the blocks of P below that size. An acknowledgement needs them on W servers, and only six have space.
A cut below all of P's changes would need none, and is refused too; that case was not built.
`full_disks::file_can_be_shortened_after_four_disks_have_filled_during_a_write` is the expected failure.
