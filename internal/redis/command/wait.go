package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

// allWaiters is the result of a probe after which no command waits, for example because it gets an error.
const allWaiters = math.MaxInt32

// probeSpec is a read that counts the elements that a blocking write can take. Its arguments are the objectType, the consumer
// group, the consumer after one marker byte or nothing, and the keys.
var probeSpec = newInternalSpec(opcodeProbe, spec.Command{Name: "probe", Arity: -5, FirstKey: 4, LastKey: -1, KeyStep: 1}, runProbe)

// WaitPlan describes the reads with which a blocking write waits, so that it causes no log entry until it can take an element.
type WaitPlan struct {
	// Probe decides whether the command must wait. SharedProbe is equal for all commands that compete for the same elements.
	Probe, SharedProbe kv.Request
	// MaxCount is the most elements that the command takes.
	MaxCount int
}

// PlanWait takes a write that Encode accepts, and whose BlockTimeout is not 0. It returns false if the command replies at once in any state.
func (s *Spec) PlanWait(words [][]byte) (plan WaitPlan, mayWait bool) {
	if s.opcode == opcodeXReadGroup {
		return planGroupWait(words[1:])
	}
	keys, maxCount, err := s.parseBlockingPop(words[1:])
	if err != nil {
		return plan, false
	}
	probe := encodeProbe(s.elementKind, nil, nil, keys)
	return WaitPlan{Probe: probe, SharedProbe: probe, MaxCount: maxCount}, true
}

func encodeProbe(kind objectType, group, markedConsumer []byte, keys [][]byte) (probe kv.Request) {
	keys = slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal)
	for _, key := range keys {
		_ = declareKey(&probe, key) // Encode has accepted the keys.
	}
	declareWakingKeys(&probe, keys)
	probe.Payload = appendChunks([]byte{payloadSingle | payloadVersionBits, opcodeProbe}, [][]byte{{byte(kind)}, group, markedConsumer})
	probe.Payload = appendChunks(probe.Payload, keys)
	return probe
}

func runProbe(e *execution, arguments [][]byte) error {
	if len(arguments[0]) != 1 {
		return errMalformedPayload
	}
	kind, readyCount := objectType(arguments[0][0]), 0
	for _, key := range arguments[3:] {
		switch current := e.loadObject(key); {
		case !current.exists() && kind != typeStream:
		case current.kind != kind:
			readyCount += allWaiters
		case kind == typeStream:
			readyCount += e.probeGroup(decodeStream(current), arguments[1], arguments[2])
		case kind == typeList:
			readyCount += e.decodeList(current).countElements()
		case kind == typeSortedSet:
			index := e.decodeScoreIndex(current.body)
			readyCount += index.countMembers()
		}
		if err := e.checkWork(); err != nil {
			return err
		}
	}
	if readyCount == 0 && e.status == kv.ReadDone {
		e.status = kv.ReadEmpty
	}
	e.reply = binary.AppendUvarint(append(e.reply, internalResultMarker), uint64(readyCount))
	return nil
}

// DecodeProbeResult returns the number of elements that a probe has found. If endsAllWaits is set, every waiting command
// gets an error instead.
func DecodeProbeResult(result []byte) (readyCount int, endsAllWaits bool) {
	if len(result) == 0 || result[0] != internalResultMarker {
		return allWaiters, true
	}
	count, _ := binary.Uvarint(result[1:])
	return int(count), count >= allWaiters
}

// IsNullReply reports whether result is that of a blocking write that has taken no element.
func IsNullReply(result []byte) bool {
	return string(result) == "*-1\r\n" || string(result) == "$-1\r\n" || string(result) == "_\r\n"
}
