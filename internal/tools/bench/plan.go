package bench

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/scenario"
)

const (
	// followUpInterval is the mean number of writes per session probe, while another region also has demand.
	followUpInterval = 2
	noRegion         = -1
	// maxPlannedRequests bounds the memory of one load generator to about 20 GB.
	maxPlannedRequests = 200_000_000
)

// demandRow is a replayed row of demand.csv. Its times are real offsets from replay_start.
type demandRow struct {
	start, end            time.Duration
	readCount, writeCount int64
	// arrivalStart and arrivalEnd delimit the arrival reads of the latest arrival of this shard in this region.
	arrivalStart, arrivalEnd time.Duration
	shard, replayNumber      uint32
	region                   uint8
	isFirstArrival           bool
}

// request is one scheduled request and, after the replay, its result. It has no pointers and takes 32 bytes.
type request struct {
	scheduled          time.Duration
	rowIndex, keyIndex uint32
	// lagMicros runs from the scheduled time to the call, and latencyMicros from the scheduled time to the reply.
	lagMicros, latencyMicros uint32
	// errorNumber is 0, or identifies a text of the errorTable.
	errorNumber uint16
	nodeIndex   int16
	kind        history.Kind
	// followUpRegion is the region in which the same session reads the key after this write, or noRegion.
	followUpRegion int8
	// isFirstRead marks the first read of an arrival.
	isFirstRead bool
}

func (r *request) lag() time.Duration     { return time.Duration(r.lagMicros) * time.Microsecond }
func (r *request) latency() time.Duration { return time.Duration(r.latencyMicros) * time.Microsecond }

// plan is the schedule of one share.
type plan struct {
	// rows holds the replayed rows of the workload's shards, from all regions.
	rows []demandRow
	// requests is sorted by scheduled time.
	requests []request
	// isMultiRegion tells for each shard whether it has measured demand from more than one region.
	isMultiRegion []bool
}

func (p *plan) findKey(scheduled *request) history.Key {
	return history.Key{Shard: p.rows[scheduled.rowIndex].shard, Index: scheduled.keyIndex}
}

// buildPlan schedules a share. A row's requests depend only on the scenario, so all splits give the same load.
func buildPlan(w *Workload, share Share) (*plan, error) {
	if err := share.validate(w.Regions); err != nil {
		return nil, err
	}
	p, err := readRows(w)
	if err != nil {
		return nil, err
	}
	generator := requestGenerator{workload: w, plan: p, keys: newZipfTable(w), rowsByShard: make([][]uint32, len(w.Shards))}
	var ownRows []uint32
	var requestCount int64
	for index, row := range p.rows {
		generator.rowsByShard[row.shard] = append(generator.rowsByShard[row.shard], uint32(index))
		if share.includes(w.Regions[row.region], &w.shards[row.shard]) {
			ownRows = append(ownRows, uint32(index))
			requestCount += min(row.readCount, maxPlannedRequests+1) + min(row.writeCount, maxPlannedRequests+1)
		}
	}
	if requestCount > maxPlannedRequests {
		return nil, fmt.Errorf("the share has over %d requests: divide it among load processes", maxPlannedRequests)
	}
	p.requests = make([]request, 0, requestCount)
	for _, rowIndex := range ownRows {
		generator.scheduleRow(rowIndex)
	}
	slices.SortFunc(p.requests, func(a, b request) int { return cmp.Compare(a.scheduled, b.scheduled) })
	p.markFirstReads()
	return p, nil
}

func (p *plan) isArrivalRead(scheduled *request) bool {
	return !scheduled.kind.IsWrite() && scheduled.scheduled < p.rows[scheduled.rowIndex].arrivalEnd
}

func (p *plan) markFirstReads() {
	type arrivalID struct {
		shard  uint32
		region uint8
		start  time.Duration
	}
	hasRead := map[arrivalID]bool{}
	for index := range p.requests {
		if scheduled := &p.requests[index]; p.isArrivalRead(scheduled) {
			row := &p.rows[scheduled.rowIndex]
			id := arrivalID{row.shard, row.region, row.arrivalStart}
			scheduled.isFirstRead, hasRead[id] = !hasRead[id], true
		}
	}
}

// readRows returns a plan without requests.
func readRows(w *Workload) (*plan, error) {
	p := &plan{isMultiRegion: make([]bool, len(w.Shards))}
	detectors := make([]scenario.ArrivalDetector, len(w.Shards))
	measuredRegions := make([]string, len(w.Shards))
	return p, w.visitDemand(nil, func(row *indexedRow) error {
		shard, region := row.shard, row.region
		latest, _ := detectors[shard].ObserveRow(region, row.Start, row.End())
		if !w.isReplayed(&row.Row) {
			return nil
		}
		p.rows = append(p.rows, demandRow{
			start: w.ToRealOffset(row.Start), end: w.ToRealOffset(row.End()), readCount: row.Reads, writeCount: row.Writes,
			arrivalStart: w.ToRealOffset(latest.Start), arrivalEnd: w.ToRealOffset(latest.Start.Add(scenario.ArrivalWindow)),
			isFirstArrival: latest.IsFirst, shard: uint32(shard), replayNumber: row.replayNumber, region: uint8(region),
		})
		if row.End().After(w.MeasureStart) {
			measuredRegions[shard] = cmp.Or(measuredRegions[shard], w.Regions[region])
			p.isMultiRegion[shard] = p.isMultiRegion[shard] || measuredRegions[shard] != row.Region
		}
		return nil
	})
}

type requestGenerator struct {
	workload    *Workload
	plan        *plan
	keys        loadgen.ZipfTable
	rowsByShard [][]uint32
}

func (g *requestGenerator) scheduleRow(rowIndex uint32) {
	w, row := g.workload, &g.plan.rows[rowIndex]
	random := rand.New(rand.NewPCG(uint64(w.Seed), uint64(row.replayNumber)))
	replayDuration := w.ReplayDuration()
	for number := range row.readCount + row.writeCount {
		next := request{rowIndex: rowIndex, followUpRegion: noRegion}
		next.scheduled = row.start + time.Duration(random.Float64()*float64(row.end-row.start))
		stringKind, streamKind, streamShare := history.Get, history.ReadTail, w.StreamReadShare
		if number >= row.readCount {
			stringKind, streamKind, streamShare = history.Set, history.Append, w.StreamWriteShare
			if random.IntN(followUpInterval) == 0 {
				next.followUpRegion = g.findOtherActiveRegion(row, next.scheduled)
			}
		}
		if random.Float64() < streamShare {
			next.kind, next.keyIndex = streamKind, g.keys.DrawIndex(random, loadgen.StreamCount)
		} else {
			next.kind, next.keyIndex = stringKind, loadgen.StreamCount+g.keys.DrawIndex(random, w.shards[row.shard].StringCount)
		}
		if next.scheduled < replayDuration {
			g.plan.requests = append(g.plan.requests, next)
		}
	}
}

// findOtherActiveRegion returns another region with demand for the row's shard at offset. A probe from there tests
// the overlap of two leases, and shows the planner no region that the scenario does not.
func (g *requestGenerator) findOtherActiveRegion(row *demandRow, offset time.Duration) int8 {
	for _, index := range g.rowsByShard[row.shard] {
		if other := &g.plan.rows[index]; other.region != row.region && other.start <= offset && offset < other.end {
			return int8(other.region)
		}
	}
	return noRegion
}

func newZipfTable(w *Workload) loadgen.ZipfTable {
	length := loadgen.StreamCount
	for _, shard := range w.shards {
		length = max(length, shard.StringCount)
	}
	table := make(loadgen.ZipfTable, 0, length)
	for rank := range length {
		table.AddRank(rank, w.KeyZipf)
	}
	return table
}
