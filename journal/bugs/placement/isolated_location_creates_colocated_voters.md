# An isolated location created a shard with colocated voters

Status: fixed

- **Found by** an independent check of colocated regions (a model), which flagged every write that was acknowledged faster than the round trip to another location.
- **Symptom.** Three zones were cut off from the two other locations for 2 s. As the partition ended, a new shard acknowledged a write after 5 ms, although the other locations were over 60 ms away.
  Until its repair, the loss of that one location would have lost its writes.
- **Cause.** With both other locations suspect, the choice of voters fell back to the three live regions. The catalog had no quorum then, but committed the waiting record once the links returned.
- **Fix.** While three locations are not lost, a new shard needs two live ones, and is otherwise refused. A recovery may still use one location, because it gives up the others.
- **Test.** `TestIsolatedLocationCreatesNoColocatedVoters`. On real processes, ten partitions gave 35 such writes before the fix, and none after it.
- **Cost.** After a forced recovery within one location, existing shards serve, but new ones are refused while the other locations are neither live nor lost.
