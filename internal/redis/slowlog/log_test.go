package slowlog

import (
	"strconv"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
)

func TestFrequentShardIsRankedInBoundedMemory(t *testing.T) {
	var log Log
	var start mono.Time
	for index := range 100_000 {
		request := kv.Request{Shard: strconv.Itoa(index)}
		if index%100 == 99 {
			request.Shard = "frequent"
		}
		log.RecordSlowReads(start, &request, "remote", time.Second, 1)
	}
	if keyCount, entryCount := len(log.slowReads.current), len(log.ListEntries()); keyCount > maxKeyCount || entryCount != MaxEntryCount {
		t.Errorf("%d keys and %d entries, expected at most %d and exactly %d", keyCount, entryCount, maxKeyCount, MaxEntryCount)
	}
	if first := log.RankShards(start.Add(windowDuration)).SlowReads[0]; first.Shard != "frequent" || first.Value < 800 || first.Value > 1000 {
		t.Errorf("the first entry is %+v, expected the shard frequent with 800 to 1000 reads", first)
	}
	if ranked := log.RankShards(start.Add(2 * windowDuration)).SlowReads; len(ranked) > 0 {
		t.Errorf("the ranking is %+v after two windows, expected no entry", ranked)
	}
}
