package mutation

func init() {
	const lifecycle = "internal/control/lifecycle:"
	// journal/replacing-a-shard.md explains these rules.
	mutations = append(mutations, []mutation{
		{"replacement_archive_serves", lifecycle + "TestReplacementSwitchesAllClientsAtOneInstant", "a read returned|was applied", []patch{
			{"replication/replica/phase.go", "(isLoad || config.IsDetached())", "isLoad"},
			{"router/server.go", "hasReplica && !status.Config.IsDetached()", "hasReplica"},
			{"control/noticelog/notices.go", "len(notice.FormerName) > 0", "false"},
		}},
		{"replacement_lagging_reader", lifecycle + "TestLeaseHolderWithoutTheCommitServesNoReplacedData", "returned the replaced value", []patch{
			{"replication/replica/entry.go", " || e.command.Settings.GetSuccessorId() != 0", ""},
		}},
		{"replacement_cache", lifecycle + "TestReplacementSwitchesAllClientsAtOneInstant", "a read returned|has cached records", []patch{
			{"replication/replica/cache_updates.go", "settings.SuccessorId == 0 && ", ""},
			{"replication/replica/subscriptions.go", "l.ServesClients()", "l.summary.phase == shard.Phase_PHASE_SERVING"},
		}},
		{"replacement_former_name", lifecycle + "TestCatalogRecoveryKeepsBothShardsOfAReplacement", "GET|did not complete", []patch{
			{"control/reconciliation/records.go", `err != nil || otherName != ""`, `err != nil || otherName == "unused"`},
		}},
	}...)
}
