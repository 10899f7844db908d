# Cache leases of a busy writer

## The problem

A client that kept writing a file gained nothing from `read_leases`. Shares declined while they held its proposal, each proposal cancelled its open round, and a lease was suspended until the acknowledgement.

## Options

| Option | Verdict |
|---|---|
| The exclusive lease counts as a cache lease | A prototype saved 23% of the requests at depth 16. But a break, a recovery and an exempt change would each have to wait for its 6 s, also for holders without `read_leases` |
| An ordinary cache lease outlasts its holder's writes | Chosen. Those three already recall it or wait for it, and a writer without the exclusive lease gains too |

A share now grants beside the requester's own proposal. During that proposal the lease covers the bytes that it leaves alone, since they are equal in both versions that can be the latest.
Reads that return a version number to a program still wait, because another client may already have seen the new one.

## What failed

The holder first counted a grant only beside its current proposal. A reply often arrives after the next one has left, so 19 of 300 reads still waited. A grant beside an older version now counts once that is known.

## Results

`busy_exclusive_writer_reads_other_ranges_without_rounds` reads a cached range 300 times beside back-to-back writes, and allows ten of them a round trip. The gain in a real mix was not measured.
