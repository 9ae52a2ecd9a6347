# A removal gave up nodes that only ran the wrong binary

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** Two nodes had missed an upgrade that stops all nodes. `node remove` gave up their disks, `recover` then forked their shards, and both sides served one key. `shard drop --force` did the same.

**Cause.** Only `accept-loss` and `recover` checked for running nodes with an incompatible version.

**Fix.** All four operations use one check.

**Test.** `TestForcedDropIsRefusedWhileVotersRunAnotherBinary`, and `TestRollingUpgrade` for the removal.

**Cost.** Such a node must be stopped or upgraded before its removal.

**Limits.** The check knows only the handshakes of the `--admin` node, which in a large cluster may not be a peer of the old node.
