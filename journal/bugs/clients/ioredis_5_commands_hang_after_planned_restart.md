# Commands of ioredis 5 hang after a restart

Status: documented limit

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** With ioredis 5.11.1 and the guide's options, 3 to 8 of 10 `Cluster` clients awaited a `GET` for over 15 s after a planned restart. Standalone clients hang too. The server's version does not matter.

**Cause.** With `autoResendUnfulfilledCommands: false`, `event_handler.js` discards `prevCommandQueue` without rejecting its commands. Version 6.2 rejects them.
Inferred for the `Cluster`: its periodic refresh disconnects a reconnecting node without flushing its offline queue.

**Fix.** None. For a standalone client, the server has no connection on which to answer. With `commandTimeout: 5000`, which the guide names, no client hung in two runs.

**Rejected attempt.** The map for version 5 listed a node that had lost all its slots as a replica. The `Cluster` then keeps reconnecting, which flushes the offline queue: none of 10 clients hung in two runs, against 3 without it.
But it would trade a hang for wrong answers (reasoned from both sources). The client would no longer half-close its connection to a paused node, which `checkFence` needs to refuse abandoned writes.
It would also send `READONLY` and `READWRITE`, and a role turns off `redirectBatch` and one check for a lost `WATCH`.

**Test.** `test/knownbugs/testdata/ioredis_5_commands_hang_after_planned_restart.py`, which is expected to fail.

**Cost.** None.

**Outcome.** It [shows on Valkey too](../../client-contract.md#bugs-of-the-clients). `TestClientsKeepOrderAndConditionsWhileNodesFail` replaces the script, and checks that each command settles with the options of the guide.
