# A drop deleted nothing for minutes while other notices were pending

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** After 2,500 restrictions, `shard drop` timed out, and the value was still in the files after 120 s.

**Cause.** All pending notices competed for the next sequence with a compare-and-set. One won in each round trip, and a distant node lost every round.

**Fix.** The catalog's state machine assigns the sequence. No released version has logged a request with `is_append`, so old entries apply as before.

**Test.** `TestDropDoesNotWaitForOtherNotices`.

**Cost.** Two nodes that append the same notice at once now store it twice, which has no effect.
