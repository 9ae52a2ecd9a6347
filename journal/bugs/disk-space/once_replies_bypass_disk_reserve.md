# Stored replies and other metadata passed the disk reserve

Status: fixed

- **Found by** an independent check of resource limits (a model), which also suspected `HEXPIRE` and `WATCH`.
- **Symptom.** Below the reserve, blocks of `ONCE` and `GETEX` still succeeded, and each stored a reply of 1 MB, until the nodes exited with `ENOSPC`.
- **Cause.** Each command was classified alone, and neither adds data. Tokens, expiries and the placeholders of `WATCH` were not counted at all.
- **Fix.** `EstimateGrowth` classifies the whole block. With `ONCE`, a command that returns data without removing it adds data, and is refused below the reserve.
  Metadata cannot simply be refused, because the Go client sends a token with every deletion. Below half of a member's reserve, a leader's node admits 16 KiB of it
  per second, after a burst of 4 MiB. A plain deletion is never limited.
- **Test.** `TestNearlyFullDiskRefusesStoredReplies` and `TestMetadataCannotExhaustTheReserve` in `test/protocol`. `TestMayGrow` had expected that `ONCE` with `HGETALL` adds
  no data, and now expects that it does.
- **Cost** (reasoned). The leader decodes each write once more. Below half of the reserve, a node admits about 50 deletions with a token per second.
