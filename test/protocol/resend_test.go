package protocol

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/server"
	"sunkv/internal/testing/virtualcluster"
)

// With its defaults, JedisCluster sends a command again after 2 s without a reply, up to 5 times in all. It returns any
// error reply but a redirection to its caller.
const (
	jedisTimeout      = 2 * time.Second
	jedisAttemptCount = 5
)

// countJedisDuplicates sends one increment in each of several outages, and returns how many were applied twice.
func countJedisDuplicates(t *testing.T, deadline time.Duration) (duplicateCount int) {
	for outage := time.Second; outage <= 3*time.Second; outage += 500 * time.Millisecond {
		c := virtualcluster.Start(t, virtualcluster.Options{})
		tokyo := c.Node("tokyo")
		c.CreateShard(tokyo, "s")
		for _, other := range c.Nodes[1:] {
			c.SetBlocked(other.ID(), tokyo.ID(), true)
		}
		c.After(outage, c.UnblockAll)
		for range jedisAttemptCount {
			request, hasReply := c.NewRequest(tokyo, "INCR", "{s}n"), false
			request.Deadline = tokyo.Now().Add(deadline)
			tokyo.Executor.Submit(request, func(kv.Response) { hasReply = true })
			if c.RunUntil(jedisTimeout, func() bool { return hasReply }) {
				break
			}
		}
		c.RunFor(10 * time.Second)
		if c.MustRun(tokyo, "GET", "{s}n") != "$1\r\n1\r\n" {
			duplicateCount++
		}
	}
	return duplicateCount
}

func TestDefaultDeadlinePreventsJedisResends(t *testing.T) {
	if count := countJedisDuplicates(t, server.DefaultDeadline); count != 0 {
		t.Errorf("with the default deadline, %d writes were duplicated", count)
	}
	if countJedisDuplicates(t, jedisTimeout+500*time.Millisecond) == 0 {
		t.Error("a deadline above the timeout of Jedis duplicated no write, so the outages do not test the default")
	}
}
