package protocol

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
)

// The node's limit counts only one task of each shard, so it never applies to a few shards that lag far.
func TestFollowerWithSlowApplyBoundsTheBytesOfOneShard(t *testing.T) {
	const writeCount, writeBytes, maxBacklogBytes = 120, 256 << 10, 18 << 20
	f := startFixture(t, shortLinks)
	f.b.StallQueue(eventloop.QueueApply, stallDuration)
	for range writeCount {
		f.proposePadding(f.a, f.id, 0, writeBytes)
		f.commit(f.a)
	}
	follower, _ := f.b.Host.Inspect(f.id)
	backlogBytes := (follower.LastIndex - follower.AppliedIndex) / 2 * writeBytes // Every second entry is small.
	f.require(backlogBytes > 0 && backlogBytes <= maxBacklogBytes, "the follower holds %d unapplied bytes, expected 1 to %d", backlogBytes, maxBacklogBytes)
	f.b.StallQueue(eventloop.QueueApply, 0)
	f.WaitUntil("the follower has applied every write", time.Minute, func() bool {
		return f.readStatus(f.b).AppliedIndex == f.readStatus(f.a).AppliedIndex
	})
}

func TestInstallingFollowerBoundsItsLog(t *testing.T) {
	const writeCount, writeBytes, maxBacklogCount = 150, 1 << 20, 132
	f := startFixture(t, limitLog(shortLinks))
	f.Kill(f.c)
	f.commitMany(f.a, 4*shortLogEntryCount)
	f.Restart(f.c)
	f.WaitUntil("the follower installs a state", time.Minute, func() bool { return f.c.Staging.IsInstalling(f.id) })
	f.c.StallQueue(eventloop.QueueBulk, stallDuration)
	for range writeCount {
		f.MustRun(f.a, "SET", "{s0}padding", strings.Repeat("x", writeBytes))
	}
	follower, _ := f.c.Host.Inspect(f.id)
	backlogCount := follower.LastIndex - follower.AppliedIndex
	f.require(backlogCount > 100 && backlogCount <= maxBacklogCount, "the follower holds %d unapplied entries, expected 100 to %d", backlogCount, maxBacklogCount)
}
