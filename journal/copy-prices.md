# Pricing copies, sizing hints, and forgetting imports

## Problem

A copy cost one slow read per 200 KB, or per 3 KB without a forecast. Those prices were fitted to shards of 300 KB. At 300 MB, on idle links of 10 Gbit/s, the planner
ignored a hint and left 5 reads a second remote for over 6 minutes. There were three causes.

## The price

A copy now costs 2 slow reads per real second of one link, and 1 per 3 MB. Link time is comparable across scales: 0.4 s for a scenario's mean shard, and 0.3 s in
production. The price per byte stands for disks and transfer fees, and keeps one stray request from copying 300 MB.

The node that reports a region's demand is the one that would receive the copy, so each report batch carries its backlog, its disk use and the links' budget. That needs no
new message, and costs the same with 160 nodes per region. Backlog and a filling disk each raise the price quadratically, up to 100 times.

- Regular demand does not pay for the backlog. The morning wave is itself the backlog, and would price itself out.
- A copy under way does not pay for it either, or it would cancel itself.
- Disk use is relative to the node's own data, since other programs may fill most of a disk.

| estimate, changing one weight | slow arrival reads | copies |
| --- | --- | --- |
| [rota-real](learner-placement.md#other-workloads), as chosen | 0.06% | 3.51 |
| The same at 200 KB per read | 4.2% | 3.27 |
| The same at 3 KB per read | 37% | 3.00 |
| `irregular` 1, as chosen | 0.58% | 3.37 |
| The same with link time at 100 times the price, as in a storm | 1.06% | 3.22 |

The rule that a traveller causes no copy is gone: the price decides. The estimator has no queues, so only the tests in `planner/scale_test.go` exercise the backlog.

## Hints

A hint had the prior's rate of 20 reads an hour, because the region that stores it knows nothing of the shard. The prediction now marks the hours of a hint without a volume, and the
leader fills in the peak rate of the busiest region. A shard that was just imported has no rate at all, so such a hint always gets its replica.

Hints follow the model's 473 bytes, so stored models decode unchanged. An import first makes a dry run at every owner, and is refused whole if one would exceed 1,000 hints for a
shard. Touching hints no longer merge, because `hint remove` must find what `hint add` stored. When a slot moved, the model that predicted less lost its hints; they are now merged.

## Imports

The live rate was an average over an hour. After 300,000 writes, the planner expected a read lease to slow millions more. The forecast learned the same rate.

| option | outcome |
| --- | --- |
| Clamp the rate by an average over 15 s | By calculation, 180,000 writes an hour remain after 100 s. |
| Remember only the last 64 requests | Decays like 1/t, and takes pauses between page loads for a fall. |
| Restart the average when a block with 16 expected requests has under an eighth of them | Chosen. Blocks last at least 3 s for writes and 20 minutes for reads. |

The model now learns writes beyond the reads only at four times their usual rate, so a rate grows only while it is sustained.

My first version counted a pause as observed time. A region that returned after an hour then seemed idle, and 159 of its reads stayed remote beside its own learner.

## Result

Two shards of 300 MB in real time, on a busy machine, in two runs: the unannounced one was local after 7.3 and 4.6 s. The announced one was local from
its second read on in the first run, and from its first in the other. I did not find why that one read took over 10 ms.
