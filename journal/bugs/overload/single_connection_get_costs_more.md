# A GET to an idle node takes more CPU time than in 3fe0432

Status: open

**Found by** `BenchmarkForwarding` of `benchmarks/reads` (written by a model).

**Symptom.** With one request at a time, a `GET` takes 140 to 180 µs instead of 67 to 78 on 4 cores of a busy machine. With 50 connections it takes 22 to 23 µs instead of 18 to 21.
A saturated node needs less than before.

**Cause.** The poller passes each request to a worker, and the runtime wakes a second thread for that. This thread then polls the network while the first runs the command.

**Failed attempt.** A poller that runs the command itself saved that time, but let other connections wait for up to 12 ms behind a long command, as `3fe0432` did. See [reader-pool.md](../../reader-pool.md#a-poller-that-serves-its-connections).

**Test.** `go test ./benchmarks/reads -bench Forwarding/connections=1 -benchtime 1x` shows it when it is run with and without `-binary`. A node of `3fe0432` refuses the setting
`regional_addresses`, so the benchmark's cluster was started without that.
The script `single_connection_get_costs_more.py` in `test/knownbugs` builds that release and runs both in turns. It is expected to fail, and measured 78 against 38 µs on a busy machine. Its control measured 82 against 89 µs.

**Workaround.** None. The cost falls as the node gets busier.
