# Writes used a slow link although a relay was faster

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** With only tokyo/singapore delayed, by 0.95 s each way, every write from singapore to a shard pinned to tokyo got `UNKNOWN`.

**Cause.** The router relayed only around a silent or degraded leader, and one slow link makes it neither.

**Fix.** While the leader is slow, the router [probes it through other regions](no_relay_through_non_member.md) once a second. It uses a relay that takes
under two thirds of the direct round trip, until the link recovers.

**Test.** `TestRequestsBypassOneSlowLink` failed before the fix.

**Cost.** Reasoned: one probe per region, second and slow leader node. Writes can still fail until the link is known to be slow.
