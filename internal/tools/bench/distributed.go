package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sort"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/loadgen"
)

// Coordinate starts the replay on a prepared cluster after startDelay, serves the replay's clock to load processes on
// listener, and samples the nodes. It stores its own record and theirs in recordDirectory.
func Coordinate(ctx context.Context, w *Workload, target *Target, listener net.Listener, startDelay time.Duration, recordDirectory string, options Options) error {
	if err := target.CheckFaultSupport(len(w.Faults)); err != nil {
		return err
	}
	if paths, _ := listRecords(recordDirectory); len(paths) > 1 {
		return fmt.Errorf("directory %s has %d records of an earlier run", recordDirectory, len(paths))
	}
	if err := os.MkdirAll(recordDirectory, 0o755); err != nil {
		return err
	}
	return writeRecord(filepath.Join(recordDirectory, coordinatorRole+recordExtension), w, coordinatorRole, func(encoder *gob.Encoder) error {
		c, err := startCoordinator(ctx, w, target, options.Policy, startDelay, options.Progress)
		if err != nil {
			return err
		}
		server := &collector{reading: clockReading{RunID: c.record.RunID, CheckedShardCount: options.CheckedShardCount}, origin: c.origin, directory: recordDirectory}
		defer server.serve(listener)()
		defer loadgen.StartTicker(func() {
			offset := time.Since(c.origin)
			options.Progress.Printf("replay %.0fs %s  %s%s", offset.Seconds(), w.toScenarioTime(offset).UTC().Format("15:04"), server.describeProgress(), c.describeProgress())
		})()
		if err := c.run(ctx); err != nil {
			return err
		}
		return errors.Join(encoder.Encode(&c.record), server.awaitRecords(ctx, options.Progress))
	})
}

// GenerateLoad replays share on the clock of the coordinator at coordinatorAddress, writes its record to path, and
// uploads that file to the coordinator.
func GenerateLoad(ctx context.Context, w *Workload, target *Target, share Share, coordinatorAddress, path string, options Options) error {
	w, err := w.selectSlots(share.Slots)
	if err != nil {
		return err
	}
	schedule, err := buildPlan(w, share)
	if err != nil {
		return err
	}
	// A bad path must fail before a long replay, and not after.
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		return err
	}
	g, err := connectGenerator(w, target, share, schedule)
	if err != nil {
		return err
	}
	defer g.Close()
	options.Progress.Printf("planned %d requests; waiting for the coordinator at %s", len(schedule.requests), coordinatorAddress)
	load := remoteLoad{generator: g, coordinator: adminapi.NewClient(coordinatorAddress)}
	if load.clock, err = awaitClock(ctx, load.coordinator); err != nil {
		return err
	}
	go load.sendProgress(ctx)
	defer loadgen.StartTicker(func() { load.sendProgress(ctx) })()
	if err := load.replayAndRecord(ctx, path, options); err != nil {
		return err
	}
	if err := load.uploadRecord(ctx, path); err != nil {
		return fmt.Errorf("upload the record %s, which you can also copy to the coordinator's directory: %w", path, err)
	}
	options.Progress.Printf("uploaded the record")
	return nil
}

// remoteLoad is a generator whose coordinator is another process.
type remoteLoad struct {
	*generator
	coordinator *adminapi.Client
	clock       clockEstimate
}

func (l *remoteLoad) formatPath(prefix string) string {
	return fmt.Sprintf("%s%d/%s", prefix, l.clock.RunID, url.PathEscape(l.share.formatName()))
}

func (l *remoteLoad) sendProgress(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	_ = l.coordinator.Post(ctx, l.formatPath(progressPath), l.live.copyProgress(), nil) // The next one has these counts too.
}

func (l *remoteLoad) uploadRecord(ctx context.Context, path string) error {
	return loadgen.RetryRequest(ctx, isRetryableAdminError, func(int) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return l.coordinator.Upload(ctx, http.MethodPut, l.formatPath(recordPath), "application/zstd", file, nil)
	})
}

func (p *plan) countRequestsBefore(offset time.Duration) int {
	return sort.Search(len(p.requests), func(index int) bool { return p.requests[index].scheduled >= offset })
}

func (l *remoteLoad) replayAndRecord(ctx context.Context, path string, options Options) error {
	l.Origin = l.clock.origin
	l.limitHistory(l.clock.CheckedShardCount)
	// A late process that sent its backlog at once would overload its node.
	offset := time.Since(l.Origin)
	skippedCount, warmUpCount := l.plan.countRequestsBefore(offset), l.plan.countRequestsBefore(l.measureStart)
	l.plan.requests = l.plan.requests[skippedCount:]
	options.Progress.Printf("joined at replay time %v and skipped %d requests; the clock offset is known to %v", offset.Round(time.Second), skippedCount, l.clock.uncertainty)
	tracker := newClockTracker(l.clock)
	stopTracking := loadgen.StartTicker(func() {
		if current, err := measureClock(ctx, l.coordinator); err == nil {
			tracker.addMeasurement(current)
		}
	})
	stopReporting := l.reportReplay(options.Progress, func() string { return "" })
	err := l.replay(ctx)
	stopReporting()
	stopTracking()
	if err != nil {
		return err
	}
	l.Log = tracker.correctLog(l.Log, time.Now())
	record := l.finishRecord(l.clock.RunID)
	record.SkippedRequestCount = int64(max(skippedCount-warmUpCount, 0))
	if err := l.writeDiagnostics(options.DiagnosticsDirectory); err != nil {
		options.Progress.Printf("the diagnostics are incomplete: %v", err)
	}
	return writeRecord(path, l.workload, loadRole, func(encoder *gob.Encoder) error { return errors.Join(encoder.Encode(record), l.Log.Encode(encoder)) })
}
