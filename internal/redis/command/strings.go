package command

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// storeString overwrites an object of any type. An expiry that has passed deletes the key.
func (e *execution) storeString(previous *object, value []byte, expiry int64) {
	if expiry != 0 && expiry <= e.now {
		e.deleteObject(previous)
		return
	}
	e.discardElements(previous)
	e.storeObject(previous, typeString, value, expiry)
}

// replyString loads a string and replies with its value.
func (e *execution) replyString(key []byte) (object, error) {
	current, err := e.loadTyped(key, typeString)
	if err != nil {
		return current, err
	}
	return current, e.replyOptional(current.body, current.exists())
}

func runGet(e *execution, arguments [][]byte) error {
	_, err := e.replyString(arguments[0])
	return err
}

func runMGet(e *execution, keys [][]byte) error {
	e.reply = resp.AppendArray(e.reply, len(keys))
	for _, key := range keys {
		if err := e.checkWork(); err != nil {
			return err
		}
		current := e.loadObject(key)
		if err := e.replyOptional(current.body, current.kind == typeString); err != nil {
			return err
		}
	}
	return e.checkTrailingNulls()
}

// setOptions are the options of SET, GETEX, HSETEX and HGETEX. The string fields hold lowercase keywords.
type setOptions struct {
	condition       string
	fieldCondition  string
	expectedValue   []byte
	returnsPrevious bool
	expiryOption    string
	expiryArgument  []byte
}

var (
	setKeywords   = []string{"ex", "px", "nx", "xx", "get", "exat", "pxat", "keepttl", "ifeq"}
	getExKeywords = []string{"ex", "px", "exat", "pxat", "persist"}
)

func parseSetOptions(arguments [][]byte, keywords []string) (options setOptions, err error) {
	for len(arguments) > 0 {
		index := slices.IndexFunc(keywords, func(keyword string) bool { return spec.IsKeyword(arguments[0], keyword) })
		if index < 0 {
			return options, spec.ErrSyntax
		}
		keyword := keywords[index]
		arguments = arguments[1:]
		var operand []byte
		if _, isExpiry := expiryUnits[keyword]; isExpiry || keyword == "ifeq" {
			if len(arguments) == 0 {
				return options, spec.ErrSyntax
			}
			operand, arguments = arguments[0], arguments[1:]
		}
		if !options.add(keyword, operand) {
			return options, spec.ErrSyntax
		}
	}
	return options, nil
}

// add records an option, and reports whether it is compatible with the earlier ones.
func (o *setOptions) add(keyword string, operand []byte) (compatible bool) {
	switch keyword {
	case "get":
		o.returnsPrevious, compatible = true, true
	case "nx", "xx", "ifeq":
		compatible = o.condition == "" || o.condition == keyword && keyword != "ifeq"
		o.condition, o.expectedValue = keyword, operand
	case "fnx", "fxx":
		compatible = o.fieldCondition == "" || o.fieldCondition == keyword
		o.fieldCondition = keyword
	default:
		compatible = o.expiryOption == "" || o.expiryOption == keyword
		o.expiryOption, o.expiryArgument = keyword, operand
	}
	return compatible
}

func (o *setOptions) allowsWrite(current *object) bool {
	switch o.condition {
	case "nx":
		return !current.exists()
	case "xx":
		return current.exists()
	case "ifeq":
		return current.exists() && bytes.Equal(current.body, o.expectedValue)
	}
	return true
}

// computeSetExpiry returns the timestamp that options give, or 0 if they give none.
func (e *execution) computeSetExpiry(options *setOptions) (int64, error) {
	unit, found := expiryUnits[options.expiryOption]
	if !found {
		return 0, nil
	}
	amount, err := spec.ParseInteger(options.expiryArgument)
	if err != nil {
		return 0, err
	}
	if amount <= 0 {
		return 0, e.newExpiryError()
	}
	return e.computeExpiry(amount, unit)
}

func runSet(e *execution, arguments [][]byte) error {
	options, err := parseSetOptions(arguments[2:], setKeywords)
	if err != nil {
		return err
	}
	return e.setString(arguments[0], arguments[1], &options)
}

func (e *execution) setString(key, value []byte, options *setOptions) error {
	expiry, err := e.computeSetExpiry(options)
	if err != nil {
		return err
	}
	current := e.loadObject(key)
	if (options.returnsPrevious || options.condition == "ifeq") && current.exists() && current.kind != typeString {
		return errWrongType
	}
	allowed := options.allowsWrite(&current)
	switch {
	case options.returnsPrevious:
		err = e.replyOptional(current.body, current.exists())
	case allowed:
		err = e.replyOK()
	default:
		err = e.replyNull()
	}
	if err != nil || !allowed {
		return err
	}
	if options.expiryOption == "keepttl" {
		expiry = current.liveExpiry()
	}
	e.storeString(&current, value, expiry)
	return nil
}

func runSetEx(e *execution, arguments [][]byte) error {
	return e.setString(arguments[0], arguments[2], &setOptions{expiryOption: "ex", expiryArgument: arguments[1]})
}

func runPSetEx(e *execution, arguments [][]byte) error {
	return e.setString(arguments[0], arguments[2], &setOptions{expiryOption: "px", expiryArgument: arguments[1]})
}

func runGetSet(e *execution, arguments [][]byte) error {
	return e.setString(arguments[0], arguments[1], &setOptions{returnsPrevious: true})
}

func runGetDel(e *execution, arguments [][]byte) error {
	current, err := e.replyString(arguments[0])
	if err == nil && current.exists() {
		e.deleteObject(&current)
	}
	return err
}

func runGetEx(e *execution, arguments [][]byte) error {
	options, err := parseSetOptions(arguments[1:], getExKeywords)
	if err != nil {
		return err
	}
	expiry, err := e.computeSetExpiry(&options)
	if err != nil {
		return err
	}
	current, err := e.replyString(arguments[0])
	switch {
	case err != nil || !current.exists():
	case expiry != 0:
		e.updateExpiry(&current, expiry)
	case options.expiryOption == "persist" && current.expiry != 0:
		e.storeObject(&current, typeString, current.body, 0)
	}
	return err
}

func runDelIfEq(e *execution, arguments [][]byte) error {
	current, err := e.loadTyped(arguments[0], typeString)
	if err != nil {
		return err
	}
	matches := current.exists() && bytes.Equal(current.body, arguments[1])
	if matches {
		e.deleteObject(&current)
	}
	return e.replyBoolean(matches)
}

func (e *execution) storePairs(pairs [][]byte) {
	for pair := range slices.Chunk(pairs, 2) {
		current := e.loadObject(pair[0])
		e.storeString(&current, pair[1], 0)
	}
}

func runMSet(e *execution, pairs [][]byte) error {
	if len(pairs)%2 != 0 {
		return spec.NewArityError(e.spec.Name)
	}
	if err := e.checkObjectLookups(pairs, 2); err != nil {
		return err
	}
	e.storePairs(pairs)
	return e.replyOK()
}

// runMSetNX also implements SETNX.
func runMSetNX(e *execution, pairs [][]byte) error {
	if len(pairs)%2 != 0 {
		return spec.NewArityError(e.spec.Name)
	}
	if err := e.checkObjectLookups(pairs, 2); err != nil {
		return err
	}
	for pair := range slices.Chunk(pairs, 2) {
		if current := e.loadObject(pair[0]); current.exists() {
			return e.replyInteger(0)
		}
	}
	e.storePairs(pairs)
	return e.replyInteger(1)
}

func (e *execution) incrementString(key []byte, increment int64) error {
	current, err := e.loadTyped(key, typeString)
	if err != nil {
		return err
	}
	var value int64
	if current.exists() {
		if value, err = spec.ParseInteger(current.body); err != nil {
			return err
		}
	}
	if value, err = addIntegers(value, increment); err != nil {
		return err
	}
	e.storeString(&current, strconv.AppendInt(nil, value, 10), current.liveExpiry())
	return e.replyInteger(value)
}

func runIncr(e *execution, arguments [][]byte) error { return e.incrementString(arguments[0], 1) }

func runDecr(e *execution, arguments [][]byte) error { return e.incrementString(arguments[0], -1) }

func runIncrBy(e *execution, arguments [][]byte) error {
	increment, err := spec.ParseInteger(arguments[1])
	if err != nil {
		return err
	}
	return e.incrementString(arguments[0], increment)
}

func runDecrBy(e *execution, arguments [][]byte) error {
	decrement, err := spec.ParseInteger(arguments[1])
	if err != nil {
		return err
	}
	if decrement == math.MinInt64 {
		return spec.Error("ERR decrement would overflow")
	}
	return e.incrementString(arguments[0], -decrement)
}

func runIncrByFloat(e *execution, arguments [][]byte) error {
	current, err := e.loadTyped(arguments[0], typeString)
	if err != nil {
		return err
	}
	text := current.body
	if !current.exists() {
		text = []byte("0")
	}
	value, isValueValid := e.parseFloat(text)
	increment, isIncrementValid := e.parseFloat(arguments[1])
	if !isValueValid || !isIncrementValid {
		return errNotFloat
	}
	if text, err = addFloats(value, increment); err != nil {
		return err
	}
	if err := e.replyBulk(text); err != nil {
		return err
	}
	e.storeString(&current, text, current.liveExpiry())
	return nil
}

func runStrLen(e *execution, arguments [][]byte) error {
	current, err := e.loadTyped(arguments[0], typeString)
	if err != nil {
		return err
	}
	return e.replyInteger(int64(len(current.body)))
}

// overwriteRange writes data at offset, padding with zero bytes, and replies with the new length.
func (e *execution) overwriteRange(current *object, offset int64, data []byte) error {
	end := int(addSaturating(offset, int64(len(data))))
	if err := spec.CheckLength("string", end, e.maxValueBytes()); err != nil {
		return err
	}
	value := make([]byte, max(end, len(current.body)))
	copy(value, current.body)
	copy(value[offset:], data)
	e.storeString(current, value, current.liveExpiry())
	return e.replyInteger(int64(len(value)))
}

func runAppend(e *execution, arguments [][]byte) error {
	current, err := e.loadTyped(arguments[0], typeString)
	if err != nil {
		return err
	}
	return e.overwriteRange(&current, int64(len(current.body)), arguments[1])
}

func runSetRange(e *execution, arguments [][]byte) error {
	offset, err := spec.ParseInteger(arguments[1])
	if err != nil {
		return err
	}
	if offset < 0 {
		return spec.Error("ERR offset is out of range")
	}
	current, err := e.loadTyped(arguments[0], typeString)
	if err != nil {
		return err
	}
	if len(arguments[2]) == 0 {
		return e.replyInteger(int64(len(current.body)))
	}
	return e.overwriteRange(&current, offset, arguments[2])
}

func runGetRange(e *execution, arguments [][]byte) error {
	first, firstErr := spec.ParseInteger(arguments[1])
	last, lastErr := spec.ParseInteger(arguments[2])
	if firstErr != nil || lastErr != nil {
		return spec.ErrNotInteger
	}
	current, err := e.loadTyped(arguments[0], typeString)
	if err != nil {
		return err
	}
	if first < 0 && last < 0 && first > last {
		return e.replyBulk(nil)
	}
	length := int64(len(current.body))
	resolve := func(index int64) int64 {
		if index < 0 {
			return max(index+length, 0)
		}
		return index
	}
	first, last = resolve(first), min(resolve(last), length-1)
	if first > last {
		return e.replyBulk(nil)
	}
	return e.replyBulk(current.body[first : last+1])
}
