package command

import (
	"bytes"
	"math"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

func runDel(e *execution, keys [][]byte) error {
	if err := e.checkObjectLookups(keys, 1); err != nil {
		return err
	}
	var deletedCount int64
	for _, key := range keys {
		if current := e.loadObject(key); current.exists() {
			e.deleteObject(&current)
			deletedCount++
		}
	}
	return e.replyInteger(deletedCount)
}

func runExists(e *execution, keys [][]byte) error {
	var existingCount int64
	for _, key := range keys {
		if e.exceedsWorkLimit() {
			return errTooMuchWork
		}
		if current := e.loadObject(key); current.exists() {
			existingCount++
		}
	}
	return e.replyInteger(existingCount)
}

func runType(e *execution, arguments [][]byte) error {
	e.reply = resp.AppendSimple(e.reply, e.loadObject(arguments[0]).kind.String())
	return nil
}

// renameKey reports whether it moved the key from to the key to.
func (e *execution) renameKey(from, to []byte, overwrite bool) (bool, error) {
	source := e.loadObject(from)
	if !source.exists() {
		return false, errNoSuchKey
	}
	target := e.loadObject(to)
	if bytes.Equal(from, to) || target.exists() && !overwrite {
		return false, nil
	}
	e.discardElements(&target)
	e.storeObject(&target, source.kind, source.body, source.expiry)
	e.unlinkObject(&source)
	return true, nil
}

func runRename(e *execution, arguments [][]byte) error {
	if _, err := e.renameKey(arguments[0], arguments[1], true); err != nil {
		return err
	}
	return e.replyOK()
}

func runRenameNX(e *execution, arguments [][]byte) error {
	renamed, err := e.renameKey(arguments[0], arguments[1], false)
	if err != nil {
		return err
	}
	return e.replyBoolean(renamed)
}

// expiryUnit is how a command expresses an expiry.
type expiryUnit struct {
	milliseconds int64
	absolute     bool
}

// expiryUnits is indexed by the options of SET.
var expiryUnits = map[string]expiryUnit{
	"ex":   {milliseconds: 1000},
	"px":   {milliseconds: 1},
	"exat": {milliseconds: 1000, absolute: true},
	"pxat": {milliseconds: 1, absolute: true},
}

func (e *execution) newExpiryError() error {
	return spec.Errorf("ERR invalid expire time in '%s' command", e.spec.Name)
}

// computeExpiry converts amount to a timestamp, which can be negative.
func (e *execution) computeExpiry(amount int64, unit expiryUnit) (int64, error) {
	if amount > math.MaxInt64/unit.milliseconds || amount < math.MinInt64/unit.milliseconds {
		return 0, e.newExpiryError()
	}
	if unit.absolute {
		return amount * unit.milliseconds, nil
	}
	startMs := e.now
	if amount > 0 {
		// An effectDescriber lacks latestNow. Its expiry is then too early, which can only make a read wait.
		startMs = max(e.now, e.latestNow)
	}
	expiry, err := addIntegers(startMs, amount*unit.milliseconds)
	if err != nil {
		return 0, e.newExpiryError()
	}
	return expiry, nil
}

type expireConditions struct{ nx, xx, gt, lt bool }

func parseExpireConditions(arguments [][]byte) (conditions expireConditions, err error) {
	for _, argument := range arguments {
		switch {
		case spec.IsKeyword(argument, "nx"):
			conditions.nx = true
		case spec.IsKeyword(argument, "xx"):
			conditions.xx = true
		case spec.IsKeyword(argument, "gt"):
			conditions.gt = true
		case spec.IsKeyword(argument, "lt"):
			conditions.lt = true
		default:
			return conditions, spec.Errorf("ERR Unsupported option %.64s", argument)
		}
	}
	if conditions.nx && (conditions.xx || conditions.gt || conditions.lt) {
		return conditions, spec.Error("ERR NX and XX, GT or LT options at the same time are not compatible")
	}
	if conditions.gt && conditions.lt {
		return conditions, spec.Error("ERR GT and LT options at the same time are not compatible")
	}
	return conditions, nil
}

func (c expireConditions) allowChange(current, next int64) bool {
	if current == 0 {
		return !c.xx && !c.gt
	}
	return !c.nx && (!c.gt || next > current) && (!c.lt || next < current)
}

// newExpireHandler returns the variant of EXPIRE whose unit is that of the given option of SET.
func newExpireHandler(option string) handler {
	unit := expiryUnits[option]
	return func(e *execution, arguments [][]byte) error {
		conditions, err := parseExpireConditions(arguments[2:])
		if err != nil {
			return err
		}
		amount, err := spec.ParseInteger(arguments[1])
		if err != nil {
			return err
		}
		expiry, err := e.computeExpiry(amount, unit)
		if err != nil {
			return err
		}
		current := e.loadObject(arguments[0])
		allowed := current.exists() && conditions.allowChange(current.expiry, expiry)
		if allowed {
			e.updateExpiry(&current, expiry)
		}
		return e.replyBoolean(allowed)
	}
}

// newTTLHandler returns the variant of TTL whose unit is that of the given option of SET.
func newTTLHandler(option string) handler {
	unit := expiryUnits[option]
	return func(e *execution, arguments [][]byte) error {
		current := e.loadObject(arguments[0])
		return e.replyTTL(current.exists(), current.expiry, unit)
	}
}

func (e *execution) replyTTL(exists bool, expiry int64, unit expiryUnit) error {
	switch {
	case !exists:
		return e.replyInteger(-2)
	case expiry == 0:
		return e.replyInteger(-1)
	case !unit.absolute:
		expiry -= e.now
	}
	return e.replyInteger(addSaturating(expiry, unit.milliseconds/2) / unit.milliseconds)
}

func runPersist(e *execution, arguments [][]byte) error {
	current := e.loadObject(arguments[0])
	hasExpiry := current.liveExpiry() != 0
	if hasExpiry {
		e.storeObject(&current, current.kind, current.body, 0)
	}
	return e.replyBoolean(hasExpiry)
}
