# Leaders ignored a region that most regions could not hear

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** In a chain of five regions, the last one could not write, although it reached a voter of the quorum.

**Cause.** The [rule for one relay](no_relay_through_two_voters.md) uses broken paths. A node that most regions reported silent counted as failed, and had none.

**Fix.** Its paths count as broken while a credible witness in a third region does not report it. Its health, and when it is declared lost, are unchanged.

**Test.** The long chain of `TestLeaderMovesWithinOneRelayOfItsUsers` failed before the fix.

**Cost.** Reasoned: after a failure, broken paths last until the last region's report instead of a majority's.
