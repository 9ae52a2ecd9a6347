package bench

import (
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// faultGracePeriod is how long after an outage its requests still count as faulted.
	faultGracePeriod = 5 * time.Second
	endOfTime        = time.Duration(math.MaxInt64 / 2)
)

// outage is a time in which a region or a node is killed, paused or partitioned. A link's faults are no outages:
// both of its regions still reach a majority.
type outage struct {
	target     string
	start, end time.Duration
}

type outageList []outage

// listOutages takes for each fault the time from its schedule until it was in effect, or nil if that is not known.
func (w *Workload) listOutages(faultDelays []time.Duration) outageList {
	var outages outageList
	for index, fault := range w.Faults {
		start := w.ToRealOffset(fault.Time)
		inEffect := start
		if faultDelays != nil {
			inEffect += faultDelays[index]
		}
		end := inEffect + fault.Duration
		if fault.Duration == 0 {
			end = endOfTime
		}
		switch fault.Action {
		case "kill", "pause", "wipe", "partition":
			outages = append(outages, outage{fault.Target, start, end})
		case "rollback":
			// The node is paused for the copy, runs, and is then killed and restarted at once.
			outages = append(outages, outage{fault.Target, start, inEffect}, outage{fault.Target, end, end})
		}
	}
	return outages
}

// isFaulted reports whether a request to node overlaps an outage of it or its region, or the grace period after one.
func (l outageList) isFaulted(node Node, scheduled, returned time.Duration) bool {
	return slices.ContainsFunc(l, func(o outage) bool {
		return (o.target == node.Region || o.target == node.Name) && returned >= o.start && scheduled < o.end+faultGracePeriod
	})
}

func (l outageList) isDown(node Node, offset time.Duration) bool {
	return slices.ContainsFunc(l, func(o outage) bool {
		return (o.target == node.Region || o.target == node.Name) && o.start <= offset && offset < o.end
	})
}

// voterObservation lists a canary's voters that need no rebuilding, from Offset until the next observation.
type voterObservation struct {
	Offset time.Duration
	Voters []Node
}

// canaryHealth decides when a canary's writer can expect its writes to succeed.
type canaryHealth struct {
	outages      outageList
	observations []voterObservation
	// writerNodes are the nodes of the writer's region. It is healthy while any of them is.
	writerNodes []Node
}

func (h *canaryHealth) isHealthy(offset time.Duration) bool {
	index := sort.Search(len(h.observations), func(index int) bool { return h.observations[index].Offset > offset })
	healthyCount := 0
	for _, voter := range h.observations[max(index-1, 0)].Voters {
		if !h.outages.isDown(voter, offset) {
			healthyCount++
		}
	}
	return healthyCount >= 2 && slices.ContainsFunc(h.writerNodes, func(node Node) bool { return !h.outages.isDown(node, offset) })
}

// findUnavailableSpans calls visit for each maximal span from start to end that is healthy and has no success.
func (h *canaryHealth) findUnavailableSpans(successes []time.Duration, start, end time.Duration, visit func(from, to time.Duration)) {
	successes = slices.Sorted(slices.Values(successes))
	edges := append(slices.Clone(successes), end)
	for _, o := range h.outages {
		edges = append(edges, o.start, o.end)
	}
	for _, observation := range h.observations {
		edges = append(edges, observation.Offset)
	}
	slices.Sort(edges)
	spanStart, previous := start, start
	for _, edge := range slices.Compact(edges) {
		if edge <= start || edge > end {
			continue
		}
		_, isSuccess := slices.BinarySearch(successes, edge)
		if !h.isHealthy(previous) {
			spanStart = edge
		} else if isSuccess || edge == end || !h.isHealthy(edge) {
			visit(spanStart, edge)
			spanStart = edge
		}
		previous = edge
	}
}
