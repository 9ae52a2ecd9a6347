package bench

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const progressInterval = 5 * time.Second

// Progress prints what a run is doing, one line at a time with the elapsed seconds. It is safe for concurrent use.
type Progress struct {
	mutex  sync.Mutex
	output io.Writer
	start  time.Time
}

// NewProgress returns a Progress that writes to output.
func NewProgress(output io.Writer) *Progress { return &Progress{output: output, start: time.Now()} }

// Printf prints one line.
func (p *Progress) Printf(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fmt.Fprintf(p.output, "[%4.0fs] %s\n", time.Since(p.start).Seconds(), fmt.Sprintf(format, arguments...))
}

// startTicker calls report every progressInterval until the returned function is called.
func startTicker(report func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for sleepUntil(ctx, time.Now().Add(progressInterval)) == nil {
			report()
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}

// runTasks calls run for all inputs, concurrency at a time, reports progress, and stops at the first error.
func runTasks[T any](ctx context.Context, progress *Progress, title string, inputs []T, concurrency int, run func(context.Context, T) error) error {
	return runTaskQueues(ctx, progress, title, [][]T{inputs}, concurrency, run)
}

// runTaskQueues is runTasks with concurrency workers for each queue, so that a slow queue does not occupy them all.
func runTaskQueues[T any](ctx context.Context, progress *Progress, title string, queues [][]T, concurrency int, run func(context.Context, T) error) error {
	var doneCount atomic.Int64
	taskCount := 0
	group, groupCtx := errgroup.WithContext(ctx)
	for _, queue := range queues {
		taskCount += len(queue)
		var takenCount atomic.Int64
		for range min(concurrency, len(queue)) {
			group.Go(func() error {
				for index := takenCount.Add(1) - 1; index < int64(len(queue)) && groupCtx.Err() == nil; index = takenCount.Add(1) - 1 {
					if err := run(groupCtx, queue[index]); err != nil {
						return err
					}
					doneCount.Add(1)
				}
				return nil
			})
		}
	}
	report := func() { progress.Printf("%s: %d of %d", title, doneCount.Load(), taskCount) }
	defer startTicker(report)()
	if err := group.Wait(); err != nil {
		return err
	}
	report()
	return context.Cause(ctx)
}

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

// describeRequests describes the counts of one progressInterval.
func (c *counters) describeRequests() string {
	text := fmt.Sprintf("%6.0f requests/s  slow reads %6.2f%%  errors %d", float64(c[requestCounter]+c[faultedCounter])/progressInterval.Seconds(),
		100*divide(c[slowReadCounter], c[readCounter]), c[errorCounter])
	if c[faultedCounter] > 0 {
		text += fmt.Sprintf("  faulted %d", c[faultedCounter])
	}
	return text
}

func (c *counters) describeHeadline() string {
	return fmt.Sprintf("slow arrival reads %s of %d  ready %s  errors %d", formatPercent(divide(c[slowArrivalReadCounter], c[arrivalReadCounter])),
		c[arrivalReadCounter], formatPercent(divide(c[readyArrivalCounter], c[arrivalCounter])), c[errorCounter])
}

// reportReplay prints the load of the last interval until the returned function is called.
func (g *generator) reportReplay(progress *Progress, describeCluster func() string) (stop func()) {
	var recent, previousTotal counters
	return startTicker(func() {
		offset := time.Since(g.origin)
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
