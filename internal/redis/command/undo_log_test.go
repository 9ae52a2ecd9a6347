package command

import (
	"slices"
	"strings"
	"testing"

	"sunkv/internal/kv/kvtest"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/redis/script"
)

func TestRollbackRestoresARewrittenLargeValueOnce(t *testing.T) {
	const appendCount = 10
	const appendTwice = "redis.call('append', KEYS[1], 'x') redis.call('append', KEYS[1], 'x') "
	h := newHarness(t)
	h.call("SET {a}k %s", strings.Repeat("v", minLargeRecordBytes))
	records := h.listRecords()
	runAndRollBack := func(source string) {
		h.shard.Cost = kvtest.Cost{}
		h.expectReply(h.encodeEval(source+"local s = 'x' while true do s = s .. s end"), "-ERR script allocates more...")
		if !slices.Equal(h.listRecords(), records) {
			t.Errorf("%.200s left the records %.80q, expected %.80q", source, h.listRecords(), records)
		}
	}
	if runAndRollBack(strings.Repeat(appendTwice, appendCount/2)); h.shard.Cost.Writes != appendCount+1 {
		t.Errorf("%d appends and their rollback made %d writes, expected %d", appendCount, h.shard.Cost.Writes, appendCount+1)
	}
	const recreate = "local value = redis.call('getdel', KEYS[1]) redis.call('set', KEYS[1], value) redis.call('set', '{a}new', value) redis.call('append', '{a}new', 'x') "
	runAndRollBack(appendTwice + recreate + appendTwice + "redis.call('set', KEYS[1], 'small') ")
}

func TestUndoLogAcquiresAPermitWithinOneCommand(t *testing.T) {
	const keyCount, valueBytes = 3, 3 << 20
	defer memorybudget.SetLimit(memorybudget.LimitBytes())
	memorybudget.SetLimit(1 << 30)
	undo := undoLog{Txn: kvtest.NewShard()}
	defer undo.permit.Release()
	for index := range byte(keyCount) {
		undo.Txn.Put([]byte{index}, make([]byte, valueBytes))
		undo.Delete([]byte{index})
		if isHeld, expected := undo.permit != (script.Permit{}), index == keyCount-1; isHeld != expected {
			t.Errorf("after %d deletions of %d bytes, the permit is held: %t, expected %t", index+1, valueBytes, isHeld, expected)
		}
	}
}
