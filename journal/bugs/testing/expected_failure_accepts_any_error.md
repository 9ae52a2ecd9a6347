# An expected failure accepted any error

Status: fixed

**Found by** a review of the design (a model).

**Symptom.** A test of an open bug passed whichever error it got, so a failed setup or a new bug would have gone unnoticed.

**Cause.** `knownbug.ExpectFailure` asked only whether there was an error.

**Fix.** It and `ExpectIntermittentFailure` take a regular expression of the symptom. Any other error fails the test, as does a pattern that matches the empty string.

**Test.** `TestOnlyTheSymptomIsAnExpectedFailure`.
