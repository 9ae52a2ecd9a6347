package scale_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
)

var (
	storedMegabytes  = flag.Int("stored-mb", 3000, "size of all values in the storage benchmark")
	storedShardCount = flag.Int("stored-shards", 10, "number of shards in the storage benchmark")
	storageNodeFlags = flag.String("node-flags", "", "flags of each node in the storage benchmark")
	arrivalDuration  = flag.Duration("arrival", time.Minute, "time for which the storage benchmark reads a cold copy")
)

const (
	messageBytes         = 300
	messagesPerBlock     = 500
	streamsPerShard      = 16
	checkedMessageCount  = 2000
	storageChangeDivisor = 100
)

// message identifies a value. Version 0 is the first, and a negative one means that it is deleted.
type message struct{ number, version int }

func (m message) createValue(shardIndex int) string {
	return string(loadgen.AppendRandomBytes(nil, uint64(shardIndex)<<32|uint64(m.number), uint64(m.version), messageBytes))
}

// resourceUsage holds the counters of processes. readBytes includes sockets and the page cache, and writtenBytes only files.
type resourceUsage struct{ readBytes, writtenBytes, cpuSeconds float64 }

func (u resourceUsage) subtract(earlier resourceUsage) resourceUsage {
	return resourceUsage{u.readBytes - earlier.readBytes, u.writtenBytes - earlier.writtenBytes, u.cpuSeconds - earlier.cpuSeconds}
}

// storageRun has the same messages in each shard, as strings or as the entries of streams.
type storageRun struct {
	testCluster
	usesStreams  bool
	directory    string
	names        []string
	messageCount int
	versions     map[int]int
}

func (r *storageRun) readUsage(regions ...string) (total resourceUsage) {
	for _, node := range r.listNodes() {
		if len(regions) > 0 && !slices.Contains(regions, node.Region) {
			continue
		}
		process, err := procfs.NewProc(node.PID)
		r.check(err)
		io, err := process.IO()
		r.check(err)
		stat, err := process.Stat()
		r.check(err)
		total = resourceUsage{total.readBytes + float64(io.RChar), total.writtenBytes + float64(io.WriteBytes), total.cpuSeconds + stat.CPUTime()}
	}
	return total
}

// waitUntilIdle returns, once the nodes have written almost nothing for duration, their usage at the start of that time.
func (r *storageRun) waitUntilIdle(duration time.Duration) resourceUsage {
	result := r.readUsage()
	for last, idleSince := result, time.Now(); time.Since(idleSince) < duration; {
		time.Sleep(time.Second)
		current := r.readUsage()
		if current.subtract(last).writtenBytes > 10e6 {
			result, idleSince = current, time.Now()
		}
		last = current
	}
	return result
}

// locateMessage returns the key of a message, and its id in a stream.
func (r *storageRun) locateMessage(shardIndex, number int) (key, id string) {
	if r.usesStreams {
		return fmt.Sprintf("{%s}channel%d", r.names[shardIndex], number%streamsPerShard), fmt.Sprintf("%d-1", number+1)
	}
	return fmt.Sprintf("{%s}%08d", r.names[shardIndex], number), ""
}

func (r *storageRun) buildWrite(shardIndex int, m message) []string {
	switch key, id := r.locateMessage(shardIndex, m.number); {
	case r.usesStreams && m.version < 0:
		return []string{"XDEL", key, id}
	case r.usesStreams:
		return []string{"XADD", key, id, "m", m.createValue(shardIndex)}
	case m.version < 0:
		return []string{"DEL", key}
	default:
		return []string{"SET", key, m.createValue(shardIndex)}
	}
}

// writeBlock repeats a block that was refused. Only XADD with a used id fails with ERR.
func (r *storageRun) writeBlock(pool *respclient.Pool, shardIndex int, block []message) (err error) {
	var call respclient.Call
	call.AddWords("MULTI")
	for _, m := range block {
		call.AddWords(r.buildWrite(shardIndex, m)...)
	}
	call.AddWords("EXEC")
	for range 100 {
		if err = pool.Do(&call); err == nil || strings.HasPrefix(err.Error(), "ERR The ID") {
			return nil
		}
		time.Sleep(200 * time.Millisecond)
	}
	return err
}

func (r *storageRun) writeMessages(messages []message) {
	pool := respclient.NewPool(r.findNode(homeRegion).ClientAddress)
	defer pool.CloseIdle()
	var group errgroup.Group
	group.SetLimit(16)
	for shardIndex := range r.names {
		group.Go(func() error {
			for block := range slices.Chunk(messages, messagesPerBlock) {
				if err := r.writeBlock(pool, shardIndex, block); err != nil {
					return err
				}
			}
			return nil
		})
	}
	r.check(group.Wait())
}

func (r *storageRun) appendMessages(count int) (messages []message) {
	for ; len(messages) < count; r.messageCount++ {
		messages = append(messages, message{number: r.messageCount})
	}
	r.writeMessages(messages)
	return messages
}

// changeMessages updates or deletes random messages. The entries of a stream can only be deleted.
func (r *storageRun) changeMessages(count int) (messages []message) {
	for position, number := range rand.Perm(r.messageCount)[:count] {
		if r.versions[number] = 1; r.usesStreams || position%2 == 0 {
			r.versions[number] = -1
		}
		messages = append(messages, message{number, r.versions[number]})
	}
	r.writeMessages(messages)
	return messages
}

// checkMessages reads messages and a random sample of the others in the target region.
func (r *storageRun) checkMessages(messages []message) {
	for range checkedMessageCount {
		number := rand.IntN(r.messageCount)
		messages = append(messages, message{number, r.versions[number]})
	}
	pool := respclient.NewPool(r.findNode(targetRegion).ClientAddress)
	defer pool.CloseIdle()
	for shardIndex := range r.names {
		for block := range slices.Chunk(messages, messagesPerBlock) {
			r.check(r.readBlock(pool, shardIndex, block...))
		}
	}
}

// readBlock reads messages in one pipeline, and checks each reply.
func (r *storageRun) readBlock(pool *respclient.Pool, shardIndex int, block ...message) error {
	var call respclient.Call
	commands, expected := make([][]string, len(block)), make([][]string, len(block))
	for index, m := range block {
		commands[index], expected[index] = r.buildRead(shardIndex, m)
		call.AddWords(commands[index]...)
	}
	if err := pool.Do(&call); err != nil {
		return err
	}
	tokens := call.Tokens
	for index := range block {
		var actual []string
		for end := len(respclient.SkipElement(tokens)); len(tokens) > end; tokens = tokens[1:] {
			if tokens[0].Type != '*' && tokens[0].Number >= 0 {
				actual = append(actual, string(tokens[0].Text))
			}
		}
		if !slices.Equal(actual, expected[index]) {
			return fmt.Errorf("%q = %.60q, expected %.60q", commands[index], actual, expected[index])
		}
	}
	return nil
}

// buildRead returns the command that reads m, and the strings in its reply.
func (r *storageRun) buildRead(shardIndex int, m message) (command, expected []string) {
	switch key, id := r.locateMessage(shardIndex, m.number); {
	case r.usesStreams && m.version < 0:
		return []string{"XRANGE", key, id, id}, nil
	case r.usesStreams:
		return []string{"XRANGE", key, id, id}, []string{id, "m", m.createValue(shardIndex)}
	case m.version < 0:
		return []string{"MGET", key}, nil
	default:
		return []string{"MGET", key}, []string{m.createValue(shardIndex)}
	}
}

// moveShards returns once leader leads every shard, and the other of the home and target regions has no replica.
func (r *storageRun) moveShards(leader string) {
	admin := r.newAdminClient(nearRegion)
	for _, name := range r.names {
		r.check(admin.Post(r.Context(), "/v1/shard/pin", adminapi.Pin{Name: name, Leader: leader, Readers: []string{"middle", nearRegion}}, nil))
	}
	deadline := time.Now().Add(20 * time.Minute)
	for _, name := range r.names {
		for ; ; time.Sleep(200 * time.Millisecond) {
			var shard adminapi.Shard
			if admin.Get(r.Context(), "/v1/shard?name="+name, &shard) == nil && shard.LeaderRegion == leader && len(shard.VoterRegions)+len(shard.LearnerRegions) == 3 {
				break
			} else if time.Now().After(deadline) {
				r.Fatalf("shard %s has not moved to %s", name, leader)
			}
		}
	}
}

// createShards also gives every region one permanent replica, since a node without any retains no copy.
func (r *storageRun) createShards() {
	runShardCommand := func(arguments ...string) {
		_, err := processcluster.RunCommand(r, append([]string{"shard", "--admin", r.findNode(homeRegion).AdminAddress}, arguments...)...)
		r.check(err)
	}
	for _, name := range r.names {
		runShardCommand("create", name, "--regions", "home,middle,near")
		runShardCommand("restrict", name, "--any")
	}
	runShardCommand("create", "permanent", "--regions", "home,near,target")
	r.preload(homeRegion, []string{"permanent"}, 100, 1000)
}

// measureReturn returns what all nodes read to bring the target's retained copies up to date after change.
func (r *storageRun) measureReturn(change func(count int) []message) (readBytes float64) {
	r.moveShards(homeRegion)
	messages := change(r.messageCount / storageChangeDivisor)
	r.waitUntilIdle(20 * time.Second)
	before := r.readUsage()
	r.moveShards(targetRegion)
	readBytes = r.readUsage().subtract(before).readBytes
	r.checkMessages(messages)
	return readBytes
}

// BenchmarkStorage loads shards, copies them to a new region, reads them there, and then returns to the retained copies three times.
func BenchmarkStorage(b *testing.B) {
	b.Run("strings", func(b *testing.B) { measureStorage(b, false) })
	b.Run("streams", func(b *testing.B) { measureStorage(b, true) })
}

func measureStorage(b *testing.B, usesStreams bool) {
	directory := b.TempDir()
	cluster := processcluster.StartCluster(b, devcluster.Options{
		Directory: directory, Regions: []string{homeRegion, "middle", nearRegion, targetRegion}, DisableEmulator: true,
		NodeFlags: strings.Fields(*storageNodeFlags),
	})
	r := &storageRun{
		testCluster: testCluster{TB: b, listNodes: cluster.Nodes}, usesStreams: usesStreams, directory: directory,
		names: generateNames("stored", *storedShardCount), versions: make(map[int]int),
	}
	r.patchSettings(map[string]any{"link_mbit_s": 10_000, "retained_share": 1e6})
	r.createShards()
	r.moveShards(homeRegion)
	totalBytes, startTime := float64(*storedMegabytes)*1e6, time.Now()
	b.ReportMetric(0, "ns/op")

	r.appendMessages(int(totalBytes) / messageBytes / len(r.names))
	b.ReportMetric(totalBytes/1e6/time.Since(startTime).Seconds(), "load-MB/s")
	r.waitUntilIdle(35 * time.Second)
	b.ReportMetric(r.readUsage(homeRegion).writtenBytes/totalBytes, "load-written/byte")

	before, targetBefore, startTime := r.readUsage(), r.readUsage(targetRegion), time.Now()
	r.moveShards(targetRegion)
	b.ReportMetric(totalBytes/1e6/time.Since(startTime).Seconds(), "copy-MB/s")
	b.ReportMetric(r.waitUntilIdle(20*time.Second).subtract(before).cpuSeconds/totalBytes*1e9, "copy-CPU-s/GB")
	b.ReportMetric(r.readUsage(targetRegion).subtract(targetBefore).writtenBytes/totalBytes, "copy-written/byte")
	b.ReportMetric(r.measureColdArrival().Seconds()*1e3, "cold-p99-ms")
	r.checkMessages(nil)

	b.ReportMetric(r.measureReturn(func(int) []message { return nil })/1e6, "unchanged-read-MB")
	b.ReportMetric(r.measureReturn(r.appendMessages)/totalBytes, "appended-read/byte")
	b.ReportMetric(r.measureReturn(r.changeMessages)/totalBytes, "scattered-read/byte")
}
