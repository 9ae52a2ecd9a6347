package command

import (
	"encoding/binary"
	"math"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
	"sunkv/internal/version"
)

// maxPendingArgumentCount bounds the arguments that a read decodes to avoid a wait.
const maxPendingArgumentCount = 1 << 15

// elementEffect is what pending writes may do to one field or member.
type elementEffect uint8

const (
	elementPut elementEffect = 1 << iota
	elementDeleted
)

// keyEffects is an upper bound on what pending writes do to one key. It follows from their payloads alone.
type keyEffects struct {
	// isUnknown stands for any change, and makes the other fields meaningless.
	isUnknown bool
	// changesExpiry never includes an expiry that a pending write or the read could find due.
	changesExpiry bool
	// kind is the type whose elements change, or typeNone.
	kind objectType

	elements        map[string]elementEffect
	deletesElements bool
	// maxValueBytes bounds the length of the values that are put into a hash.
	maxValueBytes   int
	setsFieldExpiry bool

	appendCount int64
	deletedIDs  []streamID
	// Trims keep the entries from minID on that are among the newest maxLength, and delete multiples of trimStep.
	minID               streamID
	maxLength, trimStep int64
}

// effectDescriber adds the effects of a command on its only key. e.now is the command's timestamp, and e has no reader.
type effectDescriber func(e *execution, effects *keyEffects, arguments [][]byte)

// pendingEffects summarizes pending writes.
type pendingEffects struct {
	byKey map[string]*keyEffects
	// horizonMs is the latest timestamp of the writes and the read. A write deletes whatever it finds expired.
	horizonMs   int64
	hasConflict bool
}

// summarizeWrites returns nil if writes are too large.
func summarizeWrites(writes []kv.PendingWrite, now int64) *pendingEffects {
	pending := &pendingEffects{byKey: make(map[string]*keyEffects), horizonMs: now}
	for _, write := range writes {
		pending.horizonMs = max(pending.horizonMs, write.TimestampMs)
	}
	e := acquireExecution(nil, 0, nil)
	defer e.release()
	argumentCount := 0
	for _, write := range writes {
		if (Machine{}).FindMinVersion(write.Payload) > version.Max || containsCommand(write.Payload, func(spec *Spec, arguments [][]byte) bool {
			if argumentCount += len(arguments); argumentCount > maxPendingArgumentCount || spec.mayChangeAnyKey(arguments) {
				return true
			}
			e.spec, e.now, e.pending = spec, write.TimestampMs, pending
			e.version = decodeVersion(write.Payload[0], write.Version)
			e.describeCommand(arguments)
			return false
		}) {
			return nil
		}
	}
	return pending
}

func (e *execution) describeCommand(arguments [][]byte) {
	switch spec := e.spec; {
	case spec.describe != nil:
		spec.describe(e, e.pending.ensureKey(arguments[0]), arguments[1:])
	case spec.Write && spec.opcode != opcodeOnce || spec.IsWatch():
		keys, step, _ := spec.FindKeys(append([][]byte{nil}, arguments...))
		for index := 0; index < len(keys); index += step {
			e.pending.ensureKey(keys[index]).isUnknown = true
		}
	}
}

func (p *pendingEffects) ensureKey(key []byte) *keyEffects {
	effects := p.byKey[string(key)]
	if effects == nil {
		effects = &keyEffects{maxLength: math.MaxInt64, trimStep: approximateTrimStep}
		p.byKey[string(key)] = effects
	}
	return effects
}

// setKind records a write to a key of the given type. Writes of two types can empty a key and create it as the other.
func (k *keyEffects) setKind(kind objectType) {
	k.isUnknown = k.isUnknown || k.kind != typeNone && k.kind != kind
	k.kind = kind
}

func (k *keyEffects) addElements(kind objectType, effect elementEffect, names [][]byte, step int) {
	k.setKind(kind)
	if k.elements == nil {
		k.elements = make(map[string]elementEffect)
	}
	for index := 0; index < len(names); index += step {
		if known := k.elements[string(names[index])]; known|effect != known {
			k.elements[string(names[index])] = known | effect
		}
		if step == 2 && index+1 < len(names) {
			k.maxValueBytes = max(k.maxValueBytes, len(names[index+1]))
		}
	}
	k.deletesElements = k.deletesElements || effect&elementDeleted != 0
}

// describeElements is for a command in which every step-th argument after the key names an element.
func describeElements(kind objectType, effect elementEffect, step int) effectDescriber {
	return func(_ *execution, effects *keyEffects, names [][]byte) {
		effects.addElements(kind, effect, names, step)
	}
}

// describeIncrement is for a command that stores a sum of at most resultBytes in a field.
func describeIncrement(resultBytes int) effectDescriber {
	return func(_ *execution, effects *keyEffects, pair [][]byte) {
		effects.addElements(typeHash, elementPut, pair, 2)
		effects.maxValueBytes = max(effects.maxValueBytes, resultBytes)
	}
}

// countGrowthBytes bounds what new values of existing fields add to an inline hash.
func (k *keyEffects) countGrowthBytes() int {
	return len(k.elements) * (k.maxValueBytes + binary.MaxVarintLen16)
}

func describeExpire(option string) effectDescriber {
	unit := expiryUnits[option]
	return func(e *execution, effects *keyEffects, arguments [][]byte) {
		amount, _ := spec.ParseInteger(arguments[0])
		expiry, _ := e.computeExpiry(amount, unit)
		effects.changesExpiry, effects.isUnknown = true, effects.isUnknown || expiry <= e.pending.horizonMs
	}
}

func describePersist(_ *execution, effects *keyEffects, _ [][]byte) { effects.changesExpiry = true }

func describeXAdd(e *execution, effects *keyEffects, arguments [][]byte) {
	effects.appendCount++
	describeXTrim(e, effects, arguments)
}

func describeXTrim(_ *execution, effects *keyEffects, arguments [][]byte) {
	effects.setKind(typeStream)
	options, _, _ := parseTrimOptions(arguments, true)
	if effects.minID.isBefore(options.minID) {
		effects.minID = options.minID
	}
	if options.byLength {
		effects.maxLength = min(effects.maxLength, max(options.maxLength, 0))
		if !options.approximate || options.hasLimit || options.maxLength == 0 {
			effects.trimStep = 1
		}
	}
}

func describeXDel(_ *execution, effects *keyEffects, ids [][]byte) {
	effects.setKind(typeStream)
	for _, text := range ids {
		id, _ := parseStreamID(text, 0)
		effects.deletedIDs = append(effects.deletedIDs, id)
	}
}
