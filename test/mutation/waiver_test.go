package mutation

func init() {
	const (
		services, wrongReply, oldValue, newID = "internal/node/services:", "replicas differ", `read "old"`, "changed its node id"
		copyTest, promotedTest                = services + "TestNoLearnerOrCopyServesAWriteWhoseLossWasAccepted", services + "TestLearnerPromotedByLostEntriesServesNone"
		divergenceFile, confirmationFile      = "replication/multiraft/divergence.go", "replication/rollback/confirmation.go"
	)
	ignoreLearnerLogs := patch{"replication/multiraft/learner_logs.go", "!h.requestLearnerLogs(h.groups[request.ID])", "false"}
	// journal/rollback-confirmation.md and journal/term-epochs.md explain these rules.
	mutations = append(mutations, []mutation{
		{"substituted_witness", services + "TestReplacedWitnessClearsNoSuccessor", "skips the silent successor", []patch{{confirmationFile, " || d.maySucceedRequiredWitness(c)", ""}}},
		{"substituted_witness_votes", services + "TestWeightedWitnessClearsNoSuccessorThatHadItsVotes", "skips the silent successor", []patch{
			{"replication/rollback/substitution.go", "voteCounts[node]++", "voteCounts[node] = 1"},
		}},
		{"witness_memory", services + "TestRebootedWitnessesClearNoSilentVoter", oldValue, []patch{{confirmationFile, " && c.memorySequence < boot.Sequence", ""}}},
		{"witness_memory_attestation", services + "TestRebootedWitnessesConfirmNoAttestation", oldValue, []patch{
			{"replication/rollback/attestation.go", "d.markVerified(c)", "d.markChecked(c)"},
		}},
		{"witness_memory_learner", services + "TestRebootedWitnessesClearNoSilentLearner", oldValue, []patch{
			{"replication/multiraft/holds.go", ", Learners: config.ListLearnerNodes()", ""}, ignoreLearnerLogs,
		}},
		{"voter_memory", services + "TestRebootedVoterClearsNoSilentLearner", oldValue, []patch{{"replication/rollback/detector.go", " || hasRebootedVoter)", ")"}, ignoreLearnerLogs}},
		{"relayed_position", services + "TestRollbackOfPartitionedFollowerIsDetected", "the count is", []patch{relayNoPosition}},
		{"learner_log", services + "TestVotersFetchEntriesThatOnlyLearnerHas", "the count is", []patch{ignoreLearnerLogs}},
		{"witness_memory_warm_boot", services + "TestRebootedWitnessesConfirmNoWarmBoot", oldValue, []patch{
			{"replication/rollback/continuity.go", "d.continuity.UnconfirmedBoots = unconfirmed", ""},
		}},
		{"witness_memory_earlier_boot", services + "TestRollingRestartKeepsWaitOfRestore", oldValue, []patch{
			{"replication/rollback/continuity.go", "UnconfirmedBoots: unconfirmed}", "UnconfirmedBoots: unconfirmed[len(unconfirmed)-1:]}"},
		}},
		{"witness_memory_probes", services + "TestNodeThatFailsAfterPowerLossIsNotAwaited", "would wait", []patch{{"replication/rollback/detector.go", "d.probeMembers()", ""}}},
		{"damaged_log_tail", services + "TestDamageToLastSyncedWriteLosesNothing", oldValue, []patch{
			{"replication/multiraft/messages.go", "h.config.Detector.HasStoredSequence(from)", "true"},
		}},
		{"deferred_vote", services + "TestRollbackOfOneVote", "takes a new node id", []patch{{"replication/replica/replica.go", "!r.leadership.isEstablished", "false"}}},
		{"silent_winner", "TestWinnerIsSilentUntilItsTermIsDurable", "before its term was durable", []patch{
			{"replication/replica/ready.go", "driver: r, ", "driver: r, isEstablished: true, "},
		}},
		{"joining_successor", services + "TestJoiningSuccessorAnswersPeerThatItsDiskLacks", "cannot prove", []patch{
			{"replication/rollback/predecessor.go", "ListJoiningNodes()", "ListJoiningNodes()[:0]"},
		}},
		{"unnamed_predecessor", services + "TestSuccessorAnswersForIDThatWasNeverAdmitted", "has answered", []patch{{"replication/rollback/predecessor.go", "Count = 32", "Count = 0"}}},
		{"waiver_durable", services + "TestWaiverThatItsIssuerLostChangesNoNodeID", newID, []patch{
			{"replication/rollback/check.go", ":= d.durableWaiverCount", ":= len(d.waivers.List)"},
		}},
		{"waiver_before_beacon", services + "TestBeaconOfLaterBootOfIssuerChangesNoNodeID", newID, []patch{{"replication/rollback/beacon.go", "d.hasSharedWaivers(c)", "true"}}},
		{"waiver_learner", copyTest, "still a member", []patch{{divergenceFile, "message.TermEpoch == 0", "true"}}},
		{"waiver_promoted_learner", promotedTest, "serves no read", []patch{{divergenceFile, "g.MatchSuspect(message)", "g.MatchSuspect(message) || true"}}},
		{"waiver_full_catch_up", promotedTest, wrongReply, []patch{{"replication/replica/term_epoch.go", "request.BaseIndex = 0", ""}, ignoreSumOfSpool}},
		{"waiver_voter", services + "TestVoterWithLostEntriesTakesANewNodeID", "has a new node id", []patch{{divergenceFile, "Reject: !isMatch", "Reject: false"}}},
		{"waiver_deposed_leader", services + "TestDeposedLeaderWithLostEntriesServesNone", wrongReply + "|serves no read", []patch{
			{"replication/replica/term_epoch.go", "r.CommitTerm()", "r.lastTerm"},
		}},
		{"waiver_copy", copyTest, wrongReply, []patch{{"replication/staging/writer.go", "area.cursor.TermEpoch < t.findTermEpoch()", "false"}, ignoreSumOfCopy}},
		{"waiver_copy_source", services + "TestNewLearnerCopiesNoLostWrite", wrongReply, []patch{{"replication/staging/receiver.go", "pass.MinTermEpoch = cursor.TermEpoch", ""}, ignoreSumOfCopy}},
	}...)
}
