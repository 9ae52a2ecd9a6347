# Checking ten million requests exactly

## Problem

The `standard` scenario makes 8.4 million requests, 95% of them reads, on Zipf keys. Every one must be checked. Porcupine's
search clones a bit set of all operations at each step, so a key with 750,000 operations would need about 70 GB (calculated
from its source, not run). Its time is also exponential in the number of concurrent operations, and a write with an unknown
outcome is concurrent with everything after it.

## Options

| option | verdict |
| --- | --- |
| Porcupine on each key's whole history | Not feasible on hot keys, as above. It remains as the reference in the differential test. |
| Check a sample of the reads | Rejected: a stale read after a handoff is rare, and a sample would miss most of them. |
| An interval test alone | Exact for unique values and O(n log n), but then one piece of new code would be the only judge. |
| **Exact reduction, the interval test, then Porcupine** | Chosen. |

Every write carries a unique value. The operations of one value are then adjacent in any linearization, and only the first to
return and the last to be called constrain other values. That leaves at most two operations per write, whatever the number of
reads. Three further steps keep the search small, and none changes the verdict:

- A write with an unknown outcome is dropped if no read returned it. Otherwise it ends when the first such read returned.
- A write that no later read depends on is dropped if its interval contains that of another such write.
- The history is cut after an operation that is concurrent with no other, because the value there is known.

The interval test runs first because it names the two operations in conflict, which Porcupine does not.

Streams need no search. Entry ids give the only possible order, so one sweep compares it with real time. A log stores each distinct
`XREVRANGE` reply once, and an operation in 48 bytes without pointers.

## Evidence

- On 20,000 random histories of 14 operations, the verdict equals that of Porcupine with no reduction. For strings, the reduced
  search alone agrees too. Each verdict occurs over 2,000 times.
- `BenchmarkCheck`, 10 million operations with 750,000 on the hottest key: 1.7 s with `GOMAXPROCS=4` (one run).
- Whole runs fail against a store that serves stale reads, loses writes, duplicates them or applies refused ones.
- The first run on a real cluster reported two lost `XADD`s among 155,055 operations, in one shard. Only the final reads saw them.
  That build had a bug in which a catch-up skipped flushed records. Runs
  after its fix have not shown the finding; the link between the two was not proven further.

## Clock uncertainty

Intervals are widened by their log's measured uncertainty. That never invents a violation, but hides a read that is stale by less.
Session order needs no clock, so the session check still sees such a read when one client makes both requests. For that check,
only a write's call may prove that a value is the newer one. A later read of it could itself be the stale operation.

## Narrowing operations to instants

Simulator seed 38703534 at 7974297, one of 36,000, failed because Porcupine timed out on 67 operations that the interval test had
accepted. Staggered writes that overlap without containing each other survived the earlier reduction, and the search is exponential in them.

A longer timeout would only move the limit, and skipping Porcupine would lose the second opinion. Each operation is now narrowed to one
instant inside its interval: a version's write to its establishment, its last read to its call, and any other write to the first instant
at which no version must be current. A linearization of those instants is one of the original history, so a wrong choice can only report
a false violation. The differential test against the unreduced search guards against that.
