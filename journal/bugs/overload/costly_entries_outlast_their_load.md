# One pipeline of costly commands stopped its shard's writes for minutes

Status: fixed

- **Found by** two independent checks of overload (models).
- **Symptom.** After 1,000 pipelined `SINTERSTORE`s on sets of 50,000 members, no write to the shard succeeded for 44 to 88 s.
- **Cause.** Admission counted payload bytes, so all entries committed at once, and every replica then had to execute them.
- **Fix.** The shard's state sums the work of its writes, as record bytes plus four times the charges for operations. The leader logs each write with a limit for that sum, 512 MiB above
  what it has applied. Every replica skips an entry that finds its limit exceeded, without advancing its session, and the router repeats or refuses the write.
  The log of a follower that installs a state, and so applies nothing, is now bounded too, at 128 MiB.
- **Failed attempt.** Treating a skipped entry as congestion shed writes after 550 ms, so 1,000 pipelined `DEL`s of 500 kB values partly failed on an idle cluster.
  A window of 128 MiB with unweighted charges refused up to a third of 2,000 pipelined `APPEND`s to a string of 100 kB.
- **Rejected.** A few entries in flight for commands that may run long: that would hold every small `ZPOPMIN` or `ZREMRANGEBYSCORE` to a few per round trip. A window that follows
  measured time: cheap commands would open it for costly ones.
- **Test.** `TestShardCommitsBoundedWork` and `TestInstallingFollowerBoundsItsLog` in `test/protocol`. On real processes, the next write succeeded within 0.1 s.
- **Cost** (reasoned). A shard does at most about 512 MiB of work per commit round trip, and a pipeline beyond that can get `UNAVAILABLE`. An entry grows by about 6 bytes
  (data format 4). Entries of earlier versions are neither limited nor counted.
