# `/readyz` ignored a voter that still merged its spool

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A node returned after 3 GB of changes. The probes allowed the next stop, and writes then failed for 10 to 26 s.

**Cause.** A voter acknowledges a catch-up before it merges it, and refuses appends once 32,768 entries are unapplied. The probes looked only at
acknowledgements.

**Fix.** After the leaders have reported their voters as caught up, both probes ask each node whether a voter is merging, or has over 16,384 unapplied entries.
If so, the pass starts again.

**Test.** `TestNoStopIsAllowedWhileVoterMergesItsSpool`.

**Cost.** One more round trip and scan for each probe.
