# A restarted holder could not adopt a higher ballot of its own body

**Found by** the model, as `restarts` seed 32219. A model tester of the protocol's open failures diagnosed it.

**Symptom.** After power losses and with three servers silent, a share never finished its sync, and reads waited.

**Cause.** The share held a body under a lower ballot than two peers. A candidate for adoption needs k reported holders, although this share needs no fetch, and its own copy is not among the reports. So it could neither adopt nor skip the proposal.

**Fix.** A share that holds a body adopts the highest reported ballot of that body, as it already did for confirmations. It costs nothing.

**Tests.** That seed in the model's `protocol.rs`, and a scenario in `restarts.rs`. [The other progress failures](new-model-progress-failures.md) are classified there.
