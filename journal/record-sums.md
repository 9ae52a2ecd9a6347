# Record sums

**Problem.** A replica could not verify itself, so [votes](replica-checksums.md) decided what was intact. Voters are copied from each other daily, so one damaged replica could become a majority.
Each fix added a rule or a comparison, and five bugs stayed open. One of the fixes made the return of a 300 MB shard read 1,253 MB after 3 MB of changes.

The earlier entry rejected a digest that writes maintain, because it "describes the writes and not the stored records". That was the wrong guess: it is the expected value that the records lacked.

## The sum

The applied state holds the wrapping sum of a 64-bit hash of each live key and value.

| Option | Verdict |
| --- | --- |
| A hash stored in each record, and their sum | A read of a changed record could fail at once. But a lost or stale record is still served, and Pebble's block checksums already stop changes on the disk. It costs 8 bytes per record and a hash per read. Existing records need a rewrite of 2.4 TB per node, or two layouts. [Built later](record-hashes.md), beside the sum. |
| **Subtract the hash of the replaced record's stored bytes** | Chosen. A write changes the sum and the result of a scan by the same amount, so their difference survives every `SET`, `APPEND` and `DEL`. The writer reads the replaced record anyway, and no record changes its format. |
| Include the record's index | A wrong index alone changes no reply, and a delta that it falsifies fails its sum. |

The price of the choice is that a replica serves its own damage until something scans or copies that record. A replica whose damaged value was overwritten by a `SET` is rebuilt although its records are right.

| What | How it is verified |
| --- | --- |
| A replica | A check scans one snapshot on every member at one index. |
| A new copy, a full spool | The receiver adds up the received bytes in its cursor, and rejects the chunk that would complete a wrong state. |
| A delta on a copy | The same, with one lookup per changed key for the replaced record. |
| A delta on a replica | One scan of the spool with those lookups, before the installation. The replica can apply entries while the spool fills, so a running sum would be wrong. |
| A retained copy | Its node scans it in the shard's weekly minute, and from a minute after it has become a replica again. |
| A backup, also of an archive | The source adds up what it sends, and fails instead of ending. |
| A recovery | The source scans itself before the fence, and sends only the result. |

After a mismatch, all members scan themselves, because a copy can have had several sources. The mark of a damaged replica is only in memory. Safety does not need it, since the next copy fails again.

The earlier check avoided long snapshots by reading ranges at different indexes, which have no common sum. A partial sum that writes maintain below a moving cursor would put the scan into the apply path.
The scan instead raises its rate to end within 5 minutes, which is 100 MB/s for 30 GB.

## Existing data

| Option | Verdict |
| --- | --- |
| Each replica scans itself | It accepts whatever damage it has. |
| Each replica adds its own correction after a check | A replica that installs a copy in between gets a wrong one. |
| Count only entries of version 5 | It saves one entry, but `--keep` of a damaged replica needs a reset too. |
| **Two settings entries** | Chosen. The first sets every sum to 0. A later check subtracts that from its scan, and the second entry adds the difference. Both are replicated state, so crashes, moves and concurrent writes need no code. |

The second entry needs equal scans on all voters, or on a majority that has not copied records since it was last compared. A promotion in a shard without a sum runs that check first.
If it can compare only a voter and its copy, the silent voter is archived when it returns, and only `--keep` establishes the sum.
On real processes, about 100 small shards and one of 100 MB from 3fe0432 had their sums after 26 s, with writes and one kill. A replica that was damaged before the upgrade was quarantined within 7 s.
By calculation, a node with 2.4 TB needs about 28 hours, in which it reads 24 MiB/s.

## What still needs a vote

A wrong apply hashes its own wrong result. So does a write that reads a damaged record and writes another, as `REQUIRE` and `SUNIONSTORE` do: that replica still fails its sum, but a delta from it can match.
So members' sums are compared in every check, before a promotion and after each installation, which reads no record. Until it has equaled independent voters, a copy neither outvotes a replica nor replaces a damaged one.
Without such voters, a promotion scans all members, and the replaced voter is archived when it returns.

An earlier state reveals these errors in the records that no later entry has written. Three comparators did that, for archives, spools and recoveries. One replaces them.

| Option | Verdict |
| --- | --- |
| Transfer every key and value hash | A recovery took 100 s with a copy behind 1 Mbit/s. |
| **The later state sends the sum of its unchanged records, and a hash of each changed key** | Chosen. It transfers 8 bytes per changed key. If tombstones were swept, it sends 8 bytes per unchanged record instead, and finds no lost record. |

The announcement of repairs stays, because a retained copy with a wrong apply matches its sum. The evidence from record indexes, the ranges of a check and the message that verified a replica are deleted.

## Costs

Measured on four cores of a shared Xeon under load.

| | Before | After |
| --- | --- | --- |
| Bytes read for the return of 300 MB with 3 MB of changes | 1,253 MB | 4 MB |
| Recovery with an older copy behind 1 Mbit/s | 100 s | 20 s |
| Overwrite of 256 bytes in Pebble, median and range of five alternating runs | 6.5 µs (6.1 to 8.0) | 6.8 µs (6.7 to 6.9) |
| The same with 4 KiB | 19.8 µs (18.3 to 30.0) | 20.5 µs (19.1 to 23.0) |

Those differences are within the noise. `BenchmarkHashRecord` takes 35 ns for a value of 16 bytes, 67 ns for 256, 520 ns for 4 KiB and 120 µs for 1 MiB.
An entry hashes each record that it looks up or writes, so an overwrite costs two hashes. Reads hash nothing.

## Wrong guesses

- The first version deleted all comparisons with earlier states, and trusted any replica that matched its sum. An independent check lost data through [both](bugs/checksums/delta_spreads_derived_damage.md) [gaps](bugs/checksums/upgrade_spool_overwrites_intact_voter.md).
  The model that preceded the design had only `SET`, `APPEND` and `DEL`, which write the key that they read.
- The first version relied on the quarantine to stop a damaged replica. A damaged leader whose only follower rejects its records cannot commit that, and kept serving under its lease. A replica now stops by itself.
- That shard could not be recovered either, because two voters answered. A damaged voter no longer counts for that.
- Rebuilding at the first failed scan was the plan. A background check instead quarantines, and a second one rebuilds 10 s later. An existing fault script expects that state, and a transient error then costs no copy and no archive.
- Ten more bytes in each chunk made `TestHotShardBecomesReadyAndCatchesUp` take 503 ms against its limit of 500. Only a stream's last chunk needs the sum, and the test passes again. It is marginal either way: 6 of 16 other seeds exceed the limit, with and without sums.

## Changed tests

- Tests of votes and of `--keep` in `checksum`, and `createOutvotedShard` and the two `…DoesNotChooseBetweenReplicasThatDiffer` in `lifecycle`, now inject a wrong apply. Their former damage needs no vote. Those that need an outvoted voter's archive start an operator's check.
- `TestOnlyOperatorResolvesAmbiguousDifference` became `TestIntactReplicaRepairsADamagedMajority` and `TestOnlyOperatorDecidesWithoutAMajority`. `TestCheckReportsAndRepairsReplicasThatDiffer` damages three voters instead of two.
- The tests of copied damage, of spool comparisons and of uncompared voters became those of `catch_up_test.go`, `independence_test.go` and `establishment_test.go`.
- `TestBusyShardIsComparedWholeBeforeAMove` became `TestMoveCopiesNoDamage`. A damaged older copy no longer needs the operator's choice, and `TestRecoveryComparesASourceThatReturnsDuringTheFence` expects the new message.
- The tests of archive comparisons and repair announcements inject a wrong apply. Those of range hashes and of the verifying message are deleted with that code.
