# Pacing bulk traffic

**Problem.** All traffic between two regions shares one queue, and links are as slow as 7 Mbit/s. Bulk must use 75% of the spare
capacity and raise write p99 by at most 15%, which is 9 ms on the shortest link, also 3 s after the link silently halves.

## What each part gains

Virtual time; 7 Mbit/s and 60 ms; three senders; live traffic is 20% of the link, in Poisson arrivals. Each row removes one part. Cells are the
share of spare capacity used and write p99, over 3 minutes. Without bulk, p99 is 62 ms, and 65 ms on the halved link.

| | Full link | Halved link |
| --- | --- | --- |
| Everything | 88%, 64 ms | 88%, 70 ms |
| Source does not pause for its live bursts | 88%, 67 ms | 85%, 86 ms |
| Source sends each grant at once (window only) | 67%, 168 ms | 75%, 234 ms |
| Fragments of 32 KiB | 71%, 148 ms | 74%, 358 ms |
| No reaction to heartbeat delay | 88%, 64 ms | 99%, 916 ms |

With no pacing at all, on a 250 ms link with an unbounded queue, p99 reached 21 s within 40 s, and no copy advanced: receivers took the sources for dead.

Limiting bytes in flight alone is therefore not enough, and neither is a fixed rate. More headroom was the first attempt at the halved link
(84% instead of 88%): p99 stayed at 74 to 82 ms. The queue came from bursts of live traffic, which the budget sees a round trip late and the
source sees at once. The first version of that pause shifted the next fragment by the excess over the average, and lost a tenth of the
bandwidth to the clamp on late timers. Pacing the sum of live and bulk bytes loses none.

With a queue per sender, the p99 in the first 5 s of a halved link was 114 to 121 ms over 12 seeds, against a limit of 120.75. An unrelated change of the heartbeats moved the default seed across that limit.
A headroom of 0.48 times the live rate instead of 0.4 gives 114 to 118 ms, and lowers the share of the spare capacity from 84% to 82%. With 0.55 it fell to 80%, for no further gain.

## Telling a slow link from a busy machine

Heartbeats are late for both. Lowering the estimate for every delay ruins throughput, and raising it again too early puts a queue
in over 1% of the time. In order:

1. Set the ceiling to the delivered rate, and probe by 0.4% a second. Each probe spent seconds near saturation: p99 112 ms instead of 95 at 20 Mbit/s.
   Replaced by a hold of 2 minutes and a faster probe. The price is a slow return after a link recovers.
2. Trust a delay only if it is in proportion to the overload. Judged once, it used a heartbeat that was 250 ms old, and the estimate oscillated
   (p99 149 ms). Judged throughout, it passed in virtual time and failed on real processes: the emulator's queue holds one round trip, like a router's, so
   the delay stopped at 79 ms. Bulk took 95% to 97% of the halved link.
3. With nodes paused at random for 20 ms on average, that version fell to 33% of the spare capacity, and 9% after the pauses ended. Subtracting the
   delay common to all links, and comparing with the requested rate instead of the budget, gave 66% and 58%.
4. **Chosen:** a saturated link delivers a *steady* rate, whatever is requested. A window of 380 ms gave 76% and 89%, but a false
   ceiling on 3 of 12 seeds. With 580 ms, 24 of 24 seeds pass every storm test, and real processes use 89% of the halved link.
5. An overload of 10% ends before 580 ms, so a capacity configured 25% too high never settled. Three congestions at the same rate now count too.

Draining the queue in 700 ms overshot on a 250 ms link (69% to 72% used in seconds 3 to 8). Adding three round trips, and averaging live
traffic more slowly during congestion, gives 79%.

## Not shown

The figures above are from a budget of 88% and one source for each node. staging-storm.md has real processes, separate machines, and
why the budget is now 83%, and how a queue at one sender is found. The floor of 30% for repair is a judgement: 15% left repair slow on links that forwarded reads filled, and
the effect of 30% on that scenario was not measured.

## 160 nodes on one link

Virtual time, 196 Mbit/s and 160 ms, one seed: `go test ./internal/staging -run 'LargeRegion(Leaves|Tolerates)' -v -storm.nodes 160`. I expected the tree to share badly, and it did not.
But sizes followed a node's share, about 100 KB/s, so the packets were small. And the mean delay took a few overloaded senders for a queue. Each row includes the kept ones above it.

| | Fragments, pulls and budget messages per node and second | Spare capacity used: all well; a fifth of the senders 400 ms late | Write p99: full link; 3 to 8 s after it halves |
| --- | --- | --- | --- |
| Before | 86, 35, 24 | 84%; 52% | 161; 161 ms |
| Reports with the heartbeats, one allocation per report, delays counted up to 50 ms above the mean | 86, 35, 12 | 84%; 69% | 161; 161 ms |
| Not kept: fragments of 7 KB, and bursts of four | 15, 7, 12 | 83%; 68% | 166; 852 ms |
| Fragments of 7 KB but at most 70 ms of the share, and bursts of two | 15, 11, 12 | 83%; 68% | 165; 163 ms |

The third row's smallest window was 58 KB, and 160 of those hold 770 ms of the halved link.

A node's parent used to follow from its rank among the live nodes, so one silent node near the root changed almost every parent. It now follows from the rank among all nodes. That was found by reading, and not measured.
