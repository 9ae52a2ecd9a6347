package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/topology"
)

// MergeRecords reads the records in recordDirectory, makes the final reads on target, and checks the merged history.
// An error means that it could not finish; Report.Err tells whether the answers were right.
func MergeRecords(ctx context.Context, w *Workload, target *Target, recordDirectory string, options Options) (*Report, error) {
	paths, err := listRecords(recordDirectory)
	if err != nil {
		return nil, err
	}
	if w, err = w.selectSlots(nil); err != nil {
		return nil, err
	}
	records := recordSet{workload: w}
	err = loadgen.RunTasks(ctx, options.Progress, "reading records", paths, runtime.GOMAXPROCS(0), func(_ context.Context, path string) error {
		return readRecord(path, w, records.decodeRecord)
	})
	if err != nil {
		return nil, err
	}
	c, err := connectClient(w, target)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return records.buildCheckedReport(ctx, c.Client, options.Progress)
}

// recordSet collects the records of one run. Its workload has all shards, so that a shard's number is its index.
type recordSet struct {
	workload *Workload
	mutex    sync.Mutex
	observed *clusterRecord
	loads    []*loadRecord
	logs     []*history.Log
}

func (s *recordSet) decodeRecord(role string, decoder *gob.Decoder) error {
	if role == coordinatorRole {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.observed != nil {
			return errors.New("it is a second record of a coordinator")
		}
		return decoder.Decode(&s.observed)
	}
	var load loadRecord
	if err := decoder.Decode(&load); err != nil {
		return err
	}
	log, err := history.DecodeLog(decoder)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loads, s.logs = append(s.loads, &load), append(s.logs, log)
	return err
}

// buildCheckedReport fails if the records are inconsistent, or ctx ends.
func (s *recordSet) buildCheckedReport(ctx context.Context, c *loadgen.Client, progress *loadgen.Progress) (*Report, error) {
	w := s.workload
	missing, err := s.findMissingShares()
	if err != nil {
		return nil, err
	}
	slices.SortFunc(s.loads, func(a, b *loadRecord) int {
		return cmp.Or(cmp.Compare(a.Share.Region, b.Share.Region), cmp.Compare(a.Share.PartIndex, b.Share.PartIndex))
	})
	report := buildReport(w, s.observed, s.loads)
	for _, share := range missing {
		report.MissingShares = append(report.MissingShares, share.formatName())
	}
	report.MisassignedSlotCount = s.countMisassignedSlots(missing)
	isChecked, isMultiRegion := make([]bool, len(w.shards)), make([]bool, len(w.shards))
	for _, load := range s.loads {
		for _, shard := range load.RecordedShards {
			isChecked[shard.Number], isMultiRegion[shard.Number] = true, shard.IsMultiRegion
		}
	}
	err = s.visitUnrecordedWrites(missing, func(shard int) {
		if isChecked[shard] {
			isChecked[shard] = false
			report.Check.ExcludedShardCount++
		}
	})
	if err != nil {
		return nil, err
	}
	if report.Check.ExcludedShardCount > 0 {
		for index, log := range s.logs {
			s.logs[index] = filterLog(log, isChecked)
		}
	}
	return report, report.checkHistory(ctx, w, c, s.logs, isChecked, isMultiRegion, progress)
}

// findMissingShares returns the parts without a record, and fails if the records overlap or are from several runs.
func (s *recordSet) findMissingShares() (missing []Share, err error) {
	if s.observed == nil || len(s.loads) == 0 {
		return nil, errors.New("expected the coordinator's record and at least one of a load process")
	}
	for _, region := range s.workload.Regions {
		partCount, parts := 1, map[int]bool{}
		if s.loads[0].Share.Slots != nil {
			partCount = len((&Target{Nodes: s.observed.Nodes}).listRegionNodes(region))
		}
		for _, load := range s.loads {
			if load.RunID != s.observed.RunID {
				return nil, fmt.Errorf("the record of share %s is from another run than the coordinator's", load.Share.formatName())
			}
			if !load.Share.includesRegion(region) {
				continue
			}
			for _, part := range load.Share.listParts() {
				if parts[part] || len(parts) > 0 && load.Share.countParts() != partCount {
					return nil, fmt.Errorf("part %d of %d overlaps another record of region %s", part+1, load.Share.countParts(), region)
				}
				partCount, parts[part] = load.Share.countParts(), true
			}
		}
		for index := range partCount {
			if !parts[index] {
				missing = append(missing, Share{Region: region, PartIndex: index, PartCount: partCount})
			}
		}
	}
	return missing, nil
}

// countMisassignedSlots finds the effect of a slot map that changed while the load processes were starting.
func (s *recordSet) countMisassignedSlots(missing []Share) (slotCount int) {
	for _, region := range s.workload.Regions {
		loads := slices.DeleteFunc(slices.Clone(s.loads), func(load *loadRecord) bool { return load.Share.Region != region || load.Share.Slots == nil })
		isComplete := len(loads) > 0 && !slices.ContainsFunc(missing, func(share Share) bool { return share.Region == region })
		for slot := range topology.SlotCount {
			loadCount := 0
			for _, load := range loads {
				if load.Share.Slots[slot] {
					loadCount++
				}
			}
			if loadCount > 1 || loadCount == 0 && isComplete {
				slotCount++
			}
		}
	}
	return slotCount
}

// visitUnrecordedWrites calls visit for each shard that a missing share may have written. Those values would look
// corrupt to the checker. A shard that such a share only read has a complete history of writes.
func (s *recordSet) visitUnrecordedWrites(missing []Share, visit func(shard int)) error {
	if len(missing) == 0 {
		return nil
	}
	w, suspectSlots, sharesByRegion := s.workload, newEmptySlotSet(), map[string][]Share{}
	for _, absent := range missing {
		if absent.PartIndex == 0 {
			for _, canary := range w.listWrittenCanaries(slices.Index(w.Regions, absent.Region)) {
				visit(len(w.Shards) + canary)
			}
		}
		sharesByRegion[absent.Region] = nil
	}
	for region := range sharesByRegion {
		for _, load := range s.loads {
			if load.Share.includesRegion(region) {
				sharesByRegion[region] = append(sharesByRegion[region], load.Share)
			}
		}
		for slot := range suspectSlots {
			hasSlot := func(share Share) bool { return share.Slots != nil && share.Slots[slot] }
			suspectSlots[slot] = suspectSlots[slot] || !slices.ContainsFunc(sharesByRegion[region], hasSlot)
		}
	}
	return w.visitDemand(suspectSlots, func(row *indexedRow) error {
		shares, isIncomplete := sharesByRegion[row.Region]
		includesRow := func(share Share) bool { return share.includes(row.Region, &w.shards[row.shard]) }
		if isIncomplete && row.Writes > 0 && w.isReplayed(&row.Row) && !slices.ContainsFunc(shares, includesRow) {
			visit(row.shard)
		}
		return nil
	})
}
