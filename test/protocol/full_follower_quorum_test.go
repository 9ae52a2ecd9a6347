package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
)

func TestDeletionWithFullFollowerThatLacksLargeWrites(t *testing.T) {
	const keyCount, valueBytes = 24, 500_000
	t.Parallel()
	var fullNodeName string
	c := startClusterWithoutFlushSpace(t, &fullNodeName)
	leader := c.Nodes[0]
	status, _ := leader.Host.Status(c.CreateShard(leader, "acme"))
	other, follower := c.Node(status.Config.Members[1].Region), c.Node(status.Config.Members[2].Region)
	c.Kill(follower)
	for index := range keyCount {
		c.MustRun(leader, "SET", fmt.Sprint("{acme}", index), strings.Repeat("x", valueBytes))
	}
	fullNodeName = follower.Self.Name
	c.Restart(follower)
	c.RunFor(20 * time.Second)
	c.Kill(other)
	c.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "journal/bugs/disk-space/full_follower_cannot_catch_up.md", `did not reply before the deadline`, func() error {
		_, err := c.Run(leader, "DEL", "{acme}0")
		return err
	})
	fullNodeName = ""
	c.RunFor(4 * recoveryTimeout)
	c.MustRun(leader, "DEL", "{acme}1")
}

const (
	missedValueBytes = 250_000
	// The follower of laggingFollower has initialHeadroomBytes beside a flush, and each stored byte takes storedByteFactor of them.
	initialHeadroomBytes, storedByteFactor = 56 << 20, 4
)

// laggingFollower is a cluster in which a follower with a nearly full disk has missed writes.
type laggingFollower struct {
	*virtualcluster.Cluster
	leader, other, follower *node
	ids                     []shard.ID
	storedBytes             int64
}

func startLaggingFollower(t *testing.T, shardCount, keyCount int) *laggingFollower {
	t.Parallel()
	var fullNodeName string
	f, options := &laggingFollower{}, shortLinks
	options.Configure = func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) {
			if usedBytes := f.storedBytes * storedByteFactor / 2; config.Self.Name == fullNodeName {
				return diskspace.Usage{AvailableBytes: initialHeadroomBytes + 4<<20 - usedBytes, FlushBytes: 4<<20 + usedBytes, SizeBytes: diskBytes}, nil
			}
			return diskspace.Usage{AvailableBytes: diskBytes, SizeBytes: diskBytes}, nil
		}
	}
	f.Cluster = virtualcluster.Start(t, options)
	f.leader = f.Nodes[0]
	for index := range shardCount {
		f.ids = append(f.ids, f.CreateShard(f.leader, fmt.Sprint("acme", index)))
	}
	status, _ := f.leader.Host.Status(f.ids[0])
	f.other, f.follower = f.Node(status.Config.Members[1].Region), f.Node(status.Config.Members[2].Region)
	f.Kill(f.follower)
	for index := range shardCount * keyCount {
		f.MustRun(f.leader, "SET", fmt.Sprintf("{acme%d}%d", index%shardCount, index), strings.Repeat("x", missedValueBytes))
	}
	fullNodeName = f.follower.Self.Name
	f.Restart(f.follower)
	return f
}

// updateStoredBytes sets and returns the size of the follower's replicas.
func (f *laggingFollower) updateStoredBytes() int64 {
	f.storedBytes = 0
	for _, id := range f.ids {
		status, _ := f.follower.Host.Status(id)
		f.storedBytes += int64(status.UserBytes)
	}
	return f.storedBytes
}

// The follower takes a part of its backlog from the log, refuses several appends in flight, and must copy the rest.
func TestDeletionWithNearlyFullFollowerWhoseMissedWritesFit(t *testing.T) {
	const keyCount = 40
	f := startLaggingFollower(t, 1, keyCount)
	isCaughtUp := func() bool { return f.updateStoredBytes() >= keyCount*missedValueBytes }
	if f.RunUntil(20*time.Second, isCaughtUp) {
		t.Fatal("the follower has taken all writes, expected it to keep its space while no quorum needs it")
	}
	f.Kill(f.other)
	f.WaitUntil("the follower has the missed writes", 30*time.Second, isCaughtUp)
	f.RunFor(time.Second)
	f.MustRun(f.leader, "DEL", "{acme0}0")
}

func TestCatchUpsOfManyShardsLeaveSpaceForDeletions(t *testing.T) {
	const minHeadroomBytes = 8 << 20
	f := startLaggingFollower(t, 24, 4)
	isFull := func() bool { return initialHeadroomBytes-storedByteFactor*f.updateStoredBytes() < minHeadroomBytes }
	f.RunUntil(20*time.Second, isFull)
	if f.Kill(f.other); f.RunUntil(2*time.Minute, isFull) {
		t.Errorf("the follower has stored %d bytes, expected it to keep a headroom of %d bytes", f.storedBytes, minHeadroomBytes)
	}
}
