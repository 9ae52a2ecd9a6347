# Package layers, one RESP client and one load generator

## Problem

`internal/` had 56 sibling directories in alphabetical order. Server code, tools and test support were mixed, four names
contained "cluster", and nothing said which package may import which. Seven programs generated load, each with its own
loop, preload or values, and four had a RESP codec.

## Layers

2739433 moved everything in one step with no other change in flight, since a gradual move would have conflicted with
every other change. Each directory of `internal/` may import only itself and those before it:

`topology`, `platform`, `adminapi`, `kv`, `storage`, `shard`, `pubsub` (added later), `redis`, `replication`, `router`,
`placement`, `control`, `node`, `tools`, `testing`.

`test/architecture` checks the order, and that only tests import `testing`. An order cannot say that `replication` must
not import `redis`, so that rule keeps its own test. `storage` (ea7e6bf), `Replica` (17ec1c9) and `membership` (0bbeeb4)
were split afterwards.

The planner had its own copy of the number of voters. The plan was to make it an input. It imports `shard.VoterCount`
instead: `shard` is a lower layer, and an input would suggest that other values work.

## One RESP client (48f65cf)

| Option | Result |
| --- | --- |
| go-redis everywhere | Not tried. It hides a reply's exact type, which the command tests assert, and allocates per request. |
| The tests' client everywhere | Not tried. It allocates a tree per reply, and encoded with the server's codec, so a bug there could cancel out. |
| `tools/respclient` | Chosen. It gained RESP3, a single `Conn`, and a `Pool` for one node. |

`testing/resptest` turns its tokens into a tree and asserts on it. Of the two parsers, only the tests' had checked the
terminator of a bulk string; now every load does.

`test/blackbox` keeps its own client, so that it shares no code with the product. go-redis stays where a test exercises
a real library or sends a few commands, and in `benchmarks/fanout`, whose blocking reads outlast a `Pool`'s timeout.

## One load generator (46301e4, 2a31a47)

One configurable workload was rejected. Published figures depend on each load's keys, commands and arrival process, so
it would have needed an option per caller. `tools/loadgen` has the parts, and a caller keeps its keys, commands and checks:

| Part | Used by |
| --- | --- |
| `AppendRandomBytes` | All values. It replaces seven generators. |
| `PaceRequests`, with a fixed, Poisson or planned schedule | Replays, fault tests, `test/scale`, `benchmarks/peers` and `fanout` |
| `RunClosedLoop` | Floods, shed writes, uncached writes |
| `StringPreload` | `Workload`, the staging benchmarks, uncached writes |
| `Keyspace`, `Client`, `Recorder`: preload, operations, history, final reads | `tools/bench`, fault tests |
| `Workload`: one node, each answer checked at once | `benchmarks/throughput`, read latency |

`tools/bench` keeps what depends on a scenario: the plan, canaries, coordination, metrics and the report.

Pacing has two precisions. Go's timers batch the requests of a millisecond, and a timerfd wakes once per request. Each
load keeps the one that it had, since batching changes the server's cost per request.

`benchmarks/peers` keeps its preload and its loop per connection, which also drive etcd through gRPC. The storage and
idle benchmarks keep their write loops, because those transactions and creations are what they measure.

What changed for the converted loads:

- Values come from PCG instead of ChaCha8 or the system's generator. They are as incompressible.
- Every request of `test/scale`'s loads times out after 5 s, where some had no timeout. A cold read is never retried.
- The staging preload tries a batch 20 times instead of 10. Uncached writes round the record count down to a multiple
  of the shard count.

The generator's own CPU time per request is unchanged within the noise. These are microseconds, from alternating runs
on an idle 32-core AMD EPYC with `GOMAXPROCS=2`. The replay of `sunkv bench` was not timed.

| Load | 0be59ca | 2a31a47 |
| --- | --- | --- |
| `peers -works GET-16 -keys 4000` | 1.45, 1.52, 1.63 | 1.42, 1.60, 1.66 |
| `peers -works production -keys 4000` | 118, 116, 121 | 113, 119, 124 |
| `throughput -rate 30000 -shard-count 100` | 33.5, 35.0, 34.3 | 34.3, 35.5, 34.8 |

The code did not shrink: the three commits add about 350 lines, including new tests and the comments of exported names.
46301e4 broke the build of `benchmarks/peers` until 2a31a47. That is a separate module, which `go vet ./...` skips, and
`loadgen` had gained a dependency.

## Duplicates, dead code and names

A search for runs of six identical lines outside generated code found, among its 200 highest-ranked pairs, only imports,
field lists and two steps of one test. `deadcode -test ./...` found no unreachable function. Reading found what
the search had not: three copies of page cache eviction, now `processcluster.EvictFiles`.

bf3b012 replaced guard with rollback detector, promise with node lease, clearance with verification and survey with
inventory. The stored key prefix `guard/`, the metric `sunkv_expired_promises_total` and its JSON field keep their names.
