# The chat example skips trimmed events after a start in an empty workspace

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** A reader that got `id: 0` and resumed after 10,200 events missed 200 of them, without a `reset`.

**Cause.** `TailStream` takes `0` for the oldest retained entry.

**Fix.** An empty workspace has the position `0-1`.

**Test.** `TestReaderOfAnEmptyWorkspaceLearnsOfLaterTrimming` fails without the fix.

**Cost.** None.
