# Congestion after the return of a region with readers

**Problem.** On 24 machines with 190,000 shards and links of 18.6 Mbit/s, the links congested about 10 s after a killed region had returned, and never recovered
([cluster-runs.md](cluster-runs.md)). `TestRegionReturnsAtPeak` had passed, but its nodes have 4 Mbit/s each instead of 1.16, and its shards have no readers in other regions.

This entry covers replication and forwarded reads. The growth of the heartbeats' own traffic is [a separate cause](liveness-congestion.md).

## Cause

I reproduced it in virtual time with one node per region, 2,000 shards and 1.16 Mbit/s per node, and readers on four links. Steady traffic took a third of the busiest link.
After the return, the queue stayed at 0.5 s for 15 s, while 1,100 leaderships went back. Then it passed 1.2 s, and one revocation was late.
That ended a node lease, and with it 970 of those leaderships and all read leases of the pair. The forwarded reads and new grants then kept the queue at 1 to 3 s for the remaining minute.

Every sender had a window, but each window had a fixed minimum: 32 KiB of forwarded reads, 16 KiB of missed entries per peer, and 256 placement steps.
At 145 KB/s, the first two alone are 340 ms of queue, and 680 ms for a node with four peers per region.

## Options

Each cell has the expired node leases and the local share of the region's reads, 28 to 40 s after the return, for two or three seeds.

| Change | 1.16 Mbit/s | 0.9 Mbit/s |
| --- | --- | --- |
| None | 7; 3% | |
| 96 steps at once | 3 and 0; 81% and 99% | |
| 32 steps at once | 0; 99% | |
| 32 steps while a member is congested | 0; 99% | 6 to 12; 0% |
| 8 such steps | | 4 and 6; 0% |
| 32 such steps, and a minimum read window of 6 KiB | | 3 and 1; 0% and 46% |
| 32 such steps, and a minimum round of missed entries of 3 KiB | | 4 and 6; 0% to 1% |
| Both minimums from the node's share of the link, and no cache invitation to a congested node | 0; 98% to 100% | 0; 81% and 89%, but one queue reached 1.8 s |
| The same, and a limit on failbacks to a congested member | 0; 97% to 99% | 0; 87%, with queues below 0.5 s |
| **The same minimums, and a limit on all steps of shards in a region that has just returned** | 0; 94% to 95% | Not run. At 0.8 Mbit/s: 0; 95% to 97% |

I did not measure the rule on invitations alone. Before it, they took 5% to 25% of the congested links. At 0.8 Mbit/s, the limit on failbacks collapsed in one of two seeds, and at 0.7 in both. The last design did so only at 0.7, in one of two.
Its price is a slower return on such links: in `TestRegionReturnsAtPeak`, 91% of the reads are local after 12 s, against 98% in [region-return.md](region-return.md). From about 21 Mbit/s per node, the limit exceeds the default of 256 steps.
`TestRegionWithReadersReturnsAtPeak` keeps the case. Over three seeds, its longest queue was 1.8 to 2.4 s with 1 to 5 expiries, and is now 0.39 to 0.47 s with none, over two.

## Wrong guesses

- I first limited all steps of congested shards. That failed `TestMachineReturnsAtPeak` with limits of 16 and of 97: substitutes got their replicas later, so half of the failed machine's reads stayed forwarded, against 12%. A limit after the return of any single node failed its other half: 80% of the reads stayed forwarded, against 2%.
- I then limited only failbacks, and only while heartbeats were late. On machines that changed little. Two healthy regions exchanged 110 KB/s of log entries per node, which I take for changes of readers, while heartbeats, on their own connections, were often timely.
- I expected much from not ending a node lease for a revocation that is still queued. Skipping that for idle shards, or for all, gained nothing at 0.7 and 0.8 Mbit/s: the queue itself then outlasts the lease.
- That failing test also reported an old value. A trace showed three concurrent writes through two nodes, of which the first was applied last, which is linearizable. The test's check assumes one path per shard.
- In the first run on machines I blamed the storm of expiries on the load generator alone. It did starve two regions, but the second run collapsed without that.
