# Bringing demand to the leader

## Problem

Demand is counted in six regions, the plan is made at one leader, and that leader moves three times a day. Control bytes
compete with users for the links, and idle shards must stay silent.

## Options

| option | outcome |
| --- | --- |
| Hand the forecasts to the next leader | Not built. A failover has no handover, so asking is needed anyway. |
| Store forecasts in the shard's log | Not built. Each report would be a replicated write that wakes the group. |
| A new leader subscribes at each region's slot owner | Chosen. It costs one round trip, during which the leader only repairs. |
| A message when users leave | Not needed. A request is reported within 10 minutes, so the leader infers silence from the absence of a report, and a lost message cannot leave a lease in place. |

Messages go through an outbox that queues keys, not payloads: a queue holds a shard once, and sends its latest state.

## Measurements

- Two hours of one read a second cause at most 50 reports (`TestSteadyDemandIsReportedRarely`).
- Day 2 of `small` put 70 MB on the links under `predictive`, moves and staging included, against 121 MB under `static`.
- In virtual time, a spike of 10 reads a second in a region without a copy forwarded 19 reads when the copy was staged before
  the learner was added, and 16 when both start together. Small shards now do the latter.
- One node hands off 800 shards at 77,000 a minute in virtual time, with 256 at once and uncapped links.
- In virtual time, an indexer in frankfurt with 50 reads and one write a second raised a write in tokyo to 343 ms. With `CLIENT DEMAND OFF`,
  that write took 73 ms (`TestBackgroundRequestsChangeNoPlacement`). The default is on, because a region without demand never gets local reads.

## Mistakes

- A real run of `small` had a shard with **28 handoffs in a day**, which the estimator could not show. The move history was stored
  only with a change of readers, and a handoff between two lease holders changes none. A test of that case gives 23 handoffs
  without the fix. From reading the code, the handoffs came from a new leader that took each first report as fresh, ignored the
  silence before it, and handed the shard back. Reports now carry that silence, and handoffs are 30 minutes apart.
- A deposed leader's staging requests stayed in force for ten minutes. They are now withdrawn, by the leader or by the receiver.
