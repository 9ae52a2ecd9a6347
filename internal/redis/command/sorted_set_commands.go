package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// newSortedSetHandler returns a handler that loads the set of the first argument and passes the other arguments to run.
func newSortedSetHandler(run func(e *execution, z *sortedSet, arguments [][]byte) error) handler {
	return func(e *execution, arguments [][]byte) error {
		z, err := e.loadSortedSet(arguments[0])
		if err != nil {
			return err
		}
		return run(e, z, arguments[1:])
	}
}

type zaddOptions struct{ nx, xx, gt, lt, countsChanges, increments bool }

// parseZAddOptions returns the options, and the alternating scores and members after them.
func parseZAddOptions(arguments [][]byte) (options zaddOptions, pairs [][]byte) {
	for ; len(arguments) > 0; arguments = arguments[1:] {
		switch name := arguments[0]; {
		case spec.IsKeyword(name, "nx"):
			options.nx = true
		case spec.IsKeyword(name, "xx"):
			options.xx = true
		case spec.IsKeyword(name, "gt"):
			options.gt = true
		case spec.IsKeyword(name, "lt"):
			options.lt = true
		case spec.IsKeyword(name, "ch"):
			options.countsChanges = true
		case spec.IsKeyword(name, "incr"):
			options.increments = true
		default:
			return options, arguments
		}
	}
	return options, nil
}

func (o zaddOptions) validate(e *execution, pairs [][]byte) error {
	switch {
	case len(pairs) == 0 || len(pairs)%2 != 0:
		return spec.ErrSyntax
	case o.nx && o.xx:
		return spec.Error("ERR XX and NX options at the same time are not compatible")
	case o.nx && (o.gt || o.lt) || o.gt && o.lt:
		return spec.Error("ERR GT, LT, and/or NX options at the same time are not compatible")
	case o.increments && len(pairs) > 2:
		return spec.Error("ERR INCR option supports a single increment-element pair")
	}
	for pair := range slices.Chunk(pairs, 2) {
		if _, ok := e.parseChargedScore(pair[0]); !ok {
			return errNotFloat
		} else if err := e.checkWork(); err != nil {
			return err
		}
	}
	if e.version >= 6 {
		return nil
	}
	return checkNames("member", pairs[1:], 2)
}

func describeZAdd(_ *execution, effects *keyEffects, arguments [][]byte) {
	_, pairs := parseZAddOptions(arguments)
	effects.addElements(typeSortedSet, elementPut, pairs[min(1, len(pairs)):], 2)
}

// zaddOutcome accumulates the results of updateScore.
type zaddOutcome struct {
	addedCount, changedCount int64
	// isAllowed reports that a member met the conditions, and score is its new score.
	isAllowed bool
	score     float64
}

func (z *sortedSet) updateScore(name []byte, value float64, options zaddOptions, outcome *zaddOutcome) error {
	oldScore, found := z.findScore(name)
	if found && options.nx || !found && options.xx {
		return nil
	}
	if found && options.increments {
		if value += decodeScore(oldScore); math.IsNaN(value) {
			return spec.Error("ERR resulting score is not a number (NaN)")
		}
	}
	score := encodeScore(value)
	if found && (options.gt && score <= oldScore || options.lt && score >= oldScore) {
		return nil
	}
	switch outcome.isAllowed, outcome.score = true, value; {
	case !found:
		outcome.addedCount++
	case score == oldScore:
		return nil
	default:
		z.deleteMember(oldScore, name)
	}
	outcome.changedCount++
	z.insertMember(score, name)
	return nil
}

func runZAdd(e *execution, arguments [][]byte) error {
	options, pairs := parseZAddOptions(arguments[1:])
	return e.addScores(arguments[0], pairs, options)
}

func runZIncrBy(e *execution, arguments [][]byte) error {
	return e.addScores(arguments[0], arguments[1:], zaddOptions{increments: true})
}

func (e *execution) addScores(key []byte, pairs [][]byte, options zaddOptions) error {
	if err := options.validate(e, pairs); err != nil {
		return err
	}
	z, err := e.loadSortedSet(key)
	var outcome zaddOutcome
	for ; len(pairs) > 0 && err == nil; pairs = pairs[2:] {
		if err = e.checkWork(); err == nil {
			value, _ := parseScore(pairs[0])
			err = z.updateScore(pairs[1], value, options, &outcome)
		}
	}
	if err != nil {
		return err
	}
	if outcome.changedCount > 0 {
		z.save()
	}
	switch {
	case options.increments && outcome.isAllowed:
		return e.replyScore(outcome.score)
	case options.increments:
		return e.replyNull()
	case options.countsChanges:
		return e.replyInteger(outcome.changedCount)
	}
	return e.replyInteger(outcome.addedCount)
}

func runZRem(e *execution, z *sortedSet, names [][]byte) error {
	var deletedCount int64
	for _, name := range names {
		if err := e.checkWork(); err != nil {
			return err
		}
		if z.deleteName(name) {
			deletedCount++
		}
	}
	if deletedCount > 0 {
		z.save()
	}
	return e.replyInteger(deletedCount)
}

func runZCard(e *execution, z *sortedSet, _ [][]byte) error {
	e.observeNames(z.object.key, z.hasMember)
	return e.replyInteger(int64(z.countMembers()))
}

func runZScore(e *execution, z *sortedSet, names [][]byte) error {
	e.observeElement(z.object.key, names[0])
	if score, found := z.findScore(names[0]); found {
		return e.replyScore(decodeScore(score))
	}
	return e.replyNull()
}

func runZMScore(e *execution, z *sortedSet, names [][]byte) error {
	return e.replyForEach(names, func(name []byte) error { return runZScore(e, z, [][]byte{name}) })
}

func newZRankHandler(reverse bool) handler {
	return func(e *execution, arguments [][]byte) error {
		hasScore := len(arguments) == 3
		if len(arguments) > 3 {
			return spec.NewArityError(e.spec.Name)
		} else if hasScore && !spec.IsKeyword(arguments[2], "withscore") {
			return spec.ErrSyntax
		}
		z, err := e.loadSortedSet(arguments[0])
		if err != nil {
			return err
		}
		score, found := z.findScore(arguments[1])
		if !found && hasScore {
			e.reply = e.protocol.AppendNullArray(e.reply)
			return nil
		} else if !found {
			return e.replyNull()
		}
		rank := z.countWithin(z.newMemberBound(score, z.encodeName(arguments[1]), false))
		if reverse {
			rank = z.countMembers() - 1 - rank
		}
		if !hasScore {
			return e.replyInteger(int64(rank))
		}
		e.reply = resp.AppendInteger(resp.AppendArray(e.reply, 2), int64(rank))
		return e.replyScore(decodeScore(score))
	}
}

// parsePopCount parses the arguments after the key of SPOP, ZPOPMIN and ZPOPMAX.
func parsePopCount(arguments [][]byte) (count int, err error) {
	if len(arguments) == 0 {
		return 1, nil
	} else if len(arguments) > 1 {
		return 0, spec.ErrSyntax
	}
	value, err := spec.ParseInteger(arguments[0])
	if err != nil || value < 0 {
		return 0, spec.Error("ERR value is out of range, must be positive")
	}
	return int(value), nil
}

func newZPopHandler(reverse bool) handler {
	return func(e *execution, arguments [][]byte) error {
		count, err := parsePopCount(arguments[1:])
		if err != nil {
			return err
		}
		z, err := e.loadSortedSet(arguments[0])
		if err != nil {
			return err
		}
		return z.popMembers(count, reverse, func(members []rankedItem) error { return e.replyMembers(members, true, len(arguments) > 1) })
	}
}

// popMembers passes up to count members with the lowest scores, or the highest if reverse is set, to reply, and then deletes them.
func (z *sortedSet) popMembers(count int, reverse bool, reply func(members []rankedItem) error) error {
	query := rangeQuery{reverse: reverse, limit: count}
	start, end := query.applyLimit(0, z.countMembers())
	members, err := z.listRange(start, end)
	if err != nil {
		return err
	}
	if reverse {
		slices.Reverse(members)
	}
	if err := reply(members); err != nil {
		return err
	}
	return z.deleteRange(start, end)
}

// replyMembers replies with an array. If nestsPairs is set, RESP3 puts each member and its score in their own array.
func (e *execution) replyMembers(members []rankedItem, hasScores, nestsPairs bool) error {
	nestsPairs = nestsPairs && hasScores && e.protocol == resp.RESP3
	if hasScores && !nestsPairs {
		e.reply = resp.AppendArray(e.reply, 2*len(members))
	} else {
		e.reply = resp.AppendArray(e.reply, len(members))
	}
	for _, member := range members {
		if nestsPairs {
			e.reply = resp.AppendArray(e.reply, 2)
		}
		err := e.replyBulk(member.name)
		if err == nil && hasScores {
			err = e.replyScore(decodeScore(member.score))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func runZScan(e *execution, arguments [][]byte) error {
	if _, err := spec.ParseCursor(arguments[1]); err != nil {
		return err
	}
	z, err := e.loadSortedSet(arguments[0])
	if err != nil {
		return err
	}
	if !z.object.exists() {
		return e.replyPage(0, nil)
	}
	options, err := spec.ParseScanOptions(arguments[1:], typeSortedSet.String())
	if err != nil {
		return err
	}
	var items [][]byte
	collect := func(name []byte, score uint64) {
		if !e.matchesPattern(&options, name) {
			return
		}
		if items = append(items, bytes.Clone(name)); !options.OmitsValues {
			items = append(items, appendScoreText(nil, decodeScore(score)))
		}
	}
	if !z.root.isLeaf() || slices.ContainsFunc(z.root, func(member rankedItem) bool { return isReference(member.name) }) {
		cursor := e.scanPage(z.appendMemberPrefix(nil), &options, func(name, record []byte) {
			collect(decodeMemberName(name, record), binary.BigEndian.Uint64(record))
		})
		if e.version >= 6 && e.exceedsWorkLimit() {
			return errTooMuchWork // matchesPattern may have stopped early.
		}
		return e.replyPage(cursor, items)
	}
	for _, member := range z.root {
		// The set can have shrunk to one leaf during the scan.
		if uint64(computePosition(member.name)) >= options.Cursor {
			collect(member.name, member.score)
		}
	}
	return e.replyPage(0, items)
}
