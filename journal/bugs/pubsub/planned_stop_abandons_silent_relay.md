# A planned stop loses the messages that wait for a silent relay

Status: fixed

**Found by** a developer (a model), from the code, and shown in virtual time.

**Symptom.** The publisher's node stopped while its relay to another region was silent. Subscribers on that region's healthy nodes got none of the 10 waiting messages.

**Cause.** The stop gave up on a node after 1.5 s without a reply, but a relay is replaced only once it is a suspect, which can be later.

**Fix.** The stop waits for every node that is not a suspect.

**Cost.** A node that has just failed delays a stop until the failure is reported.

**Tests.** `TestPlannedStopWaitsForTheReplacementOfASilentRelay`, which fails without the fix, and `TestPlannedStopBesideAPausedRelayLosesNoMessageOfOtherNodes`.
