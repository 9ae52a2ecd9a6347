package bench

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/tools/loadgen"
)

// liveCounters feed the progress lines.
type liveCounters struct {
	mutex            sync.Mutex
	progress         loadProgress
	requestsByRegion [maxRegionCount]atomic.Int64
}

func (l *liveCounters) addSample(current sample) {
	l.requestsByRegion[current.row.region].Add(1)
	counts, total := current.count(), &l.progress.WarmUp
	if current.isMeasured {
		total = &l.progress.Measured
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	total.merge(&counts)
}

func (l *liveCounters) copyProgress() loadProgress {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.progress
}

// describeRequests describes the counts of one loadgen.ProgressInterval.
func (c *counters) describeRequests() string {
	text := fmt.Sprintf("%6.0f requests/s  slow reads %6.2f%%  errors %d", float64(c[requestCounter]+c[faultedCounter])/loadgen.ProgressInterval.Seconds(),
		100*divide(c[slowReadCounter], c[readCounter]), c[errorCounter])
	if c[faultedCounter] > 0 {
		text += fmt.Sprintf("  faulted %d", c[faultedCounter])
	}
	return text
}

func (c *counters) describeHeadline() string {
	return fmt.Sprintf("slow arrival reads %s of %d  ready %s  errors %d", FormatPercent(divide(c[slowArrivalReadCounter], c[arrivalReadCounter])),
		c[arrivalReadCounter], FormatPercent(divide(c[readyArrivalCounter], c[arrivalCounter])), c[errorCounter])
}

// reportReplay prints the load of the last interval until the returned function is called.
func (g *generator) reportReplay(progress *loadgen.Progress, describeCluster func() string) (stop func()) {
	var recent, previousTotal counters
	return loadgen.StartTicker(func() {
		offset := time.Since(g.Origin)
		if offset < 0 {
			return
		}
		busiestRegion, busiestCount := "none", int64(0)
		for region, name := range g.workload.Regions {
			if count := g.live.requestsByRegion[region].Swap(0); count > busiestCount {
				busiestRegion, busiestCount = name, count
			}
		}
		phase := fmt.Sprintf("%.0f%%", 100*min(offset.Seconds()/g.workload.ReplayDuration().Seconds(), 1))
		if offset < g.workload.ToRealOffset(g.workload.MeasureStart) {
			phase = "warm-up"
		}
		current := g.live.copyProgress()
		total := current.WarmUp
		total.merge(&current.Measured)
		recent, previousTotal = total.subtract(&previousTotal), total
		progress.Printf("%7s  %s UTC  most from %-10s %s%s",
			phase, g.workload.toScenarioTime(offset).UTC().Format("Mon 15:04"), busiestRegion, recent.describeRequests(), describeCluster())
	})
}
