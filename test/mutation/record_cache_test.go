package mutation

func init() {
	const (
		modelTest, wrongHit    = "internal/replication/recordcache:TestHitsEqualAFullReplicaForAllDataTypes", "the cache returned"
		boundsTest             = "internal/replication/recordcache:TestHitsEqualTheShardForArbitraryKeysAndBounds"
		cacheFile, readerFile  = "replication/recordcache/cache.go", "replication/recordcache/reader.go"
		recorderFile, treeFile = "replication/recordcache/recorder.go", "replication/recordcache/page_tree.go"
	)
	// docs/internals/cache-contents.md explains these rules.
	mutations = append(mutations, []mutation{
		{"uncovered_key_is_absent", modelTest, wrongHit, []patch{{readerFile, "r.isMiss = current.flags&flagCovered == 0\n", ""}}},
		{"scan_ignores_gaps", modelTest, wrongHit, []patch{{readerFile, "if !previous.isGapKnown(current.key) {", "if false {"}}},
		{"fill_covers_unvisited_range", modelTest, wrongHit, []patch{{recorderFile, "isStopped || r.isTruncated", "r.isTruncated"}}},
		{"fill_covers_truncated_range", modelTest, wrongHit, []patch{{recorderFile, "isStopped || r.isTruncated", "isStopped"}}},
		{"fill_covers_omitted_record", boundsTest, "the (cache|fill) returned", []patch{{recorderFile, "points, overlayPoints)", "points, overlayFill)"}}},
		{"fill_ahead_is_installed", modelTest, wrongHit, []patch{{cacheFile, "case index <= c.index:", "case true:"}}},
		{"fill_is_not_rolled_forward", modelTest, wrongHit, []patch{{cacheFile, "c.rollForward(index, entries)", "entries"}}},
		{"fill_older_than_buffer_is_installed", modelTest, wrongHit, []patch{{cacheFile, "return index >= c.recentBaseIndex", "return true"}}},
		{"large_value_keeps_coverage", modelTest, wrongHit, []patch{{"replication/recordcache/effects.go", "return appendEntry(e, entry{key: key})", "return e"}}},
		{"eviction_keeps_coverage", modelTest, wrongHit, []patch{{treeFile, "t.findGapBefore(evicted) == 0", "true"}}},
		{"skipped_effects_keep_their_pages", "internal/replication/recordcache:TestScatteredEffectsEvictInsteadOfCopyingEveryPage", wrongHit + "|expected about",
			[]patch{{treeFile, "t.evictPage(affected)", "_ = affected"}}},
		{"deletions_are_ignored", modelTest, wrongHit, []patch{{"replication/recordcache/effects.go", "return appendEntry(e, entry{key: key, flags: flagCovered})", "return e"}}},
		{"resumption_keeps_effect_buffer", modelTest, wrongHit, []patch{{cacheFile, "\tc.clearRecent(index)\n", ""}}},
	}...)
}
