package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/testing/virtualcluster"
)

func TestMissedWritesShareOneReadingOfTheFreeSpace(t *testing.T) {
	const availableBytes = 2 << 20
	t.Parallel()
	usedBytes, options := map[string]int64{}, shortLinks
	options.Configure = func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) {
			return diskspace.Usage{AvailableBytes: diskBytes - usedBytes[config.Self.Name], SizeBytes: diskBytes}, nil
		}
	}
	c := virtualcluster.Start(t, options)
	leader := c.Nodes[0]
	id := c.CreateShard(leader, "acme")
	status, _ := leader.Host.Status(id)
	follower := c.Node(status.Config.Members[2].Region)
	c.Kill(follower)
	for index := range 40 {
		c.MustRun(leader, "SET", fmt.Sprint("{acme}", index), strings.Repeat("x", 100_000))
	}
	usedBytes[follower.Self.Name] = diskBytes - availableBytes
	c.Restart(follower)
	readUserBytes := func() uint64 {
		status, _ := follower.Host.Status(id)
		return status.UserBytes
	}
	c.WaitUntil("the follower takes missed writes", 2*recoveryTimeout, func() bool { return readUserBytes() > 100_000 })
	c.RunFor(2 * time.Second)
	if readUserBytes() > availableBytes/2 {
		t.Errorf("the follower took %d bytes, with %d available", readUserBytes(), availableBytes)
	}
	clear(usedBytes)
	c.WaitUntil("the follower has caught up", 4*recoveryTimeout, func() bool { return readUserBytes() > 4_000_000 })
}

func TestSmallBacklogsOfManyShardsShareTheFreeSpace(t *testing.T) {
	const shardCount, availableBytes = 30, 1 << 20
	f, setAvailableBytes := startDiskFixture(t)
	defer setAvailableBytes(f.c, diskBytes)
	writeShards := func(value string) {
		for index := range shardCount {
			f.MustRun(f.a, "SET", fmt.Sprintf("{small%d}key", index), value)
		}
	}
	writeShards("x")
	f.RunFor(2 * time.Second)
	f.Kill(f.c)
	writeShards(strings.Repeat("x", 60_000))
	setAvailableBytes(f.c, availableBytes)
	f.restartAndJoin(f.c)
	f.RunFor(3 * time.Second)
	var userBytes uint64
	for index := range shardCount {
		id, _ := f.c.Host.FindShard(fmt.Sprint("small", index))
		status, _ := f.c.Host.Status(id)
		userBytes += status.UserBytes
	}
	f.require(userBytes > 60_000 && userBytes <= availableBytes/2, "the follower took %d bytes, with %d available", userBytes, availableBytes)
}

// startClusterWithoutFlushSpace gives the node that *fullNodeName names less free space than its flush needs.
func startClusterWithoutFlushSpace(t *testing.T, fullNodeName *string) *virtualcluster.Cluster {
	options := shortLinks
	options.Configure = func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) {
			if config.Self.Name == *fullNodeName {
				return diskspace.Usage{AvailableBytes: 10 << 20, FlushBytes: 11 << 20, SizeBytes: diskBytes}, nil
			}
			return diskspace.Usage{AvailableBytes: diskBytes, SizeBytes: diskBytes}, nil
		}
	}
	return virtualcluster.Start(t, options)
}

func TestFollowerLeavesSpaceForTheFlushUnlessAQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	var fullNodeName string
	c := startClusterWithoutFlushSpace(t, &fullNodeName)
	leader := c.Nodes[0]
	id := c.CreateShard(leader, "acme")
	c.MustRun(leader, "MSET", "{acme}1", "x", "{acme}2", "x")
	status, _ := leader.Host.Status(id)
	other, follower := c.Node(status.Config.Members[1].Region), c.Node(status.Config.Members[2].Region)
	isCaughtUp := func(member *node) bool {
		expected, _ := leader.Host.Status(id)
		actual, _ := member.Host.Status(id)
		return actual.AppliedIndex == expected.AppliedIndex
	}
	fullNodeName = follower.Self.Name
	c.Kill(other)
	c.RunFor(3 * time.Second)
	c.MustRun(leader, "DEL", "{acme}1")
	c.Restart(other)
	c.WaitUntil("the other follower has caught up", 2*recoveryTimeout, func() bool { return isCaughtUp(other) })
	c.RunFor(3 * time.Second)
	c.MustRun(leader, "DEL", "{acme}2")
	c.RunFor(20 * time.Second)
	if isCaughtUp(follower) {
		t.Error("the follower wrote to the space that its flush needs")
	}
	fullNodeName = ""
	c.WaitUntil("the follower has caught up", 4*recoveryTimeout, func() bool { return isCaughtUp(follower) })
}

func TestLaggingFollowerWithoutFlushSpaceRejoinsTheQuorum(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"leader killed", "follower killed", "link cut"} {
		// After the longer lags, the follower has requested a copy of the state.
		for _, lag := range []time.Duration{time.Second, 8 * time.Second, 5 * time.Minute} {
			t.Run(fault+"/"+lag.String(), func(t *testing.T) {
				var fullNodeName string
				c := startClusterWithoutFlushSpace(t, &fullNodeName)
				leader := c.Nodes[0]
				id := c.CreateShard(leader, "acme")
				c.MustRun(leader, "MSET", "{acme}1", "x", "{acme}2", "x", "{acme}3", "x")
				status, _ := leader.Host.Status(id)
				other, follower := c.Node(status.Config.Members[1].Region), c.Node(status.Config.Members[2].Region)
				c.RunFor(time.Second)
				fullNodeName = follower.Self.Name
				c.RunFor(3 * time.Second)
				c.MustRun(leader, "DEL", "{acme}1")
				c.RunFor(lag)
				survivor := leader
				switch fault {
				case "leader killed":
					c.Kill(leader)
					survivor = other
				case "follower killed":
					c.Kill(other)
				default:
					c.SetBlocked(leader.Self.ID, other.Self.ID, true)
					c.SetBlocked(other.Self.ID, leader.Self.ID, true)
				}
				c.RunFor(5 * time.Second)
				c.MustRun(survivor, "DEL", "{acme}2")
			})
		}
	}
}
