# R13: copies stall and reads take seconds beyond the cache

Status: open

**Found by** the project's own benchmarks (a model), recorded in [scheduling.md](scheduling.md).

**Symptom.** On a node at 70% of its peak whose data exceeds its cache, copies stall and reads take seconds: in 4 of 4 runs at `50749f6`, against 1 of 3 at `0cdcc34`.

**Cause.** Never bisected. Copies deepen level 0, compactions get a small share of a busy node, and each read then searches more tables.

**Test.** None runs in CI, because a smaller form did not show it. A node had one core, a cache of 64 MiB and 100 MB of values, and its tables were evicted from the page cache.
It served `MGET`s at 70% of its peak, and no writes, while 100 MB were pinned to it, and in a second run also from it. Read p99 rose from 0.08 to 0.19 s, and from 0.09 to 0.13 s.
The copies' progress was not measured. The original needs 8 cores of its own, and was not repeated: `go test ./test/scale -run '^$' -benchtime 1x -bench ReadLatency/disk`.

**Fix.** The linked entry has earlier improvements. No fix of the remainder has been attempted. A bisection needs an idle machine and many runs
of each commit, because the older one fails in a third of its runs too.

**Workaround.** Raise `--cache-mib`, or lower the load of each node.
