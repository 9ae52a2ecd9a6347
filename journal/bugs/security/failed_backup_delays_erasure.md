# A failed backup kept a dropped shard's values on disk for minutes

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** The `--admin` node of a backup to a file was killed. After a drop of the shard, a table of the export's source had its values for up to 3 minutes.

**Cause.** The source kept the export's snapshot until its idle timeout, because it could not tell a failed receiver from a slow one.

**Fix.** The source probes an idle export every 10 s, and a receiver that does not know the stream closes it. It closes one that has been idle for 30 s if its receiver is silent.
Version 5 ignores the probe.

**Cost.** An export fails if its receiver is paused for over 30 s, where it survived 2 minutes.

**Test.** `TestIdleStreamEndsOnceItsReceiverHasFailed` and `TestProbesKeepTheStreamOfAStalledConsumer`.
