# Failover in batches

**Problem.** A region with 3,050 leaders and 1.22 Mbit/s per link was killed, and its last shard had a new leader after 6.4 s. If its users moved to the next region within 3 s, that took 9.9 s.
The limit is 2.0 to 2.8 s: 1.5 s of node lease, two round trips of 140 ms, and 12 to 63 bytes per shard on the link between the two remaining voters.

That link was full from the second to the sixth second, with 264 bytes per shard one way and 257 the other. Batch headers were 15% to 18% of it, since the pace started two elections at a time.
The voter that lost sent a needless pre-vote for 87% of the shards. Each event loop was 45% busy.

## What changed

Every shard still runs its own Raft election. [Which voter wins](failover-destination.md) is a separate decision.

- **One queue per other voter,** in the package `campaign`. A batch has the elections of 60 ms, up to 128, and all of them need the same node. Its later steps stay together too, and share their disk syncs.
- **A batch of at least 8 control messages is compressed** with zstd. What remains of a message is its shard id and about 3 bytes. Appends with data and their responses do not count, so a busy node compresses none of its ordinary batches.
  Mass handoffs and grants gain as well.
- **The pace** charges 40 bytes per election instead of 192. The window of rounds, which follows the measured delay, is unchanged.
- **The most recently written shard goes first.** A follower knows nothing of reads, and the time of the last write needs no new state.
- **Elections that requests have made urgent** start at multiples of 25 ms while they are queued, and the retries that congestion has deferred at multiples of 50 ms.

Compression and the lower charge need version 7.

## What each change gains

In virtual time, which matches the processes within 0.5 s: 3,000 shards, 1.22 Mbit/s, 40 writes a second, seeds 101 to 103. *Moved* users send 780 reads a second to the nearest region from 1 s after the kill. About 750 of those must be slow.
Bytes are those of 12 s in one direction. Each row after the second lacks one change, and all lack the alignment of deferred retries.

| | Last election, s | Bytes per shard; packets | Moved: last election, s | Moved: slow reads |
| --- | --- | --- | --- | --- |
| `ddc51136` | 5.8 to 6.0 | 202; 6,600 | 9.1 to 9.4 | 2,198 to 2,395 |
| **All changes** | 2.9 to 3.2 | 64; 350 | 3.6 to 4.4 | 1,081 to 1,316 |
| No compression, and 192 bytes | 6.0 to 6.2 | 183; 620 | 6.5 to 7.2 | 1,599 to 1,918 |
| Batches of 2 ms | 3.9 to 4.2 | 124; 2,250 | 4.5 to 4.9 | 1,260 to 1,473 |
| No alignment of urgent elections | the same | the same | 3.7 to 4.3 | 1,136 to 1,313 |
| Order of arrival | 2.8 to 3.0 | 64; 310 | 3.2 to 3.6 | 1,071 to 1,296 |

So the order gains nothing there, and costs up to 1 s: a busy shard bypasses the queue anyway, and its permit is then lost to an idle one. It matters on a link that is further overloaded.
With 8,000 shards, 100 writes a second and users who move after 3 s (seeds 104 to 106), it had 622 to 817 slow reads and up to 5 failures, against 701 to 1,383 and up to 162.

That case also had a queue of 870 ms. The heartbeats that announce each first commit had waited for the congestion to end, at random times, and so left one by one, with 38 bytes each.
Their alignment cut the queue to 280 to 360 ms, the last election from 8.1 to 9.8 s to 7.0 to 7.6 s, and the failures to none. `ddc51136` had not finished after 25 s, and failed about 2,900 requests.

Other sizes, with seed 1 and no moved users:

| Leaders and Mbit/s per node | `ddc51136`, s | Now, s |
| --- | --- | --- |
| 8,000 and 62 | 2.2 | 2.2 |
| 8,000 and 1.22 | 13.9 | 5.3 |
| 1,500 and 0.61, with 4 nodes per region | 6.6 | 3.0 |
| 2,000 and 0.3 | 16.7 | 5.5 |
| The same without `link_mbit_s` | over 25 | 7.7 |
| 3,000 and 1.22 without `link_mbit_s` | 5.1 | 2.5 |

## Options that were not kept

| Option | Result |
| --- | --- |
| The window alone, without a rate | 2.5 s instead of 3.1 s in the first case, but queues of 240 ms instead of 86 ms, 6.2 s for 8,000 shards, and 7.9 s on 0.3 Mbit/s |
| 64, 56 or 48 bytes per election | 3.7 s at 64. With moved users, 48 and 56 were as fast as 40, and up to 0.5 s slower for 8,000 shards. |
| A first round of 512, and a target delay of 150 ms | 0.14 s faster on fast links, and 11.1 s on 0.3 Mbit/s without `link_mbit_s` |
| A vote message and a log record for many shards | Not built. Each shard has its own term and log, so the message needs the same id and indexes. It could save the 3 bytes, and would need a second implementation of every election rule. The log writer already syncs a batch once. |
| No pre-vote if the other voter's heartbeats report the leader as silent | Not built. It would save a round trip and a fifth of the bytes. But a voter that is still bound by its grant drops the request, and a candidate with a shorter log raises the term. Both then cost an election timeout. |

Wrong guess: that the busiest shards first would be the main gain for moved users.

## Beside other features

- **The previous release.** Before finalizing, no batch is compressed (`TestNoBatchIsCompressedBeforeVersion7`). A node decodes one whatever its version.
- **Restarts.** The slow start of a restarted node's campaigns keeps the former charge.
- **Faults.** Two thirds of the simulator's seeds compress from 1 or 2 control messages, and its interception sees the messages inside.
- **Memory.** A frame may expand to the largest payload, and is refused beyond that.
- **Permissions, drops, restrictions, backups and the disk reserve** cannot matter: the receiver handles the same messages in the same order.
