package bench

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/topology"
)

const adminTimeout = 10 * time.Second

// Policies are the placement policies that a run can select. The first is the default.
var Policies = []string{"predictive", "reactive", "static", "static-readers"}

// ValidatePolicy returns an error unless policy is one of Policies.
func ValidatePolicy(policy string) error {
	if !slices.Contains(Policies, policy) {
		return fmt.Errorf("policy is %q: expected one of %v", policy, Policies)
	}
	return nil
}

func (w *Workload) newScenarioClock(origin time.Time) topology.ScenarioClock {
	return topology.ScenarioClock{RealOrigin: origin, ScenarioOrigin: w.ReplayStart, DaySeconds: w.DaySeconds}
}

func isRetryableAdminError(err error) bool {
	return !adminapi.HasStatus(err, http.StatusBadRequest) && !adminapi.HasStatus(err, http.StatusNotFound)
}

// callAdmin retries an idempotent call, at one node after another, unless it is refused as invalid.
func (t *Target) callAdmin(ctx context.Context, description string, call func(context.Context, *adminapi.Client) error) error {
	err := loadgen.RetryRequest(ctx, isRetryableAdminError, func(attempt int) error {
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		return call(ctx, t.newAdminClient(attempt))
	})
	if err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	return nil
}

func (t *Target) PatchSettings(ctx context.Context, settings map[string]any) error {
	return t.callAdmin(ctx, "change the settings", func(ctx context.Context, admin *adminapi.Client) error {
		return admin.Patch(ctx, "/v1/settings", settings, nil)
	})
}

// coordinator runs the cluster's side of a replay.
type coordinator struct {
	monitor
	progress *loadgen.Progress
}

// startCoordinator caps the links and schedules the scenario's clock to start after startDelay.
func startCoordinator(ctx context.Context, w *Workload, target *Target, policy string, startDelay time.Duration, progress *loadgen.Progress) (*coordinator, error) {
	c := &coordinator{monitor: newMonitor(w, target, policy), progress: progress}
	if err := c.observeInitialVoters(ctx); err != nil {
		return nil, err
	}
	// This sample also stands in for the baseline of a node that is silent at replay_start.
	c.takeBaseline(ctx)
	initial := c.sumLeadership(0)
	progress.Printf("%d of %d nodes answer, and lead %d of %d shards", initial.NodeCount, len(target.Nodes), initial.LeaderCount, w.shardCount+len(w.listCanaries()))
	if target.local != nil {
		target.local.SetLinkMbitS(w.LinkMbitS)
	}
	c.origin = time.Now().Add(startDelay)
	c.record.RunID = c.origin.UnixNano()
	if err := target.PatchSettings(ctx, map[string]any{"link_mbit_s": w.LinkMbitS, "scenario_clock": w.newScenarioClock(c.origin)}); err != nil {
		return nil, err
	}
	if lateness := time.Since(c.origin); lateness > 0 {
		return nil, fmt.Errorf("the scenario's clock was set %v after its start: the start delay of %v is too short", lateness, startDelay)
	}
	progress.Printf("replaying %v under policy %s from %s", w.ReplayDuration().Round(time.Second), policy, c.origin.Format(time.RFC3339))
	if target.sendFault == nil {
		for _, fault := range w.Faults {
			progress.Printf("inject %s %s at Unix time %.3f", fault.Action, fault.Target, float64(c.origin.Add(w.ToRealOffset(fault.Time)).UnixMilli())/1000)
		}
	}
	return c, nil
}

// run sets the policy at replay_start, so that all of its traffic is counted. It then injects the faults and samples
// the nodes until replay_end.
func (c *coordinator) run(ctx context.Context) error {
	if err := loadgen.SleepUntil(ctx, c.origin); err != nil {
		return err
	}
	c.takeBaseline(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.target.PatchSettings(ctx, map[string]any{"policy": c.record.Policy}) })
	group.Go(func() error { return c.sampleUntilEnd(ctx) })
	for index, fault := range c.workload.Faults {
		if fault.Time.Before(c.workload.ReplayEnd) {
			group.Go(func() error {
				offset := c.workload.ToRealOffset(fault.Time)
				err := c.target.InjectFault(ctx, c.origin, offset, fault, c.progress)
				c.record.FaultDelays[index] = time.Since(c.origin) - offset
				return err
			})
		}
	}
	return group.Wait()
}
