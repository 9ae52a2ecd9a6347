package bench

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/history"
)

const (
	// localStartDelay lets the settings reach every node before the replay starts.
	localStartDelay = 4 * time.Second
	// A load generator opens up to openConnectionsPerNode connections to each node, and openConnectionBudget in all.
	openConnectionsPerNode = 128
	openConnectionBudget   = 4096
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
	Progress          *Progress
}

// loadRecord is a load generator's result, without its history.
type loadRecord struct {
	RunID           int64
	Share           Share
	Tally           *tally
	CanarySuccesses map[canaryWriter][]time.Duration
	IsMultiRegion   []bool
}

// Run prepares target, replays all of the workload from this process, and checks it. An error means that the run
// could not finish; Report.Err tells whether its answers were right.
func Run(ctx context.Context, w *Workload, target *Target, options Options) (*Report, error) {
	if err := target.checkFaultSupport(w); err != nil {
		return nil, err
	}
	schedule, err := buildPlan(w, Share{})
	if err != nil {
		return nil, err
	}
	if options.MaxCopies != 0 {
		if err := target.patchSettings(ctx, map[string]any{"max_copies": options.MaxCopies}); err != nil {
			return nil, err
		}
	}
	if err := Prepare(ctx, w, target, options.Progress); err != nil {
		return nil, err
	}
	g, err := connectGenerator(w, target, Share{}, schedule)
	if err != nil {
		return nil, err
	}
	defer g.close()
	c, err := startCoordinator(ctx, w, target, options.Policy, localStartDelay, options.Progress)
	if err != nil {
		return nil, err
	}
	g.origin = c.origin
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
	g.faultDelays = c.record.FaultDelays
	load, err := g.finishRecord(c.record.RunID, options.DiagnosticsDirectory)
	if err != nil {
		return nil, err
	}
	report := buildReport(w, &c.record, []*loadRecord{load})
	isChecked := selectShards(w, load.IsMultiRegion, options.CheckedShardCount)
	return report, report.checkHistory(ctx, g.client, []*history.Log{filterLog(g.log, isChecked)}, isChecked, load.IsMultiRegion, options.Progress)
}

// connectGenerator returns a generator that is ready to replay once its origin is set. The caller closes it.
func connectGenerator(w *Workload, target *Target, share Share, schedule *plan) (*generator, error) {
	c, err := connectClient(w, target)
	if err != nil {
		return nil, err
	}
	nodeCount := 0
	for region, name := range w.Regions {
		if share.includesRegion(name) {
			nodeCount += len(c.nodes[region])
		}
	}
	for region, name := range w.Regions {
		if !share.includesRegion(name) {
			continue
		}
		if err := c.regions[region].OpenConnections(min(openConnectionsPerNode, openConnectionBudget/nodeCount+1)); err != nil {
			c.close()
			return nil, err
		}
	}
	runtime.GC() // Collects the garbage of planning and preloading before it can delay a request.
	return &generator{
		recorder: recorder{client: c, log: &history.Log{}}, share: share, plan: schedule,
		canarySuccesses: map[canaryWriter][]time.Duration{},
	}, nil
}

func (g *generator) finishRecord(runID int64, diagnosticsDirectory string) (*loadRecord, error) {
	if diagnosticsDirectory != "" {
		if err := g.writeDiagnostics(diagnosticsDirectory); err != nil {
			return nil, err
		}
	}
	return &loadRecord{runID, g.share, g.tallySamples(), g.canarySuccesses, g.plan.isMultiRegion}, nil
}
