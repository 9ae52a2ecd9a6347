# One node's writes are refused beside a voter with a stalled log

Status: fixed

**Found by** a simulator sweep (a model): seed 8500054839.

**Symptom.** A voter returned from isolation with a stalled log. Another voter led the shard 1.9 s later, but a node without a replica got "the shard's replica is overloaded" until the run ended after 5 s. Nothing was lost.

**Cause.** The returned voter was the former leader, which had suspended itself after 10 s of isolation. It still queued writes, and refused each after 0.5 s in its write window, before the sender's attempt timed out.
Such a refusal makes the sender search only if it carries a route. The route was added for a status that reports leadership, which that of a suspended leader does not.

**Fix.** Every replica without a lease adds its route to that refusal.

**Tests.** The scripted `TestWritesLeaveAnOverloadedSuspendedLeader` failed with the same error before the fix. `TestWriteAfterFailoverFromStalledLog` runs the seed, which reproduces the bug at `3fe0432`.
