package command

import (
	"cmp"

	"sunkv/internal/redis/resp"
)

func (e *execution) replyGroupsInfo(s *stream) error {
	groups, err := e.listGroups(s)
	return cmp.Or(err, replyArray(e, groups, func(g *consumerGroup) error {
		e.startNamedMap(string(g.name), 6)
		e.replyNamedInteger("consumers", g.consumerCount)
		e.replyNamedInteger("pending", g.pendingCount)
		g.replyProgress()
		return nil
	}))
}

func (e *execution) replyConsumersInfo(s *stream, groupName []byte) error {
	g := e.findGroup(s, groupName)
	if g == nil {
		return newMissingGroupError(s.object.key, groupName)
	}
	return replyArray(e, g.listConsumers(), func(listed namedConsumer) error {
		e.startNamedMap(listed.name, 4)
		e.replyNamedInteger("pending", listed.pendingCount)
		e.replyNamedInteger("idle", g.computeIdleMs(listed.seenMs))
		inactiveMs := int64(-1)
		if listed.activeMs >= 0 {
			inactiveMs = g.computeIdleMs(listed.activeMs)
		}
		e.replyNamedInteger("inactive", inactiveMs)
		return nil
	})
}

// startNamedMap appends the header of a map and the first of its pairCount pairs.
func (e *execution) startNamedMap(name string, pairCount int) {
	e.reply = resp.AppendBulk(resp.AppendBulk(e.protocol.AppendMap(e.reply, pairCount), "name"), name)
}

// replyProgress appends three pairs of a map.
func (g *consumerGroup) replyProgress() {
	e := g.e
	replyCount := func(name string, count int64, isKnown bool) {
		if isKnown {
			e.replyNamedInteger(name, count)
		} else {
			e.reply = e.protocol.AppendNull(resp.AppendBulk(e.reply, name))
		}
	}
	e.reply = resp.AppendBulk(e.reply, "last-delivered-id")
	e.replyStreamID(g.lastDelivered)
	replyCount("entries-read", g.readCount, g.readCount != unknownReadCount)
	lag, isKnown := g.computeLag()
	replyCount("lag", lag, isKnown)
}

// computeLag returns the number of undelivered entries, if the counters determine it.
func (g *consumerGroup) computeLag() (lag int64, isKnown bool) {
	s := g.stream
	addedCount, readCount := s.entryCount+s.removedCount, g.readCount
	if addedCount == 0 || !g.hasExactReadCount() {
		readCount = s.countAddedUpTo(g.lastDelivered)
	}
	return addedCount - readCount, readCount != unknownReadCount
}

// replyFullGroupsInfo lists up to limit pending entries of each group and each consumer.
func (e *execution) replyFullGroupsInfo(s *stream, limit int64) error {
	groups, err := e.listGroups(s)
	return cmp.Or(err, replyArray(e, groups, func(g *consumerGroup) error {
		e.startNamedMap(string(g.name), 7)
		g.replyProgress()
		if err := g.replyPendingInfo(nil, g.pendingCount, limit); err != nil {
			return err
		}
		e.reply = resp.AppendBulk(e.reply, "consumers")
		return replyArray(e, g.listConsumers(), func(listed namedConsumer) error {
			e.startNamedMap(listed.name, 5)
			e.replyNamedInteger("seen-time", listed.seenMs)
			e.replyNamedInteger("active-time", listed.activeMs)
			return g.replyPendingInfo(&listed.name, listed.pendingCount, limit)
		})
	}))
}

// replyPendingInfo appends two pairs of a map. owner is nil for the whole group.
func (g *consumerGroup) replyPendingInfo(owner *string, pendingCount, limit int64) error {
	e := g.e
	e.replyNamedInteger("pel-count", pendingCount)
	e.reply = resp.AppendBulk(e.reply, "pending")
	entries, err := g.listPending(pendingQuery{last: maxStreamID, limit: min(limit, pendingCount), owner: owner})
	return cmp.Or(err, replyArray(e, entries, func(entry pendingEntry) error {
		if id := entry.id.appendText(nil); owner == nil {
			e.reply = resp.AppendBulk(resp.AppendBulk(resp.AppendArray(e.reply, 4), id), entry.owner)
		} else {
			e.reply = resp.AppendBulk(resp.AppendArray(e.reply, 3), id)
		}
		e.reply = resp.AppendInteger(e.reply, entry.deliveryMs)
		return e.replyInteger(entry.deliveryCount)
	}))
}
