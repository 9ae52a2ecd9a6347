package bench

import (
	"fmt"
	"io"
	"time"
)

// Return describes the reads of all regions from the end of an outage to the start of the next one, or to the end of the replay.
type Return struct {
	Target string `json:"target"`
	// EndSeconds is the end of the outage, in real time since replay_start.
	EndSeconds float64 `json:"end_seconds"`
	// LateFailedReadCount counts the failed reads that were scheduled faultGracePeriod after that or later.
	LateFailedReadCount int64 `json:"late_failed_read_count"`
	// LastFailedReadMs is the time from the end of the outage until the last failed read was scheduled.
	LastFailedReadMs int64 `json:"last_failed_read_ms"`
	// Errors counts the late failed reads in ErrorCount, and the others in FaultedCount.
	Errors  []ErrorGroup   `json:"errors"`
	Seconds []ReturnSecond `json:"seconds"`
}

// ReturnSecond counts the reads that were scheduled in one second, faulted ones included.
type ReturnSecond struct {
	ReadCount       int64 `json:"read_count"`
	SlowReadCount   int64 `json:"slow_read_count"`
	FailedReadCount int64 `json:"failed_read_count"`
}

type returnAggregate struct {
	LastFailure time.Duration
	Errors      map[string]*counters
	Seconds     [failoverDuration / time.Second]counters
}

func (a *aggregate) ensureReturn(outageIndex int) *returnAggregate {
	result := findOrAdd(a.Returns, outageIndex)
	if result.Errors == nil {
		result.Errors = map[string]*counters{}
	}
	return result
}

func (t *returnAggregate) merge(other *returnAggregate) {
	t.LastFailure = max(t.LastFailure, other.LastFailure)
	for text, counts := range other.Errors {
		findOrAdd(t.Errors, text).merge(counts)
	}
	for second := range t.Seconds {
		t.Seconds[second].merge(&other.Seconds[second])
	}
}

// findPrecedingOutage returns the index of the outage that ended last before a request, or -1 if there is none or if
// an outage began between that end and the request's reply.
func (l outageList) findPrecedingOutage(scheduled, returned time.Duration) int {
	preceding, lastStart := -1, time.Duration(0)
	for index, o := range l {
		if o.end <= scheduled && (preceding < 0 || o.end > l[preceding].end) {
			preceding = index
		}
		if o.start <= returned {
			lastStart = max(lastStart, o.start)
		}
	}
	if preceding >= 0 && lastStart > l[preceding].end {
		return -1
	}
	return preceding
}

func (a *aggregate) addReturnSample(outages outageList, current *sample) {
	index := outages.findPrecedingOutage(current.scheduled, current.scheduled+current.latency())
	if index < 0 || current.kind.IsWrite() {
		return
	}
	result, delay := a.ensureReturn(index), current.scheduled-outages[index].end
	if current.isFaulted && delay >= faultGracePeriod {
		// Its node is in a longer outage.
		return
	}
	counts := counters{readCounter: 1}
	if current.isSlow() {
		counts[slowReadCounter] = 1
	}
	if current.errorNumber != 0 {
		if delay < faultGracePeriod {
			counts[faultedCounter] = 1
		} else {
			counts[errorCounter] = 1
		}
		result.LastFailure = max(result.LastFailure, delay)
		findOrAdd(result.Errors, maskNumbers(current.errorText)).merge(&counts)
	}
	if delay < failoverDuration {
		result.Seconds[delay/time.Second].merge(&counts)
	}
}

func listReturns(outages outageList, merged *aggregate) (returns []Return) {
	for index, o := range outages {
		counted := merged.Returns[index]
		if counted == nil {
			continue
		}
		result := Return{Target: o.target, EndSeconds: o.end.Seconds(), LastFailedReadMs: counted.LastFailure.Milliseconds(), Errors: listErrorGroups(counted.Errors)}
		for _, group := range result.Errors {
			result.LateFailedReadCount += group.ErrorCount
		}
		for _, counts := range counted.Seconds {
			result.Seconds = append(result.Seconds, ReturnSecond{counts[readCounter], counts[slowReadCounter], counts[errorCounter] + counts[faultedCounter]})
		}
		returns = append(returns, result)
	}
	return returns
}

func (r *Report) printReturns(table io.Writer) {
	if len(r.Returns) > 0 {
		fmt.Fprintln(table, "\nreturn of\treplay time\tlast_failed_read_ms\tlate_failed_read_count\tmost frequent cause")
	}
	for _, returned := range r.Returns {
		var cause string
		if len(returned.Errors) > 0 {
			cause = returned.Errors[0].Text
		}
		fmt.Fprintf(table, "%s\t%.1f s\t%d\t%d\t%q\n", returned.Target, returned.EndSeconds, returned.LastFailedReadMs, returned.LateFailedReadCount, cause)
	}
}
