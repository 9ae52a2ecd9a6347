# With short contexts, the Go client stayed in an isolated region

Status: fixed

**Found by** an independent check of the fixes to backups, security and the Go client (a model).

**Symptom.** With contexts of 1 s, no write succeeded while the next region served.

**Cause.** The context ended before the node's refusal, and the node answered `PING`.

**Fix.** The client reads the key in the background, region by region. It prefers a farther region while that succeeds and the nearest fails both before and
after it.

**Test.** `TestCommandsWithShortContextsLeaveAnIsolatedRegionAndReturn`.

**Cost.** At most one series of reads a second after a context has ended.
