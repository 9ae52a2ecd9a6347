# Socket.IO's Redis Streams adapter loses broadcasts

Status: fixed

**Found by.** An independent check of clients (a model).

**Symptom.** Without a fault, a server called `emit` and `fetchSockets` 20 times a second. Another region got 82 of 400 broadcasts, and the sender saw no error. 50749f6 delivered all.

**Cause.** The adapter sends `XADD`, `PUBSUB NUMSUB` and `PUBLISH` on one connection, and discards errors. Each `XADD` [waited for the `NUMSUB` before it](../pubsub/alternating_publishes_delay_writes_without_bound.md), which waited for the previous `XADD`.
The excess over one write per round trip was refused. 50749f6 did not order `NUMSUB` with requests at all. The `PUBLISH` commands follow the replies to `NUMSUB`, and thus arrive in batches.

**Fix.** A write does not wait for a `NUMSUB` or `SHARDNUMSUB` that waits only for its own shard. The count still follows the earlier requests.

**Test.** `TestWritesBetweenSubscriberCountsSucceed`.

**Cost.** The count is taken when the reply to the earlier write arrives. If that is late, it can include a subscription that another client started after it saw the later write.
`TestSubscriberCountPrecedesALaterWriteOfItsShard` is expected to fail.

**What remains.** Writes that alternate with `PUBLISH` itself are still refused. With `serverSideEmit` instead of `fetchSockets`, 85 of 400 broadcasts arrive, against 385 to 393 with 50749f6.
With `fetchSockets` at the other server, 282 arrive, against 396. Why 50749f6 loses fewer is not established: it too waited for each write's reply before the next message. `TestSustainedWritesBetweenMessagesSucceed` is expected to fail.

**Rejected designs.** A write that passes a waiting `PUBLISH` breaks their order without a fault. Back pressure delays this load without bound, since a connection completes about 4 pairs a second.

**Final fix.** [No request waits for a `PUBLISH`](../../topic-order.md) any more. All 400 broadcasts arrive, and `TestSustainedWritesBetweenMessagesSucceed` passes. Counts are now documented as advisory.
