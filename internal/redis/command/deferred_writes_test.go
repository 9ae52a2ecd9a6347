package command

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/kv/kvtest"
)

const exceedMemoryLimit = "local s = 'x' while true do s = s .. s end"

func TestRollbackWritesNoLargeValueAgain(t *testing.T) {
	for _, change := range []string{"'del', '{a}' .. i", "'set', '{a}' .. i, 'small'"} {
		h := newHarness(t)
		for index := range 8 {
			h.call("SET {a}%d %s", index, strings.Repeat("v", maxRestoredBytes))
		}
		records := h.listRecords()
		h.shard.Cost = kvtest.Cost{}
		h.expectReply(h.encodeEval("for i = 0, 7 do redis.call("+change+") end "+exceedMemoryLimit), "-ERR script allocates more...")
		if isEqual := slices.Equal(h.listRecords(), records); !isEqual || h.shard.Cost.Writes > 0 {
			t.Errorf("undoing %s made %d writes, and kept the records: %t, expected 0 and true", change, h.shard.Cost.Writes, isEqual)
		}
	}
}

// A script that first deletes a large value defers all its later changes of existing records.
func TestDeferredWritesEqualThoseOfABlock(t *testing.T) {
	formats := []string{
		"SET {a}s%d v%d", "APPEND {a}s%d v%d", "DEL {a}s%d {a}s%d", "MGET {a}s%d {a}s%d", "SETRANGE {a}s%d 70000 v%d", "RENAME {a}s%d {a}s%d",
		"HSET {a}hash f%d v%d", "HDEL {a}hash f%d f%d", "HSCAN {a}hash 0 COUNT 1%d%d", "ZADD {a}sorted %d f%d", "ZREM {a}sorted f%d f%d",
		"ZRANGE {a}sorted %d 1%d REV", "ZPOPMIN {a}sorted %[2]d", "LPOP {a}list %[2]d", "RPUSH {a}list v%d v%d", "LRANGE {a}list %d 1%d",
	}
	filled := newHarness(t)
	filled.call("SET {a}large %s", strings.Repeat("v", maxRestoredBytes))
	for index := range 200 {
		filled.call("SET {a}s%d v; HSET {a}hash f%d v; ZADD {a}sorted %[2]d f%[2]d; RPUSH {a}list %[3]s", index%5, index, strings.Repeat("v", 200))
	}
	for seed := range uint64(50) {
		random, commands, calls := rand.New(rand.NewPCG(seed, 0)), []string{"DEL {a}large"}, ""
		for range 40 {
			commands = append(commands, fmt.Sprintf(formats[random.IntN(len(formats))], random.IntN(5), random.IntN(5)))
		}
		for _, command := range commands {
			calls += "redis.pcall('" + strings.ReplaceAll(command, " ", "', '") + "'), "
		}
		cloneHarness := func() *harness { return &harness{t: t, shard: filled.shard.Clone(), now: filled.now} }
		block, kept, undone := cloneHarness(), cloneHarness(), cloneHarness()
		expected := block.call("%s", strings.Join(commands, "; "))
		if actual := kept.decode(kept.execute(kept.encodeEval("return {" + calls + "}"))); actual.String() != expected.String() {
			t.Errorf("seed %d: the script returned %.2000s, expected %.2000s", seed, actual, expected)
		}
		undone.expectReply(undone.encodeEval("local replies = {"+calls+"} "+exceedMemoryLimit), "-ERR script allocates more...")
		if !slices.Equal(kept.listRecords(), block.listRecords()) || !slices.Equal(undone.listRecords(), filled.listRecords()) {
			t.Errorf("seed %d: the records after %q differ from those of a block, or changed in an undone script", seed, commands)
		}
	}
}
