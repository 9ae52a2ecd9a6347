package mutation

func init() {
	const multiraft, stateFile = "internal/replication/multiraft:", "replication/replica/replica_state.go"
	// journal/replica-state.md and journal/flow-control.md explain these rules.
	mutations = append(mutations, []mutation{
		{"state_damaged_read", multiraft + "TestDamagedLeaderServesNoReadUntilTheDamageIsCleared", "at the damaged leader", []patch{
			{stateFile, `{"damaged", canVote,`, `{"damaged", canVote | canRead,`},
		}},
		{"state_fenced_campaign", multiraft + "TestFencedReplicaDoesNotCampaign", needlessWork, []patch{{stateFile, `{"fenced", 0,`, `{"fenced", canVote,`}}},
		{"purge_retains_archived_records", multiraft + "TestSecondPurgeCancelsNoArchive", "has canceled the archive", []patch{
			{"replication/multiraft/orphans.go", "max(g.disposal, retainRecords)", "retainRecords"},
		}},
		{"purge_resets_disposal", multiraft + "TestSecondPurgeCancelsNoArchive", "has canceled the archive", []patch{
			{"replication/multiraft/orphans.go", "case !g.IsSuspect(termEpoch):", "case !g.IsSuspect(termEpoch): g.disposal = retainUnlessOrphan"},
		}},
		{"ledger_reservations", "TestCopyWaitsForDiskSpace", "a replica has reserved", []patch{
			{"platform/diskspace/ledger.go", " - StoredCopyCount*int64(l.totalBytes)", ""},
		}},
	}...)
}
