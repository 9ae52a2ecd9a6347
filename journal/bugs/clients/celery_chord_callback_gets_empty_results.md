# With the guide's Celery module, a chord's callback ran with no results

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** A worker lost the reply to the block that adds its result to a chord. In 6 of 14 chords, the callback then ran a second time, with an empty list.

**Cause.** [`sunkv_celery.py`](../../../examples/frameworks/sunkv_celery.py) repeated that block without `ONCE`. Its write is idempotent, but the repeat also counted the last task's result.
Two workers thus saw a complete chord, and one read the results after the other had deleted them.

**Fix.** Each block that writes gets a token, so a repeat returns the first count. That also keeps a repeat from adding a result twice with `result_chord_ordered` off.

**Cost.** One more token for each acknowledged task. By reading, a task that is delivered twice can still reach Celery's own race, as on Valkey.

**Test.** `TestApplicationLibrariesWorkBetweenRegions/check_celery.py` fails without the fix.
