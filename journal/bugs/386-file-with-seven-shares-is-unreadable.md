# 386. A file with seven shares is unreadable if two more racks fail before its repair (open)

**Found by** the file system simulation, in seeds 2000000024, 2000000375 and 2000000450: about 1 in 150 with snapshots.

**Symptom.** A client creates a file while it cannot reach three servers. They return, and two others stop before a manager has given them shares. Reads need six servers and get five. Nothing is lost.

**Cause.** A server that has missed an edit still votes, with its older version. One that has missed the creation has no share, and counts toward no quorum.

**With eight shares,** a read of a file that nobody has edited since fails too: it has its six answers, but its [write-back](../../docs/protocol.md#reads-never-go-back) of the first root needs seven holders.
The simulation does not excuse that form.

**Why the read must wait.** A wiped server gives the same reply. The two stopped servers, three wiped ones and two liars are a write quorum, so they may have acknowledged a newer version.

**Options.** A creation on eight servers would narrow the gap. But then no file or directory could be created with two racks and one more server down, or beside one silent liar in such an outage, although edits continue.
A manager refills missing shares without waiting for its repair window, and `status` says "No" until then. Servers that do so themselves would need a new message. Neither change was built.

**The simulation.** It runs no manager, and then read every snapshot without any two servers, which is five racks for such a file. It still stops the two servers that it has drawn. If a read then needs six servers and gets five, and both hold a file with exactly seven shares,
it starts them, runs a manager, stops the same two and reads everything again. Any other failure, and any failure of the second pass, fails the seed.
A first version chose other servers instead. A model reviewer refused it, because any file with seven shares then changed the fault.

Seed 2000000508 failed for another fault of the simulation. A removal that commits late gets a new trash identifier, so a purge by the old one finds nothing, while the model names only the file. The command now repeats its call with the new identifier.

**Tests.** `only_a_file_with_seven_shares_is_repaired_before_its_read`. Expected failures: `file_that_three_servers_have_missed_is_readable_without_two_others` and `file_that_two_servers_have_missed_is_readable_without_two_others`.
The last was a case of an ordinary test, which had failed since its first commit.
