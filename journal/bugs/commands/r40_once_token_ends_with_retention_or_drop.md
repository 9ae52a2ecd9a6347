# A ONCE block is applied again after 10 minutes, or after a drop

Status: open

**Found by** an independent check of the client libraries and a review of the manual (models). It remains after the fixes for [paused nodes](resumed_node_replays_acknowledged_write.md) and [replacements](replacement_discards_once_tokens.md).

**Symptom.** A repeat of an applied block runs again, and can overwrite newer data. It was delayed outside the node for over 10 minutes, as in a paused proxy, or its shard was dropped meanwhile.

**Cause.** The shard has deleted the token, at the end of its retention or with all other records.

**Why the delay has no fix.** A token is an opaque string, and carries no time or sequence. A delay outside the node leaves no trace at the node, so the late repeat has the same bytes as a first attempt, which must run.
Only a record of that token tells them apart. The delay has no bound, so a shard would need a record of every token for ever. The Go client sends one of 20 bytes with each write: at 10,000 writes per second,
that is 17 GB per day and replica, without the replies. A longer retention only moves the limit. A filter of fixed size eventually reports every new token as used, and so loses writes.
A token with a time or a sequence would be another command, which does not protect the clients of this one.

**Why the drop has no fix.** `ONCE` promises the stored reply, and that can hold the shard's values. A drop promises to [erase them from the disks](../../../docs/operations/shards.md#when-deleted-data-leaves-the-disks)
long before the retention ends. Both cannot hold. A forced drop has no quorum from which to read the tokens.

**Failed attempts.** A weaker rule is possible for a drop with a quorum: keep only the tokens, and answer their repeats with an error. The dropped shard's replicas disappear, and its name may get no
successor, so a prototype put an 8-byte hash of each token into the name's catalog record. The next shard inherited them in its first configuration. That passed the test below.
These are single runs in virtual time, with six regions and links of 10 Mbit/s:

| Tokens | Writes per second of a Go client | Drop | First write afterwards | Repeat of the oldest token |
| --- | --- | --- | --- | --- |
| 1 | | 1.2 s | 0.4 s | Refused |
| 10,000 | 17 | 1.6 s | 0.9 s | Refused |
| 60,000 | 100 | 2.7 s | 4.5 s, after one error | Refused |
| 600,000 | 1,000 | Timed out | None within 60 s | |

In the last case the shard was dropped, but its record never committed, so the name stayed unavailable.

A second prototype kept only the newest 1,024 tokens. The drop and the first write then took 1.2 s and 0.5 s, but a repeat after 2,000 other writes was applied again. Each record also kept 8 KiB for ever.
After 1,000 such drops in one catalog shard, the listing of shards, which backups need, failed in all five regions that tried it. Without the hashes it took 0.3 s.

Neither was kept: both trade a repeat after an operator's drop for an outage. A store of its own, from which the next shard loads the hashes in pages, was not built. It would delay the first write by that transfer.
No such rule prevents the overwrite: a block whose first attempt was lost has no token, and reaches the new shard just the same.

**Avoidance.** Guard the block with `REQUIRE` on a version, and stop the writers of a shard before its drop.

**Tests.** The expected failures `TestBlockThatIsDelayedBeyondItsTokenIsAppliedOnce` and `TestBlockThatIsRepeatedAfterADropIsAppliedOnce`.
