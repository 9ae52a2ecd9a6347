# Failed counterparts are never lost

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** In three regions of two nodes, the three -2 nodes fail together (they hold the same shards, so their faults correlate). `}cluster` keeps all
voters, and `sunkv recover --force` succeeds. With `--repair-after 3s`, 45 s later the health is still `live` for two of the dead nodes and `suspect` for the
third. They keep their slots, so 10 of 20 first writes fail. `node remove` prints "does not answer, and leaves after the repair delay" and does not return
(stopped after 20 s).

**Cause.** `membership/gossip/health.go` `findSuspects` needs reports from a majority of regions, and only neighbors report. A node's only neighbors in other
regions are its counterparts (`clusterstate/layout.go` `ListNeighbors`), which are replaced only once they are lost.

**Same mistake (from the code).** Three counterparts in four regions, or four in six; a region that is down counts as one of them.

**Proposed fix, not checked.** Let a node watch the counterparts of a silent ring neighbor, or let the leader of `}cluster` ask one live node per region to
probe every reported node.

**Test.** `test/knownbugs/testdata/failed_counterparts_are_never_lost.py`, which is expected to fail. No fix has been attempted.
