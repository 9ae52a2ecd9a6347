# The reconciliation waited for a timer and for a needless commit

Status: fixed

**Found by** traces of the reconciliation's steps in the simulator seeds 270120098525 and 270120027862 at `d92e077c` (a model).

**Symptom.** After an accepted loss and beside a cut link, a new shard's first write took 5.9 s and 5.3 s, although no node was delayed. Nothing was lost.

**Causes.** The leader of `}cluster` read the notices as soon as it had committed the last one, when its own shard still refused that read. It tried again only at its next gossip, up to 1 s later, and the other nodes learn of the notices from it.
It also skipped the notice sequences and the versions of the cluster state one after the other, although neither depends on the other.

**Fix.** The leader reads the notices when the reconciliation ends, and commits both skips concurrently. Both still precede the record that ends the reconciliation. No message or stored form changes.

The seeds ran at `d92e077c`, with each change active from the end of the faults:

| Time of the first write | Before | Read at the end | Concurrent skips | Both |
| --- | --- | --- | --- | --- |
| 270120098525 | 5.91 s | 5.13 s | 4.43 s | 4.51 s |
| 270120027862 | 5.30 s | 5.06 s | 5.28 s | 5.32 s |
| A scripted schedule, from the election of `}cluster` | 2.30 s | Not run | Not run | 2.13 s |

The gains do not add up, because the later steps are polled, and an earlier end can just miss a poll. The second seed [remains open](delayed_node_prolongs_reconciliation.md#the-seeds-of-d92e077c).

**Rejected, not tried.** Repeating each failed read after 100 ms: every node that is behind would poll for as long as the reconciliation waits for silent nodes.

**Tests.** `TestLeaderStoresNoticesRightAfterReconciliation` and `TestReconciliationSkipsSequencesAndVersionsConcurrently` failed before the fix.
