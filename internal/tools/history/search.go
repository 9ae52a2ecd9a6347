package history

import (
	"cmp"
	"slices"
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

// selectOperations returns, sorted by call, a history that is linearizable exactly if the whole one is. It has at
// most two operations for each version: the write, which ends when the version is established, and the last read.
// If all intervals of a version share an instant, the write alone stands for them, narrowed to their intersection.
func selectOperations(versions []*version) []porcupine.Operation {
	var operations, unread []porcupine.Operation
	for _, group := range versions {
		established, last := group.establishedBy(), group.lastCalled
		if last.earliest <= established {
			unread = append(unread, porcupine.Operation{Input: group.write, Call: int64(last.earliest), Return: int64(established)})
			continue
		}
		if group.write != nil {
			operations = append(operations, porcupine.Operation{Input: group.write, Call: int64(group.write.earliest), Return: int64(established)})
		}
		operations = append(operations, porcupine.Operation{Input: last, Call: int64(last.earliest), Return: int64(last.latest)})
	}
	operations = append(operations, dropEnclosingWrites(unread)...)
	slices.SortStableFunc(operations, compareCalls)
	return operations
}

func compareCalls(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) }

// dropEnclosingWrites removes each write whose interval contains that of another. No read depends on these writes, so
// a removed one can take effect immediately before the one that it contains.
func dropEnclosingWrites(writes []porcupine.Operation) []porcupine.Operation {
	slices.SortStableFunc(writes, compareCalls)
	var kept []porcupine.Operation
	for _, write := range slices.Backward(writes) {
		if len(kept) == 0 || write.Return < kept[len(kept)-1].Return {
			kept = append(kept, write)
		}
	}
	return kept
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
