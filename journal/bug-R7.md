# A blocked read missed an entry that was added and deleted between two renewals

Status: partly fixed

**Found by.** The developers (models). The reference listed it as a difference from Valkey.

**Symptom.** `XREAD BLOCK` is renewed every 2 s, and was not watched for a round trip each time. An entry that lived only within that gap was never returned.

**Cause.** The replica forgot a blocked read when it sent the empty reply.

**Fix.** The requests of one `XREAD BLOCK` or `XTAIL` share a random `WaitID`. The replica keeps watching for 2 s after an empty reply, and the next request continues that read, or takes the result that it has found.
A replica without a lease, or one that has stopped applying, starts anew, so that the read can still leave it.

**What remains.** No replica watches between the first read and the first wait, while a read changes replicas, or before its shard exists. The same holds for one renewal of shared tails when their submitter ends,
and beyond 2 MiB of kept results per replica. Closing those gaps needs a history of deleted entries. Programs that need every entry must not delete it before their readers have it; `TRIMMED ERROR` detects trims.

No such history was built: every `XDEL`, trim and `DEL` would have to keep its entries, and tails could no longer share a request. With explicit ids, the reply equals Valkey's to a call that
arrives at the end of the gap, since the renewal is that same call. It is therefore a delay, which no client of `XREAD BLOCK` can tell from a slow network. Only the `OK` of `XTAIL` reveals it.

**Rejected.** Overlapping requests: they would count twice against a replica's limit.

**Tests.** `TestRenewalSeesEntryThatWasDeletedSinceThePreviousRequest`, `TestRenewalsShareOneWaitID`. `TestBlockedReadSeesEntryThatIsDeletedDuringAFailover` shows the rest as an expected failure.

On real processes, 4 of 40 reads in a remote region missed such an entry with 50749f6 (one run), and none in three runs with the fix.

**Cost.** A wait of a second or more that is not renewed holds its entry at the replica for 2 s longer. A renewal searches the replica's reads (not measured). Peer protocol 4.
