# Refused reads after a failure or a return

**Problem.** On 60 machines, 4,068 reads were refused later than 5 s after a return ([cluster-runs.md](cluster-runs.md)), although virtual time predicted none.
In a region of two nodes, a machine's failure caused refusals for over 8 s. The report could not say when or why; it now has `returns`.

## Reproduction

A slice of `large-irregular` has 20,000 shards, 12 nodes and links of 8 Mbit/s, and replays 13:30 to 19:30 with the same two faults. It ran on one virtual machine
with 8 AMD EPYC cores, which is too few: the load generator's p99 lag was 3 to 7 ms. A fifth of the nodes refused about as many late reads as the large run.

I had blamed the start of the processes, but they accepted connections within a second. The virtual test lacked two other things, and now has both:

- A tenth of the reads return ten values, which doubles the mean reply to 650 bytes.
- Shards have forecasts, which a restarted node must report again.

## The bound

A node without leases asks for 2,570 × 650 bytes = 1.7 MB/s, and its share of a link is 0.5 MB/s. Its shards have lease holders in one or two regions, and the leader's
link also carries grants, handoffs and catch-up. No order of recovery avoids refusals until most reads are local again. Meanwhile three of its five links were idle.

| Option | Verdict |
| --- | --- |
| A longer queue | Not tried: it turns refusals into timeouts. |
| Second holders | They exceed the limit on copies ([machine-failure.md](machine-failure.md)), and do nothing for a region. |
| Send a hash of the stale local reply, which the holder confirms | Not built. It would save most bytes after a return, but none after a failure, which leaves no local replica. |
| **Relay the excess through the slot's owner in a third region** | Kept (713c11c). Relays existed for broken links. |

The relay's window is charged only for the first hop's share of the round trip. The relay refuses while its own heartbeats to the holder are late. One shard's flood stays
on its own link, and nothing was relayed without `link_mbit_s`, since the second hop had no bound. It [now has one](bugs/overload/arrival_on_unknown_links_fails_reads.md).

My first version chose the path when a read arrived. Two of four seeds still had a few timeouts after 5 s: traced reads had joined a short queue, whose link then slowed down,
and later reads passed them through relays. Letting repeated attempts go first did not help. The oldest read is now relayed, once it has waited as long as the relay adds.

## Margin

The second seed still refused a read after 4.8 s. Bytes by message kind, in virtual time, showed three more causes.

- A shard's first estimate of a reply was the larger of that reply and the link's mean, which is 44% too high for this mix. With their average, the relays' links went from about 55% to 70% full.
- A failback waited for the answer to its subscription, and those come in order of shard id. The reports of live demand waited behind thousands of forecasts.
  They now go first, and one with a forecast counts as the answer. Local reads in the third and fourth second, as means of three seeds: 17% and 45% became 24% and 53%.
- Futile pre-votes of idle replicas took a quarter to a third of the outgoing link for 6 s. [An earlier attempt](region-return.md#busiest-first) saw no gain, in the test without forecasts.
  A restarted node now campaigns slowly until it wins. Two seeds of another variant of the test: 11% and 49% became 18% and 56%. Exempting recently active shards
  gained almost nothing, and slowing down only after 750 ms without a victory gained nothing before the fourth second.

## Results

One run each of the slice, with no violation. Seconds until the last failed read (after the failure: request), and in parentheses the reads that failed later than 5 s after a return:

| | Seed | Machine fails | Machine returns | Region returns |
| --- | --- | --- | --- | --- |
| Before | 31811 | 14.5 | 7.4 (1,288) | 8.8 (2,559) |
| Relays, first version | 31811 | 3.2 | none | 3.5 (0) |
| Relays, 713c11c | 31812 | 3.8 | none | 4.8 (0) |
| Also the estimate and the reports, and the slow start that exempted active shards | 31812 | 3.4 | none | 3.9 (0) |
| The same | 31811 | 3.0 | none | 3.5 (0) |
| All changes, 1a2b05d | 31813 | 3.2 | none | 4.5 (0) |

**The margin is small, and on real processes the three later changes are not resolved from noise.** Half of the region's reads are local after 5 to 6 s there, against 3 to 4 s in virtual time.
I did not find why; a real node has 10,000 replicas instead of 8,000, and shares its cores. Each run still refused about 4,000 to 5,000 reads within the first 5 s.

The write ratio of these runs rose from 2.03 to between 2.24 and 2.28. The machine serves more reads and was busier, and the links are fuller; I did not separate the two.

In virtual time with relays alone and without forecasts, seeds 1 to 12 refused their last read 2.0 to 2.4 s after a machine's failure (8.4 s before, on seed 1 with half the bytes), and at most
2.3 s after a region's return (4.3 s). On 60 nodes, two seeds of the region's return and one of the machine's failure and return refused none.
