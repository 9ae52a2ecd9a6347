package mutation

func init() {
	const (
		multiraft, upgrade     = "internal/replication/multiraft:", "internal/control/upgrade:"
		writeTest, serviceFile = multiraft + "TestReplicaStopsAtUnknownWrite", "control/upgrade/service.go"
		connectionTest         = "internal/platform/transport:TestActivationEndsOpenConnectionsWithOldBinaries"
	)
	// docs/internals/versions.md explains these rules.
	mutations = append(mutations, []mutation{
		{"stop_at_unknown_entry", writeTest, "its stopped replica", []patch{{"replication/replica/apply.go", "entry.findMinVersion(machine) > t.maxVersion", "false"}}},
		{"unknown_entry_conflicts", writeTest, "unknown entry was pending", []patch{
			{"redis/command/effects.go", "FindMinVersion(write.Payload) > version.Max", "FindMinVersion(nil) > version.Max"},
		}},
		{"membership_entry_version", multiraft + "TestReplicaStopsAtUnknownMembershipChange", "the follower stops", []patch{
			{"replication/replica/members.go", "EntryVersion: l.computeEntryVersion()", ""},
		}},
		{"leader_refuses_unknown_write", upgrade + "TestLeaderRefusesUnknownWrite", "expected a refusal", []patch{
			{"replication/multiraft/host.go", "write.FindMinVersion(g.machine)", "0"},
		}},
		{"durable_activation", upgrade + "TestVersionIsActiveOnlyOnceItIsDurable", "the store has format", []patch{
			{serviceFile, "s.isStoring = true", "s.isStoring = true; s.activateVersion(next)"},
		}},
		{"finalize_rechecks_members", upgrade + "TestNodeThatReturnsToTheOldBinaryBlocksFinalizing", "expected an error", []patch{
			{serviceFile, "member.Version > plan.stateVersion", "false"},
		}},
		{"refuse_later_shard", upgrade + "TestOldBinaryRefusesAShardOfTheNextVersion", "expected a refusal", []patch{
			{"replication/replica/replica.go", "version.Number(r.state.Version) >", "version.Number(0) >"},
		}},
		{"close_dialed_connection", connectionTest, "expected none", []patch{{"platform/transport/versions.go", "connection.abort()", ""}}},
		{"close_accepted_connection", connectionTest, "expected none", []patch{
			{"platform/transport/handshake.go", " && t.config.Versions.Info().Accepts(remote.Versions.Supported)", ""},
		}},
		{"logged_format_version", "internal/storage/pebblestore:TestLaterFormatIsRefusedWhileOnlyTheLogHasIt", "expected a refusal", []patch{
			{"storage/pebblestore/recovery.go", "storage.CheckFormat(e.pebbleReader)", "storage.ReadFormatVersion(e.pebbleReader)"},
		}},
		{"refusal_precedes_migration", "internal/storage/pebblestore:TestRefusedMigrationKeepsTheFormat", "expected the refusal", []patch{
			{"storage/pebblestore/recovery.go", "return e.raiseFormatVersion(version)", "return nil"},
			{"storage/pebblestore/recovery.go", "err != nil || version >= storage.FormatVersion {", "err != nil || version >= storage.FormatVersion || e.raiseFormatVersion(version) != nil {"},
		}},
		{"effects_of_version_3", "internal/redis/command:TestEntriesOfEachVersionKeepTheirEffects", "of version 3", []patch{{"redis/command/version.go", "return 3", "return 4"}}},
	}...)
}
