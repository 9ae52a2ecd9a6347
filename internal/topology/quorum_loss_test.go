package topology

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkQuorumLoss draws machines that are down at once among 1,002, for each number of ranges per node. It reports how
// often any of 2 million shards then lacks a quorum, and how many do in that case.
func BenchmarkQuorumLoss(b *testing.B) {
	const nodeCount, shardCount, drawCount = 167, 2e6, 200_000
	// These are each home region of `sunkv dev` and its two nearest ones.
	voterRegions := [][3]int{{0, 1, 5}, {1, 2, 0}, {2, 1, 3}, {3, 4, 2}, {4, 5, 3}, {5, 4, 0}}
	for _, rangeCount := range []int{1, 2, 3, 4, 8, 12} {
		sharedCounts := make(map[[2]int]float64)
		for _, regions := range voterRegions {
			for index, region := range regions {
				otherRegion := regions[(index+1)%len(regions)]
				other := NewInitialSlotMap(nodeCount, rangeCount, otherRegion)
				for slot, position := range NewInitialSlotMap(nodeCount, rangeCount, region).All() {
					a, b := region*nodeCount+position, otherRegion*nodeCount+other.Find(slot)
					sharedCounts[[2]int{min(a, b), max(a, b)}] += shardCount / SlotCount / float64(len(voterRegions))
				}
			}
		}
		for _, downCount := range []int{2, 5, 10} {
			b.Run(fmt.Sprintf("ranges=%d/down=%d", rangeCount, downCount), func(b *testing.B) {
				var lossCount, totalCount float64
				for range drawCount {
					down, previousCount := make(map[int]bool), totalCount
					for len(down) < downCount {
						down[rand.IntN(len(voterRegions)*nodeCount)] = true
					}
					for a := range down {
						for b := range down {
							totalCount += sharedCounts[[2]int{a, b}]
						}
					}
					if totalCount > previousCount {
						lossCount++
					}
				}
				b.ReportMetric(100*lossCount/drawCount, "loss-%")
				b.ReportMetric(totalCount/lossCount, "shards/loss")
			})
		}
	}
}
