package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/admin/api"
	"sunkv/internal/cluster"
	"sunkv/internal/demandcsv"
)

const (
	// preloadPolicy leaves every shard where it was created, so that nothing is copied before replay_start.
	preloadPolicy   = "static"
	importChunkRows = 100_000
	adminTimeout    = 10 * time.Second
)

// Policies are the placement policies that a run can select. The first is the default.
var Policies = []string{"predictive", "reactive", "static", "static-readers"}

// ValidatePolicy returns an error unless policy is one of Policies.
func ValidatePolicy(policy string) error {
	if !slices.Contains(Policies, policy) {
		return fmt.Errorf("policy is %q: expected one of %v", policy, Policies)
	}
	return nil
}

// Prepare brings a cluster to the state of replay_start: it preloads the shards, pins the canaries, and imports the
// history and the hints. The scenario's clock stands still meanwhile, so none of this counts as demand.
func Prepare(ctx context.Context, w *Workload, target *Target, progress *Progress) error {
	c, err := connectClient(w, target)
	if err != nil {
		return err
	}
	defer c.close()
	stoppedClock := w.newScenarioClock(time.Now().AddDate(10, 0, 0))
	if err := target.patchSettings(ctx, map[string]any{"policy": preloadPolicy, "scenario_clock": stoppedClock}); err != nil {
		return err
	}
	if err := preloadShards(ctx, c, target.estimateCoreCount(), progress); err != nil {
		return err
	}
	err = runTasks(ctx, progress, "pinning canaries", w.listCanaries(), len(w.listCanaries()), func(ctx context.Context, canary shardLayout) error {
		return target.callAdmin(ctx, "pin shard "+canary.name, func(ctx context.Context, admin *api.Client) error {
			return admin.Post(ctx, "/v1/shard/pin", api.Pin{Name: canary.name, Leader: w.Regions[canary.homeRegion]}, nil)
		})
	})
	if err != nil {
		return err
	}
	if err := importHistory(ctx, w, target, progress); err != nil {
		return err
	}
	if len(w.Hints) == 0 {
		return nil
	}
	return target.uploadCSV(ctx, "/v1/hints", func(output io.Writer) error { return demandcsv.WriteHints(output, slices.Values(w.Hints)) })
}

func (w *Workload) newScenarioClock(origin time.Time) cluster.ScenarioClock {
	return cluster.ScenarioClock{RealOrigin: origin, ScenarioOrigin: w.ReplayStart, DaySeconds: w.DaySeconds}
}

// importHistory uploads the rows before replay_start, and no later one.
func importHistory(ctx context.Context, w *Workload, target *Target, progress *Progress) error {
	var chunk []demandcsv.Row
	importedCount := 0
	uploadChunk := func() error {
		err := target.uploadCSV(ctx, "/v1/demand", func(output io.Writer) error { return demandcsv.WriteRows(output, slices.Values(chunk)) })
		importedCount, chunk = importedCount+len(chunk), chunk[:0]
		if err == nil {
			progress.Printf("importing history: %d rows", importedCount)
		}
		return err
	}
	for row, err := range w.ReadDemand() {
		if err != nil {
			return err
		}
		if !row.Start.Before(w.ReplayStart) {
			break
		}
		if chunk = append(chunk, row); len(chunk) == importChunkRows {
			if err := uploadChunk(); err != nil {
				return err
			}
		}
	}
	if len(chunk) == 0 {
		return nil
	}
	return uploadChunk()
}

// uploadCSV does not retry, because a repeated import could count demand twice.
func (t *Target) uploadCSV(ctx context.Context, path string, write func(io.Writer) error) error {
	var body bytes.Buffer
	err := write(&body)
	if err == nil {
		err = t.newAdminClient(0).Upload(ctx, http.MethodPost, path, "text/csv", &body, nil)
	}
	if err != nil {
		return fmt.Errorf("POST %s: %w", path, err)
	}
	return nil
}

// callAdmin retries an idempotent call, at one node after another, unless it is refused as invalid.
func (t *Target) callAdmin(ctx context.Context, description string, call func(context.Context, *api.Client) error) error {
	canRetry := func(err error) bool {
		return !api.HasStatus(err, http.StatusBadRequest) && !api.HasStatus(err, http.StatusNotFound)
	}
	err := retryRequest(ctx, canRetry, func(attempt int) error {
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		return call(ctx, t.newAdminClient(attempt))
	})
	if err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	return nil
}

func (t *Target) patchSettings(ctx context.Context, settings map[string]any) error {
	return t.callAdmin(ctx, "change the settings", func(ctx context.Context, admin *api.Client) error {
		return admin.Patch(ctx, "/v1/settings", settings, nil)
	})
}

// coordinator runs the cluster's side of a replay.
type coordinator struct {
	monitor
	progress *Progress
}

// startCoordinator caps the links and schedules the scenario's clock to start after startDelay.
func startCoordinator(ctx context.Context, w *Workload, target *Target, policy string, startDelay time.Duration, progress *Progress) (*coordinator, error) {
	c := &coordinator{monitor: newMonitor(w, target, policy), progress: progress}
	if err := c.observeInitialVoters(ctx); err != nil {
		return nil, err
	}
	if target.local != nil {
		target.local.SetLinkMbitS(w.LinkMbitS)
	}
	c.origin = time.Now().Add(startDelay)
	c.record.RunID = c.origin.UnixNano()
	if err := target.patchSettings(ctx, map[string]any{"link_mbit_s": w.LinkMbitS, "scenario_clock": w.newScenarioClock(c.origin)}); err != nil {
		return nil, err
	}
	if lateness := time.Since(c.origin); lateness > 0 {
		return nil, fmt.Errorf("the scenario's clock was set %v after its start: the start delay of %v is too short", lateness, startDelay)
	}
	progress.Printf("replaying %v under policy %s from %s", w.ReplayDuration().Round(time.Second), policy, c.origin.Format(time.RFC3339))
	return c, nil
}

// run sets the policy at replay_start, so that all of its traffic is counted. It then injects the faults and samples
// the nodes until replay_end.
func (c *coordinator) run(ctx context.Context) error {
	if err := sleepUntil(ctx, c.origin); err != nil {
		return err
	}
	if err := c.takeBaseline(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.target.patchSettings(ctx, map[string]any{"policy": c.record.Policy}) })
	group.Go(func() error { return c.sampleUntilEnd(ctx) })
	for index, fault := range c.workload.Faults {
		if fault.Time.Before(c.workload.ReplayEnd) {
			group.Go(func() error {
				offset := c.workload.ToRealOffset(fault.Time)
				err := c.target.injectFault(ctx, c.origin, offset, fault, c.progress)
				c.record.FaultDelays[index] = time.Since(c.origin) - offset
				return err
			})
		}
	}
	return group.Wait()
}
