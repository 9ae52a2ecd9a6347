package mutation

func init() {
	const (
		property          = "internal/redis/command:TestPendingWritesChangeNoAdmittedReply"
		conflict, effects = "redis/command/conflict.go", "redis/command/effects.go"
		wrongReply        = "stale read: "
	)
	// journal/hot-keys.md explains these parts of rule 12.
	mutations = append(mutations, []mutation{
		{"12_conflict_append", property, wrongReply, []patch{{"redis/command/stream_reply.go", "mayGrow && int64(entryCount) < max(limit, 1)", "false"}}},
		{"12_conflict_trim", property, wrongReply, []patch{{conflict, "s.entryCount + effects.appendCount", "s.entryCount"}}},
		{"12_conflict_min_id", property, wrongReply, []patch{{conflict, "oldest.isBefore(effects.minID)", "false"}}},
		{"12_conflict_element", property, wrongReply, []patch{{conflict, "effects.elements[string(name)] != 0", "false"}}},
		{"12_conflict_deletion", property, wrongReply, []patch{{conflict, "e.reportConflictIf(effects.isUnknown)", ""}}},
		{"12_conflict_expiry", property, wrongReply, []patch{{effects, "max(pending.horizonMs, write.TimestampMs)", "min(now, write.TimestampMs)"}}},
		{"12_conflict_field_expiry", property, wrongReply, []patch{{"redis/command/field_expiry.go", "e.observeExpiry(expiry)\n", ""}}},
		{"12_conflict_membership", property, wrongReply, []patch{{conflict, " || !isMember && effect&elementPut != 0", ""}}},
		{"12_conflict_type", property, wrongReply, []patch{{conflict, "effects.kind != e.spec.elementKind", "false"}}},
		{"12_conflict_waits", "TestReaderWaitsForAcknowledgedEntry", staleRead, []patch{
			{"replication/replica/serve.go", "read.phase, read.tester = awaitingIndex, nil", "read.phase, read.waitIndex = awaitingIndex, 0"},
		}},
	}...)
}
