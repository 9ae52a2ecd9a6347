package redisimport_test

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/tools/redisimport"
)

const smallAndLargeKeys = `call('set', '{a}small', 1) for index = 1, 70000 do call('rpush', '{b}large', index) end call('set', '{c}last', 1)`

func TestImportDoesNotOverwriteAClientsWrite(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"{a}small", "{b}large"} {
		for _, replacesKeys := range []bool{false, true} { // It covers only the shards that have keys at the start.
			f := startFixture(t)
			f.runLua(smallAndLargeKeys)
			f.config.ReplacesKeys = replacesKeys
			f.config.Target.CreateShard = func(ctx context.Context, _ string) error { return f.target.Set(ctx, key, "acknowledged", 0).Err() }
			f.expectRefusal("a client has written a key")
			f.config.ReplacesKeys = false
			f.config.Target.CreateShard = func(context.Context, string) error { return nil }
			f.expectRefusal(key)
			if value := f.call(f.target, "get", key); value != "acknowledged" {
				t.Errorf("%s has the value %q, expected the client's", key, value)
			}
			f.config.ReplacesKeys = true
			f.expectImport()
			f.expectEqualData()
		}
	}
}

func TestResumedImportKeepsChangesOfKeysThatWereInFlight(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(smallAndLargeKeys)
	f.config.WindowBytes = 1
	f.config.Target.CreateShard = func(_ context.Context, shard string) error {
		if shard == "c" {
			return context.Canceled
		}
		return nil
	}
	if _, err := f.runImport(t.Context()); err == nil {
		t.Fatal("Run has not failed")
	}
	// The process has ended between the commits and their records.
	content, err := os.ReadFile(f.config.CheckpointPath)
	if err != nil {
		t.Fatal(err)
	}
	lines := slices.DeleteFunc(slices.Collect(bytes.Lines(content)), func(line []byte) bool { return bytes.Contains(line, []byte("copied_shard")) })
	if err := os.WriteFile(f.config.CheckpointPath, bytes.Join(lines, nil), 0o600); err != nil {
		t.Fatal(err)
	}
	f.call(f.target, "del", "{a}small")
	f.call(f.target, "rpush", "{b}large", "acknowledged")
	f.config.Target.CreateShard = func(context.Context, string) error { return nil }
	if result := f.expectImport(); result.ResumedKeyCount != 2 || result.KeyCount != 1 {
		t.Errorf("result %+v, expected 2 resumed keys and 1 copied one", result)
	}
	if length := f.call(f.target, "llen", "{b}large"); length != int64(70001) {
		t.Errorf("the list has %d elements, expected 70001", length)
	}
	for shard, expected := range map[string]int64{"a": 0, "b": 1, "c": 1} {
		f.expectKeyCount(shard, expected)
	}
}

// creationCheckingClient fails the test at a DEL before hasCreatedShard, since that would create the shard in the client's region.
type creationCheckingClient struct {
	*observedClient
	t               *testing.T
	hasCreatedShard bool
}

func (c *creationCheckingClient) Do(ctx context.Context, words ...any) *redis.Cmd {
	if words[0] == "del" && !c.hasCreatedShard {
		c.t.Errorf("%q precedes the creation of its shard", words)
	}
	return c.observedClient.Do(ctx, words...)
}

func TestResumedImportCreatesADroppedShardBeforeItsFirstWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`for index = 1, 70000 do call('rpush', '{a}large', index) end`)
	f.interruptImport(2)
	if content, err := os.ReadFile(f.config.CheckpointPath); !strings.Contains(string(content), "created_key") {
		t.Fatalf("the checkpoint %q names no temporary key: %v", content, err)
	}
	emptied := startFixture(t)
	checker := &creationCheckingClient{observedClient: emptied.config.Target.Client.(*observedClient), t: t}
	f.target, f.config.Target = emptied.target, redisimport.Target{
		Client: checker, FindShardID: f.config.Target.FindShardID,
		CreateShard: func(context.Context, string) error {
			checker.hasCreatedShard = true
			return nil
		},
	}
	f.expectImport()
	f.expectEqualData()
}

func TestKeyWhoseShardIsDroppedDuringItsCopyIsNeverVisibleInPart(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`for index = 1, 300 do call('hset', '{a}hash', index, string.rep('v', 50000)) end`)
	var blockCount atomic.Int64
	f.setBeforeBlock(func() {
		if blockCount.Add(1) == 12 { // At most 8 blocks are in flight.
			keys, _ := f.target.Scan(t.Context(), 0, "{a}*", 100).Val()
			f.target.Del(t.Context(), keys...)
		}
	})
	f.expectRefusal("the shard has lost a temporary key")
	if count := f.call(f.target, "hlen", "{a}hash"); count != int64(0) {
		t.Errorf("the hash is visible with %d fields", count)
	}
	f.expectImport()
	if count := f.call(f.target, "hlen", "{a}hash"); count != int64(300) {
		t.Errorf("the hash has %d fields, expected 300", count)
	}
	f.expectKeyCount("a", 1)
}

func TestReceiptsOfAReplacedShardAreForgotten(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`call('set', '{a}key', 1) call('set', '{b}key', 2)`)
	f.config.WindowBytes, f.config.ReplacesKeys = 1, true
	f.interruptImport(2)
	f.call(f.target, "set", "{a}key", "a key of the successor")
	f.config.Target.FindShardID = func(context.Context, string) (string, error) { return "second", nil }
	f.interruptImport(1)
	f.expectImport()
	f.expectEqualData()
}
