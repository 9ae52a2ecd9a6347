package protocol

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// Both scripts return a counter, and fail unless its undeclared copy is equal.
const (
	readCopiedCounter      = "local n = redis.call('get', '{s}copy') assert(n == redis.call('get', '{s}count')) return tonumber(n)"
	incrementCopiedCounter = "local n = redis.call('incr', KEYS[1]) assert(n == redis.call('incr', '{s}copy')) return n"
)

func startShardWithDistantReader(t *testing.T) (*virtualcluster.Cluster, shard.ID) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	id, reader := c.CreateShard(c.Node("tokyo"), "s"), c.Node("frankfurt")
	c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(id, reader.Self)
	})
	c.SetReaders(id, reader)
	return c, id
}

func TestScriptWithDeclaredKeysTakesOneCommitAndDelaysNoOtherRead(t *testing.T) {
	t.Parallel()
	c, _ := startShardWithDistantReader(t)
	home, reader := c.Node("tokyo"), c.Node("frankfurt")
	measureWrite := func(words ...string) time.Duration {
		c.RunFor(time.Second)
		start, isDone := home.Now(), false
		home.Executor.Submit(c.NewRequest(home, words...), func(response kv.Response) { isDone = response.Err == nil })
		c.WaitUntil("the write succeeds", time.Second, func() bool {
			if reply, ok := c.TryRead(reader, "EVAL", "return redis.call('strlen', KEYS[1])", "1", "{s}seed"); !ok || reply != ":4\r\n" {
				t.Fatalf("a local read-only script returned %q, %t during %q", reply, ok, words)
			}
			return isDone
		})
		return home.Now().Sub(start)
	}
	if plain, scripted := measureWrite("INCR", "{s}count"), measureWrite("EVAL", "redis.call('incr', KEYS[1])", "1", "{s}count"); scripted > plain*11/10 {
		t.Errorf("the script took %v, and INCR %v", scripted, plain)
	}
}

func TestScriptWithUndeclaredKeysIsLinearizableThroughMovesAndFailures(t *testing.T) {
	t.Parallel()
	c, id := startShardWithDistantReader(t)
	random := rand.New(rand.NewPCG(1, 1))
	increment := []string{"EVAL", incrementCopiedCounter, "1", "{s}count"}
	commands := [][]string{increment, {"EVAL", readCopiedCounter, "1", "{s}seed"}, {"EVAL", "return tonumber(redis.call('get', KEYS[1]))", "1", "{s}copy"}}
	c.MustRun(c.Node("tokyo"), increment...)
	highest, unknownCount, incremented := 1, 0, map[int]bool{1: true}
	submit := func(node *virtualcluster.Node, words []string) {
		request, lowest := c.NewRequest(node, words...), highest
		isWrite := request.Write
		check := func(response kv.Response) {
			if response.Err != nil {
				return
			}
			count, err := strconv.Atoi(strings.Trim(string(response.Result), ":\r\n"))
			if err != nil || count < lowest || isWrite && (count == lowest || incremented[count]) {
				t.Fatalf("%q returned %q at %s, and started after a reply of %d", words, response.Result, node.Self.Name, lowest)
			}
			if highest = max(highest, count); isWrite {
				incremented[count], unknownCount = true, unknownCount-1
			}
		}
		if isWrite {
			unknownCount++
		} else if result, ok := node.Executor.TryRead(request, nil); ok {
			check(kv.Response{Result: result})
			return
		}
		node.Executor.Submit(request, check)
	}
	runLoad := func(duration time.Duration) {
		const interval = 5 * time.Millisecond
		for range duration / interval {
			words := commands[1+random.IntN(2)]
			if random.IntN(30) == 0 {
				words = increment
			}
			if node := c.Nodes[random.IntN(len(c.Nodes))]; node.IsRunning() {
				submit(node, words)
			}
			c.RunFor(interval)
		}
	}
	runLoad(2 * time.Second)
	if err := c.FindLeader(id).Host.TransferLeader(id, c.Node("singapore").ID()); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		runLoad(5 * time.Second)
		leader := c.FindLeader(id)
		c.CutPower(leader)
		runLoad(8 * time.Second)
		c.Boot(leader)
	}
	runLoad(5 * time.Second)
	if len(incremented) < 50 || highest > len(incremented)+unknownCount {
		t.Errorf("the counter is %d after %d acknowledged increments and %d others", highest, len(incremented), unknownCount)
	}
}

func TestScriptWakesABlockedReadOfAnUndeclaredKey(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{})
	home := c.Node("tokyo")
	c.MustRun(home, "EVAL", "pcall(redis.call, 'set', KEYS[1], 1)", "1", "{s}first")
	var result []byte
	read := c.NewRequest(home, "XREAD", "BLOCK", "0", "STREAMS", "{s}events", "0")
	read.BlockFor, read.Deadline = 20*time.Second, home.Now().Add(30*time.Second)
	home.Executor.Submit(read, func(response kv.Response) { result = response.Result })
	c.RunFor(300 * time.Millisecond)
	c.MustRun(home, "EVAL", "redis.call('xadd', KEYS[1] .. 'events', '1-1', 'field', 'value')", "1", "{s}")
	c.WaitUntil("the read returns the entry", 50*time.Millisecond, func() bool { return strings.Contains(string(result), "value") })
}
