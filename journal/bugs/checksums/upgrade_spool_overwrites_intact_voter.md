# A full spool without a record sum overwrote the intact voter

Status: fixed

- **Found by** an independent check of [record sums](../../record-sums.md) (a model), on real processes. No release had this bug.
- **Symptom.** After an upgrade, a lagging voter replaced its intact records with damaged ones, and left no archive.
- **Cause.** The first version of record sums deleted the comparison of a spool with its replica, although a shard gets no sum while a voter is down.
- **Fix.** That comparison is back, on the summaries that archives and recoveries use too.
- **Test.** `TestFullCatchUpArchivesAnIntactReplicaBeforeOverwritingIt`.
