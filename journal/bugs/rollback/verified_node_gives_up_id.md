# A node gave up an id that had just been verified

Status: fixed

**Found by** a simulator sweep (a model): seed 6400010102 at `cfc591dd`.

**Symptom.** An intact node took a new id 0.3 s after `node accept-loss` had ended its wait. Nothing was lost, because each of its shards had confirmed a quorum without it. Those shards lacked a voter until their repair.

**Cause.** The node had stored a witness whose id lived for 0.26 s, so its next boot was [unverifiable](replaced_witnesses_block_returning_node.md), and it began its redundancy checks.
The accepted loss verified the boot 0.13 s later. When the checks ended, the node acted on the outdated condition. The simulator was right to reject that.

**Fix.** The node tests the condition again after the checks.

**Test.** `TestNodeKeepsIDThatIsVerifiedDuringRedundancyChecks` failed before the fix.
