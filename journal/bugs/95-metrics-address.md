# A server exited over its metrics address

**Found by.** A model tester.

**Symptom.** A server exited if its `metrics_address` was not assigned yet, or its port was in use.

**Fix.** It logs the error once, serves clients, and retries each second. A manager does so for an unassigned address. It still exits if its
port is in use, which usually means a second manager. `IP_FREEBIND` would have hidden a mistyped address, and does nothing for a used port.

**Test.** `server_runs_without_its_metrics_address_and_binds_it_later`.
