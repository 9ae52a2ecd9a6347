# The staging storm on real processes

**Problem.** The storm passed in virtual time, but had not run on an idle machine or on separate machines. docs/staging.md has the
commands, the hardware and the final figures. It now passes with emulated links, and **fails on separate machines**.

## The first tests were too easy

On an idle 8-core machine, the first benchmark passed twice (89% and 87% to 88% of the spare capacity; p99 83 to 85 ms with bulk and
79 to 83 ms without). But its shards had 16 MB, so a node hardly changed its source during a measurement, and in virtual time each node had one source.
With 1,200 shards of 512 kB, p99 was 114 ms against 78, and 156 against 80 on the halved link. Random sources reproduced that in virtual time.

Each source sends at the receiving node's full rate. A source that lagged behind its credit, or used its 32 KiB of slack (250 ms at
a node's rate on the halved link), was still sending when the next one started.

Write p99 in ms, in virtual time with random sources, seed 1, on the full and the halved link:

| | 7 Mbit/s, 60 ms | 9 Mbit/s, 70 ms | 7 Mbit/s, 250 ms |
| --- | --- | --- | --- |
| Without bulk | 62, 65 | 72, 75 | 252, 255 |
| Before | 133, 177 | 117, 130 | 373, 947 |
| A source waits for the previous one, and slack comes only with the last credit | 66, 75 | 75, 88 | 256, 277 |
| Also a budget of 83% instead of 88% | see below | 74, 84 | 255, 264 |

The two parts of the third row were not measured separately. Dividing the rate among the sources was rejected by arithmetic: the
receiver cannot tell bytes in flight from unsent ones, so each change of source would lose half a round trip.

## What remains on the slowest link

A source pauses for its own bursts of live traffic, but a node without a stream has nothing to pause. On the halved link of 3.5 Mbit/s and 60 ms,
where live traffic is 40%, p99 rises by these factors (the worse of two seeds; the limit is 1.15):

| | Seconds 3 to 8 | The next 3 minutes |
| --- | --- | --- |
| One source for each node, 88% | 1.09 | 1.11 |
| One source for all nodes, 88% | 1.32 | 1.20 |
| Random sources, 88% | 1.25 | 1.15 |
| The next source starts 12 ms later | 1.25 | 1.20 |
| Fragments of 600 bytes | 1.23 | 1.20 |
| Sources pause 1.4 times as long | 1.74 | 1.60 |
| **Budget of 83%** | 1.23 | 1.17 |
| 83%, without probes for more capacity | 1.23 | 1.14 |
| Budget of 79% | 1.09 | 1.17 |

None meets the target there, so the tests run that link only with one source for each node. 83% was chosen because it brings the link of
9 Mbit/s from 1.17 to 1.09 (1.12 with another random sequence), and leaves room for TCP headers. It makes every wave 6% slower.

The lower budget exposed a range of slight overloads in which the estimate oscillated: 1% to 7% at either budget. Counting repeated congestion from an overload
of 1.5% instead of 3% leaves only about 1%. With random process pauses, 12 of 12 seeds still pass. The runs on real processes precede this last change.

## Separate machines

Bulk used 80% to 83% of the spare capacity in both runs, but p99 rose from 97 to 171 ms and from 92 to 172 ms, and on the halved link from 101 to 313 and 193 ms.
One promise expired. An earlier attempt ended before any copying, because a baseline overran the schedule of the caps. There is no third run, and none without pacing.

With the cap removed and the same rate of copying, p99 was 105 against 92 ms, and 93 against 97. So the shaper causes most of the delay, and
processors, disks and tunnels do not. That run passed, so the benchmark now fails if a link exceeds its cap.

The likely cause, not verified: this shaper has a queue for each sending machine, and divides the cap among the busy ones. A source that serves three
of five receivers exceeds its share while the link has room. The estimator takes the smallest delay over all peers, because it assumes one queue.
That fits the first run, which logged no lower estimate while one peer's round trip was 300 ms. In the second, the estimate fell to 4.1 Mbit/s only about 5 s after the halving.

Not built: a delay and a rate for each source, and streams from all of a region's nodes at once, each at a part of the rate. The
second would also let every node pause for its live bursts. The virtual network first needs such a shaper, to reproduce this.

## A wave that does not fit

The test's sparse shards have the earlier deadline, and either more reads or fewer bytes, so only an order by reads per byte passes.
On 12 nodes of a busy machine, one run announced 40 late copies of 88, 2 h 57 min before the first missed deadline, and 36 were late. No sparse shard was copied.
