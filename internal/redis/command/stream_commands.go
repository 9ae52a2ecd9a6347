package command

import (
	"bytes"
	"cmp"
	"math"

	"sunkv/internal/redis/spec"
)

const (
	// approximateTrimStep is how many entries MAXLEN ~ deletes at a time unless LIMIT is lower, so that most additions delete none.
	approximateTrimStep = 100
	// defaultTrimLimit is the LIMIT of an approximate trim.
	defaultTrimLimit = 10_000

	errIDNotIncreasing = spec.Error("ERR The ID specified in XADD is equal or smaller than the target stream top item")
)

// trimOptions are the options of XADD and XTRIM.
type trimOptions struct {
	byLength, byID bool
	maxLength      int64
	minID          streamID
	approximate    bool
	hasLimit       bool
	// limit is the most entries to delete, or 0 for no limit.
	limit        int64
	skipsMissing bool
}

// parseTrimOptions consumes options, and returns the arguments from the first that is not one.
func parseTrimOptions(arguments [][]byte, isAdd bool) (options trimOptions, rest [][]byte, err error) {
	for len(arguments) > 0 && err == nil {
		name, hasOperand := arguments[0], len(arguments) > 1
		switch {
		case hasOperand && (spec.IsKeyword(name, "maxlen") || spec.IsKeyword(name, "minid")):
			arguments, err = options.parseThreshold(spec.IsKeyword(name, "maxlen"), arguments[1:])
		case hasOperand && spec.IsKeyword(name, "limit"):
			if options.limit, err = spec.ParseInteger(arguments[1]); err == nil && options.limit < 0 {
				err = spec.Error("ERR The LIMIT argument must be >= 0.")
			}
			options.hasLimit, arguments = true, arguments[2:]
		case isAdd && spec.IsKeyword(name, "nomkstream"):
			options.skipsMissing, arguments = true, arguments[1:]
		default:
			return options, arguments, nil
		}
	}
	return options, arguments, err
}

func (o *trimOptions) parseThreshold(byLength bool, arguments [][]byte) (rest [][]byte, err error) {
	if o.byLength || o.byID {
		return nil, spec.Error("ERR syntax error, MAXLEN and MINID options at the same time are not compatible")
	}
	o.byLength, o.byID = byLength, !byLength
	if operator := string(arguments[0]); len(arguments) > 1 && (operator == "~" || operator == "=") {
		o.approximate, arguments = operator == "~", arguments[1:]
	}
	if !byLength {
		o.minID, err = parseStreamID(arguments[0], 0)
	} else if o.maxLength, err = spec.ParseInteger(arguments[0]); err == nil && o.maxLength < 0 {
		err = spec.Error("ERR The MAXLEN argument must be >= 0.")
	}
	return arguments[1:], err
}

func (o *trimOptions) validate(isAdd bool) error {
	hasThreshold := o.byLength || o.byID
	switch {
	case o.limit != 0 && !hasThreshold:
		return spec.Error("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy")
	case !isAdd && !hasThreshold:
		return spec.Error("ERR syntax error, XTRIM must be called with a trimming strategy")
	case o.hasLimit && !o.approximate:
		return spec.Error("ERR syntax error, LIMIT cannot be used without the special ~ option")
	}
	return nil
}

// trimStream returns the number of entries that it deleted. At the work limit, an approximate trim deletes fewer, and
// an exact one fails and deletes none.
func (e *execution) trimStream(s *stream, options *trimOptions) (count int64, err error) {
	isComplete := true
	limit := int64(math.MaxInt64)
	if options.limit > 0 {
		limit = options.limit
	} else if options.approximate && !options.hasLimit {
		limit = defaultTrimLimit
	}
	switch {
	case options.byLength:
		count = min(max(s.entryCount-options.maxLength, 0), limit)
		if options.approximate && count < s.entryCount {
			step := min(approximateTrimStep, limit)
			if e.version < 3 {
				step = approximateTrimStep
			}
			count -= count % step
		}
	case options.byID && s.last.isBefore(options.minID):
		count = min(s.entryCount, limit)
	case options.byID && s.first.isBefore(options.minID):
		workLimit := e.computeHalfwayWork()
		e.scanEntries(s, s.first, options.minID.decrement(), false, func(streamID, []byte) bool {
			count, isComplete = count+1, e.isWithinWork(workLimit)
			return count < limit && isComplete
		})
	}
	var firstKept streamID
	if expectedCount := count; 0 < count && count < s.entryCount {
		firstKept, count = e.findFirstKept(s, count)
		isComplete = isComplete && count == expectedCount
	}
	if !isComplete && !options.approximate {
		return 0, errTrimTooLarge
	}
	if count > 0 {
		e.deleteOldestEntries(s, count, firstKept)
	}
	return count, nil
}

// idRequest is the id argument of XADD: "*", "milliseconds-*" or a complete id.
type idRequest struct {
	id                           streamID
	hasMilliseconds, hasSequence bool
}

func parseIDRequest(text []byte) (request idRequest, err error) {
	if string(text) == "*" {
		return request, nil
	}
	milliseconds, isPartial := bytes.CutSuffix(text, []byte("-*"))
	if isPartial && bytes.IndexByte(milliseconds, '-') >= 0 {
		return request, errInvalidStreamID
	}
	request.hasMilliseconds, request.hasSequence = true, !isPartial
	request.id, err = parseStreamID(milliseconds, 0)
	return request, err
}

// chooseID returns an id above last. A generated id uses the timestamp now, unless last is ahead of it.
func (r idRequest) chooseID(last streamID, now int64) (streamID, error) {
	if last == maxStreamID {
		return last, spec.Error("ERR The stream has exhausted the last possible ID, unable to add more items")
	}
	id := r.id
	if !r.hasMilliseconds {
		if id.milliseconds = uint64(now); !last.isBefore(id) {
			id = last.increment()
		}
	} else if !r.hasSequence && id.milliseconds == last.milliseconds {
		id.sequence = last.sequence + 1
	}
	if !last.isBefore(id) {
		return id, errIDNotIncreasing
	}
	return id, nil
}

func parseXAdd(arguments [][]byte) (options trimOptions, request idRequest, fields [][]byte, err error) {
	options, rest, err := parseTrimOptions(arguments, true)
	if err == nil && len(rest) > 0 {
		request, err = parseIDRequest(rest[0])
		fields = rest[1:]
	}
	if err == nil {
		err = options.validate(true)
	}
	switch {
	case err != nil:
	case len(fields) == 0 || len(fields)%2 != 0:
		err = spec.NewArityError("xadd")
	case request.hasSequence && request.id == streamID{}:
		err = spec.Error("ERR The ID specified in XADD must be greater than 0-0")
	}
	return options, request, fields, err
}

func runXAdd(e *execution, arguments [][]byte) error {
	options, request, fields, err := parseXAdd(arguments[1:])
	entryBytes := 0
	for _, field := range fields {
		entryBytes += len(field)
	}
	if err = cmp.Or(err, spec.CheckLength("stream entry", entryBytes, e.maxValueBytes())); err != nil {
		return err
	}
	s, err := e.loadStream(arguments[0])
	if err != nil {
		return err
	}
	if options.skipsMissing && !s.object.exists() {
		return e.replyNull()
	}
	id, err := request.chooseID(s.last, e.now)
	if err != nil {
		return err
	}
	if e.version >= 4 && !request.hasMilliseconds && (!s.object.exists() || e.version >= 6 && s.last == streamID{}) {
		id = e.raiseFirstID(id)
	}
	e.addEntry(&s, id, fields)
	if _, err := e.trimStream(&s, &options); err != nil {
		e.deleteRecord(appendEntryKey(nil, s.id, id))
		return err
	}
	e.saveStream(&s)
	e.replyStreamID(id)
	return nil
}

func runXTrim(e *execution, arguments [][]byte) error {
	options, rest, err := parseTrimOptions(arguments[1:], false)
	if err != nil {
		return err
	}
	if len(rest) > 0 {
		return spec.ErrSyntax
	}
	if err := options.validate(false); err != nil {
		return err
	}
	s, err := e.loadStream(arguments[0])
	if err != nil {
		return err
	}
	deletedCount, err := e.trimStream(&s, &options)
	if err != nil {
		return err
	}
	if deletedCount > 0 {
		e.saveStream(&s)
	}
	return e.replyInteger(deletedCount)
}

func runXDel(e *execution, arguments [][]byte) error {
	s, err := e.loadStream(arguments[0])
	if err != nil {
		return err
	}
	if !s.object.exists() {
		return e.replyInteger(0)
	}
	ids := make([]streamID, len(arguments)-1)
	for index := range ids {
		if ids[index], err = parseStreamID(arguments[1+index], 0); err != nil {
			return err
		}
	}
	if err := e.checkLookups(len(ids), func(index int) []byte { return appendEntryKey(nil, s.id, ids[index]) }); err != nil {
		return err
	}
	var deletedCount int64
	for _, id := range ids {
		if e.deleteEntry(&s, id) {
			deletedCount++
		}
	}
	if deletedCount > 0 {
		e.saveStream(&s)
	}
	return e.replyInteger(deletedCount)
}

func runXLen(e *execution, arguments [][]byte) error {
	s, err := e.loadStream(arguments[0])
	if err != nil {
		return err
	}
	return e.replyInteger(s.entryCount)
}

func runXRange(e *execution, arguments [][]byte) error {
	return e.replyRange(arguments[0], arguments[1], arguments[2], arguments[3:], false)
}

func runXRevRange(e *execution, arguments [][]byte) error {
	return e.replyRange(arguments[0], arguments[2], arguments[1], arguments[3:], true)
}

func (e *execution) replyRange(key, firstText, lastText []byte, options [][]byte, reverse bool) error {
	first, last, err := parseRange(firstText, lastText)
	if err != nil {
		return err
	}
	limit := int64(math.MaxInt64)
	for ; len(options) > 0; options = options[2:] {
		if len(options) < 2 || !spec.IsKeyword(options[0], "count") {
			return spec.ErrSyntax
		}
		if limit, err = spec.ParseInteger(options[1]); err != nil {
			return err
		}
	}
	s, err := e.loadStream(key)
	if err != nil {
		return err
	}
	if limit <= 0 && s.object.exists() {
		e.reply = e.protocol.AppendNullArray(e.reply)
		return nil
	}
	_, err = e.replyEntries(&s, first, last, reverse, limit)
	return err
}
