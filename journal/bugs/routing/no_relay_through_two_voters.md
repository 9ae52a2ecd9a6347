# A region that was two relays from the leader could not write

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** Three cut links left the chain frankfurt, mumbai, singapore, tokyo. tokyo led, and every write at frankfurt failed, although it reached a voter of the quorum.

**Cause.** A request passes at most one relay. Placement moved a leader only to a voter that reached all regions with users directly, and none did.

**Fix.** Placement first avoids the voters that some region cannot reach through one relay. That includes regions without known users, whose demand could not be reported.

**Test.** `TestLeaderMovesWithinOneRelayOfItsUsers` failed before the fix.

**Failed attempt.** Counting only available regions as relays changed nothing: for tokyo, mumbai is unavailable.

**Cost.** Reasoned: such a chain moves all leaders off its ends, also idle and pinned ones, until a link returns.
