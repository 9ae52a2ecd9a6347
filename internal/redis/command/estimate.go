package command

import "sunkv/internal/kv"

var _ kv.WorkEstimator = Machine{}

// A short payload has at most shortPayloadBytes, and shortArgumentCount arguments in all.
const (
	shortPayloadBytes  = 16 << 10
	shortArgumentCount = 64
)

// MayRunLong implements kv.WorkEstimator. A payload is short if it is small and none of its commands scans far.
func (Machine) MayRunLong(payload []byte) bool {
	if len(payload) > shortPayloadBytes || len(payload) > 0 && payload[0]&payloadKindMask == payloadMaintenance {
		return true
	}
	argumentCount := 0
	return containsCommand(payload, func(spec *Spec, arguments [][]byte) bool {
		argumentCount += len(arguments)
		return argumentCount > shortArgumentCount || spec.mayScanFar(arguments)
	})
}

// Prefetch implements kv.Prefetcher.
func (Machine) Prefetch(txn kv.Txn, payload []byte) { runWrite(txn, payload, true) }

// containsCommand reports whether any valid command of payload matches.
func containsCommand(payload []byte, matches func(spec *Spec, arguments [][]byte) bool) bool {
	e := acquireExecution(nil, 0, nil)
	defer e.release()
	matchesCommand := func(encoded []byte) bool {
		arguments, isValid := e.decodeCommand(encoded)
		return isValid && matches(e.spec, arguments)
	}
	matchesPayload := func(payload []byte) bool {
		if len(payload) == 0 {
			return false
		}
		kind, body := payload[0]&payloadKindMask, payload[1:]
		return kind == payloadSingle && matchesCommand(body) || kind == payloadBlock && containsChunk(body, matchesCommand)
	}
	if len(payload) > 0 && payload[0]&payloadKindMask == payloadBatch {
		_, chunks := splitBatch(payload)
		return containsChunk(chunks, matchesPayload)
	}
	return matchesPayload(payload)
}

func containsChunk(data []byte, matches func(chunk []byte) bool) bool {
	for input := (decoder{data: data}); input.hasMore(); {
		if matches(input.readChunk()) {
			return true
		}
	}
	return false
}

func (s *Spec) mayScanFar(arguments [][]byte) bool {
	if s.Name == "lpop" || s.Name == "rpop" {
		return len(arguments) > 1
	}
	if s.opcode != opcodeXAdd {
		return s.isScanning
	}
	options, _, _ := parseTrimOptions(arguments[1:], true)
	isBounded := options.approximate && !options.hasLimit || options.byLength && options.maxLength <= defaultTrimLimit
	return (options.byLength || options.byID) && !isBounded
}
