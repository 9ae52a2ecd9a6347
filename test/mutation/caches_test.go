package mutation

func init() {
	const (
		wrongHit                            = "wrong hit: "
		subscriptionsFile, leaderUpdateFile = "replication/replica/subscriptions.go", "replication/replica/subscription_updates.go"
		cacheFile, cacheUpdateFile          = "replication/replica/cache.go", "replication/replica/cache_updates.go"
		noticeFile, fillFile                = "replication/replica/notices.go", "replication/leasecache/fills.go"
	)
	// The names contain the numbers of the rules in docs/internals/caches.md.
	mutations = append(mutations, []mutation{
		{"cache_L1_commit", "TestLeaderDoesNotCommitWithoutItsCache", staleRead, []patch{{leaderUpdateFile, "return s.ackedIndex", "return s.noticedIndex"}}},
		{"cache_L1_named_holders", "TestSuccessorDoesNotCommitWithoutItsPredecessorsCache", staleRead,
			[]patch{{rulesFile, "grant.message.Class == ReadGrant && grant.isBinding()", "grant.message.Class == ReadGrant && grant.isBinding() && grant.holder.Replica < 1<<63"}}},
		{"cache_L1_majority", "TestCacheDoesNotReadUnderADeposedLeadersGrant", staleRead,
			[]patch{{rulesFile, "return !slices.ContainsFunc(state.Configs", "return state.Replica >= 1<<63 || !slices.ContainsFunc(state.Configs"}}},
		{"cache_L2_notice_has_no_keys", "TestCacheDoesNotReadPastANotice", staleRead, []patch{{noticeFile, "KeyHashes: write.KeyHashes, ", ""}}},
		{"cache_L2_open_hides_notices", "TestSubscriptionStartsWithTheUncommittedEntries", staleRead,
			[]patch{{cacheUpdateFile, "r.adoptEntry(notice)", "if message.Kind == Kind_KIND_OPEN { notice.command.Write = nil }"}}},
		{"cache_L2_gap_in_notices", "TestCacheTakesNoNoticeAfterALostOne", staleRead, []patch{
			{cacheUpdateFile, "message.Index != r.lastIndex, ", ""}, {cacheUpdateFile, "encoded.Decode(r.lastIndex + 1)", "encoded.Decode(max(r.lastIndex, message.Index) + 1)"},
		}},
		{"cache_L2_gap_in_effects", "TestCacheTakesNoEffectsAfterLostOnes", staleRead, []patch{{cacheUpdateFile, "message.Commit != r.state.Index+uint64(len(effects)), ", ""}}},
		{"cache_L3_unknown_cache", "TestSuccessorDoesNotCommitWithoutItsPredecessorsCache", staleRead,
			[]patch{{leaderUpdateFile, "return s.ackedIndex\n\t}", "return s.ackedIndex\n\t} else if IsCacheID(id) { return l.lastIndex }"}}},
		{"cache_L3_reused_id", "TestReplayedMessagesDoNotReviveASubscription", staleRead, []patch{{cacheFile, "minCacheID | r.env.Rand.Uint64()>>2", "minCacheID"}}},
		{"cache_L5_applied_voters", "TestCacheKeepsItsLeaseWhileBothFollowersAreReplaced", outage, []patch{{cacheUpdateFile, "notice.applyToConfig(update.state)", ""}}},
		{"cache_L6_fence", "internal/control/lifecycle:TestFenceIsCompleteOnlyWhenNoCacheAnswers", "stale read",
			[]patch{{"control/inventory/inventory.go", " && !s.config.Host.HasCacheGrants(id)", " && true"}}},
		{"cache_L7_quarantine", "TestCacheDiscardsItsRecordsAfterAQuarantine", wrongHit,
			[]patch{{cacheUpdateFile, "settings.QuarantineVersion == c.state.Config.Settings.GetQuarantineVersion()", "true"}}},
		{"cache_L7_restriction", "internal/control/lifecycle:TestRestrictionErasesCaches", "has cached records",
			[]patch{{"control/noticelog/deletion.go", "l.config.Host.EraseCache(id)", ""}}},
		{"cache_resumes_another_history", "TestCacheDiscardsItsRecordsAfterAQuarantine", wrongHit,
			[]patch{{"shard/cache.go", "origin.QuarantineVersion == s.Config.GetSettings().GetQuarantineVersion()", "true"}}},
		{"cache_resumes_lost_history", "internal/control/lifecycle:TestCacheDiscardsAWriteWhoseLossWasAccepted", `nlost`,
			[]patch{{"shard/cache.go", "ComputeTermEpoch(origin.Term) == ComputeTermEpoch(s.Term)", "true"}}},
		{"cache_resumes_without_deletions", "TestCacheResumesWithTheChangesThatItHasMissed", wrongHit, []patch{{fillFile, "changes = changes.AppendDelete(key)", ""}}},
		{"cache_resumes_after_sweep", "TestCacheStartsEmptyAfterASweepOfTombstones", wrongHit, []patch{{fillFile, "horizon > baseIndex", "horizon > state.Index"}}},
		{"cache_resumes_without_later_effects", "TestResumptionIncludesTheWritesDuringItsScan", staleRead,
			[]patch{{subscriptionsFile, "append([][]byte{s.scan.Changes}, s.effects...)", "[][]byte{s.scan.Changes}"}}},
		{"cache_id_removes_learner", "TestCacheBesideLearnerEndsWhenThatHasALease", "the learner beside the cache", []patch{{"replication/leasecache/messages.go",
			"\t\tm.dispatchToCache(from, message)\n", "\t\tm.dispatchToCache(from, message)\n\t\treturn message.Kind != replica.Kind_KIND_UPDATE\n"}}},
	}...)
}
