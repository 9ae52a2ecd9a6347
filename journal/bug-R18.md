# R18: long write gaps and a hung pin

Status: open

**Found by** the project's own black-box tests (a model), recorded in [independent-check.md](independent-check.md).

**Symptom.** Under `-faults all`, some shards acknowledge no write for 5 to 11 s. Once, `shard pin --wait` did not return for 120 s.

**Cause.** Probably a split that begins during a voter swap: the joint configuration needs two quorums, which can be on different sides.
In one run with two gaps, seven replicas were joint 4 s into the split; in one without a gap, none was. The shards were not identified. The pin was never traced.

**Test.** Both original commands ran once at `27c542e`, on a busy machine:

```sh
go test ./test/blackbox -v -timeout 20m -run TestPromises -seed 41 -duration 240s -faults all -shards 4 -nodes-per-region 2 -destroy-region
go test ./test/blackbox -v -timeout 20m -run OperatorSchedules -seed 6 -schedules all
```

The first logged a gap of 8.8 s during a one-way split of 7.7 s between two halves of the regions, although one half has two of any three voters. The split began 2.5 s after a node's restart.
Two gaps of over 9 s coincided with faults of four nodes, so those shards may have had no quorum. The second command passed, and no pin hung.

The script `R18.py` in `test/knownbugs` runs the first 30 s of that schedule, and is expected to fail. The schedule had a gap in 7 of 7 runs, and in 0 of 5 with `50749f6`.
With a `-move-interval` of 300 ms or 1 s, neither build had one. So the difference may only be in the timing of the swaps, but a regression is not excluded.

**Fix.** None has been attempted.

**Workaround.** Retry. Interrupt and repeat a pin that does not return.
