package virtualcluster

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"sunkv/internal/storage"
)

// RunMixedWrites runs commandCount random writes, deletions and expiries of several types on the shard name.
func (c *Cluster) RunMixedWrites(node *Node, name string, random *rand.Rand, commandCount int) {
	templates := []string{
		"SET KEY:string VALUE", "SET KEY:string VALUE PX 700", "DEL KEY:string", "INCR KEY:counter", "PEXPIRE KEY:counter 9000",
		"HSET KEY:hash VALUE VALUE", "HDEL KEY:hash VALUE", "PEXPIRE KEY:hash 3000", "SADD KEY:set VALUE", "UNLINK KEY:set",
		"SREM KEY:set VALUE", "ZADD KEY:sorted VALUE member", "XADD KEY:stream MAXLEN 2 * field VALUE",
	}
	for range commandCount {
		replacer := strings.NewReplacer("KEY", fmt.Sprintf("{%s}%d", name, random.IntN(6)), "VALUE", fmt.Sprint(random.IntN(4)))
		c.MustRun(node, strings.Fields(replacer.Replace(templates[random.IntN(len(templates))]))...)
	}
}

// ForceTombstoneSweep deletes long keys of the shard name until the replica on node has swept all its present tombstones.
func (c *Cluster) ForceTombstoneSweep(node *Node, name string) {
	c.t.Helper()
	const maxRoundCount = 20
	c.RunFor(time.Second)
	id, _ := node.Host.FindShard(name)
	status, _ := node.Host.Status(id)
	for round := range maxRoundCount {
		writeWords, deleteWords := []string{"MSET"}, []string{"DEL"}
		for number := range 400 {
			key := fmt.Sprintf("{%s}%d:%0500d", name, round, number)
			writeWords, deleteWords = append(writeWords, key, "1"), append(deleteWords, key)
		}
		c.MustRun(node, writeWords...)
		c.MustRun(node, deleteWords...)
		c.RunFor(time.Minute)
		isSwept := true
		if err := storage.ScanPrefix(node.Engine, storage.PrefixTombstone, uint64(id), nil, nil, func(_ []byte, record storage.Record) bool {
			isSwept = record.Index > status.AppliedIndex
			return isSwept
		}); err != nil {
			c.t.Fatalf("scan the tombstones on %s: %v", node.Self.Name, err)
		} else if isSwept {
			return
		}
	}
	c.t.Fatalf("%s still has a tombstone up to index %d after %d rounds of deletions", node.Self.Name, status.AppliedIndex, maxRoundCount)
}
