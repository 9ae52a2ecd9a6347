package bench

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/tools/loadgen"
)

// SlowThreshold is the latency from which a read is slow.
const SlowThreshold = 10 * time.Millisecond

// generator replays one share.
type generator struct {
	loadgen.Recorder
	workload *Workload
	// nodes is indexed by region.
	nodes [][]Node
	share Share
	plan  *plan
	// outages follow the schedule, unless the coordinator is in this process and has finished.
	outages      outageList
	measureStart time.Duration

	inFlight        sync.WaitGroup
	sessionCount    atomic.Uint64
	errors          errorTable
	live            liveCounters
	canaryMutex     sync.Mutex
	canarySuccesses map[canaryWriter][]time.Duration
}

// replay sends every request at its scheduled time, whatever became of the earlier ones, and waits for all replies.
func (g *generator) replay(ctx context.Context) error {
	if g.share.Slots != nil {
		// One processor suffices for one node's share. With more, each request wakes a second thread.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	defer g.inFlight.Wait()
	g.startProbes(ctx)
	for index := range loadgen.PaceRequestsPrecisely(ctx, g.Origin, g.plan.yieldOffsets) {
		g.inFlight.Go(func() { g.sendRequest(&g.plan.requests[index]) })
	}
	return loadgen.SleepUntil(ctx, g.Origin.Add(g.workload.ReplayDuration()))
}

// computeValuePrefix keeps the numbers of a share's writes above those of preloaded values, and apart from those of
// other shares.
func (w *Workload) computeValuePrefix(share Share) uint64 {
	regionNumber := cmp.Or(slices.Index(w.Regions, share.Region)+1, maxRegionCount+1)
	return uint64(regionNumber)<<56 | uint64(share.PartIndex)<<40
}

func (g *generator) sendRequest(scheduled *request) {
	region := int(g.plan.rows[scheduled.rowIndex].region)
	operation := g.NewOperation(scheduled.kind, g.plan.findKey(scheduled), region)
	if scheduled.followUpRegion != noRegion {
		operation.Session = uint32(g.sessionCount.Add(1))
	}
	nodeIndex, err := g.PerformOperation(&operation)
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

func (r *request) isSlow() bool { return r.errorNumber != 0 || r.latency() >= SlowThreshold }

// yieldOffsets is the plan's loadgen.Schedule.
func (p *plan) yieldOffsets(yield func(time.Duration) bool) {
	for index := range p.requests {
		if !yield(p.requests[index].scheduled) {
			return
		}
	}
}
