package chatload

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/tools/loadgen"
)

const (
	// preloadBlockLength gives blocks of 3 MB, so that the cluster counts few writes as demand.
	preloadBlockLength = 3000
	// preloadTimeout bounds the retries of one block, which can wait for a block of every other connection.
	preloadTimeout = 2 * time.Minute
	// preloadPartMB is the data for which a preload uses another connection.
	preloadPartMB   = 300
	historyDayCount = 14
	workdayHours    = 8
)

func (r *runner) preloadWorkspace(_ context.Context, w *workspace) error {
	replies, _, err := r.retryPipeline(w.HomeRegion, w.slot, command{"EXISTS", w.users[0].sessionKey})
	if err != nil {
		return err
	}
	if replies[0].parseNumber() > 0 {
		return fmt.Errorf("shard %s exists: expected a new cluster", w.shard)
	}
	var group sync.WaitGroup
	failures := make([]error, 1+int(w.SizeMB/preloadPartMB))
	for partIndex := range failures {
		group.Go(func() { failures[partIndex] = r.preloadPart(w, partIndex, len(failures)) })
	}
	group.Wait()
	return errors.Join(failures...)
}

// preloadPart writes all commands of some keys, which keeps a stream's entries in order.
func (r *runner) preloadPart(w *workspace, partIndex, partCount int) (err error) {
	var block []command
	random := rand.New(rand.NewPCG(r.config.Seed, uint64(w.slot)<<8|uint64(partIndex)))
	flushBlock := func() {
		if err == nil {
			once := command{"ONCE", w.users[0].sessionKey, fmt.Sprint(random.Uint64())}
			_, _, err = r.retryPipelineWithTimeout(preloadTimeout, w.HomeRegion, w.slot, wrapInBlock(slices.Insert(block, 0, once)...)...)
		}
		block = nil
	}
	w.generatePreload(random, func(words command) {
		if int(crc32.ChecksumIEEE([]byte(words[1])))%partCount != partIndex {
			return
		}
		if block = append(block, words); len(block) == preloadBlockLength {
			flushBlock()
		}
	})
	flushBlock()
	return err
}

// estimateHourlyRequests returns the commands of one online user.
func (c *Workload) estimateHourlyRequests() (reads, writes float64) {
	rates := c.ActionsPerUserHour
	edits := rates[editDocument] * c.EditSeconds * c.EditsPerSecond * (1 + float64(c.CoEditorCount)*c.CoTypingShare)
	reads = 36*rates[appStart] + 12*rates[openChannel] + 7*(rates[scrollBack]+rates[openDocument]) + 4*rates[post] + 2*edits*float64(c.CoEditorCount)
	return reads, rates[post] + rates[markRead] + edits
}

// buildNotices returns the history and the hints that announce the teams.
func (r *runner) buildNotices(now time.Time) (history []demandcsv.Row, hints []demandcsv.Hint) {
	reads, writes := r.config.estimateHourlyRequests()
	for _, w := range r.workspaces {
		for _, t := range w.teams {
			start := now.Add(convertSeconds(r.config.SettleSeconds + t.StartSeconds)).Truncate(time.Second)
			if t.StartSeconds == 0 {
				start = start.Add(-workdayHours / 2 * time.Hour)
			}
			if t.Notice == "hint" {
				hints = append(hints, demandcsv.Hint{Shard: w.shard, Region: t.Region, Start: start, End: start.Add(workdayHours * time.Hour)})
			}
			for hour := 0; t.Notice == "history" && hour < (historyDayCount+1)*24; hour++ {
				if rowStart := start.Add(time.Duration(hour-historyDayCount*24) * time.Hour); hour%24 < workdayHours && rowStart.Before(now) {
					history = append(history, demandcsv.Row{
						Start: rowStart, Duration: time.Hour, Shard: w.shard, Region: t.Region,
						Reads: int64(math.Round(reads * float64(t.UserCount))), Writes: int64(math.Round(writes * float64(t.UserCount))),
					})
				}
			}
		}
	}
	slices.SortStableFunc(history, func(a, b demandcsv.Row) int { return a.Start.Compare(b.Start) })
	return history, hints
}

// prepareCluster preloads, imports the history and the hints, waits for the copies, and then caps the links.
func (r *runner) prepareCluster() error {
	// The repair delays are production's defaults, which a development cluster shortens.
	if err := r.target.PatchSettings(r.ctx, map[string]any{"repair_after_seconds": 300, "region_repair_after_seconds": 3600}); err != nil {
		return err
	}
	if err := loadgen.RunTasks(r.ctx, r.progress, "preloading workspaces", r.workspaces, 8, r.preloadWorkspace); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	r.preloadSeconds = time.Since(r.start).Seconds()
	history, hints := r.buildNotices(time.Now().UTC())
	err := errors.Join(
		r.target.UploadCSV(r.ctx, "/v1/demand", func(output io.Writer) error { return demandcsv.WriteRows(output, slices.Values(history)) }),
		r.target.UploadCSV(r.ctx, "/v1/hints", func(output io.Writer) error { return demandcsv.WriteHints(output, slices.Values(hints)) }),
		loadgen.SleepUntil(r.ctx, time.Now().Add(convertSeconds(r.config.SettleSeconds))),
	)
	if err != nil || r.config.LinkMbitS == 0 {
		return err
	}
	return r.target.CapLinks(r.ctx, r.config.LinkMbitS)
}
