# A ONCE block is applied twice across restore --replace

Status: fixed

**Found by** a review of the manual (a model).

**Symptom.** A block that was resent after the switch was applied again, and could overwrite newer data.

**Cause.** The successor had only the tokens of its backup.

**Fix.** From version 6 on, the replaced shard copies its tokens to the successor before the catalog gives that the name. Its leader copies most of them before the switch. A drop still discards them.

**Cost.** The switch waits for a local scan of all tokens, and for a round trip per 512 KiB of new ones. After a change of leader, it waits for the copy of all. A stored reply above 3 MiB becomes an error that says that the block was applied.

**Test.** `TestReplacementKeepsTokens`, `TestSwitchWaitsOnlyForTheNewestTokens`.
