package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"sunkv/internal/kv"
	redis "sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
)

// redisShardName is the shard that runs the production state machine, for the commands that depend on time.
const redisShardName = "redis"

// expiringKey is a key whose SET was sent at sentAt and acknowledged at acknowledgedAt, in true time.
type expiringKey struct {
	name                        string
	ttl, sentAt, acknowledgedAt time.Duration
}

// timeWorkload sets keys with a TTL and reads them, and sends ONCE blocks repeatedly.
type timeWorkload struct {
	keys                 []expiringKey
	keyCount, tokenCount int
}

func (s *simulation) issueTimeRequest() {
	node, w := pickRandom(s, s.hosts).process, &s.timeWorkload
	switch choice := s.random.IntN(8); {
	case !node.isServing() || s.isLoadSuspended:
	case choice == 0 || len(w.keys) == 0:
		s.issueExpiringWrite(node)
	case choice == 1 || w.tokenCount == 0:
		w.tokenCount++
		s.issueOnceBlock(node, w.tokenCount)
	case choice < 5:
		s.issueOnceBlock(node, 1+s.random.IntN(w.tokenCount))
	default:
		s.issueExpiringRead(node, pickRandom(s, w.keys), false)
	}
}

// submitRedis calls onReply unless the request fails or is refused.
func (s *simulation) submitRedis(node *process, request *kv.Request, onReply func(reply string)) {
	request.Deadline = node.Now().Add(clientDeadline)
	node.services.Executor.Submit(request, func(response kv.Response) {
		if response.Err == nil && !bytes.HasPrefix(response.Result, []byte("-UNAVAILABLE")) {
			onReply(string(response.Result))
		}
	})
}

func (s *simulation) issueExpiringWrite(node *process) {
	w := &s.timeWorkload
	w.keyCount++
	key := expiringKey{
		name: fmt.Sprintf("{%s}key%d", redisShardName, w.keyCount), sentAt: s.world.Now(),
		ttl: pickFrom(s.random, time.Second, 15*time.Second, time.Hour),
	}
	request := s.cluster.NewRequest(node.host.machine, "SET", key.name, "value", "PX", fmt.Sprint(key.ttl.Milliseconds()))
	s.submitRedis(node, request, func(reply string) {
		if reply != "+OK\r\n" {
			s.failf("%s replied %q to SET %s", node, reply, key.name)
		}
		key.acknowledgedAt = s.world.Now()
		w.keys = append(w.keys, key)
	})
}

// issueExpiringRead checks that a key does not expire early. Expiry may be late while faults last, so only a final
// read checks that.
func (s *simulation) issueExpiringRead(node *process, key expiringKey, isFinal bool) {
	sentAt := s.world.Now()
	s.submitRedis(node, s.cluster.NewRequest(node.host.machine, "GET", key.name), func(reply string) {
		// Correct wall clocks drift apart at the difference of their rates.
		tolerance := 2*time.Second + time.Duration((maxClockRate-minClockRate)*float64(s.world.Now()))
		switch isExpired, age := reply == "$-1\r\n", s.world.Now()-key.sentAt; {
		case s.plan.hasWrongClockMajority():
		case isExpired && age < key.ttl-tolerance:
			s.failf("early expiry: %s found no key %s at most %v after it was set with a TTL of %v", node, key.name, age, key.ttl)
		case isExpired:
			s.coverage["expiry"]++
		case isFinal && sentAt-key.acknowledgedAt > key.ttl+tolerance:
			s.failf("late expiry: %s returned the key %s %v after it was set with a TTL of %v", node, key.name, age, key.ttl)
		}
	})
}

// issueOnceBlock increments the token's own counter. A run is shorter than the retention of tokens.
func (s *simulation) issueOnceBlock(node *process, token int) {
	key := fmt.Appendf(nil, "{%s}counter%d", redisShardName, token)
	var block redis.Transaction
	addCommand := func(words ...[]byte) error { return block.AddCommand(redis.FindSpec(words[0]), words) }
	s.require(errors.Join(addCommand([]byte("ONCE"), key, key), addCommand([]byte("INCR"), key)))
	s.submitRedis(node, new(block.Finish(resp.RESP2)), func(reply string) {
		if s.coverage["once_reply"]++; reply != "*2\r\n+OK\r\n:1\r\n" {
			s.failf("duplicated write: %s replied %q to the ONCE block that increments %s", node, reply, key)
		}
	})
}
