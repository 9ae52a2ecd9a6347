# A blocked read missed an entry that was added and deleted between two renewals

Status: documented limit

**Found by.** The developers (models). The reference listed it as a difference from Valkey.

**Symptom.** `XREAD BLOCK` is renewed every 2 s, and was not watched for a round trip each time. An entry that lived only within that gap was never returned.

**Cause.** The replica forgot a blocked read when it sent the empty reply.

**Fix.** The requests of one `XREAD BLOCK` or `XTAIL` share a random `WaitID`. The replica keeps watching for 2 s after an empty reply, and the next request continues that read, or takes the result that it has found.
A replica without a lease, or one that has stopped applying, starts anew, so that the read can still leave it.

**What remains.** No replica watches between the first read and the first wait, while a read changes replicas, or before its shard exists. The same holds for one renewal of shared tails when their submitter ends,
and beyond 2 MiB of kept results per replica. Closing those gaps needs a history of deleted entries. Programs that need every entry must not delete it before their readers have it; `TRIMMED ERROR` detects trims.

**The remaining behavior is linearizable.** Each request of a blocked read is a linearizable read within the client's call, and changes nothing. Take any history, and order its other operations as the shard did.

- A reply with entries, to explicit ids, is the result of one request at one state of the shard. Place the call at that state. Valkey gives the same reply at once to a call that arrives there,
  and the missed entry was deleted before it.
- A null reply follows a first read that found no entry. Place the call and its timeout at that read.
- With `$`, the first read finds the last id, as Valkey does when the call arrives. The rest is a call with that explicit id.

No reply therefore has an entry that was deleted before the call, or skips one that existed at the state that it reports. Two observations outside linearizability still differ from Valkey: by the client's clock, an entry can
live and end within the timeout of a null reply, and it can do so after the `OK` of `XTAIL`.

**Failed attempt.** A history in memory was built and run: after each write, a replica kept a copy of the added entries for 10 s, and a resumed read that found nothing returned the oldest one after its id. Seven cases ran in virtual time, each with a failed wait.

| Case | Any entry of the key | Only those of the current stream |
| --- | --- | --- |
| `XADD` and `XDEL`, or `XTRIM`, in the gap | Found | Found |
| `XADD` and `DEL` in the gap | Found | Missed |
| `RENAME` to the key and `XDEL` in the gap | Missed | Missed |
| The history is empty, as after a restart or a copy | Missed | Missed |
| `XADD` and `DEL` before the call, from `$` | **Returned the deleted entry** | Null |
| `XADD` and `XDEL` before the call, from `0` | **Returned the deleted entry** | **Returned the deleted entry** |

The last rows are stale reads, which are worse than the bug. To exclude them, each request must carry the state of its own first read, so tails could no longer share a request. A move to a new replica would still miss the entry,
unless the history were replicated, which writes each entry twice. The attempt was discarded.

**Rejected.** Overlapping requests: they would count twice against a replica's limit. A watch that starts with the first read would only shorten the first gap,
since an entry can also live and end while that read is on its way to the replica. No design is left that needs no replicated history.

**Tests.** `TestRenewalSeesEntryThatWasDeletedSinceThePreviousRequest`, `TestRenewalsShareOneWaitID`. `TestBlockedReadSeesEntryThatIsDeletedDuringAFailover` shows the rest as an expected failure.

On real processes, 4 of 40 reads in a remote region missed such an entry with 50749f6 (one run), and none in three runs with the fix.

**Cost.** A wait of a second or more that is not renewed holds its entry at the replica for 2 s longer. Peer protocol 4.

**Review** by an independent check (a model), from the code. The argument for linearizability holds, so the remaining behavior is no wrong answer. A fix is possible, and its cost is the replicated history.
