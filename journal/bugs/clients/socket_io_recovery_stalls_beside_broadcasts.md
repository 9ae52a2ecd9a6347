# A Socket.IO client needs 25 to 41 s to reconnect while another region broadcasts

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** A client in frankfurt needed 25 to 41 s to reconnect while tokyo sent 50 broadcasts a second. Valkey: 1.5 s.

**Cause.** `restoreSession` repeats `XRANGE` until a reply is empty, at most 100 times. Outside the leader's region, such a read waits for the appends in flight, so it always has new entries.

**Fix.** The guide's [adapter](socket_io_recovery_loses_broadcasts.md) reads no range. The same reconnect takes 1.5 s.

**Test.** `TestGuideRecipesLoseNothingDuringFaults`, with `socket-io-faults.mjs`.
