# Stored replies of SET with GET filled all disks

Status: fixed

- **Found by** an independent check of the [disk admission](pipelined_stores_fill_all_disks.md) (a model).
- **Symptom.** Pipelines of `ONCE` and `SET key default NX GET` on values of 1 MB, in 16 shards, made all nodes exit with `ENOSPC`.
- **Cause.** The estimate assumed that `SET` removes the value that it returns, which is false with `NX`.
- **Fix.** Under `ONCE`, `SET` with `GET` and `GETSET` reserve space for one value.
- **Test.** `TestNearlyFullDiskRefusesStoredReplies` in `test/protocol`.
- **Cost** (reasoned). On a disk near its reserve, few such blocks are in flight at once.
