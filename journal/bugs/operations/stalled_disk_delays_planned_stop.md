# With a stalled disk, a planned stop took over 20 s

Status: fixed

**Found by** an independent check of disk faults (a model), on real processes.

**Symptom.** The node exited 21.3 s after SIGTERM.

**Cause.** The 4 s for which it waits for disk operations came on top of the drain's 19.5 s.

**Fix.** That wait gets what the drain has left, and at least 0.4 s. The handoffs of such a node still use their whole timeout.

**Test.** `TestWaitForAStalledDiskFitsInto20Seconds`.

**Cost.** After a drain that took all its time, an operation of over 0.4 s makes the node exit with status 1, without closing its store.
