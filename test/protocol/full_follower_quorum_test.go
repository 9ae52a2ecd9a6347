package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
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
