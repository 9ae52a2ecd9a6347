# R11: a first write takes over 5 s

Status: open

**Found by** the project's own simulator sweeps (a model), recorded in [independent-check.md](independent-check.md).

**Symptom.** The write that creates a shard misses the 5 s bound if it coincides with a failover of the catalog.

**Cause.** The steps add up: the end of a node lease, the catalog's election, its write, and the new shard's election.

**Test.** `TestFirstWriteAfterRestartWithStalledCatalogLeader` in `test/faults` is expected to fail: 5.3 s with round trips of 250 ms. That includes the
disk checks after a power loss of all nodes; without the power loss it takes up to 4.2 s. The original seeds, 980081887 and 991051303, now pass, because each change to the messages alters a seed's run.
Of the 4,000 seeds from 1535000001 at `27c542e`, 2 missed the bound; whether those were first writes was not traced.

**Fix.** The linked entry has earlier improvements. No fix of the remainder has been attempted.

**Workaround.** Retry, or create shards in advance with `sunkv shard create`.

**Latest sweep.** At `3dcec1c`, 10 of the 20,000 seeds from 1900000001 failed, and none showed a lost write or a wrong answer. Nine missed the bound and were not traced: 1900002599, 1900004524,
1900006763, 1900007791, 1900011588, 1900014065, 1900016512, 1900018933 and 1900019481. The simulator now also leaves nodes [delayed or pausing](bug-delayed_leader_never_steps_down.md), which
caused most such misses in earlier sweeps. The tenth is described under [R3](bug-R3.md).
