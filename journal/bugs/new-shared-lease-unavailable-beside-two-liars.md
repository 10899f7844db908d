# A shared lease fails as unavailable under tolerable faults

Open, and not diagnosed. On 5c61affd, seed 92158502 fails with "excluding an unfinished write from the shared lease needs 5 of the servers and got 2".
Two servers lie, and clients race for writes and leases. No answer is wrong.

That commit let a catch-up copy a tiny file without a pin, which changed the seed's schedule. Catch-ups pin again, so the seed no longer reaches this. Nothing has fixed it.
