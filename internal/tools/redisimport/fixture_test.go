package redisimport_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/valkeytest"
	"sunkv/internal/tools/redisimport"
)

// fixture holds a Valkey server, and a sunkv server with shards in memory.
type fixture struct {
	t              *testing.T
	source, target *redis.Client
	config         redisimport.Config
	problems       []string
}

// observedClient calls beforeBlock before each block of the import.
type observedClient struct {
	*client.Client
	beforeBlock func()
}

func (c *observedClient) TxPipeline() redis.Pipeliner {
	c.beforeBlock()
	return c.Client.TxPipeline()
}

func startFixture(t *testing.T) *fixture {
	address := servertest.StartServer(t, server.Config{Deadline: time.Minute}).Address
	f := &fixture{t: t, source: valkeytest.StartServer(t), target: redis.NewClient(&redis.Options{Addr: address, Protocol: 2, ReadTimeout: -1})}
	writer, err := client.New(client.Options{Regions: [][]string{{address}}, AttemptTimeout: 2 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = writer.Close(), f.target.Close() })
	f.config = redisimport.Config{
		Source: &redis.Options{Addr: f.source.Options().Addr}, Pattern: "*", CheckpointPath: filepath.Join(t.TempDir(), "checkpoint"), WindowBytes: 16 << 20,
		Target:        redisimport.Target{Client: &observedClient{writer, func() {}}, CreateShard: func(context.Context, string) error { return nil }},
		ReportProblem: func(text string) { f.problems = append(f.problems, text) },
	}
	f.config.Target.FindShardID = func(context.Context, string) (string, error) { return "first", nil }
	return f
}

func (f *fixture) setBeforeBlock(beforeBlock func()) {
	f.config.Target.Client.(*observedClient).beforeBlock = beforeBlock
}

func (f *fixture) runImport(ctx context.Context) (redisimport.Result, error) {
	f.problems, f.config.Progress = nil, new(redisimport.Progress)
	return redisimport.Run(ctx, f.config)
}

func (f *fixture) expectImport() redisimport.Result {
	f.t.Helper()
	result, err := f.runImport(f.t.Context())
	if err != nil {
		f.t.Fatalf("Run returned %v after the problems %q", err, f.problems)
	}
	return result
}

// expectRefusal runs an import that must fail with text.
func (f *fixture) expectRefusal(text string) {
	f.t.Helper()
	if _, err := f.runImport(f.t.Context()); err == nil || !strings.Contains(err.Error(), text) {
		f.t.Fatalf("Run returned %v, expected %q", err, text)
	}
}

func (f *fixture) call(server *redis.Client, words ...any) any {
	f.t.Helper()
	reply, err := server.Do(f.t.Context(), words...).Result()
	if err != nil && !strings.Contains(err.Error(), "redis: nil") {
		f.t.Fatalf("%.60q: %v", words, err)
	}
	return reply
}

// runLua runs a script on the source, in which call is redis.call.
func (f *fixture) runLua(source string) {
	f.t.Helper()
	f.call(f.source, "eval", "local call = redis.call "+source, 0)
}

// formatKey returns all that the import preserves of a key.
func (f *fixture) formatKey(server *redis.Client, key string) string {
	typeName, content := f.call(server, "type", key), any(nil)
	switch typeName {
	case "string":
		content = f.call(server, "get", key)
	case "list":
		content = f.call(server, "lrange", key, 0, -1)
	case "set":
		content = slices.Sorted(slices.Values(server.SMembers(f.t.Context(), key).Val()))
	case "zset":
		content = server.ZRangeWithScores(f.t.Context(), key, 0, -1).Val()
	case "hash":
		values, expiries := server.HGetAll(f.t.Context(), key).Val(), make(map[string]int64)
		for fields := range slices.Chunk(server.HKeys(f.t.Context(), key).Val(), 1000) {
			for index, expiry := range server.HPExpireTime(f.t.Context(), key, fields...).Val() {
				expiries[fields[index]] = expiry
			}
		}
		content = []any{values, expiries}
	case "stream":
		content = omitVolatileFields(f.call(server, "xinfo", "stream", key, "full", "count", 0))
	}
	return fmt.Sprintf("%v %v %#v", typeName, f.call(server, "pexpiretime", key), content)
}

func omitVolatileFields(reply any) any {
	array, _ := reply.([]any)
	for index, element := range array {
		if name, _ := element.(string); slices.Contains([]string{"radix-tree-keys", "radix-tree-nodes", "seen-time", "active-time"}, name) {
			array[index+1] = nil
		}
		omitVolatileFields(element)
	}
	return reply
}

func (f *fixture) expectEqualKey(key string) {
	f.t.Helper()
	if actual, expected := f.formatKey(f.target, key), f.formatKey(f.source, key); actual != expected {
		index := 0
		for index < min(len(actual), len(expected)) && actual[index] == expected[index] {
			index++
		}
		index = max(index-100, 0)
		f.t.Errorf("key %.80q differs from byte %d:\n%.300s\nexpected\n%.300s", key, index, actual[index:], expected[index:])
	}
}

// expectEqualData compares all keys of the source, and the number of keys in their shards.
func (f *fixture) expectEqualData() {
	f.t.Helper()
	keyCounts := make(map[string]int64)
	for _, key := range f.source.Keys(f.t.Context(), "*").Val() {
		f.expectEqualKey(key)
		keyCounts[spec.FindShardName([]byte(key))]++
	}
	for shard, expected := range keyCounts {
		f.expectKeyCount(shard, expected)
	}
}

func (f *fixture) expectKeyCount(shard string, expected int64) {
	f.t.Helper()
	if actual := f.call(f.target, "dbsize", "shard", shard); actual != expected {
		f.t.Errorf("shard %q has %d keys, expected %d", shard, actual, expected)
	}
}
