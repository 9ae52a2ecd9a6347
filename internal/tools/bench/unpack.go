package bench

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/scenario"
	"sunkv/internal/topology"
)

// packReader reads the file that Pack wrote.
type packReader struct {
	packHeader
	path                  string
	headerEnd, totalBytes int64
}

// openPack returns nil if the scenario in directory is not packed.
func openPack(directory string) (*packReader, error) {
	p := &packReader{path: filepath.Join(directory, packFileName)}
	file, err := os.Open(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var headerBytes int64
	if err := binary.Read(file, binary.BigEndian, &headerBytes); err != nil {
		return nil, fmt.Errorf("read %s: %w", p.path, err)
	}
	p.headerEnd, p.totalBytes = 8+headerBytes, info.Size()
	if err := p.decodeRange(file, 8, p.headerEnd, &p.packHeader); err != nil {
		return nil, err
	}
	if len(p.Offsets) != 2*topology.SlotCount+1 || p.headerEnd+p.Offsets[2*topology.SlotCount] != p.totalBytes {
		return nil, fmt.Errorf("%s is truncated or corrupt: its header does not describe its %d bytes", p.path, p.totalBytes)
	}
	return p, nil
}

func (p *packReader) decodeRange(file *os.File, start, end int64, value any) error {
	if end < start || end > p.totalBytes {
		return fmt.Errorf("%s is truncated or corrupt: it has no bytes %d to %d", p.path, start, end)
	}
	content := make([]byte, end-start)
	_, err := file.ReadAt(content, start)
	if err == nil {
		content, err = sectionDecoder().DecodeAll(content, nil)
	}
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(content)).Decode(value)
	}
	if err != nil {
		return fmt.Errorf("decode bytes %d to %d of %s: %w", start, end, p.path, err)
	}
	return nil
}

// visitSlots calls visit with the shards of each slot that is included. Their rows are empty unless needsRows is set.
func (p *packReader) visitSlots(isIncluded func(slot uint16) bool, needsRows bool, visit func([]packedShard, *packedRows) error) error {
	file, err := os.Open(p.path)
	if err != nil {
		return err
	}
	defer file.Close()
	decodeSection := func(index uint16, value any) error {
		return p.decodeRange(file, p.headerEnd+p.Offsets[index], p.headerEnd+p.Offsets[index+1], value)
	}
	for slot := uint16(0); slot < topology.SlotCount && err == nil; slot++ {
		if !isIncluded(slot) || p.Offsets[2*slot] == p.Offsets[2*slot+1] {
			continue
		}
		var shards []packedShard
		var columns packedRows
		if err = decodeSection(2*slot, &shards); err == nil && needsRows {
			err = decodeSection(2*slot+1, &columns)
		}
		if err == nil {
			err = visit(shards, &columns)
		}
	}
	return err
}

// selectSlots returns a workload that has at least the shards of slots, in the order of their numbers.
func (w *Workload) selectSlots(slots slotSet) (*Workload, error) {
	if w.pack == nil {
		return w, nil
	}
	var shards []packedShard
	err := w.pack.visitSlots(slots.contains, false, func(added []packedShard, _ *packedRows) error {
		shards = append(shards, added...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(shards, func(a, b packedShard) int { return cmp.Compare(a.Number, b.Number) })
	selected := &Workload{
		Scenario: &scenario.Scenario{Config: w.Config, Directory: w.Directory, Hints: w.Hints, Faults: w.Faults},
		pack:     w.pack, packedSlots: slots, shardCount: w.shardCount, dataBytes: w.dataBytes, nearestRoundTrips: w.nearestRoundTrips,
	}
	for _, shard := range shards {
		selected.Shards, selected.checkRanks = append(selected.Shards, shard.Shard), append(selected.checkRanks, shard.CheckRank)
		selected.addScenarioShard(shard.Shard, shard.Number)
	}
	selected.shards = append(selected.shards, w.listCanaries()...)
	return selected, nil
}

func (w *Workload) visitPackedDemand(slots slotSet, visit func(*indexedRow) error) error {
	isIncluded := func(slot uint16) bool { return slots.contains(slot) && w.packedSlots.contains(slot) }
	return w.pack.visitSlots(isIncluded, true, func(shards []packedShard, columns *packedRows) error {
		index, replayNumbers := 0, columns.ReplayNumbers
		for position, shard := range shards {
			row := indexedRow{Row: demandcsv.Row{Start: w.ReplayStart, Shard: shard.Name}}
			row.shard, _ = slices.BinarySearchFunc(w.shards, shard.Number, func(layout loadgen.Shard, number uint32) int { return cmp.Compare(layout.Number, number) })
			for end := index + int(columns.RowCounts[position]); index < end; index++ {
				row.Start = row.Start.Add(time.Duration(columns.StartDeltas[index]) * w.pack.TimeUnit)
				row.Duration = time.Duration(columns.Durations[index]) * w.pack.TimeUnit
				row.region, row.Region = int(columns.Regions[index]), w.Regions[columns.Regions[index]]
				row.Reads, row.Writes = int64(columns.Reads[index]), int64(columns.Writes[index])
				if !row.Start.Before(w.ReplayStart) {
					row.replayNumber, replayNumbers = replayNumbers[0], replayNumbers[1:]
				}
				if err := visit(&row); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
