package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Options configure Check. The zero value checks keys that start empty.
type Options struct {
	// InitialCount returns the number of values that key held before the first operation: 0 or 1 for a string, and
	// the number of entries for a stream. These values are 1, 2, 3 and so on, oldest first.
	InitialCount func(key Key) int
	// RequireFinalReads reports as unchecked each written key that has no successful Final read.
	RequireFinalReads bool
	// FormatKey names a key in messages.
	FormatKey func(key Key) string
	// KeyTimeout limits the linearizability search for one key. The default is one minute.
	KeyTimeout time.Duration
}

// Class names the property that a Finding concerns.
type Class string

// The classes of findings. All but Unchecked are violations.
const (
	NotLinearizable     Class = "not linearizable"
	LostWrite           Class = "lost write"
	DuplicatedWrite     Class = "duplicated write"
	RefusedWriteApplied Class = "refused write applied"
	CorruptValue        Class = "corrupt value"
	BackwardSession     Class = "backward session"
	Unchecked           Class = "unchecked"
)

// Finding is a violation on one key, or the reason why that key could not be checked.
type Finding struct {
	Class Class  `json:"class"`
	Key   string `json:"key"`
	// Time is the return time of the operation that revealed the finding.
	Time    time.Duration `json:"time_ns"`
	Message string        `json:"message"`
}

func (f Finding) String() string { return fmt.Sprintf("%s: key %s: %s", f.Class, f.Key, f.Message) }

// Result is the outcome of Check.
type Result struct {
	OperationCount, KeyCount int
	// Violations holds the first violation of each class on each key, in time order.
	Violations []Finding
	// Unchecked holds the keys for which the check reached no verdict. They fail the check too.
	Unchecked []Finding
}

// Err returns nil if every key was checked and had no violation. Otherwise it describes the first findings.
func (r Result) Err() error {
	findings := slices.Concat(r.Violations, r.Unchecked)
	if len(findings) == 0 {
		return nil
	}
	var message strings.Builder
	fmt.Fprintf(&message, "the history has %d violations and %d unchecked keys", len(r.Violations), len(r.Unchecked))
	for _, finding := range findings[:min(len(findings), 10)] {
		fmt.Fprintf(&message, "\n  %v", finding)
	}
	return errors.New(message.String())
}

const (
	distantPast   = time.Duration(math.MinInt64)
	distantFuture = time.Duration(math.MaxInt64)
)

// event is an operation with the interval in which it took effect, on the reference clock.
type event struct {
	Operation
	earliest, latest time.Duration
	logIndex         uint32
}

type operationReference struct {
	logIndex, operationIndex uint32
}

// Check verifies the union of logs, key by key and in parallel. Each operation's interval is widened by its log's
// Uncertainty, so a clock error within that bound causes no false violation.
func Check(options Options, logs ...*Log) Result {
	var result Result
	for _, log := range logs {
		result.OperationCount += log.Len()
	}
	partitions := partitionByKey(logs, result.OperationCount/chunkLength+1)
	partialResults := make([]Result, len(partitions))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, partition := range partitions {
		group.Go(func() error {
			partialResults[index] = checkPartition(&options, loadEvents(logs, partition))
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	for _, partial := range partialResults {
		result.KeyCount += partial.KeyCount
		result.Violations = append(result.Violations, partial.Violations...)
		result.Unchecked = append(result.Unchecked, partial.Unchecked...)
	}
	slices.SortStableFunc(result.Violations, func(a, b Finding) int { return cmp.Compare(a.Time, b.Time) })
	return result
}

func partitionByKey(logs []*Log, partitionCount int) [][]operationReference {
	partitions := make([][]operationReference, partitionCount)
	for logIndex, log := range logs {
		for operationIndex := range log.Len() {
			key := log.loadOperation(operationIndex).Key
			hash := (uint64(key.Shard)<<32 | uint64(key.Index)) * 0x9e3779b97f4a7c15 >> 32
			partition := &partitions[hash%uint64(partitionCount)]
			*partition = append(*partition, operationReference{uint32(logIndex), uint32(operationIndex)})
		}
	}
	return partitions
}

// loadEvents returns the referenced operations, sorted by key and then by their earliest time.
func loadEvents(logs []*Log, references []operationReference) []*event {
	events := make([]event, len(references))
	sorted := make([]*event, len(references))
	for index, reference := range references {
		log := logs[reference.logIndex]
		operation := log.loadOperation(int(reference.operationIndex))
		events[index] = event{operation, operation.Call - log.Uncertainty, operation.Return + log.Uncertainty, reference.logIndex}
		if operation.Outcome != Succeeded {
			events[index].latest = distantFuture
		}
		sorted[index] = &events[index]
	}
	slices.SortStableFunc(sorted, func(a, b *event) int {
		return cmp.Or(a.Key.Compare(b.Key), cmp.Compare(a.earliest, b.earliest))
	})
	return sorted
}

func checkPartition(options *Options, events []*event) Result {
	var result Result
	for len(events) > 0 {
		length := 1
		for length < len(events) && events[length].Key == events[0].Key {
			length++
		}
		checker := keyChecker{options: options, events: events[:length]}
		checker.checkKey()
		for _, finding := range checker.findings {
			if finding.Class == Unchecked {
				result.Unchecked = append(result.Unchecked, finding)
			} else {
				result.Violations = append(result.Violations, finding)
			}
		}
		result.KeyCount++
		events = events[length:]
	}
	return result
}
