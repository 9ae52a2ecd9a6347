# A successor had only one vote of a weighted witness

Status: fixed

**Found by** a review of the code (a model), and reproduced in virtual time.

**Symptom.** In four regions, a node without two counterparts could not open contact with the [successor](../recovery/recovery_forgets_predecessor.md) of the third. No release had this bug.

**Cause.** `listOpeningSets` replaced only the first of a counterpart's two entries. The suspected loss was not real: a successor with one vote matched the rule
that one spare vote makes a confirmation independent of the replaced witness.

**Fix.** The successor has both votes. A witness now counts as required if the confirmation is no majority without all its votes.

**Failed attempt.** Replacing both entries alone lets the three counterparts confirm a restored disk that then skips the successor. That is the mutant `substituted_witness_votes`.

**Test.** `TestWeightedWitnessClearsNoSuccessorThatHadItsVotes` timed out before.

**Cost.** After a reboot that exactly six of nine votes confirm, a replica waits for a counterpart's successor that failed before it checked the node.
