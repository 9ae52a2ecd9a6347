# Writes wait over 5 s for the resync of a returned voter

Status: partly fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** A voter failed just after another had returned. The shard accepted no write for 6 to 13 s, until the returned voter had the writes that it had missed.

**Cause.** The leader sends those in [rounds](../../region-return.md), one per round trip, also while every commit waits for them.

- Rounds started at 64 KiB and grew by half, and one shard sent at most 4 MiB in each. So 60 MB took over 20 round trips on any link.
- A round occupies the link for 120 ms, and the next waits for its echo. At a round trip of 250 ms, that uses a third of the link.

**Fix.** While commits wait for a voter, each of its acknowledgements raises the round's budget to what the link has just carried in 60 ms, but at most fourfold.
Its shard may send 32 MiB in a round, as Raft does. A slow link gets the same rounds as before.

These are the seconds without a write on real processes, with a round trip of 250 ms, from one run each. If the voter had caught up first, the write took 0.3 s.

| Missed writes | Link | `3cad167` | With that fix |
| --- | --- | --- | --- |
| 8 MB | Uncapped | 3.9 | 2.1 |
| 40 MB | Uncapped | 6.5 | 3.1 |
| 60 MB | Uncapped | 8.1 | 3.5 |
| 20 MB | 100 Mbit/s | 8.5 | **6.8** |

`50749f6` took 42 s with 8 MB, and over 60 s with 40 MB, even if the voter had returned 20 s earlier. That was not traced.

**Second fix.** While commits wait, rounds overlap. The next one starts once the last has left the link at the measured rate, after at least 120 ms, unless an echo is late.
The leader continues after its unacknowledged appends, up to 32 MiB, and goes back if the oldest is 750 ms late. These are single runs of `measureResyncOutage`, in virtual time.

| Missed writes | Link | Transfer time | Outage before | Outage now | Longest queue now |
| --- | --- | --- | --- | --- | --- |
| 1 MB | 3 Mbit/s | 2.7 s | 6.8 s | 4.2 s | 267 ms |
| 2.5 MB | 10 Mbit/s | 2.0 s | 9.0 s | 3.35 s | 159 ms |
| 8 MB | 10 Mbit/s | 6.4 s | Over 9.9 s | **7.85 s** | 160 ms |
| 8 MB | 30 Mbit/s | 2.1 s | 8.0 s | 3.7 s | 133 ms |
| 20 MB | 100 Mbit/s | 1.6 s | 6.35 s | 3.4 s | 127 ms |
| 40 MB | 300 Mbit/s | 1.1 s | 5.1 s | 3.25 s | 121 ms |
| 60 MB | 1,000 Mbit/s | 0.5 s | 3.3 s | 2.7 s | 76 ms |

The bound is still missed once the missed writes need about 3 s of the link. No fix can meet it once they need 5 s.

**Tests.** `TestQuorumWithReturnedVoterResumesWritesOnFastLink` failed before the first fix, and `TestQuorumWithReturnedVoterResumesWritesOnSlowLink` before the second.
`TestOverlappingResyncRoundsRecoverFromALostAppend` drops an append. `TestKnownBugQuorumWithReturnedVoterWaitsForTransfer` is expected to fail.
`TestResyncThatBlocksCommitsKeepsLinkQueueShort` fails with the first attempt below.

**Failed attempts.** All ran in virtual time.

- The round's echo decided on the fourfold growth. Batches of one millisecond share their echo, so a round on 10 Mbit/s once seemed to take no time, and the next queued for 640 ms.
- Once the rounds had confirmed `link_mbit_s`, the [backlog pacer](../overload/backlog_pacing_delays_failover.md) took over. 20 MB on 100 Mbit/s took 3.5 s instead of 6.5 s, but queues reached 410 to 500 ms,
  and from 350 ms the only other voter counts as silent. It gained nothing with 40 shards, or without the setting.
- Overlap alone queued for 550 to 640 ms at 10 and 30 Mbit/s. Closing a full round to later additions cured 30 Mbit/s. The rest was the shared echo again, so an empty batch now follows the round after 1 ms.
- With that batch after every round, also those that no commit waits for, 500 shards at 100 Mbit/s queued for 125 ms instead of 456 ms, but caught up in 6.6 s instead of 4.7 s.
  Its effect on a region's return was not measured, so it was not kept.

**Cost.** Reasoned: the leader's event loop reads up to 32 MiB of log at once instead of 4 MiB. Measured with 10 to 200 shards on 3 to 300 Mbit/s: the longest queue changed by -32 to +44 ms.
