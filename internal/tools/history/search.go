package history

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"
)

// minSegmentLength keeps segments long enough to amortize the fixed cost of a Porcupine call. Segments are short at
// all because the search keeps a bit set of all operations for each step, which is quadratic memory.
const minSegmentLength = 64

// searchLinearization has Porcupine confirm that the versions of a string have a linearization.
func (c *keyChecker) searchLinearization(versions []*version) {
	if len(c.writes) == 0 {
		return // Every remaining read returned the initial value.
	}
	timeout := cmp.Or(c.options.KeyTimeout, time.Minute)
	deadline := time.Now().Add(timeout)
	value := c.initialCount
	for operations := selectOperations(versions); len(operations) > 0; {
		segment := operations[:findSegmentEnd(operations)]
		last := segment[len(segment)-1].Input.(*event)
		verdict := porcupine.Unknown
		if remaining := time.Until(deadline); remaining > 0 {
			verdict = porcupine.CheckOperationsTimeout(newRegisterModel(value), segment, remaining)
		}
		switch verdict {
		case porcupine.Illegal:
			c.report(NotLinearizable, last, "the %d operations up to %v have no linearization", len(segment), last)
			return
		case porcupine.Unknown:
			c.report(Unchecked, last, "the search timed out after %v, in %d operations up to %v", timeout, len(segment), last)
			return
		}
		value, operations = last.Value, operations[len(segment):]
	}
}

func newRegisterModel(initialValue uint64) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initialValue },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(*event)
			if operation.Kind == Set {
				return true, operation.Value
			}
			return state.(uint64) == operation.Value, state
		},
	}
}

// selectOperations returns, sorted by call, a history that is linearizable exactly if the whole one is. versions must be
// sorted by establishedBy. Each keeps its write, and its last read if that was called after it was established. Each
// operation is narrowed to one instant of its interval, since the search is exponential in the overlapping ones.
func selectOperations(versions []*version) []porcupine.Operation {
	var operations []porcupine.Operation
	addOperation := func(operation *event, instant time.Duration) {
		operations = append(operations, porcupine.Operation{Input: operation, Call: int64(instant), Return: int64(instant)})
	}
	// A lasting version must be current from its establishment until its last read.
	var lasting, instantaneous []*version
	for _, group := range versions {
		if group.lastCalled.earliest <= group.establishedBy() {
			instantaneous = append(instantaneous, group)
			continue
		}
		lasting = append(lasting, group)
		if group.write != nil {
			addOperation(group.write, group.establishedBy())
		}
		addOperation(group.lastCalled, group.lastCalled.earliest)
	}
	// No remaining read depends on the other writes, so one stands for all that share an instant.
	hasWrite := map[time.Duration]bool{}
	for _, group := range instantaneous {
		instant := group.lastCalled.earliest
		if count := sort.Search(len(lasting), func(index int) bool { return !lasting[index].mustPrecede(group) }); count > 0 {
			instant = min(max(instant, lasting[count-1].lastCalled.earliest), group.establishedBy())
		}
		if !hasWrite[instant] {
			hasWrite[instant] = true
			addOperation(group.write, instant)
		}
	}
	slices.SortStableFunc(operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	return operations
}

// findSegmentEnd returns the length of a prefix that ends with an operation concurrent with no other. The string's
// value after such a prefix is known, so the rest can be checked separately.
func findSegmentEnd(operations []porcupine.Operation) int {
	latestReturn := int64(distantPast)
	for index, operation := range operations[:len(operations)-1] {
		if index >= minSegmentLength && latestReturn < operation.Call && operation.Return < operations[index+1].Call {
			return index + 1
		}
		latestReturn = max(latestReturn, operation.Return)
	}
	return len(operations)
}
