package bench

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"sunkv/internal/arrival"
	"sunkv/internal/bench/respclient"
	"sunkv/internal/cluster"
	"sunkv/internal/history"
)

const (
	// tailLength is the COUNT of a replayed XREVRANGE.
	tailLength = 10
	// followUpInterval is the mean number of writes per session probe, while another region also has demand.
	followUpInterval = 2
	noRegion         = -1
	maxPartCount     = 1 << 16
	// maxPlannedRequests bounds the memory of one load generator to about 20 GB.
	maxPlannedRequests = 200_000_000
)

// Share selects the demand that one load generator replays. The zero value selects all of it.
type Share struct {
	// Region is the only region whose demand is selected, or empty for all regions.
	Region string
	// PartIndex selects one of PartCount disjoint sets of shards. A PartCount of 0 means 1.
	PartIndex, PartCount int
	// slots, if set, selects the part's shards by their slot instead of by their index.
	slots *[cluster.SlotCount]bool
}

// FindNodeShare returns the demand that the named node serves now. A load process beside each node then needs no
// network within a region.
func FindNodeShare(target *Target, name string) (Share, error) {
	index := slices.IndexFunc(target.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return Share{}, fmt.Errorf("node %q is not in the cluster's file", name)
	}
	own := target.Nodes[index]
	share := Share{Region: own.Region, slots: new([cluster.SlotCount]bool)}
	for _, node := range target.Nodes {
		if node.Name == name {
			share.PartIndex = share.PartCount
		}
		if node.Region == own.Region {
			share.PartCount++
		}
	}
	region := respclient.Connect([]string{own.ClientAddress})
	defer region.Close()
	for slot := range share.slots {
		share.slots[slot] = region.FindAddress(uint16(slot)) == own.ClientAddress
	}
	if !slices.Contains(share.slots[:], true) || share.PartCount > 1 && !slices.Contains(share.slots[:], false) {
		return Share{}, fmt.Errorf("CLUSTER SLOTS at %s gives node %s no slot or all slots: expected a healthy region of %d nodes", own.ClientAddress, name, share.PartCount)
	}
	return share, nil
}

func (s Share) validate(regions []string) error {
	if s.Region != "" && !slices.Contains(regions, s.Region) {
		return fmt.Errorf("region %q is not one of the scenario's regions %v", s.Region, regions)
	}
	if s.PartIndex < 0 || s.PartIndex >= max(s.PartCount, 1) || s.PartCount < 0 || s.PartCount > maxPartCount {
		return fmt.Errorf("part %d of %d: expected a part from 1 to a count of at most %d", s.PartIndex+1, s.PartCount, maxPartCount)
	}
	return nil
}

func (s Share) includesRegion(region string) bool { return s.Region == "" || s.Region == region }

func (s Share) includesShard(shard int, slot uint16) bool {
	if s.slots != nil {
		return s.slots[slot]
	}
	return shard%max(s.PartCount, 1) == s.PartIndex
}

// demandRow is a replayed row of demand.csv. Its times are real offsets from replay_start.
type demandRow struct {
	start, end            time.Duration
	readCount, writeCount int64
	// arrivalStart and arrivalEnd delimit the arrival reads of the latest arrival of this shard in this region.
	arrivalStart, arrivalEnd time.Duration
	shard                    uint32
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
}

func (r *request) lag() time.Duration     { return time.Duration(r.lagMicros) * time.Microsecond }
func (r *request) latency() time.Duration { return time.Duration(r.latencyMicros) * time.Microsecond }

// plan is the schedule of one share.
type plan struct {
	// rows holds the replayed rows of all shares.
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
		if share.includesRegion(w.Regions[row.region]) && share.includesShard(int(row.shard), w.shards[row.shard].slot) {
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
	return p, nil
}

// readRows returns a plan without requests.
func readRows(w *Workload) (*plan, error) {
	p := &plan{isMultiRegion: make([]bool, len(w.Shards))}
	detectors := make([]arrival.Detector, len(w.Shards))
	measuredRegions := make([]string, len(w.Shards))
	for row, err := range w.ReadDemand() {
		if err != nil {
			return nil, err
		}
		shard, _ := w.ShardIndex(row.Shard)
		region := slices.Index(w.Regions, row.Region)
		latest, _ := detectors[shard].ObserveRow(region, row.Start, row.End())
		if row.Start.Before(w.ReplayStart) || !row.Start.Before(w.ReplayEnd) || row.Reads+row.Writes == 0 {
			continue
		}
		p.rows = append(p.rows, demandRow{
			start: w.ToRealOffset(row.Start), end: w.ToRealOffset(row.End()), readCount: row.Reads, writeCount: row.Writes,
			arrivalStart: w.ToRealOffset(latest.Start), arrivalEnd: w.ToRealOffset(latest.Start.Add(arrival.Window)),
			isFirstArrival: latest.IsFirst, shard: uint32(shard), region: uint8(region),
		})
		if row.End().After(w.MeasureStart) {
			measuredRegions[shard] = cmp.Or(measuredRegions[shard], w.Regions[region])
			p.isMultiRegion[shard] = p.isMultiRegion[shard] || measuredRegions[shard] != row.Region
		}
	}
	return p, nil
}

type requestGenerator struct {
	workload    *Workload
	plan        *plan
	keys        zipfTable
	rowsByShard [][]uint32
}

func (g *requestGenerator) scheduleRow(rowIndex uint32) {
	w, row := g.workload, &g.plan.rows[rowIndex]
	random := rand.New(rand.NewPCG(uint64(w.Seed), uint64(rowIndex)))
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
			next.kind, next.keyIndex = streamKind, g.keys.drawRank(random, streamCount)
		} else {
			next.kind, next.keyIndex = stringKind, streamCount+g.keys.drawRank(random, w.shards[row.shard].stringCount)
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

// zipfTable holds the cumulative weights of ranks, for any key count up to its length. Unlike rand.Zipf, it supports
// exponents of 1 and below.
type zipfTable []float64

func newZipfTable(w *Workload) zipfTable {
	length := streamCount
	for _, shard := range w.shards {
		length = max(length, shard.stringCount)
	}
	table := make(zipfTable, length)
	total := 0.0
	for rank := range table {
		total += math.Pow(float64(rank+1), -w.KeyZipf)
		table[rank] = total
	}
	return table
}

func (t zipfTable) drawRank(random *rand.Rand, keyCount int) uint32 {
	rank, _ := slices.BinarySearch(t[:keyCount], random.Float64()*t[keyCount-1])
	return uint32(rank)
}
