# Credential expiry

Version 2 of the credential has an expiry. One without it keeps its released bytes, which stored placements contain.

- **Checked on connections, not on records.** Otherwise a placement or lease claim would be valid on one server and not on the next.
  Managers get no expiry, because repair would stop unattended.
- **Checked in each time slice of a connection.** Its timer ticks only after dispatch, so an idle connection would get one more batch through.
- **A renewal keeps the key,** on which pins, leases and the access log depend. The earlier signature stays valid, so a renewal cannot shorten.
- **Processes reload their file each second** if the credential has an expiry. An open connection still ends at the old expiry. The pool treats that as
  a lost connection, which is retried. A frame that renews in place would only save that reconnection.

My first test waited for the mount to move its buffer to the recovery directory, and hung. The mount treats an expiry as an outage,
keeps the buffer and commits it after the renewal. The test now requires that.
