package command

import (
	"slices"
	"strconv"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// newHashHandler returns a handler that loads the hash of the first argument and passes the other arguments to run.
func newHashHandler(run func(e *execution, h *hash, arguments [][]byte) error) handler {
	return newTableHandler(typeHash, run)
}

func newTableHandler(kind objectType, run func(e *execution, h *hash, arguments [][]byte) error) handler {
	return func(e *execution, arguments [][]byte) error {
		h, err := e.loadTable(arguments[0], kind)
		if err != nil {
			return err
		}
		return run(e, h, arguments[1:])
	}
}

// checkNames checks the length of the field or member at every step-th index of arguments.
func checkNames(description string, arguments [][]byte, step int) (err error) {
	for index := 0; index < len(arguments) && err == nil; index += step {
		err = spec.CheckLength(description, len(arguments[index]), spec.MaxKeyBytes)
	}
	return err
}

// storeFields executes the arguments of HSET, and returns the number of new fields.
func (e *execution) storeFields(arguments [][]byte) (addedCount int64, err error) {
	pairs := arguments[1:]
	if len(pairs)%2 != 0 {
		return 0, spec.NewArityError(e.spec.Name)
	}
	if err := checkNames("field name", pairs, 2); err != nil {
		return 0, err
	}
	h, err := e.loadHash(arguments[0])
	if err != nil {
		return 0, err
	}
	if err := h.checkFieldLookups(pairs, 2); err != nil {
		return 0, err
	}
	for pair := range slices.Chunk(pairs, 2) {
		if h.putField(pair[0], pair[1]) {
			addedCount++
		} else {
			h.persistField(pair[0])
		}
	}
	h.save()
	return addedCount, nil
}

func (h *hash) storeField(field, value []byte) error {
	if err := checkNames("field name", [][]byte{field}, 1); err != nil {
		return err
	}
	h.putField(field, value)
	h.save()
	return nil
}

func runHSet(e *execution, arguments [][]byte) error {
	addedCount, err := e.storeFields(arguments)
	if err != nil {
		return err
	}
	return e.replyInteger(addedCount)
}

func runHMSet(e *execution, arguments [][]byte) error {
	if _, err := e.storeFields(arguments); err != nil {
		return err
	}
	return e.replyOK()
}

func runHSetNX(e *execution, h *hash, arguments [][]byte) error {
	if _, found := h.getField(arguments[0]); found {
		return e.replyInteger(0)
	}
	if err := h.storeField(arguments[0], arguments[1]); err != nil {
		return err
	}
	return e.replyInteger(1)
}

func runHGet(e *execution, h *hash, arguments [][]byte) error {
	return e.replyOptional(h.getField(arguments[0]))
}

func runHMGet(e *execution, h *hash, fields [][]byte) error {
	e.reply = resp.AppendArray(e.reply, len(fields))
	for _, field := range fields {
		if err := e.replyOptional(h.getField(field)); err != nil {
			return err
		}
	}
	return e.checkTrailingNulls()
}

func runHExists(e *execution, h *hash, arguments [][]byte) error {
	return e.replyBoolean(h.hasField(arguments[0]))
}

func runHStrLen(e *execution, h *hash, arguments [][]byte) error {
	value, _ := h.getField(arguments[0])
	return e.replyInteger(int64(len(value)))
}

func runHLen(e *execution, h *hash, _ [][]byte) error {
	e.requireUnexpired(h.nextExpiry)
	e.observeNames(h.object.key, h.hasField)
	return e.replyInteger(int64(h.fieldCount))
}

func runHDel(e *execution, h *hash, fields [][]byte) error {
	if err := h.checkFieldLookups(fields, 1); err != nil {
		return err
	}
	return e.replyInteger(h.deleteFields(fields, 1))
}

func (e *execution) replyFieldAndValue(field, value []byte) error {
	if err := e.replyBulk(field); err != nil {
		return err
	}
	return e.replyBulk(value)
}

func runHGetAll(e *execution, h *hash, _ [][]byte) error {
	e.reply = e.protocol.AppendMap(e.reply, h.fieldCount)
	return h.visitFields(e.replyFieldAndValue)
}

func runHKeys(e *execution, h *hash, _ [][]byte) error {
	e.reply = resp.AppendArray(e.reply, h.fieldCount)
	return h.visitFields(e.replyField)
}

func (e *execution) replyField(field, _ []byte) error {
	if e.exceedsWorkLimit() {
		return errTooMuchWork
	}
	return e.replyBulk(field)
}

func runHVals(e *execution, h *hash, _ [][]byte) error {
	e.reply = resp.AppendArray(e.reply, h.fieldCount)
	return h.visitFields(func(_, value []byte) error { return e.replyBulk(value) })
}

func runHIncrBy(e *execution, arguments [][]byte) error {
	increment, err := spec.ParseInteger(arguments[2])
	if err != nil {
		return err
	}
	h, err := e.loadHash(arguments[0])
	if err != nil {
		return err
	}
	var value int64
	if text, found := h.getField(arguments[1]); found {
		if value, err = spec.ParseInteger(text); err != nil {
			return spec.Error("ERR hash value is not an integer")
		}
	}
	if value, err = addIntegers(value, increment); err != nil {
		return err
	}
	if err := h.storeField(arguments[1], strconv.AppendInt(nil, value, 10)); err != nil {
		return err
	}
	return e.replyInteger(value)
}

func runHIncrByFloat(e *execution, arguments [][]byte) error {
	increment, ok := e.parseFloat(arguments[2])
	if !ok {
		return errNotFloat
	}
	if increment.IsInf() {
		return spec.Error("ERR value is NaN or Infinity")
	}
	h, err := e.loadHash(arguments[0])
	if err != nil {
		return err
	}
	text, found := h.getField(arguments[1])
	if !found {
		text = []byte("0")
	}
	value, ok := e.parseFloat(text)
	if !ok {
		return spec.Error("ERR hash value is not a float")
	}
	if text, err = addFloats(value, increment); err != nil {
		return err
	}
	if err := e.replyBulk(text); err != nil {
		return err
	}
	return h.storeField(arguments[1], text)
}
