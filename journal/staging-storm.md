# The staging storm on real processes

**Problem.** The storm passed in virtual time, but had not run on an idle machine or on separate machines. There it first failed both
phases. **The final budget passed two of two runs**, so three of three is not shown. The sections are in order of time.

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

## The slowest link, with one source at a time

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

## Separate machines, first attempt

Bulk used 80% to 83% of the spare capacity in both runs, but p99 rose from 97 to 171 ms and from 92 to 172 ms, and on the halved link from 101 to 313 and 193 ms.
One promise expired. An earlier attempt ended before any copying, because a baseline overran the schedule of the caps. There is no third run, and none without pacing.

With the cap removed and the same rate of copying, p99 was 105 against 92 ms, and 93 against 97. So the shaper causes most of the delay, and
processors, disks and tunnels do not. That run passed, so the benchmark now fails if a link exceeds its cap.

We guessed that a source which serves three of five receivers exceeds its share of a shaper with a queue for each machine, and suspected
the MTU of 60,000. Neither was the cause on these machines.

## What the shaper does

Four machines sent evenly paced packets of 1,200 bytes across a cap of 9 Mbit/s. Steady rates had no queue, however unequal (7, 0.1, 0.1 and 0.1 Mbit/s).
Moving the load to another machine queued up to 130 ms there. The rates fit this model: each machine may send at its max-min fair share, given the
others' usage, which it learns every 100 ms, late and smoothed. The cap includes IP headers. The queue held 180 kB at that rate.

Over TCP the same steps were delayed by up to 2.2 s. The machines use BBR, which paces a connection at its earlier rate.

`virtual.Config.HasQueuePerSender` is that model. To get real TCP, we also ran 18 nodes in network namespaces behind a throwaway router with the same model.
It reproduced the failure at once: p99 192 against 92 ms, and one expired promise. Its figures below come from a shared, busy machine, one run each, and serve only as diagnosis.

## The causes

With equal regions, each receiver has **one** source per link, since slots line up. A log of the grants showed that only after several sources per link had been built.

1. **Final passes moved the link.** Demand copies had already used the one overdraft, so a final pass of 512 bytes was refused. Its node then reported 16 times the
   weight for 200 ms, and one source went from 1.5 to 5 Mbit/s. One shared queue never notices that. Each urgency now has its own overdraft.
   In the namespaces, the shaper's waits of about 200 ms on the full link disappeared, and p99 fell from 157 to 124 ms; the rest was the busy machine (81 ms at real-time priority).
2. **A queue at one sender was invisible**, because the estimator took the smallest delay. The node that forwards the live writes exceeds its share first, and that is where the promise expired.
   Now two late heartbeats of any peer count. When a link of 12 Mbit/s falls to 9.5 in virtual time, p99 is 109 ms with this and 495 ms without.
3. **A halved link was found late, and its rate not kept.** A fast-growing queue holds back its own heartbeats for up to 0.7 s, the budget then empties it within 580 ms, and real TCP's rate varies by 20%.
   No ceiling was set, so the estimate grew into the queue again every few seconds (p99 167 ms). Now the time since the delivered rate fell counts, and a severe overload with a sustained delay may be noisy.
   The ceiling came after 0.7 s on the machines. The fluid links of virtual time show no gain from this.
   A first version let that time count for mild delays too, and set a false ceiling on 1 of 48 seeds with process pauses; now 0 of 200, like the old code.
4. **BBR.** Peer connections ask for CUBIC. Without bulk, p99 in the namespaces went from 92 and 144 ms to 79 and 84, but other runs varied as much. Reno alone did not help the old code (172 against 95 ms).
   Its gain alone is not established; the evidence is the measurement above.
5. **Headers were counted twice.** A measured capacity is payload only, so 83% of it was 72% to 75% of the nominal spare capacity. It now gets 85%. At 87% and 86%, p99 was at the limit.

A node whose sources are later than the mean also slows down by itself. That shows no gain in virtual time (109.1 against 109.6 ms), and was not measured alone on TCP.

## Several sources on one link

Regions of unequal size do change sources. Options: ramping a source's rate loses bandwidth at every change, and delaying each copy by a smoothing window slows urgent ones.
Chosen: similar copies from up to 8 sources run at once, each at an equal part of the rate, and a source has one pacer for a whole region.
The ratio of write p99 in virtual time, with random sources, over 30 s on the full and the halved link:

| | 7 Mbit/s, 60 ms, one queue | 9 Mbit/s, 70 ms, a queue for each sender |
| --- | --- | --- |
| Before | 1.05, 1.11 | 1.29, 12.6 |
| Everything else, but one source at a time | 1.04, 1.11 | 1.36, 2.49 |
| Everything | 1.04, 1.07 | 1.05, 1.13 |

The link of 3.5 Mbit/s with random sources is now a test (1.08, and 1.09 over 3 minutes). With five senders and their own queues at 4.5 Mbit/s, the ratio is 1.16 to 1.18, and no test claims it.
Margins on halved links are thin: on seeds 1 to 6, three of the 78 cases missed, at about 1.16. One is an older case with one queue, 3 minutes at 3.5 Mbit/s:
it now misses on 1 of 16 seeds (75 against 65 ms), and did on none before. The cause was not found.

The price, for waves of up to 20 MB from random sources over three links of 9 Mbit/s (forecast copies, one seed; seconds until the last copy, and the mean over all):

| Nodes per region, shard size | Before | After |
| --- | --- | --- |
| 2, 10 kB | 7.55, 3.52 | 7.59, 3.56 |
| 2, 1 MB | 8.01, 5.10 | 8.13, 5.87 |
| 5, 100 kB | 7.95, 3.90 | 8.17, 4.77 |
| 5, 1 MB | 8.69, 5.66 | 8.70, 5.66 |

Without a minimum queue length the last row took 10.0 s, and urgent copies finished 18% later on average, so they need 16 queued copies per source.
This work also exposed an old stall of 8 s, when a whole fragment passed a stream's expected length before its last credit.

## Separate machines, second attempt

[first-release-results.md](first-release-results.md#staging) has all four runs. They precede the last small changes: the false ceiling and the minimum queue length.
The final code passed three of three runs in the namespaces (600 shards; halved: 89 to 90 against 79 ms, and 77% to 79% used).

- With one core, the cores were up to 74% busy. Without live load, the tunnel and the machine's own services took 20% and the node 18%, a quarter of that in the search for other sources, which now runs only when the link has budget.
- With three cores, one run failed from second 3 to 8 after the halving, although the ceiling came on time. It has no trace. In the namespaces, the same figures came from loss at the node that forwards
  the live writes: its queue passed 640 ms, and afterward it and two neighbors sent several times the live rate, probably retried writes.
- The passing run, which had that cheaper search and logged the estimator's state, shows a smaller gap and burst in live traffic, over after 2.5 s.
- Without pacing, the halving came 3 s before the end of the first measurement, since pinning took longer.

Not built: when a link falls short, stop the credit of the receiver whose own delivery fell most, without waiting for heartbeats. That would keep about 300 ms out of that queue.
An MTU of 1,500 was tried only in the namespaces.

## The allocator's load

It exchanged a message with every node of its region. Silence from idle nodes would not help during a wave, when all report. Reports are now summed in a tree with 16 children per node.
In virtual time the busiest node handles 120 budget messages in 4 s among 16 idle nodes, and 136 among 160; the old design needs 8 per node, or 1,272. A region of up to 17 nodes has no inner
node. Each further level ages reports by up to 100 ms; the storm passes with 20 nodes. It was not measured on real processes.

## A wave that does not fit

The test's sparse shards have the earlier deadline, and either more reads or fewer bytes, so only an order by reads per byte passes.
On 12 nodes of a busy machine, one run announced 40 late copies of 88, 2 h 57 min before the first missed deadline, and 36 were late. No sparse shard was copied.

## Separate machines, third attempt

The machines were as before: 18, with 3 cores in `near` and `target`. Their speed varies, and p99 without bulk ranged from 87 to 110 ms. A throwaway build logged every report and heartbeat.

1. **Recovery took the whole 3 s.** After the halving each sender gets 112 kB/s, which the forwarding node's live writes alone fill. Its receiver kept granting credit until
   a second late heartbeat, so the delay reached 1.1 s. The backlog arrived at second 2, at four times the usual rate, and competed with bulk until second 3.1. It also raised the
   average of live traffic, which lowered the budget until second 4.8.
2. **The steady share was only about 77%** of the nominal spare capacity, since headers take 6.5% of the link. Chance moves the share of five seconds by about a point, and the limit is 75%.

The changes (b72ecae), not measured one by one:

- A: One late heartbeat slows a node whose own delivery has halved. Once the capacity is measured, the budget stays at its floor while the queue is severe. For 2 s, live traffic is averaged more slowly.
- B: For those 2 s, the budget also yields to the momentary live rate.
- The share of a measured capacity is 86% instead of 85%.

| Code | Used | Write p99 with / without bulk | Halved: used, and in the first 5 s | Halved: p99 | Result |
| --- | --- | --- | --- | --- | --- |
| 90df4ea | 83% | 93 / 87 ms | 76%, just under 75% | 97 / 87 ms | fails |
| 90df4ea | 83% | 93 / 89 ms | 79%, 78% | 96 / 88 ms | passes |
| A, 85% | 84% | 92 / 87 ms | 79%, 79% | 98 / 93 ms | passes |
| A, B, 87% | 83% | 115 / 109 ms | 79%, 79% | 114 / 110 ms | passes |
| A, B, 87% | 83% | 96 / 93 ms | 80%, 79% | 97 / 94 ms | passes |
| A, B, 87% | 83% | 94 / 95 ms | 81%, 81% | 99 / 92 ms | passes |
| A, B, 86% (7974297) | 83% | 92 / 87 ms | 80%, 79% | 94 / 96 ms | passes |
| A, B, 86% (7974297) | 83% | 91 / 94 ms | 78%, 74% | 97 / 91 ms | **fails** |

No lease expired. Five other runs were invalid: two overran the schedule of the caps, one found its ports taken, one was stopped to change the code, and one never had its link halved.
The last failure has no trace. Its capacity was found on time, at the same 4.2 Mbit/s.

I expected an idle link to empty the forwarding node's queue. It did not: with A the link was 70% idle, and that queue still drained at the old rate until second 1.9. The shaper seems to fix a packet's
departure when it is queued. The median of that node's writes in the third second was 326 and 298 ms before, 284 with A, and the usual 159 in the one trace read with B.

87% was not kept, because it fails the virtual storm with a queue per sender at 4.5 Mbit/s (86 against 75 ms). That case is at its limit: of seeds 1 to 3, one fails at each of 85%, 86% and 87%, by about 1 ms, and none
did before. A slower average of live traffic gained nothing there (mean ratio of p99 1.061 against 1.056). Virtual links have no headers, so one share cannot suit both.
Not built: choosing the share from the observed delay.

With emulated links on an otherwise idle virtual machine with 8 cores, 7974297 passed two of three runs. Bulk used 83% to 88%. Write p99 with and without bulk, on the full and the halved link,
was 100 / 82 and 104 / 88 ms (fails), 88 / 95 and 90 / 89, and 94 / 85 and 99 / 95. The figures without bulk vary by 16%, so the host was noisy. The old code was not run there.

## Separate machines, fourth attempt

**A halved link sometimes got no ceiling.** The machines' layout in virtual time (five senders with their own queues, one with most writes, 9 Mbit/s, 70 ms) failed badly on 2 of 10 seeds,
with a p99 of 445 and 796 ms. The windows lower the requests together with the deliveries. So by the first late heartbeat, the offered rate was only 12% above the delivered one, the overload was not severe,
and the estimate grew into the queue every 3 s. A peak of the offered rate, forgotten over 3 s, now decides that: 0 of 30 seeds fail. Using that peak for mild overloads too doubled the failures of
`TestStormFindsAQueueAtOneSender`, from 2 to 4 of 60 seeds. Whether this caused the earlier failure without a trace is not known.

**Otherwise the two limits leave a narrow range.** In the worst virtual case, where live traffic is 40% of 4.5 Mbit/s, p99 is 75 ms without bulk. Means of 10 seeds, one change each:

| Change | Used | p99 |
| --- | --- | --- |
| None (86%) | 85% | 84.3 ms |
| 80%; 90% | 79%; 89% | 82.6; 85.4 ms |
| Fragments of 900; 600 bytes | 85% | 83.4; 82.7 ms, but some seeds recover late. Real headers would cost up to 3.5 points. |
| The pacer averages live traffic over 3 s | 85% | 84.1 ms |
| The estimator too | 85% | 94.6 ms |
| The pacer makes up for no late timer | 85% | 84.4 ms |

The cause is the shaper. Beside bulk, a sender's burst drains at its own share plus the headroom, about 220 kB/s, and without bulk at 410. The other senders cannot yield within a burst.
Giving most bulk to the sender with most live traffic would help, but only behind such a shaper, and at the other nodes' expense. It was not built.

The headroom is now 40% of the live rate, between 14% and 20% of the spare capacity. All 13 virtual cases pass on seeds 1 to 20, where 1 of 10 seeds failed before. The worst ratio of p99 is 1.14 instead of 1.16,
and the lowest share 77% instead of 80%. I expected that the machines, with 22% of live traffic, could then take 89%. They cannot, when the host is quiet and the baseline low:

| Highest share | Used | Write p99 with / without bulk | Halved: used, and in the first 5 s | Halved: p99 | Result |
| --- | --- | --- | --- | --- | --- |
| 86%, fixed | 82% | 97 / 92 ms | 78%, 79% | 102 / 94 ms | within the limits |
| 89% | 83% | 93 / 84 ms | 81%, 78% | 100 / 89 ms | passes |
| 89% | 83% | 89 / 85 ms | 80%, 80% | 100 / 86 ms | **fails** |
| 86%, chosen | 82% | 94 / 86 ms | 79%, 79% | 98 / 95 ms | passes |
| 86%, chosen | 82% | 90 / 90 ms | 80%, 80% | 98 / 92 ms | passes |

`near` and `target` had 2 cores. The builds logged the estimator's state. A probe's delay marked the halving, so the measurement began 2.8 s after it. In the first run, the ceiling came after 0.7 s and the full budget
after 2 s. Two more runs were stopped before any copying. The chosen rows precede one change: a severe overload now sets the ceiling also without live traffic.
The margin is still thin: 98 ms is 14% above the lowest baseline. The emulated storm was not repeated.

## Separate machines at 0395596

Three runs in a row on the same 18 machines, with all changes of the cap scheduled ahead. As before, a probe detects the unannounced halving within 0.2 s, and the
measurement starts 2.8 s later. **Two of three passed.** At 9 Mbit/s, copies used 82% to 83% of the spare capacity, and p99 rose by at most 7.2%. At 4.5 Mbit/s:

| Run | Spare capacity used | Write p99 with copies (first 5 s), and without |
| --- | --- | --- |
| 1 | 79% | **103.9 (113.9)**, 86.3 ms |
| 2 | 79% | 94.8 (95.1), 83.7 ms |
| 3 | 77% | 97.3 (93.9), 85.5 ms |

Both limits are close at once: the passes rose by 14% with at most 4 points of capacity to give up. The failed run was worst just after the halving, which suggests a late
reaction, but it was not traced.
