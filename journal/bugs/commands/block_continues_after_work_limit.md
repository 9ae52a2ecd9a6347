# A block continued after a refusal at the work limit

Status: fixed

**Found by.** An independent check of the commands (a model).

**Symptom.** In `MULTI; SUNIONSTORE archive members; DEL members; EXEC` with 80,000 members, the copy was refused and the deletion ran.

**Cause.** Later commands stopped only once the counted work exceeded the limit. `S*STORE`, ranges of sorted sets and exact trims refuse by a prediction, before they have done the work.

**Fix.** `failCommand` records any refusal for work, whichever handler returns it, and the payload's later commands fail. Entries that an earlier release logged keep their effect.
Other errors, including that of the reply limit, still do not stop a block.

**Test.** `TestBlockStopsAtPredictedWorkLimit`.

**Cost.** Data format 4.
