package controller

import (
	"math"
	"slices"

	"sunkv/internal/placement/planner"
	"sunkv/internal/shard"
)

// A second holder is a substitute learner that exists before any failure. Each node gives them to the shards that it
// leads, in order of their expected reads per byte in a region, up to topology.Settings.SecondHolderShare.

const (
	// A rank is the logarithm of the expected reads per byte, in steps of 1/ranksPerDoubling from minReadsPerByte on.
	rankCount        = 160
	ranksPerDoubling = 4
	minReadsPerByte  = 1e-8
	// rankHysteresis is added to the rank of a second holder that exists.
	rankHysteresis = ranksPerDoubling
	// minRankedBytes stands for the memory and the messages of a replica of any size.
	minRankedBytes = 64 << 10
)

// holderRanking is a histogram of the bytes that second holders of each rank would take.
type holderRanking struct {
	bytesByRank [rankCount]int64
	// admittedRankCount is the number of highest ranks that fit.
	admittedRankCount int
}

// shardRanks is one shard's contribution to a holderRanking.
type shardRanks struct {
	sizeBytes int64
	ranks     []uint8
	// localRank is that of the leader's region, without hysteresis.
	localRank int
}

func computeRank(expectedReads float64, sizeBytes int64) int {
	readsPerByte := max(expectedReads/float64(max(sizeBytes, minRankedBytes)), minReadsPerByte)
	return int(min(ranksPerDoubling*math.Log2(readsPerByte/minReadsPerByte), rankCount-1-rankHysteresis))
}

func (r *holderRanking) removeShard(removed *shardRanks) {
	for _, rank := range removed.ranks {
		r.bytesByRank[rank] -= removed.sizeBytes
	}
	removed.ranks = removed.ranks[:0]
}

// selectSecondHolders ranks the shard in each region with a replica, and returns those that get a second holder.
func (s *Service) selectSecondHolders(current *reconcileState) (selected planner.RegionSet) {
	led, input := current.led, &current.input
	s.ranking.removeShard(&led.ranks)
	if !s.view.hasSecondHolders {
		return 0
	}
	led.ranks.sizeBytes = int64(max(current.status.UserBytes, minRankedBytes))
	for region := range input.Members().All() {
		name := s.view.regions[region]
		rank := computeRank(led.subscription.EstimateReads(name, input.Now), led.ranks.sizeBytes)
		if region == input.Leader {
			led.ranks.localRank = rank
		}
		node := s.config.Topology.SlotSubstitute(name, led.slot)
		if rank == 0 || node == 0 {
			continue
		}
		if current.status.Config.FindNode(node) != nil || led.findStage(node) != nil {
			rank += rankHysteresis
		}
		led.ranks.ranks = append(led.ranks.ranks, uint8(rank))
		s.ranking.bytesByRank[rank] += led.ranks.sizeBytes
		if rank >= rankCount-s.ranking.admittedRankCount {
			selected = selected.With(region)
		}
	}
	return selected
}

// hasStaleRank reports whether the demand in this node's region has doubled or halved since the shard was ranked.
func (s *Service) hasStaleRank(led *ledShard) bool {
	if !s.view.hasSecondHolders {
		return false
	}
	rank := computeRank(led.subscription.EstimateReads(s.self.Region, s.config.Clock.Now()), led.ranks.sizeBytes)
	return max(rank-led.ranks.localRank, led.ranks.localRank-rank) >= ranksPerDoubling
}

// pollRanking admits the ranks that fit, and plans the shards that this concerns.
func (s *Service) pollRanking() {
	settings := s.config.Topology.Settings()
	if isEnabled := settings.SecondHolderShare > 0 && settings.MaxCopies == 0; isEnabled != s.view.hasSecondHolders {
		s.view.hasSecondHolders = isEnabled
		s.requestReview()
	}
	freeBytes, admittedCount := int64(settings.SecondHolderShare*float64(s.config.Host.ReplicaBytes())/shard.VoterCount), 0
	for ; admittedCount < rankCount; admittedCount++ {
		if freeBytes -= s.ranking.bytesByRank[rankCount-1-admittedCount]; freeBytes < 0 {
			break
		}
	}
	lowRank, highRank := rankCount-max(admittedCount, s.ranking.admittedRankCount), rankCount-min(admittedCount, s.ranking.admittedRankCount)
	if s.ranking.admittedRankCount = admittedCount; lowRank == highRank {
		return
	}
	s.visitLedShards(func(led *ledShard) {
		if slices.ContainsFunc(led.ranks.ranks, func(rank uint8) bool { return lowRank <= int(rank) && int(rank) < highRank }) {
			s.schedule.Add(led.id, 0)
		}
	})
}
