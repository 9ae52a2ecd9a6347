package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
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

// The follower takes a part of its backlog from the log, refuses several appends in flight, and must copy the rest.
func TestDeletionWithNearlyFullFollowerWhoseMissedWritesFit(t *testing.T) {
	const freeBytes, keyCount, valueBytes = 60 << 20, 40, 250_000
	t.Parallel()
	var fullNodeName string
	var storedBytes int64
	options := shortLinks
	options.Configure = func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) {
			if config.Self.Name == fullNodeName {
				return diskspace.Usage{AvailableBytes: freeBytes - 2*storedBytes, FlushBytes: 4<<20 + 2*storedBytes, SizeBytes: diskBytes}, nil
			}
			return diskspace.Usage{AvailableBytes: diskBytes, SizeBytes: diskBytes}, nil
		}
	}
	c := virtualcluster.Start(t, options)
	leader := c.Nodes[0]
	id := c.CreateShard(leader, "acme")
	status, _ := leader.Host.Status(id)
	other, follower := c.Node(status.Config.Members[1].Region), c.Node(status.Config.Members[2].Region)
	c.Kill(follower)
	for index := range keyCount {
		c.MustRun(leader, "SET", fmt.Sprint("{acme}", index), strings.Repeat("x", valueBytes))
	}
	fullNodeName = follower.Self.Name
	c.Restart(follower)
	isCaughtUp := func() bool {
		actual, _ := follower.Host.Status(id)
		storedBytes = int64(actual.UserBytes)
		return storedBytes >= keyCount*valueBytes
	}
	if c.RunUntil(20*time.Second, isCaughtUp) {
		t.Fatal("the follower has taken all writes, expected it to keep its space while no quorum needs it")
	}
	c.Kill(other)
	c.WaitUntil("the follower has the missed writes", 30*time.Second, isCaughtUp)
	c.RunFor(time.Second)
	c.MustRun(leader, "DEL", "{acme}0")
}
