package mutation

// The failures that a mutant must cause.
const (
	// staleRead is the finding of internal/tools/history for a read that lacks a write which had been observed before.
	staleRead    = "not linearizable: .*XREVRANGE"
	lostWrite    = "lost write|not linearizable"
	outage       = "outage: "
	needlessWork = "needless work: "
	// simulatorViolation matches the simulator's wrong answers, as opposed to missing ones.
	simulatorViolation = "stale read|lost write|duplicated write|pipeline order|refused write applied|not linearizable|corrupt replica|has the leaders|is an old copy"
)

const rulesFile = "replication/lease/rules.go"

// These patches remove a second guard, or serve several mutations.
var (
	acknowledgeAfterRestart = patch{rulesFile, "now < votingStart", "false"}
	relayNoPosition         = patch{"replication/rollback/beacon.go", "d.relayPosition(c, beacon.UnreachedWitnesses)", ""}
	confirmEveryBoot        = patch{"replication/rollback/confirmation.go", "if neededCount > 0 {", "if false {"}
	leaderNamesNoVoters     = patch{"replication/replica/leader.go", "l.nameVoters(peer, message)", ""}
	reuseEpoch              = patch{"replication/liveness/node_lease.go", "m.lastEpoch++", ""}
	voteAfterRestart        = patch{"replication/replica/votes.go", "now < r.env.VotingStart || ", ""}
)

// The names start with the number of a rule in docs/internals/leases.md. journal/mutations.md explains each schedule.
var mutations = []mutation{
	{"1_new_epoch", "TestResumedHeartbeatsDoNotReviveReadersLease", staleRead, []patch{reuseEpoch}},
	{"1_new_epoch_at_leader", "TestResumedHeartbeatsDoNotReviveLeadersLease", staleRead, []patch{reuseEpoch}},
	{"1_per_boot", "TestGrantToEarlierBootIsUnusable", staleRead, []patch{{"replication/liveness/node_lease.go", "return issuedLease.Boot == boot", "return true"}}},
	{"2_send_time", "TestDelayedHeartbeatResponseDoesNotExtendLease", staleRead, []patch{{"replication/liveness/node_lease.go", "sendTime.Add(validDuration)", "now.Add(validDuration)"}}},
	{"2_margin", "TestLeaseExpiresFirstAtExtremeClockRates", staleRead, []patch{{"replication/liveness/monitor.go", "NodeLeaseDuration * 9 / 10", "NodeLeaseDuration"}}},
	{"3_vote_against_leader", "TestRestartedFollowerDoesNotVoteAgainstItsLeader", staleRead, []patch{voteAfterRestart, acknowledgeAfterRestart}},
	{"3_campaign", "TestRestartedFollowerDoesNotCampaignAgainstItsLeader", staleRead, []patch{{"replication/replica/election.go", "e.deferUntil, e.env.VotingStart)", "e.deferUntil)"}}},
	{"3_timeout_now", "TestRestartedFollowerIgnoresDelayedTransfer", staleRead, []patch{{"replication/replica/step.go", "r.env.Now >= r.env.VotingStart && ", ""}}},
	{"4_last_index", "TestNewLeadersGrantCoversInheritedEntries", staleRead, []patch{{"replication/replica/lease.go", "issuedLease, s.lastIndex, s.lastTerm", "issuedLease, s.commit, s.lastTerm"}}},
	{"4_later_terms", "TestReadGrantBindsNewLeader", staleRead, []patch{{"replication/replica/votes.go", "\tr.leases.grantor.Probe(", "\tr.leases.grantor = lease.Grantor{}; r.leases.grantor.Probe("}}},
	{"4_separate_classes", "TestReleaseOfVoteGrantKeepsReadGrant", staleRead, []patch{{rulesFile, "release.Class == g.message.Class && ", ""}}},
	{"4_release_sequence", "TestDuplicateReleaseDoesNotEndLaterGrant", staleRead, []patch{{rulesFile, "release.Sequence >= g.message.Sequence", "true"}}},
	{"5_vote_restriction", "TestFollowerDoesNotVoteAgainstItsLeader", staleRead, []patch{{rulesFile, "grant.holder.Replica != candidate", "false"}}},
	{"6_read_grants", "TestLeaderDoesNotCommitWithUnboundFollower", staleRead, []patch{{rulesFile, "limit = min(limit, findAcked(grant.holder.Replica))", "if grant.message.Class == VoteGrant { limit = min(limit, findAcked(grant.holder.Replica)) }"}}},
	{"6_vote_grants", "TestVoteGrantBindsNewLeader", staleRead, []patch{{rulesFile, "limit = min(limit, findAcked(grant.holder.Replica))", "if grant.message.Class == ReadGrant { limit = min(limit, findAcked(grant.holder.Replica)) }"}}},
	{"7_released", "TestDuplicateGrantIsRefusedAfterRelease", staleRead, []patch{{rulesFile, "!h.isReleased(grant) && ", ""}}},
	{"8_refused_by_host", "TestGrantThatTheHostRefusedStaysRefused", staleRead, []patch{{"replication/multiraft/lifecycle.go", "h.Links.RevokeIfRefused(from, message)", ""}}},
	{"9_revoked_holders", "TestLeaderDoesNotCommitWithoutItsFollowersHolder", staleRead, []patch{{rulesFile, "grant.message.Class == ReadGrant && grant.isBinding()", "grant.isActive(ReadGrant)"}}},
	{"9_restart", "TestRestartedFollowerDoesNotCommitWithoutItsHolder", staleRead, []patch{acknowledgeAfterRestart}},
	{"10_named_holders", "TestLeaderDoesNotCommitWithoutItsFollowersHolder", staleRead, []patch{{rulesFile, "limit = min(limit, findAcked(holder))", "_ = holder"}}},
	{"10_delayed_acknowledgement", "TestDelayedAcknowledgementDoesNotClearHolders", staleRead, []patch{{rulesFile, "if received.Index >= a.Index {", "if a.Holders = received.Holders; received.Index >= a.Index {"}}},
	{"10_heartbeat_response", "TestLeaderDoesNotCommitWithoutItsFollowersHolder", staleRead, []patch{{"replication/replica/leader.go", "f.listVersion, f.needsResponse = ", "f.ack.Holders, f.listVersion, f.needsResponse = message.Holders, "}}},
	{"11a_only_as_leader", "TestVoteGrantsAreUnusableAfterStepDown", staleRead, []patch{{rulesFile, "g.message.Term == state.LeaderTerm", "true"}}},
	{"11b_applied_index", "TestNewLeadersGrantCoversInheritedEntries", staleRead, []patch{{rulesFile, "g.message.Index <= state.AppliedIndex", "true"}}},
	{"11b_higher_term", "TestReadGrantIsUnusableBeforeItsEntry", staleRead, []patch{{rulesFile, "g.message.Term < state.AppliedTerm", "g.message.Term <= state.AppliedTerm"}}},
	{"11b_entry_term", "TestReadGrantIsUnusableWithOtherEntryAtItsIndex", staleRead, []patch{{"replication/replica/entry.go", " && entry.term == term", ""}}},
	{"11c_voters_only", "TestLearnerDoesNotCountItself", staleRead, []patch{{rulesFile, "!config.HasQuorum(isIncluded)", "!config.HasQuorum(isIncluded) && 2*(len(grants)+1) <= shard.VoterCount"}}},
	{"11c_outgoing_half", "TestLeaseNeedsBothHalvesOfJointConfiguration", staleRead, []patch{{"shard/config.go", "return newMargin > 0 && oldMargin > 0", "return newMargin > 0"}}},
	{"11c_logged_members", "TestLeaseNeedsQuorumOfLoggedConfigurations", staleRead, []patch{{"replication/replica/lease.go", "if entry.members != nil {", "if entry.members != nil && false {"}}},
	{"11d_snapshot", "TestReaderServesNothingWhileInstallingSnapshot", staleRead, []patch{{rulesFile, "if isInstalling {", "if false {"}}},
	{"12_wait_at_reader", "TestReaderWaitsForAcknowledgedEntry", staleRead, []patch{{rulesFile, "if visibleLimit <= appliedIndex {", "if true {"}}},
	{"12_wait_on_loop", "TestReaderWaitsForAcknowledgedEntry", staleRead, []patch{{"replication/replica/reads.go", " && q.state.Index >= read.waitIndex", ""}}},
	{"12_wait_at_leader", "TestLeaderWaitsForEntryThatReaderHasApplied", staleRead, []patch{{rulesFile, "return commitIndex", "return 0"}}},
	{"12_own_term", "TestNewLeaderWaitsForCommitInItsTerm", staleRead, []patch{{rulesFile, "commitIndex < firstIndex", "false"}}},
	{"12_query_id", "TestCommitIndexOfEarlierQueryEndsNoWait", staleRead, []patch{{"replication/replica/read_index.go", "read.queryID == response.Sequence", "true"}}},
	{"12_query_needs_lease", "TestLeaderWithoutLeaseAnswersNoQuery", staleRead, []patch{{"replication/replica/read_index.go", " && r.leases.hasLease()", ""}}},

	{"6_at_least_commit", "TestHandoffCausesNoSnapshot", needlessWork, []patch{{"replication/replica/acks.go", "max(limit, l.commit, l.firstIndex-1)", "limit"}}},
	{"12_query", "TestReadDoesNotWaitForSlowHolder", outage, []patch{{"replication/replica/read_index.go", "waitIndex <= q.commit", "true"}}},
	{"15_out_of_service", "TestRevokeToFencedReaderKeepsTheNodeLease", outage, []patch{{"replication/peerlink/refusal.go", "s.AnswerAsRemoved(from, message, &replica.Tombstone{})", ""}}},
	{"15_resend_release", "TestDemotedLeaderRepeatsLostRelease", outage, []patch{{"replication/replica/lease.go", "s.grantor.Resend(s)\n\ts.holder.Resend(s)", "s.grantor.Resend(s)"}}},
	{"16_response", "TestWritesResumeWhenLeaderCannotReceive", outage, []patch{{"replication/liveness/monitor.go", "state.isResponsive && !m.IsLogStalled()", "!m.IsLogStalled()"}}},
	{"16_apply", "TestReaderThatAppliesNothingGivesUpItsLease", outage, []patch{{"replication/liveness/monitor.go", " && !m.IsApplyStalled()", ""}}},
	{"16_campaign", "TestNodeThatAppliesNothingDoesNotCampaign", outage, []patch{{"replication/replica/votes.go", "case r.env.Host.MeasureApplyStall(r.shardID) >= liveness.SilenceTimeout:", "case false:"}}},
	{"16_step_down", "TestNewLeaderThatAppliesNothingStepsDown", outage, []patch{{"replication/replica/leader.go", "l.isUnableToApply() || ", ""}}},
	{"16_log_write", "TestWritesResumeWhenLeadersDiskStalls", outage, []patch{{"replication/liveness/monitor.go", " && !m.IsLogStalled()", ""}}},
	{"18_revoke", "TestWritesResumeWhenReaderGetsNoShardMessages", outage, []patch{{"replication/replica/readers.go", "if !l.pollAckDeadline(peer) {", "if true {"}}},
	{"18_decline", "TestWritesResumeWhenReaderGetsNoShardMessages", outage, []patch{{"replication/lease/grantor.go", "g.issuedLease.Decline()", ""}}},
	{"20_forget_leader", "TestLeaderCrashCausesOneElection", outage, []patch{{"replication/replica/votes.go", "r.leases.grantor.IsBoundTo(lease.VoteGrant, r.leader)", "true"}}},
	{"20_release", "TestDemotedLeaderGetsSuccessor", outage, []patch{{"replication/replica/lease.go", "func (s *leases) dropVoteGrants() {", "func (s *leases) dropVoteGrants() { return"}}},
	{"21_delay", "TestDeposedLeaderDoesNotCampaignAgainstItsSuccessor", needlessWork, []patch{{"replication/replica/election.go", "e.drawDuration(minElectionTimeout, maxElectionTimeout)", "minElectionTimeout * time.Duration(1-min(oldLeader, 1))"}}},
	{"22_tie_break", "TestLeaderCrashCausesOneElection", needlessWork, []patch{
		{"replication/replica/election.go", "e.isInTieBreak(e.env.Now)", "false"}, {"replication/replica/election.go", "return rankDelay", "return 0"},
		{"replication/replica/preference.go", "preferred.Node(), true", "preferred.Node(), false"},
	}},
	{"23_commit_hint", "TestVoterLearnsOfCommittedSwapFromRefusal", outage, []patch{{"replication/replica/votes.go", "hintIndex > r.commit", "false"}}},
	{"23_hint_in_request", "TestLeaderIsElectedWhereverMembersStopInSwap", outage, []patch{{"replication/replica/step.go", "message.Kind == Kind_KIND_PRE_VOTE || message.Reject", "message.Reject"}}},
	{"24_limited_acknowledgement", "TestLeaderAsksAgainForBlockedAcknowledgement", outage, []patch{{"replication/replica/leader.go", " && max(f.stepped, l.commit) == l.lastIndex", ""}}},
	{"25_wait_for_target", "TestHandoffWaitsUntilTargetHoldsLease", outage, []patch{{"replication/replica/handoff.go", "target.follower.applied < ", "false && 0 < "}}},
	{"26_follower_grants", "TestSoleReaderKeepsItsLeaseWhenLeaderCrashes", outage, []patch{{"replication/replica/readers.go", "s.grantRead(reader)", ""}}},
	{"26_follower_revokes", "TestWritesResumeWhenReaderGetsNoShardMessages", outage, []patch{{"replication/replica/readers.go", "!slices.Contains(listed, holder.Replica)", "false"}}},
	{"26_list_after_restart", "TestIdleShardRenewsReadGrantsAfterInterruption", outage, []patch{{"replication/replica/leader.go", " || message.Kind == Kind_KIND_HEARTBEAT)", ")"}, {"replication/replica/leader.go", " && !l.lacksReaderList(peer)", ""}}},
	{"27_probe", "TestFaultsKeepHealthyLeasesAndWritesResume", outage, []patch{{"replication/lease/grantor.go", "!grant.isProbed && ", "false && "}}},
	{"28_new_voter", "TestSecondSwapWaitsForGrantOfDistantVoter", outage, []patch{{"replication/replica/members.go", " || l.newVoter != nil", ""}}},
	{"29_prefetch", "TestStagedLearnerReadsWithoutNeedlessRoundTrip", needlessWork, []patch{{"replication/multiraft/lifecycle.go", "h.prefetchState(from, message)", ""}}},
	{"29_early_grant", "TestStagedLearnerReadsWithoutNeedlessRoundTrip", needlessWork, []patch{{"replication/replica/join.go", "l.isGrantee(learner)", "false"}}},
	{"29_join_timeout", "TestSlowCopyOfNewReaderDelaysWritesBriefly", outage, []patch{{"replication/replica/lease.go", "s.pollDeadline(s.joinDeadline)", "false"}}},
	{"30_append_delay", "TestTailReadWaitsAtMostOneRoundTripToTheLeader", needlessWork, []patch{{"replication/replica/append_delay.go", "delay < minAppendDelay", "true"}}},

	{"stored_commit_index", "TestRestartedVoterIsNotElectedTwoConfigurationsBack", lostWrite, []patch{{"replication/replica/ready.go", "|| hasMemberChange", "|| hasMemberChange && false"}}},
	{"log_sync", "TestPowerCutOfAllVotersKeepsAcknowledgedWrite", lostWrite + "|" + outage, []patch{{"replication/logwriter/writer.go", "return batch.Commit(true)", "return batch.Commit(false)"}}},
	{"disk_guard", "internal/node/services:TestRollbackWhileThirdVoterIsPartitioned", `read "old"`, []patch{
		{"replication/rollback/check.go", "c.hasSeenBeyond(request.Boots)", "false"},
	}},
	{"disk_guard_candidates_voters", "internal/node/services:TestRolledBackVoterIgnoresCandidateUntilNewVoterAnswers", `read "old"`, []patch{
		{"replication/replica/step.go", "r.nameVoters(peer, message)", ""}, leaderNamesNoVoters,
	}},
	{"disk_guard_leaders_voters", "internal/node/services:TestRolledBackVoterIgnoresDeposedLeaderUntilNewVoterAnswers", `read "old"`, []patch{leaderNamesNoVoters}},
	{"attestation_position", "internal/node/services:TestAttestationExposesRollback", `read "old"`, []patch{
		{"replication/rollback/attestation.go", "!d.hasPosition(attestation.Seen)", "false"},
	}},
	{"attestation_revocation", "internal/node/services:TestContactResumesOnlyAfterWitnessesHaveStoredRevocation", `read "old"`, []patch{
		{"replication/rollback/contact.go", " && !c.awaitsRevocation()", ""}, relayNoPosition,
	}},
	{"attestation_witnesses", "internal/node/services:TestContactResumesOnlyAfterWitnessesHaveStoredRevocation", `read "old"`, []patch{
		{"replication/rollback/attestation.go", "d.awaitWitnesses(d.witnesses.stored.Sets, c.revocationSequence, countHalf)", "true"}, relayNoPosition,
	}},
	{"attestation_void", "internal/node/services:TestRevokedAttestationClearsNoRestart", `read "old"`, []patch{
		{"replication/rollback/attestation.go", "!c.isVerified && sequence > c.revokedSequence", "!c.isVerified"},
	}},
	{"deferred_acknowledgment", "internal/node/services:TestRollbackOfOneWrite", `read "old"`, []patch{
		{"replication/multiraft/messages.go", "h.config.Detector.HasStoredSequence(from)", "true"},
	}},
	{"silent_voter", "internal/node/services:TestNoTimeoutEndsWaitForSilentVoter", `read "old"`, []patch{
		{"replication/rollback/detector.go", "(isAccepted || ", "(isAccepted || isBlocking && d.config.Liveness.SilentFor(c.node) > 60e9 || "},
	}},
	{"cold_boot_majority", "internal/node/services:TestRollbackThatOnlyOneOfTwoWitnessesHasSeen", `read "old"`, []patch{
		{"replication/rollback/continuity.go", "return countMajority(witnessCount)", "return countHalf(witnessCount)"}, confirmEveryBoot,
	}},
	{"warm_boot_witnesses", "internal/node/services:TestCopyLeftOnEarlierMachineIsDetected", `read "old"`, []patch{
		{"replication/rollback/continuity.go", "case bootWarm:", "case bootWarm: d.hasWitnessVerification = true"}, confirmEveryBoot,
	}},
	{"warm_boot_inherits_waits", "internal/node/services:TestProcessRestartKeepsWaitOfReboot", `read "old"`, []patch{
		{"replication/rollback/continuity.go", "case bootWarm:", "case bootWarm: d.continuity.ColdBootSequence = 0"},
	}},
	{"warm_boot_sequence", "internal/node/services:TestRollbackWithoutRebootWaits", `read "old"`, []patch{
		{"replication/rollback/continuity.go", "Sequence: sequence}", "Sequence: sequence * 0}"},
	}},
	{"successor_of_empty_disk", "internal/node/services:TestEmptyDiskDoesNotAnswerForSilentVoter", `read "old"`, []patch{
		{"replication/rollback/check.go", "d.checkWithSuccessor(c)", `silent, _ := d.config.Cluster.Node(c.node)
			d.config.Network.Discover(silent.PeerAddress, func(_ topology.Node, _ uint64, err error) { c.isVerified = c.isVerified || err == nil })`},
	}},
	{"closed_contact_sends_nothing", "internal/node/services:TestClosedContactSendsNoAcknowledgment", "through a closed contact", []patch{
		{"replication/peerlink/links.go", "s.config.Detector.MaySend(l.node)", "true"},
	}},
	{"waiver_abandons", "internal/node/services:TestReplicasAgreeAfterAcceptedLoss", "replicas differ", []patch{
		{"replication/rollback/waiver.go", "c.hasSeenBeyond(waiver.Boots)", "false"},
	}},
	{"33_unlisted_holder", "TestSuccessorDoesNotCommitWithoutAReturningHolderThatItDoesNotKnow", staleRead, []patch{{rulesFile, "limit = min(limit, findAcked(holder))", "_ = holder"}}},
	{"33_excluded_region", "internal/placement/controller:TestExcludedRegionGetsNoLeaseAtItsReturn", "an excluded region holds a lease", []patch{
		{"placement/controller/returning_holders.go", "!input.Eligible.Has(region), ", ""},
	}},
	{"session_sequence", "TestRepeatedAttemptsAcrossHandoffApplyOnce", "duplicated write", []patch{{"replication/replica/apply.go", "if write.Sequence <= lastSequence {", "if false {"}}},
	{"attempt_duplicate", "internal/router:TestRefusedWriteIsNotAppliedByDuplicate", `applied \["a"\]`, []patch{{"router/server.go", "received.Id <= s.lastWriteAttempts[boot]", "false"}}},
	{"attempt_unanswered", "TestWriteOfDeposedLeaderIsNeverReportedRefused", "refused write applied", []patch{
		{"router/operation.go", "op.isUncertain || len(op.unanswered) > 0", "op.isUncertain"},
	}},
}
