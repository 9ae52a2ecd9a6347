package protocol

import (
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// lookupCountingEngine counts the lookups of each key.
type lookupCountingEngine struct {
	storage.Engine
	counts map[string]int
}

func (e lookupCountingEngine) Get(key, buffer []byte) ([]byte, bool, error) {
	e.counts[string(key)]++
	return e.Engine.Get(key, buffer)
}

// The lookup would run on the event loop, so a stalled disk would stop the deadlines of all requests.
func TestCacheOpensWithoutALookupOfTheRetiredMark(t *testing.T) {
	counts := map[string]int{}
	f := startFixture(t, virtualcluster.Options{Configure: func(config *services.Config) { config.Engine = lookupCountingEngine{config.Engine, counts} }})
	f.enableCaches()
	clear(counts)
	f.fillCache(f.d)
	lookupCount := counts[string(shard.EncodeReplicaKey(f.id, shard.SuffixRetired))]
	f.require(lookupCount == 0, "the retired mark had %d lookups, expected 0", lookupCount)
}

func TestRetiredMarkPreventsACache(t *testing.T) {
	f := startWithCache(t, virtualcluster.Options{})
	batch := f.d.Engine.NewBatch()
	batch.Put(shard.EncodeReplicaKey(f.id, shard.SuffixRetired), nil)
	f.require(batch.Commit(true) == nil, "the retired mark was not stored")
	for _, loadMark := range []func(){func() { f.d.Host.Fence(f.id) }, func() { f.Restart(f.d) }} {
		loadMark()
		admitAllCaches(f.Nodes)
		for range 20 {
			_, _ = f.Run(f.d, "XLEN", formatStreamKey(0)) // A forwarded read opens a cache.
			f.RunFor(time.Second / 2)
			_, isLocal := f.TryRead(f.d, "XLEN", formatStreamKey(0))
			f.require(!isLocal, "a node with the retired mark of a shard answers its reads")
		}
	}
}
