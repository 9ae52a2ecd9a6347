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

A replica that has missed a rename, and then starts after an accepted loss, is fenced with its whole shard, which then needs `shard recover`. The lost entries
may include the rename, and the old shard would otherwise serve under its former name.
