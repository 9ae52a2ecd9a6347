# redis-py's transaction() applies a write twice with the guide's configuration

Status: open

**Found by** an independent check of the clients (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** threads add 1 to their own counters with `client.transaction(add_one, key)`, through the regional address, with `Retry(NoBackoff(), 0)`. The region's two nodes crash, one at a time, four times in all.
- **Symptom:** 20 to 24 of about 1,870 successful calls add 2. Valkey does the same behind a proxy that delays its replies (`--valkey`). On sunkv the delay is the write's own latency, so no proxy is needed.
- **Cause:** if the connection closes while the pipeline watches a key, also during `EXEC`, redis-py raises `WatchError` (`Pipeline._disconnect_raise_on_watching`). That error otherwise means that nothing ran.
  `transaction()` and the usual loop around `watch` then read again and repeat the block. test/clients/testdata/check_redis_py_faults.py:23 suppresses `WatchError`.
- **Repeated:** 3 of 3. Control (no crash): 0 of 2,261, exit 0.
- **Same mistake:** any loop that repeats after `WatchError`, such as RQ's (by reading). go-redis returns the connection's error, so it is not affected.
- **Untried fix:** say in the guide that a `WatchError` whose text names a `ConnectionError` or a `TimeoutError` has an unknown outcome, and that `transaction()` must not be used. Recommend a script with `ONCE`.

**Test.** `test/knownbugs/testdata/slow/redis_py_transaction_applies_twice.py`.
