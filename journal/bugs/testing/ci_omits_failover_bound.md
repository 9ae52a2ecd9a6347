# CI did not assert the 5 s bound on real processes

Status: fixed

**Found by** the project's own review of its tests (a model), recorded in [independent-check.md](../../independent-check.md).

**Symptom.** Only tests in virtual time asserted the bound in CI. A cached result of `test/blackbox` could also outlive a change of the product.

**Cause.** The strict tests need an idle machine, and CI runs several packages at once.

**Fix.** One step of `.ci/run` runs four tests with `-bounds` and 100 shards, one cluster at a time: a killed and a destroyed region, a pause of all nodes, a failure of all links, and corrupt files.
All tests run with `-count=1`. Thousands of shards, loop devices, the upgrade and `-strict-timing` stay in `scripts/test-bounds.sh`.

**Test.** The step passed five times at load averages of up to 184 on 32 cores, with a longest outage of 3.0 s. It passed once on 2 shared cores, with 3.4 s.

The script ran whole at `4d4e5f7`, in 38 minutes on 8 cores of a busy machine. It found no lost write or wrong answer, and its longest timed outage in `test/faults` was 3.6 s.
Two of its 12 commands failed: on [a cut link during 20,000 moves](../placement/cut_link_moves_all_pinned_shards_at_once.md), and on ["Copies stalled and reads took seconds beyond the cache"](../storage/copies_stall_reads_beyond_cache.md).

**Cost.** CI takes 2 minutes and 15 s longer.
