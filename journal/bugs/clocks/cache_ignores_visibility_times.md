# Bounded clocks do not shorten the waits at a leased cache

Status: open

**Found by** an independent check of the core (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** `--bounded-clocks` with a bound of 1 ms. Frankfurt reads a key from a leased cache every 20 ms, while tokyo increments it about twice a second.
- **Symptom:** Control (a pinned replica in frankfurt): 1 of 33 writes.
- **Cause:** `computeLastNotice` (internal/replication/replica/commit_times.go:55) leaves caches out, so the visibility time is the predicted commit. The leader applies the entry then, and its effects reach the cache half a round trip later.
  A later time alone would not help, because the leader applies nothing before it.
- **Repeated:** 3 of 3, and once with an exploratory script.
- **Untried fix:** let the leader execute a committed entry ahead of its visibility time and send the effects, which the cache holds until that time. Or give a region with such waits a replica, and state the limit in bounded-clocks.md.

**Test.** `test/knownbugs/testdata/slow/cache_ignores_visibility_times.py`.
