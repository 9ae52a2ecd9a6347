# A Socket.IO client needs 25 to 41 s to reconnect while another region broadcasts

Status: open

**Found by** an independent check of the clients (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** the Redis Streams adapter with `connectionStateRecovery`. A server in tokyo sends 50 broadcasts a second to other rooms, which share the one stream. A client in frankfurt loses its WebSocket.
- **Symptom:** it is connected again after 25 s with a read lease in frankfurt. One run without a pin took 41 s, close to Socket.IO's `connectTimeout` of 45 s. Valkey: 1.5 s. An even 10 broadcasts a second also stalled it.
  The time is 100 round trips, so it does not depend on the machine's load.
- **Cause:** `restoreSession` repeats `XRANGE offset +` until a reply is empty, at most 100 times. Outside the leader's region, such a read waits for the appends in flight (docs/reference/limits.md, "Reads that wait for writes"), so it always has new entries.
- **Repeated:** 3 of 3. Control (no other broadcasts): 1.8 s, exit 0. With `--bounded-clocks`: 1.6 s.
- **Same mistake:** any loop that reads a busy stream until it is empty.
- **Untried fix:** in frameworks.md, say that connection state recovery needs bounded clocks, or is unsupported between regions.

**Test.** `test/knownbugs/testdata/slow/socket_io_recovery_stalls_beside_broadcasts.py`.
