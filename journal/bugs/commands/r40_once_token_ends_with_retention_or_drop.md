# A ONCE block is applied again after 10 minutes, or after a forced drop

Status: partly fixed

**Found by** an independent check of the client libraries and a review of the manual (models). It remains after the fixes for [paused nodes](resumed_node_replays_acknowledged_write.md) and [replacements](replacement_discards_once_tokens.md).

**Symptom.** A repeat of an applied block runs again, and can overwrite newer data. It was delayed outside the node for over 10 minutes, as in a paused proxy, or its shard was dropped meanwhile.

**Cause.** The shard has deleted the token, at the end of its retention or with all other records.

**Why the delay has no fix.** A token is an opaque string, and carries no time or sequence. A delay outside the node leaves no trace at the node, so the late repeat has the same bytes as a first attempt, which must run.
Only a record of that token tells them apart. The delay has no bound, so a shard would need a record of every token for ever. The Go client sends one of 20 bytes with each write: at 10,000 writes per second,
that is 17 GB per day and replica, without the replies. A longer retention only moves the limit. A filter of fixed size eventually reports every new token as used, and so loses writes.
A token with a time or a sequence would be another command, which does not protect the clients of this one.

**Fix for a drop.** From version 7, the catalog [keeps the hashes of the tokens](../../dropped-tokens.md), and a repeat gets an error. That entry lists the remaining cases, above all a forced drop without a quorum.

**Avoidance.** Guard the block with `REQUIRE` on a version, and stop the writers of a shard before a forced drop.

**Tests.** The expected failure `TestBlockThatIsDelayedBeyondItsTokenIsAppliedOnce`, and `token_hashes_test.go` in `control/lifecycle`.
