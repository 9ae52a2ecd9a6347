# Visibility times

## Problem

At 50 writes a second to one stream, 94% to 99% of its tail reads outside the leader's region took 10 ms or more (`BenchmarkHotStream`). In the `overlap` chat workload, 3% to 4% of the actions
waited for a write. Without synchronized clocks, the waits of two lease holders add up to their round trip, so no protocol can remove them.

## Options

Known minimum link delays guarantee too little of a round trip. A time in the entry, at which all holders switch, leaves twice the clock error. It is off by default, because a clock outside its
bound then causes stale reads. The [rules](../docs/internals/hot-keys.md#visibility-times) leave these choices open:

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which writes get a time? | All of a shard, while reads overlap its writes. It needs one bit in acknowledgements. | Only keys for which a read has waited. The first conflict of every editing session would be slow, and later entries wait behind a timed one anyway. Not measured. |
| What keeps them on? | Reads that ignored an entry | Reads that waited. None waits while the mechanism works, so it would turn itself off every 10 s. |
| What margin covers syncs and queues? | The measured 80th percentile, which was about 3 ms | A fixed 8 ms plus twice the error. That is too long for fast disks and too short for slow ones. |
| Where does the bound come from? | chrony's tracking data, through `github.com/facebook/time/ntp/chrony` | ClockBound: no daemon was available to test a reader of its shared memory. Cluster time assumes symmetric links. |
| How is a step of the wall clock found? | By its offset from the monotonic clock | Only by disjoint reports. A step of 8 ms under a bound of 5 ms passes that test, and gave a stale read (mutant `V5_step`). |
| Who falls back after a contradiction? | Both nodes, which keep comparing their claims | A vote among peers, which would keep the others fast, but adds a way to trust the wrong node |

Leases allow monotonic clocks to be 5% off, which would add 12 ms between two queries of chrony. The bound therefore assumes 200 ppm. `sunkv dev` can inject the 5%, so its source declares
that drift and is queried every 20 ms. The simulator's sources declare it too, in the seeds with wrong rates.

Barriers, and answers to a follower's query, do not use the bound, so backups and deletions never depend on clocks. The write window must not count the wait as a queue: on a slow link it
allows 150 ms beyond the round trip, and the wait can take most of that.

## Results

The runs are those of [conditional commits](conditional-commit.md#results), at cfc591dd with `sunkv dev --bounded-clocks`. Timed writes always use a conditional commit, which by calculation saves up to 125 ms.

| `overlap`, seeds 6401 to 6406 | Default | Bounded clocks |
| --- | --- | --- |
| Slow actions without local delay | 2.4% to 4.5% | 0 to 0.012% |
| Write ratio | 2.58, 2.71, 2.35, 2.56, 2.44, 2.27 | 2.55, 2.50, 2.60, 2.57, 2.70, 2.53 |
| Write p99 | 325 to 412 ms | 382 to 383 ms |
| Deliveries of 500 ms or more | 0.3% to 4.0% | 0.9% to 1.8% |
| CPU time of the nodes | 100 to 112 s | 118 to 131 s |

With the same leaders, visibility times cost 0.26 of write ratio. The CPU time includes the development source's 50 queries a second; its share was not measured.

In three runs of `BenchmarkHotStream`, at most 0.05% of the tail reads were slow in any of four regions, and a single write from frankfurt took 380 to 383 ms, against 375 ms of link delays.
On a machine that was oversubscribed, 1.0% to 2.1% were slow.

## Limits

A holder without a bound waits for the whole delay of each timed entry, which is longer than its round trip to the leader. One wrong clock makes all of its node's peers fall back.
A leased cache gets an entry's effects from the leader, so its wait only halves.
