# shard pin --wait returned before a reader had the shard

Status: fixed

**Found by.** An independent check of placement and hints (a model).

**Symptom.** The command exited with 0 after 1 s, and the new reader read remotely for 9 s more.

**Cause.** A region counted as a reader once it had acknowledged a grant, which a new learner gets before the final pass of its copy.

**Fix.** It must also have acknowledged a log entry.

**Test.** `TestPinIsNotSettledWhileAReaderLacksItsState`.

**Cost.** None.
