package command

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// describeListWrite is for a command that cannot empty its list.
func describeListWrite(_ *execution, effects *keyEffects, _ [][]byte) { effects.setKind(typeList) }

func parseListEnd(argument []byte) (listEnd, error) {
	if spec.IsKeyword(argument, "left") {
		return listHead, nil
	} else if spec.IsKeyword(argument, "right") {
		return listTail, nil
	}
	return listHead, spec.ErrSyntax
}

// parseDirectedCount returns the magnitude of an integer, and listTail if it is negative.
func parseDirectedCount(argument []byte) (count int, from listEnd, err error) {
	value, err := spec.ParseInteger(argument)
	if value == math.MinInt64 {
		err = errNotNegatable
	}
	return int(max(value, -value)), value < 0, err
}

// loadListRange takes a key and two inclusive indexes, and returns the range [start, end) within the list.
func (e *execution) loadListRange(arguments [][]byte) (l *list, start, end int, err error) {
	first, firstErr := spec.ParseInteger(arguments[1])
	last, lastErr := spec.ParseInteger(arguments[2])
	if err = cmp.Or(firstErr, lastErr); err != nil {
		return nil, 0, 0, err
	}
	if l, err = e.loadList(arguments[0]); err != nil {
		return nil, 0, 0, err
	}
	start, end = max(l.resolveIndex(first), 0), min(l.resolveIndex(last), l.countElements()-1)+1
	if start >= end {
		return l, 0, 0, nil
	}
	return l, start, end, nil
}

// resolveIndex counts a negative index from the tail.
func (l *list) resolveIndex(index int64) int {
	if index < 0 {
		return int(index) + l.countElements()
	}
	return int(index)
}

func (l *list) parseIndex(argument []byte) (index int, isInRange bool, err error) {
	value, err := spec.ParseInteger(argument)
	index = l.resolveIndex(value)
	return index, err == nil && 0 <= index && index < l.countElements(), err
}

// replyValues appends the values in [start, end) without an array header, and returns the last one.
func (l *list) replyValues(start, end int, from listEnd) (value []byte, err error) {
	missingCount := end - start
	for element := range l.iterateRange(start, end, from) {
		value, missingCount = l.loadValue(element), missingCount-1
		if err := l.e.replyBulk(value); err != nil {
			return nil, err
		}
	}
	if missingCount != 0 {
		return nil, errTooMuchWork // See loadRecord.
	}
	return value, l.e.checkWork()
}

// popValues is replyValues for count elements at one end, which it deletes and saves.
func (l *list) popValues(from listEnd, count int) error {
	start := from.findStart(count, l.countElements())
	if _, err := l.replyValues(start, start+count, from); err != nil || count == 0 {
		return err
	}
	l.deleteRange(start, start+count)
	return l.save()
}

// popArray replies with an array of up to maxCount popped elements.
func (l *list) popArray(from listEnd, maxCount int) error {
	count := min(maxCount, l.countElements())
	l.e.reply = resp.AppendArray(l.e.reply, count)
	return l.popValues(from, count)
}

func newPushHandler(end listEnd, createsKey bool) handler {
	return func(e *execution, arguments [][]byte) error {
		l, err := e.loadList(arguments[0])
		if err != nil {
			return err
		} else if !createsKey && !l.object.exists() {
			return e.replyInteger(0)
		}
		for _, value := range arguments[1:] {
			l.pushValue(end, value)
		}
		return cmp.Or(l.save(), e.replyInteger(int64(l.countElements())))
	}
}

func newPopHandler(from listEnd) handler {
	return func(e *execution, arguments [][]byte) error {
		if len(arguments) > 2 {
			return spec.NewArityError(e.spec.Name)
		}
		count, err := parsePopCount(arguments[1:])
		if err != nil {
			return err
		}
		l, err := e.loadList(arguments[0])
		switch hasCount := len(arguments) == 2; {
		case err != nil:
			return err
		case l.object.exists() && hasCount:
			return l.popArray(from, count)
		case l.object.exists():
			return l.popValues(from, 1)
		case hasCount:
			e.reply = e.protocol.AppendNullArray(e.reply)
			return nil
		}
		return e.replyNull()
	}
}

func runLMove(e *execution, arguments [][]byte) error {
	from, fromErr := parseListEnd(arguments[2])
	to, toErr := parseListEnd(arguments[3])
	if err := cmp.Or(fromErr, toErr); err != nil {
		return err
	}
	return e.moveListElement(arguments[0], arguments[1], from, to)
}

func runRPopLPush(e *execution, keys [][]byte) error {
	return e.moveListElement(keys[0], keys[1], listTail, listHead)
}

func (e *execution) moveListElement(sourceKey, targetKey []byte, from, to listEnd) error {
	source, err := e.loadList(sourceKey)
	if err != nil {
		return err
	} else if !source.object.exists() {
		return e.replyNull()
	}
	target := source
	if !bytes.Equal(sourceKey, targetKey) {
		if target, err = e.loadList(targetKey); err != nil {
			return err
		}
	}
	index := from.findStart(1, source.countElements())
	value, err := source.replyValues(index, index+1, from)
	if err != nil {
		return err
	}
	source.deleteRange(index, index+1)
	target.pushValue(to, value)
	if err = target.save(); err == nil && source != target {
		source.flush()
	}
	return err
}

func runLLen(e *execution, arguments [][]byte) error {
	l, err := e.loadList(arguments[0])
	if err != nil {
		return err
	}
	return e.replyInteger(int64(l.countElements()))
}

func runLRange(e *execution, arguments [][]byte) error {
	l, start, end, err := e.loadListRange(arguments)
	if err == nil {
		e.reply = resp.AppendArray(e.reply, end-start)
		_, err = l.replyValues(start, end, listHead)
	}
	return err
}

func runLTrim(e *execution, arguments [][]byte) error {
	l, start, end, err := e.loadListRange(arguments)
	if err == nil && end-start < l.countElements() {
		l.keepRange(start, end)
		err = l.save()
	}
	return cmp.Or(err, e.replyOK())
}

func runLIndex(e *execution, arguments [][]byte) error {
	l, err := e.loadList(arguments[0])
	if err != nil {
		return err
	}
	index, isInRange, err := l.parseIndex(arguments[1])
	if isInRange {
		_, err = l.replyValues(index, index+1, listHead)
	} else if err == nil || !l.object.exists() {
		return e.replyNull()
	}
	return err
}

func runLSet(e *execution, arguments [][]byte) error {
	l, err := e.loadList(arguments[0])
	if err != nil {
		return err
	} else if !l.object.exists() {
		return errNoSuchKey
	}
	index, isInRange, err := l.parseIndex(arguments[1])
	if !isInRange {
		return cmp.Or[error](err, spec.Error("ERR index out of range"))
	}
	l.deleteRange(index, index+1)
	l.insertValue(index, arguments[2])
	return cmp.Or(l.save(), e.replyOK())
}

func runLInsert(e *execution, arguments [][]byte) error {
	offset := 0
	if spec.IsKeyword(arguments[1], "after") {
		offset = 1
	} else if !spec.IsKeyword(arguments[1], "before") {
		return spec.ErrSyntax
	}
	l, err := e.loadList(arguments[0])
	if err != nil {
		return err
	} else if !l.object.exists() {
		return e.replyInteger(0)
	}
	indexes := l.findMatches(arguments[2], listSearch{rank: 1, count: 1})
	if len(indexes) == 0 {
		return cmp.Or(e.checkWork(), e.replyInteger(-1))
	}
	l.insertValue(indexes[0]+offset, arguments[3])
	return cmp.Or(l.save(), e.replyInteger(int64(l.countElements())))
}

func runLRem(e *execution, arguments [][]byte) error {
	count, from, err := parseDirectedCount(arguments[1])
	if err != nil {
		return err
	}
	l, err := e.loadList(arguments[0])
	if err != nil {
		return err
	}
	indexes := l.findMatches(arguments[2], listSearch{from: from, rank: 1, count: count})
	e.charge(len(indexes) * memberChargeBytes)
	if err := e.checkWork(); err != nil || len(indexes) == 0 {
		return cmp.Or(err, e.replyInteger(0))
	}
	slices.Sort(indexes)
	for _, index := range slices.Backward(indexes) {
		l.deleteRange(index, index+1)
	}
	return cmp.Or(l.save(), e.replyInteger(int64(len(indexes))))
}

// listSearch selects count matches from the rank-th on, among maxLength elements. A count or maxLength of 0 is unlimited.
type listSearch struct {
	from                   listEnd
	rank, count, maxLength int
}

// findMatches returns the indexes of the elements that equal value, in the order of the search.
func (l *list) findMatches(value []byte, search listSearch) (indexes []int) {
	for index := range l.iterateMatches(value, search.from, min(cmp.Or(search.maxLength, math.MaxInt), l.countElements())) {
		if search.rank--; search.rank > 0 {
			continue
		}
		if indexes = append(indexes, index); len(indexes) == search.count {
			break
		}
	}
	return indexes
}

func parseNonNegative(optionName string, argument []byte) (int, error) {
	value, err := spec.ParseInteger(argument)
	if err != nil || value < 0 {
		return 0, spec.Errorf("ERR %s can't be negative", optionName)
	}
	return int(value), nil
}

func parseLPosOptions(options [][]byte) (search listSearch, hasCount bool, err error) {
	search = listSearch{rank: 1, count: 1}
	for pair := range slices.Chunk(options, 2) {
		switch {
		case len(pair) < 2:
			err = spec.ErrSyntax
		case spec.IsKeyword(pair[0], "rank"):
			if search.rank, search.from, err = parseDirectedCount(pair[1]); err == nil && search.rank == 0 {
				err = spec.Error("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")
			}
		case spec.IsKeyword(pair[0], "count"):
			hasCount = true
			search.count, err = parseNonNegative("COUNT", pair[1])
		case spec.IsKeyword(pair[0], "maxlen"):
			search.maxLength, err = parseNonNegative("MAXLEN", pair[1])
		default:
			err = spec.ErrSyntax
		}
		if err != nil {
			break
		}
	}
	return search, hasCount, err
}

func runLPos(e *execution, arguments [][]byte) error {
	search, hasCount, err := parseLPosOptions(arguments[2:])
	if err != nil {
		return err
	}
	l, err := e.loadList(arguments[0])
	if err != nil {
		return err
	}
	indexes := l.findMatches(arguments[1], search)
	if hasCount {
		e.reply = resp.AppendArray(e.reply, len(indexes))
	} else if len(indexes) == 0 {
		e.reply = e.protocol.AppendNull(e.reply)
	}
	for _, index := range indexes {
		if e.reply = resp.AppendInteger(e.reply, int64(index)); hasCount && len(e.reply) > e.replyLimit {
			return errReplyTooLarge
		}
	}
	return e.checkWork()
}
