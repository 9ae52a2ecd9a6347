# Socket.IO reports a connection as recovered, although it has lost broadcasts

Status: open

**Found by** an independent check of the clients (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** the Redis Streams adapter with `connectionStateRecovery`. Servers in tokyo, the leader's region, and in frankfurt each broadcast ten messages a second. 100 clients in frankfurt each lose their WebSocket once.
- **Symptom:** all report `recovered`, and 45 to 53 of them lack one or more broadcasts, 68 to 77 in all. Without the pin, 1 to 19 clients did. Valkey: none of 100, twice.
- **Cause:** a server emits its own broadcast when its `XADD` replies, and those of other servers when its `XREAD` returns them. Outside the leader's region, the reply can come first, so a client's offset passes entries that it has not got.
  In a trace, the offset went backward at 46 of 232 events, and at none on Valkey. A recovery then starts after those entries. A few losses were instead broadcast 100 ms before the recovery ended.
  Each reply of sunkv was permitted. The adapter assumes that both arrive within a millisecond, and the guide has no warning.
- **Repeated:** 3 of 3, and 4 of 4 without the pin. Control (no client disconnects): nothing is lost, exit 0.
- **Same mistake:** `socket_io_recovery_stalls_beside_broadcasts`.
- **Untried fix:** in frameworks.md, say that connection state recovery is unreliable between regions, and that a client should reload its channel's stream after each reconnect.

**Test.** `test/knownbugs/testdata/slow/socket_io_recovery_loses_broadcasts.py`.
