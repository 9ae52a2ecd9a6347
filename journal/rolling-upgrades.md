# Rolling upgrades

## Problem

Each release up to data format 4 stopped all nodes, and migrated their stores irreversibly at the first start. Relaxing the handshake alone would have been worse:
an unknown opcode applied as an error reply, so a new command returned `OK` while older replicas skipped it, and a failover lost the write. An older node also erased the
settings that it did not know. A node that was upgraded alone advised `accept-loss` of all healthy nodes.

[Versions](../docs/internals/versions.md) describes the result. The options below were compared by reasoning, except where a figure is given.

## Where the version of an entry goes

- **In the Redis payload**, under a new payload kind. That misses the catalog's entries, settings, membership changes and restores.
- **In the entry, set by the leader** (chosen). It covers all kinds, and takes 2 bytes. The entries of versions 2 to 4 keep their two header bits, which one function turns into a number.
- **As an entry of its own that raises a shard's version.** Finalizing would then write to 2 million idle shards. Instead a shard takes the highest version that it has applied, as it does with timestamps.

A forgotten gate gives a new opcode an old version, so a replica also stops at an unknown opcode, payload kind or field. That alone would let one bad payload stop every replica of a shard.
The leader therefore refuses what it has not activated. Entries without a version never stop a replica, since another replica may have applied them as an error.

## One step or two

The first plan had two steps: every member stores the new format and confirms, and then the cluster version rises. But a node that is down must either block the upgrade or be left out,
and leaving it out needs all the checks that make the first step redundant. It would also add a state in which some nodes can roll back and others cannot.
So finalizing is one compare-and-set, and the command then waits until the nodes that answer have stored the version.

Each member records its binary in the cluster state. That costs one catalog write per node and upgrade, and lets the command proceed without a node that was upgraded and is down.
Mixed versions raise no warning, because a tool that waits for a healthy cluster between restarts would never continue.

An old binary that peers refuse keeps running, so that `status` can say why. It exits only if its own store or cluster state shows the later version.

## Results

- `TestRollingUpgrade`, on four shared cores without link delay: the longest pause in a shard's writes was 0.20 s with six nodes, and 0.62 s and 0.42 s in two runs with four. No run had a wrong answer.
  Six nodes took 181 s with the builds, so the test uses four.
- `TestUpgradeAfterCrash` passed three times from each of 0cdcc34, 50749f6 and 3fe0432, once before and twice after the record sums were added.
- At b02e58ec, one of 10,000 seeds with mixed versions failed, 7208705, for a cause outside this mechanism. Six of seven nodes were restored from snapshots, so only a retained copy had the last two writes.
  That copy expired, after the seed's 4 s instead of 8 days, just as its node rejoined the others. Its node [had skipped the redundancy check](bugs/recovery/eviction_trusts_failure_view.md).
- 4,000 entries that each of those releases recorded give the same replies and records today. They execute 58% of the state machine's statements.

## Wrong guesses

- A shard's version was at first never stored, because `State.CopyShallow` lists its fields. The cluster state has such a function too, and now a test that fails for an omitted field.
- A salvage replayed the log of a system shard with the Redis state machine. The new check turned those ignored entries into a failure of the node.
- The simulator with mixed versions found a panic in its first 200 seeds: an accepted loss can remove a member between its report of a binary and the commit.
- A replica whose stored state had a later version was first only stopped. That missed one that was installing a state, so the node now refuses to start.
- With `accept-loss` refused, `sunkv recover` at an excluded node still advised starting empty nodes in the healthy regions. It now refuses too.
