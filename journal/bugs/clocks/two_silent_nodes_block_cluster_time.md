# Two silent nodes keep a restarted cluster without cluster time

Status: partly fixed

- **Found by** an independent check of restarts (a model), on real processes. `50749f6` served in this case.
- **Symptom.** In four regions of two nodes, two nodes were down and the other six restarted together. `XADD *` and relative expiries got `UNAVAILABLE`, although all clocks were right.
- **Cause.** Since [an earlier fix](few_wrong_nodes_move_cluster_time.md), a region's clock needs most of its nodes. One silent node of two removes it, which leaves no majority of regions.
- **Failed attempts.** A majority of all nodes established the time, if it included half of the nodes of most regions. A second rule counted two such halves as one region.
  Both ended the wait, and both [let a minority of regions expire keys early](one_wrong_region_sets_cluster_time.md).
- **Why no fix exists after reboots.** The running nodes observe the same if all their clocks are equally wrong and the silent ones are right. Most regions' clocks are then not wrong, so no key may expire early.
- **Test.** `TestCorrectMajorityOfNodesStartsFirst` is expected to fail.
- **Workaround.** The wait ends when enough silent nodes start, or are declared lost after `repair-after`, which was tested on real processes. `node remove` does not shorten it. `status` reports it as `cluster_time_unknown`.

**Fix for restarts of processes.** An independent check (a model) noted that their machines' monotonic clocks keep running. A node now keeps cluster time and its reading of `CLOCK_BOOTTIME` in shared memory.
For a minute after that reading, a wall clock within 250 ms of the stored time stands for the silent nodes of its region. A majority of regions must still agree, so no minority sets the time.
Adopting the stored time directly was rejected, because the first node to start would pass its drift on to all others.

- **Tests.** `TestStoredTimeStandsForSilentNodesOfRegion` and `TestUnknownClusterTimeIsReported`.
- **Cost** (reasoned). If both clocks of those nodes run 5% fast during the stop, in most regions, the time starts up to 3 s ahead.
