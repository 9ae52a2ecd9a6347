# A stalled scan made a check outvote an intact replica

Status: fixed

**Found by** an independent check of storage (a model), as a lead, and reproduced in virtual time.

**Symptom.** One voter's reads stalled for over 11 s during a check of a shard that was being written. The check reported a difference, and rebuilt that intact replica.

**Cause.** All attempts of a check share a scan id. The first step of an earlier attempt ended last, and replaced the scan that was being polled, which had a later index.

**Fix.** A member keeps the scan with the higher index. A new id for each attempt would leave up to four scans running beside a silent member.

**Test.** `TestLateScanOfAnEarlierAttemptIsIgnored` failed before the fix.
