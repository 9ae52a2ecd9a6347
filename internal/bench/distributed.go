package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"time"

	"sunkv/internal/bench/respclient"
	"sunkv/internal/history"
)

// Coordinate starts the replay on a prepared cluster after startDelay, serves the replay's clock to load processes on
// clockListener, samples the nodes, and writes its record to recordPath.
func Coordinate(ctx context.Context, w *Workload, target *Target, clockListener net.Listener, startDelay time.Duration, recordPath string, options Options) error {
	if err := target.checkFaultSupport(w); err != nil {
		return err
	}
	return writeRecord(recordPath, w, coordinatorRole, func(encoder *gob.Encoder) error {
		c, err := startCoordinator(ctx, w, target, options.Policy, startDelay, options.Progress)
		if err != nil {
			return err
		}
		defer serveClock(clockListener, c.record.RunID, c.origin)()
		defer startTicker(func() {
			options.Progress.Printf("replay time %v%s", time.Since(c.origin).Round(time.Second), c.describeProgress())
		})()
		if err := c.run(ctx); err != nil {
			return err
		}
		// The load processes measure the clock until their last reply.
		if err := sleepUntil(ctx, time.Now().Add(respclient.RequestTimeout)); err != nil {
			return err
		}
		return encoder.Encode(&c.record)
	})
}

// GenerateLoad replays share on the clock of the coordinator at clockAddress, and writes its record to recordPath.
func GenerateLoad(ctx context.Context, w *Workload, target *Target, share Share, clockAddress, recordPath string, options Options) error {
	schedule, err := buildPlan(w, share)
	if err != nil {
		return err
	}
	return writeRecord(recordPath, w, loadRole, func(encoder *gob.Encoder) error {
		g, err := connectGenerator(w, target, share, schedule)
		if err != nil {
			return err
		}
		defer g.close()
		options.Progress.Printf("planned %d requests; waiting for the coordinator at %s", len(schedule.requests), clockAddress)
		runID, err := g.replayOnRemoteClock(ctx, clockAddress, options.Progress)
		if err != nil {
			return err
		}
		record, err := g.finishRecord(runID, options.DiagnosticsDirectory)
		if err != nil {
			return err
		}
		return errors.Join(encoder.Encode(record), g.log.Encode(encoder))
	})
}

func (g *generator) replayOnRemoteClock(ctx context.Context, clockAddress string, progress *Progress) (runID int64, err error) {
	var clock clockEstimate
	err = retryRequest(ctx, func(error) bool { return true }, func(int) (err error) {
		clock, err = measureClock(ctx, clockAddress)
		return err
	})
	if err != nil {
		return 0, err
	}
	if lateness := time.Since(clock.origin); lateness > 0 {
		return 0, fmt.Errorf("the replay started %v before this process was ready: raise the coordinator's --start-delay", lateness)
	}
	g.origin = clock.origin
	progress.Printf("the replay starts in %v; the clock offset is known to %v", time.Until(g.origin).Round(time.Second), clock.uncertainty)
	stopTracking := trackClock(ctx, clockAddress, clock)
	defer g.reportReplay(progress, func() string { return "" })()
	err = g.replay(ctx)
	g.log.Uncertainty = stopTracking()
	return clock.runID, err
}

// MergeRecords reads the records of the coordinator and of all load processes, makes the final reads on target, and
// checks the merged history. An error means that it could not finish; Report.Err tells whether the answers were right.
func MergeRecords(ctx context.Context, w *Workload, target *Target, recordPaths []string, options Options) (*Report, error) {
	records := recordSet{workload: w, checkedShardCount: options.CheckedShardCount}
	for _, path := range recordPaths {
		if err := readRecord(path, w, records.decodeRecord); err != nil {
			return nil, err
		}
	}
	if err := records.validate(); err != nil {
		return nil, err
	}
	c, err := connectClient(w, target)
	if err != nil {
		return nil, err
	}
	defer c.close()
	report := buildReport(w, records.observed, records.loads)
	return report, report.checkHistory(ctx, c, records.logs, records.isChecked, records.loads[0].IsMultiRegion, options.Progress)
}

// recordSet collects the records of one run.
type recordSet struct {
	workload          *Workload
	checkedShardCount int
	isChecked         []bool
	observed          *clusterRecord
	loads             []*loadRecord
	logs              []*history.Log
}

func (s *recordSet) decodeRecord(role string, decoder *gob.Decoder) error {
	if role == coordinatorRole {
		if s.observed != nil {
			return errors.New("it is a second record of a coordinator")
		}
		return decoder.Decode(&s.observed)
	}
	var load loadRecord
	if err := decoder.Decode(&load); err != nil {
		return err
	}
	if s.isChecked == nil {
		s.isChecked = selectShards(s.workload, load.IsMultiRegion, s.checkedShardCount)
	}
	log, err := history.DecodeLog(decoder, func(key history.Key) bool { return s.isChecked[key.Shard] })
	s.loads, s.logs = append(s.loads, &load), append(s.logs, log)
	return err
}

// validate requires each share exactly once. A missing one would lower the load, and its writes would look corrupt.
func (s *recordSet) validate() error {
	if s.observed == nil {
		return errors.New("the coordinator's record is missing")
	}
	for _, region := range s.workload.Regions {
		partCount, parts := 1, map[int]bool{}
		for _, load := range s.loads {
			if load.RunID != s.observed.RunID {
				return fmt.Errorf("the record of region %q, part %d is from another run than the coordinator's", load.Share.Region, load.Share.PartIndex+1)
			}
			if !load.Share.includesRegion(region) {
				continue
			}
			if parts[load.Share.PartIndex] || len(parts) > 0 && max(load.Share.PartCount, 1) != partCount {
				return fmt.Errorf("part %d of %d overlaps another record of region %s", load.Share.PartIndex+1, max(load.Share.PartCount, 1), region)
			}
			partCount, parts[load.Share.PartIndex] = max(load.Share.PartCount, 1), true
		}
		if len(parts) != partCount {
			return fmt.Errorf("region %s has records for %d of its %d parts", region, len(parts), partCount)
		}
	}
	return nil
}
