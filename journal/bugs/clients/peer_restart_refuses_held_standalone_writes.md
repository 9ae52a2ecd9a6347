# A peer's restart refuses a standalone client's held writes

Status: fixed

**Found by** an independent check of the fixes in the Redis server (a model), on real processes.

**Symptom.** A standalone node-redis sent bursts of 8 pairs of `SET` and `PUBLISH` without a hash tag. In the 8 s after another node of its region had restarted, it got 65 errors in 120 pairs.

**Cause.** It is a regression of [the limit on held writes](held_writes_reorder_across_slot_change.md). Without a hash tag, a node cannot tell that client from a cluster client.

**Fix.** None was attempted. [An attempt to recognize such clients](standalone_clients_fail_when_peer_restarts.md) lost updates. The limit stays, because it prevents a wrong final value.

**Test.** `test/knownbugs/testdata/peer_restart_refuses_held_standalone_writes.py` is expected to fail.

**Outcome.** The watch marks and the delays after a slot change gave way to [one table of libraries](../../client-contract.md). `TestSlotChangeDoesNotAffectASharedConnection` replaces the tests above.
