package redisimport_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/redis/spec"
	"sunkv/internal/tools/redisimport"
)

func TestSmallKeysOfAllTypes(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`for _, prefix in ipairs{'', '{acme}', '{default}', '{\195\169}\255\0\r\n ', '{}'} do for _, expiry in ipairs{0, 4102444800123} do
		local function name(text) return prefix .. text .. expiry end
		call('set', name'string', '\0\255\r\n') call('set', name'empty', '') call('setbit', name'bits', 100, 1) call('incr', name'integer')
		call('hset', name'hash', '\255', '\0', '', '', 'volatile', 1) call('hpexpireat', name'hash', 4102444800456, 'fields', 1, 'volatile')
		call('rpush', name'list', 'b', '', 'a', 'b', '\255') call('sadd', name'set', '', '\255', 1) call('sadd', name'integers', 3, -1)
		call('zadd', name'zset', 'inf', 'a', '-inf', '', 0.1, '\255', '1e308', 'b', '5e-324', 'c') call('geoadd', name'geo', 13.36, 38.11, 'place')
		call('xadd', name'stream', '1-1', 'f', 1, 'f', '\255')
		for _, key in ipairs(expiry > 0 and call('keys', '*' .. expiry) or {}) do call('pexpireat', key, expiry) end
	end end call('set', '', 'empty key') call('set', string.rep('k', 1024), 'longest key')`)
	expected := f.source.DBSize(t.Context()).Val()
	if result := f.expectImport(); result.KeyCount != expected || result.ShardCount != 3 || result.MayHaveChanged || f.problems != nil {
		t.Errorf("result %+v with the problems %q, expected %d keys in 3 shards", result, f.problems, expected)
	}
	f.expectEqualData()
	if _, err := os.Stat(f.config.CheckpointPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat of the checkpoint returned %v, expected a missing file", err)
	}
}

func TestStreamsKeepIDsAndGroups(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`call('xgroup', 'create', 'new', 'sunkv-import', '$', 'mkstream')
	call('xadd', 'exhausted', '18446744073709551615-18446744073709551615', 'f', 'v')
	for _, key in ipairs{'whole', 'deleted', 'trimmed', 'emptied', 'advanced'} do
		for id = 1, 12 do call('xadd', key, id .. '-1', 'f', id) end
		call('xgroup', 'create', key, 'workers', 0) call('xgroup', 'create', key, '\255', '3-1') call('xgroup', 'createconsumer', key, 'workers', 'idle')
		call('xreadgroup', 'group', 'workers', 'first', 'count', 4, 'streams', key, '>') call('xreadgroup', 'group', 'workers', '', 'count', 6, 'streams', key, '>')
		call('xreadgroup', 'group', '\255', 'first', 'streams', key, '>') call('xack', key, 'workers', '3-1')
		call('xclaim', key, 'workers', 'third', 0, '2-1', 'time', 1000, 'retrycount', 7)
	end
	call('xdel', 'deleted', '1-1', '5-1', '12-1') call('xtrim', 'trimmed', 'maxlen', 5) call('xtrim', 'emptied', 'maxlen', 0) call('xsetid', 'advanced', '99-9')`)
	f.expectImport()
	f.expectEqualData()
	for _, key := range []string{"whole", "deleted", "trimmed", "emptied", "advanced"} {
		for _, words := range [][]any{{"xreadgroup", "group", "workers", "first", "streams", key, "0"}, {"xadd", key, "99-*", "f", "v"}, {"xreadgroup", "group", "workers", "new", "streams", key, ">"}} {
			if actual, expected := fmt.Sprint(f.call(f.target, words...)), fmt.Sprint(f.call(f.source, words...)); actual != expected {
				t.Errorf("%q returned %s, expected %s", words, actual, expected)
			}
		}
	}
}

func TestStreamWhoseLastIDIsBelowAPendingIDIsNamed(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`for _, key in ipairs{'{a}lowered', '{a}valid'} do
		call('xadd', key, '5-1', 'f', 'v') call('xgroup', 'create', key, 'workers', 0)
		call('xreadgroup', 'group', 'workers', 'first', 'streams', key, '>') call('xtrim', key, 'maxlen', 0)
	end call('xsetid', '{a}lowered', '2-1')`)
	f.expectRefusal("nothing was written: 1 keys cannot be stored")
	const expected = `"{a}lowered": the stream's last id 2-1 is below its pending id 5-1`
	if !strings.Contains(strings.Join(f.problems, "\n"), expected) {
		t.Errorf("the problems %q lack %q", f.problems, expected)
	}
	f.expectKeyCount("a", 0)
	f.runLua(`call('xsetid', '{a}lowered', '5-1')`)
	f.expectImport()
	f.expectEqualData()
}

// largeCollections creates keys that each take several pages and blocks.
const largeCollections = `for index = 1, 25000 do
		local name = '\255' .. string.rep('n', 30) .. index
		call('hset', '{a}hash', name, index) call('sadd', '{a}set', name) call('zadd', '{b}zset', index % 100 / 7, name)
		call('rpush', '{b}list', index) call('xadd', '{c}stream', index .. '-0', 'f', index)
		if index % 5 == 0 then call('hpexpireat', '{a}hash', 4102444800000 + index, 'fields', 1, name) end
	end
	call('pexpireat', '{a}set', 4102444800000)
	call('xgroup', 'create', '{c}stream', 'g', 0) call('xreadgroup', 'group', 'g', 'c', 'count', 6000, 'streams', '{c}stream', '>')
	call('xtrim', '{c}stream', 'minid', 1500) `

func TestLargeValues(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(largeCollections + `for index = 1, 4000 do call('zadd', '{d}subnormal', index .. 'e-320', index) end
	local value = string.rep('v', 4 * 1048576 - 1100)
	call('set', '{d}' .. string.rep('k', 1021), value, 'px', 1e9) call('rpush', '{d}list', 'a', value, 'b')
	call('hset', '{d}hash', 'f', value, 'g', 1) call('xadd', '{d}stream', 1, 'f', value)`)
	f.expectImport()
	f.expectEqualData()
}

func TestDelayedBlockKeepsTheOrderOfAList(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`for index = 1, 150000 do call('rpush', 'list', index) end`)
	var blockCount atomic.Int64
	overtaken := make(chan struct{})
	f.setBeforeBlock(func() {
		switch blockCount.Add(1) {
		case 2:
			<-overtaken
			time.Sleep(200 * time.Millisecond)
		case 3:
			close(overtaken)
		}
	})
	f.expectImport()
	f.expectEqualData()
}

func TestUnsupportedKeysAreNamedBeforeAnyWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`local name, value = string.rep('n', 1025), string.rep('v', 4 * 1048576)
	call('set', '{a}valid', 1) call('set', '{a}' .. name, 1) call('set', '{\255}tag', 1) call('set', '{' .. string.rep('t', 129) .. '}', 1)
	call('set', '{a}string', value) call('rpush', '{a}list', 1, value) call('hset', '{a}hash', name, 1) call('zadd', '{a}zset', 1, value)
	for index = 1, 40000 do call('sadd', '{a}set', 'member' .. index) end call('sadd', '{a}set', name)
	call('xgroup', 'create', '{a}stream', name, 0, 'mkstream') call('select', 3) call('set', 'other', 1)`)
	f.expectRefusal("nothing was written: 9 keys cannot be stored")
	for _, expected := range []string{
		"database 3 has 1 keys", "the key has 1028 bytes", "not valid UTF-8", "129", `"{a}string": a value`, `"{a}list": a value`,
		`"{a}hash": a field name has 1025 bytes`, `"{a}zset": a value`, `"{a}set": a member`, `"{a}stream": the name of a group`,
	} {
		if !strings.Contains(strings.Join(f.problems, "\n"), expected) {
			t.Errorf("the problems %q lack %q", f.problems, expected)
		}
	}
	f.config.SkipsUnsupported, f.config.IsCheckOnly = true, true
	f.expectImport()
	f.expectKeyCount("a", 0)
	f.config.IsCheckOnly = false
	if result := f.expectImport(); result.KeyCount != 1 || result.SkippedKeyCount != 9 {
		t.Errorf("result %+v, expected 1 key and 9 skipped ones", result)
	}
	f.expectKeyCount("a", 1)
}

func TestExistingKeysNeedReplacesKeys(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`call('rpush', '{a}key', 1) call('set', '{b}key', 1) call('set', '{b}unmatched', 1)`)
	f.call(f.target, "set", "{a}key", "earlier", "ex", 1000)
	f.call(f.target, "set", "{a}other", "earlier")
	f.expectRefusal("1 shards already have keys")
	f.expectKeyCount("b", 0)
	f.config.ReplacesKeys, f.config.Pattern = true, "*key"
	f.expectImport()
	f.expectEqualKey("{a}key")
	f.expectKeyCount("a", 2)
	f.expectKeyCount("b", 1)
}

// interruptImport runs an import that is canceled before the block of the given number.
func (f *fixture) interruptImport(blockNumber int64) {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	var blockCount atomic.Int64
	f.setBeforeBlock(func() {
		if blockCount.Add(1) == blockNumber {
			cancel()
		}
	})
	defer f.setBeforeBlock(func() {})
	if _, err := f.runImport(ctx); !errors.Is(err, context.Canceled) {
		f.t.Fatalf("Run returned %v, expected a cancellation", err)
	}
}

func TestInterruptedImportResumes(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`for _, shard in ipairs{'{a}', '{b}', '{d}'} do for index = 1, 10 do call('set', shard .. '\255' .. index, index) end end
	for index = 1, 70000 do call('rpush', '{c}list', index) end`)
	f.config.WindowBytes = 1 // One range runs at a time, in the order of the shards.
	f.interruptImport(4)
	f.expectKeyCount("c", 2)
	if f.call(f.target, "exists", "{c}list") != int64(0) {
		t.Error("a part of the list is visible")
	}
	content, err := os.ReadFile(f.config.CheckpointPath)
	if err := errors.Join(err, os.WriteFile(f.config.CheckpointPath, append(content, `{"copied_sh`...), 0o600)); err != nil {
		t.Fatal(err)
	}
	f.config.Pattern = "{a}*"
	f.expectRefusal("belongs to the import of")
	f.config.Pattern = "*"
	// An emptied shard is copied again, also after a run that has only begun with it.
	keys, _ := f.target.Scan(t.Context(), 0, "{a}*", 100).Val()
	f.target.Del(t.Context(), keys...)
	f.expectKeyCount("a", 0)
	f.interruptImport(1)
	f.call(f.target, "set", "{a}\xff1", "written meanwhile")
	f.config.ReplacesKeys = true
	if result := f.expectImport(); result.ResumedKeyCount != 10 || result.KeyCount != 21 || result.MayHaveChanged {
		t.Errorf("result %+v, expected 10 resumed keys and 21 copied ones", result)
	}
	f.expectEqualData()
}

func TestForeignCheckpointFileIsKept(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	if err := os.WriteFile(f.config.CheckpointPath, []byte("notes"), 0o600); err != nil {
		t.Fatal(err)
	}
	f.expectRefusal("is not a valid checkpoint")
}

func TestKeysThatChangeAfterTheCheck(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`call('set', '{a}retyped', 1) call('set', '{a}deleted', 1) call('set', '{a}grown', 1)
	for index = 1, 60000 do call('sadd', '{b}set', 'a longer member ' .. index) end`)
	f.config.WindowBytes, f.config.SkipsUnsupported = 1, true
	f.config.Target.CreateShard = func(ctx context.Context, shard string) error {
		if shard == "b" { // Its first block follows some of the set's pages.
			f.setBeforeBlock(func() { f.source.Del(ctx, "{b}set") })
			return nil
		}
		return errors.Join(f.source.Del(ctx, "{a}retyped", "{a}deleted").Err(), f.source.RPush(ctx, "{a}retyped", "a").Err(),
			f.source.SetRange(ctx, "{a}grown", spec.MaxValueBytes, "v").Err())
	}
	if result := f.expectImport(); !result.MayHaveChanged || result.SkippedKeyCount != 1 {
		t.Errorf("result %+v, expected a changed source and 1 skipped key", result)
	}
	f.expectEqualKey("{a}retyped")
	f.expectKeyCount("a", 1)
	if count := f.call(f.target, "dbsize", "shard", "b"); count != int64(0) && f.call(f.target, "scard", "{b}set") != int64(60000) {
		t.Errorf("shard b has %d keys, expected none or the whole set", count)
	}
}

func TestSourceThatIsBeingWritten(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(largeCollections + `call('hset', '{a}pair', 'first', 0, 'second', 0)`)
	var writer sync.WaitGroup
	var isDone atomic.Bool
	writer.Go(func() {
		const step = `local call, index = redis.call, ARGV[1]
		call('hset', '{a}pair', 'first', index, 'second', index) call('hset', '{a}hash', 'new' .. index, 1) call('hdel', '{a}hash', 'new' .. index - 500)
		call('lpop', '{b}list') call('rpush', '{b}list', index) call('xadd', '{c}stream', index .. '-0', 'f', index)
		call('xreadgroup', 'group', 'g', 'c', 'count', 1, 'streams', '{c}stream', '>') return call('xack', '{c}stream', 'g', index - 25000 .. '-0')`
		for index := 25001; !isDone.Load(); index++ {
			if err := f.source.Eval(t.Context(), step, nil, index).Err(); err != nil {
				t.Error(err)
				return
			}
		}
	})
	result, err := f.runImport(t.Context())
	isDone.Store(true)
	writer.Wait()
	if err != nil || !result.MayHaveChanged {
		t.Fatalf("Run returned %+v, %v, expected a changed source", result, err)
	}
	f.expectEqualKey("{a}set")
	f.expectEqualKey("{b}zset")
	if pair := f.target.HGetAll(t.Context(), "{a}pair").Val(); len(pair) != 2 || pair["first"] != pair["second"] {
		t.Errorf("the small hash is %v, expected equal values", pair)
	}
	unchangedFields := slices.DeleteFunc(f.target.HKeys(t.Context(), "{a}hash").Val(), func(field string) bool { return strings.HasPrefix(field, "new") })
	var list []int
	if err := f.target.LRange(t.Context(), "{b}list", 0, -1).ScanSlice(&list); err != nil || len(list) != 25000 || len(unchangedFields) != 25000 {
		t.Fatalf("the list has %d elements (error %v) and the hash %d unchanged fields, expected 25000", len(list), err, len(unchangedFields))
	}
	if !slices.IsSorted(list) || list[len(list)-1]-list[0] != 24999 || len(slices.Compact(list)) != 25000 {
		t.Error("the list is not consecutive")
	}
	// Each step adds one entry, delivers one and acknowledges one.
	stream, groups := f.target.XInfoStream(t.Context(), "{c}stream").Val(), f.target.XInfoGroups(t.Context(), "{c}stream").Val()
	if len(groups) != 1 || stream.Length != stream.EntriesAdded-1499 || groups[0].Pending != 6000 || groups[0].LastDeliveredID != fmt.Sprint(stream.EntriesAdded-19000, "-0") {
		t.Errorf("the stream %+v with the groups %+v is no state of the source", stream, groups)
	}
}

func TestLoadHomes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "homes.csv")
	for content, expected := range map[string]string{
		"\uFEFFhome_region,shard,size\r\ntokyo,\"a,b\",1\r\n": "map[a,b:tokyo] <nil>", "": "expected a header", "a,tokyo\n": "expected a header",
		"shard,home_region\na,Tokyo\n": `row 2: unknown region "Tokyo"`, "shard,home_region\na,tokyo\na,mumbai\n": "row 3: shard", "shard,home_region\na\n": "line 2",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual := fmt.Sprint(redisimport.LoadHomes(path, "tokyo", []string{"mumbai", "tokyo"})); !strings.Contains(actual, expected) {
			t.Errorf("LoadHomes of %q returned %s, expected %s", content, actual, expected)
		}
	}
}

func TestResumedImportCopiesAReplacedShardAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`call('set', '{a}key', 1) call('set', '{b}key', 2)`)
	f.config.WindowBytes = 1
	f.interruptImport(2)
	f.call(f.target, "set", "{a}key", "a key of the successor")
	f.config.Target.FindShardID = func(context.Context, string) (string, error) { return "second", nil }
	f.expectRefusal("1 shards already have keys")
	f.config.ReplacesKeys = true
	f.expectImport()
	f.expectEqualData()
}

func TestCollectionsBeyondTheWorkLimitOfABlock(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`for index = 1, 3900 do call('hsetex', '{a}hash', 'pxat', 4102444800000 + index * 7919 % 3900, 'fields', 1, redis.sha1hex(index), 'v') end
	for index = 1, 50000 do call('zadd', '{b}zset', index, redis.sha1hex(index) .. string.rep('m', 24)) end`)
	f.setBeforeBlock(func() {
		if fieldCount := f.target.HLen(t.Context(), "{a}hash").Val(); fieldCount != 0 && fieldCount != 3900 {
			t.Errorf("the hash is visible with %d fields", fieldCount)
		}
	})
	f.expectImport()
	f.expectEqualData()
}

func TestResumedImportChecksASkippedKeyAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`call('set', '{a}1', 1) call('sadd', '{a}2', string.rep('m', 2000)) call('set', '{a}3', 1) call('set', '{b}key', 2)`)
	f.config.WindowBytes, f.config.SkipsUnsupported = 1, true
	f.interruptImport(2)
	if result := f.expectImport(); result.ResumedKeyCount != 2 || result.SkippedKeyCount != 1 {
		t.Errorf("result %+v, expected 2 resumed keys and 1 skipped one", result)
	}
}

func TestShardThatIsReplacedDuringTheRunFailsTheImport(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`call('set', '{a}key', 1)`)
	id := "first"
	f.config.Target.FindShardID = func(context.Context, string) (string, error) { return id, nil }
	f.setBeforeBlock(func() { id = "second" })
	f.expectRefusal(`shard "a" was dropped, replaced or recovered`)
	f.config.ReplacesKeys = true
	if result := f.expectImport(); result.KeyCount != 1 {
		t.Errorf("result %+v, expected 1 copied key", result)
	}
	f.expectEqualData()
}
