package prefill

import (
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
	"sunkv/internal/storage"
	"sunkv/internal/storage/pebblestore"
)

var (
	shardMegabytes = flag.Int("shard-mb", 300, "size of the shard of BenchmarkArrival")
	arrivalSeed    = flag.Uint64("arrival-seed", 1, "seed of BenchmarkArrival")
	readsPerSecond = flag.Int("read-rate", 10, "reads per second of the arriving region in BenchmarkArrival")
)

type commandRunner func(arguments ...any)

// workload fills a shard with about sizeBytes, and returns a function that runs one user action.
type workload func(sizeBytes int, random *rand.Rand, write commandRunner) (runAction func(read, write commandRunner))

var workloads = map[string]workload{
	"chat": loadChat, "strings": loadStrings, "small_keys": loadSmallKeys, "collections": loadCollections, "documents": loadDocuments,
}

// drawZipf returns an index below count, with a probability of about the inverse of its rank.
func drawZipf(random *rand.Rand, count int) int {
	return min(int(0.5*math.Pow(2*float64(count)+1, random.Float64())-0.5), count-1)
}

func formatKey(kind string, index int) string { return fmt.Sprint("{w}", kind, ":", index) }

// loadChat has a stream per channel, a string per user, and documents as hashes. Its actions are those of a chat client.
func loadChat(sizeBytes int, random *rand.Rand, write commandRunner) func(read, write commandRunner) {
	const userCount, channelCount, documentCount = 30, 20, 25
	entryCount := sizeBytes / 1000 / channelCount
	for user := range userCount {
		write("set", formatKey("profile", user), make([]byte, 300))
	}
	for block := range 20 * documentCount {
		write("hset", formatKey("document", block/20), block%20, make([]byte, 300))
	}
	for entry := range channelCount * entryCount {
		write("xadd", formatKey("channel", entry/entryCount), "1-*", "m", make([]byte, 1000))
	}
	return func(read, write commandRunner) {
		channel := formatKey("channel", drawZipf(random, channelCount))
		switch draw := random.IntN(73); {
		case draw < 45:
			read("xrevrange", channel, "+", "-", "count", 30)
		case draw < 51:
			read("xrevrange", channel, fmt.Sprint("1-", entryCount-random.IntN(120)), "-", "count", 30)
		case draw < 53:
			read("xrevrange", channel, fmt.Sprint("1-", random.IntN(entryCount)), "-", "count", 30)
		case draw < 61:
			read("hgetall", formatKey("document", random.IntN(documentCount)))
		default:
			write("xadd", channel, "1-*", "m", make([]byte, 300))
			return
		}
		for range 10 {
			read("get", formatKey("profile", random.IntN(userCount)))
		}
	}
}

// loadStrings is the workload of sunkv bench: half strings and half 16 streams, with equally skewed reads and writes.
func loadStrings(sizeBytes int, random *rand.Rand, write commandRunner) func(read, write commandRunner) {
	keyCount, value := sizeBytes/600, make([]byte, 300)
	for index := range keyCount {
		write("set", formatKey("string", index), value)
		write("xadd", formatKey("stream", index%16), "*", "m", value)
	}
	return func(read, write commandRunner) {
		key, stream := formatKey("string", drawZipf(random, keyCount)), formatKey("stream", drawZipf(random, 16))
		switch draw := random.IntN(110); {
		case draw < 90:
			read("get", key)
		case draw < 100:
			read("xrevrange", stream, "+", "-", "count", 10)
		case draw < 105:
			write("set", key, value)
		default:
			write("xadd", stream, "*", "m", value)
		}
	}
}

// loadSmallKeys has a hash per message, a sorted set per channel as their index, and profiles that never change.
func loadSmallKeys(sizeBytes int, random *rand.Rand, write commandRunner) func(read, write commandRunner) {
	const userCount, channelCount = 200, 50
	for user := range userCount {
		write("set", formatKey("profile", user), make([]byte, 300))
	}
	var messages [channelCount][]int
	messageCount := 0
	postMessage := func(write commandRunner) {
		channel := drawZipf(random, channelCount)
		messages[channel], messageCount = append(messages[channel], messageCount+1), messageCount+1
		write("hset", formatKey("message", messageCount), "text", make([]byte, 230))
		write("zadd", formatKey("channel", channel), messageCount, messageCount)
	}
	for range sizeBytes / 300 {
		postMessage(write)
	}
	return func(read, write commandRunner) {
		channel := drawZipf(random, channelCount)
		read("zrevrange", formatKey("channel", channel), 0, 19)
		for _, message := range messages[channel][max(len(messages[channel])-20, 0):] {
			read("hgetall", formatKey("message", message))
		}
		for range 5 {
			read("get", formatKey("profile", random.IntN(userCount)))
		}
		if random.IntN(4) == 0 {
			postMessage(write)
		}
	}
}

// loadCollections has 4 large hashes that are read by field, and 4 large sorted sets that are read by rank and by member.
func loadCollections(sizeBytes int, random *rand.Rand, write commandRunner) func(read, write commandRunner) {
	memberCount, value := sizeBytes/4/400, make([]byte, 340)
	for index := range 4 * memberCount {
		write("hset", formatKey("table", index/memberCount), index%memberCount, value)
		write("zadd", formatKey("ranking", index/memberCount), index, index*7919%memberCount)
	}
	return func(read, write commandRunner) {
		table, ranking, member := formatKey("table", drawZipf(random, 4)), formatKey("ranking", drawZipf(random, 4)), drawZipf(random, memberCount)
		switch draw := random.IntN(110); {
		case draw < 60:
			read("hget", table, member)
		case draw < 80:
			start := 50 * drawZipf(random, 10)
			read("zrevrange", ranking, start, start+49)
		case draw < 100:
			read("zscore", ranking, member)
		case draw < 105:
			write("hset", table, member, value)
		default:
			write("zincrby", ranking, 1, member)
		}
	}
}

// loadDocuments has strings of 5 to 100 KB, each with a small hash of its metadata.
func loadDocuments(sizeBytes int, random *rand.Rand, write commandRunner) func(read, write commandRunner) {
	documentCount := sizeBytes / 52_000
	saveDocument := func(write commandRunner, index int) {
		write("hset", formatKey("metadata", index), "title", make([]byte, 100))
		write("set", formatKey("body", index), make([]byte, 5000+index*7919%95_000))
	}
	for index := range documentCount {
		saveDocument(write, index)
	}
	return func(read, write commandRunner) {
		for range 4 {
			read("hgetall", formatKey("metadata", drawZipf(random, documentCount)))
		}
		read("get", formatKey("body", drawZipf(random, documentCount)))
		if random.IntN(4) == 0 {
			saveDocument(write, drawZipf(random, documentCount))
		}
	}
}

// loadShard fills a shard. id is also the seed of its actions.
func loadShard(t testing.TB, engine storage.Engine, id uint64, load workload, sizeBytes int) (*testShard, func(read, write commandRunner)) {
	source := &testShard{t: t, engine: engine, id: id, recentReads: &RecentReads{}}
	runAction := load(sizeBytes, rand.New(rand.NewPCG(id, 0)), source.loadWrite)
	source.commitBatch()
	return source, runAction
}

// runHomeActions runs actions at the replica until it has served readCount reads.
func (s *testShard) runHomeActions(runAction func(read, write commandRunner), readCount int) {
	for ; readCount > 0; s.commitBatch() {
		runAction(func(arguments ...any) {
			s.sampleRead(arguments...)
			readCount--
		}, s.applyWrite)
	}
}

// measureMissShare runs actions for duration, at readRate reads per second.
func (c *testCache) measureMissShare(runAction func(read, write commandRunner), readRate int, duration time.Duration) float64 {
	c.readCount, c.missCount = 0, 0
	for start := c.cluster.Now(); c.cluster.Now() < start+duration; {
		runAction(c.runRead, c.runWrite)
		c.cluster.RunFor(start + time.Duration(c.readCount)*time.Second/time.Duration(readRate) - c.cluster.Now())
	}
	return float64(c.missCount) / float64(c.readCount)
}

// reducedWorkingSet leaves out rules of the state machine.
type reducedWorkingSet struct {
	command.Machine
	hasShape, hasNeighbors bool
}

func (w reducedWorkingSet) ListRootParts() []kv.Part {
	if !w.hasShape {
		return nil
	}
	return w.Machine.ListRootParts()
}

func (w reducedWorkingSet) ListNeighborParts(records iter.Seq2[[]byte, []byte], readShare float64) []kv.Part {
	if !w.hasNeighbors {
		return nil
	}
	return w.Machine.ListNeighborParts(records, readShare)
}

// BenchmarkArrival reports the misses of a region that arrives at a shard over 10 Mbit/s, in virtual time, with each rule alone
// and with all. Run it with -benchtime 1x.
func BenchmarkArrival(b *testing.B) {
	for _, name := range []string{"chat", "strings", "small_keys", "collections", "documents"} {
		b.Run(name, func(b *testing.B) {
			engine, err := pebblestore.Open(b.TempDir(), pebblestore.Options{CacheBytes: 512 << 20, Logger: slog.New(slog.DiscardHandler)})
			requireNoError(b, err)
			defer engine.Close()
			source, runAction := loadShard(b, engine, *arrivalSeed, workloads[name], *shardMegabytes*1e6)
			source.runHomeActions(runAction, 80_000)
			for _, rules := range []struct {
				name                                         string
				hasNeighbors, hasShape, hasChanges, hasReads bool
			}{
				{name: "none"}, {name: "neighbors", hasNeighbors: true}, {name: "shape", hasShape: true}, {name: "changes", hasChanges: true},
				{name: "reads", hasReads: true}, {"without_reads", true, true, true, false}, {"without_changes", true, true, false, true}, {"all", true, true, true, true},
			} {
				b.Run(rules.name, func(b *testing.B) {
					source.runHomeActions(runAction, 20_000)
					cluster := newTestCluster(b, 10, reducedWorkingSet{hasShape: rules.hasShape, hasNeighbors: rules.hasNeighbors})
					cache := cluster.startCache(source)
					for kind, isEnabled := range []bool{listRecentReads: rules.hasReads, listRecentChanges: rules.hasChanges} {
						if !isEnabled {
							cache.transfer.queue.Delete(listRootKeyLists()[kind])
						}
					}
					for index, duration := range []time.Duration{10 * time.Second, 50 * time.Second, 9 * time.Minute} {
						phase := []string{"010s", "060s", "600s"}[index]
						b.ReportMetric(100*cache.measureMissShare(runAction, *readsPerSecond, duration), "%miss-"+phase)
						b.ReportMetric(float64(cluster.service.Statistics().ReceivedBytes)/1e6, "MB-"+phase)
					}
					b.ReportMetric(float64(cluster.scannedBytes)/1e6, "MB-scanned")
					b.ReportMetric(0, "ns/op")
				})
			}
		})
	}
}
