# R17: a lost reply delays a tail by 30 s

Status: open

**Found by** the project's own analysis (a model), recorded in [shared-tails.md](shared-tails.md).

**Symptom.** An idle `XTAIL` or `TailStream` gets an entry up to 30 s late. No entry is skipped.

**Cause.** A forwarded read waits for up to 30 s. The router ends that wait early only if a member's liveness changes, so it misses a reply that is lost while heartbeats continue.

**Test.** `TestLongBlockedReadNoticesLostReply` in `test/protocol` is expected to fail: 29.1 s.

**Fix.** None has been attempted.

**Workaround.** `XREAD BLOCK` renews its read every 2 s.
