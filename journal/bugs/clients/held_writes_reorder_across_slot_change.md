# Held writes were reordered across a slot change

Status: fixed

**Found by.** An independent check of clients (a model).

**Symptom.** An ioredis `Cluster` sent 8 pairs of `SET` and `SPUBLISH`, and another `SET` a second later, while a returning node took the slot. All writes got `OK`, and an earlier one won.

**Cause.** The previous owner submitted [held writes](../pubsub/alternating_publishes_delay_writes_without_bound.md) for up to 4.5 s, but the new owner waits only 700 ms.

**Fix.** A possible cluster client's request that has been held for 350 ms gets `UNAVAILABLE` if another node owns its slot. For keys without a hash tag, that applies for 10 s after any change of the slot map.

**Test.** `TestHeldWriteDoesNotFollowAWriteAtTheNewOwner`.

**Cost.** The rest of such a burst is refused, also for a standalone client that the node cannot distinguish from a cluster client.
