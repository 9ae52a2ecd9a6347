# A stream reader skips entries after a restore

Status: fixed

**Found by** an evaluation as a new user (a model).

**Symptom.** A reader had received the entry 2 of a stream with explicit ids. `restore --replace` removed that entry, and a writer added another with the id 2. The reader continued with 3, without an error.

**Cause.** A reader's position was only an id, and an id names the same entry only within one history of its shard.

**Fix.** One rule in `XREAD`: an id may have the suffix `@history`, and the read fails with `HISTORY` unless that is the history of the state that it reads. The history is the shard's id plus its term epoch.
A drop, a restore, a replacement, its undo and a recovery give the name another random id, and an accepted loss raises the epoch. The state machine checks it, so the rule holds wherever a read runs.
From version 7, a node adds the suffix when it resumes a blocked read. The Go client sends it with each read, and returns it in `StreamEntry.Cursor`.
A replica takes the epoch from its last entry, and a cache from its leader's term: the applied state can still have the former epoch while both serve reads.

**Options.**

| Option | Why not |
| --- | --- |
| The client's node compares the shard ids in the results of one wait | It covers no change between two reads, and notices only when the wait returns, after up to 30 s. |
| An option `HISTORY id` of `XREAD` | A read of several shards needs one value each, and most libraries cannot send an unknown option. They can send any id. |
| The suffix in the ids of replies | Libraries parse those ids, programs pass them to other commands, and a null reply has none. |
| A hash of the last entry that was read | A trim deletes that entry. |
| An error for an id above the stream's last | That is valid in Valkey, and the writer's next entry hides it. |

**Cost.** A resumed read has 17 more bytes. A tail that starts without a cursor needs one more read. A recovery or an accepted loss that loses nothing still makes readers reload.

**Not covered.** A restore of all nodes' disks [equals a restart](../rollback/rollback_equals_restart.md), and keeps the history. A plain `XREAD` whose client sends no suffix is covered only while it waits.

**Other features.** The rule stores nothing and sends no message, so the disk reserve, the memory limit, the link's budget and restrictions cannot matter. It runs after the permission check of `XREAD`, and reveals only a random id.
A node of the previous release refuses the suffix as an invalid id.

**Tests.** `stream_history_test.go` in `control/lifecycle` has each kind of change, at a voter, a cache and a node that forwards. `TestStreamReadersGetAnErrorAfterAReplacement` has each command and the Go client on real processes.
`TestXReadChecksTheHistoryOfItsIDs`, `TestResumedReadFailsInAnotherHistory`.
