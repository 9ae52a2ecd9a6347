package mutation

func init() {
	const lifecycle = "internal/control/lifecycle:"
	removeHold := func(predicate string) []patch {
		return []patch{{"control/reconciliation/holds.go", "s." + predicate + ")", "func(shard.GateRequest) bool { return false })"}}
	}
	// docs/internals/replica-state.md lists the holds.
	mutations = append(mutations, []mutation{
		{"hold_fork_check", "internal/node/services:TestInconclusiveForkCheckStartsNoSecondGroup", "replicas differ", removeHold("needsForkCheck")},
		{"hold_missed_fence", lifecycle + "TestRecoveryKeepsTheSurvivorsLogAndFencesTheOldQuorum", "the retired shard serves", removeHold("hasMissedFence")},
		{"hold_drop_check", lifecycle + "TestUnansweredDropCheckRevivesNoShard", "the dropped shard has a leader", removeHold("needsDropCheck")},
		{"hold_unreconciled_record", lifecycle + "TestReturningNodesRegisterTheShardsThatOnlyTheyKnew", "the replaced shard .* has a leader", removeHold("hasUnreconciledRecord")},
		{"hold_unread_notices", lifecycle + "TestUnreadNoticeHoldsCreationAfterAcceptedLoss", "before the notice was read", removeHold("needsUnreadNotices")},
		{"wait_reset_during_pass", "internal/replication/rollback:TestWaitResetHidesNoAwaitedPeerAtEndOfPass", "expected both", []patch{
			{"replication/rollback/wait.go", "if d.config.Gate.IsRechecking() {", "if false {"},
		}},
	}...)
}
