package command

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"sunkv/internal/redis/spec"
)

// rangeKind is what the bounds of a range of a sorted set compare.
type rangeKind uint8

const (
	// rangeByOptions lets the options of ZRANGE choose the kind and the direction.
	rangeByOptions rangeKind = iota
	rangeByRank
	rangeByScore
	rangeByName
)

// rangeBound is one end of a range. The kind of the range selects rank, score or name.
type rangeBound struct {
	rank  int
	score uint64
	// name starts with '-', '+', '(' or '['.
	name        []byte
	isExclusive bool
}

type rangeQuery struct {
	kind               rangeKind
	reverse, hasScores bool
	lower, upper       rangeBound
	// limit is negative for no limit.
	offset, limit int
}

func (k rangeKind) parseBound(e *execution, text []byte) (rangeBound, error) {
	operand, isExclusive := bytes.CutPrefix(text, []byte("("))
	switch k {
	case rangeByScore:
		parse := e.parseChargedScore
		if e.version < 6 {
			parse = parseScore
		}
		// Unlike a score, a bound may be empty or overflow.
		value, ok := parse(operand)
		if !ok && len(operand) > 0 && !math.IsInf(value, 0) {
			return rangeBound{}, spec.Error("ERR min or max is not a float")
		}
		return rangeBound{score: encodeScore(value), isExclusive: isExclusive}, nil
	case rangeByName:
		if !isExclusive && !bytes.HasPrefix(text, []byte("[")) && string(text) != "-" && string(text) != "+" {
			return rangeBound{}, spec.Error("ERR min or max not valid string range item")
		}
		return rangeBound{name: text, isExclusive: isExclusive}, nil
	default:
		rank, err := spec.ParseInteger(text)
		return rangeBound{rank: int(rank)}, err
	}
}

func (q *rangeQuery) parseOptions(options [][]byte) error {
	hasDirection := q.kind != rangeByOptions
	for ; len(options) > 0; options = options[1:] {
		switch name := options[0]; {
		case spec.IsKeyword(name, "withscores"):
			q.hasScores = true
		case spec.IsKeyword(name, "limit") && len(options) > 2:
			offset, offsetErr := spec.ParseInteger(options[1])
			limit, limitErr := spec.ParseInteger(options[2])
			if err := cmp.Or(offsetErr, limitErr); err != nil {
				return err
			}
			q.offset, q.limit, options = int(offset), int(limit), options[2:]
		case spec.IsKeyword(name, "rev") && !hasDirection:
			q.reverse, hasDirection = true, true
		case spec.IsKeyword(name, "byscore") && q.kind == rangeByOptions:
			q.kind = rangeByScore
		case spec.IsKeyword(name, "bylex") && q.kind == rangeByOptions:
			q.kind = rangeByName
		default:
			return spec.ErrSyntax
		}
	}
	if q.kind = cmp.Or(q.kind, rangeByRank); q.kind == rangeByRank && q.limit != -1 {
		return spec.Error("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	}
	if q.kind == rangeByName && q.hasScores {
		return spec.Error("ERR syntax error, WITHSCORES not supported in combination with BYLEX")
	}
	return nil
}

// parseRangeQuery parses two bounds and the options after them.
func parseRangeQuery(e *execution, kind rangeKind, reverse bool, arguments [][]byte) (rangeQuery, error) {
	query := rangeQuery{kind: kind, reverse: reverse, limit: -1}
	if err := query.parseOptions(arguments[2:]); err != nil {
		return query, err
	}
	first, firstErr := query.kind.parseBound(e, arguments[0])
	second, secondErr := query.kind.parseBound(e, arguments[1])
	if query.lower, query.upper = first, second; query.reverse && query.kind != rangeByRank {
		query.lower, query.upper = second, first
	}
	return query, cmp.Or(firstErr, secondErr)
}

// countUpTo returns the number of members before bound, and also at it if isInclusive is set.
func (q *rangeQuery) countUpTo(z *sortedSet, bound rangeBound, isInclusive bool) int {
	switch {
	case q.kind == rangeByScore:
		return z.countWithin(newScoreBound(bound.score, isInclusive))
	case bound.name[0] == '-':
		return 0
	case bound.name[0] == '+':
		return z.countMembers()
	}
	// A range of names is defined only if all scores are equal.
	return z.countWithin(z.newMemberBound(z.findScoreAt(0), z.encodeName(bound.name[1:]), isInclusive))
}

// findRanks returns the selected ranks as [start, end), in ascending order.
func (q *rangeQuery) findRanks(z *sortedSet) (start, end int) {
	if q.kind != rangeByRank {
		return q.applyLimit(q.countUpTo(z, q.lower, q.lower.isExclusive), q.countUpTo(z, q.upper, !q.upper.isExclusive))
	}
	memberCount, first, last := z.countMembers(), q.lower.rank, q.upper.rank
	if first < 0 {
		first = max(first+memberCount, 0)
	}
	if last < 0 {
		last += memberCount
	}
	if last < first {
		return 0, 0
	}
	q.offset, q.limit = first, min(last-first, memberCount)+1
	return q.applyLimit(0, memberCount)
}

func (q *rangeQuery) applyLimit(start, end int) (limitedStart, limitedEnd int) {
	if q.offset < 0 || q.offset >= end-start {
		return 0, 0
	}
	count := end - start - q.offset
	if q.limit >= 0 {
		count = min(count, q.limit)
	}
	if q.reverse {
		return end - q.offset - count, end - q.offset
	}
	return start + q.offset, start + q.offset + count
}

// newRangeHandler returns a handler for a key, two bounds and options.
func newRangeHandler(kind rangeKind, reverse bool, run func(e *execution, z *sortedSet, query *rangeQuery) error) handler {
	return func(e *execution, arguments [][]byte) error {
		query, err := parseRangeQuery(e, kind, reverse, arguments[1:])
		if err != nil {
			return err
		}
		z, err := e.loadSortedSet(arguments[0])
		if err != nil {
			return err
		}
		return run(e, z, &query)
	}
}

func runZRange(e *execution, z *sortedSet, query *rangeQuery) error {
	members, err := z.listRange(query.findRanks(z))
	if err != nil {
		return err
	}
	if query.reverse {
		slices.Reverse(members)
	}
	return e.replyMembers(members, query.hasScores, true)
}

func runZCount(e *execution, z *sortedSet, query *rangeQuery) error {
	start, end := query.findRanks(z)
	return e.replyInteger(int64(end - start))
}

func runZRemRange(e *execution, z *sortedSet, query *rangeQuery) error {
	start, end := query.findRanks(z)
	if err := z.deleteRange(start, end); err != nil {
		return err
	}
	return e.replyInteger(int64(end - start))
}
