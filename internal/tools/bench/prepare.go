package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/topology"
)

const (
	// preloadPolicy leaves every shard where it was created, so that nothing is copied before replay_start.
	preloadPolicy   = "static"
	importChunkRows = 50_000
)

// The steps of Prepare. Shares that fill their shards slow down the creations of the others, so on many machines all
// shares finish the first step before any starts the second.
const (
	CreateStep = "create"
	// FillStep is everything after the creation. It also creates any shard that is still missing.
	FillStep = "fill"
)

// Prepare brings a share of a cluster to the state of replay_start: it preloads the shards, pins the canaries, and
// imports the history and the hints. The scenario's clock stands still meanwhile, so none of this counts as demand.
// The share is everything, or comes from FindNodeShare.
func Prepare(ctx context.Context, w *Workload, target *Target, share Share, options Options) error {
	w, err := w.selectSlots(share.Slots)
	if err != nil {
		return err
	}
	c, err := connectShareClient(w, target, share, share.includesRegion)
	if err != nil {
		return err
	}
	defer c.Close()
	target = target.selectShareNodes(share)
	if err := stopClock(ctx, w, target, share); err != nil {
		return err
	}
	err = c.Preload(ctx, loadgen.PreloadOptions{
		IsIncluded: func(shard *loadgen.Shard) bool { return share.includes(w.Regions[shard.HomeRegion], shard) },
		CoreCount:  target.estimateCoreCount(), IsResuming: options.ResumesPreload, Progress: options.Progress,
		SkipsCreation: options.PrepareStep == FillStep, SkipsFilling: options.PrepareStep == CreateStep,
	})
	if err != nil {
		return err
	}
	if options.PrepareStep == CreateStep {
		options.Progress.Printf("created")
		return nil
	}
	canaries := slices.DeleteFunc(slices.Clone(w.listCanaries()), func(canary loadgen.Shard) bool { return !share.includes(w.Regions[canary.HomeRegion], &canary) })
	err = loadgen.RunTasks(ctx, options.Progress, "pinning canaries", canaries, len(canaries), func(ctx context.Context, canary loadgen.Shard) error {
		return target.callAdmin(ctx, "pin shard "+canary.Name, func(ctx context.Context, admin *adminapi.Client) error {
			return admin.Post(ctx, "/v1/shard/pin", adminapi.Pin{Name: canary.Name, Leader: w.Regions[canary.HomeRegion]}, nil)
		})
	})
	if err != nil {
		return err
	}
	if err := importHistory(ctx, w, target, share, options.Progress); err != nil {
		return err
	}
	if err := importHints(ctx, w, target, share); err != nil {
		return err
	}
	options.Progress.Printf("prepared")
	return nil
}

// stopClock changes the settings if share is the first one. Any other share waits until its node has that change.
func stopClock(ctx context.Context, w *Workload, target *Target, share Share) error {
	if share.includesRegion(w.Regions[0]) && share.PartIndex == 0 {
		return target.PatchSettings(ctx, map[string]any{"policy": preloadPolicy, "scenario_clock": w.newScenarioClock(time.Now().AddDate(10, 0, 0))})
	}
	return target.callAdmin(ctx, "wait for the preparation of the first node of "+w.Regions[0], func(ctx context.Context, admin *adminapi.Client) error {
		var settings topology.Settings
		if err := admin.Get(ctx, "/v1/settings", &settings); err != nil {
			return err
		}
		if settings.Policy != preloadPolicy || !settings.ScenarioClock.RealOrigin.After(time.Now()) {
			return errors.New("the scenario's clock has not been stopped")
		}
		return nil
	})
}

// importHistory uploads the share's rows before replay_start, and no later one.
func importHistory(ctx context.Context, w *Workload, target *Target, share Share, progress *loadgen.Progress) error {
	var chunk []demandcsv.Row
	importedCount := 0
	uploadChunk := func() error {
		err := target.UploadCSV(ctx, "/v1/demand", func(output io.Writer) error { return demandcsv.WriteRows(output, slices.Values(chunk)) })
		importedCount, chunk = importedCount+len(chunk), chunk[:0]
		if err == nil {
			progress.Printf("importing history: %d rows", importedCount)
		}
		return err
	}
	err := w.visitDemand(share.Slots, func(row *indexedRow) error {
		if row.Start.Before(w.ReplayStart) && share.includes(row.Region, &w.shards[row.shard]) {
			if chunk = append(chunk, row.Row); len(chunk) == importChunkRows {
				return uploadChunk()
			}
		}
		return nil
	})
	if err != nil || len(chunk) == 0 {
		return err
	}
	return uploadChunk()
}

func importHints(ctx context.Context, w *Workload, target *Target, share Share) error {
	hints := slices.DeleteFunc(slices.Clone(w.Hints), func(hint demandcsv.Hint) bool {
		return !share.includesRegion(hint.Region) || !share.Slots.contains(topology.ComputeSlot(hint.Shard))
	})
	if len(hints) == 0 {
		return nil
	}
	return target.UploadCSV(ctx, "/v1/hints", func(output io.Writer) error { return demandcsv.WriteHints(output, slices.Values(hints)) })
}

// UploadCSV can retry, because a node ignores the rows that it has already imported.
func (t *Target) UploadCSV(ctx context.Context, path string, write func(io.Writer) error) error {
	var body bytes.Buffer
	err := write(&body)
	if err == nil {
		err = loadgen.RetryRequest(ctx, isRetryableAdminError, func(attempt int) error {
			return t.newAdminClient(attempt).Upload(ctx, http.MethodPost, path, "text/csv", bytes.NewReader(body.Bytes()), nil)
		})
	}
	if err != nil {
		return fmt.Errorf("POST %s: %w", path, err)
	}
	return nil
}
