# Failures that other stores have reported

**Problem.** Random faults find what they can reach. Many failures of other Raft stores needed one delayed message or a crash at one instant. So each of 42 reported
kinds of failure has a scripted schedule in `test/protocol`. The links were collected earlier, and not opened again when the schedules were written.

**Options.** Real processes cannot place a fault between two messages. A harness around bare replicas could, but would leave out the router, the disk guard and the
copier, which take part in most of these failures. The tests run whole cores in virtual time, with a filter that drops, delays or duplicates single shard messages.

Every test writes to a stream, tries a local read on every node every 5 ms and after each acknowledgement, ends all faults, reads the whole stream, and passes that history
to `internal/history`. It then compares the voters' checksums. A register would hide the loss of any write but the last. The engine is the in-memory one, which models
what a power cut keeps; nothing here runs Pebble.

The package takes 32 s on 2 cores of a busy machine. `-seed-offset N` repeats it with other timing: 12 offsets passed. `-trace-messages` prints the messages of a schedule.

## Defects found

No schedule gave a wrong answer. Reading the code and the message traces found three other defects.

| Defect | Evidence | Fix and test |
| --- | --- | --- |
| A follower accepted entries however far its apply lagged, and kept them all in memory. | 60,060 unapplied entries after 60,060 writes | It drops appends above 32,768 committed and unapplied entries, or 64 MiB beyond the log limit. The bound is per shard, and only the count is tested: `TestFollowerWithSlowApplyBoundsItsBacklog`. |
| While an idle shard's append waited for the leader's sync, the followers seemed overdue and got a heartbeat, whose response caused an empty append. | 16 messages for an isolated write, now 8 | `TestIsolatedWriteCausesNoHeartbeatBeforeItsCommit` |
| If a heartbeat of a peer's next boot was handled before the expiry timer, the old promise ended and no replica was told. | Needs a late timer, which virtual time has only after a pause | `TestExpiryFoundByHeartbeatOfLaterBootIsReported` in `internal/liveness` |

The schedules missed a lasting outage that the simulator found: an incoming voter with the longest log that did not know of its promotion. They varied who had each
membership entry, but not who knew of its commit, and had no write in between. `TestLeaderIsElectedWhereverMembersStopInSwap` now tries 216 such combinations.

## Limits that remain

- A leader whose apply queue stalled while its log worked kept its shards for 30 s. [Overload](overload.md#a-stalled-apply-worker) has the fix.
- A voter whose pre-votes alone are lost, while its heartbeats pass, refuses a voter with a higher id for the 4 s of rule 22. Four first drafts of these tests timed out on that.

## Schedules

| Failure | Reports | Tests |
| --- | --- | --- |
| Late transfer message during a lease | [raft-rs 234](https://github.com/tikv/raft-rs/issues/234), [TiKV 1593](https://github.com/tikv/tikv/issues/1593) | `TestDelayedTransferDoesNotElectDuringLease`, `TestLeaderElectedByReaderDoesNotCommitWithoutIt` |
| Promise forgotten in a restart | [TiKV 15035](https://github.com/tikv/tikv/issues/15035) | `TestRestartedFollowerDoesNotVoteAgainstItsLeader`, `TestRestartedLeaderDoesNotVoteAgainstItsReader`. Replicas are never evicted from memory. |
| Transferred lease resumed after a restart | [CockroachDB 7996](https://github.com/cockroachdb/cockroach/issues/7996) | `TestRestartedLeaderDoesNotResumeTransferredLease` |
| Granting quorum replaced within one lease | [CockroachDB 132150](https://github.com/cockroachdb/cockroach/pull/132150) | `TestLeaseOfReplacedVotersDoesNotOverlapNewLeader` |
| Lease shortened by a handoff | [CockroachDB 123442](https://github.com/cockroachdb/cockroach/pull/123442) | `TestHandoffWithDelayedHeartbeatsShortensNoLease`. There is only one kind of lease, so nothing is converted. |
| Expired lease revived by a heartbeat | [CockroachDB 101836](https://github.com/cockroachdb/cockroach/issues/101836) | `TestResumedHeartbeatsDoNotReviveLeadersLease`, `TestResumedHeartbeatsDoNotReviveReadersLease` |
| Pause or slow clock | [TiKV 964](https://github.com/tikv/tikv/issues/964), [YugabyteDB 16](https://github.com/yugabyte/yugabyte-db/issues/16) | `TestPausedHolderServesNoStaleRead`, `TestDelayedHeartbeatResponseDoesNotExtendLease`, `TestLeaseExpiresFirstAtExtremeClockRates` |
| Successor underestimates the old lease | [YugabyteDB 18121](https://github.com/yugabyte/yugabyte-db/issues/18121) | `TestReadPausedAfterLeaseCheckStaysLinearizable`, `TestSuccessorDoesNotCommitWithoutItsPredecessor`. The old leader keeps serving after its vote, and the successor waits for it. |
| Read before the first commit of a term | [Redis-Raft 22](https://github.com/RedisLabs/redisraft/pull/22), [TiKV 6340](https://github.com/tikv/tikv/pull/6340) | `TestNewLeaderWaitsForCommitInItsTerm` |
| Old confirmation accepted for a new read | [etcd 20418](https://github.com/etcd-io/etcd/issues/20418), [etcd 21399](https://github.com/etcd-io/etcd/pull/21399) | `TestDelayedConfirmationsGiveNoLease`. ReadIndex is not used, so the test delays heartbeat responses and acknowledgements. |
| Read during snapshot installation | [TiKV 5919](https://github.com/tikv/tikv/pull/5919) | `TestReaderServesNothingWhileInstallingSnapshot` |
| Commit index advanced into a stale suffix | [ScyllaDB 29216](https://github.com/scylladb/scylladb/pull/29216) | `TestUncommittedSuffixIsNeverApplied`. No read index exists, so heartbeats stand in for it. |
| Handoff to a replica that needs a snapshot | [CockroachDB 81561](https://github.com/cockroachdb/cockroach/issues/81561), [CockroachDB 68539](https://github.com/cockroachdb/cockroach/issues/68539) | `TestHandoffToTargetThatNeedsSnapshotExpires` |
| Writes blocked by a lagging target | [Redpanda 2592](https://github.com/redpanda-data/redpanda/issues/2592), [TiKV RFC 37](https://github.com/tikv/rfcs/pull/37) | `TestLeaderServesWhileHandoffTargetLags`. The lag is 10 to 20 s, because a stall of 30 s stops the node. |
| Joint configuration without a lease holder | [CockroachDB 83687](https://github.com/cockroachdb/cockroach/issues/83687), [CockroachDB 89611](https://github.com/cockroachdb/cockroach/pull/89611) | `TestSwapSurvivesLossOfAnyMemberAtAnyStep`, `TestWritesResumeWhenHandoffTargetCrashes`. A handoff never starts in a joint configuration. |
| Oscillation on old load statistics | [CockroachDB 93540](https://github.com/cockroachdb/cockroach/issues/93540) | `TestAlternatingDemandWithLateReportsStaysWithinMoveLimits` |
| Transfer rate too low | [CockroachDB 19355](https://github.com/cockroachdb/cockroach/issues/19355) | `TestMassHandoffAfterRestartMeetsItsRate`: 1,000 handoffs at one node within 12 s, not 20,000. |
| Move that one region's failure disables | [CockroachDB 12768](https://github.com/cockroachdb/cockroach/issues/12768) | `TestSwapSurvivesLossOfAnyMemberAtAnyStep` (4 members at 19 instants); many shards in `TestMassFailoverDuringMoves` of `internal/multiraft` |
| Election two configurations back | [etcd 7625](https://github.com/etcd-io/etcd/issues/7625) | `TestRestartedVoterIsNotElectedTwoConfigurationsBack` |
| Member change at an isolated leader | [Redis-Raft 17](https://github.com/RedisLabs/redisraft/issues/17) | `TestIsolatedLeaderChangesNoMembers`. A voter can only be swapped, never just removed. |
| Outgoing voter's vote still needed | [ScyllaDB 10618](https://github.com/scylladb/scylladb/issues/10618), [Redpanda 3055](https://github.com/redpanda-data/redpanda/pull/3055) | `TestLeaderIsElectedWhicheverMembersHaveSwapEntry`, `TestLeaderIsElectedWhereverMembersStopInSwap`, `TestVoterLearnsOfCommittedSwapFromRefusal`, `TestDemotedLeaderGetsSuccessor`. A leader refuses to swap itself out, so the last one elects the outgoing voter. |
| Removed replicas revived | [CockroachDB 2798](https://github.com/cockroachdb/cockroach/pull/2798), [CockroachDB 756](https://github.com/cockroachdb/cockroach/issues/756) | `TestOldMessagesDoNotReviveRemovedReplicas` |
| Removal never learned | [TiKV 10341](https://github.com/tikv/tikv/issues/10341), [TiKV 3091](https://github.com/tikv/tikv/pull/3091) | `TestPartitionedLearnerLearnsOfItsRemoval`. The replica is deleted, and its records become an evictable retained copy. |
| Lagging voter promoted while another is down | [CockroachDB 15312](https://github.com/cockroachdb/cockroach/pull/15312), [CockroachDB 15163](https://github.com/cockroachdb/cockroach/issues/15163) | `TestCopyingLearnerIsNotPromotedWhileVoterIsDown` |
| Lost state under the old identity | [Dragonboat 256](https://github.com/lni/dragonboat/issues/256), [Dragonboat 354](https://github.com/lni/dragonboat/pull/354) | `TestVoterWithLostStateDoesNotVote`; more in `internal/core/rollback_test.go` |
| Only viable candidate stays idle | [TiKV 16429](https://github.com/tikv/tikv/issues/16429) | `TestOnlyUpToDateFollowerCampaignsWithoutRequests` |
| All groups woken at once | [CockroachDB 51894](https://github.com/cockroachdb/cockroach/pull/51894), [CockroachDB 35063](https://github.com/cockroachdb/cockroach/issues/35063) | `TestFlappingNodeDisturbsNoHealthyLeader`: 1,000 shards on 5 Mbit/s links. Virtual time has no CPU cost, so it shows only the load on links. |
| Disagreement about idleness | [CockroachDB 26257](https://github.com/cockroachdb/cockroach/issues/26257) | `TestShardBecomesSilentAfterLostMessage`. No message announces idleness, so each message of the last write is lost in turn. |
| Leases depend on a central group | [CockroachDB 41162](https://github.com/cockroachdb/cockroach/issues/41162) | `TestShardFailsOverWithoutSystemShards` |
| Holder cut off from its quorum | [CockroachDB 92089](https://github.com/cockroachdb/cockroach/issues/92089) | `TestWritesResumeAfterOneWayLoss`, `TestWritesResumeWhenLeaderCannotReceive` |
| Stalled disk keeps its leases | [CockroachDB 41761](https://github.com/cockroachdb/cockroach/pull/41761), [CockroachDB 81100](https://github.com/cockroachdb/cockroach/issues/81100) | `TestWritesResumeWhenLeadersDiskStalls` |
| Cached route to a paused node | [CockroachDB 80713](https://github.com/cockroachdb/cockroach/issues/80713) | `TestCachedRouteToPausedLeaderIsReplaced` |
| Snapshot separated from the hard state | [etcd 10219](https://github.com/etcd-io/etcd/issues/10219) | `TestPowerCutDuringSnapshotInstallation` |
| Applied index and records disagree | [etcd 13967](https://github.com/etcd-io/etcd/pull/13967), [Dragonboat 156](https://github.com/lni/dragonboat/issues/156) | `TestPowerCutDuringApplyAndTruncation` |
| Copied data not durable | [Pebble 787](https://github.com/cockroachdb/pebble/issues/787) | `TestPowerCutDuringCopy`. [ingestion.md](ingestion.md) covers copies that are written as tables. |
| Log truncated under a copy | [CockroachDB 81978](https://github.com/cockroachdb/cockroach/issues/81978), [YugabyteDB 1306](https://github.com/yugabyte/yugabyte-db/issues/1306) | `TestHandoffDuringCopyCausesNoSecondCopy` |
| Stalled copy prevents truncation | [CockroachDB 76295](https://github.com/cockroachdb/cockroach/issues/76295) | `TestStalledCopyDoesNotPreventTruncation` |
| Receiver overrun by many senders | [CockroachDB 74694](https://github.com/cockroachdb/cockroach/issues/74694), [Redpanda 5958](https://github.com/redpanda-data/redpanda/issues/5958) | `TestReceiverBoundsCopiesFromAllRegions` bounds the buffered bytes. Level-0 files and read latency need Pebble and real time, and are not covered. |
| Copies delay heartbeats | [CockroachDB 93397](https://github.com/cockroachdb/cockroach/issues/93397), [CockroachDB 3013](https://github.com/cockroachdb/cockroach/issues/3013) | `TestCopiesOnFullLinksExpireNoLease`; latencies in `TestStormLeavesLiveTrafficAlone` of `internal/staging` |
| Retried write applied twice | [CockroachDB 35261](https://github.com/cockroachdb/cockroach/pull/35261) | `TestRepeatedAttemptsAcrossHandoffApplyOnce` |
| Refused write has committed | [Redis-Raft 23](https://github.com/RedisLabs/redisraft/issues/23) | `TestWriteOfDeposedLeaderIsNeverReportedRefused` |
| Failed learner never removed | [YugabyteDB 596](https://github.com/yugabyte/yugabyte-db/issues/596) | `TestDestroyedLearnerIsRemovedWhileVoterIsDown` |
