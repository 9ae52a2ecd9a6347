# The independent check of `8e6307fd`

**Question.** Do real, unchanged processes keep the [promises](../docs/guarantees.md) after the last fixes?

**Method.** A model-written checker, which is not part of this repository, recorded requests and replies under load and faults. It replayed each history on Valkey, and searched for a linearization point of every read.
Each of 23 runs ran once, five at a time, on 16 cores of a busy machine, with data in memory-backed files. Nine of them recorded 1,217,578 operations, with 127,756 acknowledged writes, under 129 faults.
They used all data types, blocks, scripts, queues, pins and caches, in both clock modes. Faults were kills of nodes, regions and all nodes, SIGTERM, pauses, full and one-way partitions, capped links, empty and old disks, and clock steps and rates.

**Failure.** One flipped bit in a record's header can hide its hash. That gave 51 wrong replies in 33 shards, until `shard check` repaired them. It needs faulty memory, and [remains open](bugs/checksums/replica_serves_undetected_damage.md).

| Promise | Evidence | Result |
| --- | --- | --- |
| 1. Durability | The nine histories. Three ended with the permanent loss of a region. 6,501 samples of voter sets. | No lost write, and always three regions |
| 2, 3. Linearizability, and no older value | The histories, with 536,198 cache hits and 72,399 writes with visibility times | No violation |
| 4. Replies and recovery | 81,060 probe writes at all nodes, under one fault at a time | Writes paused for at most 3.1 s, and resumed within 2.8 s at a returned node. The slowest reply of a running node took 1.97 s. |
| 5. Hints and pins | 923 pins and 24 wrong hints in the histories | No violation |
| 6. Copies | Moves of 5 MB shards on links of 20 Mbit/s | No error. The slowest reply took 1.13 s. |
| 7. Failures during moves | 543 changes of the leader, 248 of the voters, and 16 kills of a region or location | No shard stayed unavailable. Oscillation was not measured. |
| Colocated regions | Two of five regions 2 ms apart, killed together five times | Never two of three voters there after the first minute. Writes paused for at most 2.5 s. |
| Balancing and drops | 122,290 operations on 12 nodes, 21 slot moves, and failures of zones and regions | No violation |
| Stop reservations | Four tools took 18 reservations of zones, among 42,102 operations on 18 nodes | Never two zones, and no error |
| Queues, scripts and `ONCE` | 5,847 pushes, 5,896 deliveries and 2,709 scripts under 19 faults, also after a restore | No loss or duplicate, apart from 9 elements that pops with unknown outcomes took |
| Publish/subscribe | 23,848 deliveries under cut links and pauses, and 1.5 million in the histories | No duplicate or reordering, and no gap in the former |
| Go client and TLS | 5,729 posts and 79,342 tailed entries under 10 faults | Exactly once. Plaintext and wrong credentials were refused. |
| Damage | One or two of three voters had a changed value, hash, index or tombstone bit in 55 shards, and a lost record in 11 | No changed record gave a wrong reply. All shards were repaired. |
| A crash during `upgrade finalize` | 12 rounds killed one, two or all four nodes. The next version was this commit with the patches of `next_version_test.go`. | No wrong reply, also from the previous binary. Each repeated command succeeded. |
| Upgrades and restores | Directories of `0cdcc34`, `50749f6` and `3fe0432`, after SIGKILL and after SIGTERM under load, and their backup files | 13,478 compared keys and 2,592 repeated `ONCE` blocks equaled Valkey's |
| The README's demo and example | A fresh clone | 112 s, no failed request, and no violation in 67,737 operations |

**Checks of the checker.** It found planted stale, future and wrong reads, lost, duplicated and refused writes, a broken `WATCH`, a reordered pipeline, an outage of 6 s, and changed data after an upgrade.
On the final history it reported nine of ten corruptions. The tenth, a lost write, could select a block with a failed condition, which has no write to remove. With that selection corrected, it was reported on a new history.
In rehearsals the checker wrongly rejected the documented verdict `unverified` of `shard check`, and it accepts that since. No final run had that verdict.

**Not tested.** Power loss, full or stalled disks, a real `chronyd`, backups to object stores, `recover`, large shards, several machines and macOS. Nothing verified that the killed directories had unapplied entries, only that every shard had a write in flight.

## Simulator and earlier scripts

All 152 scripts of earlier bugs passed at `8e6307fd`. Twenty of them needed another setup, for five system voters, `region add` or a load balancer.

100,000 fresh seeds from 10200000000 ran at `72e1f85f`, which lacks only the limit on placement steps after a return, and a fix in the S3 client. None lost a write or gave a wrong answer.
The p99 of recovery was 3.2 s. Five seeds missed the bound of 5 s, which is the [known rate](bugs/recovery/delayed_node_prolongs_reconciliation.md). I read their last faults, and did not trace them further.

| Seeds | Last faults |
| --- | --- |
| 10200006587 | One region restarts with exchanged addresses, and the leader's region then pauses repeatedly. |
| 10200021640, 10200061286 | An accepted loss, after which the catalog still refuses requests |
| 10200093656, 10200097112 | An accepted loss; in the first, a node is then delayed. |
