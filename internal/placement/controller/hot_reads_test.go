package controller_test

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

// TestLeaderMovesOnlyToReadsThatWait has tokyo write a counter 4 times a second, and read another key 25 times.
// After 10 s, oregon reads 100 times a second.
func TestLeaderMovesOnlyToReadsThatWait(t *testing.T) {
	for oregonKey, expectedLeader := range map[string]string{"{acme}counter": "oregon", "{acme}seed": "tokyo"} {
		t.Run(oregonKey, func(t *testing.T) {
			const tickCount = 6000
			f := startFixture(t, virtualcluster.Options{Seed: 20})
			run := func(region string, words ...string) (isImmediate bool) {
				node := f.findOwner(region)
				request := f.NewRequest(node, words...)
				if !request.Write {
					_, isImmediate = node.Executor.TryRead(request, nil)
				}
				if !isImmediate {
					node.Executor.Submit(request, func(kv.Response) {})
				}
				return isImmediate
			}
			var slowCounts [tickCount / 200]int
			for tick := range tickCount {
				if tick%25 == 0 {
					run("tokyo", "INCR", "{acme}counter")
				}
				if tick%4 == 0 {
					run("tokyo", "GET", "{acme}seed")
				}
				if !run("oregon", "GET", oregonKey) {
					slowCounts[tick/200]++
				}
				f.RunFor(10 * time.Millisecond)
			}
			t.Logf("slow reads among each 200: %v", slowCounts)
			if leader := f.describe().LeaderRegion; leader != expectedLeader || slowCounts[len(slowCounts)-1] > 0 {
				t.Errorf("%s leads: expected %s, and no slow read at the end", leader, expectedLeader)
			}
		})
	}
}
