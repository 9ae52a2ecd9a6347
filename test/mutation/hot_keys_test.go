package mutation

// The names start with the number of a rule in docs/internals/hot-keys.md.
func init() {
	const (
		commitRules, sender = "replication/lease/conditional_commit.go", "replication/replica/conditional_commit.go"
		timeRules, applier  = "replication/lease/visibility.go", "replication/replica/visibility.go"
		latencyTest         = "TestWriteOfFarthestHolderCrossesItsLinkTwice"
		missingEntryTest    = "TestConditionalCommitHasNoEffectWithoutItsEntry"
		extremeErrorTest    = "TestVisibilityTimeHoldsAtExtremeClockErrors"
		successorTest       = "TestVisibilityTimeBindsLaterTermsAndNodesWithoutBound"
	)
	mutations = append(mutations, []mutation{
		{"C1_named_holders", "TestConditionalCommitWaitsForFollowersHolder", staleRead, []patch{{commitRules, ".ComputeLimit(findAcked)", ".Index"}}},
		{"C1_own_holders", "TestConditionalCommitWaitsForLeadersHolder", staleRead, []patch{{commitRules, "g.ComputeCommitLimit", "new(Grantor).ComputeCommitLimit"}}},
		{"C1_counts_receiver", "TestConditionalCommitDoesNotCountItsReceiver", staleRead, []patch{{commitRules, "== acks.Leader {", "== acks.Leader || member.ReplicaId == receiver {"}}},
		{"C1_earlier_term", "TestConditionalCommitNeedsEntryOfOwnTerm", lostWrite, []patch{{sender, "l.changeIndex > l.state.Index", "l.changeIndex > max(l.state.Index, l.firstIndex)"}}},
		{"C1_voter_change", "TestConditionalCommitDoesNotPassVoterChange", lostWrite, []patch{{sender, "l.changeIndex > l.state.Index", "l.firstIndex > l.state.Index"}}},
		{"C1_write_sequence", "TestConditionalCommitWaitsForStoredWriteSequence", lostWrite, []patch{{"replication/multiraft/messages.go", "h.config.Detector.HasStoredSequence(from)", "true"}}},
		{"C1_cost", "TestConditionalCommitsAreSuspendedWhileTheyBlockManyReads", needlessWork, []patch{{sender, " && l.env.Now >= c.suspendedUntil", ""}}},
		{"C1_append_delay", latencyTest, needlessWork, []patch{{"replication/replica/append_delay.go", "f.delayed[position].sendAt = sendAt", ""}}},
		{"C2_visible_limit", latencyTest, staleRead, []patch{{sender, "max(l.commit, l.conditional.sentIndex)", "l.commit"}}},
		{"C2_query", "TestCommitIndexQueryIncludesConditionalCommit", staleRead, []patch{{"replication/replica/read_index.go", "r.leadership.computeVisibleLimit()", "r.commit"}}},
		{"C3_any_follower", missingEntryTest, staleRead, []patch{{sender, "l.sendToFollower(receiver, message)", "for _, peer := range l.peers { l.sendToFollower(peer, message.CloneVT()) }"}}},
		{"C3_log_match", missingEntryTest, "out of range", []patch{
			{sender, "= Kind_KIND_APPEND,", "= Kind_KIND_HEARTBEAT,"}, {"replication/replica/step.go", "message.Commit > r.lastIndex", "false"},
		}},
		{"C4_sequence", "TestPipelinedWritesOfHoldersGetTheirOwnResults", "pipeline order", []patch{{"router/local_result.go", " && state.writes[index].sequence == sequence", ""}}},
		{"V1_conflict_report", "TestVisibilityTimesLastWhileReadsOverlapWrites", needlessWork, []patch{{"replication/replica/read_state.go", "s.hasConflict.Store(true)", ""}}},
		{"V2_clock_error", extremeErrorTest, staleRead, []patch{{timeRules, "v.visibleAt-interval.Earliest", "v.visibleAt-interval.Earliest/2-interval.Latest/2"}}},
		{"V2_only_leader", extremeErrorTest, staleRead, []patch{{applier, "wait > 0 {", "wait > 0 && c.leader == c.id {"}}},
		{"V2_later_term", successorTest, staleRead, []patch{{applier, "wait > 0 {", "wait > 0 && entry.term == c.term {"}}},
		{"V3_clock_error", extremeErrorTest, staleRead, []patch{{timeRules, "interval.Latest < v.visibleAt", "interval.Earliest/2+interval.Latest/2 < v.visibleAt"}}},
		{"V3_ignore", "TestTailReadsDoNotWaitWithVisibilityTimes", needlessWork, []patch{{timeRules, "return err == nil &&", "return false && err == nil &&"}}},
		{"V4_rate_margin", successorTest, staleRead, []patch{{timeRules, "delay + delay/20", "delay"}}},
		{"V5_error_bound", extremeErrorTest, staleRead, []patch{{"platform/boundedclock/source.go", "r.MaxError+after.duration", "r.MaxError/2+after.duration"}}},
		{"V5_step", "TestWallClockStepCausesNoStaleRead", staleRead, []patch{{"platform/boundedclock/step.go", "if d.awaitedCount > 0 {", "if false {"}}},
		{"V5_heartbeats", "TestHeartbeatsEndContradictedBound", staleRead, []patch{{"replication/liveness/bounded_clock.go", "excess > 0 {", "false {"}}},
	}...)
}
