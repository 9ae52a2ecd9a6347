# One node's writes are refused beside a voter with a stalled log

Status: open

**Found by** a simulator sweep (a model): seed 8500054839.

**Symptom.** A voter returned from isolation with a stalled log. Another voter led the shard 1.9 s later, but a node without a replica got "the shard's replica is overloaded" until the run ended after 5 s. Nothing was lost.

**Cause.** Not traced. Nor is it known how long the refusals would last.

**Fix.** None was attempted.

**Test.** `TestWriteAfterFailoverFromStalledLog` is expected to fail.
