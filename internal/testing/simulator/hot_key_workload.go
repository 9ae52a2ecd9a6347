package simulator

import (
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/kv"
	redis "sunkv/internal/redis/command"
)

// In these commands, "@" stands for the hash tag of redisShardName, and "#" for a number that increases.
var (
	hotKeyWrites = []string{
		"XADD @channel # f v", "XADD @channel # f v", "XADD @channel # f v", "XADD @channel MAXLEN 6 # f v", "XTRIM @channel MAXLEN 1",
		"HINCRBY @unread a 1", "HINCRBY @unread a 1", "HSET @unread b #", "HDEL @unread b", "EXPIRE @unread 100000000", "DEL @unread",
	}
	hotKeyReads = []string{"XRANGE @channel - + COUNT 2", "XREAD COUNT 3 STREAMS @channel 0", "HGET @unread b", "HLEN @unread"}
)

// hotKeyWorkload reads parts of keys while other parts are written, which lease holders may do without waiting.
type hotKeyWorkload struct {
	writeCount int
	// lastIndex is the last entry that any replica has applied.
	lastIndex uint64
	// replies holds the successive replies of each of hotKeyReads, up to lastIndex.
	replies map[string][]string
}

func (s *simulation) buildHotKeyRequest(h *host, text string) *kv.Request {
	text = strings.NewReplacer("@", "{"+redisShardName+"}", "#", fmt.Sprint(s.hotKeys.writeCount)).Replace(text)
	return s.cluster.NewRequest(h.machine, strings.Fields(text)...)
}

func (s *simulation) issueHotKeyRequest() {
	node, w := pickRandom(s, s.hosts).process, &s.hotKeys
	if !node.isServing() || s.isLoadSuspended {
		return
	}
	w.writeCount++
	s.submitRedis(node, s.buildHotKeyRequest(node.host, pickRandom(s, hotKeyWrites)), func(string) {})
}

// observeRedisApply records the replies after the first application of an entry, and reads on the other nodes at once.
func (s *simulation) observeRedisApply(txn kv.Txn) {
	w := &s.hotKeys
	// The dry run of a write to a missing shard has no shard id, and its index is that of no entry.
	if s.isSalvaging || txn.ShardID() == 0 || txn.Index() <= w.lastIndex {
		return
	}
	if w.lastIndex = txn.Index(); w.replies == nil {
		w.replies = make(map[string][]string)
	}
	for _, text := range hotKeyReads {
		reply, _ := redis.Machine{}.Read(txn, txn.TimestampMs(), s.buildHotKeyRequest(s.hosts[0], text).Payload, nil)
		w.replies[text] = append(w.replies[text], string(reply))
	}
	s.world.After(0, func() {
		for _, h := range s.hosts {
			if h.process.isServing() && s.isActive && !s.isLoadSuspended {
				s.issueHotKeyRead(h.process, pickRandom(s, hotKeyReads))
			}
		}
	})
}

func (s *simulation) issueHotKeyRead(node *process, text string) {
	request, firstValidIndex := s.buildHotKeyRequest(node.host, text), len(s.hotKeys.replies[text])-1
	checkReply := func(reply string) {
		s.coverage["hot_key_read"]++
		if expected := s.hotKeys.replies[text][firstValidIndex:]; !slices.Contains(expected, reply) {
			s.failf("stale read: %s replied %q to %s, expected one of %q", node, reply, text, expected)
		}
	}
	if s.drawChance(0.1) {
		s.submitRedis(node, request, checkReply)
	} else if reply, ok := node.services.Host.TryRead(request, nil); ok {
		checkReply(string(reply))
	}
}
