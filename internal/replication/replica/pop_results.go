package replica

import (
	"cmp"
	"container/list"
	"slices"

	"sunkv/internal/shard"
)

const (
	// maxPopResultBytes limits a popResultCache, in which each result counts popResultOverheadBytes more than its size.
	maxPopResultBytes, popResultOverheadBytes = 32 << 20, 256
	// maxSessionPopCount is the most writes to one shard that a router has in flight.
	maxSessionPopCount = 4096
)

type popSessionKey struct {
	shardID shard.ID
	session uint64
}

type popResult struct {
	sequence uint64
	result   []byte
}

// popSession holds the results of one session's pops in one shard, in ascending order.
type popSession struct {
	key     popSessionKey
	results []popResult
}

// popResultCache keeps the results of pops until their sender has shown that it has them. Other writes therefore evict none,
// and neither do the pops of connected nodes. It outlives a replica, so that a former member can still answer.
type popResultCache struct {
	sessions map[popSessionKey]*list.Element
	// recency holds each *popSession, least recently written first.
	recency   list.List
	byteCount int
}

func (c *popResultCache) add(shardID shard.ID, write *shard.Write, result []byte) {
	key := popSessionKey{shardID, write.Session}
	element := c.sessions[key]
	if element == nil {
		if c.sessions == nil {
			c.sessions = make(map[popSessionKey]*list.Element)
		}
		element = c.recency.PushBack(&popSession{key: key})
		c.sessions[key] = element
	}
	c.recency.MoveToBack(element)
	session := element.Value.(*popSession)
	if write.PreviousSequence == 0 {
		c.dropOldest(session, len(session.results)) // The sender's earlier writes have ended.
	} else if len(session.results) >= maxSessionPopCount {
		c.dropOldest(session, 1)
	}
	session.results = append(session.results, popResult{write.Sequence, result})
	c.byteCount += len(result) + popResultOverheadBytes
	for c.byteCount > maxPopResultBytes {
		oldest := c.recency.Front().Value.(*popSession)
		if c.dropOldest(oldest, 1); len(oldest.results) == 0 {
			c.recency.Remove(c.recency.Front())
			delete(c.sessions, oldest.key)
		}
	}
}

func (c *popResultCache) dropOldest(session *popSession, count int) {
	for _, dropped := range session.results[:count] {
		c.byteCount -= len(dropped.result) + popResultOverheadBytes
	}
	clear(session.results[:count])
	session.results = session.results[count:]
}

// FindPop returns the result of write if it is a pop that a replica of this node has applied.
func (c *ResultCache) FindPop(shardID shard.ID, write *shard.Write) (result []byte, found bool) {
	element := c.pops.sessions[popSessionKey{shardID, write.Session}]
	if element == nil {
		return nil, false
	}
	results := element.Value.(*popSession).results
	index, found := slices.BinarySearchFunc(results, write.Sequence, func(stored popResult, sequence uint64) int { return cmp.Compare(stored.sequence, sequence) })
	if !found {
		return nil, false
	}
	return slices.Clip(results[index].result), true
}

// record stores the result of an applied write, or returns the stored one for its repeat.
func (c *ResultCache) record(shardID shard.ID, write *shard.Write, applied entryResult) entryResult {
	switch {
	case applied.outcome == shard.OutcomeDone && applied.isPop:
		c.pops.add(shardID, write, applied.result)
	case applied.outcome == shard.OutcomeDone:
		c.add(write, applied.result)
	case applied.outcome == shard.OutcomeResultLost:
		stored, found := c.FindPop(shardID, write)
		if !found {
			stored, found = c.find(write)
		}
		if found {
			return entryResult{outcome: shard.OutcomeDone, result: stored}
		}
	}
	return applied
}
