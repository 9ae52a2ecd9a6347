package faults

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/testing/bounds"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
	"sunkv/internal/topology"
)

const (
	// maxReplyLatency is the deadline of a command, and time to deliver the reply.
	maxReplyLatency = 3 * time.Second
	maxResidentMiB  = 2048
	floodLinkMbitS  = 20
)

var memoryFactor = flag.Float64("memory-factor", 1, "multiplier of the memory bound of TestOverload, for a build with the race detector")

var residentBytesPattern = regexp.MustCompile(`(?m)^process_resident_memory_bytes (\S+)$`)

// flood is far more load than the cluster can serve.
type flood struct {
	shardCount, connectionCount, pipelineLength, valueBytes int
	// With isUncapped, the limit is the processor or the disk.
	isRead, isUncapped bool
}

// TestOverload floods tokyo's shards from tokyo and from frankfurt, beside ordinary load on other shards.
func TestOverload(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]flood{
		"hot shard, large writes": {shardCount: 1, connectionCount: 64, pipelineLength: 4, valueBytes: 64 << 10},
		"hot shard, small writes": {shardCount: 1, connectionCount: 128, pipelineLength: 256, valueBytes: 100},
		"hot shard, remote reads": {shardCount: 1, connectionCount: 128, pipelineLength: 16, valueBytes: 16 << 10, isRead: true},
		"many shards":             {shardCount: 128, connectionCount: 512, pipelineLength: 4, valueBytes: 64 << 10},
		"uncapped, small writes":  {shardCount: 128, connectionCount: 2048, pipelineLength: 256, valueBytes: 100, isUncapped: true},
		"uncapped, large writes":  {shardCount: 128, connectionCount: 1024, pipelineLength: 16, valueBytes: 64 << 10, isUncapped: true},
	} {
		t.Run(name, func(t *testing.T) {
			if !*assertsBounds && load.isUncapped {
				t.Skip("needs -bounds, because it saturates the machine")
			}
			options := devcluster.Options{LinkMbitS: floodLinkMbitS, Policy: "static"}
			if load.isUncapped {
				options.LinkMbitS = 0
			}
			f := startFixture(t, options, chooseShardCount(24))
			f.createShards()
			before, err := f.sumStats(f.nodes)
			f.require(err)
			f.startLoad()
			flooded, peakMiB := f.runFlood(load)
			after, err := f.sumStats(f.nodes)
			f.require(err)
			f.stopActivity()

			flooded.report(t)
			if flooded.counts["TRYAGAIN"]+flooded.counts["UNAVAILABLE"]+flooded.counts["UNKNOWN"] == 0 {
				t.Error("no request of the flood got an error: it did not overload the cluster")
			}
			bounds.ExpectAtMost(t, "flood requests whose connection failed", flooded.counts["disconnect"], 0)
			expectTimedBound(t, "flood requests that timed out", flooded.counts["timeout"], 0)
			expectTimedBound(t, "slowest reply to the flood", flooded.maxLatency, maxReplyLatency)
			bounds.ExpectAtMost(t, "peak resident MiB of a node", peakMiB, *memoryFactor*maxResidentMiB)
			expectTimedBound(t, "expired promises", after.ExpiredNodeLeaseCount-before.ExpiredNodeLeaseCount, 0)
			if load.shardCount == 1 {
				expectTimedBound(t, "failed requests to other shards", f.outcomes.countFailures(), 0)
			}
			expectTimedBound(t, "time until writes resume", f.measureOutage(f.sampleShards(200), f.regions), bounds.MaxOutage)
			f.checkHistory()
		})
	}
}

// runFlood returns the outcome of each pipeline, and the peak memory of the node with the highest one.
func (f *fixture) runFlood(load flood) (outcomes *outcomeCounts, peakMiB float64) {
	f.Helper()
	home, remote := f.connectRegion(sourceRegion), f.connectRegion(targetRegion)
	value := f.createIncompressibleValue(load.valueBytes)
	f.require(f.runForIndexes(load.shardCount, 16, func(shard int) error { return encodePipeline(shard, 1, "SET", value).send(home) }))
	pipelines := load.encodePipelines(value)
	outcomes = &outcomeCounts{}
	end := time.Now().Add(*duration)
	copies := slices.Repeat(pipelines, load.connectionCount/load.shardCount)
	var connections errgroup.Group
	connections.Go(func() error {
		return loadgen.RunClosedLoop(load.connectionCount, func() bool { return time.Now().Before(end) }, func(index int) error {
			region, start := home, time.Now()
			if load.isRead || index/load.shardCount%2 == 1 {
				region = remote
			}
			err := copies[index].send(region)
			outcomes.add(!load.isRead, time.Since(start), err)
			if err != nil {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})
	})
	for ; time.Now().Before(end); time.Sleep(time.Second) {
		for _, node := range f.nodes {
			peakMiB = max(peakMiB, f.readResidentMiB(node))
		}
	}
	f.require(connections.Wait())
	return outcomes, peakMiB
}

func (f *fixture) createIncompressibleValue(sizeBytes int) string {
	return string(loadgen.AppendRandomBytes(nil, f.newRandom().Uint64(), 0, sizeBytes))
}

func (f *fixture) connectRegion(name string) *respclient.Region {
	region := respclient.Connect(f.listClientAddresses(name), nil)
	f.Cleanup(region.Close)
	return region
}

// encodedPipeline holds commands on one key. Its copies share the encoded commands, and each has its own replies.
type encodedPipeline struct {
	slot uint16
	call respclient.Call
}

// send returns the first error.
func (p *encodedPipeline) send(region *respclient.Region) error {
	_, err := region.Do(p.slot, &p.call)
	return err
}

// encodePipelines returns the pipeline of each shard. This process also emulates the network, so encoding gigabytes
// during the flood would delay the nodes' heartbeats.
func (load flood) encodePipelines(value string) (pipelines []encodedPipeline) {
	command := []string{"SET", value}
	if load.isRead {
		command = []string{"GET"}
	}
	for shard := range load.shardCount {
		pipelines = append(pipelines, *encodePipeline(shard, load.pipelineLength, command[0], command[1:]...))
	}
	return pipelines
}

func encodePipeline(shard, length int, name string, arguments ...string) *encodedPipeline {
	shardName := fmt.Sprint("flood-", shard)
	var call respclient.Call
	for range length {
		call.AddCommand(name, 1+len(arguments))
		call.AddStrings("{" + shardName + "}key")
		call.AddStrings(arguments...)
	}
	return &encodedPipeline{slot: topology.ComputeSlot(shardName), call: call}
}

func (f *fixture) readResidentMiB(node devcluster.Node) float64 {
	body, err := f.cluster.NewAdminClient(node).Stream(f.Context(), http.MethodGet, "/metrics", "", nil)
	if err != nil {
		f.Error(err)
		return 0
	}
	defer body.Close()
	var metrics strings.Builder
	_, _ = io.Copy(&metrics, body) // A partial reply lacks the metric.
	match := residentBytesPattern.FindStringSubmatch(metrics.String())
	if match == nil {
		// On macOS that metric needs cgo.
		if runtime.GOOS == "linux" {
			f.Errorf("the metrics of %s lack the resident memory", node.Name)
		}
		return 0
	}
	residentBytes, _ := strconv.ParseFloat(match[1], 64)
	return residentBytes / (1 << 20)
}
