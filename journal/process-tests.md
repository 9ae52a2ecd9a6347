# Process tests on a busy machine

**Problem.** Tests of real processes failed on 8 contended cores of a 32-core virtual machine with 125 GB. Several assert that no request fails, so any stall beyond
a node lease or a command's deadline fails them.

## The first use of the record cache

`TestLibrariesFollowAnAddedAndARemovedNode` got "the shard did not reply before the deadline", with no expired lease. My first guess was a request that had been forwarded
to the removed node. A trace showed the added node committing a write in 30 ms, sending timely heartbeats, and answering for that shard only 4 s later. In another run, single
jobs of its apply worker took up to 0.5 s.

That node had the default cache of 16 GB. The record cache is advised to use huge pages, and its index is addressed by hash, so at first almost every new key faults in 2 MiB
on the apply worker. [read-latency](read-latency.md) measured 10 ms for such a fault on this machine. I did not profile the stall: a probe of 128 faults, presumably on memory that the host had
already backed, took 0.09 ms each. The evidence is the effect of the cache's size, with six clusters at once:

| Cache, in the order of the runs | Clusters that passed |
| --- | --- |
| `--cache-mib 64` | 6 of 6 |
| Default | 0 of 6 |
| `--cache-mib 64` | 6 of 6 |

Functional tests now use 64 MiB. Fault tests, measurements and the tutorial keep their sizes. The product is unchanged: faulting the index in at startup, or leaving it on
small pages, is untried.

## Other causes

| Failure | Cause | Change |
| --- | --- | --- |
| Two clusters of `test/clients` lost their leases within the same 50 ms | Probably the 10,000 tails of a third test, whose process also emulates all links | That test runs alone, and the two clusters, which have no delays, connect directly. |
| `status` never reported full client buffers | The only burst of reads got short errors. Pausing two nodes around it reproduces that. | The clients repeat it until the warning appears. |
| None seen | Another cluster could take the ports of a stopped node of the tutorial. | They stay reserved. |

`.ci/run` also limits how many packages run at once. A longer `--command-deadline` was rejected, because a failover would then pass for a handoff.
