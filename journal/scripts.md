# Lua scripts

## The problem

Of 22 checks with common Redis libraries, 3 passed. Nine more needed only scripts: every lock and rate limiter, Hocuspocus and Centrifuge.
A compare-and-set on one key also stopped at 13 writes a second, because each success takes a commit and invalidates all concurrent attempts.

## Where a script runs

| Option | Result |
| --- | --- |
| Every replica runs it from the log | Chosen. It takes one commit, and any number can be in flight. It needs a deterministic engine. |
| The leader runs it and logs its effects | Not built. The leader would have to apply all earlier entries first, which is 14 scripts a second per shard at 72 ms, or keep a speculative state. |

Each entry carries the deflated source. Storing scripts in shards would save those bytes, but a shard that lacks one would need a second attempt, which
reorders a pipeline. The cost is the size of the source in every entry: the largest of 64 scripts of BullMQ has 40 KB, and 9.4 KB deflated. Loading one takes up to 18 ms.

## Undeclared keys

A lease holder decides from an entry's keys whether a read must wait, and many libraries build keys inside their scripts.

| Option | Result |
| --- | --- |
| Every script declares the whole shard | Not built. One rate limiter would delay all reads of its workspace. |
| Run with the declared keys, and repeat with the whole shard after an undeclared one | Not built. The repeat would overtake later commands of the pipeline. Holding those back limits a shared connection to one script per commit. |
| Analyze the source, and enforce the result while it runs | Chosen. It always takes one commit. It also finds scripts that only read. A script that keeps to its keys in a way that the analysis cannot follow delays other reads. |

The analysis first let a key pass through `tostring`. That was wrong: `tostring(KEYS[2])` is the key `nil` if there is one key.

## The engine

gopher-lua is the only maintained Lua 5.1 engine in pure Go that we found. An interpreter of our own on its parser would need no calls of intrinsics, and would probably be faster.
We chose to keep the compiler and the virtual machine as a dependency, and to close their gaps from outside. Its libraries count no work and differ from Lua's, so all are replaced.

The rewrite of the syntax tree avoids these faults of version 1.1.2. Random programs found the third, and reading the engine's source the later ones.

- `a, b = b, a` assigns `a` before it reads it.
- `local f = function() ... f ... end` refers to the new `f`.
- A backward jump to a jump gets a wrong target, for example in a loop whose body starts with `if nil`.
- An assignment of `and`, `or` or a call to a local variable can overwrite it too early, or not at all.
- `break` leaves the upvalues of nested blocks open.
- A caught error closes the upvalues of all callers. Each `pcall` therefore has a thread of its own.

One fault remains: the engine turns a result of -0 into 0.

A limit on instructions alone does not limit time. `BenchmarkUnboundedScripts` runs 55 endless scripts, and its first run found two that we had not priced:

| Script | Time until the limit | Cause and fix |
| --- | --- | --- |
| Calls below 900 frames with captured variables | 6.1 s | Each return visits all open upvalues. They now add to the cost of an instruction. |
| `pcall` in a loop | 9.4 s, and 21 GB of garbage | A long run did not reuse its threads. It now does. |

The slowest now takes 0.34 s, and the median 0.11 s. With ten clients running endless scripts in three shards, a scripted write in a fourth
took 73 ms in the median and at most 84 ms, against 72 and 78 ms without them (one run).

Package `math` gives different last bits on different processors, so powers and other functions use series in `big.Float`. A power takes about 40 µs, unless it is exact.
The recorded results and step counts are identical on amd64, on amd64 with fused multiply-add (`GOAMD64=v3`), and on arm64 under QEMU. Only Go 1.26 was compared.

## NOSCRIPT and ONCE

An `EVALSHA` can take effect, lose its reply, and be repeated at a node that lacks the script. If that node answered `NOSCRIPT` itself, the library would send `EVAL` with a new token, and the script would
run twice. Such a block therefore goes to the shard, which returns the stored reply or records the refusal. The first design stored the refusal under the token itself. Its timer would then have
deleted the reply of a later `EVAL` too early, so it has a record of its own.

## Measurements

On `sunkv dev` with its delays, from the leader's region, with `valkey-benchmark` and a script that reads and sets one counter:

| Clients | Script, per second | `INCR`, per second |
| --- | --- | --- |
| 1 | 13.9 | 14.0 |
| 50 | 686, 693, 682 | 686 |
| 1, with 50 in its pipeline | 683 | |

`benchmarks/scripts/run.sh` compares processor time, with 200 requests in flight. Each server had one core, on a machine with a load average of 40 to 100.
sunkv ran without delays, and also replicated and synced its writes, with its followers on other cores. Valkey and Kvrocks did neither.

| Thousands a second, three runs | sunkv | Valkey 9.1 | Kvrocks 2.14 |
| --- | --- | --- | --- |
| One `GET` | 76, 71, 90 | 169, 152, 263 | 98, 82, 112 |
| Counter | 24, 24, 23 | 117, 115, 186 | 80, 55, 74 |
| Rate limiter | 27, 23, 22 | 152, 89, 100 | 43, 50, 53 |
| JSON of 20 objects | 7.6, 11.9, 11.0 | 26, 45, 27 | 23, 39, 23 |
| Two loops over 1,000 elements | 1.5, 1.8, 1.8 | 9.4, 15.6, 9.8 | 9.4, 13.2, 9.8 |

This misses the aim of twice the best peer. An instruction takes about 30 ns with its step count, and an intrinsic several instructions, so only another engine would close the gap of the last row.
Reusing a run's state and scratch space lowered the engine's time for one `GET` from 2.4, 2.7 and 2.9 µs to 1.9, 2.3 and 2.3 µs. That is below the noise of the table: an earlier
series without it, at half the load, reached 79 to 126 thousand for `GET`, and 27 to 36 thousand for the counter.
