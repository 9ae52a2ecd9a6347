# A test found a shard's name of four letters in an encrypted backup

Status: fixed

**Found by** one run of `.ci/run` (a model).

**Symptom.** `TestScheduleAndRetention` reported that an object had the name `kept` in plain text.

**Cause.** Each of its 36 encrypted objects has a header of about 1,500 random Base64 characters. Four given letters occur in those in about 0.3% of all runs.
One of about 60 further runs failed too, and its match was in such a header.

**Fix.** The name is longer, and has a character that Base64 lacks.

**Test.** The assertion is unchanged, and fails if the nodes have no key.

**Cost.** None.
