# A ONCE block is applied twice across restore --replace

Status: fixed

**Found by** a review of the manual (a model).

**Symptom.** A block that was resent after the switch was applied again, and could overwrite newer data.

**Cause.** The successor had only the tokens of its backup.

**Fix.** From version 6 on, the replaced shard copies its tokens to the successor before the catalog gives that the name. Its leader copies most of them before the switch. A drop still discards them.

**Failed attempt.** The first fix sent each record whole. An independent check (a model) found that one reply of 3 MB then never committed within a command's timeout at 5 Mbit/s, and that the switch began anyway,
which stopped the shard indefinitely. Records are now split into pages whose size follows the link, and the switch begins only after the early copy.

**Cost.** The switch waits for a local scan of all tokens, and for a round trip per 32 to 512 KiB of new ones. After a change of leader, it waits for the copy of all.

**Test.** `TestReplacementKeepsTokens`, `TestSwitchWaitsOnlyForTheNewestTokens`, `TestSwitchOnSlowLinksWaitsForNoLargeToken`, `TestTokenIsAssembledFromRepeatedAndOverlappingFragments`.
