# R15: mass failover collapses on slow links

Status: open

**Found by** the project's own fault tests (a model), recorded in [mass-failover.md](mass-failover.md).

**Symptom.** After a region with thousands of leaders fails, writes take over 5 s to resume, or elections keep restarting. After a restart with 50,000 replicas,
all shards were led only after 16.4 s.

**Cause.** Elections are paced by `link_mbit_s`. If it is absent or far too high, the link's queue outlasts the election timeout. With it, 4,000 leaders on 0.6 Mbit/s are still too many.

**Test.** `TestFailoverAtPeakWithUnknownLinkCapacity` in `test/faults` is expected to fail: with 2,000 leaders on 0.6 Mbit/s, 26 of 50 writes succeed within 10 s.
The restart has no such test, and was not measured again: `go test ./test/scale -run '^$' -benchtime 1x -bench IdleCluster -idle 2s`.

**Fix.** The linked entry has earlier improvements. No fix of the remainder has been attempted.

**Workaround.** Set `--link-mbit-s` to the links' real capacity.
