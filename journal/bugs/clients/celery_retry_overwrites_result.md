# With the guide's Celery module, the state RETRY overwrote a result

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** A worker far from the leader called `retry(countdown=0)`, and one near it ran the retry. 26 to 29 of 30 tasks succeeded, and then had the state `RETRY` and no result.

**Cause.** Celery queues the retry, reads the state, and writes `RETRY` unless it has read `SUCCESS`. On Valkey that race showed in 1 of 30 tasks. A round trip between regions makes it the usual outcome.

**Fix.** [`sunkv_celery.py`](../../../examples/frameworks/sunkv_celery.py) writes any state but `SUCCESS` with a compare-and-set. None replaces `SUCCESS`, and `RETRY` does not replace `FAILURE`. All 30 tasks now keep their result.

**Regression.** The script's `ONCE` was at first in the shard `default`, so a task whose id has a hash tag got `CROSSSLOT`. An independent check (a model) found that. It now has the result's key.

**Cost.** One more read for each such state. A failed task that is sent again under its id keeps `FAILURE` through its retries.

**Test.** `TestApplicationLibrariesWorkBetweenRegions/check_celery.py` fails without the fix.
