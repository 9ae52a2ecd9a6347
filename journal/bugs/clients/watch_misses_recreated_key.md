# WATCH missed a key that was deleted and created again

Status: fixed

**Found by.** An independent check of the commands (a model).

**Symptom.** Without a fault, `EXEC` overwrote an acknowledged write in 18 or 19 of 20 rounds. A block had changed the key twice, one client watched it, and another replaced it with `DEL` and `HSET`.

**Cause.** A key's version was the larger of the log index and its previous version plus 1, so several changes in one entry put it ahead of the log. A deletion discarded it, and the next creation, or the
placeholder of another `WATCH`, took a log index that could equal it.

**Fix.** Every change stores 2^48 plus the entry's index, which continues through restores and recoveries. Entries that an earlier release logged keep their effect.

**Rejected.** The plain index: a version that an earlier release stored ahead of the log can equal the index of the next change. The test covers that case.

**Test.** `TestWatchDetectsRecreatedKey`.

**Cost.** A version takes 7 bytes instead of 1 to 5 in each key's record. Data format 4.
