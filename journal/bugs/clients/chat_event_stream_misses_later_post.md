# The chat event stream missed a post that followed its 200

Status: fixed

**Found by** an independent check of the chat example (a model).

**Symptom.** A message was neither in the history that the reader had loaded nor in its stream.

**Cause.** The status was sent before `$` was resolved, and a reader that reconnected before its first event started at a new `$`.

**Fix.** The start is resolved first, and sent as the first `id`.

**Test.** `TestEventStreamNamesTheIDToResumeFrom`.

**Cost.** The status waits for one read.
