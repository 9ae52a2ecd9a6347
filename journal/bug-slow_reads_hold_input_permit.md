# One pipeline of slow reads blocks all large or pipelined writes of the node, in every shard, without a deadline

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Nodes with 4 processors (the script sets GOMAXPROCS=4; up to 7 give one permit). One connection pipelines 14 KiB: one small write, then 290
`SINTERCARD` on two sets of 100,000 members. Another connection's `SET {other}key <10 KB>` gets no reply until that pipeline ends: 37 to 41 s, then TRYAGAIN.

**Cause.** internal/redis/server/backlog.go:57 takes one of GOMAXPROCS/4 permits when a request is queued, and only `flush` releases it. dispatch.go `execute`
then runs the local reads of the same buffer on that goroutine, and their small replies cause no flush. permit.go:17 `acquire` has no timeout.

**Proposed fix, not checked.** Release the permit (or flush) before a direct read, or after a few milliseconds; and give `acquire` the command's deadline.

**Test.** `test/knownbugs/testdata/slow_reads_hold_input_permit.py`, which is expected to fail. No fix has been attempted.
