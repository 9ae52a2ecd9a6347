package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// version is one value of a string with the operations that wrote and returned it. Values are unique, so these
// operations are adjacent in any linearization, and only two of them constrain other versions: the first to return
// and the last to be called.
type version struct {
	// write is nil for the initial value.
	write                     *event
	firstReturned, lastCalled *event
}

// establishedBy returns a time by which the version was written.
func (v *version) establishedBy() time.Duration {
	if v.write == nil {
		return distantPast
	}
	return v.firstReturned.latest
}

// mustPrecede reports whether every linearization orders v before other.
func (v *version) mustPrecede(other *version) bool {
	return v.establishedBy() < other.lastCalled.earliest
}

func (c *keyChecker) checkRegister() {
	versions, versionsByValue, validEvents := c.collectVersions()
	for _, session := range splitSessions(validEvents) {
		c.checkRegisterSession(session, versionsByValue)
	}
	if c.checkVersionOrder(versions) {
		c.searchLinearization(versions)
	}
}

// collectVersions groups the events by value. It leaves out failed reads, reads of a value with no valid origin, and
// unacknowledged writes that no read returned, which a linearization can always put last. versions is sorted by
// establishedBy.
func (c *keyChecker) collectVersions() (versions []*version, versionsByValue map[uint64]*version, validEvents []*event) {
	versionsByValue = map[uint64]*version{}
	for _, current := range c.events {
		if current.Outcome != Succeeded || current.Kind == Get && !c.checkRegisterRead(current) {
			continue
		}
		validEvents = append(validEvents, current)
		group := versionsByValue[current.Value]
		if group == nil {
			write := c.writes[current.Value]
			group = &version{write, cmp.Or(write, current), cmp.Or(write, current)}
			versionsByValue[current.Value] = group
			versions = append(versions, group)
		}
		if current.latest < group.firstReturned.latest {
			group.firstReturned = current
		}
		if current.earliest > group.lastCalled.earliest {
			group.lastCalled = current
		}
	}
	slices.SortStableFunc(versions, func(a, b *version) int { return cmp.Compare(a.establishedBy(), b.establishedBy()) })
	return versions, versionsByValue, validEvents
}

func (c *keyChecker) checkRegisterRead(read *event) bool {
	switch read.Value {
	case c.initialCount:
		return true
	case Absent:
		c.report(LostWrite, read, "%v found no value, but the key had an initial value", read)
		return false
	}
	return c.checkOrigin(read, read.Value)
}

// checkVersionOrder reports two versions of which each must precede the other. Such a pair exists exactly if the
// history is not linearizable (Gibbons and Korach, "Testing shared memories", 1997), and it names the operations.
func (c *keyChecker) checkVersionOrder(versions []*version) bool {
	// lastUsed[i] is the version with the latest call among versions[:i+1].
	lastUsed := slices.Clone(versions)
	isOrdered := true
	for index := 1; index < len(versions); index++ {
		newer := versions[index]
		predecessorCount := sort.Search(index, func(i int) bool { return !versions[i].mustPrecede(newer) })
		if predecessorCount > 0 && newer.mustPrecede(lastUsed[predecessorCount-1]) {
			stale := lastUsed[predecessorCount-1].lastCalled
			c.reportStale(stale, "%v was called after %v had returned, and that value is newer", stale, newer.firstReturned)
			isOrdered = false
		}
		if lastUsed[index-1].lastCalled.earliest > newer.lastCalled.earliest {
			lastUsed[index] = lastUsed[index-1]
		}
	}
	return isOrdered
}

// checkRegisterSession uses the order of a session's operations, which holds whatever the clock uncertainty is.
func (c *keyChecker) checkRegisterSession(session []*event, versionsByValue map[uint64]*version) {
	replacedValues := map[uint64]bool{}
	for index := 1; index < len(session); index++ {
		previous, current := session[index-1], session[index]
		if current.Value == previous.Value {
			continue
		}
		// Only the write's call proves that previous is the newer value. A later read of it could itself be stale.
		previousWrite := versionsByValue[previous.Value].write
		isOlder := previousWrite != nil && versionsByValue[current.Value].establishedBy() < previousWrite.earliest
		if isOlder || replacedValues[current.Value] {
			c.report(BackwardSession, current, "session %d observed %v, and then the older %v", current.Session, previous, current)
		}
		replacedValues[previous.Value] = true
	}
}
