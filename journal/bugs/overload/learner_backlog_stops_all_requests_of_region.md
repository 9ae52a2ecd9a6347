# A learner's backlog on a slow link failed all requests of its region

Status: fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** After one link fell to half of a shard's write rate, every read and write of the learner's region failed, without end. With that link cut, none did.

**Cause.** The leader kept sending every append, and no window counts committed entries. Replies and probes waited behind many seconds of them, while heartbeats on their own connection were on time.

**Fix.** A follower that no commit needs is paused once committed entries have waited 1.5 s on its link, as the echoes of the batches show. It then gets them in rounds, like one that has returned.

**Attempt.** With that alone, 64 of 300 writes of the region still failed, because [caches](cache_behind_slow_link_stalls_writes.md) filled the link instead.

**Test.** `TestLearnerBehindASlowLinkLeavesItToOtherRequests`: the link's backlog was 26 s, and is 0.12 s. On real processes, none of 89,757 reads and 299 writes fails.

**Cost.** Reasoned: after such a delay, a follower catches up as slowly as [after a silence](../replication/paused_follower_never_catches_up.md).
