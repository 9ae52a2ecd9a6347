# Two silent nodes keep a restarted cluster without cluster time

Status: open

- **Found by** an independent check of restarts (a model), on real processes. `50749f6` served in this case.
- **Symptom.** In four regions of two nodes, two nodes were down and the other six restarted together. `XADD *` and relative expiries got `UNAVAILABLE`, although all clocks were right.
- **Cause.** Since [an earlier fix](few_wrong_nodes_move_cluster_time.md), a region's clock needs most of its nodes. One silent node of two removes it, which leaves no majority of regions.
- **Failed attempts.** A majority of all nodes established the time, if it included half of the nodes of most regions. A second rule counted two such halves as one region.
  Both ended the wait, and both [let a minority of regions expire keys early](one_wrong_region_sets_cluster_time.md).
- **Why no fix exists.** The running nodes observe the same if all their clocks are equally wrong and the silent ones are right. Most regions' clocks are then not wrong, so no key may expire early.
- **Test.** `TestCorrectMajorityOfNodesStartsFirst` is expected to fail.
- **Workaround.** The wait ends when enough silent nodes start, or are declared lost after `repair-after`, which was tested on real processes. `node remove` does not shorten it. `status` has no condition for it.

**Review** by an independent check (a model), from the code. The argument holds after reboots, but not after restarts of processes, whose machines' monotonic clocks have kept running. Cluster time is only in the process's memory.
Untried: keep its offset from `CLOCK_BOOTTIME` in the shared memory of a warm boot, and adopt it after a short stop. That is the trust that a running node already has in its clock. The missing condition in `status` needs only `IsClusterTimeAgreed` in each node's report.
