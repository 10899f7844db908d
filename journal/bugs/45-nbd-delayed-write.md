# A closed NBD connection's retransmitted write replaced a newer one

**Found by.** The model tester `admitted`.

**Symptom.** A client closed a connection whose packets were being lost, reconnected, wrote and flushed. Its kernel then
delivered the old write, which was applied.

**Cause.** Writes were ordered only by their arrival.

**Fix.** If another connection has written since the client last proved to be there, and that proof is over 200 ms old, a
write waits for a new one. The proof is TCP's acknowledgement of a byte of output, which a closed socket answers with a
reset. With no reply to send, the export sends the next byte of the next reply's magic number early.

**What failed.** Looking for the end of the stream after the request is not enough, because the FIN is retransmitted a round
trip after the data, or lost again. A write before `NBD_CMD_DISC` must be carried out, and a connection that stays open or
ends in a proxy acknowledges the byte. Those late writes cannot be told from new ones.

**Why the rest has no fix.** Take two executions with connections A and B. In the first, the client sends write X on A, the
network holds it, and the client writes Y on B and gets its reply. In the second, it writes Y on B, gets the reply, and only then
sends X on A. The export receives the same bytes at the same times in both, since NBD has no sequence number across connections
and TCP stamps a retransmission anew. The second must end with X, so the first does too. X is still unanswered on an open
connection there, and NBD orders only answered requests.

**Cost.** On TCP with several writing connections, the first write after 200 ms without a reply waits for a round trip and a
delayed acknowledgement, up to 40 ms. One connection and Unix sockets never wait.

**Test.** `delayed_writes` in `truckee-nbd`.

**After review.** A model tester found two faults in the first fix. Over 4,096 held writes hid the `NBD_CMD_DISC` behind
them, and all were dropped at the reset; the socket is now read to its end first. A vanished client's held write blocked its
own retry for 50 s; that connection is now closed after 4 s. Both have tests in `delayed_writes`.
