# Socket.IO reports a connection as recovered, although it has lost broadcasts

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** With the Streams adapter and `connectionStateRecovery`, about half of 100 recovered clients lacked a broadcast. Valkey: none.

**Cause.** A server emits its own broadcast when `XADD` replies, and those of others when `XREAD` returns them, so a client's offset can pass entries that it has not got. Broadcasts just after the recovery's last read are lost too. Each reply of sunkv was permitted.

**Fix.** The guide's only configuration for recovery is now [`sunkv-socket-io.mjs`](../../../examples/frameworks/sunkv-socket-io.mjs). It emits all broadcasts in the stream's order, and replays them from the server's memory without an intervening wait. The unmodified adapter still loses broadcasts.

**Cost.** Each server holds `maxLen` broadcasts in memory, and cannot recover a client whose last event precedes that server's start.

**Test.** `TestGuideRecipesLoseNothingDuringFaults`, with `socket-io-faults.mjs`.
