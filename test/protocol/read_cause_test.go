package protocol

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// expectReadCause runs a GET of key as a client's connection does.
func (f *fixture) expectReadCause(reader *node, key string, expected kv.ReadCause) {
	f.t.Helper()
	request := f.NewRequest(reader, "GET", key)
	_, isDone := reader.Executor.TryRead(request, nil)
	response := kv.Response{Cause: request.DirectCause}
	if !isDone {
		reader.Executor.Submit(request, func(received kv.Response) { response, isDone = received, true })
	}
	f.WaitUntil("the read has ended", 5*time.Second, func() bool { return isDone })
	if response.Err != nil || response.Cause != expected {
		f.t.Errorf("the read has cause %v and error %v, expected cause %v", response.Cause, response.Err, expected)
	}
}

func TestReadCauses(t *testing.T) {
	f := startWithCache(t, shortLinks)
	key := "{" + formatShardName(0) + "}cause"
	f.MustRun(f.a, "SET", key, "1")
	f.MustRun(f.d, "GET", key)
	f.RunFor(time.Second)
	f.expectReadCause(f.a, key, kv.CauseLocal)
	f.expectReadCause(f.d, key, kv.CauseCache)
	f.closeCache(f.d)
	f.expectReadCause(f.d, key, kv.CauseRemote)
}

func TestMissAtARegionalCacheHasTheCauseRemote(t *testing.T) {
	f := &fixture{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: 2})}
	writer := f.Node("tokyo")
	f.MustRun(writer, "SET", "{s}cached", "1")
	for _, member := range f.Nodes {
		member.Host.Caches.SetCachePolicy(func(shard.CacheRequest) bool { return true })
	}
	readers := slices.DeleteFunc(slices.Clone(f.Nodes), func(member *node) bool { return member.Self.Region != "frankfurt" })
	for index := range 40 {
		f.MustRun(readers[index%2], "GET", "{s}cached")
		f.RunFor(200 * time.Millisecond)
	}
	if readers[0].Host.Caches.HasCacheLease("s") {
		slices.Reverse(readers)
	}
	f.expectReadCause(readers[0], "{s}cached", kv.CauseForwarded)
	f.MustRun(writer, "SET", "{s}large", string(make([]byte, 900<<10)))
	f.RunFor(500 * time.Millisecond)
	forwardedCount := readers[1].Router.Stats().ForwardedReadCount
	f.expectReadCause(readers[0], "{s}large", kv.CauseRemote)
	if readers[1].Router.Stats().ForwardedReadCount == forwardedCount {
		t.Error("the node with the cache forwarded no read, expected the miss")
	}
}
