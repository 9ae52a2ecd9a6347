package history

import (
	"bytes"
	"encoding/gob"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func newOperation(kind Kind, call, returned time.Duration, value uint64) Operation {
	return Operation{Kind: kind, Call: call, Return: returned, Value: value}
}

func newEntry(id, value uint64) Entry { return Entry{EntryID{Milliseconds: id}, value} }

func newAppend(call, returned time.Duration, entry Entry) Operation {
	return Operation{Kind: Append, Call: call, Return: returned, Value: entry.Value, Entries: []Entry{entry}}
}

func newReadTail(call, returned time.Duration, entries ...Entry) Operation {
	return Operation{Kind: ReadTail, Call: call, Return: returned, Entries: entries, Limit: 3}
}

func withOutcome(outcome Outcome, operation Operation) Operation {
	operation.Outcome, operation.Entries = outcome, nil
	return operation
}

func markFinal(operation Operation) Operation {
	operation.Final = true
	return operation
}

func markSession(operation Operation) Operation {
	operation.Session = 1
	return operation
}

func buildLog(uncertainty time.Duration, operations ...Operation) *Log {
	log := &Log{Uncertainty: uncertainty}
	for _, operation := range operations {
		log.Add(operation)
	}
	return log
}

func listClasses(result Result) (classes []Class) {
	for _, finding := range slices.Concat(result.Violations, result.Unchecked) {
		classes = append(classes, finding.Class)
	}
	slices.Sort(classes)
	return classes
}

func TestCheckClassifiesHistories(t *testing.T) {
	a, b, c := newEntry(10, 100), newEntry(20, 200), newEntry(30, 300)
	setA, setB := newOperation(Set, 0, 1, 100), newOperation(Set, 20, 30, 200)
	appendA, appendB := newAppend(0, 1, a), newAppend(20, 30, b)
	get := func(call time.Duration, value uint64) Operation { return newOperation(Get, call, call+1, value) }
	type operations = []Operation
	testCases := map[string]struct {
		operations   operations
		initialCount int
		uncertainty  time.Duration
		expected     []Class
	}{
		"reads during a write":          {operations: operations{setA, setB, get(21, 100), get(25, 200)}},
		"read at the instant of return": {operations: operations{setA, setB, get(30, 100)}},
		"stale read":                    {operations: operations{setA, setB, get(31, 100)}, expected: []Class{NotLinearizable}},
		"stale read within uncertainty": {operations: operations{setA, setB, get(34, 100)}, uncertainty: 2},
		"stale read beyond uncertainty": {operations: operations{setA, setB, get(35, 100)}, uncertainty: 2, expected: []Class{NotLinearizable}},
		"new value, then old value":     {operations: operations{setA, setB, get(21, 200), get(25, 100)}, expected: []Class{NotLinearizable}},
		"read before the write":         {operations: operations{setB, get(5, 200)}, expected: []Class{NotLinearizable}},
		"lost SET":                      {operations: operations{setA, setB, markFinal(get(50, 100))}, expected: []Class{LostWrite}},
		"lost initial value":            {operations: operations{get(5, Absent)}, initialCount: 1, expected: []Class{LostWrite}},
		"initial value":                 {operations: operations{get(5, 1), setB}, initialCount: 1},
		"unknown SET applied late":      {operations: operations{withOutcome(Unknown, setA), setB, get(40, 200), get(50, 100)}},
		"unknown SET applied twice": {
			operations: operations{withOutcome(Unknown, setA), get(5, 100), setB, get(50, 100)}, expected: []Class{NotLinearizable}},
		"refused SET applied":  {operations: operations{withOutcome(Refused, setA), get(5, 100)}, expected: []Class{RefusedWriteApplied}},
		"value without a SET":  {operations: operations{get(5, 7)}, expected: []Class{CorruptValue}},
		"corrupt reply":        {operations: operations{withOutcome(Corrupt, get(5, 0))}, expected: []Class{CorruptValue}},
		"repeated write value": {operations: operations{setA, setA}, expected: []Class{Unchecked}},
		"backward session that uncertainty hides from linearizability": {
			operations:  operations{setA, setB, markSession(get(31, 200)), markSession(get(33, 100))},
			uncertainty: 5, expected: []Class{BackwardSession}},
		"session returns to a concurrent value": {
			operations:  operations{setA, setB, markSession(get(31, 100)), markSession(get(33, 200)), markSession(get(35, 100))},
			uncertainty: 50, expected: []Class{BackwardSession}},

		"stream":          {operations: operations{appendA, appendB, newReadTail(21, 22, a), newReadTail(23, 24, b, a)}},
		"stale XREVRANGE": {operations: operations{appendA, appendB, newReadTail(31, 32, a)}, expected: []Class{NotLinearizable}},
		"lost newest XADD": {
			operations: operations{appendA, appendB, markFinal(newReadTail(50, 51, a))}, expected: []Class{LostWrite}},
		"lost oldest XADD": {
			operations: operations{appendA, appendB, markFinal(newReadTail(50, 51, b))}, expected: []Class{LostWrite}},
		"lost middle XADD": {
			operations: operations{appendA, appendB, newAppend(40, 41, c), markFinal(newReadTail(50, 51, c, a))}, expected: []Class{LostWrite}},
		"duplicated XADD": {
			operations: operations{appendA, newReadTail(5, 6, newEntry(11, 100), a)}, expected: []Class{DuplicatedWrite}},
		"reused entry id": {operations: operations{appendA, newAppend(5, 6, newEntry(10, 200))}, expected: []Class{NotLinearizable}},
		"XADD ids against real time": {
			operations: operations{newAppend(0, 1, b), newAppend(2, 3, a)}, expected: []Class{NotLinearizable}},
		"refused XADD applied": {
			operations: operations{withOutcome(Refused, appendA), newReadTail(5, 6, a)}, expected: []Class{RefusedWriteApplied}},
		"unknown XADD applied": {operations: operations{withOutcome(Unknown, appendA), newReadTail(5, 6), newReadTail(7, 8, a)}},
		"unknown XADD vanishes": {
			operations: operations{withOutcome(Unknown, appendA), newReadTail(5, 6, a), newReadTail(7, 8)}, expected: []Class{NotLinearizable}},
		"initial entries": {operations: operations{appendA, newReadTail(5, 6, a, newEntry(5, 9), newEntry(4, 8))}, initialCount: 9},
		"missing initial entry": {
			operations:   operations{appendA, newReadTail(5, 6, a, newEntry(5, 9), newEntry(4, 7))},
			initialCount: 9, expected: []Class{NotLinearizable}},
		"backward stream session": {
			operations:  operations{appendA, markSession(appendB), markSession(newReadTail(31, 32, a))},
			uncertainty: 5, expected: []Class{BackwardSession}},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			options := Options{InitialCount: func(Key) int { return testCase.initialCount }}
			result := Check(options, buildLog(testCase.uncertainty, testCase.operations...))
			if !slices.Equal(listClasses(result), testCase.expected) || (result.Err() == nil) != (testCase.expected == nil) {
				t.Errorf("expected classes %v, got: %v", testCase.expected, result.Err())
			}
		})
	}
}

func TestCheckFailsWithoutVerdict(t *testing.T) {
	log := buildLog(0, newOperation(Set, 0, 1, 100), newOperation(Get, 2, 3, 100))
	for name, options := range map[string]Options{"timeout": {KeyTimeout: -1}, "no final read": {RequireFinalReads: true}} {
		if result := Check(options, log); len(result.Unchecked) != 1 || result.Err() == nil {
			t.Errorf("%s: expected one unchecked key and an error, got %+v", name, result)
		}
	}
}

func TestCheckMergesLogs(t *testing.T) {
	writer, reader := buildLog(0, newOperation(Set, 0, 10, 100)), buildLog(5, newOperation(Get, 15, 16, Absent))
	if err := Check(Options{}, writer, reader).Err(); err != nil {
		t.Errorf("the read is within the uncertainty of its log: %v", err)
	}
	reader.Uncertainty = 4
	if Check(Options{}, writer, reader).Err() == nil {
		t.Error("expected a stale read beyond the uncertainty of its log")
	}
}

func TestLogSurvivesEncoding(t *testing.T) {
	original := &Log{Uncertainty: time.Millisecond}
	var expected []Operation
	for index := range uint32(2*chunkLength + 5) {
		operation := markSession(newReadTail(1, 2, newEntry(uint64(index%7), 3)))
		operation.Key = Key{Shard: index % 2, Index: index}
		original.Add(operation)
		expected = append(expected, operation)
	}
	if len(original.replies) != 7 {
		t.Errorf("the log stores %d replies, expected the 7 distinct ones", len(original.replies))
	}
	var buffer bytes.Buffer
	if err := original.Encode(gob.NewEncoder(&buffer)); err != nil {
		t.Fatal(err)
	}
	if _, err := DecodeLog(gob.NewDecoder(bytes.NewReader(buffer.Bytes()[:buffer.Len()-1]))); err == nil {
		t.Error("expected an error for a truncated log")
	}
	decoded, err := DecodeLog(gob.NewDecoder(&buffer))
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(expected, slices.Collect(decoded.All())); difference != "" || decoded.Uncertainty != time.Millisecond {
		t.Errorf("decoded uncertainty %v, operations:\n%s", decoded.Uncertainty, difference)
	}
}
