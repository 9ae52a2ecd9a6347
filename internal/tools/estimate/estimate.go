// Package estimate replays a scenario through the real forecaster and planner, without a cluster, and estimates the
// metrics in seconds. It models each protocol step as a number of round trips. It leaves out CPU and queues on links,
// so it is optimistic.
package estimate

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/placement/forecast"
	"sunkv/internal/placement/planner"
	"sunkv/internal/tools/scenario"
)

// partitionCount is the number of independent groups of shards, which run concurrently.
const partitionCount = 4

// Options configure Run.
type Options struct {
	Policy planner.Policy
	Tuning planner.Tuning
	// HasBoundedClocks is the cluster setting that gives writes visibility times.
	HasBoundedClocks bool
	// DiscardCopies deletes the data of a removed voter, which saves its disk space. It is off because a cluster retains such
	// copies, without which it would stage 44 times the bytes. Turn it on only to measure that: see journal/planner.md.
	DiscardCopies bool
}

// request is one replayed request.
type request struct {
	// at is the scenario time since the start of the replay.
	at      time.Duration
	shard   *shardState
	region  uint8
	isWrite bool
	// arrivalNumber identifies the arrival within whose window the request falls, or is 0.
	arrivalNumber int32
}

// Run estimates the metrics of a scenario.
func Run(ctx context.Context, source *scenario.Scenario, options Options) (*Report, error) {
	partitions := make([]*partition, partitionCount)
	for index := range partitions {
		partitions[index] = newPartition(source, options)
	}
	shards := make([]*shardState, len(source.Shards))
	for index, shard := range source.Shards {
		shards[index] = partitions[index%partitionCount].addShard(shard)
	}
	if err := loadDemand(source, shards); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range partitions {
		group.Go(func() error { return part.replay(ctx) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return createReport(source, shards), nil
}

// loadDemand imports the history and the hints, and turns the other rows into requests.
func loadDemand(source *scenario.Scenario, shards []*shardState) error {
	random := rand.New(rand.NewPCG(uint64(source.Seed), 0))
	for row, err := range source.ReadDemand() {
		if err != nil {
			return err
		}
		index, _ := source.ShardIndex(row.Shard)
		shard, region := shards[index], slices.Index(source.Regions, row.Region)
		latest, _ := shard.arrivals.ObserveRow(region, row.Start, row.End())
		if row.Start.Before(source.ReplayStart) {
			sample := forecast.Sample{Start: row.Start, Duration: row.Duration, Reads: float64(row.Reads), Writes: float64(row.Writes)}
			shard.ensureTracker(region).Model.ImportHistory(&shard.partition.regions[region], sample)
		} else {
			shard.addRequests(random, row, region, latest)
		}
	}
	for _, hint := range source.Hints {
		index, _ := source.ShardIndex(hint.Shard)
		shards[index].ensureTracker(slices.Index(source.Regions, hint.Region)).Model.AddHints(source.ReplayStart, hint.ToForecast())
	}
	return nil
}

func (s *shardState) addRequests(random *rand.Rand, row demandcsv.Row, region int, latest scenario.Arrival) {
	part := s.partition
	for index := range row.Reads + row.Writes {
		instant := row.Start.Add(time.Duration(random.Int64N(int64(row.Duration))))
		added := request{at: instant.Sub(part.source.ReplayStart), shard: s, region: uint8(region), isWrite: index < row.Writes}
		if instant.Sub(latest.Start) < scenario.ArrivalWindow {
			added.arrivalNumber = int32(latest.Start.Unix() / 60)
		}
		if instant.Before(part.source.ReplayEnd) {
			part.requests = append(part.requests, added)
		}
	}
}

func sortRequests(requests []request) {
	slices.SortFunc(requests, func(a, b request) int { return cmp.Compare(a.at, b.at) })
}
