# After an outage of its time server, a node no longer notices that `chronyd` is stale

Status: open

**Found by** an independent check of the core (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** bounded clocks with a real `chronyd` 4.3 that polls every second. Its server is down for about 12 s, returns for one update, and fails again.
- **Symptom:** 62 s later, after about 60 missed updates, every node still uses its bound, and `status` has no `clock_unbounded`. Control (no earlier outage): the fallback comes after 8 s.
- **Cause:** the limit is eight times `LastUpdateInterval` (internal/platform/boundedclock/chrony.go:79). That is the time between the last two updates, and not the polling interval.
  After an outage of an hour, the limit is eight hours. It is thus longest just when the server is unreliable.
- **Repeated:** 3 of 3.
- **Untried fix:** use the least recent update interval that the node has seen, or the selected source's `poll`, and cap the limit at a constant.

**Test.** `test/knownbugs/testdata/slow/chronyd_outage_disables_staleness_check.py`.
