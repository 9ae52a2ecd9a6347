# The schedule of CI

**Problem.** `.ci/run` took 26 to 30 minutes on 32 cores, most of it in serial steps that used a few of them. Its race stage skipped 17 packages that use `sync`, and its mutants added 15 GB to the build cache in each run.

## Costs

One run of each package at `ddc51136`, on a busy machine. `go test ./...` took 80 core-minutes, and its longest package, `test/blackbox`, 356 s.

| Package, CPU seconds | Plain | Under the race detector |
| --- | --- | --- |
| `test/faults` | 348 | 1,021 |
| `control/balancing` | 38 | 343 |
| `control/stopreservation` | 7 | 56 |
| `redis/server` | 12 | 63 |

Tests that simulate whole nodes cost eight to nine times as much under the detector. Those of the 17 packages would take about 140 core-minutes, and they run on one goroutine.

## Decisions

| Decision | Rejected |
| --- | --- |
| Four phases: build and lint; all tests on separate cores; tests that fill memory or disks; the failover bounds. | The bounds beside other stages, on their own cores. They would share the disk with gigabytes of writes. |
| All packages that use `sync` run under the detector, but `virtualcluster.New` and the harness of `staging` skip their tests there. `.ci/run-long` runs those too. Thirty simulator seeds stay, since Pebble has goroutines. | All of them in each run, which the 15 minutes cannot hold beside the mutants. A filter by imports, which had dropped all 185 tests of `redis/server` for one file. |
| The detector's sleep of 1 s at the exit of each process is off. It only gives other goroutines time to race with the exit, and tests run thousands of admin commands. | |
| A mutant builds in hard links to a temporary cache, which are deleted when it ends. | One cache for all mutants, which would peak at 15 GB, and whose entries no run uses again. |
| A directory records each caught mutant, by a hash of its patch, the patched files and the test's file. A run skips those. A machine without the record runs all. | A comparison with a base commit. CI knows no base, and after a few weeks every file differs from the last release. |

The record has a price. A change in a third file can hide a mutant, as a second copy of a rule did in the first run below, and only `.ci/run-long` or a new machine then shows that.

A wrong guess: that a skip works for any test. `rapid` counts a skipped case as invalid and fails, so two property tests of `staging` run under the detector, for 64 s.

## Runs

In a fresh clone, on 32 cores (AMD EPYC), with nothing beside them. The build cache had most packages.

| Stage: wall and CPU seconds | `d0a107b8`, with all mutants |
| --- | --- |
| Build, build with the detector, vet for macOS, lint | 91; 2,063 |
| `go test ./...`, on 11 cores | 479; 3,636 |
| Its upgrade tests, on 2 | 359; 463 |
| Under the detector: packages, on 7 | 456; 2,620 |
| Black-box tests, on 4; fault tests, on 8 | 300; 759 and 237; 778 |
| Simulations, at idle priority | 404; 516 |
| Mutants, at idle priority | 652; 10,154 |
| Memory bounds; overload; mounts | 73; 112; 362 |
| Failover bounds | 59; 227 |
| **Total** | **1,166** |

That run failed three checks, each of a change since `ddc51136` or exposed by one. A test that waited for its timeout took 250 s of it, and the mutants 173 s beyond the other stages.

The second run, of `27ea522e`, had a record of most mutants. Its builds and linters took 102 s, the mutants 205 s, and `go test ./...` 436 s. It failed because of this schedule: the upgrade tests run in two processes, and both drew the same ports.
One took the client port of a node that the other was restarting. I had assumed that all tests reserve their ports, but these only probed them. They now hold a block of 200.
