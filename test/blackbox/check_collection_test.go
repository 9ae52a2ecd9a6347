package blackbox

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// collection maps the ids, fields or members of one key to their values or scores. All are positive integers.
type collection map[int]int

// listMembers sorts by value and then by member. The value of a stream entry is its id.
func (c collection) listMembers() []int {
	return slices.SortedFunc(maps.Keys(c), func(a, b int) int { return cmp.Or(c[a]-c[b], a-b) })
}

// parseArguments returns the integers and the stream ids among words.
func parseArguments(words []string) (numbers []int) {
	for _, word := range words {
		if number, err := strconv.Atoi(strings.TrimSuffix(word, "-0")); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// applyWrite returns the state after a command of collectionTypes.
func (c collection) applyWrite(words []string) collection {
	next, arguments := maps.Clone(c), parseArguments(words)
	deleteLowest := func(count int) {
		for _, member := range next.listMembers()[:max(0, min(count, len(next)))] {
			delete(next, member)
		}
	}
	switch words[0] {
	case "XADD":
		id := arguments[len(arguments)-1]
		if next[id] = id; words[2] == "MAXLEN" {
			deleteLowest(len(next) - arguments[0])
		}
	case "XTRIM":
		if words[2] == "MAXLEN" {
			deleteLowest(len(next) - arguments[0])
		} else {
			maps.DeleteFunc(next, func(id, _ int) bool { return id < arguments[0] })
		}
	case "HSET", "ZADD":
		if words[0] == "ZADD" {
			slices.Reverse(arguments)
		}
		next[arguments[0]] = arguments[1]
	case "HINCRBY":
		next[arguments[0]] += arguments[1]
	case "ZINCRBY":
		next[arguments[1]] += arguments[0]
	case "SADD":
		next[arguments[0]] = 1
	case "XDEL", "HDEL", "HGETDEL", "HPEXPIREAT", "SREM", "SMOVE", "ZREM":
		delete(next, arguments[len(arguments)-1])
	case "ZPOPMIN":
		deleteLowest(1)
	case "ZREMRANGEBYRANK":
		deleteLowest(arguments[1] + 1)
	case "ZREMRANGEBYSCORE":
		maps.DeleteFunc(next, func(_, score int) bool { return arguments[0] <= score && score <= arguments[1] })
	case "DEL", "PEXPIREAT", "SINTERSTORE":
		clear(next)
	}
	return next
}

// computeReply returns the flattened reply to a read of collectionTypes.
func (c collection) computeReply(words []string) (values []string) {
	arguments, members := parseArguments(words), c.listMembers()
	switch words[0] {
	case "XRANGE", "XREVRANGE":
		if words[0] == "XREVRANGE" {
			slices.Reverse(members)
			slices.Reverse(arguments[:2])
		}
		for _, id := range members {
			if arguments[0] <= id && id <= arguments[1] && len(values) < 3*arguments[2] {
				values = append(values, fmt.Sprint(id, "-0"), "id", fmt.Sprint(id))
			}
		}
		return values
	case "ZRANGE":
		for _, member := range members[:min(len(members), arguments[1]+1)] {
			values = append(values, fmt.Sprint(member))
		}
		return values
	case "HGET", "ZSCORE", "ZRANK":
		if c[arguments[0]] == 0 {
			return []string{""}
		} else if words[0] == "ZRANK" {
			return []string{fmt.Sprint(slices.Index(members, arguments[0]))}
		}
		return []string{fmt.Sprint(c[arguments[0]])}
	case "HEXISTS", "SISMEMBER":
		return []string{fmt.Sprint(min(1, c[arguments[0]]))}
	case "EXISTS":
		return []string{fmt.Sprint(min(1, len(c)))}
	}
	return []string{fmt.Sprint(len(c))}
}

// checkCollection decides linearizability for a key with one sequential writer. Each read gets the lowest version that
// explains its reply, and that no operation which finished before it has passed.
func (v *verdict) checkCollection(operations []*operation) {
	slices.SortStableFunc(operations, func(a, b *operation) int { return cmp.Compare(a.Call, b.Call) })
	states, writes := []collection{{}}, []*operation{{Outcome: succeeded, Call: -2, Return: -1}}
	points := []point{newWritePoint(0, writes[0])}
	for _, o := range operations {
		if o.Kind == kindWrite && o.mayHaveApplied() {
			state := states[len(states)-1]
			for _, words := range o.Commands {
				state = state.applyWrite(words)
			}
			points, states, writes = append(points, newWritePoint(len(states), o)), append(states, state), append(writes, o)
		}
	}
	for _, o := range operations {
		if o.Kind != kindRead || o.Outcome != succeeded {
			continue
		}
		latest := points[0]
		for _, p := range points {
			if p.finish < o.Call && p.rank > latest.rank {
				latest = p
			}
		}
		version := latest.rank / 2
		for version < len(states) && !slices.Equal(states[version].computeReply(o.Commands[0]), o.Values) {
			version++
		}
		if version == len(states) || writes[version].Call > o.Return {
			v.reject(fmt.Sprint("reply matches no current version of the collection: ", states[latest.rank/2]), o, latest.source)
		} else if version > latest.rank/2 {
			points = append(points, newReadPoint(version, o))
		}
	}
}

func TestCollectionChecker(t *testing.T) {
	newCompleted := func(k kind, call, finish time.Duration, command, reply string) *operation {
		return &operation{Kind: k, Call: call, Return: finish, Outcome: succeeded, Commands: [][]string{strings.Fields(command)}, Values: strings.Fields(reply)}
	}
	readPage := func(call time.Duration, reply string) *operation {
		return newCompleted(kindRead, call, call+1, "XRANGE key 1 1 COUNT 1", reply)
	}
	const oldPage = "1-0 id 1"
	for name, test := range map[string]struct {
		reads         []*operation
		expectedCount int
	}{
		"old and then new during the trim": {[]*operation{readPage(11, oldPage), readPage(14, "")}, 0},
		"new and then old during the trim": {[]*operation{readPage(11, ""), readPage(14, oldPage)}, 1},
		"new before the trim":              {[]*operation{readPage(5, "")}, 1},
		"old after the trim":               {[]*operation{readPage(21, oldPage)}, 1},
	} {
		var v verdict
		v.checkCollection(append(test.reads, newCompleted(kindWrite, 1, 2, "XADD key 1-0 id 1", ""), newCompleted(kindWrite, 10, 20, "XADD key MAXLEN 1 2-0 id 2", "")))
		if len(v.violations) != test.expectedCount {
			t.Errorf("%s: violations = %v, expected %d", name, v.violations, test.expectedCount)
		}
	}
}
