package protocol

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// These tests use no fixture, because its check of the history would report their stale reads as failures.

// readLocalCount returns the integer at key, if n serves the read under its own lease.
func readLocalCount(c *virtualcluster.Cluster, n *node, key string) (count int, isServed bool) {
	reply, isServed := c.TryRead(n, "GET", key)
	_, value, _ := strings.Cut(strings.TrimSpace(reply), "\r\n")
	count, err := strconv.Atoi(value)
	return count, isServed && err == nil
}

// readAtIsolatedLeader returns an error if a leader whose clocks run at clockRate misses a write of its successor.
func readAtIsolatedLeader(t *testing.T, clockRate float64) error {
	const key = "{a}count"
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seedOffset, RoundTrip: shortLinks.RoundTrip})
	leader := c.Node("tokyo")
	c.CreateShard(leader, "a")
	c.MustRun(leader, "SET", key, "1")
	c.RunFor(time.Second)
	leader.SetClockRate(clockRate)
	c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.From != leader.ID() && packet.To != leader.ID() })
	c.RunFor(2 * time.Second)
	c.MustRun(c.Node("singapore"), "SET", key, "2")
	if count, isServed := readLocalCount(c, leader, key); isServed {
		return fmt.Errorf("stale read: the former leader returned %d after the write of 2, expected no reply", count)
	}
	return nil
}

func TestClockRateBeyondMarginCausesNoStaleRead(t *testing.T) {
	t.Parallel()
	if err := readAtIsolatedLeader(t, 0.95); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "journal/bugs/clocks/r36_clock_rate_exceeds_lease_margin.md", `^stale read`, func() error { return readAtIsolatedLeader(t, 0.2) })
}

// readWithClockError returns an error if a reader whose time source is off by clockError misses a write that the leader has shown.
func readWithClockError(t *testing.T, clockError time.Duration) error {
	const key = "{a}count"
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seedOffset, Settings: `{"bounded_clocks": true}`, Configure: func(config *services.Config) {
		source := &virtualtime.TimeSource{Node: config.Loop.(*virtualtime.Node), MaxError: time.Millisecond, Interval: 250 * time.Millisecond}
		if config.Self.Region == "frankfurt" {
			source.Error = clockError
		}
		config.TimeSource = source
	}})
	leader, reader := c.Node("tokyo"), c.Node("frankfurt")
	id := c.CreateShard(leader, "a")
	c.MustRun(leader, "SET", key, "0")
	c.Change(id, func(*node, *shard.Config) error { return leader.Host.AddLearner(id, reader.Self) })
	c.SetReaders(id, reader)
	for elapsedMs := range 5000 {
		if elapsedMs%500 == 0 {
			leader.Executor.Submit(c.NewRequest(leader, "INCR", key), func(kv.Response) {})
		}
		if elapsedMs%50 == 0 {
			reader.Executor.Submit(c.NewRequest(reader, "GET", key), func(kv.Response) {})
		}
		expected, isShown := readLocalCount(c, leader, key)
		c.RunFor(time.Millisecond)
		if count, isServed := readLocalCount(c, reader, key); isShown && isServed && count < expected {
			return fmt.Errorf("stale read: the reader returned %d, expected at least %d", count, expected)
		}
	}
	return nil
}

func TestClockErrorBelowLinkDelayCausesNoStaleRead(t *testing.T) {
	t.Parallel()
	if err := readWithClockError(t, 0); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "journal/bugs/clocks/r37_clock_error_below_link_delay.md", `^stale read`, func() error { return readWithClockError(t, -20*time.Millisecond) })
}
