package multiraft_test

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/cpucache"
	"sunkv/internal/redis/command"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

func TestReadHintsNameTheRecordsOfTheirKeys(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo := c.Node("tokyo")
	id := c.CreateShard(tokyo, "s")
	c.RunFor(time.Second)
	var loader cpucache.Loader
	hints := command.BuildReadHints(&loader, nil, [][]byte{[]byte("{s}seed"), []byte("{absent}key"), []byte("untagged"), nil})
	tokyo.Executor.(kv.ReadPrefetcher).PrefetchReads(&loader, hints)
	if _, found := storage.NewShardReader(tokyo.Engine, uint64(id)).Get(hints[0].Key); hints[0].Shard != "s" || !found {
		t.Errorf("the hint %q names no record of shard s", hints[0])
	}
}
