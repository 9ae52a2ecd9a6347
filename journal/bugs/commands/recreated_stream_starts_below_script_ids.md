# A recreated stream started below the ids that a script had generated

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** After a script had added over 32,768 entries, a block with the same timestamp recreated the stream with a lower id.

**Cause.** Each log index had 32,768 sequence numbers, which was sized for blocks.

**Fix.** That of [a stream that is created twice](r46_recreated_stream_repeats_id.md).

**Test.** `TestRecreatedStreamContinuesAboveAllGeneratedIDs`.
