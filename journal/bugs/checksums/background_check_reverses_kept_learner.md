# A background check reverses `--keep` of a learner

Status: fixed

**Found by** an independent check of the fix of [a similar bug](returning_voter_reverses_keep.md) (a model).

**Symptom.** `--keep` named a learner, and could not rebuild the two damaged voters. Within a minute a background check released them, and all regions read the
damaged value.

**Cause.** Only a serving voter could overrule a quarantined majority. The operator's choice was stored nowhere.

**Fix.** The settings hold the kept replica until no replica is quarantined. Checks follow it, and change nothing while no replica with its records answers.

**Test.** `TestQuarantinedVotersDoNotOutvoteAKeptLearner` fails without the fix.

**Cost.** If the kept replica is lost before the repair ends, the shard needs another `--keep`.
