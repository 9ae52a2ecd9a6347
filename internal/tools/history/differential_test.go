package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

type workload struct {
	operationCount int
	// spread is the greatest distance of a call or a return from its linearization point. Points are 10 apart.
	spread     int64
	writeShare float64
	staleShare float64
	isStream   bool
}

// generateHistory runs a workload on one key. With staleShare 0 the history is linearizable.
func generateHistory(random *rand.Rand, load workload, key Key) []Operation {
	var operations []Operation
	var entries []Entry
	for index := range load.operationCount {
		point := int64(index) * 10
		operation := Operation{Key: key, Call: time.Duration(point - random.Int64N(load.spread)), Return: time.Duration(point + random.Int64N(load.spread))}
		if random.Float64() < load.writeShare {
			operation.Kind, operation.Value = Set, uint64(index+1)
			if random.IntN(5) == 0 {
				operation.Outcome = Unknown
			}
			entry := newEntry(uint64(index), operation.Value)
			if operation.Outcome == Succeeded || random.IntN(2) == 0 {
				entries = append(entries, entry)
			}
			if load.isStream {
				operation.Kind, operation.Entries = Append, []Entry{entry}
			}
			operations = append(operations, operation)
			continue
		}
		visible := entries
		if random.Float64() < load.staleShare {
			visible = entries[:max(len(entries)-1-random.IntN(2), 0)]
		}
		if load.isStream {
			operation.Kind, operation.Limit, operation.Entries = ReadTail, 3, selectTail(visible)
		} else if len(visible) > 0 {
			operation.Value = visible[len(visible)-1].Value
		}
		operations = append(operations, operation)
	}
	return operations
}

func selectTail(entries []Entry) []Entry {
	tail := slices.Clone(entries[max(len(entries)-3, 0):])
	slices.Reverse(tail)
	return tail
}

// isLinearizable gives Porcupine the whole history and a model without any reduction.
func isLinearizable(operations []Operation) bool {
	model := porcupine.Model{
		Init:  func() any { return []Entry(nil) },
		Equal: func(a, b any) bool { return slices.Equal(a.([]Entry), b.([]Entry)) },
		Step: func(state, input, _ any) (bool, any) {
			entries, operation := state.([]Entry), input.(Operation)
			switch operation.Kind {
			case Set:
				return true, []Entry{{Value: operation.Value}}
			case Get:
				return len(entries) == 0 && operation.Value == Absent || len(entries) == 1 && entries[0].Value == operation.Value, state
			case Append:
				if len(entries) > 0 && entries[len(entries)-1].ID.Compare(operation.Entries[0].ID) > 0 {
					return operation.Outcome == Unknown, state
				}
				return true, append(slices.Clone(entries), operation.Entries[0])
			}
			return slices.Equal(selectTail(entries), operation.Entries), state
		},
	}
	var history []porcupine.Operation
	for _, operation := range operations {
		if operation.Outcome == Unknown {
			operation.Return = distantFuture
		}
		history = append(history, porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: int64(operation.Return)})
	}
	return porcupine.CheckOperations(model, history)
}

func TestCheckAgreesWithUnreducedSearch(t *testing.T) {
	verdictCounts := map[bool]int{}
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 0))
		load := workload{operationCount: 14, spread: 1 + random.Int64N(40), writeShare: 0.4, staleShare: 0.2, isStream: seed%2 == 0}
		operations := generateHistory(random, load, Key{})
		expected := isLinearizable(operations)
		if err := Check(Options{}, buildLog(0, operations...)).Err(); (err == nil) != expected {
			t.Fatalf("seed %d: expected linearizable=%v, got %v", seed, expected, err)
		}
		if !load.isStream {
			checker := keyChecker{options: &Options{}, events: loadEvents([]*Log{buildLog(0, operations...)}, partitionByKey([]*Log{buildLog(0, operations...)}, 1)[0])}
			checker.indexWrites()
			versions, _, _ := checker.collectVersions()
			checker.searchLinearization(versions)
			if (len(checker.findings) == 0) != expected {
				t.Fatalf("seed %d: expected linearizable=%v from the reduced search alone, got %v", seed, expected, checker.findings)
			}
		}
		verdictCounts[expected]++
	}
	if verdictCounts[true] < 2000 || verdictCounts[false] < 2000 {
		t.Errorf("the histories cover one verdict too rarely: %v", verdictCounts)
	}
}

func TestCheckReachesVerdictOnHotKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, load := range []workload{
		{operationCount: 100_000, spread: 500, writeShare: 0.05},
		{operationCount: 20_000, spread: 200, writeShare: 0.5},
		{operationCount: 100_000, spread: 500, writeShare: 0.05, isStream: true},
	} {
		if err := Check(Options{}, buildLog(0, generateHistory(random, load, Key{})...)).Err(); err != nil {
			t.Errorf("%+v: %v", load, err)
		}
	}
}

// BenchmarkCheck checks 10 million operations, on keys whose popularity falls as 1/rank.
func BenchmarkCheck(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	log := &Log{}
	for rank := 1; log.Len() < 10_000_000; rank++ {
		load := workload{operationCount: 750_000/rank + 1, spread: 50, writeShare: 0.05, isStream: rank%10 == 0}
		for _, operation := range generateHistory(random, load, Key{Index: uint32(rank)}) {
			log.Add(operation)
		}
	}
	for b.Loop() {
		if err := Check(Options{}, log).Err(); err != nil {
			b.Fatal(err)
		}
	}
}
