# Scripts with undeclared keys time out beside idle tails

Status: fixed

**Found by** an independent check of blocking reads (a model), on real processes.

**Symptom.** Beside 30,000 idle tails, all of 100 scripts a second failed, although they wrote no stream.

**Cause.** A script that can write undeclared keys woke every blocked read of its shard, and the apply task repeated each of them after each such entry.

**Fix.** The state machine reports the keys of a script's writes. The task looks them up in a copy-on-write snapshot of the index of idle reads, and repeats only those reads, still before the next entry.
A leased cache does not execute scripts, and still wakes all its reads, within its own bound on their work.

**Test.** `TestScriptRepeatsOnlyTheBlockedReadsOfTheKeysThatItWrites`.
