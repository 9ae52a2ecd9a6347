# Two silent nodes kept a restarted cluster without cluster time

Status: fixed

- **Found by** an independent check of restarts (a model), on real processes.
- **Symptom.** In four regions of two nodes, two nodes were down and the other six restarted together. `XADD *` and relative expiries got `UNAVAILABLE`, although all clocks were right.
- **Cause.** Since [an earlier fix](bug-few_wrong_nodes_move_cluster_time.md), a region's clock needs most of its nodes. One silent node of two removed it, which left no majority of regions.
- **Fix.** Until its time is precise, a node also reports a range around all clocks that it hears in its region, and their number, if they are at least half. Without a majority of regions' clocks,
  these ranges decide. They need a majority of all nodes, heard or not, and one of all regions, in which [two halves count as one](bug-one_wrong_region_sets_cluster_time.md).
  A precise cluster time still moves only by the earlier rule.
- **Rejected.** Letting half of a region's nodes speak for it: three of eight clocks could then set the time.
- **Tests.** `TestMajorityOfNodesEstablishesClusterTime` fails without the fix. `TestHalfOfTheNodesCannotEstablishAWrongClusterTime` covers random wrong clocks.
- **Cost** (reasoned). About 15 bytes per heartbeat response until the sender's time is precise. A cold start with neither kind of majority still waits, and `status` has no condition for that.
