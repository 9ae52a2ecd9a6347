package blackbox

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// point is an operation whose index in an object's total order is known from the values.
type point struct {
	rank         int // 2v for the write of version v, and 2v+1 for a read of it
	call, finish time.Duration
	source       *operation
}

func newReadPoint(version int, o *operation) point { return point{2*version + 1, o.Call, o.Return, o} }

func newWritePoint(version int, o *operation) point {
	return point{2 * version, o.Call, o.acknowledgedAt(), o}
}

// checkRealTimeOrder rejects a point that began after one of a higher rank had finished.
func (v *verdict) checkRealTimeOrder(points []point) {
	slices.SortFunc(points, func(a, b point) int { return cmp.Or(b.rank-a.rank, cmp.Compare(b.call, a.call)) })
	earliest := point{finish: never}
	for _, p := range points {
		// Equal ranks are sorted by descending call, so they cannot satisfy this condition among themselves.
		if earliest.finish < p.call {
			v.reject("real-time order: the second operation began after the first, and is ordered before it", earliest.source, p.source)
		}
		if p.finish < earliest.finish {
			earliest = p
		}
	}
}

var requireFailurePattern = regexp.MustCompile(`has the value "([^"]*)"`)

// registerVersion is a written value. Tokens are unique, so a value identifies its write.
type registerVersion struct {
	write     *operation
	reads     []*operation
	successor *registerVersion // The read-modify-write that replaced this value.
	isChained bool             // This version is the successor of another.
}

// findObservedValue returns the value that o proves the register to have had.
func findObservedValue(o *operation) (value string, isKnown bool) {
	if match := requireFailurePattern.FindStringSubmatch(o.Error); match != nil {
		return match[1], true
	}
	switch {
	case o.Outcome != succeeded || o.Kind == kindWrite:
		return "", false
	case o.Kind == kindCompare:
		return o.Expected, true
	default:
		return o.Values[0], true
	}
}

func mayHaveWritten(o *operation) bool {
	isMismatch := o.Kind == kindSwapIf && o.Outcome == succeeded && o.Values[0] != o.Expected
	return o.Kind != kindRead && o.mayHaveApplied() && !isMismatch
}

// checkRegister decides linearizability in polynomial time. A blind write, the read-modify-writes that follow it and
// their reads form a chain, which is contiguous in any linearization. The history is linearizable if each chain
// respects real time, and no two chains must each precede the other.
func (v *verdict) checkRegister(operations []*operation) {
	versions := map[string]*registerVersion{"": {write: &operation{Outcome: succeeded, Call: -2, Return: -1}}}
	for _, o := range operations {
		if mayHaveWritten(o) {
			versions[o.Token] = &registerVersion{write: o}
		}
	}
	for _, o := range operations {
		value, isKnown := findObservedValue(o)
		switch {
		case !isKnown:
		case o.Kind == kindRead && len(slices.Compact(slices.Clone(o.Values))) > 1:
			v.reject("partial multi-key write", o)
		case versions[value] == nil:
			v.reject("read of a value whose write was refused or never sent", o)
		case o.Outcome == conflicted && value == o.Expected:
			v.reject("REQUIRE failed on the expected value", o)
		case mayHaveWritten(o):
			v.linkVersions(versions[value], versions[o.Token])
		default:
			versions[value].reads = append(versions[value].reads, o)
		}
	}
	v.linkUnacknowledgedWrites(versions)
	v.checkChains(versions)
}

func (v *verdict) linkVersions(old, next *registerVersion) {
	if old.successor != nil {
		v.reject("lost update: two writes replaced the same value", old.successor.write, next.write)
		return
	}
	old.successor, next.isChained = next, true
}

// linkUnacknowledgedWrites chains each conditional write with an unknown outcome whose value was observed.
func (v *verdict) linkUnacknowledgedWrites(versions map[string]*registerVersion) {
	for isChanged := true; isChanged; {
		isChanged = false
		for _, version := range versions {
			o := version.write
			isConditional := o.Kind == kindCompare || o.Kind == kindSwapIf
			isObserved := len(version.reads) > 0 || version.successor != nil
			if !isConditional || o.Outcome == succeeded || !isObserved || version.isChained {
				continue
			}
			if versions[o.Expected] == nil {
				v.reject("conditional write was applied on a value that was never written", o)
				continue
			}
			v.linkVersions(versions[o.Expected], version)
			isChanged = isChanged || version.isChained
		}
	}
}

func (v *verdict) checkChains(versions map[string]*registerVersion) {
	type chain struct{ firstFinish, lastCall point }
	var chains []chain
	for _, head := range versions {
		if head.isChained {
			continue
		}
		var points []point
		for index, version := 0, head; version != nil; index, version = index+1, version.successor {
			points = append(points, newWritePoint(index, version.write))
			for _, read := range version.reads {
				points = append(points, newReadPoint(index, read))
			}
		}
		v.checkRealTimeOrder(points)
		next := chain{
			slices.MinFunc(points, func(a, b point) int { return cmp.Compare(a.finish, b.finish) }),
			slices.MaxFunc(points, func(a, b point) int { return cmp.Compare(a.call, b.call) }),
		}
		for _, other := range chains {
			if next.firstFinish.finish < other.lastCall.call && other.firstFinish.finish < next.lastCall.call {
				v.reject("stale read: each of two values is ordered before the other",
					next.firstFinish.source, other.lastCall.source, other.firstFinish.source, next.lastCall.source)
			}
		}
		chains = append(chains, next)
	}
}

// parseInteger returns 0 for null, and -1 for text that is not an integer.
func parseInteger(text string) int {
	number, err := strconv.Atoi(cmp.Or(text, "0"))
	if err != nil {
		return -1
	}
	return number
}

func (v *verdict) checkCounter(operations []*operation) {
	var calls []time.Duration
	for _, o := range operations {
		if o.Kind == kindWrite && o.mayHaveApplied() {
			calls = append(calls, o.Call)
		}
	}
	slices.Sort(calls)
	var points []point
	increments := map[int]*operation{}
	for _, o := range operations {
		if o.Outcome != succeeded {
			continue
		}
		count := parseInteger(o.Values[0])
		if sentCount, _ := slices.BinarySearch(calls, o.Return); count < 0 || count > sentCount {
			v.reject("counter exceeds the increments that can have been applied", o)
		}
		if o.Kind == kindRead {
			points = append(points, newReadPoint(count, o))
			continue
		}
		if increments[count] != nil {
			v.reject("lost update: two increments returned the same count", increments[count], o)
		}
		increments[count] = o
		points = append(points, newWritePoint(count, o))
	}
	v.checkRealTimeOrder(points)
}
