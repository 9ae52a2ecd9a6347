# EXPIRE filled a disk below its reserve

Status: fixed

- **Found by** an independent check of the [disk admission](once_replies_bypass_disk_reserve.md) (a model).
- **Symptom.** On disks at their reserve, two passes of `EXPIRE` over strings of 500 kB made all nodes exit with `ENOSPC`.
- **Cause.** A change of expiry writes the whole string again, and only a compaction frees the old version. It counted as 200 bytes.
- **Fix.** `EXPIRE`, `PERSIST` and `GETEX` count as a rewrite of 1 MiB, and a deletion under `ONCE` as one of the data that it returns. Below a member's reserve, a leader's node
  admits 128 MiB of rewrites per second. Below half of the reserve they count against the limit for metadata.
  Pipelines of `EXPIRE` in 18 shards then still filled 1 GiB from above the reserve. So the work window of all rewrites, also `APPEND`, `SETRANGE` and `RENAME`, is now
  the shard's share of the free space, and at least 2 MiB. In three runs of that load, the least free space was 60 to 223 MiB.
- **Test.** `TestShardsShareTheSpaceForRewrites` and `TestRewritesCannotExhaustTheReserve` in `test/protocol`.
- **Cost** (reasoned). The leader does not know a value's size. Below the reserve, a node therefore admits 40 to 128 such commands per second even for small values, and below half of it
  about one per minute. That includes `GETDEL` and `HGETDEL` with a token. `DEL` is not affected.
