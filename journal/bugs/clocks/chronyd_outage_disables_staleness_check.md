# After an outage of its time server, a node no longer notices that `chronyd` is stale

Status: fixed

**Found by** an independent check of the core (a model). Its figures and line numbers are of 44e360f7.

- **Trigger:** bounded clocks with a real `chronyd` 4.3 that polls every second. Its server is down for about 12 s, returns for one update, and fails again.
- **Symptom:** 62 s later, after about 60 missed updates, every node still uses its bound, and `status` has no `clock_unbounded`. Control (no earlier outage): the fallback comes after 8 s.
- **Cause:** the limit is eight times `LastUpdateInterval` (internal/platform/boundedclock/chrony.go:79). That is the time between the last two updates, and not the polling interval.
  After an outage of an hour, the limit is eight hours. It is thus longest just when the server is unreliable.
- **Repeated:** 3 of 3.
- **Fix:** once the last update is over 8 s old, the node also asks for the polling interval of the selected source, and uses the shorter interval. Without a selected source, the limit is 8 s.
  The least interval that a node has seen would not help one that starts after the outage.
- **Cost:** a source with `filter 9` or more, and polls of at least a second, now counts as stale before each update. The node then falls back, which is safe.

**Test.** `TestChronyIsStaleAfterEightPollsDespiteAnEarlierOutage` runs a real `chronyd`, and failed 3 of 3 times without the fix.
