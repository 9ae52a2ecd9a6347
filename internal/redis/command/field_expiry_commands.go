package command

import (
	"cmp"
	"errors"
	"slices"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

const errFieldCount = spec.Error("ERR numfields should be greater than 0 and match the provided number of fields")

// The replies of HEXPIRE and HPERSIST for one field.
const (
	fieldMissing   = -2
	fieldNoExpiry  = -1
	fieldUnchanged = 0
	fieldChanged   = 1
	fieldDeleted   = 2
)

var hsetExKeywords = []string{"ex", "px", "exat", "pxat", "keepttl", "nx", "xx", "fnx", "fxx"}

// cutFields splits the arguments "options... FIELDS count fields...", where each field has step arguments.
func cutFields(arguments [][]byte, step int) (options, fields [][]byte, err error) {
	index := slices.IndexFunc(arguments[:len(arguments)-1], func(word []byte) bool { return spec.IsKeyword(word, "fields") })
	if index < 0 {
		return nil, nil, errFieldCount
	}
	options, fields = arguments[:index], arguments[index+2:]
	count, err := spec.ParseInteger(arguments[index+1])
	if err == nil && (count < 1 || len(fields)%step != 0 || count != int64(len(fields)/step)) {
		err = errFieldCount
	}
	return options, fields, err
}

// parseFields is cutFields for a command without options.
func parseFields(arguments [][]byte) ([][]byte, error) {
	options, fields, err := cutFields(arguments, 1)
	if len(options) > 0 {
		return nil, spec.ErrSyntax
	}
	return fields, err
}

// parseFieldOptions is cutFields for HSETEX and HGETEX.
func parseFieldOptions(arguments [][]byte, keywords []string, step int) (options setOptions, fields [][]byte, err error) {
	words, fields, fieldsErr := cutFields(arguments, step)
	options, err = parseSetOptions(words, keywords)
	return options, fields, cmp.Or(err, fieldsErr)
}

// parseFieldExpiry returns a positive timestamp, or 0 if option is not a key of expiryUnits.
func (e *execution) parseFieldExpiry(option string, text []byte) (int64, error) {
	unit, found := expiryUnits[option]
	if !found {
		return 0, nil
	}
	amount, err := spec.ParseInteger(text)
	if err != nil {
		return 0, err
	} else if amount < 0 {
		return 0, e.newExpiryError()
	}
	expiry, err := e.computeExpiry(amount, unit)
	return max(expiry, 1), err
}

// checkExpiryChanges is checkFieldLookups for a command that sets expiry.
func (h *hash) checkExpiryChanges(fields [][]byte, step int, expiry int64) error {
	if err := cmp.Or(h.checkExpiryVisible(expiry), h.checkExpiryLookups(fields, step, expiry)); err != nil {
		return err
	}
	return h.checkFieldLookups(fields, step)
}

// changeFields replies with the result of change for each field, and saves the hash if that changed it.
func (e *execution) changeFields(key []byte, fields [][]byte, expiry int64, change func(h *hash, field []byte) int64) error {
	h, err := e.loadHash(key)
	if err != nil {
		return err
	}
	if len(e.reply)+len(fields)*len(":-2\r\n") > e.replyLimit {
		return errReplyTooLarge
	}
	if err := h.checkExpiryChanges(fields, 1, expiry); err != nil {
		return err
	}
	e.reply = resp.AppendArray(e.reply, len(fields))
	isChanged := false
	for _, field := range fields {
		result := int64(fieldMissing)
		if h.hasField(field) {
			result = change(h, field)
		}
		e.reply, isChanged = resp.AppendInteger(e.reply, result), isChanged || result >= fieldChanged
	}
	if isChanged {
		h.save()
	}
	return nil
}

// newHExpireHandler returns the variant of HEXPIRE whose unit is that of the given option of SET.
func newHExpireHandler(option string) handler {
	return func(e *execution, arguments [][]byte) error {
		options, fields, fieldsErr := cutFields(arguments[2:], 1)
		conditions, optionsErr := parseExpireConditions(options)
		expiry, expiryErr := e.parseFieldExpiry(option, arguments[1])
		if err := cmp.Or(optionsErr, fieldsErr, expiryErr); err != nil {
			return err
		}
		return e.changeFields(arguments[0], fields, expiry, func(h *hash, field []byte) int64 {
			if !conditions.allowChange(h.findExpiry(field), expiry) {
				return fieldUnchanged
			}
			h.setExpiry(field, expiry)
			if expiry <= e.now {
				return fieldDeleted
			}
			return fieldChanged
		})
	}
}

func runHPersist(e *execution, arguments [][]byte) error {
	fields, err := parseFields(arguments[1:])
	if err != nil {
		return err
	}
	return e.changeFields(arguments[0], fields, 0, func(h *hash, field []byte) int64 {
		if h.persistField(field) {
			return fieldChanged
		}
		return fieldNoExpiry
	})
}

// newHTTLHandler returns the variant of HTTL whose unit is that of the given option of SET.
func newHTTLHandler(option string) handler {
	unit := expiryUnits[option]
	return func(e *execution, arguments [][]byte) error {
		fields, err := parseFields(arguments[1:])
		if errors.Is(err, errFieldCount) {
			return spec.ErrSyntax
		} else if err != nil {
			return err
		}
		h, err := e.loadHash(arguments[0])
		if err != nil {
			return err
		}
		return e.replyForEach(fields, func(field []byte) error {
			_, found := h.getField(field)
			return e.replyTTL(found, h.findExpiry(field), unit)
		})
	}
}

func runHSetEx(e *execution, arguments [][]byte) error {
	options, pairs, err := parseFieldOptions(arguments[1:], hsetExKeywords, 2)
	if err != nil {
		return err
	}
	h, err := e.loadHash(arguments[0])
	if err != nil {
		return err
	}
	if !options.allowsWrite(&h.object) {
		return e.replyInteger(0)
	}
	expiry, err := e.parseFieldExpiry(options.expiryOption, options.expiryArgument)
	if err := cmp.Or(err, checkNames("field name", pairs, 2), h.checkExpiryChanges(pairs, 2, expiry)); err != nil {
		return err
	}
	for pair := range slices.Chunk(pairs, 2) {
		if options.fieldCondition != "" && h.hasField(pair[0]) != (options.fieldCondition == "fxx") {
			return e.replyInteger(0)
		}
	}
	if expiry != 0 && expiry <= e.now {
		h.deleteFields(pairs, 2)
		return e.replyInteger(1)
	}
	for pair := range slices.Chunk(pairs, 2) {
		h.putField(pair[0], pair[1])
		if expiry != 0 {
			h.setExpiry(pair[0], expiry)
		} else if options.expiryOption != "keepttl" {
			h.persistField(pair[0])
		}
	}
	h.save()
	return e.replyInteger(1)
}

func runHGetEx(e *execution, arguments [][]byte) error {
	options, fields, err := parseFieldOptions(arguments[1:], getExKeywords, 1)
	if err != nil {
		return err
	}
	h, err := e.loadHash(arguments[0])
	if err != nil {
		return err
	}
	expiry, err := e.parseFieldExpiry(options.expiryOption, options.expiryArgument)
	if err != nil {
		return err
	} else if expiry != 0 && expiry <= e.now {
		return e.takeFields(h, fields)
	}
	if err := cmp.Or(runHMGet(e, h, fields), h.checkExpiryChanges(fields, 1, expiry)); err != nil {
		return err
	}
	isChanged := false
	for _, field := range fields {
		switch {
		case options.expiryOption == "" || !h.hasField(field):
		case expiry == 0:
			isChanged = h.persistField(field) || isChanged
		default:
			h.setExpiry(field, expiry)
			isChanged = true
		}
	}
	if isChanged {
		h.save()
	}
	return nil
}

func runHGetDel(e *execution, arguments [][]byte) error {
	fields, err := parseFields(arguments[1:])
	if err != nil {
		return err
	}
	h, err := e.loadHash(arguments[0])
	if err != nil {
		return err
	}
	return e.takeFields(h, fields)
}

// takeFields replies with the values of fields, or null for a repeated one, and then deletes them.
func (e *execution) takeFields(h *hash, fields [][]byte) error {
	isTaken := make(map[string]bool)
	err := e.replyForEach(fields, func(field []byte) error {
		if isTaken[string(field)] {
			return e.replyNull()
		}
		isTaken[string(field)] = true
		return e.replyOptional(h.getField(field))
	})
	if err = cmp.Or(err, h.checkFieldLookups(fields, 1)); err == nil {
		h.deleteFields(fields, 1)
	}
	return err
}

func (e *execution) describeFieldExpiry(option string, text []byte) elementEffect {
	if expiry, _ := e.parseFieldExpiry(option, text); expiry != 0 && expiry <= e.pending.horizonMs {
		return elementPut | elementDeleted
	}
	return elementPut
}

func describeHExpire(option string) effectDescriber {
	return func(e *execution, effects *keyEffects, arguments [][]byte) {
		_, fields, _ := cutFields(arguments[1:], 1)
		effects.addElements(typeHash, e.describeFieldExpiry(option, arguments[0]), fields, 1)
		effects.setsFieldExpiry = true
	}
}

func describeFields(effect elementEffect) effectDescriber {
	return func(_ *execution, effects *keyEffects, arguments [][]byte) {
		fields, _ := parseFields(arguments)
		effects.addElements(typeHash, effect, fields, 1)
	}
}

func describeFieldOptions(keywords []string, step int) effectDescriber {
	return func(e *execution, effects *keyEffects, arguments [][]byte) {
		options, fields, _ := parseFieldOptions(arguments, keywords, step)
		effects.addElements(typeHash, e.describeFieldExpiry(options.expiryOption, options.expiryArgument), fields, step)
		effects.setsFieldExpiry = true
	}
}
