package lifecycle_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/version"
)

// The catalog loses the whole replacement, and a node with only a retained copy of the successor reports to it first.
func TestRetainedCopyOfASuccessorDoesNotFenceTheArchive(t *testing.T) {
	checkCopyDoesNotFenceArchive(t, version.Max)
}

// A copy of version 5 lacks the id of the replaced shard.
func TestRetainedCopyOfThePreviousVersionDoesNotFenceTheArchive(t *testing.T) {
	checkCopyDoesNotFenceArchive(t, version.Initial)
}

func checkCopyDoesNotFenceArchive(t *testing.T, maxVersion version.Number) {
	const copyRegion = "sydney"
	configure := func(config *services.Config) {
		config.Versions = version.NewGate(version.Range{Min: version.Initial, Max: maxVersion})
	}
	f := newFixture(t, virtualcluster.Options{Configure: configure, Regions: append(slices.Clone(netemu.DefaultRegions), copyRegion), FindRoundTrip: func(from, to string) time.Duration {
		if from != to && (from == copyRegion || to == copyRegion) {
			return 250 * time.Millisecond
		}
		return virtualcluster.FindDefaultRoundTrip(strings.Replace(from, copyRegion, "tokyo", 1), strings.Replace(to, copyRegion, "tokyo", 1))
	}})
	replacedID := f.createOutlyingShard("s")
	file := f.damageAfterBackup("frankfurt")
	f.SetBlocked(f.Node("singapore").ID(), f.Node(copyRegion).ID(), true)
	f.SetBlocked(f.Node(copyRegion).ID(), f.Node("singapore").ID(), true)
	f.rollBackCatalog(func() {
		f.repeatOperation(func() error { _, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions); return err })
		f.createRetainedCopy(f.findShard("frankfurt", "s"), f.Node(copyRegion))
	})
	f.SetBlocked(f.Node("singapore").ID(), f.Node(copyRegion).ID(), false)
	f.SetBlocked(f.Node(copyRegion).ID(), f.Node("singapore").ID(), false)
	// The requests of the voters to the catalog are lost for a time.
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		isFromVoter := slices.ContainsFunc(dataRegions, func(region string) bool { return f.Node(region).ID() == packet.From })
		return !isFromVoter || packet.Kind < peer.KindBaseRouter || packet.Kind >= peer.KindBaseRouter+peer.KindsPerService
	})
	f.acceptLoss("tokyo-1")
	f.RunFor(20 * time.Second)
	f.SetFilter(nil)
	f.RunFor(30 * time.Second)
	if f.FindLeader(replacedID) == nil {
		t.Fatalf("the archive has no leader, and frankfurt has the fenced shards %+v", f.Node("frankfurt").Lifecycle.BuildReport().FencedShards)
	}
	f.expectFirstReply("oregon", formatBulk("saved"), "GET", "{s}key")
	f.MustRun(f.Node("oregon"), "SET", "{s}key", "later")
}

func TestFollowerOfAnArchiveWithoutAQuorumAnnouncesTheSwitchOnce(t *testing.T) {
	f, file := startDamagedShard(t)
	f.interruptReplacement(file, isArchived)
	isSwitching := func(node *virtualcluster.Node) bool {
		replica, _ := node.Host.Inspect(f.replacedID)
		return replica.Config.GetSettings().GetSuccessorId() != 0
	}
	f.WaitUntil("mumbai has applied the rename", waitTimeout, func() bool { return isSwitching(f.Node("mumbai")) })
	notices := f.Node("frankfurt").Lifecycle.Notices()
	sequence := notices.KnownSequence()
	f.WaitUntil("the leader has announced the switch", waitTimeout, func() bool { return notices.KnownSequence() > sequence })
	f.crashRegions("frankfurt", "virginia")
	f.RunFor(time.Minute)
	notices = f.Node("tokyo").Lifecycle.Notices()
	sequence = notices.KnownSequence()
	f.RunFor(time.Minute)
	if count := notices.KnownSequence() - sequence; count > 0 || !isSwitching(f.Node("mumbai")) {
		t.Errorf("%d notices were appended in the second minute, and the switch is unfinished = %t, expected none and true", count, isSwitching(f.Node("mumbai")))
	}
}
