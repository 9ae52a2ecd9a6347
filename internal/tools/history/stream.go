package history

import (
	"cmp"
	"maps"
	"slices"
)

// Entry ids reveal the order of a stream's writes, so its only candidate linearization needs no search. The position
// of an entry is its number in that order, from 1. An initial entry's position equals its value.

func (c *keyChecker) checkStream() {
	positions, ok := c.assignPositions()
	if !ok {
		return
	}
	// ranks orders the linearization: the write of position p has rank 2p, and a read that ends at p has 2p+1.
	ranks := map[*event]uint64{}
	var rankedEvents []*event
	for _, current := range c.events {
		switch {
		case current.Kind == Append && positions[current.Value] != 0:
			ranks[current] = 2 * positions[current.Value]
		case current.Kind == ReadTail && current.Outcome == Succeeded && c.checkWindow(current, positions):
			ranks[current] = 1
			if len(current.Entries) > 0 {
				ranks[current] += 2 * positions[current.Entries[0].Value]
			}
		default:
			continue
		}
		rankedEvents = append(rankedEvents, current)
	}
	c.checkRealTimeOrder(rankedEvents, ranks)
	for _, session := range splitSessions(rankedEvents) {
		for index := 1; index < len(session); index++ {
			if previous, current := session[index-1], session[index]; ranks[current] < ranks[previous] {
				c.report(BackwardSession, current, "session %d observed %v, and then the older %v", current.Session, previous, current)
			}
		}
	}
}

// assignPositions returns the position of each value that a reply mentions, or false if the replies do not agree on
// one id for each value and one value for each id.
func (c *keyChecker) assignPositions() (map[uint64]uint64, bool) {
	ids := map[uint64]EntryID{}
	values := map[EntryID]uint64{}
	for _, current := range c.events {
		if current.Outcome != Succeeded {
			continue
		}
		for _, entry := range current.Entries {
			if (entry.Value == Absent || entry.Value > c.initialCount) && !c.checkOrigin(current, entry.Value) {
				return nil, false
			}
			if id, exists := ids[entry.Value]; exists {
				if id == entry.ID {
					continue
				}
				c.report(DuplicatedWrite, current, "value %#x has id %v, and also id %v in %v", entry.Value, id, entry.ID, current)
				return nil, false
			}
			if value, exists := values[entry.ID]; exists {
				c.report(NotLinearizable, current, "id %v has value %#x, and also value %#x in %v", entry.ID, value, entry.Value, current)
				return nil, false
			}
			ids[entry.Value], values[entry.ID] = entry.ID, entry.Value
		}
	}
	return c.numberEntries(values)
}

func (c *keyChecker) numberEntries(values map[EntryID]uint64) (map[uint64]uint64, bool) {
	positions := make(map[uint64]uint64, len(values))
	var position uint64
	for _, id := range slices.SortedFunc(maps.Keys(values), EntryID.Compare) {
		switch value := values[id]; {
		case value > c.initialCount:
			position = max(position, c.initialCount) + 1
		case value > position:
			position = value
		default:
			c.report(NotLinearizable, c.events[len(c.events)-1], "initial entry %d has id %v, which is after the id of a newer entry", value, id)
			return nil, false
		}
		positions[values[id]] = position
	}
	return positions, true
}

// checkWindow verifies that a reply has consecutive entries, and as many as the limit and the stream allow.
func (c *keyChecker) checkWindow(read *event, positions map[uint64]uint64) bool {
	var newest uint64
	if len(read.Entries) > 0 {
		newest = positions[read.Entries[0].Value]
	}
	for index, entry := range read.Entries {
		if expected := newest - uint64(index); positions[entry.Value] != expected {
			c.reportStale(read, "%v has entry %v at position %d of the stream, expected position %d",
				read, entry.ID, positions[entry.Value], expected)
			return false
		}
	}
	if newest < c.initialCount {
		c.report(LostWrite, read, "%v ends at position %d, but the stream had %d initial entries", read, newest, c.initialCount)
		return false
	}
	if expected := min(newest, uint64(read.Limit)); uint64(len(read.Entries)) != expected {
		c.reportStale(read, "%v has %d entries, expected %d", read, len(read.Entries), expected)
		return false
	}
	return true
}

// checkRealTimeOrder verifies that no event has a lower rank than one that returned before its call.
func (c *keyChecker) checkRealTimeOrder(eventsByCall []*event, ranks map[*event]uint64) {
	eventsByReturn := slices.Clone(eventsByCall)
	slices.SortStableFunc(eventsByReturn, func(a, b *event) int { return cmp.Compare(a.latest, b.latest) })
	var newest *event
	for _, current := range eventsByCall {
		for ; eventsByReturn[0].latest < current.earliest; eventsByReturn = eventsByReturn[1:] {
			if ranks[eventsByReturn[0]] > ranks[newest] {
				newest = eventsByReturn[0]
			}
		}
		if ranks[current] < ranks[newest] {
			c.reportStale(current, "%v was called after %v had returned, but precedes it in the stream", current, newest)
		}
	}
}
