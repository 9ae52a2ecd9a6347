# The return of a voter reads the whole shard on every member

Status: fixed

**Final fix.** A promotion now compares only the members' [record sums](../../record-sums.md), and the case reads 4 MB. `TestReturnOfAVoterReadsOnlyTheChanges` is a regression test.
The rest of this entry describes the state before that.

**Found by** a rerun of an earlier check (a model), on real processes.

**Symptom.** A shard of 300 MB returned to a region with a retained copy, after 3 MB of appends. The nodes read 1,260 MB from files and sockets, against the check's limit of 30 MB.

**Cause.** The [comparison before a promotion](move_gives_damaged_replica_second_vote.md) reads all records of four members. A build without it read 3 MB. The copy itself still fetches only the changes, as the documents promise.

**Fix.** None has been attempted. The cheaper comparisons would each let damage reach a majority again:

- Comparing only the changes misses damage that the retained copy got from its source as a learner, which no promotion has compared.
- A digest that is kept up to date by writes does not see records that were damaged on the disk.

Recording that a copy was a verified voter, and then comparing only later changes, might be safe. It needs a new stored field, and would leave damage to the retained copy to the weekly check.

**Test.** `TestReturnOfAVoterReadsOnlyTheChanges`, which is expected to fail.
