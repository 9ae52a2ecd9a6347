# `Scan` in a pipeline missed that pipeline's writes

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** `Scan` after `Del` and `Set` in one pipeline returned the deleted key and not the new one.

**Cause.** A command without a key became a part of its own, and the parts run concurrently. So did an invalid or unknown command, which then aborted nothing,
and a key of the type `*string` was formatted as an address.

**Fix.** The shard of `SCAN` comes from the server's parser. An invalid command joins the block of its first hash tag. A `*string` is dereferenced.

**Test.** `TestPipelineRunsAllCommandsOfAShardInOneBlock` and `TestInvalidCommandAbortsTheOthersOfItsShard`.

**Cost.** None.
