package command

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"sunkv/internal/kv"
)

var damageRoundCount = flag.Int("damage-round-count", 300, "damaged shards in TestCommandsOnDamagedRecordsEndOrPanicRecoverably")

func formatRepeated(count int, format string) string {
	var text strings.Builder
	for number := range count {
		fmt.Fprintf(&text, format, number)
	}
	return text.String()
}

// damageCommands read and change each collection of fillCollections.
var damageCommands = strings.Split(`SUNIONSTORE union set other|SINTERSTORE union set other|SMEMBERS set|SPOP set 5|SRANDMEMBER set -9|SADD other a b|`+
	`SSCAN set 0|HGETALL hash|HSCAN hash 0|HDEL hash f1 f2|HSET hash a b|HEXPIRE hash 5 FIELDS 1 f3|ZRANGE sorted 0 -1|ZRANK sorted m700|`+
	`ZADD sorted 5 added 1100 last|ZREM sorted m3 m900|ZPOPMIN sorted 40|ZPOPMAX sorted 40|ZREMRANGEBYRANK sorted 100 300|ZUNIONSTORE union 2 sorted set|`+
	`ZCOUNT sorted 3 800|ZSCAN sorted 0|ZRANGEBYSCORE sorted 9 900|LRANGE list 0 -1|LPOP list 200|RPOP list 200|LINSERT list BEFORE e900 a|LSET list 500 a|`+
	`LREM list 0 e7|LTRIM list 9 4000|LPOS list e800|LMOVE list second LEFT RIGHT|RPUSH list`+formatRepeated(99, " p%d")+`|XRANGE stream - +|XADD stream * a b|`+
	`XTRIM stream MAXLEN 9|XREADGROUP GROUP group other STREAMS stream >|XPENDING stream group - + 99|XAUTOCLAIM stream group other 0 0|XACK stream group 1-1|`+
	`XINFO STREAM stream FULL|XDEL stream 2-1|RENAME sorted renamed|DEL list|DEL hash|SCAN 0 MATCH {default}*|APPEND string a|INCR string`, "|")

func (h *harness) fillCollections() {
	h.call("SET string 7")
	h.call("SADD set%s", formatRepeated(300, " m%d"))
	h.call("SADD other%s", formatRepeated(300, " m%d"))
	h.call("HSET hash%s", formatRepeated(200, " f%d v"))
	h.call("ZADD sorted%s", formatRepeated(1200, " %[1]d m%[1]d"))
	h.call("RPUSH list%s", formatRepeated(5000, " e%d"))
	for number := range 20 {
		h.call("XADD stream %d-1 field value", number+1)
	}
	h.call("XGROUP CREATE stream group 0")
	h.call("XREADGROUP GROUP group consumer COUNT 9 STREAMS stream >")
}

// overwritingMachine lets Insert replace a record, as the real store does. kvtest.Shard would panic.
type overwritingMachine struct{ Machine }

type overwritingTxn struct{ kv.Txn }

func (t overwritingTxn) Insert(key, value []byte) { t.Put(key, value) }

func (m overwritingMachine) Apply(txn kv.Txn, payload []byte) []byte {
	return m.Machine.Apply(overwritingTxn{txn}, payload)
}

// TestCommandsOnDamagedRecordsEndOrPanicRecoverably changes or deletes one record in each round. A stack overflow, an endless
// loop or another kind of panic would stop a node at every start.
func TestCommandsOnDamagedRecordsEndOrPanicRecoverably(t *testing.T) {
	intact, random, panicCount := newHarness(t), rand.New(rand.NewPCG(1, 0)), 0
	intact.fillCollections()
	var objectKeys, otherKeys [][]byte
	intact.shard.Scan(nil, nil, false, func(key, value []byte) bool {
		// Objects and tree nodes have more structure than the many small elements.
		if key[0] == prefixObject || key[0] == prefixCounter {
			objectKeys = append(objectKeys, bytes.Clone(key))
		} else if len(value) > 2*scoreBytes || random.IntN(50) == 0 {
			otherKeys = append(otherKeys, bytes.Clone(key))
		}
		return true
	})
	for round := range *damageRoundCount {
		keys := [][][]byte{objectKeys, otherKeys}[round%2]
		h, key := &harness{t: t, shard: intact.shard.Clone(), now: intact.now}, keys[random.IntN(len(keys))]
		if value, _ := h.shard.Get(key); len(value) == 0 || random.IntN(4) == 0 {
			h.shard.Delete(key)
		} else {
			changed := bytes.Clone(value)
			changed[random.IntN(1+random.IntN(len(value)))] ^= 1 << random.IntN(8)
			h.shard.Put(key, changed)
		}
		for range 20 {
			request := h.encode(damageCommands[random.IntN(len(damageCommands))])
			if kv.CatchRecordPanic(func() { h.shard.Apply(overwritingMachine{}, h.now, request.Payload) }) != nil {
				panicCount++
			}
		}
	}
	if panicCount == 0 {
		t.Error("no command has panicked, expected the damage to reach the handlers")
	}
}

func TestCyclicTreePanicsRecoverably(t *testing.T) {
	for name, visitTree := range map[string]func(*rankTree){
		"countWithin": func(tree *rankTree) { tree.countWithin(newScoreBound(1, true)) },
		"listRange":   func(tree *rankTree) { _, _ = tree.listRange(0, 1) },
		"findScoreAt": func(tree *rankTree) { tree.findScoreAt(0) },
		"insertItem":  func(tree *rankTree) { tree.insertItem(1, nil) },
		"deleteItem":  func(tree *rankTree) { tree.deleteItem(1, nil) },
	} {
		node := rankNode{{childID: 1, memberCount: 1}}
		tree := &rankTree{e: new(execution), root: node}
		tree.cacheNode(1, node)
		if kv.CatchRecordPanic(func() { visitTree(tree) }) == nil {
			t.Errorf("%s has returned for a node that is its own child, expected kv.ErrInconsistentRecords", name)
		}
	}
	node := listNode{{kind: itemInnerNode, size: 1, recordID: 1}}
	tree := &listTree{e: new(execution), root: node, changedNodes: map[uint64]listNode{1: node}}
	if kv.CatchRecordPanic(func() { tree.deleteFrom(node, 0, 0, 1) }) == nil {
		t.Error("deleteFrom has returned for a list node that is its own child, expected kv.ErrInconsistentRecords")
	}
}
