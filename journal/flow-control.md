# One window type, and why its laws still differ

**Problem.** Nine controllers each adapted a limit with their own formula, and ten call sites converted `link_mbit_s`. The node's write window, disk reservations and
backlog pacers lived among the replicas and pointed to them. Staging could not see the reservations, and planned on the same free space.

## The move

5157c5c4 put six limits on `flow.Window`, with their old parameters. The backlog pacer, the window of published messages and the bulk estimator share only the link's
configured capacity. The bulk estimator's measured capacity is not in `flow.Link`: it belongs to the receiving region, and the other limits act at the sender.

Simulator seeds have little load, so their 1,002 equal fingerprints prove little here. `BenchmarkFlowControl` drives the limits in virtual time, and gave equal figures
before and after the move in 30 scenarios of 5 seeds each.

## The merges

Each merge was tried alone, and was to be kept only if it measured no worse. **None was.** The figures are means of that benchmark, on links of 10 Mbit/s unless stated.

| Merge | Seeds | Better | Worse |
| --- | --- | --- | --- |
| Rounds of missed entries replace the backlog pacer | 5 | With an unknown capacity, the queue fell from 2,800 to 154 ms, and the outage from 11.7 to 11.0 s. | With a known one, the outage rose from 5.7 to 11.0 s. |
| Those rounds grow fourfold like elections, without their special increase | 12 | The outage fell from 6.5 to 6.3 s. | The worst queue rose from 232 to 633 ms. A peer counts as silent from 350 ms. |
| Those rounds take the elections' target of 100 ms | 5 | The queue fell from 153 to 80 ms. | The outage rose from 6.6 to 6.9 s. |
| Elections take the target of 120 ms | 12 | The outage fell from 4.5 to 4.2 s. | The queue rose from 330 to 362 ms. |
| Elections grow by half | 5 | The queue fell from 338 to 243 ms. | At 100 Mbit/s, the outage rose from 2.15 to 2.32 s. |
| Forwarded reads shrink to 2/3 like leaders' writes | 20 | At 100 Mbit/s of unknown capacity, successes rose from 359 to 405. | At 10 Mbit/s of unknown capacity, a quiet shard's errors rose from 61 to 69. |
| Leaders' writes shrink to 3/4 like forwarded reads | 20 | With an unknown capacity, successes rose from 280 to 291. | The queue rose from 4.7 to 5.1 s. |
| Forwarded writes take the law of leaders' writes | 5 | | With an unknown capacity, successes fell from 994 to 289. |
| Forwarded writes have no adaptive limit | 5 | | They fell to 309, and a quiet shard's errors rose from 6 to 226. |

The two merges between forwarded reads and leaders' writes are near the noise, and would remove one constant. The fourfold growth looked free on the first five seeds,
and I nearly kept it. Twelve fresh ones showed the queue.

Clients' writes were also given the law of leaders' writes. That needs real processes, so `TestOverload -bounds` ran for 12 s, three times alternately, on four cores of a busy machine.
Every run passed, but about twice as many pipelines ended with an unknown outcome.

| Flood of small writes | Own law | Merged |
| --- | --- | --- |
| One shard: successes | 413, 289, 386 | 457, 311, 410 |
| One shard: unknown outcomes | 118, 147, 115 | 228, 334, 293 |
| Uncapped: successes | 1,169, 1,366, 1,324 | 805, 992, 1,248 |
| Uncapped: unknown outcomes | 2,342, 2,282, 1,522 | 4,338, 3,575, 3,919 |

No rejected merge was run against `Storm`. The kept code passed it once: bulk used 83% and 88% of the spare capacity, with a write p99 of 107 and 113 ms against 113 and 115 ms without it.

## The ledger

Optional copies now leave the space of all reservations. Required copies do not, by reasoning: two replicas that each hold a reservation and need a catch-up would wait for each other.

Followers charge a backlog for 3 to 6 s, and staging charges its writes for two measurements. With the second rule for both, a follower took 2.1 MB with 2 MB available,
in a test whose measurements lag behind the writes. Both rules stay.

## What the benchmark shows of the kept limits

The code before the move gives the same figures. None of these was investigated further.

- Without `link_mbit_s`, a new leader's backlog is not paced. One that needs 3 s of the link queues for 2.8 s, and writes resume after 11 s instead of 6 s.
- In a flood of forwarded reads at three times a known capacity, 175 of 3,000 succeed, although the link carries 1,000 replies. With an unknown capacity of 10 Mbit/s, the queue reaches 8 s.
