package bench

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
)

const (
	// localStartDelay lets the settings reach every node before the replay starts.
	localStartDelay = 4 * time.Second
	// A load generator opens up to openConnectionsPerNode connections to each node, and openConnectionBudget in all.
	openConnectionsPerNode = 128
	openConnectionBudget   = 4096
	// nodeRefreshInterval is how often a process beside a node asks it for the slot map while no request fails.
	nodeRefreshInterval = 10 * time.Second
)

// Options configure a run.
type Options struct {
	// Policy is one of Policies.
	Policy string
	// MaxCopies, unless it is 0, makes Run change the cluster setting max_copies before the preload.
	MaxCopies float64
	// DiagnosticsDirectory, if set, receives every slow read and error, and each shard's write latency.
	DiagnosticsDirectory string
	// CheckedShardCount limits the history check to that many shards besides the canaries. 0 means all.
	CheckedShardCount int
	// ResumesPreload makes Prepare complete the shards that exist, instead of refusing them.
	ResumesPreload bool
	// PrepareStep limits Prepare to CreateStep or FillStep. If it is empty, Prepare runs both.
	PrepareStep string
	Progress    *loadgen.Progress
}

// loadRecord is a load generator's result, without its history.
type loadRecord struct {
	RunID           int64
	Share           Share
	Aggregate       *aggregate
	CanarySuccesses map[canaryWriter][]time.Duration
	RecordedShards  []recordedShard
	// SkippedRequestCount counts the measured requests that were due before the generator reached the coordinator.
	SkippedRequestCount int64
}

// Run prepares target, replays all of the workload from this process, and checks it. An error means that the run
// could not finish; Report.Err tells whether its answers were right.
func Run(ctx context.Context, w *Workload, target *Target, options Options) (*Report, error) {
	if err := target.CheckFaultSupport(len(w.Faults)); err != nil {
		return nil, err
	}
	w, err := w.selectSlots(nil)
	if err != nil {
		return nil, err
	}
	schedule, err := buildPlan(w, Share{})
	if err != nil {
		return nil, err
	}
	if options.MaxCopies != 0 {
		if err := target.PatchSettings(ctx, map[string]any{"max_copies": options.MaxCopies}); err != nil {
			return nil, err
		}
	}
	if err := Prepare(ctx, w, target, Share{}, options); err != nil {
		return nil, err
	}
	g, err := connectGenerator(w, target, Share{}, schedule)
	if err != nil {
		return nil, err
	}
	defer g.Close()
	g.limitHistory(options.CheckedShardCount)
	c, err := startCoordinator(ctx, w, target, options.Policy, localStartDelay, options.Progress)
	if err != nil {
		return nil, err
	}
	g.Origin = c.origin
	stopReporting := g.reportReplay(options.Progress, c.describeProgress)
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.run(groupCtx) })
	group.Go(func() error { return g.replay(groupCtx) })
	err = group.Wait()
	stopReporting()
	if err != nil {
		return nil, err
	}
	if target.local != nil {
		target.local.SetLinkMbitS(0) // The final reads are not measured.
	}
	g.outages = w.listOutages(c.record.FaultDelays)
	if err := g.writeDiagnostics(options.DiagnosticsDirectory); err != nil {
		return nil, err
	}
	records := recordSet{workload: w, observed: &c.record, loads: []*loadRecord{g.finishRecord(c.record.RunID)}, logs: []*history.Log{g.Log}}
	return records.buildCheckedReport(ctx, g.Client, options.Progress)
}

// connectGenerator returns a generator that is ready to replay once its origin is set. The caller closes it.
func connectGenerator(w *Workload, target *Target, share Share, schedule *plan) (*generator, error) {
	c, err := connectShareClient(w, target, share, func(string) bool { return true })
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(slices.Clone(target.selectShareNodes(share).Nodes), func(node Node) bool { return !share.includesRegion(node.Region) })
	for _, node := range nodes {
		region := c.Regions[slices.Index(w.Regions, node.Region)]
		if err := region.OpenConnections(node.ClientAddress, min(openConnectionsPerNode, openConnectionBudget/len(nodes)+1)); err != nil {
			c.Close()
			return nil, err
		}
	}
	runtime.GC() // Collects the garbage of planning and preloading before it can delay a request.
	return newGenerator(c, share, schedule), nil
}

func newGenerator(c *client, share Share, schedule *plan) *generator {
	w := c.workload
	return &generator{
		Recorder: loadgen.Recorder{Client: c.Client, Log: &history.Log{}, ValuePrefix: w.computeValuePrefix(share)},
		workload: w, nodes: c.nodes, share: share, plan: schedule,
		outages: w.listOutages(nil), measureStart: w.ToRealOffset(w.MeasureStart), canarySuccesses: map[canaryWriter][]time.Duration{},
	}
}

func (g *generator) finishRecord(runID int64) *loadRecord {
	return &loadRecord{RunID: runID, Share: g.share, Aggregate: g.aggregateSamples(), CanarySuccesses: g.canarySuccesses, RecordedShards: g.listRecordedShards()}
}
