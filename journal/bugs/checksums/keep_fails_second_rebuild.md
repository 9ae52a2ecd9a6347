# `shard check --keep` failed its second rebuild

Status: fixed

**Found by** an independent check of the fixes for silent damage (a model), on real processes.

**Symptom.** The pinned leader and one follower differed from the kept voter. The command exited with 1, and named disk space as the cause for a shard of 25 B. The follower stayed quarantined until a second check.

**Cause.** The leadership moved during the follower's rebuild. The follower kept asking the former leader for permits, and canceled the rebuild. A check made only one attempt per member.

**Fix.** A requested check retries each member's rebuild once, after a new comparison, as a second command would.

**Test.** `TestRequestedCheckRetriesACanceledRebuild` fails without the fix. It cancels the rebuild directly, because no handoff that was tried on virtual time did.

**Cost** (reasoned). A rebuild that cannot succeed is reported after one more attempt and one more comparison. If both attempts are canceled, the command must be repeated, and its message still names disk space.
