# Node redis ignores repeated slot change

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** A node-redis 6.4 cluster client with default options. A node is restarted once (any upgrade). Later the same node becomes silent.

**Symptom.** 30 s after the pause, 10 of 20 writes (all of that node's slots) get no reply within 8 s; 3 of 3 runs. Control (no earlier restart): 20 of 20. In a
longer run, the second planned stop of a node failed its slots' commands for about 6 s (the first: no error), the client did not use the node again after its
second start, and a second pause of another node also stopped all plain subscriptions. `node remove` of a node that had been restarted before failed 873
commands; of one that had not, none.

**Cause.** internal/redis/server/libraries.go:112-131. The id of `SMIGRATED` is the CRC of (source id, target id, range), so the same change has the same id
each time. node-redis keeps every id in `smigratedSeqIdsSeen` and ignores repeats (`#handleSmigrated` in cluster-slots.js).

**Proposed fix, not checked.** Add something that all nodes agree on and that differs per occurrence, such as the boot ids of source and target (covers
restarts) and the time or count of the silent node's last heartbeat (covers repeated pauses).

**Test.** `test/knownbugs/testdata/node_redis_ignores_repeated_slot_change.py`, which is expected to fail. No fix has been attempted.
