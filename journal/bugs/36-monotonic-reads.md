# Below ten racks, a read can return an older version than an earlier one

**Found by** the model tester `admitted`.

**Symptom.** A writer died with its root on one server. One reader returned that version while two racks and a third server were down. A later reader, with
other servers down, returned the one before. The version was never acknowledged.

**Cause.** Where two racks can leave fewer than W servers, a reader returns a root that only R have.

**Fix.** None: reading with two racks down and monotonic reads cannot both hold there. Take five racks, so W = 8, and two racks down. The first reader
hears six servers, of which two have the root. An acknowledged root looks the same if the four silent servers have it and two liars deny it, so the
reader must return it. It writes the root back to all six. Now the two racks return without the root, two other racks fail, and the remaining two
of those six are liars that deny it. The second reader hears six servers without the root, exactly as if the writer had never signed it. It must return the
older version. In general the readers share N - 2L servers, and need more than f. With f = 2 that is L of at most 3, which ten shares reach only on
nine racks or more.

**What failed.** Requiring W holders before a return gives monotonic reads, but fails reads with two racks down, which the grid must serve. Requiring N - L
holders would be enough on nine racks, but one silent liar would then fail those reads.

**Cost.** None.

**Test.** `reads_are_monotonic_on_five_racks` in `open_bugs`, which is expected to fail.
