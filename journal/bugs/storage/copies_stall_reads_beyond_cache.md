# Copies stalled and reads took seconds beyond the cache

Status: partly fixed

**Found by** the project's own benchmarks (a model), recorded in [scheduling.md](../../scheduling.md).

**Symptom.** On a node at 70% of its peak whose data exceeded its cache, copies stopped for up to 12 s at a time, and reads took seconds.

**Cause.** Copies ran at the link's rate until level 0 had 10 sublevels, and then not at all. Samples of Pebble's metrics at each second, and CPU profiles, showed a feedback loop:

| One run at `96809ea`, on 2 cores | Before the copies | During a stall |
| --- | --- | --- |
| Sublevels | 1 | 10 to 14 |
| Hits in the block cache per second | 60,000 | 135,000 to 320,000 |
| CPU, of about 180% at the peak | 143% | 174% |
| Of that, compactions | 0 | 9% |

The deeper level 0 took the node's spare time, so compactions got only their minimum, and needed 9 to 12 s to make room. Requests queued meanwhile.
`0cdcc34` was run once: its peak was lower, so 70% of it left more time. The commits between were not bisected.

**Fix.** The store limits copies to 0.5 MB/s per processor while three things hold: level 0 has 4 sublevels, many reads miss the record cache, and compactions pause for requests.
Afterwards the limit doubles every 2 s, and ends after 12 s. Links take turns. Final passes, [catch-ups and node repairs](../placement/copy_limit_delays_quorum_catch_up.md) are exempt.

`go test ./test/scale -run '^$' -benchtime 1x -bench ReadLatency/disk`, on 8 cores of a busy machine with a shared disk:

| Version | Peak, thousands a second | Read p99, ms | Seconds of 30 with copies | Copied, MB/s |
| --- | --- | --- | --- | --- |
| `0cdcc34` | 22 | 133, with 421 failed requests | At least 27 | 4.5 |
| `96809ea` | 28, 25, 26 | 7,336, 1,221, 2,064 | 11, 20, 15 | 3.0, 7.0, 5.3 |
| With the limit | 25, 27, 23, 24, 20, 26, 28 | 116, 269, 234, 23, 28, 43, 972 | At least 27 | 1.6 to 2.6 |
| An eighth run, in `scripts/test-bounds.sh` | Not printed | **2,990** | At least 27 | Not printed |

**Still open.** Copies no longer stall, but reads missed their deadline in one of eight runs. That run was not instrumented. The machine's speed varied by 40% between runs,
so its load may have been far above 70%; only runs on an idle machine can tell. At 90% of its peak, one run of a draft still queued reads for 3.7 s, although its copies advanced. The target of 10 ms at 70% is still missed.

**Failed attempts.** A first limit ended as soon as level 0 was shallow, and did not count the slack of a stream. Copies ran at 3.4 and 7.6 MB/s, and p99 was 594 and 659 ms.
Charging the slack on arrival stopped all copies for 19 s in virtual time, so it is now charged with the credit.

**Test.** `TestCopiesAdvanceSteadilyAtTheEnginesRateLimit` fails if staging ignores the limit, and `TestUncachedReadsLimitCopiesBeforeLevel0StopsThem` covers the store's side.
The benchmark failed in 4 of 4 runs before. It now also fails if read p99 exceeds the command deadline, and `scripts/test-bounds.sh` runs it.
`test/knownbugs/testdata/copies_stall_reads_beyond_cache.py` runs it against the target of 10 ms, and is expected to fail. On a busy machine, p99 was 640 and 22 ms, against 2 and 28 ms before the copies,
so copies are not the only cause of a miss. No test shows reads of seconds reliably. Virtual time cannot, because it models neither processors nor compactions.

**Cost.** On such a node, the other copies run at about 2 MB/s instead of 3 to 7. Forecast copies are planned without the limit, and can be late.
