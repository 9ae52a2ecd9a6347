# A small pipeline filled the disks of all replicas

Status: fixed

- **Found by** an independent check of resource limits (a model).
- **Symptom.** On disks of 1 GiB, 100 pipelined `SUNIONSTORE`s of a 20 MB set made all three nodes exit with `ENOSPC`, and again at each restart.
- **Cause.** The reserve was tested only at proposal, every window counted payload bytes, and commit does not wait for apply.
- **Fix.** The [work limit](../overload/costly_entries_outlast_their_load.md) bounds what one shard commits ahead. In addition, a write that can store more than it carries
  (`*STORE`, `SETRANGE`, reads under `ONCE`) is logged with an upper bound, which each node reserves until it has applied the entry:
  - A leader proposes it only within its node's share of every responsive member's space above the reserve, or else one at a time.
  - Its work limit also keeps a slow follower's backlog within that follower's space.
  - A follower takes no such entry, and no large committed backlog, that would leave less than a quarter of its reserve. It lags instead of exiting.
- **Failed attempt.** At first each leader could use its whole disk. Three leaders together then logged more than the followers could take, and those entries blocked deletions.
- **Rejected.** Pausing apply near a full disk: it also blocks the deletions behind the entry.
- **Test.** `test/protocol/amplified_write_test.go`: `TestPipelinedAmplifiedWritesFitOnTheDisk`, `TestReturningFollowerLogsOnlyWhatFits` and `TestAmplifiedWritesWaitForASlowFollowerWithLittleSpace`.
  On real disks of 1 GiB and of 5 GiB, six shards were also filled to the reserve, restarted and emptied. No node exited, and writes resumed.
- **Cost** (reasoned). A `*STORE` counts as up to 128 MiB of disk until it is applied, so a node with a few GiB free runs about one per round trip. With hundreds of GiB it runs hundreds.
  A follower whose missed writes do not fit stays behind until space is freed. Log entries get two fields (data format 4), and heartbeats carry the free space.
  Entries that an earlier version has committed carry no bound, and still need the space.
