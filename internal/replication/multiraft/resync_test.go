package multiraft_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

const resyncValueBytes = 100_000

// measureResyncOutage kills a voter just after another has returned that lacks missedBytes. It returns the longest time
// without a successful write, and the longest queue on the link to the returned voter.
func measureResyncOutage(t *testing.T, linkMbitS float64, missedBytes int) (gap, maxBacklog time.Duration) {
	t.Helper()
	return measureFilteredResyncOutage(t, linkMbitS, missedBytes, nil)
}

// measureFilteredResyncOutage also applies filter from the failure on.
func measureFilteredResyncOutage(t *testing.T, linkMbitS float64, missedBytes int, filter func(*virtualtime.Packet) bool) (gap, maxBacklog time.Duration) {
	t.Helper()
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "frankfurt"}, LinkMbitS: linkMbitS})
	leader, returning := c.Node("tokyo"), c.Node("frankfurt")
	c.CreateShard(leader, "a")
	c.RunFor(2 * time.Second)
	c.Kill(returning)
	for range missedBytes / resyncValueBytes {
		c.MustRun(leader, "SET", "{a}key", strings.Repeat("x", resyncValueBytes))
	}
	c.RunFor(2 * time.Second)
	c.Restart(returning)
	c.WaitUntil("the returned voter is ready", time.Minute, returning.IsReady)
	c.Kill(c.Node("singapore"))
	c.SetFilter(filter)
	var sampleBacklog func()
	sampleBacklog = func() {
		maxBacklog = max(maxBacklog, c.LinkBacklog("tokyo", "frankfurt"))
		c.After(5*time.Millisecond, sampleBacklog)
	}
	sampleBacklog()
	gap = measureWriteGap(c, leader, 1, 10*time.Second)
	return gap, maxBacklog
}

func TestQuorumWithReturnedVoterResumesWritesOnFastLink(t *testing.T) {
	t.Parallel()
	if gap, _ := measureResyncOutage(t, 1000, 60e6); gap > 5*time.Second {
		t.Errorf("no write succeeded for %v, expected at most 5s", gap)
	}
}

func TestResyncThatBlocksCommitsKeepsLinkQueueShort(t *testing.T) {
	const maxBacklog = 300 * time.Millisecond // A peer counts as silent from 350 ms.
	t.Parallel()
	for _, linkMbitS := range []float64{10, 30, 100} {
		if _, backlog := measureResyncOutage(t, linkMbitS, 8e6); backlog > maxBacklog {
			t.Errorf("at %v Mbit/s, the link's backlog reached %v, expected at most %v", linkMbitS, backlog, maxBacklog)
		}
	}
}

func TestQuorumWithReturnedVoterResumesWritesOnSlowLink(t *testing.T) {
	t.Parallel()
	if gap, _ := measureResyncOutage(t, 10, 2.5e6); gap > 5*time.Second {
		t.Errorf("no write succeeded for %v, expected at most 5s", gap)
	}
}

func TestOverlappingResyncRoundsRecoverFromALostAppend(t *testing.T) {
	t.Parallel()
	appendCount := 0
	gap, _ := measureFilteredResyncOutage(t, 100, 4e6, func(packet *virtualtime.Packet) bool {
		if len(packet.Payload) < resyncValueBytes {
			return true
		}
		appendCount++
		return appendCount != 3
	})
	if gap > 5*time.Second || appendCount <= 3 {
		t.Errorf("no write succeeded for %v after %d appends, expected at most 5s and over 3", gap, appendCount)
	}
}

// The missed writes need 6.4 s of the link.
func TestKnownBugQuorumWithReturnedVoterWaitsForTransfer(t *testing.T) {
	t.Parallel()
	gap, _ := measureResyncOutage(t, 10, 8e6)
	knownbug.ExpectFailure(t, "journal/bugs/replication/returned_voter_resync_blocks_writes.md", `^no write succeeded`, func() error {
		if gap > 5*time.Second {
			return fmt.Errorf("no write succeeded for %v, expected at most 5s", gap)
		}
		return nil
	})
}
