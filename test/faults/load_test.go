package faults

import (
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
)

const (
	keysPerType = 3
	// A session sends sessionLength requests to one key, each from a random region.
	sessionLength  = 4
	writeShare     = 0.25
	canaryInterval = 100 * time.Millisecond
)

// failureCodes are the only error replies that a valid request may get.
var failureCodes = []string{"TRYAGAIN", "UNAVAILABLE", "UNKNOWN"}

// outcomeCounts summarizes requests. It is safe for concurrent use.
type outcomeCounts struct {
	mutex sync.Mutex
	// counts is keyed by "OK", by an error code, by "timeout" or by "disconnect".
	counts                 map[string]int
	acknowledgedWriteCount int
	// maxLatency covers the requests that got a reply.
	maxLatency      time.Duration
	unexpectedReply error
	// firstReplies holds the first error replies.
	firstReplies []string
}

func (c *outcomeCounts) add(isWrite bool, latency time.Duration, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	code := "OK"
	if reply, isReply := errors.AsType[respclient.ServerError](err); isReply {
		if code, _, _ = strings.Cut(string(reply), " "); !slices.Contains(failureCodes, code) {
			c.unexpectedReply = err
		}
		if len(c.firstReplies) < 3 && !slices.Contains(c.firstReplies, string(reply)) {
			c.firstReplies = append(c.firstReplies, string(reply))
		}
	} else if cause, isNetworkError := errors.AsType[net.Error](err); isNetworkError && cause.Timeout() {
		code, latency = "timeout", 0
	} else if err != nil {
		code, latency = "disconnect", 0
	} else if isWrite {
		c.acknowledgedWriteCount++
	}
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	c.counts[code]++
	c.maxLatency = max(c.maxLatency, latency)
}

func (c *outcomeCounts) countAcknowledgedWrites() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.acknowledgedWriteCount
}

// countFailures must follow the last add.
func (c *outcomeCounts) countFailures() (failureCount int) {
	for _, count := range c.counts {
		failureCount += count
	}
	return failureCount - c.counts["OK"]
}

// report must follow the last add.
func (c *outcomeCounts) report(t *testing.T) {
	t.Helper()
	t.Logf("replies: %v; %d acknowledged writes; slowest reply %v; first errors: %q", c.counts, c.acknowledgedWriteCount, c.maxLatency, c.firstReplies)
	if c.unexpectedReply != nil {
		t.Errorf("a request got %q: expected one of the codes %v", c.unexpectedReply, failureCodes)
	}
}

// connectRecorder returns a recorder for the fixture's shards, which start empty. The caller closes it.
func (f *fixture) connectRecorder() *loadgen.Recorder {
	client := &loadgen.Client{}
	for index, name := range f.shardNames {
		client.Keyspace.AddShard(loadgen.Shard{Name: name, Number: uint32(index), HomeRegion: index % len(f.regions), ValueBytes: valueBytes})
	}
	for _, region := range f.regions {
		client.Regions = append(client.Regions, respclient.Connect(f.listClientAddresses(region), nil))
	}
	return &loadgen.Recorder{Client: client, Origin: time.Now(), Log: &history.Log{}}
}

func (f *fixture) listClientAddresses(region string) (addresses []string) {
	for _, node := range f.nodes {
		if node.Region == region {
			addresses = append(addresses, node.ClientAddress)
		}
	}
	return addresses
}

// startLoad starts sessions at a fixed rate, whatever became of earlier ones. A few shards get most of them.
func (f *fixture) startLoad() {
	random := f.newRandom()
	shards := rand.NewZipf(random, 1.1, 4, uint64(len(f.shardNames)-1))
	interval := time.Second * sessionLength / time.Duration(*requestRate)
	f.workers.Go(func() {
		for index := range loadgen.PaceRequests(f.activity, time.Now().Add(interval), loadgen.NewFixedSchedule(interval, math.MaxInt)) {
			key := history.Key{Shard: uint32(shards.Uint64()), Index: random.Uint32N(keysPerType) + random.Uint32N(2)*loadgen.StreamCount}
			sessionRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			f.workers.Go(func() { f.runSession(uint32(index+1), key, sessionRandom) })
		}
	})
}

func (f *fixture) runSession(session uint32, key history.Key, random *rand.Rand) {
	readKind, writeKind := history.Get, history.Set
	if key.Index < loadgen.StreamCount {
		readKind, writeKind = history.ReadTail, history.Append
	}
	for range sessionLength {
		kind := readKind
		if random.Float64() < writeShare {
			kind = writeKind
		}
		operation := f.recorder.NewOperation(kind, key, random.IntN(len(f.regions)))
		operation.Session = session
		_, err := f.recorder.PerformOperation(&operation)
		f.outcomes.add(kind.IsWrite(), operation.Return-operation.Call, err)
	}
}

// waitForWrites returns once the load has had count more writes acknowledged.
func (f *fixture) waitForWrites(count int) {
	f.Helper()
	expected := f.outcomes.countAcknowledgedWrites() + count
	f.require(f.retryUntilSuccess(func() error {
		if f.outcomes.countAcknowledgedWrites() < expected {
			return errors.New("the load's writes are not acknowledged")
		}
		return nil
	}))
}

// measureOutage returns the time from now until the last of shards has acknowledged a write. Each gets a new write
// every canaryInterval, from one of regions.
func (f *fixture) measureOutage(shards []int, regions []string) time.Duration {
	f.Helper()
	start := time.Now()
	outages := make([]time.Duration, len(shards))
	var canaries sync.WaitGroup
	for index, shard := range shards {
		region := slices.Index(f.regions, regions[index%len(regions)])
		canaries.Go(func() { outages[index] = f.waitForAcknowledgement(shard, region).Sub(start) })
	}
	canaries.Wait()
	if slices.Max(outages) >= progressTimeout {
		f.Errorf("a shard accepted no write for %v", progressTimeout)
	}
	return slices.Max(outages)
}

func (f *fixture) waitForAcknowledgement(shard, region int) time.Time {
	acknowledgements := make(chan time.Time, 1)
	for timeout := time.After(progressTimeout); ; {
		f.workers.Go(func() {
			if f.writeShard(shard, region) == nil {
				select {
				case acknowledgements <- time.Now():
				default:
				}
			}
		})
		select {
		case acknowledgedAt := <-acknowledgements:
			return acknowledgedAt
		case expiredAt := <-timeout:
			return expiredAt
		case <-time.After(canaryInterval):
		}
	}
}

// sampleShards returns up to count different shards.
func (f *fixture) sampleShards(count int) []int {
	return f.newRandom().Perm(len(f.shardNames))[:min(count, len(f.shardNames))]
}

func (f *fixture) listRegionsExcept(excluded string) []string {
	return slices.DeleteFunc(slices.Clone(f.regions), func(region string) bool { return region == excluded })
}
