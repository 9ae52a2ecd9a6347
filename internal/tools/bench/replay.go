package bench

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/tools/history"
)

// slowThreshold is the latency from which a read is slow.
const slowThreshold = 10 * time.Millisecond

// recorder performs operations and records them, with times that count from origin.
type recorder struct {
	*client
	// origin is when the replay starts. It has a monotonic reading.
	origin time.Time
	log    *history.Log
	// isRecorded tells for each shard whether its operations enter log, or is nil if all do.
	isRecorded []bool
}

// performOperation sends operation once from its region, completes it and records it.
func (r *recorder) performOperation(operation *history.Operation) (nodeIndex int, err error) {
	codec := acquireCodec(r.workload)
	defer codecPool.Put(codec)
	codec.addOperation(operation)
	operation.Call = time.Since(r.origin)
	nodeIndex, err = r.regions[operation.Region].Do(r.workload.shards[operation.Key.Shard].slot, &codec.Call)
	operation.Return = time.Since(r.origin)
	if err == nil {
		err = codec.decodeReply(operation)
	}
	operation.Outcome = classifyError(err)
	r.recordOperation(operation)
	operation.Entries = nil
	return nodeIndex, err
}

// generator replays one share.
type generator struct {
	recorder
	share Share
	plan  *plan
	// outages follow the schedule, unless the coordinator is in this process and has finished.
	outages      outageList
	measureStart time.Duration

	inFlight                 sync.WaitGroup
	writeCount, sessionCount atomic.Uint64
	errors                   errorTable
	live                     liveCounters
	canaryMutex              sync.Mutex
	canarySuccesses          map[canaryWriter][]time.Duration
}

// replay sends every request at its scheduled time, whatever became of the earlier ones, and waits for all replies.
func (g *generator) replay(ctx context.Context) error {
	if g.share.Slots != nil {
		// One processor suffices for one node's share. With more, each request wakes a second thread.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	defer g.inFlight.Wait()
	g.startProbes(ctx)
	for index := range g.plan.requests {
		scheduled := &g.plan.requests[index]
		if err := sleepPrecisely(ctx, g.origin.Add(scheduled.scheduled)); err != nil {
			return err
		}
		g.inFlight.Go(func() { g.sendRequest(scheduled) })
	}
	return sleepUntil(ctx, g.origin.Add(g.workload.ReplayDuration()))
}

// sleepPrecisely is sleepUntil without the rounding of Go's timers, which on Linux is a tenth of slowThreshold.
func sleepPrecisely(ctx context.Context, deadline time.Time) error {
	for ctx.Err() == nil {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return nil
		}
		mono.Sleep(min(remaining, 50*time.Millisecond))
	}
	return context.Cause(ctx)
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(time.Until(deadline)):
		return nil
	}
}

// newOperation returns an operation that is ready to perform. A write gets a number that is above those of preloaded
// values and that no other load generator uses.
func (g *generator) newOperation(kind history.Kind, key history.Key, region int) history.Operation {
	operation := history.Operation{Kind: kind, Key: key, Region: uint8(region)}
	if kind == history.ReadTail {
		operation.Limit = tailLength
	}
	if kind.IsWrite() {
		operation.Value = g.valuePrefix() | g.writeCount.Add(1)
	}
	return operation
}

func (g *generator) valuePrefix() uint64 {
	regionNumber := maxRegionCount + 1
	for region, name := range g.workload.Regions {
		if name == g.share.Region {
			regionNumber = region + 1
		}
	}
	return uint64(regionNumber)<<56 | uint64(g.share.PartIndex)<<40
}

func (g *generator) sendRequest(scheduled *request) {
	region := int(g.plan.rows[scheduled.rowIndex].region)
	operation := g.newOperation(scheduled.kind, g.plan.findKey(scheduled), region)
	if scheduled.followUpRegion != noRegion {
		operation.Session = uint32(g.sessionCount.Add(1))
	}
	nodeIndex, err := g.performOperation(&operation)
	scheduled.nodeIndex = int16(nodeIndex)
	scheduled.lagMicros = uint32((operation.Call - scheduled.scheduled).Microseconds())
	scheduled.latencyMicros = uint32((operation.Return - scheduled.scheduled).Microseconds())
	if err != nil {
		scheduled.errorNumber = g.errors.internError(err)
	}
	g.live.addSample(g.newSample(scheduled))
	if operation.Session != 0 && err == nil {
		g.readInSession(&operation, int(scheduled.followUpRegion))
	}
}

func (r *request) isSlow() bool { return r.errorNumber != 0 || r.latency() >= slowThreshold }
