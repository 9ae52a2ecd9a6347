package history

import (
	"fmt"
	"slices"
)

// keyChecker checks the events of one key.
type keyChecker struct {
	options *Options
	// events is sorted by earliest time.
	events       []*event
	initialCount uint64
	writes       map[uint64]*event
	findings     []Finding
}

func (c *keyChecker) checkKey() {
	if c.options.InitialCount != nil {
		c.initialCount = uint64(c.options.InitialCount(c.events[0].Key))
	}
	if !c.indexWrites() {
		return
	}
	if c.options.RequireFinalReads {
		c.checkFinalReadExists()
	}
	if c.events[0].Kind.IsStream() {
		c.checkStream()
	} else {
		c.checkRegister()
	}
}

// report adds a finding that cause revealed, unless the key already has one of that class.
func (c *keyChecker) report(class Class, cause *event, format string, arguments ...any) {
	if slices.ContainsFunc(c.findings, func(finding Finding) bool { return finding.Class == class }) {
		return
	}
	name := fmt.Sprintf("%d/%d", cause.Key.Shard, cause.Key.Index)
	if c.options.FormatKey != nil {
		name = c.options.FormatKey(cause.Key)
	}
	c.findings = append(c.findings, Finding{class, name, cause.Return, fmt.Sprintf(format, arguments...)})
}

// reportStale reports an operation that missed an earlier one. If it is a final read, a write was lost.
func (c *keyChecker) reportStale(stale *event, format string, arguments ...any) {
	if stale.Final {
		c.report(LostWrite, stale, format, arguments...)
	} else {
		c.report(NotLinearizable, stale, format, arguments...)
	}
}

// indexWrites fills c.writes and reports corrupt replies. It returns false if the events break a rule of recording.
func (c *keyChecker) indexWrites() bool {
	c.writes = map[uint64]*event{}
	for _, current := range c.events {
		if current.Outcome == Corrupt {
			c.report(CorruptValue, current, "%v returned bytes that no client wrote", current)
		}
		if problem := c.findRecordingError(current); problem != "" {
			c.report(Unchecked, current, "%v %s", current, problem)
			return false
		}
		if current.Kind.IsWrite() {
			c.writes[current.Value] = current
		}
	}
	return true
}

func (c *keyChecker) findRecordingError(current *event) string {
	switch {
	case current.Return < current.Call:
		return "returned before its call"
	case current.Kind.IsStream() != c.events[0].Kind.IsStream():
		return "mixes string and stream operations on one key"
	case current.Kind.IsWrite() && (current.Value <= c.initialCount || c.writes[current.Value] != nil):
		return "does not write a unique value"
	case current.Kind == Append && current.Outcome == Succeeded &&
		(len(current.Entries) != 1 || current.Entries[0].Value != current.Value):
		return "does not record the added entry"
	case current.Kind == ReadTail && current.Limit == 0:
		return "has Limit 0"
	}
	return ""
}

func (c *keyChecker) checkFinalReadExists() {
	coversAllWrites := func(read *event) bool {
		return read.Final && read.Outcome == Succeeded && (read.Kind == Get || int(read.Limit) > len(c.writes))
	}
	if len(c.writes) > 0 && !slices.ContainsFunc(c.events, coversAllWrites) {
		c.report(Unchecked, c.events[len(c.events)-1], "no successful final read covers its %d writes", len(c.writes))
	}
}

// checkOrigin reports a value that read returned unless a write that was not refused had sent it by then.
func (c *keyChecker) checkOrigin(read *event, value uint64) bool {
	switch write := c.writes[value]; {
	case write == nil:
		c.report(CorruptValue, read, "%v returned value %#x, which no client wrote", read, value)
	case write.Outcome == Refused:
		c.report(RefusedWriteApplied, read, "%v observed %v", read, write)
	case read.latest < write.earliest:
		c.report(NotLinearizable, read, "%v observed the later %v", read, write)
	default:
		return true
	}
	return false
}

type sessionID struct {
	logIndex, session uint32
}

// splitSessions returns the events of each session among events, in the order of the first event of each.
func splitSessions(events []*event) [][]*event {
	var sessions [][]*event
	indexes := map[sessionID]int{}
	for _, current := range events {
		if current.Session == 0 || current.Outcome != Succeeded {
			continue
		}
		id := sessionID{current.logIndex, current.Session}
		if _, exists := indexes[id]; !exists {
			indexes[id] = len(sessions)
			sessions = append(sessions, nil)
		}
		sessions[indexes[id]] = append(sessions[indexes[id]], current)
	}
	return sessions
}
