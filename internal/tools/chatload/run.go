// Package chatload drives a cluster in real time with the user actions of a chat and documents product, at real shard
// sizes, and checks every answer. docs/reference/chat-benchmark.md describes its workloads and its report.
package chatload

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"sunkv/internal/tools/bench"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
	"sunkv/internal/tools/scenario"
)

const (
	slotMapInterval   = 500 * time.Millisecond
	placementInterval = 3 * time.Second
	scrapeInterval    = 2 * time.Second
)

type runner struct {
	ctx                context.Context
	cancel             context.CancelCauseFunc
	config             *Workload
	target             *bench.Target
	progress           *loadgen.Progress
	clients            map[string]*respclient.Region
	workspaces         []*workspace
	start              time.Time
	preloadSeconds     float64
	pendingActions     sync.WaitGroup
	background         sync.WaitGroup
	errors, violations errorLog
	// mutex guards the fields below.
	mutex      sync.Mutex
	results    []*actionResult
	placements map[string]placement
	counters   map[string]float64
}

// Run preloads target, which must not have the workload's shards, runs the users, and audits their writes.
func Run(ctx context.Context, config *Workload, target *bench.Target, progress *loadgen.Progress) (*Report, error) {
	r := &runner{
		config: config, target: target, progress: progress, start: time.Now(),
		clients: map[string]*respclient.Region{}, placements: map[string]placement{}, counters: map[string]float64{},
	}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.close()
	for _, group := range config.Workspaces {
		for index := range max(1, group.Count) {
			r.workspaces = append(r.workspaces, newWorkspace(group, fmt.Sprint(group.Name, "-", index+1), config.Zipf))
		}
	}
	if err := r.connectCluster(); err != nil {
		return nil, err
	}
	if err := r.prepareCluster(); err != nil {
		return nil, err
	}
	progress.Printf("users run for %g s", config.Seconds)
	r.runUsers()
	if r.ctx.Err() != nil {
		return nil, context.Cause(r.ctx)
	}
	report := r.buildReport()
	return report, loadgen.RunTasks(r.ctx, progress, "auditing workspaces", r.workspaces, 16, r.auditWorkspace)
}

func (r *runner) close() {
	r.cancel(nil)
	r.background.Wait()
	for _, client := range r.clients {
		client.Close()
	}
}

func (r *runner) connectCluster() error {
	nodesByRegion, err := r.target.GroupByRegion(regions)
	for index, nodes := range nodesByRegion {
		if len(nodes) < r.config.NodesPerRegion {
			return fmt.Errorf("region %s has %d nodes: expected at least nodes_per_region, which is %d", regions[index], len(nodes), r.config.NodesPerRegion)
		}
		r.clients[regions[index]] = respclient.ConnectWith(bench.ListClientAddresses(nodes), r.target.ClientCredentials, respclient.Refresh{Interval: slotMapInterval, MinInterval: retryDelay})
	}
	return cmp.Or(err, r.target.CheckFaultSupport(len(r.config.Faults)))
}

// convertToTime returns the time that is seconds after the users' start.
func (r *runner) convertToTime(seconds float64) time.Time {
	return r.start.Add(convertSeconds(seconds))
}

// startPolling calls poll at start and then after every interval, until the run ends.
func (r *runner) startPolling(start time.Time, interval time.Duration, poll func()) {
	r.background.Go(func() {
		for next := start; loadgen.SleepUntil(r.ctx, next) == nil; next = time.Now().Add(interval) {
			poll()
		}
	})
}

// scheduleAction runs perform at the scheduled time, whether or not earlier actions have finished.
func (r *runner) scheduleAction(actor *user, kind actionKind, scheduled time.Time, seed uint64, perform func(*action)) {
	r.pendingActions.Add(1)
	stopCancellation := context.AfterFunc(r.ctx, r.pendingActions.Done)
	time.AfterFunc(time.Until(scheduled), func() {
		if !stopCancellation() {
			return
		}
		defer r.pendingActions.Done()
		started := &action{r, actor, rand.New(rand.NewPCG(seed, 0)), scheduled, scheduled, &actionResult{team: actor.team, kind: kind, seconds: scheduled.Sub(r.start).Seconds()}}
		perform(started)
		if result := started.result; result.seconds >= r.config.Phases[0].StartSeconds && (result.isWrite || result.readCount > 0) {
			result.latencyMs = convertToMs(started.roundStart.Sub(scheduled))
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.results = append(r.results, result)
		}
	})
}

// scheduleUser schedules a Poisson process for each kind of action, and the user's part of the bursts.
func (r *runner) scheduleUser(actor *user, random *rand.Rand) {
	addAction := func(kind actionKind, seconds float64) {
		if actor.onlineSeconds <= seconds && seconds < r.config.Seconds {
			r.scheduleAction(actor, kind, r.convertToTime(seconds), random.Uint64(), actionsByKind[kind])
		}
	}
	if actor.StartSeconds > 0 {
		addAction(appStart, actor.onlineSeconds)
	}
	for _, kind := range slices.Sorted(maps.Keys(actionsByKind)) {
		for seconds, rate := actor.onlineSeconds, r.config.ActionsPerUserHour[kind]; rate > 0 && seconds < r.config.Seconds; {
			seconds += random.ExpFloat64() * 3600 / rate
			addAction(kind, seconds)
		}
	}
	for _, burst := range r.config.Bursts {
		if cmp.Or(burst.Region, actor.Region) == actor.Region && random.Float64() < burst.UserShare {
			addAction(burst.Action, burst.StartSeconds+burst.Seconds*random.Float64())
		}
	}
}

// runUsers returns when all actions have finished.
func (r *runner) runUsers() {
	r.start = time.Now().Add(time.Second)
	random := rand.New(rand.NewPCG(r.config.Seed, 1<<32))
	for _, w := range r.workspaces {
		r.startPolling(r.convertToTime(placementInterval.Seconds()*random.Float64()), placementInterval, func() { r.refreshPlacement(w) })
		for _, actor := range w.users {
			r.scheduleUser(actor, random)
		}
	}
	for _, scraped := range r.target.Nodes {
		previous := map[string]float64{}
		r.startPolling(r.convertToTime(r.config.Phases[0].StartSeconds-random.Float64()), scrapeInterval, func() { r.scrapeCounters(scraped, previous) })
	}
	for _, config := range r.config.Faults {
		r.background.Go(func() {
			fault := scenario.Fault{Action: config.Action, Target: config.Target, Duration: convertSeconds(config.Seconds), Value: config.Value}
			if err := r.target.InjectFault(r.ctx, r.start, convertSeconds(config.StartSeconds), fault, r.progress); err != nil {
				r.cancel(err)
			}
		})
	}
	r.pendingActions.Wait()
}

// auditWorkspace checks that the counter and the log of every written object have all acknowledged writes.
func (r *runner) auditWorkspace(_ context.Context, w *workspace) error {
	var reads []read
	for _, target := range slices.Concat(w.channels.objects, w.documents.objects) {
		if target.hasWriteSince(r.start) {
			reads = append(reads, target.buildVersionRead(), target.buildPageRead(0, 1))
		}
	}
	for _, member := range w.users {
		reads = append(reads, member.positions.buildVersionRead())
	}
	for chunk := range slices.Chunk(reads, 200) {
		replies, _, err := r.retryPipeline(w.HomeRegion, w.slot, listCommands(chunk)...)
		if err != nil {
			return fmt.Errorf("audit shard %s: %w", w.shard, err)
		}
		for index, request := range chunk {
			r.violations.addError(request.checkReply(replies[index]))
		}
	}
	return nil
}
