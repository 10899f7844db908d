# Freezing the wire format

From 0.3.0 on, neighbouring releases run in one grid, so a released message must keep its bytes. Borsh has no field tags: a moved
variant or field still compiles, and both ends of every test agree on it.

| Option | Verdict |
|---|---|
| Hand-written values | Not built. There are about 90 variants of requests and replies, with nested ones, and nothing would show an omission |
| Record a workload | It is what the fuzz corpus does. It lacks most refusals and the rare requests |
| Let the decoder drive a random search | Chosen. Each read of the decoder gets a small random value, and a failure backtracks |

The search keeps a frame if its `Debug` text has a new combination of type, field and variant. The generator fails if a request is missing.
A comparison with the source showed every other enum's variants in the result too.

Decoding and encoding again proves little: two fields of one type can change places, and the bytes still round-trip. So each line also has the
`Debug` text, at the price of editing it after a rename.

Random fields almost never formed a valid encoding, so the first run lacked a request; the search now substitutes 3-of-10. Tags
above 2 were too rare, and hid three nested variants, until small tags got more weight.

The fixture does not cover attachments, the expansion of a delta or what a signature covers. Only `scripts/check-upgrade`, the
archived grids and the vectors of `docs/format.md` check those across releases.
