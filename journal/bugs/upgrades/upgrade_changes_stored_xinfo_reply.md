# After the upgrade, a lagging replica stored another XINFO reply

Status: fixed

**Found by** an independent check of upgrades (a model).

**Symptom.** A replica that applied a `ONCE` block of 3fe0432 with `XINFO CONSUMERS` after the upgrade was quarantined.

**Cause.** The new subcommand and its error text had no gate.

**Fix.** Entries before version 5 get the earlier error.

**Test.** `TestXInfoOfVersion4KeepsItsReply`.

**Cost.** None.
