package mutation

func init() {
	const multiraft, stateFile = "internal/replication/multiraft:", "replication/replica/replica_state.go"
	// journal/replica-state.md and journal/flow-control.md explain these rules.
	mutations = append(mutations, []mutation{
		{"state_damaged_read", multiraft + "TestDamagedLeaderServesNoReadUntilTheDamageIsCleared", "at the damaged leader", []patch{
			{stateFile, `{"damaged", canVote,`, `{"damaged", canVote | canRead,`},
		}},
		{"state_fenced_campaign", multiraft + "TestFencedReplicaDoesNotCampaign", needlessWork, []patch{{stateFile, `{"fenced", 0,`, `{"fenced", canVote,`}}},
		{"ledger_reservations", "TestCopyWaitsForDiskSpace", "a replica has reserved", []patch{
			{"platform/diskspace/ledger.go", " - StoredCopyCount*int64(l.totalBytes)", ""},
		}},
	}...)
}
