# The test of lossy downloads ignored their timeout before the first fragment

Status: fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** `TestDownloadSurvivesLossDuplicationAndReordering` failed on 23 of 38 other streams.

**Cause.** A download ends by design after two timeouts without a first fragment, and its caller opens another. With a loss of 10%, one of the test's 20 seeds usually met that.

**Fix.** After that error alone, the test checks that the sender has freed the stream, and opens another, at most five in all. Any error after the first fragment still fails it.

**Test.** It passes on 41 streams.
