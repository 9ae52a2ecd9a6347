# The packages of the Redis server

**Problem.** At 3fe0432, `connection` had 174 methods in 26 files, and each part used the fields of the others. Errors were told apart by their text, and 34 calls used the runtime's clock.
Scripts, access control, blocking list commands and shared reader threads all need to extend this code.

## Options

| Option | Verdict |
| --- | --- |
| Four packages: `server`, `pipeline`, `subscription` and `cluster` | Not enough. They share the memory budget and the error codes, and the tails would have stayed methods of `connection`. |
| **Those, `tail`, and `backend`, `budget` and `failure` below them** | `connection` has 40 methods. The handlers of local commands are functions in a table. |
| A state machine that returns a list of effects | Not built. The `sequencer` calls its executor and output directly, which tests replace, and needs no further list per step. |
| Timers in `mono.Clock` | Not built. The event loop's clocks have no goroutines to run them on. `mono.Timers` is a second interface. |
| A `Decision` type as the result of `Policy.Route` | Not built. The only decision left is `MOVED`, so it returns that typed error or nil. |

## Checks

- 400 seeds of 25 random pipelines ran in virtual time, with blocks, blocking reads, subscriptions, slot changes and failing shards. The 10,000 transcripts were identical before and after the split.
  The 720 with a push were compared as sorted lines, since a push can pass a reply.
- The differential tests against Valkey pass.
- `TestConnectionThatIsNeverDrainedRecoversFromAPause` measured a window in real time beside a stopped clock. It now advances that clock with each of its sleeps.

CPU time per command in `BenchmarkGet` and `BenchmarkSet`, including the client, on one core of a busy machine. Medians and ranges of alternating runs:

| Command and pipeline depth | Runs | Before | After |
| --- | --- | --- | --- |
| `GET`, 1 | 9 | 13.2 µs (12.9 to 13.9) | 13.1 µs (12.8 to 13.7) |
| `GET`, 96 | 9 | 1.07 µs (1.05 to 1.17) | 1.14 µs (1.04 to 1.15) |
| The same, repeated | 41 | 1.02 µs (0.70 to 1.18) | 1.01 µs (0.71 to 1.19) |
| `SET`, 1 | 9 | 15.7 µs (14.8 to 16.1) | 15.9 µs (15.4 to 16.1) |
| `SET`, 96 | 9 | 3.52 µs (3.36 to 3.64) | 3.53 µs (3.36 to 3.74) |

Allocations are equal.

## What shared reader threads still need

The `sequencer` waits only for a permit to copy a large reply. A connection's goroutine still blocks in `Pipeline.Enqueue` and `Flush`, in the admission of writes, and at the barriers of `WATCH` and `XREAD BLOCK`.
