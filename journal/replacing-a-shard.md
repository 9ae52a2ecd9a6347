# Replacing a live shard

## Problem

The only way to undo damage to one workspace was to drop its shard and restore a backup. With one client still writing, 3 of 3 attempts left the
workspace empty and the restore refused, because a write created a new shard in between. The drop also deleted every write since the backup, and
the backup could not be inspected first.

## Options

| Option | Clients wait for | After a crash of the command | Why not |
| --- | --- | --- | --- |
| Drop and reserve in one catalog write, then restore | The whole load: 3.5 s for an average shard at 85 MB/s, and 2 minutes for 10 GB | The name refuses requests until an operator returns | A third state, and no archive |
| Load under a key prefix of the same Raft group, and flip the prefix in one entry | Nothing | One of two states | Every read, cache and backup would pay for the indirection |
| Load a hidden shard with the real name | The switch | One of two states | Routers and reconciliation prefer the higher incarnation of a name, so each would need an exception |
| **Load under another name, then rename both shards** | The switch, at any size | One of two states | Chosen |

The waiting times of the first three are calculated, and none of them was built.

For the replaced data, the archives of quarantined replicas were the obvious mechanism. They are local to a node: nothing repairs them, a backup omits them,
and each blocks its node's removal. A follower that is fenced before it applies the last entries would also archive a state without acknowledged writes.
A renamed shard has none of these problems, and export, repair, checksums, recovery and drops work on it unchanged.

A name with `}` cannot be a hash tag, so the name alone says that a shard serves no client. No new phase was needed, which every test for *serving* would have had to learn.
Both names hash to the slot of the base name. All three records are therefore in one catalog shard, and change in one entry.

## Details that were wrong in the first design

- The record of the incoming name was to be erased in that entry. Commands then could not find the successor, which still had that name.
- Its placeholder was to be that of a drop. A reconciliation deletes the shard in a placeholder, so a voter that had missed the rename would have deleted the live shard.
- The records were to keep their generation. A first voter that had never started would then have begun with the new name, and applied writes that the others refuse.
- The host's name table is read without a lock, and needs a constant name per group. It now holds base names, and only of the groups that clients can address.
- A retained copy keeps the former name, so `shard drop` listed the archive as a predecessor, and would have deleted it.

## Left as it is

A replica that has missed a rename, and then starts after an accepted loss, is fenced with its whole shard [unless another voter has the rename](bugs/recovery/missed_rename_fences_shard.md). The lost entries
may include the rename, and the old shard would otherwise serve under its former name.

## Measurements

`sunkv dev` with its six regions and their delays, on three cores of a busy machine, with one reader and one writer in each region.
The command ran in the region in which the shard was created. Each row has three runs.

| Shard | Whole command | Slowest request meanwhile | Slowest request in the 3 s before |
| --- | --- | --- | --- |
| A few keys | 3.2 to 3.9 s | 1.46 to 1.66 s | 0.42 to 0.94 s |
| 100 MB | 4.5 to 11.1 s | 1.25 to 1.40 s | 0.39 to 0.68 s |

No request failed in these runs. In six more, the command and a random node were killed after 1.5 to 3.9 s, by when the switch had always begun. Each finished without the command.
In all twelve, each acknowledged write was in exactly one of the two shards, and no read returned replaced data after another had seen the restored data.

The wait is the sum of three commits, of the old shard, the catalog and the successor, and the client's search for the new leader. It does not depend on the size.

## What the tests found

- After a power loss of all nodes during the switch, a region never found the successor. Its probes carried the old record, by whose id the archive answered as the leader.
  A replica now answers only under its present name.
- On real processes, 1 of 88 drops of the incoming shard checked its name just before the catalog's switch, and committed just after it. The name was then reserved, with its data only in the archive.
  A drop now first marks the incoming record, in the shard that applies the switch, so exactly one of the two takes effect. The mark keeps the record's version, because an erasure does not check whether it applied.
  The reservation remains for a mark that a recovery of the catalog has lost.
- Each of four mutants removes one rule: the archive's refusals, the wait of lease holders, the erasure of caches, and the check for a former name. All four are detected.
