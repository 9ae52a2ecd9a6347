# A repeated write reported "not applied" although it was

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** A `WithToken` repeat of an applied write returned `ErrUnavailable` while the outage lasted.

**Cause.** Each call assumed that its token was new.

**Fix.** A write with the caller's token, from `WithToken` or an explicit `ONCE`, fails with `ErrOutcomeUnknown`.

**Test.** `TestRefusedRepeatOfATokenHasAnUnknownOutcome`.

**The same mistake.** `Pipelined` returned `ErrUnavailable` although another shard's block was applied. It now returns `ErrOutcomeUnknown`, and each command
keeps its own outcome: `TestPipelineIsUnavailableOnlyIfNoWriteWasApplied`.

**Cost.** The first call with such a token also reports an unknown outcome when it was only refused, since the client cannot tell that it is the first.

**The finder's script.** It paused the client's node for 2.2 s, and relied on the write being applied after the client had closed its connection. A node now
[refuses that write](../clients/write_of_closed_session_overtakes_after_partition.md), so the script fails in its setup. On real processes, such a block with `ONCE` is applied if its connection stays open, and is refused otherwise.
With the two other voters paused instead, the write is applied with an unknown outcome, and its repeat at the stopped node returned `ErrOutcomeUnknown` in three of three runs.
