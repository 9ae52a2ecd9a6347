package mutation

func init() {
	const test, wrongReply = "internal/node/services:TestNoLearnerOrCopyServesAWriteWhoseLossWasAccepted", "replicas differ"
	// journal/independent-check.md explains these rules.
	mutations = append(mutations, []mutation{
		{"waiver_learner", test, wrongReply, []patch{{"replication/multiraft/waivers.go", "h.setSuspect(true,", "h.setSuspect(false,"}}},
		{"waiver_restarted_learner", test, wrongReply, []patch{{"replication/multiraft/lifecycle.go", "suspects[id] = true", ""}}},
		{"waiver_promoted", "internal/node/services:TestSuspectLearnerResumesIfItWasPromoted", "INCR", []patch{
			{"replication/multiraft/waivers.go", " || message.Kind == replica.Kind_KIND_PROMOTED", ""},
		}},
		{"waiver_copy", test, wrongReply, []patch{{"replication/staging/copier.go", "s.waiverDigest = digest", ""}}},
	}...)
}
