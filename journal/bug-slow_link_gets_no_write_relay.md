# Slow link gets no write relay

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** The shard is pinned to tokyo, and only the link tokyo/singapore is delayed, by 0.95 s each way. With `--unpinned`, there is no pin, and
tokyo/mumbai is delayed by 0.35 s each way too.

**Symptom.** Every write from singapore gets `UNKNOWN` for as long as the delay lasts (14 of 14 in 25 s, 22 of 22 in 40 s). Reads succeed. Without a pin and
with only one slow link, leadership moved to mumbai, and writes resumed.

**Cause (from the code).** `handleProbeReply` (internal/router/search.go) chooses a relay only for a leader that is unresponsive or `IsDegraded`. That needs two
slow regions. The router does not consult `IsSlow`.

**Test.** `test/knownbugs/testdata/slow_link_gets_no_write_relay.py`, which is expected to fail. No fix has been attempted.
