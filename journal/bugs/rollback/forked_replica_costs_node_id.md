# One forked replica made an intact node take a new id

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** After an accepted loss, an intact node abandoned its id. The failed leader took a new id too, so 300 shards without a fork lost their quorum.

**Cause.** The [check of a held replica](inconclusive_fork_check_starts_second_group.md) abandoned the id where the scan of running replicas purges only the replica.

**Fix.** Both archive and purge the replica. Two related faults are fixed too:

- The scan counted a purged replica as checked before its deletion was stored. After a crash in between, the second group started and served a lost write. The scan now waits for the deletion.
- A replica that waited only for a leader of a later term epoch raised no `fork_check_waiting`. The warning names that group's silent voters, or after 5 s all of them.

**Tests.** `TestHeldForkedReplicaCostsNoNodeID`, `TestCrashDuringPurgeStartsNoSecondGroup` and `TestForkCheckReportsVotersOfALaterTermEpoch` each failed without their fix.
`TestShardMovesToTheNodeOfAForkedReplica` covers the reuse of a purged replica's id. In three runs of the original script, only the failed leader took a new id, and all shards served after its return.

**Cost** (reasoned). A later move to such a node adds its learner again for each replica id that the tombstone covers.
