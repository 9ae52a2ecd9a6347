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
reorders a pipeline. The cost is the size of the source in every entry, which matters for scripts of tens of kilobytes.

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

A limit on instructions alone does not limit time. `BenchmarkUnboundedScripts` runs 54 endless scripts, and its first run found two that we had not priced:

| Script | Time until the limit | Cause and fix |
| --- | --- | --- |
| Calls below 900 frames with captured variables | 6.1 s | Each return visits all open upvalues. They now add to the cost of an instruction. |
| `pcall` in a loop | 9.4 s, and 21 GB of garbage | A long run did not reuse its threads. It now does. |

The other 52 took at most 0.85 s, and most under 0.3 s.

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
