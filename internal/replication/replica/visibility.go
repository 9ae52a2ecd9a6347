package replica

import (
	"time"

	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
)

// With bounded clocks, a leader gives each entry of a shard with conflicting reads a time at which all holders should know
// of its commit. They serve the old value until then, and the new one afterwards. docs/internals/hot-keys.md has the rules.

const (
	// A shard's entries get visibility times until both conflictMemory and conflictMemoryEntryCount entries have passed
	// without a read that overlapped one.
	conflictMemory           = 10 * time.Second
	conflictMemoryEntryCount = 512
	// A late commit adds slackIncrease to visibilityTimes.slack, and a timely one subtracts slackDecrease. So one in five is late.
	slackIncrease, slackDecrease = time.Millisecond, 250 * time.Microsecond
	maxSlack                     = 100 * time.Millisecond
	// minVisibilityWait keeps a clock's drift from causing a series of ever shorter waits.
	minVisibilityWait = 200 * time.Microsecond
)

// visibilityTimes is a leader's state of visibility times.
type visibilityTimes struct {
	// Entries get a visibility time before endTime, and up to endIndex.
	endTime  mono.Time
	endIndex uint64
	// lastIndex is the last entry that got one.
	lastIndex uint64
	// slack estimates what syncs and queues add to a commit.
	slack time.Duration
	// sampleIndex is 0, or an uncommitted entry that should commit by sampleDeadline.
	sampleIndex    uint64
	sampleDeadline mono.Time
}

// recordReadConflict reports that a read at any holder has overlapped an unapplied entry.
func (l *leadership) recordReadConflict() {
	l.visibility.endTime, l.visibility.endIndex = l.env.Now.Add(conflictMemory), l.lastIndex+conflictMemoryEntryCount
}

// stampVisibility implements rule V1 for proposals, which share command.
func (l *leadership) stampVisibility(command *Command, times *commitTimes, proposals []proposal) {
	v, lastIndex := &l.visibility, proposals[len(proposals)-1].index
	interval, err := l.env.Liveness.BoundedClock().Read(l.env.Now)
	if err != nil || l.env.Now >= v.endTime && l.lastIndex >= v.endIndex {
		return
	}
	delay := min(times.computeLastNotice()+v.slack, lease.MaxVisibilityDelay).Truncate(time.Microsecond)
	command.VisibleAtNs, command.VisibilityDelayUs = interval.Earliest+int64(delay), uint32(delay.Microseconds())
	for position := range proposals {
		proposals[position].minDuration = delay - v.slack
	}
	l.env.HotKeys.TimedWriteCount += uint64(len(proposals))
	if v.lastIndex = lastIndex; v.sampleIndex == 0 {
		v.sampleIndex, v.sampleDeadline = lastIndex, l.env.Now.Add(times.commit+v.slack)
	}
}

func (l *leadership) adjustVisibilitySlack() {
	v := &l.visibility
	if v.sampleIndex == 0 || l.commit < v.sampleIndex {
		return
	}
	if v.sampleIndex = 0; l.env.Now > v.sampleDeadline {
		v.slack = min(v.slack+slackIncrease, maxSlack)
	} else {
		v.slack = max(v.slack-slackDecrease, 0)
	}
}

// countVisibleEntries returns the length of the prefix of entries that rule V2 lets the replica apply, and schedules a
// wakeup for the next one.
func (c *core) countVisibleEntries(entries []*entry) int {
	if !c.hasHadVisibilityTime {
		return len(entries)
	}
	for position, entry := range entries {
		if wait := entry.visibility.ComputeWait(c.env.Liveness.BoundedClock(), c.env.Now); wait > 0 {
			c.scheduleWakeup(c.env.Now.Add(max(wait, minVisibilityWait)))
			return position
		}
	}
	return len(entries)
}

// hidePendingEntries lowers the visible limit by rule V3, for a read that arrived by now and would wait for waitIndex.
// It reports whether it did.
func (v *View) hidePendingEntries(clock *boundedclock.Clock, now mono.Time, waitIndex uint64) bool {
	for _, entry := range v.unapplied[:waitIndex-v.appliedIndex] {
		if entry.visibility.IsPending(clock, now) {
			v.visibleLimit = entry.index - 1
			return true
		}
	}
	return false
}
