# A suspected leader behind a slow link got no relay

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** With only tokyo/singapore delayed, by 1.4 s each way, every write from singapore to shards that tokyo led failed for as long as the delay lasted.

**Cause.** One attempt timed out, so the router suspected the leader until it answered a probe. The direct probe always timed out, and the
[search for a bypass](slow_link_gets_no_write_relay.md) ran only for an unsuspected leader. A call of `Resolve` that needed a confirmation had the same fault.

**Fix.** Each round of probes also asks a slow leader through other regions, unless the leader is slow for all of them.

**Test.** `TestSuspectedLeaderIsConfirmedAroundOneSlowLink` failed before the fix. It drops one attempt: in virtual time, the rising delay alone caused no lasting suspicion.

**Cost.** Reasoned: one more probe per region, round and shard, only behind a slow link.
