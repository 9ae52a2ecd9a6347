package command

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

const (
	// maxDeliveryCount keeps the new entries of one XREADGROUP within the work limit, so that a backlog never makes it fail.
	maxDeliveryCount = 10_000
	// A probe counts a group's undelivered entries up to maxProbedEntryCount or maxProbedEntryBytes.
	maxProbedEntryCount, maxProbedEntryBytes = 1024, 128 << 10
)

// groupRead is the state of one XREADGROUP.
type groupRead struct {
	spec.XReadOptions
	// deliveredCount counts the new entries in the reply.
	deliveredCount int
}

// parseGroupReadID returns maxStreamID for ">".
func parseGroupReadID(text []byte) (streamID, error) {
	switch string(text) {
	case ">":
		return maxStreamID, nil
	case "$", "+":
		return streamID{}, spec.Errorf("ERR The %[1]s ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer "+
			"by specifying a proper ID, or use the > ID to get new messages. The %[1]s ID would just return an empty result set.", text)
	}
	return parseStreamID(text, 0)
}

func runXReadGroup(e *execution, arguments [][]byte) error {
	options, err := spec.ParseXReadGroup(arguments)
	if err != nil {
		return err
	}
	read, start, streamCount := groupRead{XReadOptions: options}, len(e.reply), 0
	var groups []*consumerGroup
	groupsByKey := make(map[string]*consumerGroup)
	for index, key := range options.Keys {
		g := groupsByKey[string(key)]
		if g == nil {
			if g, err = e.loadGroup(key, options.Group); err != nil {
				return err
			}
			groups, groupsByKey[string(key)] = append(groups, g), g
		}
		if e.version >= 6 {
			e.charge(stepChargeBytes)
		}
		isIncluded, err := read.replyStream(g, options.IDs[index])
		if err = cmp.Or(err, e.checkWork()); err != nil {
			return err
		} else if isIncluded {
			streamCount++
		}
	}
	for _, g := range groups {
		g.flush()
	}
	e.insertStreamsHeader(start, streamCount)
	return nil
}

// replyStream appends one stream's part of the reply, or nothing if idText is ">" and it delivers no entry.
func (r *groupRead) replyStream(g *consumerGroup, idText []byte) (isIncluded bool, err error) {
	e, start := g.e, len(g.e.reply)
	position, positionErr := parseGroupReadID(idText)
	reader, err := g.touchConsumer(string(r.Consumer))
	if err = cmp.Or(positionErr, err); err != nil {
		return false, err
	}
	e.replyStreamKey(g.stream)
	if position != maxStreamID {
		if e.version >= 6 && len(e.reply) > e.replyLimit {
			return false, errReplyTooLarge
		}
		return true, r.replyHistory(g, position)
	}
	ids, err := r.replyNewEntries(g)
	if err != nil || len(ids) == 0 {
		e.reply = e.reply[:start]
		return false, err
	}
	for _, id := range ids {
		g.advance(id)
		if !r.SkipsAcknowledgment {
			reader.activeMs = e.now
			g.putPending(pendingEntry{id, e.now, 1, string(r.Consumer)})
		}
	}
	return true, nil
}

// replyNewEntries appends an array of as many undelivered entries as fit into the reply, and returns their ids.
func (r *groupRead) replyNewEntries(g *consumerGroup) (ids []streamID, err error) {
	e, start, limit := g.e, len(g.e.reply), int(min(r.Limit, int64(maxDeliveryCount-r.deliveredCount)))
	if limit == 0 {
		return nil, nil
	}
	g.scanUndelivered(func(id streamID, fields []byte) bool {
		entryStart := len(e.reply)
		if err = e.replyEntry(id, fields); err != nil {
			e.reply = e.reply[:entryStart]
			return false
		}
		ids = append(ids, id)
		return len(ids) < limit
	})
	if r.deliveredCount += len(ids); r.deliveredCount > 0 && errors.Is(err, errReplyTooLarge) {
		r.deliveredCount, err = maxDeliveryCount, nil
	}
	e.reply = resp.InsertArray(e.reply, start, len(ids))
	return ids, err
}

func (g *consumerGroup) scanUndelivered(visit func(id streamID, fields []byte) bool) {
	if g.lastDelivered.isBefore(g.stream.last) {
		g.e.scanEntries(g.stream, g.lastDelivered.increment(), maxStreamID, false, visit)
	}
}

// replyHistory delivers the consumer's pending entries after position again.
func (r *groupRead) replyHistory(g *consumerGroup, position streamID) error {
	e := g.e
	entries, err := g.listPending(pendingQuery{first: position.increment(), last: maxStreamID, limit: r.Limit, owner: new(string(r.Consumer))})
	return cmp.Or(err, replyArray(e, entries, func(entry pendingEntry) error {
		fields, found := e.loadEntry(g.stream, entry.id)
		if !found {
			e.reply = resp.AppendArray(e.reply, 2)
			e.replyStreamID(entry.id)
			e.reply = e.protocol.AppendNullArray(e.reply)
			return nil
		}
		err := e.replyEntry(entry.id, fields)
		g.putPending(pendingEntry{entry.id, e.now, entry.deliveryCount + 1, entry.owner})
		return err
	}))
}

// planGroupWait is PlanWait for the arguments of XREADGROUP.
func planGroupWait(arguments [][]byte) (plan WaitPlan, mayWait bool) {
	options, _ := spec.ParseXReadGroup(arguments)
	if slices.ContainsFunc(options.IDs, func(id []byte) bool { return !bytes.Equal(id, []byte(">")) }) {
		return plan, false
	}
	return WaitPlan{
		Probe:       encodeProbe(typeStream, options.Group, append([]byte{0}, options.Consumer...), options.Keys),
		SharedProbe: encodeProbe(typeStream, options.Group, nil, options.Keys), MaxCount: int(options.Limit),
	}, true
}

// probeGroup counts a group's undelivered entries. A missing consumer counts as one, so that its first read creates it.
func (e *execution) probeGroup(s stream, name, markedConsumer []byte) (readyCount int) {
	g := e.findGroup(&s, name)
	if g == nil {
		return allWaiters
	} else if len(markedConsumer) > 0 && g.findConsumer(string(markedConsumer[1:])) == nil {
		return 1
	}
	e.requireStreamEnd(&s)
	workLimit := e.workBytes() + maxProbedEntryBytes
	isComplete := true
	g.scanUndelivered(func(streamID, []byte) bool {
		readyCount++
		isComplete = readyCount < maxProbedEntryCount && e.isWithinWork(workLimit)
		return isComplete
	})
	if isComplete {
		return readyCount
	}
	// An excess costs one empty write per waiter, whereas a partial count serves the waiters one after another.
	upperBound, isKnown := g.computeLag()
	if !isKnown {
		upperBound = s.entryCount
	}
	return max(readyCount, int(min(upperBound, s.entryCount, maxProbedEntryCount)))
}
