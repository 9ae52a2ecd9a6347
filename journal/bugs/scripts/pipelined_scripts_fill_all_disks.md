# Pipelined scripts filled the disks of all replicas

Status: fixed

**Found by** an independent review of the design (a model), and shown on real processes.

**Symptom.** 50 pipelined `SUNIONSTORE` scripts in each of 8 shards made three nodes with disks of 1 GiB exit, and again after a restart.

**Cause.** The estimate of a write's growth had no case for scripts, and its default was 0.

**Fix.** A writing script reserves its limit of 16 MiB, and a stored reply 8 MiB more. The default for a command without an exemption is the work limit.
A log that already holds such scripts still needs a larger disk, since no replica may skip them.

The first attempt let only five scripts be in flight on a disk of 1 GiB, even in one shard. The work window of such writes is now half of the leader's share, so the scripts of a shard share one reservation.
The cost remains for many shards on small disks. With 400 clients at one of three nodes, a round trip of 100 ms and virtual time, `INCR` reaches 3,733 per second, and the same as a script:

| Free space | 1 shard | 200 shards |
| --- | --- | --- |
| 1 GiB | 3,733 | 40, with refusals |
| 10 GiB | 3,733 | 698 |
| 100 GiB | 3,733 | 3,733 |

**Test.** `TestPipelinedScriptsFitOnTheDisk`, `TestSmallScriptsOfOneShardShareTheirReservation`, `TestNoCommandExceedsItsEstimatedGrowth`, `TestNoCommandExceedsItsEstimatedReply`.
