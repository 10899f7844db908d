# A takeover that waited for dead holders

The test that kills two racks under racing writers failed once: a write was unavailable after its whole 60 s timeout, with eight
servers running. The history records only the error's kind, and 40 repetitions on real processes gave no such error.

| Guess | Why it does not fit |
|---|---|
| The file was created with too few shares | Creation gives up on a server only after a second, and had finished sooner |
| A fetch of records waited for a dead holder | A fetch gets half of the remaining time, and the next ballot excludes that proposal |
| The takeover rule waited for more reports | Eight honest reports always decide |

Reading the writer machine for a state without a timer found one. A takeover sends no records if W promisers hold the body. The other
shares refuse that for good. Its timer was ignored once W had accepted, which suits a classic proposal: it is then decided. A fast one
still needs W confirmations. If a holder died between the two steps, the round waited for it until the deadline, and had no request
outstanding from which to learn of a rival's root. A scenario that drops two holders' confirmations gives the same error. That it
caused the original failure is an inference.

The timer now restarts with the confirmation, and on expiry the writer fetches the records. Reacting only to a lost connection
would be faster, but would miss a silent holder. Always sending records would copy a large write in every takeover.
