# EVALSHA ran without cluster time, so two clients held one lock

Status: fixed

**Found by** an independent review of the design (a model), and shown on real processes.

**Symptom.** After a restart of all nodes, `EVALSHA` set a lock with an expiry that counted from the shard's last entry, 33 s earlier. It expired at once.

**Cause.** The commands that need cluster time were a list of names, which had `eval` but not `evalsha`.

**Fix.** Nodes log every writing script with the opcode of `EVAL`, which needs no new version. A command now needs cluster time unless its entry in the table exempts it.
In version 6 that also refuses a reading script within a write, and `XGROUP CREATECONSUMER`.

**Test.** `TestScriptByDigestNeedsClusterTimeInEveryVersion`, `TestNoCommandStoresAnOutdatedTime`, `TestNewCommandNeedsAllResources`.
The original script's setup no longer holds, because cluster time now survives its outage of 31 s. It passes with an outage of 65 s.
