# An unverified voter blocks the repair of another

Status: fixed

**Final fix.** A damaged voter now fails its own [record sum](../../record-sums.md), so no vote is needed. `TestVoterThatHasCopiedRecordsBlocksNoRepair` covers that.
The rest of this entry describes the state before that.

- **Found by** seeds 5063 and 5161 of `TestRandomOperations`. It is a regression of the fix for ["A move gave a damaged replica a second vote"](move_gives_damaged_replica_second_vote.md).
- **Symptom.** Damage on one voter stopped the shard until `shard check --keep`, although the other two were intact.
- **Cause.** One of them had copied its records, and stayed unverified until its node's next scan, up to a minute later.
  In seed 5161, it had just caught up. In seed 5063, it had been rebuilt and compared, but the message that verifies it was lost.
- **Fix.** An unverified voter queues a check within 2 s of an installation, a start, or a change of its leader or configuration. The message is sent up to four times.
- **Tests.** `TestDamageSoonAfterACatchUpIsRepaired` and `TestRebuiltVoterIsVerifiedAfterALostMessage` fail without the fix.
- **Still open.** Damage before that check has ended still stops the shard, and the check needs all voters. The stop is needless if the copy did not come from the other voter of the majority.
  `TestUnverifiedVoterOutvotesItsDamagedSource` shows this as an expected failure. A copy stores no sources, so this state cannot be distinguished from copied damage, and following the majority would restore R5.
  Storing the sources of every pass, and of the copies that those came from, was not attempted.
- **Cost** (reasoned). The checks after catch-ups start earlier, at the same rate.
