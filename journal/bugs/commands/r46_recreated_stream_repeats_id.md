# A stream that one block created twice repeated its generated id

Status: fixed

**Found by** an independent check of commands (a model), on real processes.

**Symptom.** Three times `DEL` and `XADD *` in one block returned `T-0`, `T-131072` and `T-131072`.

**Cause.** A new stream's first sequence number came from the log index alone.

**Fix.** In version 6, the floor's record also holds the highest retired sequence number. It covers streams that start at the floor after a reset of the time, and those that `XGROUP CREATE` has created.

**Test.** `TestRecreatedStreamContinuesAboveAllGeneratedIDs`.
