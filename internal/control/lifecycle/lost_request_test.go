package lifecycle_test

import (
	"testing"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// dropFirstBulkMessages drops the next bulk message in each direction between two regions, as dead connections do.
func (f *fixture) dropFirstBulkMessages(callerRegion, calleeRegion string) {
	caller, callee := f.Node(callerRegion).ID(), f.Node(calleeRegion).ID()
	requestCount, replyCount := 0, 0
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		switch {
		case packet.Class != peer.ClassBulk:
		case packet.From == caller && packet.To == callee:
			requestCount++
			return requestCount > 1
		case packet.From == callee && packet.To == caller:
			replyCount++
			return replyCount > 1
		}
		return true
	})
}

func TestRecoveryRepeatsALostFirstPull(t *testing.T) {
	for name, region := range map[string]string{"older copy": "tokyo", "source": "virginia"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			f.createOlderCopy(1000)
			f.dropFirstBulkMessages("oregon", region)
			_, err := recoverShard(f.newOperator("oregon"), "s")
			f.requireSuccess(err)
			f.expectReply("oregon", formatBulk("1"), "GET", "{s}later")
		})
	}
}

func TestClusterRecoveryRepeatsALostShardListRequest(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("s")
	f.crashOutlyingVoters()
	f.dropFirstBulkMessages("oregon", "virginia")
	plan, err := f.newOperator("oregon").PlanClusterRecovery()
	f.requireSuccess(err)
	if len(plan.ShardNames) != 1 || plan.ShardNames[0] != "s" {
		t.Fatalf("ShardNames = %q, expected only \"s\"", plan.ShardNames)
	}
}
