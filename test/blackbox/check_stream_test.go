package blackbox

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const accountCount = 4

type streamEntry struct{ id, token string }

// parseEntries reads a flattened reply of entries that have one field.
func parseEntries(values []string) (entries []streamEntry) {
	for ; len(values) >= 3; values = values[3:] {
		entries = append(entries, streamEntry{values[0], values[2]})
	}
	return entries
}

func compareStreamIDs(a, b string) int {
	timeA, sequenceA, _ := strings.Cut(a, "-")
	timeB, sequenceB, _ := strings.Cut(b, "-")
	return cmp.Or(parseInteger(timeA)-parseInteger(timeB), parseInteger(sequenceA)-parseInteger(sequenceB))
}

func hasPrefix(entries, prefix []streamEntry) bool {
	return len(prefix) <= len(entries) && slices.Equal(entries[:len(prefix)], prefix)
}

// streamOrder is the total order of a stream's writes. Version v is the state after v entries.
type streamOrder struct {
	entries        []streamEntry
	versionByToken map[string]int
	versionByID    map[string]int
	balances       [][accountCount]int // By version. All zero unless the tokens describe transfers.
}

func (v *verdict) buildStreamOrder(longest *operation) streamOrder {
	order := streamOrder{parseEntries(longest.Values), map[string]int{}, map[string]int{}, make([][accountCount]int, 1)}
	for index, entry := range order.entries {
		if order.versionByToken[entry.token] != 0 {
			v.reject("write applied twice: token "+entry.token, longest)
		}
		if index > 0 && compareStreamIDs(order.entries[index-1].id, entry.id) >= 0 {
			v.reject("stream id does not increase: "+entry.id, longest)
		}
		order.versionByToken[entry.token], order.versionByID[entry.id] = index+1, index+1
		balances := order.balances[index]
		var serial, from, to, amount int
		if _, err := fmt.Sscanf(entry.token, transferTokenFormat, &serial, &from, &to, &amount); err == nil {
			balances[from] -= amount
			balances[to] += amount
		}
		order.balances = append(order.balances, balances)
	}
	return order
}

// checkStream takes the longest complete read as the order of the writes, and compares all other operations with it.
// The run ends with complete reads, so that order must contain everything that was acknowledged or observed.
func (v *verdict) checkStream(operations []*operation, wasNodeStopped func(*operation) bool) {
	var longest *operation
	for _, o := range operations {
		if o.Kind == kindRange && o.Outcome == succeeded && (longest == nil || len(o.Values) > len(longest.Values)) {
			longest = o
		}
	}
	if longest == nil {
		v.reject("stream has no complete read", operations[0])
		return
	}
	order := v.buildStreamOrder(longest)
	points := v.locateAppends(operations, order, longest)
	for _, o := range operations {
		if o.Outcome == succeeded && o.Token == "" {
			points = append(points, v.locateRead(o, order, wasNodeStopped)...)
		}
	}
	v.checkPipelines(operations, points)
	v.checkRealTimeOrder(points)
}

// locateAppends returns one point per entry. It spans all attempts with the entry's token, up to the first reply.
func (v *verdict) locateAppends(operations []*operation, order streamOrder, longest *operation) []point {
	attemptsByToken := groupBy(operations, func(o *operation) string { return o.Token })
	for _, o := range operations {
		if o.Token == "" || o.Outcome != succeeded {
			continue
		}
		version := order.versionByToken[o.Token]
		if version == 0 {
			v.reject("acknowledged write is lost", o)
		} else if o.Values[0] != order.entries[version-1].id || o.Kind == kindTransfer && v.checkSnapshot(o, order) != version {
			v.reject("reply differs from the stored entry", o)
		}
	}
	var points []point
	for index, entry := range order.entries {
		p := point{rank: 2 * (index + 1), call: never, finish: never}
		for _, o := range attemptsByToken[entry.token] {
			if o.mayHaveApplied() {
				p.call = min(p.call, o.Call)
				if o.acknowledgedAt() <= p.finish {
					p.finish, p.source = o.acknowledgedAt(), o
				}
			}
		}
		if p.source == nil {
			v.reject("refused write was applied: token "+entry.token, append(attemptsByToken[entry.token], longest)...)
			continue
		}
		points = append(points, p)
	}
	return points
}

// checkSnapshot compares the balances at the end of o.Values with the replayed transfers, and returns their version.
func (v *verdict) checkSnapshot(o *operation, order streamOrder) int {
	snapshot := o.Values[len(o.Values)-accountCount-1:]
	version := parseInteger(snapshot[0])
	var balances [accountCount]int
	for index := range balances {
		balances[index] = parseInteger(snapshot[index+1])
	}
	if version < 0 || version >= len(order.balances) || balances != order.balances[version] {
		v.reject("balances differ from the transfers up to their version", o)
	}
	return version
}

func (v *verdict) locateRead(o *operation, order streamOrder, wasNodeStopped func(*operation) bool) []point {
	var version int
	switch o.Kind {
	case kindSnapshot:
		version = v.checkSnapshot(o, order)
	case kindRange, kindTail:
		values, start := o.Values, order.versionByID[o.Expected]
		if o.Kind == kindTail {
			values = values[1:]
		}
		entries := parseEntries(values)
		if !hasPrefix(order.entries[start:], entries) {
			v.reject("read skips, repeats or invents an entry", o)
			return nil
		}
		if o.Kind == kindTail && len(entries) == 0 && wasNodeStopped(o) {
			return nil // A node that shuts down answers XREAD BLOCK with null.
		}
		version = start + len(entries)
	default:
		version = parseInteger(o.Values[0])
		if version > len(order.entries) {
			v.reject("length exceeds the final stream", o)
		}
	}
	return []point{newReadPoint(version, o)}
}

// checkPipelines requires the successful operations of a pipeline to take effect in the order in which they were sent.
func (v *verdict) checkPipelines(operations []*operation, points []point) {
	ranks := map[*operation]int{}
	for _, p := range points {
		ranks[p.source] = p.rank
	}
	previous := map[int64]*operation{}
	for _, o := range operations {
		if rank, isLocated := ranks[o]; isLocated && o.Pipeline != 0 && o.Outcome == succeeded {
			if earlier := previous[o.Pipeline]; earlier != nil && rank < ranks[earlier] {
				v.reject("pipeline order", earlier, o)
			}
			previous[o.Pipeline] = o
		}
	}
}
